// What a launch leaves in a SQLite file: see `OpenStorage.launch`.

import type { SqlRow } from "./pages.js";
import type { Query } from "./sql-setup.js";
import { ONE_ROW, type Statement, type Tables } from "./sql-tables.js";
import { QUEUE_BUCKET, QUEUE_INDEX_BUCKET } from "./storage.js";

/** A space with fewer large chunks is as quick to load row by row. */
const MIN_LISTED_KEYS = 8;
/** Follows every key. */
const END = "\uffff";

/** Each kind of bulky bucket, with the kind whose rows sum up those of the same keys. */
const SUMMARIES = [
  ["bodies ", "chunks "],
  ["indexes ", "ranges "],
];

export type Position = Omit<SqlRow, "value">;

export class Omissions {
  /** By bucket, its keys in order. */
  readonly listed = new Map<string, string[]>();
  /** The rows of those buckets that are loaded all the same, since they sum up no bulky row. */
  readonly loaded: SqlRow[] = [];
  queueIndex?: string;

  /** It must be called within the load's transaction. */
  static async find(query: Query, tables: Tables): Promise<Omissions> {
    const omissions = new Omissions();
    const select = <T>(...statement: Parameters<Tables["both"]>) =>
      query<T>(...tables.both(...statement));
    // Only the tables' indexes are read, and a single text is far quicker to hand over than many rows.
    const list = async (first: string, last: string) => {
      const keys = new Map<string, string[]>();
      const found = await select<{ bucket: string; keys: string }>(
        (table) => `SELECT bucket, group_concat(key, char(10)) AS keys FROM ${table}
          WHERE bucket BETWEEN ? AND ? GROUP BY bucket`,
        [first, last],
      );
      for (const { bucket, keys: text } of found)
        keys.set(
          bucket,
          `${text}`
            .split("\n")
            .concat(keys.get(bucket) ?? [])
            .sort(),
        );
      return keys;
    };
    for (const [bulky, summary] of SUMMARIES) {
      for (const [bucket, keys] of await list(bulky, bulky + END)) {
        if (keys.length < MIN_LISTED_KEYS) continue;
        const twin = summary + bucket.slice(bulky.length);
        const twins = (await list(twin, twin)).get(twin) ?? [];
        omissions.listed.set(bucket, keys).set(twin, twins);
        for (const key of difference(twins, keys))
          omissions.loaded.push(
            ...(await select<SqlRow>(
              (table, value) =>
                `SELECT bucket, key, ${value} AS value FROM ${table} WHERE ${ONE_ROW}`,
              [twin, key],
            )),
          );
      }
    }
    const indexes = await list(QUEUE_INDEX_BUCKET, QUEUE_INDEX_BUCKET);
    omissions.queueIndex = indexes.get(QUEUE_INDEX_BUCKET)?.[0];
    return omissions;
  }

  /** If a row is one to leave out, it returns the position after which the load is to go on. */
  skip({ bucket, key }: Position): Position | undefined {
    if (this.listed.has(bucket)) return { bucket, key: END };
    const { queueIndex = "" } = this;
    return bucket === QUEUE_BUCKET && key < queueIndex ? { bucket, key: queueIndex } : undefined;
  }
}

/** Returns the keys that only the first of two sorted lists has. */
function difference(all: string[], others: string[]): string[] {
  let at = 0;
  return all.filter((key) => {
    while (others[at] < key) at++;
    return others[at] !== key;
  });
}

/** Selects edits, after a row with no key if the storage still has their index. Edits are text, and so never padded. */
export function selectEdits(tables: Tables, index: string, range: [string, string, number]) {
  const [hasIndex, parameters] = tables.both(
    (table) => `SELECT bucket, '' AS key, '' AS value FROM ${table} WHERE ${ONE_ROW}`,
    [QUEUE_INDEX_BUCKET, index],
  );
  const edits = `SELECT bucket, key, value FROM shapeshift_rows
    WHERE bucket = '${QUEUE_BUCKET}' AND key > ? AND key <= ? ORDER BY key LIMIT ?`;
  return [`${hasIndex} UNION ALL SELECT * FROM (${edits})`, [...parameters, ...range]] as Statement;
}
