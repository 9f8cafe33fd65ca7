// Open bugs of moves and restores. docs/known-issues.md describes them.
import assert from "node:assert/strict";
import { knownBug, World } from "./world.js";

const create = (collection, id, set = {}) => ({ op: "create", collection, id, set });

knownBug("a restore keeps the order of entries that nobody placed", /changed order/, async () => {
  const w = await World.start([
    "{create: jobs, fields: {visits: {type: list, of: {note: string}}}}",
    "{extract: jobs.visits, into: visits, parent: job_id}",
  ]);
  await w.post(1, create("jobs", "j"));
  w.backup();
  const [ana, bo] = [await w.device(2), await w.device(2)];
  for (const [id, user] of Object.entries({ first: ana, second: bo })) {
    await user.sync();
    await user.s.visits.create({ id, job_id: "j" });
    await user.sync();
    user.off();
  }
  await w.restore();
  for (const user of [bo, ana]) await user.sync();
  const order = (await w.get(1, "jobs", "j")).visits.map(({ id }) => id);
  assert.deepEqual(order.toSorted(), ["first", "second"]);
  assert.equal(order[0], "first", "the visits have changed order");
});

knownBug("an erasure after a restore spares a photo that had left", /photo is gone/, async () => {
  const w = await World.start([
    [
      "{create: jobs, fields: {title: string}}",
      "{create: photos, fields: {caption: string, job: {type: ref, to: jobs, on_delete: cascade}}}",
    ],
  ]);
  await w.post(1, [create("jobs", "wrong"), create("jobs", "right")]);
  w.backup();
  const [ana, bo] = [await w.device(1), await w.device(1)];
  await ana.s.photos.create({ id: "p", job: "wrong", caption: "Crack" });
  await w.settle();
  ana.off();
  await bo.s.photos.update("p", { job: "right" });
  await bo.sync();
  bo.off();
  await w.restore();
  await w.http("records/jobs/wrong/erase?version=1", {});
  await w.settle();
  assert.equal((await w.get(1, "photos", "p"))?.caption, "Crack", "the photo is gone");
});
