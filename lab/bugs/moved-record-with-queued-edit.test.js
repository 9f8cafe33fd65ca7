// Promised (P6): a device reads its own edits. A job that moves between two of Ana's spaces shows in neither
// while she has an unsent edit to it, until the server can answer for all of her spaces. Here a third space is
// quarantined, which holds up both her queue and that answer. The job and her edit come back afterwards.
import assert from "node:assert";
import { setTimeout as sleep } from "node:timers/promises";
import { knownBug, SPACE, World } from "./world.js";

const [NEW, BLOCKED] = ["g:new", "g:blocked"];

async function soon(holds) {
  for (let i = 0; i < 80 && !holds(); i++) await sleep(50);
  return holds();
}

knownBug("a moved record shows with the device's unsent edit", async () => {
  const w = await World.start(["{create: jobs, fields: {title: string}}"]);
  const [office, ana] = [await w.device(1), await w.device(1, [SPACE, NEW, BLOCKED])];
  await office.s.jobs.create({ id: "x", title: "Pump" });
  await office.db.space(BLOCKED).jobs.create({ title: "Other" });
  await w.settle();

  w.cli("space", "quarantine", BLOCKED);
  await ana.db.space(BLOCKED).jobs.create({ title: "Holds up the queue" });
  await ana.s.jobs.update("x", { title: "Leaks" });
  await office.s.jobs.move("x", NEW);
  if (!(await soon(() => !ana.s.jobs.get("x")))) throw new Error("the job did not leave");
  const shown = await soon(() => ana.db.space(NEW).jobs.get("x")?.title === "Leaks");
  assert.ok(shown, "after its move, the job shows in neither space");
});
