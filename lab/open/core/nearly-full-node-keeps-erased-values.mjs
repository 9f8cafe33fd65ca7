// One node of three has 5% of its disk free, so it stores no more edits. It is up, ready and in touch with its peers. A record is erased, and the
// call succeeds. With --erase-within 20s, which stands for the hour, no running node may hold the value 60 s later (P18).
// CONTROL=1 leaves room on the disk. SERVER=path/to/shapeshift plays it on another binary. It needs `unshare` and tmpfs. Written by a model.
import "../machines/lib/own-mounts.mjs";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import * as w from "./lib/world.mjs";
w.limit(200);
process.env.TMPFS = "400m";
const c = await w.cluster({
    program: process.env.SERVER ?? w.BIN,
    flags: ["--shards", 2, "--erase-within", "20s"],
  }),
  [well, , tight] = c.nodes,
  SECRET = "Qz7xK2-her-diagnosis-9fWp";
await c.publish(1, ["{create: jobs, fields: {note: string}}"]);
await w.placement(c);
await c.post("east:crew", 1, w.create("jobs", "j", { note: SECRET }));
await w.sleep(2000);
const holding = (n) =>
  fs.readdirSync(n.data, { recursive: true }).filter((f) => {
    try {
      return fs.readFileSync(`${n.data}/${f}`).includes(SECRET);
    } catch {
      return false;
    }
  });
w.must(holding(tight).length, "the search does not find the value even before the erasure");
const { bavail, blocks, bsize } = fs.statfsSync(tight.disk);
if (!w.CONTROL)
  execFileSync("fallocate", [
    "-l",
    `${Math.floor((bavail - 0.05 * blocks) * bsize)}`,
    `${tight.disk}/filler`,
  ]);
await w.sleep(4000);
const erased = await well.ask("/v1/spaces/east:crew/records/jobs/j/erase?version=1", {});
w.must(erased.status === 200, `the erasure failed: ${erased.text}`);
const left = () => c.nodes.flatMap((n) => holding(n).map((f) => `node ${n.i} has it in ${f}`));
await w.until(60000, async () => !left().length || (await w.sleep(2000), false));
w.finish(
  !left().length,
  "no running node to hold the erased value after three times --erase-within",
  `${left().join(", ") || "none"}; node 2's /readyz gives ${(await w.call(`${tight.direct}/readyz`)).status}`,
);
