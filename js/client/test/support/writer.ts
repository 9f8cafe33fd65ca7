// A device in a process of its own, for a test to kill. It prints the id of each edit whose call
// has resolved.

import { readFileSync, writeSync } from "node:fs";
import { open } from "../../src/index.js";
import { sqlite } from "../../src/storage/sqlite.js";

const [url, schemaFile, file, space, prefix] = process.argv.slice(2);
const schema = JSON.parse(readFileSync(schemaFile, "utf8"));
const db = await open({ url, schema, storage: sqlite(file), spaces: [space] });
await db.synced();
for (let n = 0; ; n++) {
  const { id } = await db.space(space).inspections.create({ id: `${prefix}-${n}`, title: "Valve" });
  writeSync(1, `${id}\n`);
  await new Promise(setImmediate); // lets the socket have its turn
}
