// Promised (docs/sdk.md): a device shows the server's data with its own pending edits on top.
//
// A sum starts from another field, and has no value of its own in a backup. Bo adds 8, and Ana, offline, adds 3 to that.
// After the restore her device goes on showing his lost 8 while her edit is pending, although the server will store only her 3.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug(
  "after a restore, a pending addition to a started field shows as it will be stored",
  async () => {
    const w = await World.start([
      `{create: jobs, fields: {stock: int}}`,
      `{add: jobs.left, type: int, from: stock, merge: sum}`,
    ]);
    await w.post(1, { op: "create", collection: "jobs", id: "j", set: { stock: 38 } });
    w.backup();
    const [ana, bo] = [await w.device(2), await w.device(2)];
    await bo.s.jobs.update("j", { left: 46 });
    await bo.s.jobs.create({ id: "lost" });
    await w.settle();

    // An edit of a version that the backup lacks holds up her queue, so that the download comes before the verdicts.
    const note = `{add: jobs.note, type: string}`;
    w.publish(3, note);
    await ana.off().launch(await w.schema(3));
    await ana.s.jobs.create({ id: "other", note: "urgent" });
    await ana.launch(await w.schema(2));
    await ana.s.jobs.update("j", { left: 49 });
    await w.restore();
    ana.online = true;
    ana.db.reconnect();
    await new Promise((shown) => ana.s.jobs.watchOne("lost", (job) => job || shown()));
    const shown = ana.s.jobs.get("j").left;
    w.publish(3, note);
    await w.settle();
    const { left } = await w.get(2, "jobs", "j");
    assert.ok(shown === left, `she saw ${shown}, and the server has stored ${left}`);
  },
);
