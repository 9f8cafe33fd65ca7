// Promised (docs/moves.md): a record that takes the id of one that has left is another record, and the edits to one reach no other.
//
// Ana creates a job, and the office moves it. She sees it go, and gives its id to a second job while she is offline. A restore
// loses both, and she sends them again. The id can now hold only one of the jobs, so the other's edits must be rejected and kept.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

async function twoJobs() {
  const w = await World.start([`{create: jobs, fields: {title: string, notes: string}}`]);
  await w.post(1, { op: "create", collection: "jobs", id: "other" });
  const ana = await w.device(1);
  w.backup();
  await ana.s.jobs.create({ id: "j", title: "Pump", notes: "Leaks" });
  await ana.sync();
  await w.http("records/jobs/j/move?version=1", { to: "g:other" });
  await ana.sync();
  await ana.off().s.jobs.create({ id: "j", title: "Valve", notes: "Stuck" });
  return { w, ana };
}

// Both creates were applied, so the second is rejected when they are sent again. Until then the device shows one job, as the second.
knownBug("an edit to a job whose create is sent again stays off an earlier one", async () => {
  const { w, ana } = await twoJobs();
  await ana.sync();
  await w.restore();
  await ana.sync();
  await ana.off().db.resend();
  const shown = ana.s.jobs.get("j").title;
  await ana.s.jobs.update("j", { notes: `About the ${shown}` });
  await ana.sync();
  const { title, notes } = await w.get(1, "jobs", "j");
  assert.ok(title === shown || notes === "Leaks", `got ${show({ shown, title, notes })}`);
});
