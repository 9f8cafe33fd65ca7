// The first increment of a sum that follows a formula starts from the figure that its author saw.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

const VERSIONS = [
  [
    "{create: jobs, fields: {title: string}}",
    "{create: parts, fields: {cost: int, job: {type: ref, to: jobs, on_delete: cascade}}}",
  ],
  "{add: jobs.total, type: int, merge: sum, from: parts.cost.sum()}",
];
const part = (id, cost) => ({ op: "create", collection: "parts", id, set: { cost, job: "j" } });

for (const isRestored of [false, true])
  story(
    `a sum starts with its author's parts from an earlier launch${isRestored ? ", after a restore too" : ""}`,
    async () => {
      const w = await World.start(VERSIONS);
      await w.post(1, [{ op: "create", collection: "jobs", id: "j" }, part("p", 10)]);
      const ana = (await w.device(2)).off();
      w.backup();
      await ana.s.parts.create({ cost: 200, job: "j" });
      await ana.s.parts.update("p", { cost: 30 });
      await ana.launch();
      await ana.s.jobs.increment("j", "total", 1);
      await w.post(1, part("unseen", 4000));
      await ana.sync();
      if (isRestored) await w.restore().then(() => ana.sync());
      assert.deepEqual(ana.db.rejected, []);
      assert.equal((await w.get(2, "jobs", "j")).total, 231);
    },
  );
