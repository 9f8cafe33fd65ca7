// Promised (docs/sdk.md): a write shows at once, and a device can write to any record that it shows.
//
// The first write to a customer comes after the backup, and Ana then deletes her offline. The restore loses the customer's record.
// Ana's device shows the customer again, since an order names her, and fails every write to her as `record_deleted`.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug(
  "after a restore, an entity with a pending delete is hidden or can be written",
  async () => {
    const w = await World.start([
      `{create: orders, fields: {customer: string}}`,
      [
        `{extract: orders, key: customer, into: customers, reference: customer_id}`,
        `{add: customers.note, type: string}`,
      ],
    ]);
    const order = (id) =>
      w.post(1, { op: "create", collection: "orders", id, set: { customer: "wile" } });
    await order("kept");
    w.backup();
    await order("lost");
    await w.post(2, { op: "update", collection: "customers", id: "wile", set: { note: "lost" } });
    const ana = await w.device(2);

    // An edit of a version that is not published holds up her queue, so that the download comes before the verdict.
    w.write(3, `{add: orders.rank, type: int}`);
    await ana.off().launch(await w.schema(3));
    await ana.s.orders.create({ id: "other", rank: 1 });
    await ana.launch(await w.schema(2));
    await ana.s.customers.delete("wile");
    await w.restore();
    ana.online = true;
    ana.db.reconnect();
    await new Promise((gone) => ana.s.orders.watchOne("lost", (x) => x || gone()));
    if (ana.s.customers.get("wile"))
      await assert.doesNotReject(ana.s.customers.update("wile", { note: "back" }));
  },
);
