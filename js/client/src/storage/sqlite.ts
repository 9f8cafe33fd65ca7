import type Database from "better-sqlite3";
import { copyFile, readFile, rename, rm, writeFile } from "node:fs/promises";
import { entry } from "../data.js";
import { randomName } from "../random.js";
import { decodeRow, findRows, sealedSql, type SqlRow } from "./sql.js";
import { isUnreadable, UNREADABLE, type OpenStorage, type Row, type Storage } from "./storage.js";

/**
 * Keeps data in a SQLite file, through better-sqlite3. The file is made if it is missing. If SQLite
 * finds it corrupt, what can be read goes into a new file, and the old one is kept as FILE.damaged.
 */
export function sqlite(file: string): Storage {
  return {
    async open() {
      let storage: OpenStorage | undefined;
      const attempt = async <T>(use: (storage: OpenStorage) => Promise<T>, revision = 1) => {
        try {
          return await use((storage ??= await connect(file)));
        } catch (error) {
          if (!/^SQLITE_(CORRUPT|NOTADB)/.test((error as { code: string }).code)) throw error;
          await storage?.close();
          storage = undefined;
          await rebuild(file, revision);
          return use((storage = await connect(file)));
        }
      };
      await attempt(async () => {});
      return {
        load: () => attempt((storage) => storage.load()),
        commit: (expected, writes, erases) =>
          attempt((storage) => storage.commit(expected, writes, erases), expected),
        close: async () => storage?.close(),
        files: {
          get: async (key) => storage!.files!.get(key),
          put: async (key, part) => storage!.files!.put(key, part),
        },
      };
    },
  };
}

async function connect(file: string): Promise<OpenStorage> {
  const db = new (await driver())(file);
  const statements = new Map<string, Database.Statement>();
  let seal = "";
  const storage = await sealedSql(
    () => ({
      query(text, parameters) {
        const statement = entry(statements, text, () => db.prepare(text));
        if (statement.reader) return statement.all(parameters);
        statement.run(parameters);
        return [];
      },
      close: () => db.close(),
    }),
    () => seal,
  ).open();
  try {
    seal = sealOf(db);
  } catch (error) {
    // With no room to seal its rows, an older file goes on as it is.
    if ((error as { code: string }).code === "SQLITE_FULL") return storage;
    db.close();
    throw error;
  }
  if (!db.memory && (await readText(`${file}.seal`)) !== seal)
    await writeFile(`${file}.seal`, seal).catch(() => {}); // it is only a second copy
  return storage;
}

const readText = (file: string) => readFile(file, "utf8").catch(() => "");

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
  const [seals, copy] = [new Set(text.match(SEALS)), await readText(`${file}.seal`)];
  if (seals.has(copy) || (copy && seals.size === 0)) return findRows(text, copy);
  return seals.size > 1 ? [] : findRows(text, ...seals);
}

/** The new file takes the old one's place in one step, so a kill on the way loses nothing more. */
async function rebuild(file: string, revision: number): Promise<void> {
  const rows = new Map<string, Row>();
  for (const row of await salvage(file)) rows.set(JSON.stringify([row[0], row[1]]), row);
  const fresh = `${file}.new`;
  for (const suffix of ["", "-wal", "-shm", ".seal"]) await rm(fresh + suffix, { force: true });
  const storage = await connect(fresh);
  await storage.commit(0, [...rows.values(), ["lost", "", UNREADABLE]]);
  for await (const { key, part } of salvageFiles(file)) await storage.files!.put(key, part);
  await storage.close();
  new (await driver())(fresh).exec(`UPDATE shapeshift_revision SET revision = ${revision}`).close();

  await copyFile(file, `${file}.damaged`);
  await rename(`${file}-wal`, `${file}.damaged-wal`).catch(() => {}); // there may be none
  await rm(`${file}-shm`, { force: true });
  await rename(fresh, file);
  await rm(`${fresh}.seal`, { force: true });
}

/** Returns the rows that can still be read. Of two copies of one, the second is the better. */
async function salvage(file: string): Promise<Row[]> {
  const rows = await findSealed(file);
  // SQLite stops at the first bad page, so the table is read from both ends, in both of its orders.
  for (const order of ["rowid", "rowid DESC", "bucket, key", "bucket DESC, key DESC"]) {
    const db = new (await driver())(file);
    try {
      db.unsafeMode().pragma("writable_schema = ON"); // which also lets it read a truncated file
      const all = db.prepare<[], SqlRow>(`SELECT * FROM shapeshift_rows ORDER BY ${order}`);
      for (const found of all.iterate()) {
        const row = decodeRow(found);
        if (!isUnreadable(row[2])) rows.push(row);
      }
    } catch {
      // This is as far as it goes in this order.
    } finally {
      db.close();
    }
  }
  return rows;
}

/** Yields the parts of files that can still be read. The SDK checks each file against its hash. */
async function* salvageFiles(file: string): AsyncIterable<{ key: string; part: Uint8Array }> {
  for (const order of ["ASC", "DESC"]) {
    const db = new (await driver())(file);
    try {
      db.unsafeMode().pragma("writable_schema = ON");
      const all = `SELECT key, part FROM shapeshift_files ORDER BY rowid ${order}`;
      yield* db.prepare<[], { key: string; part: Uint8Array }>(all).iterate();
      return;
    } catch {
      // The rest may be reached from the other end.
    } finally {
      db.close();
    }
  }
}

/** It is not a dependency, or every app for a browser would have to install native code too. */
async function driver(): Promise<typeof Database> {
  try {
    return (await import("better-sqlite3")).default;
  } catch (cause) {
    throw new Error("sqlite() needs its driver: run `npm install better-sqlite3@12`", { cause });
  }
}
