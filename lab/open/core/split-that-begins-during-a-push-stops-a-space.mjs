// Tablets keep returning with edits that go to and fro between a space of shard 0 and a space of shard 1, and the operator splits shard 1. The freeze lands
// after a push has asked both shards and before its last share. The space of shard 0 must go on answering other people's edits. Nothing fails in this story.
// CONTROL=1: the tablets make the same edits one space after the other. SERVER=path/to/shapeshift plays it on another binary. Written by a model.
import crypto from "node:crypto";
import * as w from "./lib/world.mjs";
w.limit(200);
// By its group's hash, north is on shard 0 of two, and south is in the half of shard 1 that moves.
const TABLETS = 12,
  MB = +(process.env.MB ?? 120),
  c = await w.cluster({ flags: ["--shards", 2], program: process.env.SERVER ?? w.BIN }),
  [node] = c.nodes,
  tablets = [];
await c.publish(1, ["{create: jobs, fields: {n: int, text: string}}"]);
await Promise.all(
  [0, 1, 2, 3].map(async (k) => {
    for (let i = 0; i < MB / 2; i++)
      await c.post(
        `south:store-${k}-${i % 8}`,
        1,
        w.create("jobs", `b${i}`, { text: crypto.randomBytes(390000).toString("base64") }),
      );
  }),
);
for (let k = 0; k < TABLETS; k++) {
  const spaces = [`north:crew-${k}`, `south:crew-${k}`];
  for (const s of spaces) await c.post(s, 1, w.create("jobs", "j", { n: 0 }));
  tablets.push({ spaces, d: await c.device(`tablet${k}`, 1, spaces) });
}
for (const n of c.nodes) n.back.delay = 30; // zones that are 60 ms apart, so that little data makes a split of some seconds
let ended,
  worst = 0;
const work = tablets.map(async ({ d, spaces }) => {
  for (let n = 0; !ended; await d.sync())
    for (let i = 0; i < 24; i++)
      await d.db.space(spaces[w.CONTROL ? +(i >= 12) : i % 2]).jobs.update("j", { n: ++n });
});
await w.sleep(3000);
const began = Date.now(),
  split = c.cli("cluster", "split", 1).finally(() => (ended = Date.now()));
await Promise.all(
  tablets.map(async ({ spaces: [s] }) => {
    for (let seq = 1; !ended; seq++, await w.sleep(200)) {
      const t = Date.now();
      while (
        (
          await node.ask(`/v1/spaces/${s}/edits`, {
            version: 1,
            writer: "bo",
            edits: [{ seq, ops: [w.create("jobs", `bo${seq}`, {})] }],
          })
        ).status !== 200
      );
      worst = Math.max(worst, Date.now() - t);
    }
  }),
);
const x = await split,
  took = ended - began;
await Promise.all(work);
w.must(!x.code, x.said);
w.must(took > 5000, `the split took only ${took} ms, which is too short to tell: raise MB`);
w.finish(
  worst < Math.max(3000, took / 2),
  `the spaces of the shard that is not split to answer throughout the split's ${took} ms`,
  `another person's edit that waited ${worst} ms`,
);
