// Promised (P4): what a version cannot see stays when that version writes, or else somebody is told.
import assert from "node:assert";
import { show, story, World } from "./world.js";

const CHECK = "{text: string}";
const shot = { text: "Seal", photo: "seal.jpg" };

/** Bo has created the jobs "j" and "k". Ana's version shows no photos. */
async function crew(job) {
  const fields = { due: "list", done: "list", valves: "map", steps: "array", parts: "array" };
  const containers = Object.entries(fields).map(
    ([name, type]) => `${name}: {type: ${type}, of: ${CHECK}}`,
  );
  const sections = `{type: array, of: {name: string, checks: {type: array, of: ${CHECK}}}}`;
  const w = await World.start([
    [
      `{create: jobs, fields: {${containers}, sections: ${sections}}}`,
      `{extract: jobs.parts, into: parts, parent: job}`,
    ],
    ["jobs.due", "jobs.valves", "jobs.steps", "jobs.sections.checks", "parts"].map(
      (path) => `{add: ${path}.photo, type: string}`,
    ),
  ]);
  const [ana, bo] = [await w.device(1), await w.device(2)];
  await bo.transact(({ jobs }) => [
    jobs.create({ id: "j", ...job }),
    jobs.create({ id: "k", steps: [] }),
  ]);
  await w.settle();
  return { w, ana, bo };
}

const DRAGS = {
  "another list": [(item) => ({ due: [item] }), (job) => job.done.push(job.due.pop())],
  "another key": [
    (item) => ({ valves: { inlt: item } }),
    (job) => (job.valves = { inlet: job.valves.inlt }),
  ],
  "another key, with a new text": [
    (item) => ({ valves: { inlt: item } }),
    (job) => (job.valves = { inlet: { text: "Seal, shut" } }),
  ],
  "another key, as a changed object": [
    (item) => ({ valves: { inlt: item } }),
    (job) => (job.valves = { inlet: Object.assign(job.valves.inlt, { text: "Shut" }) }),
  ],
  "another field, as a longer copy": [
    (item) => ({ steps: [item] }),
    (job) => Object.assign(job, { steps: [], done: [{ text: "Seal, checked" }] }),
  ],
  "another field, with a new text": [
    (item) => ({ steps: [item] }),
    (job) => job.done.push(Object.assign(job.steps.pop(), { text: "Vent" })),
  ],
  "another array, with a new text": [
    (item) => ({ steps: [item], sections: [{ name: "A", checks: [] }] }),
    (job) => job.sections[0].checks.push(Object.assign(job.steps.pop(), { text: "Vent" })),
  ],
  "another section": [
    (item) => ({
      sections: [
        { name: "A", checks: [item] },
        { name: "B", checks: [] },
      ],
    }),
    ({ sections: [a, b] }) => b.checks.push(a.checks.pop()),
  ],
};
for (const [name, [jobWith, drag]] of Object.entries(DRAGS))
  for (const item of [shot, { text: "Seal" }])
    story(`a drag to ${name} is a conflict only if it loses a photo: ${item.photo}`, async () => {
      const { w, ana, bo } = await crew(jobWith(item));
      await ana.s.jobs.update("j", (job) => void drag(job));
      await w.settle();
      assert.equal(bo.db.conflicts.length, item.photo ? 1 : 0);
      await bo.db.conflicts[0]?.keep("lost");
      await w.settle();
      assert.equal(show(bo.s.jobs.get("j")).includes("seal.jpg"), !!item.photo);
    });

story("an item that an edit adds to one job and then takes from another has moved", async () => {
  const { w, ana, bo } = await crew({ due: [{ id: "c", ...shot }] });
  await ana.transact(({ jobs }) => {
    jobs.update("k", { due: jobs.get("j").due });
    jobs.update("j", { due: [] });
  });
  await w.settle();
  assert.deepEqual(
    ["j", "k"].map((id) => bo.s.jobs.get(id).due),
    [[], [{ id: "c", ...shot }]],
  );
  assert.deepEqual(bo.db.conflicts, []);
});

story("a removal that is undone with a copy keeps the photo", async () => {
  const { w, ana, bo } = await crew({ steps: [shot, { text: "Valve" }] });
  await bo.s.parts.create({ id: "p", job: "j", ...shot });
  await w.settle();
  const [{ steps }, row] = JSON.parse(show([ana.s.jobs.get("j"), ana.s.parts.get("p")]));
  await ana.s.jobs.update("j", { steps: steps.slice(1) });
  await ana.s.jobs.update("j", { steps });
  await ana.s.parts.delete("p");
  await ana.s.parts.create(row);
  await w.settle();
  assert.deepEqual(
    [bo.s.jobs.get("j").steps[0].photo, bo.s.parts.get("p").photo],
    ["seal.jpg", "seal.jpg"],
  );
  assert.deepEqual(bo.db.conflicts, []);
});

const HOLDERS = {
  "an array": (steps) => ({ steps }),
  "a nested array": (checks) => ({ sections: [{ name: "A", checks }] }),
};
for (const [name, jobWith] of Object.entries(HOLDERS))
  for (const item of [shot, { text: "Seal" }, { ...shot, text: "Vent" }])
    story(
      `to empty ${name} and add Seal is one conflict only if a photo goes: ${show(item)}`,
      async () => {
        const { w, ana, bo } = await crew(jobWith([item]));
        await ana.s.jobs.update("j", jobWith([]));
        await ana.sync();
        await ana.launch();
        await ana.s.jobs.update("j", jobWith([{ text: "Seal" }]));
        await w.settle();
        assert.equal(bo.db.conflicts.length, item.photo ? 1 : 0);
        assert.equal(ana.db.conflicts.length, bo.db.conflicts.length);
        await bo.db.conflicts[0]?.keep("lost");
        await w.settle();
        assert.equal(show(bo.s.jobs.get("j")).includes("seal.jpg"), !!item.photo);
      },
    );

const inSections = (a, b) => ({
  sections: [
    { name: "A", checks: a },
    { name: "B", checks: b },
  ],
});
/** Each has the values of a job with some items in one place, and then in another. */
const PASTES = {
  "from an array to a list": [(steps) => ({ steps }), (done) => ({ done })],
  "from a list to itself": [(due) => ({ due }), (due) => ({ due })],
  "from an array to itself": [
    (steps) => ({ steps }),
    (steps) => ({ steps: [...steps, { text: "Vent" }] }),
  ],
  "from a section to an array": [(a) => inSections(a, []), (steps) => ({ steps })],
  "from a section to another": [(a) => inSections(a, []), (b) => inSections([], b)],
};
const BETWEEN = {
  nothing: () => {},
  "a relaunch": (ana) => ana.launch(),
  "a month of work": async (ana, id, t) => {
    for (let i = 0; i < 70; i++)
      await ana.s.jobs.update(id, { valves: { inlet: { text: `${i}`.repeat(2000) } } });
    await ana.sync();
    const later = Date.now() + 30 * 86_400_000;
    t.mock.method(Date, "now", () => later);
  },
};
for (const [name, [from, to]] of Object.entries(PASTES))
  story(`to cut and paste ${name} in two saves is a conflict if a photo goes`, async (t) => {
    const { w, ana, bo } = await crew({});
    const [cut, paste] = [from([]), to([{ text: "Seal" }])];
    const save = (id, values) => ana.s.jobs.update(id, values);
    const stories = Object.entries(BETWEEN).map(([what, happen]) => [
      what,
      async (id) => [await save(id, cut), await happen(ana, id, t), await save(id, paste)],
    ]);
    stories.push([
      "pasted there first",
      async (id) => [await save(`${id}2`, paste), await save(id, cut)],
    ]);
    for (const [how, play] of stories)
      for (const item of [shot, { text: "Seal" }]) {
        const id = `${how} ${item.photo}`;
        await bo.s.jobs.create({ id, ...from([item]) });
        await bo.s.jobs.create({ id: `${id}2`, ...to([]) });
        await save("k", { valves: { last: { text: id } } });
        await w.settle();
        ana.off();
        await play(id);
        t.mock.reset();
        await w.settle();
        const told = [ana, bo].map(({ db }) => db.conflicts.length);
        assert.deepEqual([told, ana.db.rejected], [Array(2).fill(item.photo ? 1 : 0), []], id);
        await bo.db.conflicts[0]?.keep("lost");
        await w.settle();
        assert.equal(show(bo.s.jobs.get(id)).includes('"seal.jpg'), !!item.photo, id);
        for (const { db } of [ana, bo]) for (const each of db.conflicts) await each.dismiss();
      }
  });

story("a check that is cut, and pasted in another job later, can be brought back", async () => {
  const { w, ana, bo } = await crew({ steps: [shot] });
  await ana.s.jobs.update("j", { steps: [] });
  await ana.s.jobs.update("k", { done: [{ text: "Vent" }] });
  await ana.s.jobs.update("k", { steps: [{ text: "Seal" }] });
  await w.settle();
  assert.deepEqual(
    bo.db.conflicts.map(({ id }) => id),
    ["j"],
  );
  await bo.db.conflicts[0].keep("lost");
  await w.settle();
  assert.deepEqual(
    ["j", "k"].map((id) => bo.s.jobs.get(id).steps),
    [[shot], [{ text: "Seal" }]],
  );
  assert.deepEqual(bo.db.conflicts, []);
});

story("an addition does not repeat a removal that is rejected", async () => {
  const { w, ana, bo } = await crew({ steps: [shot] });
  await ana.off().doomed(({ jobs }) => jobs.update("j", { steps: [] }));
  await ana.s.jobs.update("j", (job) => void job.steps.push({ text: "Seal" }));
  await w.settle();
  assert.deepEqual([bo.s.jobs.get("j").steps.length, bo.db.conflicts], [2, []]);
});

for (const photo of ["tank.jpg", null])
  story(`a removal beside an unrelated addition is a conflict if ${photo} goes`, async () => {
    const tank = { text: "Drain tank", photo };
    const { w, ana, bo } = await crew({ steps: [tank], valves: { inlet: tank } });
    const other = { text: "Paint tank" };
    await ana.s.jobs.update("j", { steps: [], done: [other], valves: { bypass: other } });
    await w.settle();
    assert.equal(bo.db.conflicts.length, photo ? 2 : 0);
    for (const conflict of bo.db.conflicts) await conflict.keep("lost");
    await w.settle();
    const { steps, valves } = bo.s.jobs.get("j");
    assert.deepEqual(
      [steps, valves, bo.db.conflicts],
      [photo ? [tank] : [], { ...(photo && { inlet: tank }), bypass: other }, []],
    );
  });

story("a field that only a retired version shows makes no conflict of a removal", async () => {
  const holders = ["array", "list", "map"].map(
    (type) => `${type}: {type: ${type}, of: {text: string, code: string}}`,
  );
  const w = await World.start([
    `{create: jobs, fields: {${holders}}}`,
    ["array", "list", "map"].map((name) => `{remove: jobs.${name}.code}`),
  ]);
  const item = { text: "Seal", code: "S1" };
  for (const id of ["j", "k"]) {
    const set = { array: [item], list: [item], map: { inlet: item } };
    await w.post(1, { op: "create", collection: "jobs", id, set });
  }
  const ana = await w.device(2);
  const conflictsOfEmptying = async (id) => {
    const before = ana.db.conflicts.length;
    await ana.s.jobs.update(id, { array: [], list: [], map: {} });
    await ana.sync();
    return ana.db.conflicts.length - before;
  };
  assert.equal(await conflictsOfEmptying("j"), 3);
  w.cli("migrate", "retire", 1);
  assert.equal(await conflictsOfEmptying("k"), 0);
});

story("a row that is created anew with fewer values has none of its old ones", async () => {
  const { bo } = await crew({});
  await bo.s.parts.create({ id: "p", job: "j", ...shot });
  await bo.s.parts.delete("p");
  await bo.s.parts.create({ id: "p", job: "j", text: "Seal" });
  assert.equal(bo.s.parts.get("p").photo, null);
});

story("clearing one field of an unwrapped item keeps the others", async () => {
  const w = await World.start([
    `{create: jobs, fields: {visits: {type: list, of: {who: string, mins: int}}}}`,
    `{unwrap: jobs.visits, field: who, into: who}`,
  ]);
  const visits = [
    { id: "a", who: "Al", mins: 5 },
    { id: "b", who: "Bo", mins: 6 },
  ];
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { visits } });
  const ana = await w.device(2);
  await ana.s.jobs.update("j", { who: null });
  await ana.sync();
  assert.deepEqual((await w.get(1, "jobs", "j")).visits, [{ ...visits[0], who: null }, visits[1]]);
});

story("a part is not written on the other side of its partition", async () => {
  const w = await World.start([
    `{create: jobs, fields: {kind: string, cost: int}}`,
    [
      `{partition: jobs, into: repairs, where: 'kind == "repair"'}`,
      `{extract: repairs, fields: [cost], into: bills, parent: job}`,
    ],
  ]);
  const { s } = await w.device(2);
  await s.jobs.create({ id: "j", kind: "survey", cost: 80 });
  await assert.rejects(s.bills.delete("j"), { code: "record_missing" });
  await assert.rejects(s.bills.create({ id: "j", cost: 1 }), { code: "record_missing" });
});

story("a row of a plain value can be deleted after an offline upgrade", async () => {
  const w = await World.start([
    `{create: jobs, fields: {crew: {type: array, of: string}}}`,
    `{extract: jobs.crew, into: rows, parent: job}`,
  ]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { crew: ["A", "B"] } });
  const ana = (await w.device(1)).off();
  await ana.s.jobs.update("j", { crew: ["C", "B"] });
  await ana.s.jobs.update("j", { crew: ["C", "B", "A"] });
  await ana.launch(await w.schema(2));
  await ana.s.rows.delete(ana.s.rows.list().find(({ value }) => value === "A").id);
  await ana.sync();
  assert.deepEqual((await w.get(1, "jobs", "j")).crew, ["C", "B"]);
});

story("so can one that was removed and added again", async () => {
  const w = await World.start([
    `{create: jobs, fields: {hazards: {type: array, of: string}}}`,
    `{extract: jobs.hazards, into: hazards, parent: job}`,
  ]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { hazards: ["dog", "gas"] } });
  const ana = (await w.device(1)).off();
  for (const hazards of [["dog"], ["dog", "gas"]]) await ana.s.jobs.update("j", { hazards });
  await ana.launch(await w.schema(2));
  await ana.s.hazards.delete(ana.s.hazards.list().find(({ value }) => value === "gas").id);
  await ana.sync();
  assert.deepEqual([(await w.get(1, "jobs", "j")).hazards, ana.db.conflicts], [["dog"], []]);
});

story("a corrected value's row can be moved and changed after an offline upgrade", async () => {
  const w = await World.start([
    "{create: jobs, fields: {lead: string}}",
    [
      "{wrap: jobs.lead, into: crew}",
      "{extract: jobs.crew, into: crew, parent: job}",
      "{add: crew.role, type: string}",
    ],
  ]);
  const ana = await w.device(1);
  await ana.transact(({ jobs }) =>
    [{ id: "a", lead: "Jon" }, { id: "b" }, { id: "c" }].map((job) => jobs.create(job)),
  );
  await ana.sync();
  await ana.off().s.jobs.update("a", { lead: "John" });
  await ana.launch(await w.schema(2));
  const [{ id }] = ana.s.crew.list();
  for (const change of [{ job: "b" }, { job: "c" }, { role: "welder" }])
    await ana.s.crew.update(id, change);
  await ana.sync();
  const rows = (await w.list(2, "crew")).map(({ job, value, role }) => [job, value, role]);
  assert.deepEqual([rows, ana.db.conflicts], [[["c", "John", "welder"]], []]);
});

story(
  "a value that a program sends back under a wrong lens is right after the amendment",
  async () => {
    const metres = (n) =>
      `{convert: jobs.cm, to: {m: number}, up: "double(cm) / ${n}.0", down: "int(m * ${n}.0)"}`;
    const w = await World.start(["{create: jobs, fields: {title: string, cm: int}}", metres(10)]);
    await w.post(1, { op: "create", collection: "jobs", id: "j", set: { cm: 120 } });
    const { id, ...job } = await w.get(2, "jobs", "j");
    await w.post(2, { op: "update", collection: "jobs", id, set: { ...job, title: "Valve 4" } });
    w.amend(2, metres(100));
    assert.deepEqual(await w.get(1, "jobs", "j"), { id, title: "Valve 4", cm: 120 });
  },
);

story(
  "a row of an array gets its defaults, and a patch leaves the rest of its object",
  async () => {
    const w = await World.start([
      `{create: jobs, fields: {meters: {type: array, of: {place: {type: object, fields: {room: string, floor: int}}}}}}`,
      [
        `{extract: jobs.meters, into: meters, parent: job}`,
        `{add: meters.phases, type: int, default: 1}`,
      ],
    ]);
    const ana = await w.device(2);
    await ana.s.jobs.create({ id: "j" });
    await ana.s.meters.create({ id: "m", job: "j", place: { room: "Cellar", floor: -1 } });
    await ana.s.meters.update("m", { place: { room: "Attic" } });
    await ana.sync();
    assert.deepEqual(await w.get(2, "meters", "m"), {
      id: "m",
      job: "j",
      phases: 1,
      place: { room: "Attic", floor: -1 },
    });
  },
);
