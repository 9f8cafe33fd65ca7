// Promised (spec/device.md): every reader of a record computes the same value from a formula.
import assert from "node:assert";
import { SPACE, story, World } from "./world.js";

for (const [moved, staying] of ["ab", "ba"])
  story(`all agree on the last child when ${moved} moves in beside ${staying}`, async () => {
    const w = await World.start([
      "{create: orders, fields: {customer: string, address: string}}",
      [
        "{extract: orders, key: customer, into: customers, reference: customer_id}",
        "{add: customers.address, type: string, from: orders.address.last()}",
      ],
    ]);
    const order = (id) => ({
      op: "create",
      collection: "orders",
      id,
      set: { customer: "Wile", address: id },
    });
    // Each is the first edit of its space, so they are born at the same position.
    await w.post(1, order(moved), { space: "h:s", writer: "other" });
    await w.post(1, order(staying));
    const bo = await w.device(2);
    await w.http(`records/orders/${moved}/move?version=2`, { to: SPACE }, { space: "h:s" });
    await bo.sync();
    const cy = await w.device(2);

    const copies = [bo, cy].map(({ s }) => s.customers.get("Wile"));
    copies.push(await w.get(2, "customers", "Wile"), ...(await w.list(2, "customers")));
    assert.equal(copies.map(({ address }) => address).join(), "b,b,b,b");
  });
