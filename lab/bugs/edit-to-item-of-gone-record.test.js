// Promised (docs/http.md): an edit to a record whose ancestor is deleted is rejected as record_deleted, and an admin can apply it again.
// Promised (docs/erasure.md): the server keeps no value of a late edit to an erased record.
//
// Neither holds for an HTTP edit to an item of an extracted array.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

async function lateCaption(removeJob) {
  const w = await World.start([
    `{create: jobs, fields: {photos: {type: array, of: {url: string, caption: string}}}}`,
    `{extract: jobs.photos, into: photos, parent: job, key: url}`,
  ]);
  await w.post(1, {
    op: "create",
    collection: "jobs",
    id: "j",
    set: { photos: [{ url: "a.jpg" }] },
  });
  const [{ id }] = await w.list(2, "photos");
  await removeJob(w);
  const verdict = await w.post(2, {
    op: "update",
    collection: "photos",
    id,
    set: { caption: "secret" },
  });
  return [verdict, (await w.http("rejections")).rejections];
}

knownBug("an edit to an item of a deleted record is rejected as record_deleted", async () => {
  const [verdict] = await lateCaption((w) =>
    w.post(2, { op: "delete", collection: "jobs", id: "j" }),
  );
  assert.equal(verdict.code, "record_deleted", `the verdict is ${show(verdict)}`);
});

knownBug("an edit to an item of an erased record leaves no value", async () => {
  const [, kept] = await lateCaption((w) => w.http("records/jobs/j/erase?version=2", {}));
  assert.ok(!show(kept).includes("secret"), `the server keeps ${show(kept)}`);
});
