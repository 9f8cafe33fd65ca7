// Promised (P12): a value that has been overwritten can be read from the record's history.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("a moved record's history has its earlier values", /^the history lacks/, async () => {
  const w = await World.start([`{create: jobs, fields: {title: string}}`]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { title: "Boiler" } });
  await w.post(1, { op: "update", collection: "jobs", id: "j", set: { title: "Valve" } });
  await w.http("records/jobs/j/move?version=1", { to: "north:b" });
  const history = show(await w.http("../north:b/records/jobs/j/history?version=1"));
  assert.ok(history.includes("Valve"), history);
  assert.ok(history.includes("Boiler"), "the history lacks the first title");
});
