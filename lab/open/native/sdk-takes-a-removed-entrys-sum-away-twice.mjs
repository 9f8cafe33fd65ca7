// Written by a model. A part whose quantity was 10 has been removed. Offline, Ana and Bo each add it again under its id, with the quantity 3.
// The SDK sends each as a change of -7 to a figure that neither was shown, so the total is -4. CONTROL=1 has Bo sync before he adds it.
import { CONTROL, create, deadline, end, need, node } from "./lib/world.mjs";
import { sdk } from "./lib/apps.mjs";

deadline(60);
const n = await node([
    "version: 1\nsteps:\n  - {create: jobs, fields: {parts: {type: list, of: {qty: {type: int, merge: sum}}}}}\n",
  ]),
  SPACE = "north:crew";
await n.write(SPACE, [create("jobs", "j", { parts: [{ id: "seal", qty: 10 }] })]);
await n.write(SPACE, [{ op: "delete", collection: "jobs.parts", id: "seal" }]);
const sync = async (db) => need((await db.syncOnce({ timeoutMs: 10000 })).done, "a sync failed"),
  tablets = [];
for (const user of ["ana", "bo"]) {
  tablets.push(await sdk(n, user, { spaces: [SPACE], connect: false }));
  await sync(tablets.at(-1));
}
for (const db of tablets) {
  if (CONTROL) await sync(db);
  await db.space(SPACE).jobs.update("j", { parts: [{ id: "seal", qty: 3 }] });
  await sync(db);
}
const [{ qty }] = (await n.get(SPACE, "jobs", "j")).parts,
  conflicts = await n.conflicts(SPACE);
end([3, 6].includes(qty), `expected 3 or 6; came ${qty}, with ${conflicts.length} conflicts`);
