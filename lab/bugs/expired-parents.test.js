// A deleted record that has expired leaves its id free. A late child must not go below the record that takes it.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

const op = (op, id, set) => ({ op, collection: "jobs", id, set });
const JOBS = "{create: jobs, fields: {title: string}}";
const PHOTOS = "{create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}";

/** Deletes the job "j", and waits until it has expired. */
async function expire(w) {
  await w.post(1, op("delete", "j"));
  // A space expires nothing until it has this many deleted records.
  for (const kind of ["create", "delete"])
    await w.post(
      1,
      Array.from({ length: 1001 }, (_, i) => op(kind, `draft-${i}`)),
    );
  await w.until(async () => !(await w.http("records/jobs/j?version=1&deleted=true")));
}

story("a late photo of an expired job does not go to a new job with its id", async () => {
  const w = await World.start([[JOBS, PHOTOS]], { settings: ["--retention", "1s"] });
  await w.post(1, op("create", "j", { title: "Old pump" }));
  const ana = (await w.device(1)).off();
  await ana.s.photos.create({ id: "p", job: "j" });
  await expire(w);
  await w.post(1, op("create", "j", { title: "New pump" }));
  await ana.sync();
  const isTold = ana.db.rejected.length + ana.db.conflicts.length > 0;
  assert(isTold || (await w.get(1, "photos", "p"))?.job !== "j", "the new job has the photo");
});

story("a photo may name a job that the office has yet to create", async () => {
  const w = await World.start([[JOBS, PHOTOS]]);
  await w.post(1, op("create", "other"));
  const ana = (await w.device(1)).off();
  await ana.s.photos.create({ id: "p", job: "j" });
  await w.post(1, op("create", "j"));
  await ana.sync();
  assert.equal((await w.get(1, "photos", "p")).job, "j");
});

story(
  "a photo of the device's own new job is not doubted, although it has relaunched",
  async () => {
    const w = await World.start([[JOBS, PHOTOS]], { settings: ["--retention", "1s"] });
    await w.post(1, op("create", "j"));
    const ana = (await w.device(1)).off();
    await ana.s.jobs.create({ id: "own" });
    await ana.launch();
    await ana.s.photos.create({ id: "p", job: "own" });
    await expire(w);
    await ana.sync();
    assert.equal((await w.get(1, "photos", "p"))?.job, "own");
  },
);
