// Promised (docs/reference/sdk.md): a form's earlier save counts for just as much as it has really written, and only while that stands.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { CLIENTS, copyOf, jobsWith, settle } from "./form-users.js";
import { SPACE, story, World } from "./world.js";

const FIELDS = {
  title: "string",
  status: "string",
  hours: "int",
  stock: "{type: int, merge: sum}",
  tags: "{type: array, of: string}",
  visits: "{type: list, of: {who: string}}",
};
const JOB = { title: "Valve", status: "open", hours: 1, stock: 10, tags: ["a"] };
const WORK = { status: "done", stock: 8, visits: [{ who: "Ana" }] };
const DONE = ["done", 8, ["Ana"]];
const AT_MOST_A_DAY = { name: "hours", collection: "jobs", valid: "hours <= 24" };

async function crew(client, ...laterVersions) {
  const w = await World.start([jobsWith(FIELDS, client), ...laterVersions]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: JOB });
  const ana = await CLIENTS[client](w);
  return {
    w,
    ana,
    shown: await ana.read("j"),
    saves: async (shown, values) => assert.equal(await ana.save(shown, values), undefined),
    async dismiss() {
      await ana.sync();
      for (const edit of await ana.rejected()) await edit.dismiss();
    },
    async outcome() {
      await settle(ana);
      const { status, stock, visits } = await w.get(1, "jobs", "j");
      return [status, stock, visits.map(({ who }) => who)];
    },
  };
}

for (const client of Object.keys(CLIENTS)) {
  const play = (name, how, ...versions) =>
    story(`${name}, in ${client}`, async () => how(await crew(client, ...versions)));

  for (const how of ["the form", "another screen"])
    play(`a save is made again after ${how} has undone it`, async (c) => {
      const after = { ...c.shown, ...WORK };
      await c.saves(c.shown, after);
      if (how === "the form") await c.saves(after, c.shown);
      else await c.ana.change("j", (job) => Object.assign(job, JOB, { visits: [] }));
      await c.ana.sync();
      await c.saves(c.shown, after);
      assert.deepEqual([await c.outcome(), await c.ana.rejected()], [DONE, []]);
    });

  play("what only a rejected save had written can be saved again", async (c) => {
    c.w.publishRules(1, AT_MOST_A_DAY);
    for (const hours of [80, 8]) await c.saves(c.shown, { ...c.shown, ...WORK, hours });
    await c.dismiss();
    await c.saves(c.shown, { ...c.shown, ...WORK, hours: 8 });
    assert.deepEqual(await c.outcome(), DONE);
  });

  // This harness gives Go a copy of the form at each save. client/erased_forms_test.go plays it there.
  if (client !== "Go")
    play(
      "a rejected save of another field brings back no item that has been removed",
      async (c) => {
        c.w.publishRules(1, AT_MOST_A_DAY);
        const values = { ...c.shown, visits: WORK.visits };
        await c.saves(c.shown, values);
        await c.ana.sync();
        const [{ id }] = (await c.w.get(1, "jobs", "j")).visits;
        await c.w.post(1, { op: "delete", collection: "jobs.visits", id });
        await c.ana.sync();
        await c.saves(c.shown, { ...values, hours: 80 });
        await c.dismiss();
        await c.saves(c.shown, { ...values, status: "done" });
        assert.deepEqual(await c.outcome(), ["done", 10, []]);
      },
    );

  play("a rejected save that has been retried is not repeated", async (c) => {
    c.w.publishRules(1, AT_MOST_A_DAY);
    const values = { ...c.shown, ...WORK, hours: 80 };
    await c.saves(c.shown, values);
    await c.ana.sync();
    c.w.publishRules(1);
    await (await c.ana.rejected())[0].retry();
    await c.ana.sync();
    await c.saves(c.shown, { ...values, title: "Pump" });
    assert.deepEqual(await c.outcome(), DONE);
  });

  for (const relaunches of [false, true])
    play(
      `a form that goes back after a rejection repeats no later save: ${relaunches}`,
      async (c) => {
        c.w.publishRules(1, AT_MOST_A_DAY);
        const first = { ...c.shown, hours: 80 };
        await c.saves(c.shown, first);
        await c.saves(first, { ...first, ...WORK });
        await c.dismiss();
        if (relaunches) await c.ana.relaunch();
        await c.saves(relaunches ? copyOf(c.shown) : c.shown, { ...first, ...WORK, hours: 8 });
        assert.deepEqual(await c.outcome(), DONE);
      },
    );

  play(
    "a form that an upgrade has converted repeats nothing",
    async (c) => {
      await c.saves(c.shown, { ...c.shown, ...WORK });
      await c.ana.sync();
      await c.ana.relaunch(2);
      const { title: name, ...rest } = copyOf(c.shown);
      await c.saves({ ...rest, name }, { ...rest, ...WORK, name, hours: 2 });
      assert.deepEqual(await c.outcome(), DONE);
    },
    ["{rename: jobs.title, to: name}"],
  );
}

async function sdkDevice() {
  const w = await World.start([jobsWith(FIELDS, "TypeScript")]);
  for (const id of ["j", "k"]) await w.post(1, { op: "create", collection: "jobs", id, set: JOB });
  return [w, await w.device(1)];
}

story("a save that has brought a sum back to the shown figure is not repeated", async () => {
  const [w, ana] = await sdkDevice();
  const shown = ana.s.jobs.get("j");
  const restock = { set: { stock: 12 }, base: { stock: 10 } };
  await w.post(1, { op: "update", collection: "jobs", id: "j", ...restock });
  for (const values of [{ stock: 8 }, { stock: 8, title: "Pump" }, { stock: 8, hours: 2 }]) {
    await ana.s.jobs.update(shown, values);
    await ana.sync();
    assert.equal((await w.get(1, "jobs", "j")).stock, 10);
  }
});

story("an increment that brings a sum back undoes no save", async () => {
  const [w, ana] = await sdkDevice();
  const shown = ana.s.jobs.get("j");
  await ana.s.jobs.update(shown, { stock: 8 });
  await ana.s.jobs.increment("j", "stock", 2);
  await ana.s.jobs.update(shown, { stock: 8, title: "Pump" });
  await ana.sync();
  assert.deepEqual([(await w.get(1, "jobs", "j")).stock, ana.db.rejected], [10, []]);
});

story("a rejected save of a list brings back no item that has been removed", async () => {
  const [w, ana] = await sdkDevice();
  const shown = ana.s.jobs.get("j");
  const save = async (hours, ...names) => {
    await ana.s.jobs.update(shown, { hours, visits: names.map((who) => ({ who })) });
    await ana.sync();
    return (await w.get(1, "jobs", "j")).visits.map(({ who }) => who);
  };
  w.publishRules(1, AT_MOST_A_DAY);
  await save(1, "Ana");
  await w.post(1, {
    op: "delete",
    collection: "jobs.visits",
    id: ana.s.jobs.get("j").visits[0].id,
  });
  await ana.sync();
  assert.deepEqual(await save(80, "Ana", "Bo"), []);
  assert.deepEqual(await save(8, "Ana", "Bo", "Cy"), ["Bo", "Cy"]);
  assert.deepEqual(await save(8, "Ana", "Bo", "Cy", "Di"), ["Bo", "Cy", "Di"]);
});

story("a change is made in the end although two saves of it were rejected", async () => {
  const [w, ana] = await sdkDevice();
  const shown = ana.s.jobs.get("j");
  w.publishRules(1, AT_MOST_A_DAY);
  for (const offline of [[80], [90, 8], [9]]) {
    ana.off();
    for (const hours of offline) await ana.s.jobs.update(shown, { hours, stock: 8 });
    await ana.sync();
  }
  assert.equal((await w.get(1, "jobs", "j")).stock, 8);
});

const LOSSES_OF_NOTES = {
  "another job is erased": (w) => w.cli("erase", "record", SPACE, "jobs", "k", "--version", 1),
  async "later edits fill the history"(_, ana) {
    const title = () => randomBytes(100_000).toString("hex");
    for (let i = 0; i < 30; i++) await (await ana.s.jobs.update("k", { title: title() })).verdict;
  },
};

for (const [when, loseNotes] of Object.entries(LOSSES_OF_NOTES))
  story(`an open form undoes nothing of a colleague's after ${when}`, async () => {
    const [w, ana] = await sdkDevice();
    const bo = await w.device(1);
    const shown = ana.s.jobs.get("j");
    await ana.s.jobs.update(shown, WORK);
    await w.settle();
    await bo.s.jobs.update("j", (job) => void Object.assign(job, JOB, { visits: [] }));
    await w.settle();
    await loseNotes(w, ana);
    await ana.sync();
    await ana.s.jobs.update(shown, { ...WORK, title: "Pump" });
    await ana.sync();
    const { title, status, stock, visits } = await w.get(1, "jobs", "j");
    assert.deepEqual([title, status, stock, visits, ana.db.rejected], ["Pump", "open", 10, [], []]);
  });

story("an open form repeats a rejected save after another job is erased", async () => {
  const [w, ana] = await sdkDevice();
  const shown = ana.s.jobs.get("j");
  w.publishRules(1, AT_MOST_A_DAY);
  await ana.s.jobs.update(shown, { ...WORK, hours: 80 });
  await ana.sync();
  LOSSES_OF_NOTES["another job is erased"](w);
  await ana.sync();
  await ana.s.jobs.update(shown, { ...WORK, hours: 8 });
  await ana.sync();
  const { status, stock, visits } = await w.get(1, "jobs", "j");
  assert.deepEqual([status, stock, visits.map(({ who }) => who)], DONE);
});

story("a save that fails inside a transaction writes nothing", async () => {
  const [, ana] = await sdkDevice();
  const shown = copyOf(ana.s.jobs.get("j"));
  await ana.s.jobs.update(shown, { tags: ["a", "b"] });
  await ana.db.transact(SPACE, ({ jobs }) => {
    jobs.update("k", { hours: 2 });
    assert.throws(() => jobs.update(shown, { title: "Pump", tags: ["a", "c"] }), {
      code: "invalid",
    });
  });
  const { title, tags } = ana.s.jobs.get("j");
  assert.deepEqual([title, tags, ana.s.jobs.get("k").hours], ["Valve", ["a", "b"], 2]);
});

story("a form follows its job to another space, although another job has been erased", async () => {
  const [w, ana] = await sdkDevice();
  const shown = ana.s.jobs.get("j");
  const erased = ana.s.jobs.get("k");
  ana.s.jobs.watch({}, () => {});
  await (await w.device(1)).s.jobs.move("j", "south:depot");
  await ana.sync();
  w.cli("erase", "record", SPACE, "jobs", "k", "--version", 1);
  await ana.sync();
  await assert.rejects(ana.s.jobs.update(erased, { title: "Pump" }), { code: "record_missing" });
  const { verdict } = await ana.s.jobs.update(shown, { ...shown, title: "Pump" });
  assert.deepEqual(await verdict, { status: "applied" });
});

story("a form whose job has left can have several edits listed by one save", async () => {
  const [w, ana] = await sdkDevice();
  const shown = copyOf(ana.s.jobs.get("j"));
  await ana.s.jobs.update(shown, { status: "done", stock: 8 });
  await ana.sync();
  await (await w.device(1)).s.jobs.move("j", "south:depot");
  await ana.sync();
  await ana.s.jobs.update(copyOf(shown), { status: "open", stock: 8, title: "Pump" });
  assert.deepEqual(
    ana.db.rejected.map(({ code }) => code),
    ["invalid", "maybe_repeated"],
  );
});

story("a form that was opened in its job's former space has no earlier saves", async () => {
  const [w] = await sdkDevice();
  const south = "south:depot";
  const [ana, bo] = [await w.device(1, [SPACE, south]), await w.device(1, [SPACE, south])];
  await ana.s.jobs.update(ana.s.jobs.get("j"), { stock: 8 });
  await w.settle();
  const shown = ana.s.jobs.get("j");
  await bo.s.jobs.increment("j", "stock", -1);
  await bo.s.jobs.move("j", south);
  LOSSES_OF_NOTES["another job is erased"](w);
  await w.settle();
  const { jobs } = ana.db.space(south);
  await jobs.update(shown, { ...shown, title: "Pump" });
  assert.deepEqual([jobs.get("j").stock, ana.db.rejected], [7, []]);
});
