// Promised (docs/erasure.md): the list of erasures has each erased record and each child that went with it, and is applied again after a restore.
//
// A photo leaves its job after the backup, and the job is then erased. Applied again, the erasure takes the photo too, for good.
import assert from "node:assert";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { knownBug, show, World } from "./world.js";

knownBug("erasing again takes only what was erased", async () => {
  const w = await World.start([
    [
      `{create: jobs}`,
      `{create: photos, fields: {url: string, job: {type: ref, to: jobs, on_delete: cascade}}}`,
    ],
  ]);
  await w.post(1, [
    { op: "create", collection: "jobs", id: "wrong" },
    { op: "create", collection: "jobs", id: "right" },
    { op: "create", collection: "photos", id: "p", set: { job: "wrong", url: "valve.jpg" } },
  ]);
  w.backup();
  await w.post(1, { op: "update", collection: "photos", id: "p", set: { job: "right" } });
  await w.http("records/jobs/wrong/erase?version=1", {});
  const list = join(w.dir, "erasures.ndjson");
  writeFileSync(list, w.cli("erase", "list") + "\n");
  await w.restore();
  w.cli("erase", "again", list);
  const log = show((await w.http("log")).edits.map((edit) => edit.ops));
  assert.ok(log.includes("valve.jpg"), `the photo is erased: the log has ${log}`);
});
