// An item cannot move between spaces, and its user must be given that reason.
import assert from "node:assert";
import { SPACE, story, World } from "./world.js";

const AWAY = "g:away";

story("a kept move does not call a job in another space missing", async () => {
  const w = await World.start([
    `{create: jobs, fields: {parts: {type: array, of: {sku: string}}}}`,
    `{extract: jobs.parts, into: parts, parent: job}`,
  ]);
  await w.post(2, [
    ...["a", "b", "c"].map((id) => ({ op: "create", collection: "jobs", id })),
    { op: "create", collection: "parts", id: "p", set: { job: "a", sku: "bolt" } },
  ]);
  const bo = await w.device(2, [SPACE, AWAY]);
  await bo.off().s.parts.update("p", { job: "b" });
  await w.post(2, { op: "update", collection: "parts", id: "p", set: { job: "c" } });
  await bo.sync();
  await w.http("records/jobs/b/move?version=2", { to: AWAY });
  await bo.sync();
  await bo.db.conflicts[0].keep("lost");
  await bo.sync();
  assert.equal(bo.db.rejected[0].code, "parted");
  assert.match(bo.db.rejected[0].reason, /jobs "b", which is no longer in this space/);
});
