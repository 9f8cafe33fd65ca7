// Promised (docs/erasure.md): when the call returns, no read shows the record.
//
// The cookbook's customers are made from their orders. An admin erases one, and is told that it is done.
// Every read still shows the customer's name and address. The erasure should work, or be refused with a reason.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("an entity is gone once its erasure has succeeded", async () => {
  const w = await World.start([
    `{create: orders, fields: {customer: string, address: string}}`,
    [
      `{extract: orders, key: customer, into: customers, reference: customer_id}`,
      `{add: customers.address, type: string, from: orders.address.last()}`,
      `{add: customers.note, type: string}`,
    ],
  ]);
  const [old, current] = [await w.device(1), await w.device(2)];
  await old.s.orders.create({ id: "a", customer: "c7", address: "1 Desert Rd" });
  await w.settle();
  await current.s.customers.update("c7", { note: "Has a dog" });
  await w.settle();
  const answer = await w.http("records/customers/c7/erase?version=2", {});
  const got = await w.get(2, "customers", "c7");
  assert.ok(
    answer.code || !got,
    `the erasure answered ${show(answer)}, and a read gives ${show(got)}`,
  );
});
