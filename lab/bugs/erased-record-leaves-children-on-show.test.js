// Promised (docs/erasure.md): a record's children go with it.
//
// A job is erased while Ana is away. When she is back, her device drops the job, and goes on showing its photo for a while.
import assert from "node:assert";
import { randomBytes } from "node:crypto";
import { knownBug, World } from "./world.js";

const VERSION_1 = [
  `{create: jobs, fields: {name: string}}`,
  `{create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}`,
];
const job = (op, id, name) => ({ op, collection: "jobs", id, set: { name } });

/** Erases the job, and reports whether the device shows its photo at the moment when the job goes. */
async function showsPhotoAlone(w, ana) {
  await w.http("records/jobs/j/erase?version=1", {});
  const alone = new Promise((tell) =>
    ana.s.jobs.watchOne("j", (shown) => shown || tell(Boolean(ana.s.photos.get("p")))),
  );
  ana.online = true;
  ana.db.reconnect();
  return alone;
}

knownBug("a device that catches up with an erasure shows no child without its parent", async () => {
  const w = await World.start([VERSION_1]);
  await w.post(1, job("create", "j", "Boiler"));
  await w.post(1, { op: "create", collection: "photos", id: "p", set: { job: "j" } });
  const ana = await w.device(1);
  ana.off();

  // The erasure turns this update into a purge. The edits after it put the erasure itself in a later frame.
  await w.post(1, job("update", "j", "Old boiler"));
  for (let i = 0; i < 20; i++)
    await w.post(1, job("create", `other${i}`, randomBytes(25_000).toString("hex")));
  assert.ok(!(await showsPhotoAlone(w, ana)), "the photo is shown without its job");
});

knownBug("a pending child is not shown once its parent has been erased", async () => {
  const w = await World.start([VERSION_1]);
  await w.post(1, job("create", "j", "Boiler"));
  const ana = await w.device(1);

  // An edit of an unpublished version holds up her queue, so that the erasure comes before the verdicts.
  w.write(2, `{add: jobs.note, type: string}`);
  await ana.off().launch(await w.schema(2));
  await ana.s.jobs.create({ id: "other", note: "urgent" });
  await ana.launch(await w.schema(1));
  await ana.s.photos.create({ id: "p", job: "j" });
  assert.ok(!(await showsPhotoAlone(w, ana)), "the photo is shown without its job");
});
