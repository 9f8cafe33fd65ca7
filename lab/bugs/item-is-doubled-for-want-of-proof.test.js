// Promised (docs/sdk.md): a rejected edit can be retried.
//
// Ana adds a saw to an array that her version shows as a list, and then marks it as worn. The first edit is rejected, and the
// second brings the saw along. She dismisses the conflict that says so. Her retry of the first then adds the saw once more.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

knownBug(
  "a retry does not double an item once the conflict of its change has been dismissed",
  async () => {
    const w = await World.start([
      `{create: jobs, fields: {name: string, tools: {type: array, of: {name: string, state: string}}}}`,
      `{alter: jobs.tools, type: list, key: name}`,
    ]);
    const job = (op, id, set) => w.post(1, { op, collection: "jobs", id, set });
    await job("create", "j", { tools: [] });
    await job("create", "gone", {});
    const ana = await w.device(2);
    await ana.off().db.transact(SPACE, (tx) => {
      tx.jobs.update("gone", { name: "Pump" });
      tx.jobs.update("j", { tools: [{ name: "saw", state: "new" }] });
    });
    await ana.s.jobs.update("j", ({ tools }) => void (tools[0].state = "worn"));
    await job("delete", "gone");
    await w.settle();
    await job("restore", "gone");
    await w.settle();
    for (const conflict of ana.db.conflicts) await conflict.dismiss();
    await ana.db.rejected[0].retry();
    await w.settle();
    const { tools } = await w.get(2, "jobs", "j");
    assert.ok(tools.length === 1, `the tools are ${show(tools)}`);
  },
);
