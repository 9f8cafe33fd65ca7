// A device installs each entry of the log by itself. So a job must arrive in one with its children, or stay where it is.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { SPACE, story, World } from "./world.js";

const OTHER = "h:other";

/** Starts with a job whose readings were added by so many edits, with so many in each. */
async function startWithJob(edits, length, remark) {
  const w = await World.start([
    [
      "{create: jobs, fields: {title: string}}",
      "{create: readings, fields: {remark: string, job: {type: ref, to: jobs, on_delete: cascade}}}",
    ],
  ]);
  await w.post(1, { op: "create", collection: "jobs", id: "j" });
  for (let i = 0; i < edits; i++) {
    const reading = (_, n) => ({
      op: "create",
      collection: "readings",
      id: `${i}-${n}`,
      set: { job: "j", remark: remark() },
    });
    await w.post(1, Array.from({ length }, reading));
  }
  return w;
}

async function moveJob(edits, length, remark) {
  const w = await startWithJob(edits, length, remark);
  const ana = await w.device(1, [OTHER]);
  await w.until(async () => (await w.http("records/jobs/j/move?version=1", { to: OTHER })).to);
  await ana.sync();
  assert.equal(ana.db.space(OTHER).readings.count(), edits * length);
  await arrivedWhole(w);
}

async function arrivedWhole(w) {
  const feed = await fetch(`${w.url}/v1/spaces/${OTHER}/changes?version=1&follow=false`);
  assert.equal((await feed.text()).match(/"movedFrom"/g).length, 1, "it has arrived in parts");
}

story("a job with 34,000 children arrives whole", () => moveJob(17, 2000, () => "Dry"));

story("a job with 20 MB of children arrives whole", () =>
  moveJob(50, 2, () => randomBytes(150_000).toString("base64")),
);

story("a job that cannot arrive whole stays, takes edits, and moves once it fits", async () => {
  const w = await startWithJob(85, 2, () => "a".repeat(200_000));
  const ana = await w.device(1, [SPACE, OTHER]);
  await assert.rejects(ana.s.jobs.move("j", OTHER), ({ cause }) => cause?.code === "too_large");
  await ana.s.jobs.update("j", { title: "Pump" });
  await ana.sync();
  assert.equal((await w.get(1, "jobs", "j")).title, "Pump");
  assert.equal(ana.s.readings.count(), 170);

  for (let i = 0; i < 5; i++) await ana.s.readings.update(`${i}-0`, { remark: "Dry" });
  await ana.s.jobs.move("j", OTHER);
  assert.equal(ana.db.space(OTHER).readings.count(), 170);
  await arrivedWhole(w);
});
