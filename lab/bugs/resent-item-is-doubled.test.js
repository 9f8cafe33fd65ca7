// Promised (docs/cookbook.md): an array that a later version turns into a list merges item by item, whichever versions wrote.
//
// A new app adds an item after a backup, and an old app changes it offline. After the restore that change brings the item along.
// The new app then sends its lost addition again, and the list has two items with one key.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("an item that a restore has lost is there once when it is sent again", async () => {
  const w = await World.start([
    `{create: jobs, fields: {tools: {type: array, of: {name: string, state: string}}}}`,
    `{alter: jobs.tools, type: list, key: name}`,
  ]);
  const [ana, bo] = [await w.device(1), await w.device(2)];
  await ana.s.jobs.create({ id: "j", tools: [] });
  await w.settle();
  w.backup();
  await bo.s.jobs.update("j", { tools: [{ name: "drill", state: "new" }] });
  await w.settle();
  await ana.off().s.jobs.update("j", { tools: [{ name: "drill", state: "worn" }] });
  await w.restore();
  await w.settle();
  await bo.db.resend();
  await w.settle();
  const { tools } = await w.get(1, "jobs", "j");
  const conflicts = await w.conflicts(1);
  assert.ok(tools.length === 1, `it reads ${show(tools)}, with ${conflicts.length} conflicts`);
});
