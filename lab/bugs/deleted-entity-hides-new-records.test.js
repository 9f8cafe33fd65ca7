// Promised (docs/cookbook.md): an entity exists as soon as a record refers to it. P12: a delete that races
// with a write is a conflict.
//
// The office deletes a customer who has no orders. An old app, offline, has taken an order from that customer.
// The order is applied, but the new version has no such customer, and nobody is told.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug(
  "an order that meets its customer's delete has a customer, or somebody is told",
  async () => {
    const w = await World.start([
      `{create: orders, fields: {customer: string}}`,
      `{extract: orders, key: customer, into: customers, reference: customer_id}`,
    ]);
    const [old, office] = [await w.device(1), await w.device(2)];
    await office.s.customers.create({ customer: "Wile" });
    await w.settle();
    await old.off().s.orders.create({ id: "a", customer: "Wile" });
    await office.s.customers.delete("Wile");
    await office.sync();
    await w.settle();
    const customers = await w.list(2, "customers");
    const told = (await w.conflicts(2)).length + old.db.rejected.length;
    assert.ok(
      customers.length + told > 0,
      `there are no customers, and the orders are ${show(await w.list(2, "orders"))}`,
    );
  },
);
