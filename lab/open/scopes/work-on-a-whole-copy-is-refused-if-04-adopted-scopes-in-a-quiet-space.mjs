// Under release 0.4, Ana first syncs with a token for the whole depot, and works offline. Scopes are published before the depot has
// another edit. After the upgrade she returns with a part that lacks the job, and her work is refused, and kept. Release 0.4 applies it.
// CONTROL=1 gives the depot an edit before the scopes. It needs $SHAPESHIFT_04. Written by a model.
import {
  BY_ASSIGNEE,
  cluster,
  CONTROL,
  create,
  finish,
  limit,
  must,
  OLD,
  release,
  show,
  token,
  whole,
} from "./lib/releases.mjs";
limit(100);
must(process.env.SHAPESHIFT_04, "SHAPESHIFT_04 must name a built checkout of release 0.4");
release.program = OLD;
const c = await cluster(["  - {create: jobs, fields: {assignee: string, notes: string}}"]);
await c.post(1, create("jobs", "j", { assignee: "bo" }));
const ana = await c.device(whole("ana"), 1);
await ana.s.jobs.update("j", { notes: "Done" });
if (CONTROL) await c.post(1, create("jobs", "k", { assignee: "bo" }));
await c.rules(1, BY_ASSIGNEE);
await c.upgrade();
await ana.launch(1, token("ana"));
await ana.sync();
const { notes } = await c.get(1, "jobs", "j");
finish(
  notes === "Done",
  "her notes to be applied",
  `${show(notes)}, with ${ana.db.rejected.length} refused`,
);
