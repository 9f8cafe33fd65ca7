import type { Storage } from "../../src/index.js";
import type { Bundle, Fields } from "../../src/lens/index.js";
import { admitReader } from "../../src/store/readers.js";
import { Store } from "../../src/store/store.js";
import { encodeRecord } from "../../src/wire/record.js";
import { CREATE, opOn, recordOf } from "./script.js";

/** Adds records to a storage's first table as a server would have, in the words of version 1. An app must have opened it before. */
export async function download(storage: Storage, space: string, schema: Bundle, records: Fields[]) {
  const store = await Store.open(storage);
  const { slot: table, fields } = schema.versions[0].tables[0];
  await store.transact((tx) => {
    admitReader(tx, space, "");
    for (const record of records) {
      const sets = fields.map(({ slot, path }) => ({ slot, value: record[path] ?? null }));
      const body = encodeRecord(recordOf(opOn(CREATE, table, "", sets)));
      tx.records.put(space, table, record.id as string, body);
    }
  });
  await store.close();
}
