// Promised (docs/sdk.md): `keep` changes only what the two sides fought over.
//
// Version 1 has an order's lines as an array, and version 2 as a collection. Each device is offline between its syncs.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

async function start(...versions) {
  const w = await World.start([
    `{create: orders, fields: {lines: {type: array, of: {sku: string, qty: int}}}}`,
    `{extract: orders.lines, into: lines, parent: order_id, key: sku}`,
  ]);
  const create = (id, lines) => ({ op: "create", collection: "orders", id, set: { lines } });
  await w.post(1, [create("a", [{ sku: "bun", qty: 1 }]), create("b", [])]);
  const devices = [];
  for (const version of versions) devices.push((await w.device(version)).off());
  return [w, ...devices];
}

async function sync(...devices) {
  for (const device of devices) {
    await device.sync();
    device.off();
  }
}

function changeBun({ db, s }, set) {
  if (db.version === 1)
    return s.orders.update("a", ({ lines }) => void Object.assign(lines[0], set));
  return s.lines.update(s.lines.list({ where: { sku: "bun" } })[0].id, set);
}

function add({ db, s }, sku) {
  if (db.version === 1) return s.orders.update("a", ({ lines }) => void lines.push({ sku }));
  return s.lines.create({ order_id: "a", sku });
}

/** Has a device keep one side of a conflict, by default its last, and returns the SKUs of all the orders' lines. */
async function keep(w, device, side, index = -1) {
  await w.settle();
  await device.db.conflicts.at(index).keep(side);
  await w.settle();
  return (await w.list(2, "lines")).map(({ sku }) => sku).toSorted();
}

knownBug("to keep the side that won leaves an item that a colleague has added", async () => {
  const [w, ana, bo, cy] = await start(1, 1, 2);
  await add(cy, "tea");
  await sync(cy, bo);
  await changeBun(bo, { qty: 4 });
  await changeBun(ana, { qty: 2 });
  await add(cy, "jam");
  await sync(bo, ana, cy);
  const skus = await keep(w, ana, "won");
  assert.deepEqual(skus, ["bun", "jam", "tea"], `the lines are ${show(skus)}`);
});

knownBug(
  "to keep the side that lost to a move leaves an item that a colleague has added",
  async () => {
    const [w, ana, bo, cy] = await start(2, 2, 1);
    for (const order_id of ["b", "a"]) await changeBun(bo, { order_id });
    await add(cy, "tea");
    await changeBun(ana, { order_id: "b" });
    await sync(bo, cy, ana);
    const skus = await keep(w, ana, "lost", 0);
    assert.ok(skus.includes("tea"), `the lines are ${show(skus)}`);
  },
);

for (const side of ["lost", "won"]) {
  knownBug(`to keep the side that ${side} does not copy an item that has since moved`, async () => {
    const [w, ana, bo] = await start(2, 2);
    await changeBun(ana, { qty: 2 });
    await changeBun(bo, { qty: 3 });
    await sync(ana, bo);
    await changeBun(bo, { order_id: "b" });
    const skus = await keep(w, ana, side);
    assert.deepEqual(skus, ["bun"], `the lines are ${show(skus)}`);
  });
}
