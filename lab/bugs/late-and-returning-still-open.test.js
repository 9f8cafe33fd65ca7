// Open bugs of edits that return after a restore, and of records that move. docs/known-issues.md describes them.
import assert from "node:assert/strict";
import { knownBug, SPACE, World } from "./world.js";

const JOBS = "{create: jobs, fields: {title: string, checks: {type: array, of: {text: string}}}}";
const job = (op, set) => ({ op, collection: "jobs", id: "j", set });

knownBug(
  "racing additions keep their order if the item between them returns last",
  /changed places/,
  async () => {
    const w = await World.start([JOBS, "{extract: jobs.checks, parent: job_id}"]);
    await w.post(1, job("create", { checks: [] }));
    w.backup();
    const [ana, bo, cy] = [(await w.device(1)).off(), await w.device(1), await w.device(1)];
    const prepend = (user, text) =>
      user.s.jobs.update("j", ({ checks }) => void checks.unshift({ text }));
    const order = async () =>
      (await w.get(1, "jobs", "j")).checks.map(({ text }) => text).join(" ");
    await prepend(ana, "Valve");
    await prepend(cy, "Seal");
    for (const user of [cy, bo]) await user.sync();
    await prepend(bo.off(), "Pump");
    await w.settle();
    assert.equal(await order(), "Pump Seal Valve");
    for (const user of w.devices) user.off();
    await w.restore();
    await w.settle();
    assert.equal(await order(), "Pump Seal Valve", "the checks have changed places");
  },
);

knownBug("an HTTP edit that a device has seen outlives a restore", /title is gone/, async () => {
  const w = await World.start([JOBS]);
  await w.post(1, job("create"));
  w.backup();
  await w.post(1, job("update", { title: "Pump" }));
  const ana = await w.device(1);
  await w.restore();
  await ana.sync();
  assert.equal(ana.s.jobs.get("j").title, "Pump", "the title is gone");
});

knownBug("a job stays on show while its new space cannot be read", /neither space/, async () => {
  const [w, to] = [await World.start([JOBS]), "h:other"];
  await w.post(1, job("create"));
  const ana = (await w.device(1, [SPACE, to])).off();
  await w.http("records/jobs/j/move?version=1", { to });
  await w.quarantine(to, true);
  await ana.catchUp();
  assert.ok(ana.s.jobs.get("j") ?? ana.db.space(to).jobs.get("j"), "it shows in neither space");
});

knownBug("an edit spares a namesake in a space that the backup lacks", /has landed/, async () => {
  const w = await World.start([JOBS]);
  w.backup();
  await w.post(1, job("create"));
  const bo = (await w.device(1)).off();
  await bo.s.jobs.update("j", { title: "Pump" });
  await w.restore();
  await w.post(1, job("create"), { writer: "again" });
  await bo.sync();
  assert.equal((await w.get(1, "jobs", "j")).title, null, "the edit has landed on the new job");
});
