// Promised (docs/moves.md): the author of a late edit "gains no right to read" the new space, and an edit that gives a record to
// another parent is rejected if a move has left the two in different spaces.
//
// A job moves to a space that Ana may not read, and somebody there writes a caption. Ana's late edits over HTTP get it out.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

async function moved() {
  const w = await World.start(
    [
      `{create: jobs, fields: {photos: {type: array, of: {url: string, caption: string}}}}`,
      `{extract: jobs.photos, into: photos, parent: job, key: url}`,
    ],
    { auth: true },
  );
  const ana = { writer: "ana", token: w.token("ana", "--write", SPACE) };
  await w.post(
    2,
    [
      { op: "create", collection: "jobs", id: "goes" },
      { op: "create", collection: "jobs", id: "stays" },
      { op: "create", collection: "photos", id: "p", set: { job: "goes", url: "a.jpg" } },
    ],
    ana,
  );
  await w.http("records/jobs/goes/move?version=2", { to: "other:crew" });
  await w.post(2, update({ caption: "secret" }), { space: "other:crew" });
  return [w, ana];
}

const update = (set) => ({ op: "update", collection: "photos", id: "p", set });

knownBug("the reason for a rejection quotes nothing of the new space", async () => {
  const [w, ana] = await moved();
  const verdict = show(await w.post(2, update({ url: 5 }), ana));
  assert.ok(!verdict.includes("secret"), `Ana is told ${verdict}`);
});

knownBug("a late edit brings no value back from the new space", async () => {
  const [w, ana] = await moved();
  await w.post(2, update({ job: "stays" }), ana);
  const page = show(await w.http("records/photos?version=2", undefined, ana));
  assert.ok(!page.includes("secret"), `Ana reads ${page}`);
});
