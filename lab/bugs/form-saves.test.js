// Promised (docs/reference/sdk.md): a form's save writes all that its user changed, and undoes no colleague's work in silence.
import assert from "node:assert";
import { checkRules } from "../../js/client/dist/rules/index.js";
import { show, SPACE, story, World } from "./world.js";

const json = (value) => JSON.parse(show(value));
const names = (items) => items.map(({ name }) => name);
const named = (...all) => all.map((name) => ({ name }));

/** Bo has created the jobs "j", "k" and "l". */
async function crew(job) {
  const fields = {
    depth: "int",
    tags: { type: "array", of: "string", merge: "list" },
    marks: { type: "array", of: { name: "string" } },
    steps: {
      type: "list",
      of: { name: "string", checks: { type: "list", of: { name: "string" } } },
    },
    parts: {
      type: "array",
      of: { name: "string", bolts: { type: "array", of: { name: "string" } } },
    },
  };
  const w = await World.start([
    [{ create: "jobs", fields }, `{extract: jobs.parts, into: parts, parent: job}`],
  ]);
  const [ana, bo] = [await w.device(1), await w.device(1)];
  for (const id of ["j", "k", "l"]) await bo.s.jobs.create({ id, ...(id === "j" && job) });
  await bo.s.parts.create({ id: "p", job: "j", name: "Pump", bolts: named("M6") });
  await w.settle();
  return { w, ana, bo };
}

const FAILURES = {
  "an invalid one": (ana, save) =>
    assert.rejects(save(ana.s, { steps: [{ name: "a" }, { name: 5 }] })),
  "a rehearsed one": (ana, save) => checkRules(ana.db, undefined, SPACE, (s) => void save(s)),
  "a rejected one": async (ana, save) => (await ana.doomed(save)).verdict,
};
for (const [name, fail] of Object.entries(FAILURES))
  story(`a save that follows ${name} has its new items`, async () => {
    const { w, ana, bo } = await crew({});
    const shown = ana.s.jobs.get("j");
    await bo.s.jobs.update("j", { depth: 1 });
    await w.settle();
    const save = ({ jobs }, more) =>
      jobs.update(shown, { tags: ["a"], marks: named("a"), steps: named("a"), ...more });
    await fail(ana, save);
    await save(ana.s);
    await w.settle();
    const { tags, marks, steps } = bo.s.jobs.get("j");
    assert.deepEqual([tags, names(marks), names(steps)], [["a"], ["a"], ["a"]]);
  });

for (const saves of [1, 2])
  story(
    `a form that moves an item in ${saves} saves leaves a colleague's change to it`,
    async () => {
      const { w, ana, bo } = await crew({ steps: [{ checks: named("ok") }, {}] });
      let shown = ana.s.jobs.get("j");
      await bo.s.jobs.update("j", (job) => void (job.steps[0].checks[0].name = "UNSAFE"));
      await w.settle();
      const form = json(shown);
      const check = form.steps[0].checks.pop();
      if (saves === 2) await ana.s.jobs.update(shown, (shown = json(form)));
      form.steps[1].checks.push(check);
      await ana.s.jobs.update(shown, form);
      await w.settle();
      assert.deepEqual(
        bo.s.jobs.get("j").steps.map(({ checks }) => names(checks)),
        [[], ["UNSAFE"]],
      );
    },
  );

/** Returns a copy of a record as Ana's form showed it before Bo's change and her relaunch. */
async function restored({ w, ana, bo }, collection, id, change) {
  const shown = json(ana.s[collection].get(id));
  await bo.transact(change);
  await w.settle();
  await ana.launch();
  return shown;
}

story("a restored form of a row leaves a colleague's change to a nested item", async () => {
  const all = await crew({});
  const shown = await restored(all, "parts", "p", ({ parts }) =>
    parts.update("p", (part) => void (part.bolts[0].name = "M8")),
  );
  await all.ana.s.parts.update(shown, { bolts: [...shown.bolts, { name: "M10" }] });
  await all.w.settle();
  assert.deepEqual(names(all.bo.s.parts.get("p").bolts), ["M8", "M10"]);
});

story("a restored form that appends leaves a colleague's order", async () => {
  const all = await crew({ steps: named("a", "b", "c") });
  const shown = await restored(all, "jobs", "j", ({ jobs }) =>
    jobs.update("j", (job) => void job.steps.reverse()),
  );
  await all.ana.s.jobs.update(shown, { steps: [...shown.steps, { name: "d" }] });
  await all.w.settle();
  assert.deepEqual(names(all.bo.s.jobs.get("j").steps), ["c", "b", "a", "d"]);
});

story("a restored form that removes an item which has moved has a conflict", async () => {
  const all = await crew({ steps: named("a") });
  const shown = await restored(all, "jobs", "j", ({ jobs }) => {
    const { steps } = jobs.get("j");
    jobs.update("j", { steps: [] });
    jobs.update("k", { steps });
  });
  await all.ana.s.jobs.update(shown, { steps: [] });
  await all.w.settle();
  assert.notDeepEqual(all.bo.db.conflicts, []);
});

for (const mover of ["office", "program"])
  story(`a program's removal of an item is a conflict if another moved it: ${mover}`, async () => {
    const steps = [{ id: "s", name: "a" }];
    const { w } = await crew({ steps });
    await w.post(
      1,
      { op: "update", collection: "jobs.steps", id: "s", parent: "k" },
      { writer: mover },
    );
    const save = { op: "create", collection: "jobs", id: "j", set: { steps: [] }, base: { steps } };
    const before = (await w.conflicts(1)).length;
    await w.post(1, save, { writer: "program" });
    assert.deepEqual(
      [(await w.conflicts(1)).length > before, (await w.get(1, "jobs", "k")).steps.length],
      mover === "office" ? [true, 0] : [false, 1],
    );
  });

story("a restored form that moves an item which has been removed has a conflict", async () => {
  const all = await crew({ steps: [{ checks: named("a") }, {}] });
  const shown = await restored(all, "jobs", "j", ({ jobs }) =>
    jobs.update("j", (job) => void job.steps[0].checks.pop()),
  );
  const form = json(shown);
  form.steps[1].checks.push(form.steps[0].checks.pop());
  await all.ana.s.jobs.update(shown, form);
  await all.w.settle();
  assert.notDeepEqual(all.bo.db.conflicts, []);
});

story("a form's move of a row that has since moved is a conflict", async () => {
  const { w, ana, bo } = await crew({});
  const shown = ana.s.parts.get("p");
  await bo.s.parts.update("p", { job: "k" });
  await w.settle();
  await ana.s.parts.update(shown, { job: "l" });
  await w.settle();
  assert.equal(bo.s.parts.get("p").job, "k");
  await ana.db.conflicts[0].keep("lost");
  await w.settle();
  assert.equal(bo.s.parts.get("p").job, "l");
});

story("a copy of a job does not take the item that a colleague removed from it", async () => {
  const { w, ana, bo } = await crew({ steps: named("a") });
  const shown = ana.s.jobs.get("j");
  await bo.s.jobs.update("j", { steps: [] });
  await w.settle();
  await ana.s.jobs.create({ ...shown, id: "copy" });
  assert.notEqual(ana.s.jobs.get("copy").steps[0].id, shown.steps[0].id);
});

story("a row's update that fails leaves nothing in its transaction", async () => {
  const { ana } = await crew({});
  await ana.transact(({ parts }) =>
    assert.throws(() => parts.update("p", { job: "none", name: "Valve" })),
  );
  assert.equal(ana.s.parts.get("p").name, "Pump");
});
