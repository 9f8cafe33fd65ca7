// Guards against a damaged name in one of SQLite's own indexes, which have no checksums.
//
// Such an entry is out of order, so a search that meets it turns the wrong way, and skips any number of sound rows with no error.
// One that is still in order misleads no search, and differs from the name within its row's line.

import { messageOf } from "../base/errors.js";
import type { SqlRow } from "./pages.js";
import { readRow } from "./sql-lines.js";
import type { Query, SqlDriver } from "./sql-setup.js";
import type { Tables } from "./sql-tables.js";
import type { Row } from "./storage.js";

/** A load mends this. */
export class Misplaced extends Error {
  constructor() {
    super("the name of a row is damaged");
  }
}

/** It reads only the index of the small rows, which include all edits, and makes no search. */
const NAMES = `SELECT group_concat(bucket || char(1) || key, char(10)) AS names
  FROM shapeshift_rows INDEXED BY sqlite_autoindex_shapeshift_rows_1`;

export async function checkOrder(query: Query): Promise<void> {
  const names = `${(await query<{ names: string }>(NAMES))[0].names}`.split("\n");
  if (names.every((name, i) => i === 0 || names[i - 1] < name)) return;
  // Unusual characters are in another order here, so SQLite has the last word. That takes ten times as long.
  const [verdict] = await query<object>("PRAGMA main.integrity_check(shapeshift_rows)");
  if (Object.values(verdict)[0] !== "ok") throw new Misplaced();
}

/** Only the small rows' index is checked, and so only that is avoided. */
export const withoutIndex = (table: string) =>
  table === "shapeshift_rows" ? `${table} NOT INDEXED` : table;

const compare = (a: string, b: string) => Number(a > b) - Number(a < b);
export const byName = (a: Row, b: Row) => compare(a[0], b[0]) || compare(a[1], b[1]);

const isNamed = (row: Row, { bucket, key }: SqlRow) => row[0] === bucket && row[1] === key;

export function decodeRow(stored: SqlRow): Row {
  const row = readRow(stored);
  if (!isNamed(row, stored)) throw new Misplaced();
  return row;
}

const SPARE_LINES = `SELECT rowid AS at, bucket, key, value FROM shapeshift_spare
  WHERE rowid > ? AND typeof(value) = 'text' ORDER BY rowid LIMIT 64`;
const RENAME = "UPDATE shapeshift_spare SET bucket = ?, key = ? WHERE rowid = ?";

/** Gives each line the name that it has within it, and makes the indexes anew. It must be called within a transaction. */
export async function mendNames(query: Query, tables: Tables, driver: SqlDriver): Promise<void> {
  const rename = async () => {
    for (let after: number | undefined = 0; after !== undefined;) {
      const found: (SqlRow & { at: number })[] = await query(SPARE_LINES, [after]);
      for (const stored of found) {
        const row = readRow(stored);
        if (!isNamed(row, stored)) await query(RENAME, [row[0], row[1], stored.at]);
      }
      after = found.at(-1)?.at;
    }
  };
  try {
    await tables.rewrite(driver, rename);
    if (tables.hasPadded) await query("REINDEX shapeshift_padded");
  } catch (cause) {
    if (!/UNIQUE constraint/.test(messageOf(cause))) throw cause;
    // Two rows of bytes have come to have one name. These are SQLite's words for a file that must be replaced.
    throw new Error("database disk image is malformed", { cause });
  }
}
