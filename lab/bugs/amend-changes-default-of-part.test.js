// Promised (P10): an amendment changes nothing that a new app wrote. Version 2 takes "12 m" apart into an
// amount and a unit, whose default is "m". A new app creates a record with neither, and shows "m". The lens
// is amended to read an empty old field as feet. Today that record then reads "ft". In the control the create
// names the unit.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("an amendment leaves the default that a new app's create showed", async () => {
  const step = (unit) => ({
    convert: "jobs.depth",
    to: { amount: "string", unit: { type: "string", default: "m" } },
    up: { amount: 'depth.split(" ")[0]', unit },
    down: '(amount == null ? "" : amount) + " " + unit',
  });
  const w = await World.start([
    "{create: jobs, fields: {title: string, depth: string}}",
    [step('depth.split(" ")[1]')],
  ]);
  const d = await w.device(2);
  await d.s.jobs.create({ id: "a", title: "Pump", unit: "m" });
  await d.s.jobs.create({ id: "b", title: "Pump" });
  await d.sync();
  w.amend(2, [step('depth == null ? "ft" : depth.split(" ")[1]')]);
  const [control, got] = [(await w.get(2, "jobs", "a")).unit, (await w.get(2, "jobs", "b")).unit];
  if (control !== "m") throw new Error("the control failed");
  assert.ok(got === "m", `the unit reads ${show(got)} after the amendment`);
});
