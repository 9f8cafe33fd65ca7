// Written by a model. A backup has a job as deleted. Ana then restores the job, and a program deletes it again. After a restore the program sends its delete again,
// with `former`, before Ana is back. The job ends alive. CONTROL=1 has Ana return first.
import { keeper } from "./lib/keeper.mjs";
import { CONTROL, create, fine, finish, must, start } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {title: string}}"]),
  program = keeper(n);
await n.edit(1, create("jobs", "j", { title: "Pump" }));
const ana = await n.device("ana");
await ana.s.jobs.delete("j");
await ana.sync();
const backup = await n.backup();
await ana.s.jobs.restore("j");
await ana.sync();
await program.write(
  { op: "delete", collection: "jobs", id: "j" },
  { seen: fine(await n.get("records/jobs/j", 1)).headers.get("shapeshift-cursor") },
);
must(!(await n.record("jobs", "j")), "the job was not deleted");
fine(await n.restore(backup));
if (CONTROL) await n.settle();
const verdict = await program.resend(0);
await n.settle();
const job = await n.record("jobs", "j");
finish(
  !job,
  "a job that is deleted, as before the restore",
  `one that is ${job ? "alive" : "deleted"}, and the verdict ${verdict.code ?? verdict.status}`,
);
