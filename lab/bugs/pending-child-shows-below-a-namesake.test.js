// Promised (docs/moves.md): when a record leaves a space, so do the children that pending edits give it.
//
// Ana gives a job a photo. The job moves away, and a second takes its id. Until her edit has followed the first,
// her device shows the photo as the second's.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug(
  "a pending child does not show below another record that has its parent's id",
  async () => {
    const w = await World.start([
      [
        `{create: jobs, fields: {name: string}}`,
        `{create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}`,
      ],
    ]);
    const create = (name) => ({ op: "create", collection: "jobs", id: "j", set: { name } });
    await w.post(1, create("first"));
    const ana = await w.device(1);

    // An edit of a version that is not published holds up her queue, so that the news comes before the verdict.
    w.write(2, `{add: jobs.note, type: string}`);
    await ana.off().launch(await w.schema(2));
    await ana.s.jobs.create({ id: "other", note: "urgent" });
    await ana.launch(await w.schema(1));
    await ana.s.photos.create({ id: "p", job: "j" });
    const { left } = await w.http("records/jobs/j/move?version=1", { to: "g:other" });
    await w.post(1, create("second"), { seen: left });
    ana.online = true;
    ana.db.reconnect();
    await new Promise((come) =>
      ana.s.jobs.watchOne("j", (job) => job?.name === "second" && come()),
    );
    assert.ok(!ana.s.photos.get("p"), "the photo is shown as the second job's");
  },
);
