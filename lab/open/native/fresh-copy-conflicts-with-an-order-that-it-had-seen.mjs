// Written by a model. Bo swaps two checks. Ana syncs, sees his order, and swaps them back with update(id, wholeCopy). Bo is told that he has
// lost a conflict, although they worked in turn. `make ordinary` counts this as needless. CONTROL=1 has her give only the checks.
import { CONTROL, create, deadline, end, need, node, show } from "./lib/world.mjs";
import { sdk } from "./lib/apps.mjs";

deadline(60);
const n = await node([
    "version: 1\nsteps:\n  - {create: jobs, fields: {title: string, checks: {type: array, of: {text: string}}}}\n",
  ]),
  SPACE = "north:crew";
await n.write(SPACE, [
  create("jobs", "j", { title: "Pump", checks: ["a", "b", "c"].map((text) => ({ text })) }),
]);
for (const user of ["bo", "ana"]) {
  const db = await sdk(n, user, { spaces: [SPACE] }),
    { jobs } = db.space(SPACE);
  await db.synced();
  const copy = JSON.parse(show(jobs.get("j"))),
    [first, second, third] = copy.checks,
    checks = [second, first, third];
  await jobs.update("j", CONTROL || user === "bo" ? { checks } : { ...copy, checks });
  await db.synced();
}
const order = (await n.get(SPACE, "jobs", "j")).checks.map(({ text }) => text).join("");
need(order === "abc", `the order is ${order}`);
const conflicts = await n.conflicts(SPACE);
end(conflicts.length === 0, `expected no conflict; came ${conflicts.length}`);
