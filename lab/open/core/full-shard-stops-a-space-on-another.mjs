// Three nodes of five have 5% of their disks free, so one shard takes no writes, and another has a quorum with room. Tablets return whose edits go to and
// fro between the two. The space on the shard with room must go on answering reads and other people's edits.
// CONTROL=1: the tablets made the same edits one space after the other. SERVER=path/to/shapeshift plays it on another binary. It needs `unshare` and tmpfs. Written by a model.
import "../machines/lib/own-mounts.mjs";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import * as w from "./lib/world.mjs";
w.limit(200);
process.env.TMPFS = "400m";
const c = await w.cluster({
    size: 5,
    flags: ["--shards", 8],
    program: process.env.SERVER ?? w.BIN,
  }),
  EDITS = 40,
  WAIT = 20000;
await c.publish(1, ["{create: jobs, fields: {n: int}}"]);
const { shards } = await w.placement(c),
  shared = (a, b) => a.filter((n) => b.includes(n)).length;
// The later shard of a push is its arbiter.
const full = w.must(
    shards.findLast((a, i) => shards.slice(0, i).some((b) => shared(a, b) === 1)),
    "no two shards will do",
  ),
  node = c.nodes.find((n) => !full.includes(n));
const WELL = `${w.GROUPS[shards.findIndex((b) => shared(full, b) === 1)]}:crew`,
  FULL = `${w.GROUPS[shards.indexOf(full)]}:assets`,
  tablets = [];
for (const s of [WELL, FULL]) await c.post(s, 1, w.create("jobs", "j", { n: 0 }));
for (const order of [
  [WELL, FULL],
  [FULL, WELL],
]) {
  const d = await c.device(`tablet${tablets.length}`, 1, order, { url: node.url });
  for (let i = 0; i < EDITS; i++)
    await d.db.space(order[w.CONTROL ? +(i >= EDITS / 2) : i % 2]).jobs.update("j", { n: i + 1 });
  tablets.push(d);
}
for (const n of full) {
  const { bavail, blocks, bsize } = fs.statfsSync(n.disk);
  execFileSync("fallocate", [
    "-l",
    `${Math.floor((bavail - 0.05 * blocks) * bsize)}`,
    `${n.disk}/filler`,
  ]);
}
await w.sleep(6000);
let seq = 0;
const edit = async () => {
  const t = Date.now(),
    body = {
      version: 1,
      writer: "bo",
      edits: [{ seq: ++seq, ops: [w.create("jobs", `bo${seq}`, {})] }],
    };
  await w.until(
    WAIT,
    async () => (await node.ask(`/v1/spaces/${WELL}/edits`, body, { ms: 5000 })).status === 200,
  );
  return Date.now() - t;
};
w.must((await edit()) < 3000, "the shard that should be well is not");
for (const d of tablets) d.db.connect();
let worst = 0;
for (const end = Date.now() + 15000; Date.now() < end; await w.sleep(100))
  worst = Math.max(worst, await edit());
w.finish(
  worst < 4000,
  `another person's edits to ${WELL}, whose shard has room, to take under 4 s`,
  `one that waited ${worst > WAIT ? `over ${WAIT}` : worst} ms`,
);
