// Written by a model. Ana types 300 over a stock of 500. Offline, Bo types 300 too, and then corrects that to 280.
// His conflict offers the 300 that he has corrected. CONTROL=1 has him type 280 at once.
import { CONTROL, create, finish, show, start } from "./lib/world.mjs";

const n = await start(["{create: bins, fields: {stock: {type: int, merge: sum}}}"]);
await n.edit(1, create("bins", "b", { stock: 500 }));
const [ana, bo] = [await n.device("ana"), await n.device("bo")];
await ana.s.bins.update("b", { stock: 300 });
for (const stock of CONTROL ? [280] : [300, 280]) await bo.s.bins.update("b", { stock });
await n.settle();
const offered = bo.db.conflicts.map(({ lost }) => lost.set.stock);
finish(offered.includes(280), "a conflict that offers 280", show(offered));
