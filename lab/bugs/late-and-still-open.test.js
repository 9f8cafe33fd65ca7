// Open bugs of moves and restores. docs/known-issues.md describes them.
import assert from "node:assert/strict";
import { knownBug, World } from "./world.js";

const create = (collection, id, set = {}) => ({ op: "create", collection, id, set });

knownBug("an erasure waits for devices newer than the backup", /photo is gone/, async () => {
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
