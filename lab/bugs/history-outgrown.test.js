// Promised (docs/reference/backups.md): a device keeps its latest 4 MiB of applied edits. If a restore loses older ones, it and the space say so.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { story, World } from "./world.js";

const COUNT = 768;

story("a restore that loses more than a device has kept is told", async () => {
  const w = await World.start(["{create: jobs, fields: {title: string}}"]);
  const ana = await w.device(1);
  w.backup();
  for (let i = 1; i <= COUNT; i++) {
    await ana.s.jobs.create({ id: `${i}`, title: randomBytes(5000).toString("hex") });
    if (i % 32 === 0) await ana.sync();
  }
  await w.restore();
  await ana.sync();
  const back = ana.s.jobs.list().map(({ id }) => Number(id));
  assert.ok(back.length >= 300 && back.length < COUNT, `${back.length} jobs are back`);
  assert.equal(Math.min(...back), COUNT - back.length + 1, "they must be the latest");
  const { rejections } = await w.http("rejections");
  const codes = [ana.db.rejected, rejections].map((all) => all.map(({ code }) => code));
  assert.deepEqual(codes, [["lost"], ["lost"]]);
});
