// One measurement, in a process of its own so that no code is warm. sdk.ts runs it.

import { readFileSync } from "node:fs";
import { open } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { sqlite } from "../src/storage/sqlite.js";

/** With a url it downloads; with a file it uses SQLite. */
export interface Probe {
  schemaFile: string;
  space: string;
  url?: string;
  file?: string;
  records: number;
  pending: number;
}

const { schemaFile, space, url, file, records, pending }: Probe = JSON.parse(process.argv[2]);
const schema = JSON.parse(readFileSync(schemaFile, "utf8"));

const start = performance.now();
const db = await open({ schema, url, storage: file ? sqlite(file) : memory(), spaces: [space] });
if (url) await db.synced();
// Ordering by title makes it translate every record, not just a screenful.
const found = db.space(space).inspections.list({ orderBy: "title" });
const elapsed = performance.now() - start;

if (found.length !== records || db.pending.length !== pending) throw new Error("data is missing");
await db.close();
console.log(elapsed);
