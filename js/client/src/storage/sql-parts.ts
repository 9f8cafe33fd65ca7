// The parts of files in SQLite. Each call is made within a transaction.

import { FILE_PARTS, type SqlRow } from "./pages.js";
import type { Query } from "./sql-setup.js";
import { ONE_ROW, type Tables } from "./sql-tables.js";
import { RESERVE_PART } from "./storage.js";

/** A third row beside the revision says that the table in which earlier releases kept the parts of files may have old copies. Only VACUUM reaches those. */
export const NEED_VACUUM = "REPLACE INTO shapeshift_revision VALUES (2, 0)";
export const NEEDED_VACUUM = "FROM shapeshift_revision WHERE id = 2";
const UNPADDED_PART = `SELECT rowid AS at, key, part FROM shapeshift_files
  WHERE rowid > ? AND typeof(part) = 'blob' AND key NOT GLOB '${RESERVE_PART}*' ORDER BY rowid LIMIT 1`;

export class Parts {
  constructor(
    private readonly query: Query,
    private readonly tables: Tables,
  ) {}

  async get(key: string): Promise<Uint8Array | undefined> {
    const [padded] = await this.query<SqlRow>(
      ...this.tables.both(
        (table, value) => `SELECT ${value} AS value FROM ${table} WHERE ${ONE_ROW}`,
        [FILE_PARTS, key],
      ),
    );
    const select = "SELECT part AS value FROM shapeshift_files WHERE key=?";
    return (padded ?? (await this.query<SqlRow>(select, [key]))[0])?.value as Uint8Array;
  }

  /** The table of files has only the reserve, and the parts that were stored without the padded table. */
  async put(key: string, part?: Uint8Array): Promise<void> {
    const isReserve = key.startsWith(RESERVE_PART);
    const earlier = await this.query("SELECT key FROM shapeshift_files WHERE key=?", [key]);
    if (earlier.length > 0) await this.deleteUnpadded(key);
    if (earlier.length > 0 && !isReserve) await this.query(NEED_VACUUM);
    if (!part) await this.tables.delete([[FILE_PARTS, key]]);
    else if (this.tables.hasPadded && !isReserve)
      await this.tables.putPadded([[FILE_PARTS, key, part]]);
    else await this.query("INSERT INTO shapeshift_files VALUES (?, ?)", [key, part]);
  }

  /** Moves the next part that lies in the table of files to the padded one, and returns its rowid. */
  async padAfter(rowid: number): Promise<number | undefined> {
    const [found] = await this.query<{ at: number; key: string; part: Uint8Array }>(UNPADDED_PART, [
      rowid,
    ]);
    if (found) await this.put(found.key, found.part);
    return found?.at;
  }

  /** To overwrite the reserve would take as much room in the journal as it frees in the file. */
  private async deleteUnpadded(key: string): Promise<void> {
    if (key === RESERVE_PART) await this.query("PRAGMA secure_delete = FAST");
    try {
      await this.query("DELETE FROM shapeshift_files WHERE key=?", [key]);
    } finally {
      await this.query("PRAGMA secure_delete = ON");
    }
  }
}
