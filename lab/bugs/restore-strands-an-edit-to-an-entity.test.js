// Promised (docs/promises.md): an edit is rejected as `record_missing` only if its record does not exist.
//
// A customer exists because an order in the backup names her. The first write to her comes after the backup, and is lost.
// Ana's pending change to her is then rejected, and so is every retry, although every read shows the customer.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("after a restore, an edit to an entity that the backup shows is applied", async () => {
  const w = await World.start([
    `{create: orders, fields: {customer: string}}`,
    [
      `{extract: orders, key: customer, into: customers, reference: customer_id}`,
      `{add: customers.note, type: string}`,
    ],
  ]);
  await w.post(1, { op: "create", collection: "orders", id: "o", set: { customer: "wile" } });
  w.backup();
  await w.post(2, { op: "update", collection: "customers", id: "wile", set: { note: "lost" } });
  const ana = await w.device(2);
  await ana.off().s.customers.update("wile", { note: "pays late" });
  await w.restore();
  await ana.sync();
  await ana.db.rejected[0]?.retry();
  await ana.sync();
  const { note } = await w.get(2, "customers", "wile");
  assert.equal(note, "pays late", show(ana.db.rejected.map((edit) => edit.reason)));
});
