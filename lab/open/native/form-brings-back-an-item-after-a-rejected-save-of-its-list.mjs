// Written by a model. A form that saves from its first record adds a tag, which the office removes. Its next save adds another, and is
// rejected by a rule. Its third brings the first tag back, untold. CONTROL=1 leaves out the rejected save.
import { CONTROL, create, deadline, end, need, node, put, show, update } from "./lib/world.mjs";
import { sdk } from "./lib/apps.mjs";

deadline(120);
const space = "north:crew",
  n = await node([
    "version: 1\nsteps:\n  - {create: jobs, fields: {hours: int, tags: {type: list, of: string}}}\n",
  ]);
await n.command(
  "rules",
  "publish",
  put(
    "rules.yaml",
    "version: 1\nrules:\n  - {name: hours, collection: jobs, valid: hours <= 24}\n",
  ),
);
await n.write(space, [create("jobs", "j", { hours: 1 })]);
const ana = await sdk(n, "ana", { spaces: [space] });
await ana.synced();
const { jobs } = ana.space(space),
  shown = jobs.get("j"),
  save = (values) => jobs.update(shown, values).then(() => ana.synced());
await save({ tags: ["gas"] });
await n.write(space, [update("jobs", "j", { tags: [] }, { tags: ["gas"] })]);
await ana.synced();
if (!CONTROL) {
  await save({ tags: ["gas", "north"], hours: 80 });
  need(ana.rejected.length === 1, "the save was not rejected");
}
await save({ tags: ["gas", "north"], hours: 8 });
const { tags } = await n.get(space, "jobs", "j");
end(
  !tags.includes("gas") || ana.conflicts.length > 0,
  `expected the tag gas to stay removed, or a conflict; came ${show(tags)}`,
);
