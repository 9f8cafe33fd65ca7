// Promised (P10): an amendment changes nothing that a new app wrote. A new app creates a record in the
// repairs side of a partition, and the condition is then amended. Today the record is in jobs, since its
// create wrote only the kind that the first condition asked for.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug(
  "an amendment leaves a record on the side of a partition where it was created",
  async () => {
    const step = (kind) => [{ partition: "jobs", into: "repairs", where: `kind == "${kind}"` }];
    const w = await World.start([
      "{create: jobs, fields: {title: string, kind: string}}",
      step("repiar"),
    ]);
    const d = await w.device(2);
    await d.s.repairs.create({ id: "r", title: "Pump" });
    await d.sync();
    if (!(await w.get(2, "repairs", "r"))) throw new Error("the control failed");
    w.amend(2, step("repair"));
    const stays = !!(await w.get(2, "repairs", "r"));
    assert.ok(stays, `after the amendment the record is in ${stays ? "repairs" : "jobs"}`);
  },
);
