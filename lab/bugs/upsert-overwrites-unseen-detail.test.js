// Promised (docs/sdk.md, P4): creating a live id updates it, and saving an unchanged value writes nothing, so it
// cannot overwrite a more detailed value that another version holds.
//
// A new app saves a whole record with `create`, having changed only its title. The old app's "Ask Sam" becomes "other".
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("a create of a live id leaves alone the values that it does not change", async () => {
  const w = await World.start([
    `{create: jobs, fields: {title: string, status: string}}`,
    `{enum: jobs.status, values: {open: [open], other: [other]}, fallback: other}`,
  ]);
  const [old, current] = [await w.device(1), await w.device(2)];
  await old.s.jobs.create({ id: "j", status: "Ask Sam" });
  await w.settle();
  await current.s.jobs.create({ ...current.s.jobs.get("j"), title: "Valve" });
  await w.settle();
  const got = await w.get(1, "jobs", "j");
  assert.ok(got.status === "Ask Sam", `version 1 reads ${show(got)}`);
});
