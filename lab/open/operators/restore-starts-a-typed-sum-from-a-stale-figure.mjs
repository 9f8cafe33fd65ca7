// Version 2 adds `spare`, a sum that starts from `hours`. After the backup Bo changes the hours from 5 to 40. Ana sees that, and types 1,040 as
// the spare. The cluster is restored, and Ana reconnects first. The sum then ends as 1,005, with a conflict.
// With CONTROL=1 Bo reconnects first. Written by a model.
import { restorable } from "./lib/restores.mjs";
import { CONTROL, finish } from "./lib/world.mjs";

const SPACE = "north:depot";
const w = await restorable({ steps: "  - {create: jobs, fields: {hours: int}}\n" });
await w.c.publish(2, "  - {add: jobs.spare, type: int, merge: sum, from: hours}\n");
await w.c.create(SPACE, "j", { hours: 5 });
const ana = await w.device("ana", [SPACE], undefined, { version: 2 });
const bo = await w.device("bo", [SPACE]);
await w.backup();
await w.applied(bo, bo.jobs(SPACE).update("j", { hours: 40 }));
await w.sync(ana);
await w.applied(ana, ana.jobs(SPACE).update("j", { spare: 1040 }));

await w.restore();
await w.sync(...(CONTROL ? [bo, ana] : [ana, bo]));
await w.settle();
const got = (await w.c.get(SPACE, "j", { version: 2 })).json.spare;
finish(
  got === 1040,
  `expected the 1040 that she typed; the sum is ${got}, and the users were told ${JSON.stringify(w.told())}`,
);
