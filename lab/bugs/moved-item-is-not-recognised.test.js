// An item that has gone to another record is not mistaken for one like it, nor shown in both.
import assert from "node:assert";
import { show, story, World } from "./world.js";

async function start(key, lines) {
  const w = await World.start([
    `{create: orders, fields: {lines: {type: array, of: {sku: string, qty: int}}}}`,
    `{extract: orders.lines, into: lines, parent: order_id${key}}`,
  ]);
  const create = (id, lines) => ({ op: "create", collection: "orders", id, set: { lines } });
  await w.post(1, [create("a", lines), create("b", [])]);
  return [w, await w.device(1), await w.device(2)];
}

const idOf = (device, sku) => device.s.lines.list({ where: { sku } })[0].id;

story("to keep a side spares a later item that had the same key and has moved", async () => {
  const [w, ana, bo] = await start(", key: sku", [{ sku: "bun", qty: 1 }]);
  bo.off();
  await ana.s.orders.update("a", ({ lines }) => void (lines[0].qty = 2));
  await ana.sync();
  await bo.s.lines.update(idOf(bo, "bun"), { qty: 3 });
  await bo.s.lines.delete(idOf(bo, "bun"));
  await w.settle();
  await ana.s.orders.update("a", { lines: [{ sku: "bun", qty: 70 }] });
  await w.settle();
  await bo.s.lines.update(idOf(bo, "bun"), { order_id: "b" });
  await w.settle();
  await ana.db.conflicts[0].keep("lost").catch(() => {});
  await w.settle();
  const { lines } = await w.get(1, "orders", "b");
  assert.equal(lines[0].qty, 70, `b has ${show(lines)}`);
});

story("an old app shows an item with no key once, if that has left a busy order", async () => {
  const [w, ana, bo] = await start("", []);
  await bo.s.lines.create({ id: "l", order_id: "a", sku: "bun", qty: 1 });
  await w.post(
    1,
    { op: "create", collection: "orders", id: "c" },
    { space: "h:slow", writer: "x" },
  );
  await w.settle();
  await w.quarantine("h:slow", true);
  await ana.db.space("h:slow").orders.create({});
  await ana.s.orders.update("a", ({ lines }) => void (lines[0].qty = 2));
  await bo.s.lines.update("l", { order_id: "b", qty: 3 });
  await bo.s.lines.create({ order_id: "a", sku: "tea", qty: 5 });
  await bo.s.orders.create({ id: "after" });
  await new Promise((resolve) => ana.s.orders.watchOne("after", (order) => order && resolve()));
  const lines = ana.s.orders.list().flatMap(({ lines }) => lines ?? []);
  assert.equal(lines.length, 2, `it shows ${show(lines)}`);
});
