// Promised (docs/migrations.md): to remove a member of a set is a conflict if a colleague has added it unseen,
// as when both added it and one takes it back.
//
// The office and Bo both add a tag. The office takes it back over HTTP, with a cursor from before Bo's edit arrived.
// The tag goes, and nobody is told. The same edit from a device is a conflict.
import assert from "node:assert";
import { knownBug, SPACE, World } from "./world.js";

knownBug("to remove over HTTP what a colleague has added unseen is a conflict", async () => {
  const w = await World.start([
    `{create: jobs, fields: {tags: {type: array, of: string, merge: set}}}`,
  ]);
  const change = (from, to, more) =>
    w.post(
      1,
      { op: "update", collection: "jobs", id: "j", set: { tags: to }, base: { tags: from } },
      more,
    );
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { tags: [] } });
  const bo = (await w.device(1)).off();
  await bo.s.jobs.update("j", { tags: ["wet"] });
  await change([], ["wet"]);
  const { headers } = await fetch(`${w.url}/v1/spaces/${SPACE}/records/jobs/j?version=1`);
  await bo.sync();
  await change(["wet"], [], { seen: headers.get("shapeshift-cursor") });
  const { tags } = await w.get(1, "jobs", "j");
  assert.ok(tags.length + (await w.conflicts(1)).length > 0, "the tag has gone, with no conflict");
});
