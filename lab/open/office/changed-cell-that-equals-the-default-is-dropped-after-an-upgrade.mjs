// Written by a model. Release 0.4, from $SHAPESHIFT_04, imported a row with an empty cell, and Ana set the field. After the upgrade the source
// fills the cell with what is also the default. That change is neither written nor a conflict. CONTROL=1 has today's release from the start.
import { BIN, CONTROL, update, must, finish, limit, until } from "./lib/world.mjs";
import { OLD, guarded } from "./lib/subjects.mjs";
limit(120);
const o = await guarded(
    [["{create: jobs, fields: {title: string, priority: {type: int, default: 3}}}"]],
    { program: CONTROL ? BIN : must(OLD, "SHAPESHIFT_04 is not set") },
  ),
  space = "north:crew-1";
const night = async (cell) =>
  !(await o.upsert("erp", space, 1, "jobs", `id,title,priority\nj,Pump,${cell}\n`)).code;
must(await night(""), "the first night failed");
await o.write(space, 1, update("jobs", "j", { priority: 1 }));
await o.restart(BIN);
must(await until(20000, () => night(3)), "the night after the upgrade failed");
const { priority } = await o.get(space, 1, "jobs", "j"),
  { length } = await o.conflicts(space, 1);
finish(
  priority === 3 && length === 1,
  `expected the row's new priority of 3, with a conflict; came ${priority}, with ${length}`,
);
