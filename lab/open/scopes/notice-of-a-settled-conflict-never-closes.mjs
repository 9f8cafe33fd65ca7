// Ana loses a conflict on a job that goes to Bo, and gets a notice. Sue keeps Ana's side, and gives the job back. Ana's tablet goes on listing the conflict as open and lost.
// CONTROL=1 gives her the whole space.
import {
  BY_ASSIGNEE,
  CONTROL,
  S,
  cluster,
  create,
  finish,
  limit,
  must,
  token,
  whole,
} from "./lib/world.mjs";
limit(100);
const c = await cluster([
  `  - create: jobs
    fields: {assignee: string, notes: string}`,
]);
await c.rules(1, BY_ASSIGNEE);
await c.post(1, create("jobs", "j", { assignee: "ana" }));
const tablet = await c.device(CONTROL ? whole("ana") : token("ana"), 1),
  office = await c.device(whole("sue"), 1);
await tablet.s.jobs.update("j", { notes: "Ana's" });
await tablet.sync();
await office.s.jobs.update("j", { notes: "Sue's", assignee: "bo" });
await office.sync();
await tablet.sync();
await office.db.conflicts[0].keep("lost");
await office.s.jobs.update("j", { assignee: "ana" });
await office.sync();
await tablet.launch();
await tablet.sync();
must(
  tablet.s.jobs.get("j").notes === "Ana's" &&
    (await c.call(`/v1/spaces/${S}/conflicts?version=1`)).json.conflicts.length === 0,
  "the conflict was not settled",
);
const open = tablet.db.conflicts.filter((each) => !each.settled).length;
finish(
  open === 0,
  "no open conflict on her tablet, which shows her own notes again",
  `${open} listed as open`,
);
