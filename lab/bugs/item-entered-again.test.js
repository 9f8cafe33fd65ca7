// Promised (docs/spaces.md): edits that lacked access are retried when it returns, and what their user has entered again counts once.
import assert from "node:assert/strict";
import { SPACE, story, World } from "./world.js";

for (const [type, item] of Object.entries({
  "list, of: {text: string}": { text: "Seal" },
  "array, of: {text: string}": { text: "Seal" },
  "array, of: string, merge: list": "Seal",
}))
  for (const isTwin of [false, true])
    story(
      `an item is entered ${isTwin ? "twice" : "again after its rejection"}: ${type}`,
      async () => {
        const w = await World.start([`{create: jobs, fields: {items: {type: ${type}}}}`], {
          auth: true,
        });
        await w.post(1, { op: "create", collection: "jobs", id: "j", set: { items: [] } });
        const ana = await w.device(1, [SPACE], w.token("ana", "--read", SPACE));
        const enter = () => ana.off().s.jobs.update("j", (job) => void job.items.push(item));
        await enter();
        if (!isTwin) await ana.sync();
        await enter();
        await ana.sync();
        await ana.launch();
        ana.db.setToken(w.token("ana", "--write", SPACE));
        await w.until(() => ana.db.rejected.length < 2);
        await ana.sync();
        const { items } = await w.get(1, "jobs", "j");
        assert.deepEqual([items.length, ana.db.rejected.length], isTwin ? [2, 0] : [1, 1]);
      },
    );
