// Written by a model. Offline, a form that saves from its first record adds a tag in a save that a rule will reject, and another tag in one
// that is applied. The office removes that. The form's next save brings it back, untold. CONTROL=1 has the first save applied too.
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
  save = (values) => jobs.update(shown, values);
ana.disconnect();
await save({ tags: ["north"], hours: CONTROL ? 2 : 80 });
await save({ tags: ["north", "gas"], hours: 8 });
ana.connect();
await ana.synced();
need(ana.rejected.length === (CONTROL ? 0 : 1), "the first save had another verdict");
const before = jobs.get("j").tags;
await n.write(space, [
  update("jobs", "j", { tags: before.filter((tag) => tag !== "gas") }, { tags: before }),
]);
await ana.synced();
await save({ tags: ["north", "gas"], hours: 9 });
await ana.synced();
const { tags } = await n.get(space, "jobs", "j");
end(
  !tags.includes("gas") || ana.conflicts.length > 0,
  `expected the tag gas to stay removed, or a conflict; came ${show(tags)}`,
);
