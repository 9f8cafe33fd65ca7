// Written by a model. A tablet whose clock is 65 s ahead hands a job to the wrong person. The operator gives revert the time that the tablet showed, which finds its other edits.
// The command succeeds, and leaves the handover. CONTROL=1 has no rule with former holders.
import { CONTROL, create, fine, finish, must, sleep, start } from "./lib/world.mjs";

const AHEAD = 65_000,
  n = await start(["{create: jobs, fields: {assignee: string}}"]),
  { now } = Date;
await n.edit(1, create("jobs", "j", { assignee: "ana" }));
fine(
  await n.rules({
    version: 1,
    rules: [
      {
        name: "own-jobs",
        collection: "jobs",
        on: "update",
        allow: "before.assignee == auth.sub || auth.sub == 'office'",
        ...(!CONTROL && { former_holders: { by: "assignee", for: "168h" } }),
      },
    ],
  }),
);
const ana = await n.device("ana");
Date.now = () => now() + AHEAD; // the device runs in this process
const since = new Date(Date.now() - 1000).toISOString();
await ana.s.jobs.update("j", { assignee: "wrong" });
Date.now = now;
await ana.sync();
must((await n.record("jobs", "j")).assignee === "wrong", "the handover was not applied");
await sleep(AHEAD); // the command refuses a time that is still to come
const run = await n.cli("revert", "--subject", "ana", "--since", since),
  { assignee } = await n.record("jobs", "j");
finish(
  !run.ok || assignee === "ana",
  "the job back with ana, or a command that fails",
  `the assignee ${assignee}, and "${run.said.split("\n")[0]}"`,
);
