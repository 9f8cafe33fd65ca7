// Promised (docs/moves.md): a moved record is never in neither space, and any other reference from it "now finds nothing".
//
// A reading's reference to its meter finds an unrelated, deleted meter of the new space, which hides the reading.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("a live child shows in one space after a move", async () => {
  const w = await World.start([
    [
      `{create: jobs}`,
      `{create: meters}`,
      `{create: readings, fields: {job: {type: ref, to: jobs, on_delete: cascade}, meter: {type: ref, to: meters, on_delete: cascade}}}`,
    ],
  ]);
  const there = { space: "other:crew", writer: "them" };
  const meter = { op: "create", collection: "meters", id: "m1" };
  await w.post(1, [meter, { ...meter, op: "delete" }], there);
  await w.post(1, [
    meter,
    { op: "create", collection: "jobs", id: "j" },
    { op: "create", collection: "readings", id: "r", set: { job: "j", meter: "m1" } },
  ]);
  const answer = await w.http("records/jobs/j/move?version=1", { to: there.space });
  const path = "records/readings/r?version=1";
  const got = (await w.http(path)) ?? (await w.http(path, undefined, there));
  assert.ok(got, `the move answered ${show(answer)}, and neither space shows the reading`);
});
