import type Database from "better-sqlite3";
import { closeSync, openSync, readFileSync, readSync, statSync } from "node:fs";
import { copyFile, readFile, rename, rm, writeFile } from "node:fs/promises";
import { resolve } from "node:path";
import { randomName } from "../base/random.js";
import { Pages, type Bytes } from "./pages.js";
import { recovering } from "./recovery.js";
import { findRows } from "./sql-lines.js";
import { sealedSql, type SqlStorage, type SqlValue } from "./sql.js";
import type { Row, Storage } from "./storage.js";

/**
 * Keeps data in a SQLite file, through better-sqlite3. The file is made if it is missing. If SQLite
 * finds it corrupt, what can be read goes into a new file, and the old one is kept as FILE.damaged until the next erasure.
 */
export function sqlite(file: string): Storage {
  const identity = () => statSync(file, { throwIfNoEntry: false, bigint: true })?.ino;
  const isInMemory = file === "" || file === ":memory:";
  if (!isInMemory) file = resolve(file); // the process may change its directory
  return recovering({
    connect: () => connect(file),
    replace: (revision) => rebuild(file, revision),
    sharing: isInMemory ? undefined : { identity, ...repairLock(file) },
  });
}

/** FILE-repair-lock is an empty database. SQLite's locks on it end with their process, and work wherever its others do. */
function repairLock(file: string) {
  let lock: Database.Database | undefined;
  const release = () => {
    lock?.close();
    lock = undefined;
  };
  async function withLock<T>(exclusive: boolean, work: () => Promise<T>): Promise<T> {
    const held = (lock ??= new (await driver())(`${file}-repair-lock`));
    try {
      if (exclusive) held.exec("PRAGMA journal_mode = MEMORY; BEGIN EXCLUSIVE");
      else held.exec("BEGIN; PRAGMA schema_version");
      const result = await work();
      held.exec("ROLLBACK");
      return result;
    } finally {
      if (exclusive || held.inTransaction) release();
    }
  }
  return { withLock, release };
}

/**
 * To lock the file takes as long as to read a record. So reads that follow each other share a transaction, which this ends.
 * It never outlasts the code that is running, and no other statement of this process can meet it.
 */
let reading: (() => unknown) | undefined;

function endReading(): void {
  const end = reading;
  reading = undefined;
  try {
    end?.();
  } catch {
    // It has written nothing, and the next statement meets whatever is wrong.
  }
}

const isSetting = (text: string) => text[0] === "P" && text.includes("synchronous");

async function connect(file: string): Promise<SqlStorage> {
  const Driver = await driver();
  let db!: Database.Database;
  let seal = "";
  const open = () => {
    db = new Driver(file);
    const statements = new Map<string, Database.Statement>();
    const run = (text: string, parameters: SqlValue[] = []) => {
      let statement = statements.get(text);
      // SQLite carries out some pragmas as it prepares them.
      if (!statement || isSetting(text)) statements.set(text, (statement = db.prepare(text)));
      if (statement.reader) return statement.all(parameters);
      statement.run(parameters);
      return [];
    };
    const commit = () => db.inTransaction && run("COMMIT");
    return {
      query: (text: string, parameters: SqlValue[]) => (endReading(), run(text, parameters)),
      querySync(text: string, parameters: SqlValue[]) {
        if (!db.inTransaction) {
          endReading();
          run("BEGIN");
          reading = commit;
          queueMicrotask(endReading);
        }
        return run(text, parameters);
      },
      close: () => (endReading(), db.close()),
    };
  };
  const discardDamaged = async () => {
    for (const suffix of db.memory ? [] : [".damaged-wal", ".damaged"])
      await rm(file + suffix, { force: true });
  };
  const storage = await sealedSql(open, () => seal, discardDamaged).open();
  try {
    seal = sealOf(db);
  } catch (error) {
    // With no room to seal its rows, an older file goes on as it is.
    if ((error as { code: string }).code === "SQLITE_FULL") return storage;
    db.close();
    throw error;
  }
  if (!db.memory && copyOfSeal(file) !== seal)
    await writeFile(`${file}.seal`, seal).catch(() => {}); // it is only a second copy
  return storage;
}

const readText = (file: string) => readFile(file, "utf8").catch(() => "");

/** A launch would wait longer for another thread to read so little. */
function copyOfSeal(file: string): string {
  try {
    return readFileSync(`${file}.seal`, "utf8");
  } catch {
    return "";
  }
}

// A repair searches the raw bytes of the file for rows, and those bytes include what other people have
// written. So each row begins with the file's seal, which they cannot know. FILE.seal has a copy.
const SEALS = /#seal \w{14} /g;

/** Returns the file's seal. If it has none yet, it makes one, and seals the rows that it has. */
function sealOf(db: Database.Database): string {
  db.exec("CREATE TABLE IF NOT EXISTS shapeshift_seal (seal TEXT NOT NULL)");
  const read = () => db.prepare<[], string>("SELECT seal FROM shapeshift_seal").pluck().get();
  const make = db.transaction(() => {
    if (read()) return;
    const seal = `#seal ${randomName()} `;
    db.prepare("INSERT INTO shapeshift_seal VALUES (?)").run(seal);
    db.prepare("UPDATE shapeshift_rows SET value = ? || value WHERE typeof(value) = 'text'").run(
      seal,
    );
  });
  return read() ?? (make.immediate(), read()!);
}

/** Returns the rows in a file's raw bytes. Without the copy of its seal, the file must have no other. */
async function findSealed(file: string): Promise<Row[]> {
  const text = `${await readText(file)}\n${await readText(`${file}-wal`)}`;
  const [seals, copy] = [new Set(text.match(SEALS)), copyOfSeal(file)];
  if (seals.has(copy) || (copy && seals.size === 0)) return findRows(text, copy);
  return seals.size > 1 ? [] : findRows(text, ...seals);
}

/** The new file takes the old one's place in one step, so a kill on the way loses nothing more. */
async function rebuild(file: string, revision: number): Promise<void> {
  const fresh = `${file}.new`;
  for (const suffix of ["", "-wal", "-shm", ".seal"]) await rm(fresh + suffix, { force: true });
  const found = await findSealed(file);
  const storage = await connect(fresh);
  try {
    await storage.restore(new Pages(bytesOf(file), bytesOf(`${file}-wal`)), found, revision);
  } finally {
    await storage.close();
  }

  await copyFile(file, `${file}.damaged`);
  await rename(`${file}-wal`, `${file}.damaged-wal`).catch(() => {}); // there may be none
  await rm(`${file}-shm`, { force: true });
  await rename(fresh, file);
  await rm(`${fresh}.seal`, { force: true });
}

/** Reads a file a piece at a time, since its photos may not fit in memory. A missing file is empty. */
function bytesOf(file: string): Bytes {
  const length = statSync(file, { throwIfNoEntry: false })?.size ?? 0;
  return {
    length,
    subarray(start, end) {
      if (start >= length) return new Uint8Array();
      const [bytes, descriptor] = [new Uint8Array(end - start), openSync(file, "r")];
      try {
        return bytes.subarray(0, readSync(descriptor, bytes, 0, bytes.length, start));
      } finally {
        closeSync(descriptor);
      }
    },
  };
}

let loadedDriver: typeof Database | undefined;

/** It is not a dependency, or every app for a browser would have to install native code too. */
async function driver(): Promise<typeof Database> {
  try {
    return (loadedDriver ??= (await import("better-sqlite3")).default);
  } catch (cause) {
    throw new Error("sqlite() needs its driver: run `npm install better-sqlite3@12`", { cause });
  }
}
