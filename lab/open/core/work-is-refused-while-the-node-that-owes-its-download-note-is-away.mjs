// Every disk is nearly full, so writes wait and reads go on. Ana's new tablet downloads her part from one node, which is then stopped, and the others
// get room. Her job goes to Bo, and her offline work is refused, as that of somebody who never held it. With CONTROL=1 that node stays up.
// It needs `unshare` and tmpfs. Written by a model.
import "../machines/lib/own-mounts.mjs";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import * as w from "./lib/world.mjs";

w.limit(170);
process.env.TMPFS = "400m";
const SPACE = "east:crew",
  c = await w.cluster({ flags: ["--shards", 1] }),
  [first, second] = c.nodes;
await c.publish(1, ["{create: jobs, fields: {assignee: string, notes: string}}"]);
const scopes =
    "version: 1\nscopes:\n  - {collection: jobs, match: [{record: assignee, token: auth.sub}]}\n",
  published = await c.cli("rules", "publish", w.file("rules.yaml", scopes));
w.must(!published.code, published.said);
await w.placement(c);
await c.post(SPACE, 1, w.create("jobs", "j", { assignee: "ana" }));
for (const { disk } of c.nodes) {
  const { bavail, blocks, bsize } = fs.statfsSync(disk);
  execFileSync("fallocate", [
    "-l",
    `${Math.floor((bavail - 0.05 * blocks) * bsize)}`,
    `${disk}/filler`,
  ]);
}
await w.sleep(4000);
const options = { token: c.token("ana", "--write-part", SPACE), url: first.url },
  ana = await c.device("ana", 1, [SPACE], options);
await ana.db.space(SPACE).jobs.update("j", { notes: "Done" });
if (!w.CONTROL) await first.run.kill("SIGTERM");
for (const { disk } of c.nodes) fs.rmSync(`${disk}/filler`);
await w.sleep(6000);
await w.until(40000, () =>
  c.post(SPACE, 1, w.update("jobs", "j", { assignee: "bo" })).catch(() => false),
);
options.url = second.url;
await ana.launch();
w.must(await ana.sync(), "her tablet did not sync");
const { notes } = await c.get(SPACE, 1, "jobs", "j");
w.finish(
  notes === "Done",
  "her notes to be applied",
  `${w.show(notes)}, and she lists ${w.show(ana.db.rejected.map((r) => r.code))}`,
);
