// Promised (docs/cookbook.md): a change to an item that moves goes with it. And (P12) no write is undone quietly.
//
// Ana changes a line of an order, while Bo gives that line to another order. Her tablet hears of his move before her edit has
// its verdict, as it may during a backlog or when a node fails. Here her edit waits behind one to a quarantined space.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

async function race(version) {
  const w = await World.start([
    `{create: orders, fields: {lines: {type: array, of: {sku: string, qty: int}}}}`,
    `{extract: orders.lines, into: lines, parent: order_id, key: sku}`,
  ]);
  const create = (id, lines) => ({ op: "create", collection: "orders", id, set: { lines } });
  await w.post(1, [create("a", [{ sku: "bun", qty: 1 }]), create("b", [])]);
  await w.post(1, create("c", []), { space: "h:slow", writer: "other" });
  const [ana, bo] = [await w.device(version), await w.device(2)];
  const [{ id }] = bo.s.lines.list();
  await w.quarantine("h:slow", true);
  await ana.db.space("h:slow").orders.create({});
  if (version === 1) await ana.s.orders.update("a", (order) => void (order.lines[0].qty = 2));
  else await ana.s.lines.update(id, { qty: 2 });
  await bo.s.lines.update(id, { order_id: "b" });
  await bo.s.orders.create({ id: "after" });
  await new Promise((resolve) => ana.s.orders.watchOne("after", (order) => order && resolve()));
  const shown = () =>
    version === 1 ? ana.s.orders.list().flatMap(({ lines }) => lines ?? []) : ana.s.lines.list();
  return { w, ana, shown };
}

for (const version of [1, 2]) {
  knownBug(`version ${version} shows a moved item once while a change to it waits`, async () => {
    const { shown } = await race(version);
    assert.equal(shown().length, 1, `it shows ${show(shown())}`);
  });
}

knownBug("to delete one of two copies of a moved item does not quietly delete both", async () => {
  const { w, ana, shown } = await race(2);
  const stale = shown().find(({ qty }) => qty === 1);
  if (stale) await ana.s.lines.delete(stale.id);
  assert.equal(shown().length, 1);
  await w.quarantine("h:slow", false);
  await w.settle();
  const after = { lines: (await w.list(2, "lines")).length, conflicts: ana.db.conflicts.length };
  assert.ok(after.lines + after.conflicts > 0, `she had left one, and there are ${show(after)}`);
});
