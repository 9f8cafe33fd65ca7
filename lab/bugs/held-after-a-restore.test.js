// Saves that a restore leaves held, and what their users see once those are applied.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

const job = { collection: "jobs", id: "j" };

for (const isDismissed of [false, true])
  story(
    `a retry that returns opens its conflict again, which its user ${isDismissed ? "has dismissed" : "lists"}`,
    async () => {
      const w = await World.start([
        "{create: jobs, fields: {city: string, status: string, permit: bool}}",
      ]);
      const rule = { name: "permit", collection: "jobs", on: "update", fields: ["status"] };
      w.publishRules(1, { ...rule, allow: "after.permit == true" });
      await w.post(1, { op: "create", ...job, set: { city: "Leeds" } });
      const [di, bo] = [await w.device(1), await w.device(1)];
      await di.s.jobs.update("j", { city: "York", status: "closed" });
      await di.sync();
      await di.s.jobs.update("j", { city: "Hull" });
      await di.sync();
      w.backup();
      await bo.s.jobs.update("j", { permit: true });
      await w.settle();
      await di.db.rejected[0].retry();
      await w.settle();
      if (isDismissed) await di.db.conflicts[0].dismiss();

      bo.off();
      await w.restore();
      await di.sync();
      assert.equal(di.s.jobs.get("j").city, "Hull");
      await bo.sync();
      await w.until(() => di.s.jobs.get("j").city === "York");
      await di.sync();
      assert.match(JSON.stringify((await w.conflicts(1))[0].lost), /Hull/);
      assert.equal(di.db.conflicts.length, isDismissed ? 0 : 1);
    },
  );

/** Checks that a device lists one edit as held, and retries that. */
async function retryHeld(device, code) {
  const [held, ...others] = device.db.rejected;
  assert.deepEqual([held.code, others], [code, []]);
  assert.match(held.reason, /^it is held until/);
  if (code === "record_missing") assert.match(held.reason, /retry the edit$/);
  await held.retry();
  await device.sync();
  assert.deepEqual(device.db.rejected, []);
}

const VISITS = [
  "{create: jobs, fields: {most: int, visits: {type: list, of: {hours: int}}}}",
  "{extract: jobs.visits, into: visits, parent: job}",
];

story(
  "a save that rested on a lost HTTP edit is held, and a retry applies it once that is repeated",
  async () => {
    const w = await World.start(VISITS);
    w.publishRules(2, { name: "within", collection: "visits", valid: "hours <= parent.most" });
    await w.post(1, { op: "create", ...job, set: { most: 100, visits: [{ id: "a", hours: 50 }] } });
    const lower = (writer) =>
      w.post(2, { op: "update", collection: "visits", id: "a", set: { hours: 5 } }, { writer });
    w.backup();
    await lower("lost");
    const ana = await w.device(1);
    await ana.s.jobs.update("j", { most: 10 });
    await ana.sync();
    await w.restore();
    await w.until(() => ana.db.rejected.length === 1);
    await lower("repeated");
    await ana.sync();
    assert.equal((await w.get(1, "jobs", "j")).most, 100);
    await retryHeld(ana, "rule_refused");
    assert.equal((await w.get(1, "jobs", "j")).most, 10);
  },
);

story(
  "a new order of entries that are lost for good is held, and a retry applies the rest",
  async () => {
    const w = await World.start(VISITS);
    const order = async () => (await w.get(1, "jobs", "j")).visits.map(({ id }) => id).join(" ");
    await w.post(1, { op: "create", ...job, set: { visits: [{ id: "a" }, { id: "b" }] } });
    w.backup();
    for (const id of ["c", "d"])
      await w.post(2, { op: "create", collection: "visits", id, set: { job: "j" } });
    const ana = (await w.device(1)).off();
    await ana.s.jobs.update("j", ({ visits }) => void visits.reverse());
    await w.restore();
    await ana.sync();
    assert.equal(await order(), "a b");
    await retryHeld(ana, "record_missing");
    assert.equal(await order(), "b a");
  },
);

story(
  "a restore says since when HTTP edits and moves are lost, and no device brings them back",
  async () => {
    const w = await World.start(VISITS);
    await w.post(1, { op: "create", ...job, set: { most: 1 } });
    w.backup();
    const lost = Date.now();
    await w.post(1, { op: "update", ...job, set: { most: 2 } });
    const ana = await w.device(1);
    await w.http("records/jobs/j/move?version=1", { to: "h:other" });
    const said = await w.restore();
    const [, time] = said.match(/acknowledged before (\S+)/);
    assert.ok(Date.parse(time) <= lost);
    assert.match(said, /must be repeated: HTTP edits, imports, reverts, moves/);
    await ana.sync();
    assert.deepEqual([ana.s.jobs.get("j").most, (await w.get(1, "jobs", "j")).most], [1, 1]);
  },
);

story("an edit to a lost child is applied once that returns to a job that has moved", async () => {
  const w = await World.start([
    "{create: jobs, fields: {title: string, parts: {type: list, of: {qty: int}}}}",
  ]);
  await w.post(1, { op: "create", ...job, set: { title: "Pump" } });
  const [di, bo] = [await w.device(1), await w.device(1)];
  w.backup();
  await di.s.jobs.update("j", (draft) => void draft.parts.push({ id: "p", qty: 1 }));
  await w.settle();
  await bo.s.jobs.update("j", (draft) => void (draft.parts[0].qty = 2));
  await w.settle();

  di.off();
  bo.off();
  await w.restore();
  await w.http("records/jobs/j/move?version=1", { to: "g:other" });
  await bo.sync();
  assert.match(bo.db.rejected[0].reason, /^it is held until/);
  await di.sync();
  const read = () => w.http("records/jobs/j?version=1", undefined, { space: "g:other" });
  await w.until(async () => (await read()).parts[0]?.qty === 2);
});
