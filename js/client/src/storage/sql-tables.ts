// The two tables in which SQLite keeps rows, so that an erasure has to rewrite only the lesser.
//
// When SQLite moves rows between pages, it leaves old copies in the pages' gaps, which `secure_delete` does not reach. The table
// of small rows is therefore written anew after an erasure. The other has no such gaps. Each of its values is padded, so that
// the part which lies in the leaf fills that, and whichever row comes next to the leaf covers it. The rest lies in overflow
// pages, which never move. https://sqlite.org/fileformat.html#b_tree_pages

import { entry } from "../base/data.js";
import { encodeUtf8 } from "../base/platform.js";
import { PAGE_BYTES, type SqlRow } from "./pages.js";
import { piecesWhere } from "./sql-pieces.js";
import { CREATE_ROWS, type Query, type SqlDriver, type SqlValue } from "./sql-setup.js";

export type StoredRow = [bucket: string, key: string, value: SqlValue];
export type Statement = [text: string, parameters: SqlValue[]];

export const ONE_ROW = "bucket=? AND key=?";

/** The size is text, as all columns must be for pages.ts. It comes first, so that it is in the leaf. */
const CREATE_PADDED = `CREATE TABLE IF NOT EXISTS shapeshift_padded (
  bucket TEXT NOT NULL, key TEXT NOT NULL, size TEXT NOT NULL, value BLOB NOT NULL, PRIMARY KEY (bucket, key))`;
const HAS_PADDED = "SELECT name FROM sqlite_master WHERE name = 'shapeshift_padded'";

/** A leaf takes 4,061 bytes of a row, of which up to 10 say how long its columns are. */
const LEAF_BYTES = 4048;
const OVERFLOW_BYTES = PAGE_BYTES - 4;
/** A shorter value is not worth its padding. */
const MIN_PADDED_BYTES = 3000;
/** A row with a longer name would have it run past the leaf. */
const MAX_NAME_LENGTH = 1000;

/** Four parameters a row stay within the 999 that old builds of SQLite allow. */
const ROWS_PER_STATEMENT = 64;

const UNPADDED = `SELECT rowid AS at, bucket, key, value FROM shapeshift_rows
  WHERE rowid > ? AND typeof(value) = 'blob' AND length(value) >= ${MIN_PADDED_BYTES}
  AND length(CAST(bucket || key AS BLOB)) <= ${MAX_NAME_LENGTH} ORDER BY rowid LIMIT ${ROWS_PER_STATEMENT}`;

const HAS_SPARE = "SELECT name FROM sqlite_master WHERE name = 'shapeshift_spare'";
const REWRITE = [
  "DROP TABLE shapeshift_rows",
  CREATE_ROWS,
  "INSERT INTO shapeshift_rows SELECT * FROM shapeshift_spare",
];

export class Tables {
  /** A file of an earlier release does without the padded table while its disk is full. */
  hasPadded = false;

  constructor(private readonly query: Query) {}

  async findPadded(): Promise<boolean> {
    return (this.hasPadded ||= (await this.query(HAS_PADDED)).length > 0);
  }

  async createPadded(): Promise<void> {
    await this.query(CREATE_PADDED);
  }

  /** Returns a query of both tables. `select` is given the name of one, and the expression for its values. */
  both(select: (table: string, value: string) => string, parameters: SqlValue[]): Statement {
    const small = select("shapeshift_rows", "value");
    if (!this.hasPadded) return [small, parameters];
    const padded = select("shapeshift_padded", "substr(value, 1, size)");
    return [`${padded} UNION ALL ${small}`, [...parameters, ...parameters]];
  }

  /** Deletes the rows that meet a condition. */
  async deleteWhere(condition: string, parameters: SqlValue[]): Promise<void> {
    for (const table of this.names)
      await this.query(`DELETE FROM ${table} WHERE ${condition}`, parameters);
  }

  async delete(rows: readonly (readonly [string, string, unknown?])[], from = this.names) {
    const byBucket = new Map<string, string[]>();
    for (const [bucket, key] of rows) entry(byBucket, bucket, () => []).push(key);
    for (const table of from)
      for (const [bucket, all] of byBucket)
        for (const keys of inBatches(all)) {
          const where = `bucket=? AND key IN (${keys.map(() => "?")})`;
          await this.query(`DELETE FROM ${table} WHERE ${where}`, [bucket, ...keys]);
        }
  }

  /** Puts each row in the table that suits its size, and takes it out of the other. */
  async put(rows: readonly StoredRow[]): Promise<void> {
    const isLarge = ([bucket, key, value]: StoredRow) =>
      this.hasPadded &&
      ArrayBuffer.isView(value) &&
      value.length >= MIN_PADDED_BYTES &&
      bucket.length + key.length <= MAX_NAME_LENGTH;
    const [large, small] = [rows.filter(isLarge), rows.filter((row) => !isLarge(row))];
    await this.delete(large, ["shapeshift_rows"]);
    await this.putPadded(large);
    if (this.hasPadded) await this.delete(small, ["shapeshift_padded"]);
    await this.replace("shapeshift_rows", small);
  }

  /** The values must be bytes. */
  putPadded(rows: readonly StoredRow[]): Promise<void> {
    return this.replace("shapeshift_padded", padded(rows));
  }

  /** Moves the next large rows that lie among the small ones, as an earlier release left them. It returns the rowid of the last. */
  async padAfter(rowid: number): Promise<number | undefined> {
    const rows = await this.query<SqlRow & { at: number }>(UNPADDED, [rowid]);
    await this.put(rows.map(({ bucket, key, value }) => [bucket, key, value]));
    return rows.at(-1)?.at;
  }

  /**
   * Has the deletion of a mark, whose bucket is a row's with a prefix, delete that row and its pieces too, until the next rewrite.
   * Release 0.3 makes any sweep that is owed before it refuses the store, and knows of neither the pieces nor the padded table.
   */
  async tieToMarks(prefix: string): Promise<void> {
    const bucket = `substr(old.bucket, ${prefix.length + 1})`;
    const conditions = [`bucket = ${bucket} AND key = old.key`, piecesWhere(bucket, "old.key")];
    const deletes = this.names.flatMap((table) =>
      conditions.map((condition) => `DELETE FROM ${table} WHERE ${condition};`),
    );
    await this.query(`CREATE TRIGGER IF NOT EXISTS shapeshift_marks AFTER DELETE ON shapeshift_rows
      WHEN old.bucket GLOB '${prefix}*' BEGIN ${deletes.join(" ")} END`);
  }

  /** Writes the table of small rows anew. The pages that it had are zeroed. `amend` may change the rows on their way, in shapeshift_spare. */
  async rewrite(driver: SqlDriver, amend?: () => Promise<void>): Promise<void> {
    await this.query("CREATE TABLE shapeshift_spare AS SELECT * FROM shapeshift_rows");
    await amend?.();
    // If reads share this connection, none may fall between the statements.
    const isShared = driver.querySync?.(HAS_SPARE, []).length;
    for (const statement of REWRITE)
      if (isShared) driver.querySync!(statement, []);
      else await this.query(statement);
    await this.query("DROP TABLE shapeshift_spare");
  }

  /** Reports whether `rewrite` removes all old copies, and is worth it: VACUUM also shrinks a file that has much free. */
  async canSpareVacuum(): Promise<boolean> {
    const pragma = async (name: string) =>
      (await this.query<Record<string, number>>(`PRAGMA ${name}`))[0]?.[name];
    // SQLCipher keeps a part of each page for itself.
    const isUsual = (await pragma("page_size")) === PAGE_BYTES && !(await pragma("cipher_version"));
    if (!this.hasPadded || !isUsual) return false;
    const sum = "SELECT total(length(value)) AS bytes FROM shapeshift_rows";
    const [{ bytes }] = await this.query<{ bytes: number }>(sum);
    const lesser = bytes / PAGE_BYTES + (await pragma("freelist_count"));
    return lesser < (await pragma("page_count")) / 3;
  }

  private get names(): string[] {
    return this.hasPadded ? ["shapeshift_rows", "shapeshift_padded"] : ["shapeshift_rows"];
  }

  private async replace(table: string, all: SqlValue[][]): Promise<void> {
    for (const rows of inBatches(all)) {
      const values = Array(rows.length).fill(`(${rows[0].map(() => "?")})`);
      await this.query(
        `REPLACE INTO ${table} VALUES ${values}`,
        ([] as SqlValue[]).concat(...rows),
      );
    }
  }
}

/** The values share buffers, since one for each would take as long to make as SQLite takes to store it. */
function padded(rows: readonly StoredRow[]): SqlValue[][] {
  let spare = new Uint8Array();
  return rows.map(([bucket, key, value]) => {
    const bytes = value as Uint8Array;
    const size = `${bytes.length}`;
    const name = bucket + key + size;
    const inLeaf = LEAF_BYTES - (/^[ -~]*$/.test(name) ? name : encodeUtf8(name)).length;
    const overflowPages = Math.max(Math.ceil((bytes.length - inLeaf) / OVERFLOW_BYTES), 0);
    const length = inLeaf + overflowPages * OVERFLOW_BYTES;
    if (spare.length < length)
      spare = new Uint8Array(
        Math.max(length, Math.min(rows.length, ROWS_PER_STATEMENT) * PAGE_BYTES),
      );
    const filled = spare.subarray(0, length);
    spare = spare.subarray(length);
    filled.set(bytes);
    return [bucket, key, size, filled];
  });
}

/** Cuts a list into batches whose lengths are powers of four, so that a driver has few statements to prepare. */
function* inBatches<T>(items: T[]): Iterable<T[]> {
  for (let at = 0, size = ROWS_PER_STATEMENT; size >= 1; size /= 4)
    while (items.length - at >= size) yield items.slice(at, (at += size));
}
