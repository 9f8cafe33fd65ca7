// Promised (docs/moves.md): a device shows a record and its children in one space.
//
// A job moves to Ana's space after the backup, and she gives it a photo. The restore puts the job back where it was, and her
// edit will follow it there. Until it has, her device shows the photo in her space, without its job.
import assert from "node:assert";
import { knownBug, SPACE, World } from "./world.js";

knownBug(
  "after a restore, a pending child is not shown in a space that its parent has left",
  async () => {
    const w = await World.start([
      [
        `{create: jobs, fields: {name: string}}`,
        `{create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}`,
      ],
    ]);
    const space = "g:other";
    await w.post(1, { op: "create", collection: "jobs", id: "j", set: {} }, { space });
    w.backup();
    await w.http("records/jobs/j/move?version=1", { to: SPACE }, { space });
    const ana = await w.device(1);

    // An edit of a version that the backup lacks holds up her queue, so that the download comes before the verdicts.
    w.publish(2, `{add: jobs.note, type: string}`);
    await ana.off().launch(await w.schema(2));
    await ana.s.jobs.create({ id: "other", note: "urgent" });
    await ana.launch(await w.schema(1));
    await ana.s.photos.create({ id: "p", job: ana.s.jobs.get("j").id });
    await w.restore();
    ana.online = true;
    ana.db.reconnect();
    await new Promise((gone) => ana.s.jobs.watchOne("j", (job) => job || gone()));
    assert.ok(!ana.s.photos.get("p"), "the photo is shown without its job");
  },
);
