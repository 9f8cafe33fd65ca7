// Promised (docs/sdk.md): a user's own tabs and relaunches do not conflict.
//
// Ana writes a postcode. She goes back to the old app, which has one field for the address, and opens a form that shows it.
// Bo changes the city meanwhile. She saves the form with another postcode, and is told of a conflict with her first.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug(
  "a form does not conflict with a part that it showed, and that its author wrote",
  async () => {
    const w = await World.start([
      `{create: jobs, fields: {address: string}}`,
      `{split: jobs.address, into: [street, city, zip], separator: ", "}`,
    ]);
    await w.post(1, { op: "create", collection: "jobs", id: "j", set: { address: "s, c, z" } });
    const [ana, bo] = [await w.device(2), await w.device(2)];
    await bo.s.jobs.update("j", { city: "c1" });
    await w.settle();
    await ana.s.jobs.update("j", { zip: "z1" });
    await w.settle();
    await ana.launch(await w.schema(1));
    const form = ana.s.jobs.get("j");
    await bo.s.jobs.update("j", { city: "c2" });
    await w.settle();
    await ana.s.jobs.update(form, { ...form, address: "s, c1, z2" });
    await w.settle();
    const conflicts = await w.conflicts(1);
    assert.equal(conflicts.length, 0, show(conflicts.map(({ lost, won }) => [lost, won])));
  },
);
