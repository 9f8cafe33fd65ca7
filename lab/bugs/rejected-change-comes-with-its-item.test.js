// Promised (lab/promises/PROMISES.md, P3 and D5): a rejected edit has no effect.
//
// While Ana is offline, she adds a part, changes its quantity, and then changes its bin. The first two edits also write a job that
// the office has deleted, and are rejected. The third brings the part along, with the quantity that was rejected.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

knownBug("a rejected change to an item does not come along with a later one", async () => {
  const w = await World.start([
    `{create: jobs, fields: {title: string, parts: {type: array, of: {sku: string, qty: int, bin: string}}}}`,
    `{alter: jobs.parts, type: list, key: sku}`,
  ]);
  const create = (id) => ({ op: "create", collection: "jobs", id, set: { parts: [] } });
  await w.post(1, [create("j"), create("gone")]);
  const ana = (await w.device(2)).off();
  await w.post(1, { op: "delete", collection: "jobs", id: "gone" });
  const write = (change, isRejected) =>
    ana.db.transact(SPACE, ({ jobs }) => {
      jobs.update("j", { parts: [{ ...jobs.get("j").parts[0], ...change }] });
      if (isRejected) jobs.update("gone", { title: show(change) });
    });
  await write({ sku: "saw", qty: 1, bin: "A" }, true);
  await write({ qty: 7 }, true);
  await write({ bin: "B" });
  await ana.sync();
  const [{ parts }, conflicts] = [await w.get(1, "jobs", "j"), await w.conflicts(1)];
  const got = show({ parts, rejected: ana.db.rejected.length, conflicts: conflicts.length });
  assert.notEqual(parts[0]?.qty, 7, got);
});
