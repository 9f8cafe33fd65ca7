// After a restore, devices send their edits again in any order. The story must end as it first did.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { GoUser, SdkUser, startGoHost } from "./twins/users.js";
import { SPACE, story, World } from "./world.js";

const JOBS = `{create: jobs, fields: {status: string, notes: {type: string, merge: text}, used: {type: int, merge: sum},
    visits: {type: list, of: {note: string}}}}`;

/** Backs up one job, and returns three devices that are offline. */
async function start(versions = [1, 1, 1]) {
  const w = await World.start([JOBS, "{extract: jobs.visits, into: visits, parent: job_id}"]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { notes: "The seal is new" } });
  w.backup();
  for (const version of versions) (await w.device(version)).off();
  return [w, ...w.devices];
}

async function visit(...users) {
  for (const user of users) await user.sync().then(() => user.off());
}

async function change(user, id, how) {
  await visit(user);
  await user.s.jobs.update(id, how);
  await visit(user);
}

/** Adds a visit with no position. */
async function add(user, id) {
  await visit(user);
  await user.s.visits.create({ id, job_id: "j" });
  await visit(user);
}

const order = async (w, job = "j") =>
  (await w.get(1, "jobs", job)).visits.map(({ id }) => id).join(" ");
const codes = ({ db }) => db.rejected.map(({ code }) => code);

async function released(w, user) {
  await user.sync();
  await w.until(() => user.db.rejected.length === 0);
}

story("the entries of a list keep their order, and a new one comes last", async () => {
  const [w, ana, bo, cy] = await start([2, 2, 1]);
  for (let i = 0; i < 9; i++)
    await w.post(1, { op: "create", collection: "jobs", id: `lost-${i}` });
  await add(ana, "a");
  await add(bo, "c");
  await change(cy, "j", ({ visits }) => void visits.splice(1, 0, { id: "b" }));
  await w.restore();
  await visit(cy, bo, ana);
  await add(ana, "d");
  assert.equal(await order(w), "a b c d");
  await w.restore();
  await visit(ana, bo, cy);
  assert.equal(await order(w), "a b c d");
});

for (const restores of [1, 2])
  story(`edits wait for a colleague's create, through ${restores} restores`, async () => {
    const [w, ana, bo] = await start();
    await ana.s.jobs.create({ id: "k" });
    await visit(ana);
    await change(bo, "k", { status: "done", used: 3, visits: [{ id: "v" }] });
    await bo.s.jobs.update("k", ({ visits }) => void visits.push({ id: "w" }));
    await bo.s.jobs.update("k", ({ visits }) => void (visits[1].note = "pending"));
    for (let i = 0; i < restores; i++) await w.restore().then(() => visit(bo));
    assert.deepEqual(codes(bo), Array(3).fill("record_missing"));
    for (const { reason } of bo.db.rejected) assert.match(reason, /^it is held/);
    await bo.db.rejected[0].retry();
    await visit(bo, ana);
    await released(w, bo);
    const { status, used, visits } = await w.get(1, "jobs", "k");
    assert.deepEqual(
      [status, used, visits.map(({ note }) => note)],
      ["done", 3, [null, "pending"]],
    );
    assert.deepEqual(await w.conflicts(1), []);
  });

for (const isHeld of [true, false])
  story(
    `a ${isHeld ? "held" : "returning"} edit does not land on a new job with the lost one's id, unless it is retried`,
    async () => {
      const [w, , bo] = await start();
      const create = { op: "create", collection: "jobs", id: "k", set: { status: "open" } };
      await w.post(1, create);
      await change(bo, "k", { status: "done" });
      await change(bo, "k", { visits: [{ id: "v" }] });
      await w.restore();
      if (isHeld) await bo.sync();
      await w.post(1, create, { writer: "again" });
      await bo.sync();
      await w.until(async () =>
        (await w.http("rejections")).rejections.every(
          ({ reason, reapplied }) => reapplied || reason.includes("a new record"),
        ),
      );
      const shown = async () =>
        w.get(1, "jobs", "k").then(({ status, visits }) => [status, visits.length]);
      assert.deepEqual(await shown(), ["open", 0]);
      for (const edit of bo.db.rejected) await edit.retry();
      await bo.sync();
      assert.deepEqual(await shown(), ["done", 1]);
    },
  );

story("the drag of an entry waits with the entry's create", async () => {
  const [w, ana, bo] = await start();
  await ana.s.jobs.create({ id: "k", visits: [{ id: "a" }, { id: "b" }] });
  await visit(ana);
  await change(bo, "k", ({ visits }) => void visits.push({ id: "c" }));
  await bo.s.jobs.update("k", ({ visits }) => void visits.unshift(visits.pop()));
  await w.restore();
  await visit(bo, ana);
  await released(w, bo);
  assert.equal(await order(w, "k"), "c a b");
});

for (const isFirst of [true, false])
  story(
    `a kept side of a text is kept again if its user returns ${isFirst ? "first" : "last"}`,
    async () => {
      const [w, ana, bo] = await start();
      await ana.s.jobs.update("j", { notes: "The seal is worn" });
      await bo.s.jobs.update("j", { notes: "The seal is cracked" });
      await visit(ana, bo, ana);
      await ana.db.conflicts[0].keep("lost");
      await visit(ana, bo);
      await w.restore();
      await (isFirst ? visit(ana, bo) : visit(bo, ana));
      for (const { reason } of ana.db.rejected) assert.match(reason, /^it is held/);
      await released(w, ana);
      assert.equal((await w.get(1, "jobs", "j")).notes, "The seal is worn");
      assert.deepEqual(await w.conflicts(1), []);
    },
  );

for (const [client, User] of Object.entries({ "the SDK": SdkUser, "the Go client": GoUser }))
  for (const isLost of [true, false])
    story(
      `${client} says ${isLost ? "that" : "not that"} a restore has lost edits which it has forgotten`,
      async (t) => {
        const w = await World.start([JOBS]);
        w.goHost = startGoHost(w);
        t.after(() => w.goHost.close());
        w.backup();
        const ana = await User.start(w, { version: 1, spaces: [SPACE], collections: ["jobs"] });
        for (let i = 0; i < 12; i++) {
          const values = { id: `job-${i}`, status: randomBytes(250_000).toString("hex") };
          await ana.save(SPACE, { op: "create", collection: "jobs", values });
          await ana.sync();
          if (i === 8 && !isLost) w.backup();
        }
        for (let i = 0; i < 2; i++) {
          await w.restore();
          await ana.relaunch();
          await ana.sync();
          assert.equal((await w.get(1, "jobs", "job-0")) === undefined, isLost);
          for (const rejected of [await ana.rejected(), (await w.http("rejections")).rejections])
            assert.deepEqual(
              rejected.map(({ code }) => code),
              isLost ? ["lost"] : [],
            );
        }
        await ana.close();
      },
    );

story("the SDK says that a restore has lost its edit to a space that it has left", async () => {
  const w = await World.start([JOBS]);
  w.backup();
  const ana = await w.device(1);
  await ana.s.jobs.create({ id: "j" });
  await visit(ana);
  await ana.db.leave(SPACE);
  await w.restore();
  await visit(ana);
  assert.deepEqual(
    ana.db.rejected.map(({ code }) => code),
    ["lost"],
  );
});

story("racing additions to an array keep their order", async () => {
  const w = await World.start([
    "{create: jobs, fields: {checks: {type: array, of: {text: string}}}}",
    "{extract: jobs.checks, parent: job_id}",
  ]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { checks: [] } });
  w.backup();
  const [ana, bo] = [(await w.device(1)).off(), (await w.device(1)).off()];
  await ana.s.jobs.update("j", { checks: [{ text: "Seal" }] });
  await bo.s.jobs.update("j", { checks: [{ text: "Valve" }] });
  await visit(ana, bo);
  await w.restore();
  await visit(bo, ana);
  assert.deepEqual((await w.get(1, "jobs", "j")).checks, [{ text: "Seal" }, { text: "Valve" }]);
});

story("a held edit is released although the backup has no edit at all", async () => {
  const w = await World.start([JOBS]);
  w.backup();
  const [ana, bo] = [await w.device(1), await w.device(1)];
  await ana.s.jobs.create({ id: "j" });
  await visit(ana);
  await change(bo, "j", { status: "done" });
  await w.restore();
  await visit(bo, ana);
  await released(w, bo);
  assert.equal((await w.get(1, "jobs", "j")).status, "done");
});

story("a pending edit does not land on a new job with the lost one's id", async () => {
  const [w, , bo] = await start();
  const create = { op: "create", collection: "jobs", id: "k" };
  await w.post(1, create);
  await visit(bo);
  await bo.s.jobs.update("k", { status: "done", used: 3 });
  await w.restore();
  await w.post(1, create, { writer: "again" });
  await bo.sync();
  assert.deepEqual(codes(bo), ["record_missing"]);
});

story("an edit spares a namesake although the backup has no edit at all", async () => {
  const w = await World.start([JOBS]);
  const create = { op: "create", collection: "jobs", id: "j" };
  w.backup();
  await w.post(1, create);
  const bo = (await w.device(1)).off();
  await bo.s.jobs.update("j", { status: "done" });
  await w.restore();
  await w.post(1, create, { writer: "again" });
  await bo.sync();
  assert.deepEqual([(await w.get(1, "jobs", "j")).status, codes(bo)], [null, ["record_missing"]]);
});

story(
  "an edit spares a job that another device has made anew, until the lost one returns",
  async () => {
    const [w, ana, bo, cy] = await start();
    await ana.s.jobs.create({ id: "k" });
    await visit(ana);
    await change(bo, "k", { status: "done" });
    await w.restore();
    await visit(cy);
    await cy.s.jobs.create({ id: "k" });
    await visit(cy, bo);
    assert.deepEqual([(await w.get(1, "jobs", "k")).status, codes(bo)], [null, ["record_missing"]]);
    await visit(ana);
    await released(w, bo);
    assert.equal((await w.get(1, "jobs", "k")).status, "done");
  },
);

story("a pending drag waits for a colleague's entry", async () => {
  const [w, ana, bo] = await start();
  await change(ana, "j", { visits: [{ id: "a" }, { id: "b" }] });
  w.backup();
  await change(ana, "j", ({ visits }) => void visits.push({ id: "c" }));
  await visit(bo);
  await bo.s.jobs.update("j", ({ visits }) => void visits.unshift(visits.pop()));
  await w.restore();
  await visit(bo, ana);
  await released(w, bo);
  assert.equal(await order(w), "c a b");
});

story("the pending drag of an erased entry holds nothing up", async () => {
  const [w, , bo] = await start();
  await change(bo, "j", { visits: [{ id: "a" }, { id: "b" }, { id: "c" }] });
  await bo.s.jobs.update("j", (job) => {
    job.status = "done";
    job.visits.unshift(job.visits.pop());
  });
  await w.http("records/visits/c/erase?version=2", {});
  w.backup();
  await w.restore();
  await visit(bo);
  assert.deepEqual([await order(w), (await w.get(1, "jobs", "j")).status], ["a b", "done"]);
});

/** Offline, Bo finishes the job and drags to the top a visit that the backup lacks. After the restore he reconnects first. */
async function finishAndDrag(addVisit) {
  const [w, ana, bo] = await start([2, 1]);
  await change(bo, "j", { visits: [{ id: "a" }, { id: "b" }] });
  w.backup();
  await addVisit(w, ana);
  await visit(bo);
  await bo.s.jobs.update("j", (job) => {
    job.status = "done";
    job.visits.unshift(job.visits.pop());
  });
  await w.restore();
  await visit(bo, ana);
  return [w, bo];
}

story(
  "a pending save that drags an entry which never returns is held, and a retry applies it",
  async () => {
    const [w, bo] = await finishAndDrag((w) =>
      w.post(2, { op: "create", collection: "visits", id: "c", set: { job_id: "j" } }),
    );
    assert.deepEqual(codes(bo), ["record_missing"]);
    assert.match(bo.db.rejected[0].reason, /^it is held until/);
    await bo.db.rejected[0].retry();
    await bo.sync();
    assert.deepEqual(codes(bo), []);
    assert.deepEqual([await order(w), (await w.get(1, "jobs", "j")).status], ["a b", "done"]);
  },
);

story("a pending save keeps its drag of a colleague's entry", async () => {
  const [w, bo] = await finishAndDrag((_, ana) => add(ana, "c"));
  await released(w, bo);
  assert.equal(await order(w), "c a b", "his drag is skipped");
});
