// To keep a side of a conflict over an extracted array can remove an item that nobody has removed.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

async function start(fields, orders) {
  const w = await World.start([
    `{create: orders, fields: {lines: {type: array, of: {${fields}}}}}`,
    `{extract: orders.lines, into: lines, parent: order_id}`,
  ]);
  for (const [id, lines] of Object.entries(orders))
    await w.post(1, { op: "create", collection: "orders", id, set: { lines } });
  return [w, await w.device(1), await w.device(2)];
}

const idOf = (device, sku) => device.s.lines.list({ where: { sku } })[0].id;

knownBug("to keep an old app's change to an item with no key leaves that item", async () => {
  const a = ["bun", "tea"].map((sku) => ({ sku, qty: 1 }));
  const [w, ana, bo] = await start("sku: string, qty: int", { a });
  bo.off();
  await ana.s.orders.update("a", ({ lines }) => void (lines[0].qty = 2));
  await ana.sync();
  await bo.s.lines.update(idOf(bo, "bun"), { qty: 3 });
  await w.settle();
  await ana.db.conflicts[0].keep("lost");
  await w.settle();
  const { lines } = await w.get(1, "orders", "a");
  assert.deepEqual(lines, [{ sku: "bun", qty: 2 }, a[1]], `the lines are ${show(lines)}`);
});

knownBug("to keep a change to a removed item spares one that had its id before", async () => {
  const line = (id, sku) => ({ id, sku, qty: 1 });
  const orders = { a: [line("1", "bun"), line("2", "tea")], b: [line("1", "jam")] };
  const [w, ana, bo] = await start("id: string, sku: string, qty: int", orders);
  await bo.s.lines.update(idOf(bo, "bun"), { order_id: "b" });
  await w.settle();
  await ana.s.orders.update("a", ({ lines }) => void lines.push(line("1", "egg")));
  await w.settle();
  bo.off();
  await ana.s.orders.update("a", ({ lines }) => void (lines[1].qty = 2));
  await ana.sync();
  await bo.s.lines.delete(idOf(bo, "egg"));
  await bo.s.lines.update(idOf(bo, "tea"), { order_id: "b" });
  await w.settle();
  await ana.db.conflicts[0].keep("lost");
  await w.settle();
  const lines = (await w.list(2, "lines")).map((l) => `${l.qty} ${l.sku} in ${l.order_id}`).sort();
  const want = ["1 bun in b", "1 jam in b", "1 tea in b", "2 egg in a"];
  assert.deepEqual(lines, want, `the lines are ${show(lines)}`);
});
