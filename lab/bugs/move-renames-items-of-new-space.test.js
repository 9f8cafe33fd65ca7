// Promised (docs/moves.md): a move is refused as id_taken if the new space has a record with the id of one of its children.
//
// With an extracted array it succeeds, and the new space's own item no longer has its id.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("a move leaves the new space's items their ids", async () => {
  const w = await World.start([
    `{create: jobs, fields: {photos: {type: array, of: {url: string, caption: string}}}}`,
    `{extract: jobs.photos, into: photos, parent: job, key: url}`,
  ]);
  const there = { space: "other:crew", writer: "them" };
  const jobWithPhoto = (job) => [
    { op: "create", collection: "jobs", id: job },
    { op: "create", collection: "photos", id: "1", set: { job, url: `${job}.jpg` } },
  ];
  await w.post(2, jobWithPhoto("ours"));
  await w.post(2, jobWithPhoto("theirs"), there);
  await w.http("records/jobs/ours/move?version=2", { to: there.space });
  const { records } = await w.http("records/photos?version=2", undefined, there);
  assert.equal(
    records.find(({ job }) => job === "theirs").id,
    "1",
    `the new space has ${show(records)}`,
  );
});
