// What the game of a record's life has found about erasures and ids that two crews use, reduced to a few steps.
import assert from "node:assert/strict";
import { show, SPACE, story, World } from "./world.js";

const AWAY = "h:s";
const APP = [
  [
    `{create: jobs, fields: {title: string}}`,
    `{create: notes, fields: {job: {type: ref, to: jobs, on_delete: cascade}, text: string}}`,
  ],
];
const createJob = { op: "create", collection: "jobs", id: "j" };
const codesOf = ({ db }) => db.rejected.map(({ code }) => code);

story("a rejected note outlives the erasure of another job with its job's id", async () => {
  const w = await World.start(APP);
  const cy = (await w.device(1)).off();
  await cy.s.jobs.create({ id: "j" });
  await cy.s.notes.create({ id: "n", job: "j", text: "first" });
  await w.post(1, createJob, { space: AWAY });
  await w.http("records/jobs/j/move?version=1", { to: SPACE }, { space: AWAY });
  await cy.sync();
  assert.deepEqual(codesOf(cy), ["id_taken", "record_missing"]);

  await cy.off().db.rejected[1].retry();
  await cy.s.notes.update("n", { text: "second" });
  await cy.sync();
  await w.http("records/jobs/j/erase?version=1", {});
  await cy.sync();
  for (const kept of [cy.db.rejected, await w.http("rejections?version=1")])
    for (const text of [/first/, /second/]) assert.match(show(kept), text);
});

for (const isOnShow of [true, false])
  story(`a retry makes no empty note of an erased job (on show: ${isOnShow})`, async () => {
    const w = await World.start(APP);
    await w.post(1, createJob);
    const bo = (await w.device(1)).off();
    await w.http("records/jobs/j/erase?version=1", {});
    if (!isOnShow) await bo.sync();
    await bo.s.notes.create({ id: "n", job: "j", text: "late" });
    await bo.sync();
    assert.deepEqual(codesOf(bo), ["record_erased"]);

    await bo.db.rejected[0].retry();
    await bo.sync();
    assert.deepEqual(await w.list(1, "notes"), []);
    assert.equal(codesOf(bo).length, 1);
  });

for (const isRestored of [false, true])
  story(`a writer who synced an empty space is not cut off (restored: ${isRestored})`, async () => {
    const w = await World.start(APP, { auth: true });
    const cy = (await w.device(1, [SPACE], w.token("cy", "--write", SPACE))).off();
    if (isRestored) {
      w.backup();
      await w.restore();
    }
    await cy.transact(({ jobs }) => ["j", "k"].map((id) => jobs.create({ id })));
    await w.post(1, createJob);
    await w.http("records/jobs/j/move?version=1", { to: AWAY });
    await cy.sync();
    assert.deepEqual(codesOf(cy), ["parted"]);

    await cy.db.rejected[0].retry();
    await cy.sync();
    assert.deepEqual(codesOf(cy), ["id_taken"]);
    assert.ok(await w.get(1, "jobs", "k"));
  });

story("an erasure names every space that it reaches, however eager the leader is", async () => {
  const w = await World.start(APP, { settings: ["--erase-within", "1s"] });
  const ids = Array.from({ length: 20 }, (_, i) => `j${i}`);
  for (const id of ids) {
    await w.post(1, { ...createJob, id });
    await w.http(`records/jobs/${id}/move?version=1`, { to: AWAY });
  }
  const erase = (id) => w.http(`records/jobs/${id}/erase?version=1`, {});
  for (const { spaces } of await Promise.all(ids.map(erase)))
    assert.deepEqual(spaces, [AWAY, SPACE]);
  assert.deepEqual((await erase(ids[0])).spaces, []);
});

for (const isErasedFirst of [false, true])
  story(
    `a device forgets a job whose move a restore undid (erased first: ${isErasedFirst})`,
    async () => {
      const w = await World.start(APP, { settings: ["--erase-within", "1s"] });
      const erase = () => w.http("records/jobs/j/erase?version=1", { now: true }, { space: AWAY });
      w.publishRules(1, { name: "title", collection: "jobs", valid: `title != "secret"` });
      await w.post(1, { ...createJob, set: { title: "Pump" } }, { space: AWAY });
      w.backup();
      await w.http("records/jobs/j/move?version=1", { to: SPACE }, { space: AWAY });
      const cy = (await w.device(1)).off();
      await cy.s.jobs.update("j", { title: "secret" });
      await w.restore();
      if (isErasedFirst) await erase();
      await cy.transact(({ jobs }) => [jobs.update("j", { title: "secret too" }), jobs.create({})]);
      await cy.sync();
      assert.equal(cy.db.rejected.length, 2);
      if (!isErasedFirst) await erase();
      await w.until(() => !show(cy.db.rejected).includes("secret"));
    },
  );

story(
  "a job takes edits after its space has announced the erasure of another with its id",
  async () => {
    const w = await World.start(APP);
    await w.post(1, createJob, { space: AWAY });
    w.backup();
    await w.http("records/jobs/j/move?version=1", { to: SPACE }, { space: AWAY });
    const cy = (await w.device(1)).off();
    await cy.s.jobs.update("j", { title: "theirs" });
    await w.restore();
    await cy.sync();
    await cy.s.jobs.create({ id: "j", title: "ours" });
    await cy.sync();
    await w.http("records/jobs/j/erase?version=1", { now: true }, { space: AWAY });
    await cy.s.jobs.update("j", { title: "still ours" });
    await cy.sync();
    assert.deepEqual([codesOf(cy), cy.s.jobs.get("j").title], [[], "still ours"]);
    for (const path of ["changes?version=1&follow=false", "records/jobs/j/history?version=1"]) {
      const told = await (await fetch(`${w.url}/v1/spaces/${SPACE}/${path}`)).text();
      assert.match(told, /still ours/);
      assert.doesNotMatch(told, /delete|erase/);
    }
  },
);

story("a restore that has yet to repeat an erasure gets no empty job from its author", async () => {
  const w = await World.start(APP);
  const ana = await w.device(1);
  w.backup();
  await ana.transact(({ jobs }) => ["j", "k"].map((id) => jobs.create({ id, title: id })));
  await ana.s.jobs.update("j", { title: "later" });
  await ana.sync();
  await w.http("records/jobs/j/erase?version=1", {});
  await ana.sync();
  await w.restore();
  await ana.sync();
  assert.deepEqual([await w.list(1, "jobs"), codesOf(ana)], [[{ id: "k", title: "k" }], []]);
});
