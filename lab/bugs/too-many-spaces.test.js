// A device can follow 256 spaces. One more must never go stale in silence.
import assert from "node:assert/strict";
import { SPACE, story, World } from "./world.js";

const TILES = Array.from({ length: 256 }, (_, i) => `tiles:${i}`);
const LIMIT = { code: "invalid", message: /g:s .* at most 256 spaces/ };

async function start() {
  const w = await World.start(["{create: jobs, fields: {title: string}}"]);
  await w.post(1, { op: "create", collection: "jobs", id: "office" });
  return { w, ana: await w.device(1, TILES) };
}

story("follow refuses the 257th space until another has been left", async () => {
  const { ana } = await start();
  await assert.rejects(ana.db.follow(SPACE), LIMIT);
  await ana.db.follow(TILES[0]);
  await ana.sync();
  assert.deepEqual([ana.db.status, ana.db.spaces.length], ["synced", 256]);
  await ana.db.leave(TILES[0]);
  await ana.db.follow(SPACE);
  await ana.sync();
  assert.equal(ana.s.jobs.count(), 1);
});

story("an app that opens with 257 spaces sends its edits, and is told which is stale", async () => {
  const { w, ana } = await start();
  ana.options.spaces = [...TILES, SPACE];
  await ana.launch();
  await ana.s.jobs.create({ id: "hers" });
  await assert.rejects(ana.sync(), LIMIT);
  assert.ok(await w.get(1, "jobs", "hers"));
  assert.equal(ana.db.status, "held");
  assert.match(ana.db.details.reason, LIMIT.message);
  const { done, received } = await ana.db.syncOnce({ timeoutMs: 60_000 });
  assert.deepEqual([done, received], [false, false]);
  await ana.db.leave(TILES[0]);
  await ana.sync();
  assert.deepEqual([ana.db.status, ana.s.jobs.count()], ["synced", 2]);
});

story("a tab is told if another tab's spaces leave no room for its own", async () => {
  const { w, ana } = await start();
  const tab = new ana.constructor(w, { ...ana.options, spaces: [SPACE] });
  w.devices.push(tab);
  await tab.launch();
  await assert.rejects(tab.sync(), LIMIT);
  await ana.db.leave(TILES[0]);
  await w.until(() => tab.db.status === "synced");
  assert.equal(tab.s.jobs.count(), 1);
});
