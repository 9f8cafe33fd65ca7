// Promised (docs/migrations.md): `merge: sum` counts every difference once. P6: a device reads its own edits as written.
//
// A restore loses the first write to an entity, so Ana's pending change to it no longer shows, and its points read 0.
// She changes that 0 to 5. The write takes the pending 25 as its base, and so subtracts 20.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug("a write's base is what its device showed, after a restore too", async () => {
  const w = await World.start([
    `{create: orders, fields: {customer: string}}`,
    [
      `{extract: orders, key: customer, into: customers, reference: customer_id}`,
      `{add: customers.points, type: int, default: 0, merge: sum}`,
    ],
  ]);
  await w.post(1, { op: "create", collection: "orders", id: "a", set: { customer: "Wile" } });
  w.backup();
  const [ana, bo] = [await w.device(2), await w.device(2)];
  await bo.s.customers.update("Wile", { points: 20 });
  await w.settle();

  // An edit of a version that the backup lacks holds up her queue, so that the download comes before the verdicts.
  const note = `{add: orders.note, type: string}`;
  w.publish(3, note);
  await ana.off().launch(await w.schema(3));
  await ana.s.orders.update("a", { note: "urgent" });
  await ana.launch(await w.schema(2));
  await ana.s.customers.update("Wile", { points: 25 });
  await w.restore();
  ana.online = true;
  ana.db.reconnect();
  await new Promise((shown) =>
    ana.s.customers.watchOne("Wile", (c) => c?.points !== 25 && shown()),
  );

  await ana.s.customers.update("Wile", { points: ana.s.customers.get("Wile").points + 5 });
  w.publish(3, note);
  await w.settle();
  await bo.db.resend();
  for (const edit of ana.db.rejected) await edit.retry();
  await w.settle();
  const { points } = await w.get(2, "customers", "Wile");
  assert.ok(points === 30, `20, 5 and 5 more come to ${points}`);
});
