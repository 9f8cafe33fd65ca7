// Promised (docs/reference/http.md): an edit to an item that has moved to another record changes it there.
//
// The office has read a photo in the first job. Both jobs then go to another space, where the photo is given to the second.
import assert from "node:assert";
import { show, story, World } from "./world.js";

const AWAY = "h:away";
const photo = { job: "first", url: "a.jpg", caption: "old" };
const change = {
  op: "update",
  collection: "photos",
  id: "p",
  base: photo,
  set: { caption: "late" },
};

async function start() {
  const w = await World.start([
    `{create: jobs, fields: {photos: {type: array, of: {url: string, caption: string}}}}`,
    `{extract: jobs.photos, into: photos, parent: job}`,
  ]);
  await w.post(2, [
    { op: "create", collection: "jobs", id: "first" },
    { op: "create", collection: "jobs", id: "second" },
    { op: "create", collection: "photos", id: "p", set: photo },
  ]);
  return w;
}

async function moveAway(w) {
  for (const id of ["first", "second"])
    await w.http(`records/jobs/${id}/move?version=2`, { to: AWAY });
  const gift = { op: "update", collection: "photos", id: "p", set: { job: "second" } };
  await w.post(2, gift, { space: AWAY, writer: "dispatcher" });
}

const read = async (w, path, space) =>
  show(await w.http(`${path}?version=2`, undefined, { space }));

story("a late HTTP edit follows its item to another record of the new space", async () => {
  const w = await start();
  await moveAway(w);
  const verdict = await w.post(2, change);
  assert.equal(verdict.status, "applied", show(verdict));
  const { job, caption } = JSON.parse(await read(w, "records/photos/p", AWAY));
  assert.deepEqual([job, caption], ["second", "late"]);
});

story("it does not reach a stranger's item that has taken the id", async () => {
  const w = await start();
  await moveAway(w);
  for (const op of [
    { op: "delete", collection: "photos", id: "p" },
    { op: "create", collection: "jobs", id: "third" },
    { op: "create", collection: "photos", id: "p", set: { ...photo, job: "third" } },
  ])
    assert.equal((await w.post(2, op, { space: AWAY, writer: "dispatcher" })).status, "applied");
  const { code } = await w.post(2, change);
  assert.doesNotMatch(await read(w, "records/photos/p", AWAY), /"late"/);
  assert.match(await read(w, code ? "rejections" : "conflicts", AWAY), /"late"/);
});

// An HTTP edit names only an id, and nothing in the restored cluster says which space's record that meant.
story("an HTTP edit is kept if a restore has undone its record's move to that space", async () => {
  const w = await start();
  w.backup();
  await moveAway(w);
  await w.restore();
  assert.equal((await w.post(2, change, { space: AWAY, writer: "late" })).code, "record_missing");
  assert.match(await read(w, "rejections", AWAY), /"late"/);
  await w.post(2, change);
  assert.match(await read(w, "records/photos/p"), /"late"/);
});
