// Promised (docs/moves.md): a late edit is rejected as forbidden if it creates a child under an id that the new space already uses.
//
// With an extracted array it is applied, and the new space's own item no longer has its id.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("a late edit leaves the new space's items their ids", async () => {
  const w = await World.start([
    `{create: jobs, fields: {photos: {type: array, of: {url: string, caption: string}}}}`,
    `{extract: jobs.photos, into: photos, parent: job, key: url}`,
  ]);
  const there = { space: "other:crew", writer: "them" };
  const photoOf = (job) => ({ id: "1", job, url: `${job}.jpg` });
  const { id, ...set } = photoOf("theirs");
  await w.post(2, { op: "create", collection: "jobs", id: "theirs" }, there);
  await w.post(2, { op: "create", collection: "photos", id, set }, there);
  const ana = await w.device(2);
  await ana.s.jobs.create({ id: "ours" });
  await w.settle();
  await ana.off().s.photos.create(photoOf("ours"));
  await w.http("records/jobs/ours/move?version=2", { to: there.space });
  await w.settle();
  const { records } = await w.http("records/photos?version=2", undefined, there);
  const theirs = records.find(({ job }) => job === "theirs");
  assert.equal(theirs.id, "1", `the new space has ${show(records)}`);
});
