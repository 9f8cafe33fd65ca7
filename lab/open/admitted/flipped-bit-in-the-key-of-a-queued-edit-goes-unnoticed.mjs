// Written by a model. A tablet has 300 unsent edits. One bit flips in the key of one in the middle, in SQLite's own index of the closed store. Half of the edits are never sent,
// and the tablet is `synced` and says nothing. CONTROL=1 flips no bit.
import fs from "node:fs";
import { CONTROL, dir, finish, must, sleep, start } from "./lib/world.mjs";

const [COUNT, INDEX_LEAF, KEY] = [300, 10, "queue0000000000000152"],
  n = await start(["{create: jobs, fields: {notes: string}}"]),
  ana = await n.device("ana", 1, undefined, { onError() {} });
for (let i = 0; i < COUNT; i++) await ana.s.jobs.create({ id: `job-${i}`, notes: "Checked" });
await ana.db.close();
const path = `${dir}/${fs.readdirSync(dir, { recursive: true }).find((name) => /ana-.*\.db$/.test(name))}`,
  bytes = fs.readFileSync(path),
  places = [];
for (let at = -1; (at = bytes.indexOf(KEY, at + 1)) >= 0;)
  if (bytes[at - (at % 4096)] === INDEX_LEAF) places.push(at);
must(places.length, "the file has no such row");
if (!CONTROL) for (const at of places) bytes[at + 9] ^= 1; // a leading 0 becomes 1
fs.writeFileSync(path, bytes);
await ana.launch();
let told = ana.db.details.storage?.kind;
ana.db.subscribe(() => (told ??= ana.db.details.storage?.kind));
await sleep(2000);
await ana.trySync(20_000);
const { length } = await n.records("jobs");
finish(
  length === COUNT || told || ana.told,
  `all ${COUNT} jobs on the server, or a tablet that tells of damage`,
  `${length}, the status ${ana.db.status}, and details.storage ${told ?? "never set"}`,
);
