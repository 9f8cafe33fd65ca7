// Promised (docs/erasure.md): a record's children go with it, and so does their history.
//
// A photo of an extracted array is given to a second job, which is then erased. The feed still has the photo's values.
// The erasure answers 422 for that reason, and is carried out only with `reserve`.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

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
  await w.http("records/jobs/second/erase?version=2", { reserve: true });
  const log = show((await w.http("log")).edits.map((edit) => edit.ops));
  assert.ok(!log.includes("secret"), `the log has ${log}`);
}

knownBug(
  "an erased record's item leaves no value where it was before",
  /^the log has .*secret/,
  () => play(),
);

knownBug("nor does it in an old app's write, which has no ids", /^the log has .*secret/, () =>
  play(async (w) => {
    const old = await w.device(1);
    await old.s.jobs.update("first", (job) => void job.photos.push({ url: "b.jpg" }));
    await old.sync();
  }),
);
