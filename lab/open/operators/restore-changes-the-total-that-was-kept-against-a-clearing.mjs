// The stock is 5. After the backup Bo adds 10. Ana, who has not heard of that, adds 100 and then clears it. Bo keeps his side, which is 115.
// The cluster is restored, and Ana reconnects first. The stock is then 10, and nobody is told.
// docs/reference/backups.md: "A side that was kept is kept again". With CONTROL=1 Bo reconnects first. Written by a model.
import { restorable } from "./lib/restores.mjs";
import { CONTROL, finish, must } from "./lib/world.mjs";

const SPACE = "north:depot";
const w = await restorable({
  steps: "  - create: jobs\n    fields:\n      stock: {type: int, merge: sum}\n",
});
await w.c.create(SPACE, "j", { stock: 5 });
const ana = await w.device("ana", [SPACE]);
const bo = await w.device("bo", [SPACE]);
await w.backup();
await w.applied(bo, bo.jobs(SPACE).increment("j", "stock", 10));
await ana.jobs(SPACE).increment("j", "stock", 100);
await w.applied(ana, ana.jobs(SPACE).update("j", { stock: null }));
await w.sync(bo);
await w.applied(bo, must("Bo has no conflict", bo.db.conflicts[0]).keep("lost"));
await w.settle();
const stock = async () => (await w.c.get(SPACE, "j")).json.stock;
must("the keep did not stand", (await stock()) === 115 && !w.told().length);

await w.restore();
await w.sync(...(CONTROL ? [bo, ana] : [ana, bo]));
await w.settle();
const got = await stock();
finish(
  got === 115 || w.told().length > 0,
  `expected the 115 that was kept; the stock is ${got}, and the users were told ${JSON.stringify(w.told())}`,
);
