// Written by a model. A form adds a tag, which the office removes. The form's next save is withheld in part, and so is listed as rejected. Another
// record is erased, and the form's last save brings the tag back, untold. CONTROL=1 leaves out the erasure.
import { CONTROL, create, deadline, end, node, show, update } from "./lib/world.mjs";
import { device } from "./lib/apps.mjs";

deadline(200);
const space = "north:crew",
  n = await node([
    "version: 1\nsteps:\n  - {create: jobs, fields: {title: string, tags: {type: list, of: string}, steps: {type: list, fields: {what: string}}}}\n",
  ]);
await n.write(space, [create("jobs", "j", { tags: ["pump"] }), create("jobs", "other", {})]);
const ana = await device(n, "ana", { spaces: [space] });
await ana.syncOnce();
const shown = await ana.get(space, "jobs", "j"),
  save = (set) => ana.save(space, "jobs", shown, { ...shown.fields, ...set });
await save({ steps: [{ id: "s", what: "Drain" }], tags: ["pump", "gas"] });
await ana.syncOnce();
await n.write(space, [update("jobs", "j", { tags: ["pump"] }, { tags: ["pump", "gas"] })]);
await ana.syncOnce();
await save({ title: "Pump", tags: ["pump", "gas"] });
if (!CONTROL) await n.command("erase", "record", space, "jobs", "other", "--version", 1);
await ana.syncOnce();
await save({ title: "Pump", tags: ["pump", "gas", "north"] });
await ana.syncOnce();
const { tags } = await n.get(space, "jobs", "j");
end(!tags.includes("gas"), `expected the tag gas to stay removed; came ${show(tags)}`);
