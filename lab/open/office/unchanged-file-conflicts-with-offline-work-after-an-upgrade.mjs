// Written by a model. Release 0.4 imported a cell that equals its default, and left no trace of it. After the upgrade the same file writes
// that cell, so a technician's offline change and her offline delete each open a conflict. CONTROL=1 leaves out that night's import.
// It needs SHAPESHIFT_04, a built checkout of 9d77cfcd.
import { BIN, CONTROL, update, must, finish, limit, show, until } from "./lib/world.mjs";
import { OLD, guarded } from "./lib/subjects.mjs";
limit(120);
const o = await guarded(
    [["{create: jobs, fields: {title: string, priority: {type: int, default: 3}}}"]],
    { program: must(OLD, "SHAPESHIFT_04 is not set") },
  ),
  space = "north:crew-1";
const night = () => o.upsert("erp", space, 1, "jobs", "id,title,priority\nj,Pump,3\nk,Main,3\n");
must(
  !(await o.upsert("erp", space, 1, "jobs", "id,title\nj,Pump\nk,Main\n")).code &&
    !(await night()).code,
  "an import failed",
);
await o.restart(BIN);
const seen = (await o.call(`/v1/spaces/${space}/records/jobs?version=1`)).headers.get(
  "shapeshift-cursor",
);
must(
  CONTROL || (await until(20000, async () => !(await night()).code)),
  "the night after the upgrade failed",
);
await o.write(
  space,
  1,
  [update("jobs", "j", { priority: 1 }), { op: "delete", collection: "jobs", id: "k" }],
  { seen },
);
const conflicts = (await o.conflicts(space, 1)).map((c) => `${c.kind} of ${c.id}`);
finish(
  !conflicts.length,
  `expected no conflict with a file that has not changed; came ${show(conflicts)}`,
);
