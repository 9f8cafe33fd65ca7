// Written by a model. A stock of 10 is a sum. Cy adds 8. Ana sees that, and recounts the stock as 33. Bo, who has seen only Cy's addition, clears it, and then keeps Ana's 33.
// After a restore Ana and Bo return before Cy. The stock is 41, with no conflict. CONTROL=1 has Cy return first. RECOUNT=1 has Bo recount it in place of clearing it.
import fs from "node:fs";
import * as w from "./lib/world.mjs";
const c = await w.cluster({ size: 1 }),
  S = "g:s",
  [n] = c.nodes,
  backup = `${w.dir}/backups/b`;
const run = async (...args) => {
    const x = await c.cli(...args);
    w.must(!x.code, x.said);
  },
  stock = async () => (await c.get(S, 1, "parts", "p")).stock;
await c.publish(1, ["{create: parts, fields: {stock: {type: int, merge: sum}}}"]);
await c.post(S, 1, w.create("parts", "p", { stock: 10 }));
const [ana, bo, cy] = [
  await c.device("ana", 1, [S]),
  await c.device("bo", 1, [S]),
  await c.device("cy", 1, [S]),
];
await run("backup", backup);
await cy.db.space(S).parts.increment("p", "stock", 8);
for (const d of [cy, ana, bo]) await d.sync();
await ana.db.space(S).parts.recount("p", "stock", 33);
await ana.sync();
if (process.env.RECOUNT) await bo.db.space(S).parts.recount("p", "stock", 5);
else await bo.db.space(S).parts.update("p", { stock: null });
await bo.sync();
await w.must(bo.db.conflicts[0], "no conflict").keep("lost");
await bo.sync();
w.must((await stock()) === 33, "another stock");
await n.run.kill();
fs.rmSync(n.data, { recursive: true });
n.start();
w.must(await n.ready(), "no start");
await run("restore", backup, "--keep-tokens");
for (const d of w.CONTROL ? [cy, ana, bo] : [ana, bo, cy]) w.must(await d.sync(), "no sync");
w.must(
  await w.until(30000, async () => (await bo.sync(), !bo.db.rejected.length)),
  "the keep is still held",
);
const { conflicts } = (await c.ask(`/v1/spaces/${S}/conflicts?version=1`)).json,
  after = await stock();
w.finish(
  after === 33 || conflicts.length > 0,
  "a stock of 33, or a conflict",
  `${after}, with ${conflicts.length} conflicts`,
);
