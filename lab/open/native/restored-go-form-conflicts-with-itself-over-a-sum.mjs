// Ana's Go form is stored, and restored after a relaunch. Bo adds 1 to a sum of 50, and her tablet hears of that. She adds 5. The sum merges to 56, but there is a conflict whose
// two sides are both her edit, and to keep the lost one drops Bo's 1. CONTROL=1 leaves out the relaunch. Written by a model.
import { CONTROL, create, deadline, end, node, show, update } from "./lib/world.mjs";
import { device } from "./lib/apps.mjs";
deadline(150);
const n = await node([
    "version: 1\nsteps:\n  - {create: jobs, fields: {title: string, used: {type: int, merge: sum, default: 0}}}\n",
  ]),
  S = "north:crew";
await n.write(S, [create("jobs", "j", { title: "Pump", used: 50 })]);
let ana = await device(n, "ana", { spaces: [S] });
await ana.syncOnce();
const shown = await ana.get(S, "jobs", "j");
if (!CONTROL) {
  await ana.close();
  ana = await device(n, "ana", { spaces: [S] });
}
await n.write(S, [update("jobs", "j", { used: 51 }, { used: 50 })]);
await ana.syncOnce();
await ana.save(S, "jobs", shown, { ...shown.fields, used: 55 });
await ana.syncOnce();
const conflicts = await ana.ask("conflicts"),
  { used } = await n.get(S, "jobs", "j");
if (conflicts.length) {
  console.log(show(conflicts));
  await ana.ask("keep", { key: conflicts[0].key, lost: true });
  await ana.syncOnce();
}
end(
  used === 56 && !conflicts.length,
  `expected 56 and no conflict; came ${used} with ${conflicts.length} conflicts, and ${(await n.get(S, "jobs", "j")).used} after keeping the lost side`,
);
