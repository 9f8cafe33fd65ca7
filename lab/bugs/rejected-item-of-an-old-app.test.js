// Promised (P3): a rejected edit has no effect. Version 2 makes an array a list. Offline, an old app adds one part
// in an edit that is rejected, and then adds another. Its second write has the whole array, and unless it races
// with somebody's, it is stored as it is. So the rejected part exists. The second audit can fail on this.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

knownBug("an old app's next addition leaves out the item that was rejected", async () => {
  const w = await World.start([
    "{create: jobs, fields: {title: string, parts: {type: array, of: {sku: string}}}}",
    "{alter: jobs.parts, type: list, key: sku}",
  ]);
  const old = await w.device(1);
  for (const id of ["j", "gone"]) await old.s.jobs.create({ id, parts: [{ sku: "seal" }] });
  await old.sync();
  await old.off().db.transact(SPACE, ({ jobs }) => {
    jobs.update("gone", { title: "Pump" });
    jobs.update("j", { parts: [{ sku: "seal" }, { sku: "rejected" }] });
  });
  await old.s.jobs.update("j", { parts: [...old.s.jobs.get("j").parts, { sku: "valve" }] });
  await w.post(1, { op: "delete", collection: "jobs", id: "gone" });
  await old.sync();
  if (old.db.rejected.length !== 1) throw new Error("the first edit was not rejected");
  const parts = (await w.get(1, "jobs", "j")).parts.map(({ sku }) => sku);
  assert.ok(!parts.includes("rejected"), `the parts are ${show(parts)}`);
});
