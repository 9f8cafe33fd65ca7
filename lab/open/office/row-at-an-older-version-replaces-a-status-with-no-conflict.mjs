// Written by a model. An import sets a status that only version 2 has, and Ana sets another. Version 1 shows the two as one, so a changed row at
// that version replaces hers with no conflict. CONTROL=1 has her set a status that version 1 tells apart.
import { CONTROL, office, update, must, finish, limit } from "./lib/world.mjs";
limit(90);
const o = await office([
    ["{create: jobs, fields: {status: {type: enum, values: [open, working, done]}}}"],
    [
      "{enum: jobs.status, values: {open: [open], working: [working], escalated: [working], done: [done]}}",
    ],
  ]),
  space = "north:crew-1";
must(
  !(await o.upsert(space, 2, "jobs", "id,status\nj,escalated\n")).code,
  "the first night failed",
);
await o.write(space, 2, update("jobs", "j", { status: CONTROL ? "open" : "working" }));
const r = await o.upsert(space, 1, "jobs", "id,status\nj,done\n"),
  { status } = await o.get(space, 2, "jobs", "j"),
  { length } = await o.conflicts(space, 2);
finish(
  length > 0 || r.code !== 0,
  `expected a conflict that holds her status; came ${status}, with ${length} conflicts and exit ${r.code}`,
);
