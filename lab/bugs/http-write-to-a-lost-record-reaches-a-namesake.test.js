// Promised (docs/operations.md): after a restore, an edit to a record that the backup lacks is rejected as `record_missing`.
//
// A job moves away before the backup, and a second takes its id after it. An HTTP writer reads the second, which the restore loses.
// Its write, with the cursor of that read, is forwarded to the first job.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

knownBug(
  "after a restore, an HTTP write to a lost record does not reach its namesake",
  async () => {
    const w = await World.start([`{create: jobs, fields: {name: string, note: string}}`]);
    const write = (op, set) => ({ op, collection: "jobs", id: "j", set });
    await w.post(1, write("create", { name: "first" }));
    const { left } = await w.http("records/jobs/j/move?version=1", { to: "g:other" });
    w.backup();
    await w.post(1, write("create", { name: "second" }), { seen: left });
    const { headers } = await fetch(`${w.url}/v1/spaces/${SPACE}/records/jobs/j?version=1`);
    await w.restore();
    const seen = headers.get("shapeshift-cursor");
    await w.post(1, write("update", { note: "for the second" }), { seen, writer: "jo" });
    const first = await w.http("records/jobs/j?version=1", undefined, { space: "g:other" });
    assert.equal(first.note, null, show(first));
  },
);
