// Storage in SQLite, over the little that every driver has.

import { Pace } from "../base/pace.js";
import { hashText } from "../base/hash.js";
import { Pages, type SqlRow } from "./pages.js";
import { recovering } from "./recovery.js";
import { isUnreadable, UNREADABLE } from "./storage.js";
import type { FileParts, OpenStorage, Row, RowWrite, Storage } from "./storage.js";

export type SqlValue = string | number | Uint8Array;

/** One connection, used by nothing else. Each method may answer at once or with a promise. */
export interface SqlDriver {
  /** Runs a statement, and returns its rows by column name. */
  query(sql: string, parameters: SqlValue[]): unknown[] | Promise<unknown[]>;
  close(): unknown;
}

/** How long to wait for another process that is writing to the file. */
const BUSY_TIMEOUT_MS = 5000;
/** Three parameters a row stay within the 999 that old builds of SQLite allow. */
const ROWS_PER_INSERT = 256;

/** A synchronous driver holds the thread for a few milliseconds to read this many chunks. */
const ROWS_PER_READ = 64;

const SETUP = [
  `PRAGMA busy_timeout = ${BUSY_TIMEOUT_MS}`,
  "PRAGMA journal_mode = WAL",
  // The usual NORMAL can lose the last commits when the battery dies, and those are edits.
  "PRAGMA synchronous = FULL",
  "PRAGMA fullfsync = ON",
  // Otherwise the records of a space that has been removed would stay in the file's free pages.
  "PRAGMA secure_delete = ON",
  `CREATE TABLE IF NOT EXISTS shapeshift_rows (
    bucket TEXT NOT NULL, key TEXT NOT NULL, value BLOB NOT NULL, PRIMARY KEY (bucket, key))`,
  "CREATE TABLE IF NOT EXISTS shapeshift_revision (id INTEGER PRIMARY KEY, revision INTEGER)",
  "CREATE TABLE IF NOT EXISTS shapeshift_files (key TEXT PRIMARY KEY, part BLOB NOT NULL)",
];

/** The journal keeps old copies of pages, which `secure_delete` does not reach. */
const EMPTY_JOURNAL = "PRAGMA wal_checkpoint(TRUNCATE)";

/**
 * When SQLite rearranges a page it leaves old bytes in the gap, which `secure_delete` does not reach either.
 * Only VACUUM does. A second row beside the revision says that one is owed, in case it fails or is killed.
 */
const OWE_VACUUM = "REPLACE INTO shapeshift_revision VALUES (1, 0)";
const OWED_VACUUM = "FROM shapeshift_revision WHERE id = 1";

const NEXT_ROWS = `SELECT bucket, key, value FROM shapeshift_rows
  WHERE (bucket, key) > (?, ?) ORDER BY bucket, key LIMIT ${ROWS_PER_READ}`;

/** What an app does with a file that SQLite finds corrupt, since a driver cannot. */
export interface DamagedFile {
  /** Renames the database's `-wal` file if it has one, and then the database, over any that were set aside before. */
  setAside(): Promise<unknown>;
  /** Returns the bytes of those that were set aside, if any were. */
  read(): Promise<{ file: Uint8Array; wal?: Uint8Array } | undefined>;
}

/** Keeps data in three tables of the database that `connect` opens. Without `damaged`, a corrupt file fails. */
export function sql(connect: () => SqlDriver | Promise<SqlDriver>, damaged?: DamagedFile): Storage {
  const storage = sealedSql(connect, () => "");
  if (!damaged) return storage;
  // A database stays at revision 0 until it has all that can be saved, so a kill on the way loses nothing more.
  const open = async (revision: number) => {
    const opened = await storage.open();
    try {
      const old = (await opened.revision()) === 0 && (await damaged.read());
      if (old) await opened.restore(new Pages(old.file, old.wal), [], revision);
      return opened;
    } catch (error) {
      await opened.close();
      throw error;
    }
  };
  return recovering(open, async () => void (await damaged.setAside()));
}

/** The same, but it begins the line of each object with a seal: see sqlite.ts. */
export function sealedSql(connect: () => SqlDriver | Promise<SqlDriver>, seal: () => string) {
  return {
    async open() {
      const driver = await connect();
      try {
        for (const statement of SETUP) await driver.query(statement, []);
      } catch (error) {
        await driver.close();
        throw error;
      }
      return new SqlStorage(driver, seal);
    },
  };
}

// A synchronous driver that waits for a lock stops the very thread that would release it, so the
// transactions of one process take turns.
let lastTransaction: Promise<unknown> = Promise.resolve();

function inTurn<T>(work: () => Promise<T>): Promise<T> {
  const result = lastTransaction.then(work);
  lastTransaction = result.catch(() => {});
  return result;
}

export class SqlStorage implements OpenStorage {
  readonly files: FileParts = {
    get: (key) =>
      this.transaction("BEGIN", async () => {
        const select = "SELECT part FROM shapeshift_files WHERE key=?";
        return (await this.query<{ part: Uint8Array }>(select, [key]))[0]?.part;
      }),
    put: (key, part) =>
      this.transaction(
        "BEGIN IMMEDIATE",
        async () => {
          if (part) await this.query("REPLACE INTO shapeshift_files VALUES (?, ?)", [key, part]);
          else await this.query("DELETE FROM shapeshift_files WHERE key=?", [key]);
        },
        !part,
      ),
  };

  constructor(
    private readonly driver: SqlDriver,
    private readonly seal: () => string,
  ) {}

  async load() {
    await this.vacuum();
    return this.transaction("BEGIN", async () => {
      const revision = await this.revision();
      const rows: Row[] = [];
      const pace = new Pace();
      for (let more = true; more;) {
        const start = performance.now();
        const [bucket = "", key = ""] = rows.at(-1) ?? [];
        const found = await this.query<SqlRow>(NEXT_ROWS, [bucket, key]);
        rows.push(...found.map(decodeRow));
        more = found.length === ROWS_PER_READ;
        await pace.spend(start);
      }
      return { revision, rows };
    });
  }

  async commit(
    expected: number,
    writes: readonly RowWrite[],
    erases?: boolean,
    next = expected + 1,
  ) {
    const found = await this.transaction("BEGIN IMMEDIATE", async () => {
      const found = await this.revision();
      if (found !== expected) return found;
      const puts: SqlValue[][] = [];
      for (const [bucket, key, value] of writes) {
        if (value)
          puts.push([
            bucket,
            key,
            isBytes(value) ? value : this.seal() + encodeRow([bucket, key, value]),
          ]);
        else
          await this.query("DELETE FROM shapeshift_rows WHERE bucket=? AND key=?", [bucket, key]);
      }
      for (let i = 0; i < puts.length; i += ROWS_PER_INSERT) {
        const rows = puts.slice(i, i + ROWS_PER_INSERT);
        const values = rows.map(() => "(?, ?, ?)").join();
        await this.query(`REPLACE INTO shapeshift_rows VALUES ${values}`, rows.flat());
      }
      await this.query("REPLACE INTO shapeshift_revision VALUES (0, ?)", [next]);
      if (erases) await this.query(OWE_VACUUM);
      return found;
    });
    if (erases) await this.vacuum();
    return found;
  }

  /** Fills a new database from a damaged one. The rows that `found` has count only where its pages have none. */
  async restore(pages: Pages, found: readonly Row[], revision: number): Promise<void> {
    const rows = new Map<string, Row>();
    for (const row of [...found, ...[...pages.rows()].map(decodeRow)])
      if (!isUnreadable(row[2])) rows.set(JSON.stringify([row[0], row[1]]), row);
    // The SDK checks each file against its hash.
    for (const { key, part } of pages.parts()) await this.files.put(key, part);
    await this.commit(0, [...rows.values(), ["lost", "", UNREADABLE]], false, revision);
  }

  /** Overwrites old copies of rows, if that is owed. If it fails, as on a full disk, the next launch tries again. */
  private vacuum(): Promise<void> {
    return inTurn(async () => {
      if ((await this.query(`SELECT id ${OWED_VACUUM}`)).length === 0) return;
      await this.query(EMPTY_JOURNAL);
      await this.query("VACUUM");
      const [{ busy }] = await this.query<{ busy: number }>(EMPTY_JOURNAL);
      if (!busy) await this.query(`DELETE ${OWED_VACUUM}`);
    }).catch(() => {});
  }

  async close() {
    await this.driver.close();
  }

  async revision(): Promise<number> {
    const rows = await this.query<{ revision: number }>(
      "SELECT revision FROM shapeshift_revision WHERE id = 0",
    );
    return rows[0]?.revision ?? 0;
  }

  private async query<T>(statement: string, parameters: SqlValue[] = []): Promise<T[]> {
    return (await this.driver.query(statement, parameters)) as T[];
  }

  private transaction<T>(begin: string, work: () => Promise<T>, erases = false): Promise<T> {
    return inTurn(async () => {
      await this.query(begin);
      try {
        const value = await work();
        await this.query("COMMIT");
        // The commit stands even if this fails, and the journal is then overwritten as it is used.
        if (erases) await this.query(EMPTY_JOURNAL).catch(() => {});
        return value;
      } catch (error) {
        // After some errors, a full disk among them, SQLite has already rolled back.
        await this.query("ROLLBACK").catch(() => {});
        throw error;
      }
    });
  }
}

const isBytes = (value: object): value is Uint8Array => ArrayBuffer.isView(value);

// SQLite has no checksums, and a flipped bit in an edit would reach the server as the user's word. So
// an object is stored as a line that has one, and that can be found even if SQLite cannot open the file.
// The SDK checks its rows of bytes itself.
const LINE = /#row (-?\d+) ([^\n]*)\n/y;

function encodeRow(row: Row): string {
  const json = JSON.stringify(row);
  return `#row ${hashText(json)} ${json}\n`;
}

/** Returns the objects that are whole in some text, such as that of a damaged file, and that have a seal. */
export function findRows(text: string, seal = ""): Row[] {
  const [rows, start] = [[] as Row[], `${seal}#row `];
  // What is left of one line may have run into a whole one, so the search goes on within each that fails.
  for (let at = 0; (at = text.indexOf(start, at)) >= 0; at++) {
    LINE.lastIndex = at + seal.length;
    const line = LINE.exec(text);
    const row = line && parseLine(line);
    if (!row) continue;
    rows.push(row);
    at = LINE.lastIndex - 1;
  }
  return rows;
}

function parseLine([, hash, json]: RegExpExecArray): Row | undefined {
  try {
    const row = hashText(json) === Number(hash) && JSON.parse(json);
    return Array.isArray(row) ? (row as unknown as Row) : undefined;
  } catch {
    return undefined;
  }
}

export function decodeRow({ bucket, key, value }: SqlRow): Row {
  if (ArrayBuffer.isView(value)) return [bucket, key, value];
  const [row] = findRows(String(value));
  return row?.[0] === bucket && row[1] === key ? row : [bucket, key, UNREADABLE];
}
