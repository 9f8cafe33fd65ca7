// K12. A job moves between two spaces that Ana follows, and the new one is quarantined before she syncs. CONTROL=1 leaves out the quarantine.
import { A, B, CONTROL, create, fine, finish, show, start } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {notes: string}}"]);
await n.edit(1, create("jobs", "j", { notes: "Gas smell" }));
const ana = await n.device("ana", 1, [A, B]);
await n.move("jobs/j", 1, A, B);
if (!CONTROL) fine(await n.cli("space", "quarantine", B));
await ana.trySync(12_000);
const isShown = [A, B].some((space) => ana.db.space(space).jobs.get("j")),
  details = show(ana.db.details);
finish(
  isShown || details.includes(B),
  "the job in one space, or details that name the space which is waited for",
  `${isShown ? "the job" : "no job"}, the status ${ana.db.status}, and the details ${details}`,
);
