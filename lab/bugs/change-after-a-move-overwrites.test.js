// Promised (P12): a write that replaces an unseen one is a conflict, and either side of it can be kept.
//
// Offline, Ana gives a saw from job b to job a, and then changes its state. Bo has changed that state too, and syncs first.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

async function start() {
  const w = await World.start([
    `{create: jobs, fields: {tools: {type: array, of: {name: string, state: string}}}}`,
    `{extract: jobs.tools, into: tools, parent: job_id, key: name}`,
  ]);
  for (const [id, name] of Object.entries({ a: "drill", b: "saw" })) {
    const set = { tools: [{ name, state: "new" }] };
    await w.post(1, { op: "create", collection: "jobs", id, set });
  }
  const [ana, bo] = [await w.device(2), await w.device(1)];
  const [{ id: saw }] = ana.s.tools.list({ where: { name: "saw" } });
  await ana.off().s.tools.update(saw, { job_id: "a" });
  await bo.s.jobs.update("b", ({ tools }) => void (tools[0].state = "blunt"));
  await bo.sync();
  return { w, ana, bo };
}

knownBug("an old app's change to an item that its device has moved is a conflict", async () => {
  const { w, ana, bo } = await start();
  await ana.launch(await w.schema(1));
  await ana.s.jobs.update("a", ({ tools }) => void (tools[1].state = "lost"));
  await w.settle();
  const listed = show(await w.conflicts(1));
  assert.ok(listed.includes("blunt") && bo.db.conflicts.length > 0, `the conflicts are ${listed}`);
});
