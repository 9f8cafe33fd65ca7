// Promised (docs/erasure.md): a record's children go with it, and so does their history.
//
// A photo of an extracted array is given to a second job, which is then erased. The feed still has the photo's values.
// Without `reserve`, the erasure is refused for that reason.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("an erased record's item leaves no value where it was before", async () => {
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
  await w.post(2, { op: "update", collection: "photos", id: "p", set: { job: "second" } });
  await w.http("records/jobs/second/erase?version=2", { reserve: true });
  const log = show((await w.http("log")).edits.map((edit) => edit.ops));
  assert.ok(!log.includes("secret"), `the log has ${log}`);
});
