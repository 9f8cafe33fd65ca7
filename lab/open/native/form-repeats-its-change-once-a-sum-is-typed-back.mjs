// Written by a model. A form takes 2 from a stock of 10. Another screen books a delivery of 2 by typing 10. The form saves again from
// its first record, and takes the 2 again, untold. CONTROL=1 books the delivery with `increment`.
import { CONTROL, create, deadline, end, node } from "./lib/world.mjs";
import { sdk } from "./lib/apps.mjs";

deadline(120);
const space = "north:crew",
  n = await node([
    "version: 1\nsteps:\n  - {create: jobs, fields: {title: string, stock: {type: int, merge: sum}}}\n",
  ]);
await n.write(space, [create("jobs", "j", { stock: 10 })]);
const ana = await sdk(n, "ana", { spaces: [space] });
await ana.synced();
const { jobs } = ana.space(space),
  shown = jobs.get("j");
await jobs.update(shown, { stock: 8 });
await (CONTROL ? jobs.increment("j", "stock", 2) : jobs.update("j", { stock: 10 }));
await jobs.update(shown, { stock: 8, title: "Pump" });
await ana.synced();
const { stock } = await n.get(space, "jobs", "j");
end(
  stock === 10 || ana.rejected.length > 0,
  `expected a stock of 10, or a listed edit; came ${stock}`,
);
