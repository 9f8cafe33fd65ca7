// Promised (D43): a sum is its first value and every addition that was applied.
//
// Ana, offline, takes 11 from a stock in an edit which is rejected. She then books a delivery, which happens to be of 11.
import assert from "node:assert";
import { knownBug, SPACE, World } from "./world.js";

knownBug("an addition that equals a rejected subtraction counts, or is a conflict", async () => {
  const w = await World.start([`{create: stocks, fields: {units: {type: int, merge: sum}}}`]);
  for (const id of ["s", "gone"])
    await w.post(1, { op: "create", collection: "stocks", id, set: { units: 50 } });
  const ana = (await w.device(1)).off();
  await w.post(1, { op: "delete", collection: "stocks", id: "gone" });
  await ana.db.transact(SPACE, ({ stocks }) => {
    stocks.update("gone", { units: 49 });
    stocks.update("s", { units: 39 });
  });
  await ana.s.stocks.update("s", (stock) => void (stock.units += 11));
  await w.settle();
  const { units } = await w.get(1, "stocks", "s");
  const isTold = ana.db.conflicts.some(({ id }) => id === "s");
  assert.ok(units === 61 || isTold, `the stock is ${units}, with no conflict`);
});
