// Written by a model. Offline, Ana cuts a step from one job. Bo delivers a note and 2 more parts on that step. Ana syncs, and then pastes the
// step into another job. Her old values replace his, and the paste closes the conflict with the delete. CONTROL=1 has her cut arrive first.
import { CONTROL, create, deadline, end, need, node, show } from "./lib/world.mjs";
import { sdk } from "./lib/apps.mjs";

deadline(60);
const n = await node([
    "version: 1\nsteps:\n  - {create: jobs, fields: {steps: {type: list, of: {note: string, parts: {type: int, merge: sum}}}}}\n",
  ]),
  SPACE = "north:crew";
await n.write(SPACE, [
  create("jobs", "from", { steps: [{ id: "s", note: "", parts: 5 }] }),
  create("jobs", "to", {}),
]);
const ana = await sdk(n, "ana", { spaces: [SPACE] }),
  bo = await sdk(n, "bo", { spaces: [SPACE], connect: false }),
  { jobs } = ana.space(SPACE);
const boSyncs = async () => need((await bo.syncOnce({ timeoutMs: 10000 })).done, "Bo did not sync");
await ana.synced();
await boSyncs();
await bo
  .space(SPACE)
  .jobs.update(
    "from",
    (job) => void ((job.steps[0].note = "gas smell"), (job.steps[0].parts += 2)),
  );

const from = jobs.get("from"),
  [step] = from.steps;
if (!CONTROL) ana.disconnect();
await jobs.update(from, { ...from, steps: [] });
if (CONTROL) await ana.synced();
await boSyncs();
ana.connect();
await ana.synced();
const between = [ana, bo].map((db) => db.conflicts.length),
  to = jobs.get("to");
await jobs.update(to, { ...to, steps: [step] });
await ana.synced();
await boSyncs();
await ana.synced();

const [came] = (await n.get(SPACE, "jobs", "to")).steps,
  told =
    (await n.conflicts(SPACE)).length +
    ana.conflicts.length +
    bo.conflicts.length +
    bo.rejected.length;
end(
  told > 0 || (came.note === "gas smell" && came.parts === 7),
  `expected Bo's note and 7 parts, or a conflict; came ${show(came)}, with ${told} conflicts and rejections (before the paste the two had ${show(between)})`,
);
