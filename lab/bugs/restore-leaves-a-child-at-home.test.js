// Promised (docs/moves.md): a device shows a record and its children in one space.
//
// Ana, offline, gives a photo to a job that was made in her space. The job moves away, and the cluster is backed up and restored.
// Her edit will follow the job. Until the log brings it, her device shows the photo in her space, without its job.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug(
  "after a restore, a pending child is not shown in the space where its parent was made",
  async () => {
    const w = await World.start([
      [
        `{create: jobs, fields: {name: string}}`,
        `{create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}`,
      ],
    ]);
    await w.post(1, { op: "create", collection: "jobs", id: "j", set: {} });
    const ana = await w.device(1);

    // An edit of a version that is not published holds up her queue, so that the download comes before the verdicts.
    w.write(2, `{add: jobs.note, type: string}`);
    await ana.off().launch(await w.schema(2));
    await ana.s.jobs.create({ id: "other", note: "urgent" });
    await ana.launch(await w.schema(1));
    await ana.s.photos.create({ id: "p", job: "j" });
    await w.http("records/jobs/j/move?version=1", { to: "g:other" });
    w.backup();
    await w.restore();
    ana.online = true;
    ana.db.reconnect();
    await new Promise((gone) => ana.s.jobs.watchOne("j", (job) => job || gone()));
    assert.ok(!ana.s.photos.get("p"), "the photo is shown without its job");
  },
);
