// Promised (docs/reference/erasure.md): a record's children go with it, and so does their history.
//
// A photo of an extracted array is given to a second job. The first job's history still has its values, as a part of that job's array.
// So an erasure of the second is refused, and with `reserve` says what it has left.
import assert from "node:assert";
import { show, story, World } from "./world.js";

async function play(meanwhile) {
  const w = await World.start([
    `{create: jobs, fields: {photos: {type: array, of: {url: string, caption: string}}}}`,
    `{extract: jobs.photos, into: photos, parent: job, key: url}`,
  ]);
  await w.post(2, [
    { op: "create", collection: "jobs", id: "first" },
    { op: "create", collection: "jobs", id: "second" },
    {
      op: "create",
      collection: "photos",
      id: "p",
      set: { job: "first", url: "a.jpg", caption: "secret" },
    },
  ]);
  await meanwhile?.(w);
  await w.post(2, { op: "update", collection: "photos", id: "p", set: { job: "second" } });
  const erase = (id, how = {}) => w.http(`records/jobs/${id}/erase?version=2`, how);
  const refusal = await erase("second");
  assert.equal(refusal.status, 422);
  assert.match(refusal.detail, /cannot be erased.*"first"/);
  assert.equal((await w.get(2, "photos", "p")).caption, "secret");

  const notice = await erase("second", { reserve: true });
  assert.equal(notice.status, 422);
  assert.match(notice.detail, /has been erased, but.*"first"/);
  assert.equal(await w.get(2, "photos", "p"), undefined);

  assert.ok((await erase("first")).spaces);
  assert.doesNotMatch(show(await w.http("log")), /secret/);
}

story("an erasure names the record whose history keeps an item, and erasing that ends it", () =>
  play(),
);

story("so it does if an old app's write, which has no ids, had the item", () =>
  play(async (w) => {
    const old = await w.device(1);
    await old.s.jobs.update("first", (job) => void job.photos.push({ url: "b.jpg" }));
    await old.sync();
  }),
);
