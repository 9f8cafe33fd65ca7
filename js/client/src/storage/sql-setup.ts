// Opens a connection to SQLite, and makes the tables.

import { messageOf } from "../base/errors.js";

export type SqlValue = string | number | Uint8Array;

/** One connection, used by nothing else. Each method may answer at once or with a promise. */
export interface SqlDriver {
  /** Runs a statement, and returns its rows by column name. */
  query(sql: string, parameters: SqlValue[]): unknown[] | Promise<unknown[]>;
  /** The same, but always at once. With it, records stay on disk until they are read. */
  querySync?(sql: string, parameters: SqlValue[]): unknown[];
  close(): unknown;
}

export type Connect = () => SqlDriver | Promise<SqlDriver>;

export type Query = <T>(statement: string, parameters?: SqlValue[]) => Promise<T[]>;

/** How long to wait for another process that is writing to the file. */
const BUSY_TIMEOUT_MS = 5000;
const BUSY_PAUSE_MS = 20;

export const CREATE_ROWS = `CREATE TABLE IF NOT EXISTS shapeshift_rows (
    bucket TEXT NOT NULL, key TEXT NOT NULL, value BLOB NOT NULL, PRIMARY KEY (bucket, key))`;

const SETUP = [
  `PRAGMA busy_timeout = ${BUSY_TIMEOUT_MS}`,
  "PRAGMA journal_mode = WAL",
  // The usual NORMAL can lose the last commits when the battery dies, and those are edits.
  "PRAGMA synchronous = FULL",
  "PRAGMA fullfsync = ON",
  // Otherwise the records of a space that has been removed would stay in the file's free pages.
  "PRAGMA secure_delete = ON",
  CREATE_ROWS,
  "CREATE TABLE IF NOT EXISTS shapeshift_revision (id INTEGER PRIMARY KEY, revision INTEGER)",
  "CREATE TABLE IF NOT EXISTS shapeshift_files (key TEXT PRIMARY KEY, part BLOB NOT NULL)",
];

/** Connections share a file through an index of 32 KB beside it. One that has the file to itself keeps that in memory. */
const WITHOUT_SHARING = "PRAGMA main.locking_mode = EXCLUSIVE";

export async function setUp(connect: Connect): Promise<SqlDriver> {
  try {
    return await open(connect, SETUP);
  } catch (error) {
    // SQLite says no more than this if a full disk has no room for that index.
    if (!messageOf(error).includes("disk I/O error")) throw error;
    return open(connect, [WITHOUT_SHARING, ...SETUP]);
  }
}

async function open(connect: Connect, statements: string[]): Promise<SqlDriver> {
  const driver = await connect();
  const deadline = performance.now() + BUSY_TIMEOUT_MS;
  for (;;) {
    try {
      for (const statement of statements) await driver.query(statement, []);
      return driver;
    } catch (error) {
      // SQLite does not wait if two processes give a new file its kind of journal at once.
      if (!messageOf(error).includes("database is locked") || performance.now() > deadline) {
        await driver.close();
        throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, BUSY_PAUSE_MS));
    }
  }
}
