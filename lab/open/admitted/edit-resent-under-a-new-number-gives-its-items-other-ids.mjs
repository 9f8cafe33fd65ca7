// Written by a model. After a backup Ana creates a job, a program adds a visit with no id to it, and Bo notes something on that visit. After a restore the program is
// first, is rejected as `record_missing`, and sends its edit later under a new number, as the guide says. Bo's note never finds its visit. CONTROL=1 has Ana return first.
import { keeper } from "./lib/keeper.mjs";
import { CONTROL, fine, finish, must, show, start, update } from "./lib/world.mjs";

const n = await start([
    "{create: jobs, fields: {visits: {type: list, of: {task: string, note: string}}}}",
  ]),
  program = keeper(n);
const [ana, bo, backup] = [await n.device("ana"), await n.device("bo"), await n.backup()],
  visits = async () => (await n.record("jobs", "j")).visits;
await ana.s.jobs.create({ id: "j" });
await ana.sync();
await program.write(update("jobs", "j", { visits: [{ task: "Dig" }] }, { base: { visits: [] } }));
await bo.sync();
await bo.s.jobs.update("j", (job) => void (job.visits[0].note = "Gas main"));
await bo.sync();
const before = show(await visits());
fine(await n.restore(backup));
if (!CONTROL)
  must((await program.resend(0)).code === "record_missing", "the edit was not rejected");
await ana.sync();
must((await program.resend(0, CONTROL ? 1 : 2)).status === "applied", "the edit was not applied");
await n.settle();
const after = await visits();
finish(
  after.length === 1 && after[0].note === "Gas main",
  before,
  `${show(after)}, and ${show(bo.db.rejected.map((r) => r.code))} on Bo's tablet`,
);
