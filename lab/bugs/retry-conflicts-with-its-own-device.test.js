// Promised (docs/sdk.md): a user's own tabs and relaunches do not conflict with each other.
//
// Ana, offline, writes a title twice. Her second edit also changes an order that the office has deleted, so it is rejected.
// The office restores that order, and she retries the edit at the app's next launch.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

knownBug("a retry after a relaunch does not conflict with the device's earlier edit", async () => {
  const w = await World.start([`{create: orders, fields: {title: string}}`]);
  const op = (kind, id) => ({ op: kind, collection: "orders", id });
  await w.post(1, [op("create", "a"), op("create", "b")]);
  const ana = await w.device(1);
  ana.off();
  await w.post(1, op("delete", "b"));
  await ana.s.orders.update("a", { title: "Buns" });
  await ana.db.transact(SPACE, ({ orders }) => {
    for (const id of ["a", "b"]) orders.update(id, { title: "Cakes" });
  });
  await ana.sync();
  await w.post(1, op("restore", "b"));
  await ana.launch();
  await ana.sync();
  await ana.db.rejected[0].retry();
  await ana.sync();
  const overwrites = (await w.conflicts(1))
    .filter(({ kind }) => kind === "overwrite")
    .map(({ lost, won }) => [lost.value, won.value]);
  assert.deepEqual(overwrites, [], `she conflicts with herself: ${show(overwrites)}`);
});
