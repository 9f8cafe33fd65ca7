// A program may write the lost side of a conflict in an ordinary update, to the record that the conflict names.
import assert from "node:assert";
import { show, story, World } from "./world.js";

/** Ana sets the quantity of order a's bun to 2, and then Bo makes some change to it, unaware. */
async function race(members, a, b, change) {
  const w = await World.start([
    `{create: orders, fields: {lines: {type: array, of: {${members}sku: string, qty: int}}}}`,
    `{extract: orders.lines, into: lines, parent: order_id}`,
  ]);
  const create = (id, lines) => ({ op: "create", collection: "orders", id, set: { lines } });
  await w.post(1, [create("a", a), create("b", b)]);
  const [ana, bo] = [await w.device(2), await w.device(2)];
  const [{ id }] = bo.s.lines.list({ where: { sku: "bun" } });
  bo.off();
  await ana.s.lines.update(id, { qty: 2 });
  await ana.sync();
  await bo.s.lines.update(id, change);
  await w.settle();
  return w;
}

async function keepLost(w, version) {
  const [{ collection, id, lost }] = await w.conflicts(version);
  return w.post(version, { op: "update", collection, id, set: lost.set });
}

const bun = { sku: "bun", qty: 1 };

story("an update with `lost.set` does not copy an item that the winner has moved", async () => {
  const w = await race("", [bun], [], { qty: 3, order_id: "b" });
  await keepLost(w, 1);
  const lines = await w.list(2, "lines");
  assert.equal(lines.length, 1, `the lines are ${show(lines)}`);
});

story("a conflict names an item whose id is shared as its collection does", async () => {
  const w = await race("id: string, ", [{ id: "1", ...bun }], [{ id: "1", sku: "jam" }], {
    qty: 3,
  });
  const verdict = await keepLost(w, 2);
  assert.equal(verdict.status, "applied", show(verdict));
  const quantities = (await w.list(2, "lines")).map(({ sku, qty }) => [sku, qty]);
  assert.deepEqual(quantities, [
    ["bun", 2],
    ["jam", null],
  ]);
});
