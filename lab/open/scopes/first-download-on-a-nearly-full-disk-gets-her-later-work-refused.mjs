// A node's disk is nearly full, so "writes wait and reads continue". Ana's new tablet downloads her part, and says `synced`. The operator stops the node, makes room, and starts it.
// She works offline on her job, which is meanwhile given to Bo. Her work is refused as that of somebody who never held the job: the note of her download was never stored (scopes.md).
// MOVE=1: she has the whole space and the job moves to another, and her work is `forbidden` as a newcomer's (reference/moves.md).
// With CONTROL=1 the disk has room. It mounts a small disk in a namespace of its own. Written by a model.
import "../machines/lib/own-mounts.mjs";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import * as w from "./lib/world.mjs";
w.limit(90);
const disk = `${w.dir}/disk`,
  isMove = process.env.MOVE,
  AWAY = "south:depot";
fs.mkdirSync(disk);
execFileSync("mount", ["-t", "tmpfs", "-o", "size=400m", "tmpfs", disk]);
process.prependListener("exit", () => execFileSync("umount", ["-l", disk]));
{
  const r = await w.run("cluster", "found", "--data", `${disk}/data`);
  w.must(r.ok, r.said);
}
const c = await w.cluster(["  - {create: jobs, fields: {assignee: string, notes: string}}"], {
    flags: ["--data", `${disk}/data`, "--shards", 1],
  }),
  [n] = c.nodes;
if (!isMove) await c.rules(1, w.BY_ASSIGNEE);
await c.post(1, w.create("jobs", "j", { assignee: "ana" }));
const { bavail, blocks, bsize } = fs.statfsSync(disk);
if (!w.CONTROL)
  execFileSync("fallocate", [
    "-l",
    `${Math.floor((bavail - 0.05 * blocks) * bsize)}`,
    `${disk}/filler`,
  ]);
await w.sleep(3000);
const ana = await c.device(
  isMove ? w.token("ana", { spaces: { write: [w.S] } }) : w.token("ana"),
  1,
);
await ana.s.jobs.update("j", { notes: "Done" });
await n.run.kill("SIGTERM");
fs.rmSync(`${disk}/filler`, { force: true });
n.start();
await n.ready();
await (isMove
  ? c.call(`/v1/spaces/${w.S}/records/jobs/j/move?version=1`, w.admin, { to: AWAY })
  : c.post(1, w.update("jobs", "j", { assignee: "bo" })));
await ana.sync();
const { notes } = await c.get(1, "jobs", "j", w.admin, isMove ? AWAY : w.S);
w.finish(
  notes === "Done",
  "her notes to be applied",
  `${w.show(notes)}, with ${ana.db.rejected.length} refused`,
);
