// Promised (P4): a write changes nothing that its version cannot see, hidden fields of items included.
// docs/cookbook.md: with a key, the items' ids survive any edit by an old app.
//
// An old app corrects a typing mistake in a part's serial number, which is the key, and leaves the rest of the
// part as it was. The new version's sign-off on that part is gone, with no conflict.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug(
  "an item whose key is corrected keeps its hidden fields, or somebody is told",
  async () => {
    const w = await World.start([
      `{create: jobs, fields: {parts: {type: array, of: {serial: string, name: string}}}}`,
      `{add: jobs.parts.signed_by, type: string, key: serial}`,
    ]);
    const [old, current] = [await w.device(1), await w.device(2)];
    await current.s.jobs.create({
      id: "j",
      parts: [{ serial: "A1O7", name: "Valve", signed_by: "Sue" }],
    });
    await w.settle();
    await old.s.jobs.update("j", (job) => void (job.parts[0].serial = "A107"));
    await w.settle();
    const { parts } = await w.get(2, "jobs", "j");
    assert.ok(
      parts[0].signed_by === "Sue" || (await w.conflicts(2)).length > 0,
      `the parts are ${show(parts)}, with no conflict`,
    );
  },
);
