// A device finds an item that has moved by its id. An old app's write has no ids, so the device may fail to.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

async function start(key, lines) {
  const w = await World.start([
    `{create: orders, fields: {lines: {type: array, of: {sku: string, qty: int}}}}`,
    `{extract: orders.lines, into: lines, parent: order_id${key}}`,
  ]);
  const create = (id, lines) => ({ op: "create", collection: "orders", id, set: { lines } });
  await w.post(1, [create("a", lines), create("b", [])]);
  return [w, await w.device(1), await w.device(2)];
}

knownBug("to keep the side that lost does not copy a moved item that has no key", async () => {
  const [w, ana, bo] = await start("", [{ sku: "bun", qty: 1 }]);
  const [{ id }] = bo.off().s.lines.list();
  await ana.s.orders.update("a", ({ lines }) => void (lines[0].qty = 2));
  await ana.sync();
  await bo.s.lines.update(id, { qty: 3, order_id: "b" });
  await w.settle();
  await ana.db.conflicts[0].keep("lost");
  await w.settle();
  const lines = await w.list(2, "lines");
  assert.equal(lines.length, 1, `the lines are ${show(lines)}`);
});

knownBug("an old app shows a new app's item once, if that has moved to a busy order", async () => {
  const [w, ana, bo] = await start(", key: sku", []);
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
  await bo.s.lines.update("l", { order_id: "b" });
  await bo.sync();
  await bo.s.lines.update("l", { qty: 3 });
  await bo.s.orders.create({ id: "after" });
  await new Promise((resolve) => ana.s.orders.watchOne("after", (order) => order && resolve()));
  const lines = ana.s.orders.list().flatMap(({ lines }) => lines ?? []);
  assert.equal(lines.length, 1, `it shows ${show(lines)}`);
});

knownBug("an old app shows its change to a removed item on no other with that key", async () => {
  const [w, ana, bo] = await start(", key: sku", [
    { sku: "bun", qty: 1 },
    { sku: "tea", qty: 1 },
  ]);
  await w.post(
    1,
    { op: "create", collection: "orders", id: "c" },
    { space: "h:slow", writer: "x" },
  );
  await w.settle();
  await w.quarantine("h:slow", true);
  await ana.db.space("h:slow").orders.create({});
  await ana.s.orders.update("a", ({ lines }) => void (lines[0].qty = 2));
  const idOf = (sku) => bo.s.lines.list({ where: { sku } })[0].id;
  await bo.s.lines.delete(idOf("bun"));
  await bo.s.lines.create({ order_id: "b", sku: "bun", qty: 70 });
  await bo.s.lines.update(idOf("tea"), { order_id: "b" });
  await bo.s.orders.create({ id: "after" });
  await new Promise((resolve) => ana.s.orders.watchOne("after", (order) => order && resolve()));
  const { lines } = ana.s.orders.get("b");
  assert.equal(lines.find(({ sku }) => sku === "bun").qty, 70, `b shows ${show(lines)}`);
});
