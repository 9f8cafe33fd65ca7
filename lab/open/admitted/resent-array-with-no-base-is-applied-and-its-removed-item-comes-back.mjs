// Written by a model. Ana adds a visit, and a program then saves the array without it, with neither `seen` nor `base`. After a restore the program sends its edit
// again with `former`, and is told that it is applied. Ana's tablet returns, and the visit is back, with a conflict.
// CONTROL=1 has the tablet return first.
import { keeper } from "./lib/keeper.mjs";
import { CONTROL, create, fine, finish, must, show, start, update } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {visits: {type: array, of: {task: string}}}}"]),
  program = keeper(n);
await n.edit(1, create("jobs", "j", { visits: [{ task: "Survey" }] }));
const [ana, backup] = [await n.device("ana"), await n.backup()],
  view = async () => (await n.record("jobs", "j")).visits.map((v) => v.task).join();
await ana.s.jobs.update("j", (job) => void job.visits.push({ task: "Dig" }));
await ana.sync();
await program.write(
  update("jobs", "j", { visits: (await n.record("jobs", "j")).visits.slice(0, 1) }),
);
must((await view()) === "Survey", "the visit was not removed");
const told = (await n.conflicts()).length;
fine(await n.restore(backup));
if (CONTROL) await n.settle();
const verdict = await program.resend(0);
await n.settle();
const [after, open] = [await view(), (await n.conflicts()).length];
finish(
  after === "Survey" || verdict.status !== "applied",
  `only Survey, as before the restore (with ${told} conflicts), or a rejection`,
  `${after}, the verdict ${show(verdict.status)} and ${open} conflicts`,
);
