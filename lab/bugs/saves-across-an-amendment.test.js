// An amendment changes what a program has read, and moves no position. A value that it only sends back must not be written.
import assert from "node:assert/strict";
import { SPACE, story, World } from "./world.js";

const JOBS = "{create: jobs, fields: {note: string, cm: number}}";
const metres = (by) => `{convert: jobs.cm, to: {m: number}, up: cm / ${by}.0, down: m * ${by}.0}`;
const job = (op, set, base) => ({ op, collection: "jobs", id: "j", set, base });
const save = (w, values, seen, more) =>
  w.post(2, job("update", { note: "Mended", ...values }, more?.base), { seen });
const depth = async (w) => (await w.get(1, "jobs", "j")).cm;

async function start(lens = metres(10)) {
  const w = await World.start([JOBS, lens]);
  await w.post(1, job("create", { cm: 300 }), { writer: "cy" });
  return w;
}

const header = async (w, path) =>
  (await fetch(`${w.url}/v1/spaces/${SPACE}/${path}?version=2`)).headers.get("shapeshift-cursor");

async function lines(w, path, body) {
  const reply = await fetch(
    `${w.url}/v1/${path}`,
    body && { method: "POST", body: JSON.stringify(body) },
  );
  const all = (await reply.text())
    .trim()
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));
  return all.filter(({ cursor }) => cursor);
}

const changes = (w, after = 0) =>
  lines(w, `spaces/${SPACE}/changes?version=2&follow=false&after=${after}`);

const READS = {
  "a record": (w) => header(w, "records/jobs/j"),
  "a page": (w) => header(w, "records/jobs"),
  "a history": (w) => header(w, "records/jobs/j/history"),
  "a change": async (w) => (await changes(w)).at(-1).cursor,
  "an event": async (w) => (await lines(w, "changes", { version: 2, once: true })).at(-1).cursor,
  "the feed of all spaces": async (w) =>
    (await lines(w, "admin/feed", { version: 2, once: true })).at(-1).cursor,
};

for (const [name, read] of Object.entries(READS))
  story(`the cursor of ${name} says whether a figure is sent back or typed`, async () => {
    const w = await start();
    const before = await read(w);
    w.amend(2, metres(100));
    const after = await read(w);
    assert.equal((await save(w, { m: 30 }, before)).status, "applied");
    assert.deepEqual(await w.get(1, "jobs", "j"), { id: "j", note: "Mended", cm: 300 });
    await save(w, { m: 30 }, after);
    assert.equal(await depth(w), 3000);
  });

story("so it does across two amendments, of which one comes with a rollback", async () => {
  const w = await start();
  const first = await READS["a record"](w);
  w.amend(2, metres(1000));
  const second = await READS["a record"](w);
  w.cli("migrate", "rollback", 2, "--amend", w.write(2, metres(100)));
  await save(w, { m: 30 }, first);
  await save(w, { m: 0.3 }, second);
  assert.equal(await depth(w), 300);
  await save(w, { m: 31 }, first);
  assert.equal(await depth(w), 3100);
});

story("a wrong figure that is sent back does not replace a colleague's", async () => {
  const w = await start();
  const seen = await READS["a record"](w);
  w.amend(2, metres(100));
  await w.post(2, job("update", { m: 4 }), { writer: "bo" });
  await save(w, { m: 30 }, seen);
  assert.equal(await depth(w), 400);
});

story("nor does one that a wrong formula gave stop following the right one", async () => {
  const formula = (by) => `{add: jobs.m, type: number, from: cm / ${by}.0}`;
  const w = await start(formula(10));
  const seen = await READS["a record"](w);
  w.amend(2, formula(100));
  await save(w, { cm: 300, m: 30 }, seen);
  assert.equal((await w.get(2, "jobs", "j")).m, 3);
});

for (const [name, shorten] of Object.entries({
  "a cursor of release 0.3": (cursor) => cursor.replace(/\.r\w+$/, ""),
  "a cursor of release 0.1": (cursor) => cursor.replace(/\.r\w+$/, ".r3"),
  "a bare position": (cursor) => parseInt(cursor),
}))
  story(`a save with ${name} is refused and kept, only if its lenses matter`, async () => {
    const w = await start();
    const read = async () => shorten(await READS["a record"](w));
    const seen = await read();
    assert.equal((await save(w, { m: 30 }, seen)).status, "applied");
    w.amend(2, metres(100));

    const { code, reason } = await save(w, { m: 30 }, seen);
    assert.deepEqual([code, await depth(w)], ["invalid", 300]);
    assert.match(reason, /read the record again/);
    assert.equal((await w.http("rejections")).rejections[0].ops[0].set.m, 30);

    await save(w, { m: 30, note: "Based" }, seen, { base: { m: 30 } });
    assert.deepEqual(await w.get(1, "jobs", "j"), { id: "j", note: "Based", cm: 300 });
    await save(w, { m: 30 }, await read());
    assert.equal(await depth(w), 3000);
    await save(w, { m: 5 }, seen);
    assert.equal(await depth(w), 500);
  });

story("a reader of changes is told to read again before its cursor has new lenses", async () => {
  const w = await start();
  const first = await READS["a page"](w);
  w.amend(2, metres(100));
  for (const note of ["Dry", "Wet"]) await w.post(1, job("update", { note }));
  const [told, next] = await changes(w, first);
  assert.deepEqual([told.stale, next.stale], [[{ collection: "jobs" }], undefined]);
  assert.equal((await changes(w, told.cursor))[0].stale, undefined);
});

story("a reader of changes is told to read again although no edit follows", async () => {
  const w = await start();
  const first = await READS["a page"](w);
  w.amend(2, metres(100));
  const [told] = await changes(w, first);
  assert.deepEqual([told.ops, told.stale], [[], [{ collection: "jobs" }]]);
  assert.deepEqual(await changes(w, told.cursor), []);
});

story(
  "with no cursor and no base a figure is written, with a conflict that keeps the former one",
  async () => {
    const w = await start();
    w.amend(2, metres(100));
    await save(w, { m: 30 });
    const [{ lost }] = await w.conflicts(2);
    assert.deepEqual([await depth(w), lost.set.m], [3000, 3]);
  },
);

const pits = (by) =>
  `{convert: jobs.pits, from: [cm], to: {m: number}, up: {m: cm / ${by}.0}, down: {cm: m * ${by}.0}}`;
for (const [kind, collection, later] of [
  ["list", "jobs.pits", "{add: jobs.title, type: string}"],
  ["array", "pits", "{extract: jobs.pits, into: pits, parent: job}"],
])
  story(`a figure that is sent back in one item of a job's ${kind} stays`, async () => {
    const fields = `{pits: {type: ${kind}, of: {name: string, cm: number}}}`;
    const w = await World.start([`{create: jobs, fields: ${fields}}`, pits(10), later]);
    await w.post(1, job("create", { pits: [{ name: "a", cm: 300 }] }), { writer: "cy" });
    const reply = await fetch(`${w.url}/v1/spaces/${SPACE}/records/${collection}?version=3`);
    const [{ id, m }] = (await reply.json()).records;
    w.amend(2, pits(100));
    const seen = reply.headers.get("shapeshift-cursor");
    await w.post(3, { op: "update", collection, id, set: { name: "north", m } }, { seen });
    const [{ name, cm }] = (await w.get(1, "jobs", "j")).pits;
    assert.deepEqual([m, name, cm], [30, "north", 300]);
    await w.post(3, { op: "update", collection, id, set: { name: "north", m: 31 } }, { seen });
    assert.equal((await w.get(1, "jobs", "j")).pits[0].cm, 3100);
  });

const PIT_LENSES = {
  figures: ["cm: number", [200, 2000].map((cm) => ({ cm })), (isRight) => pits(isRight ? 100 : 10)],
  ticks: [
    "open: bool",
    [{ open: true }, { open: false }],
    (isRight) =>
      `{convert: jobs.pits, from: [open], to: {done: bool}, up: {done: "open != ${isRight}"}, down: {open: "done != ${isRight}"}}`,
  ],
  times: [
    "due: timestamp",
    [{ due: "2027-03-01T10:00:00Z" }],
    (isRight, by = `duration('${isRight ? 1 : 2}h')`) =>
      `{convert: jobs.pits, from: [due], to: {at: timestamp}, up: {at: "due + ${by}"}, down: {due: "at - ${by}"}}`,
  ],
};

/** Reads a job with two lenses, and returns a function that saves either read with the cursor that release 0.3 gave for both. */
async function startWithPits(kind, [field, items, lens]) {
  const fields = `{pits: {type: ${kind}, of: {name: string, ${field}}}}`;
  const w = await World.start([`{create: jobs, fields: ${fields}}`, lens(false)]);
  await w.post(1, job("create", { pits: items }), { writer: "cy" });
  const seen = (await READS["a record"](w)).replace(/\.r\w+$/, "");
  const before = await w.get(2, "jobs", "j");
  w.amend(2, lens(true));
  const savePits = ({ pits }) => w.post(2, job("create", { pits }), { seen });
  return { w, before, after: await w.get(2, "jobs", "j"), savePits };
}

for (const kind of ["list", "array"]) {
  story(`a whole ${kind} with a cursor of release 0.3 is saved if it was read right`, async () => {
    const { w, after, savePits } = await startWithPits(kind, PIT_LENSES.times);
    after.pits[0].name = "north";
    assert.equal((await savePits(after)).status, "applied");
    after.pits[0].at = "2027-03-01T15:00:00.000Z";
    assert.equal((await savePits(after)).status, "applied");
    const [{ name, due }] = (await w.get(1, "jobs", "j")).pits;
    assert.deepEqual([name, new Date(due).getUTCHours()], ["north", 14]);
  });

  for (const [values, lenses] of Object.entries(PIT_LENSES))
    story(`a whole ${kind} with such a cursor is refused if it has wrong ${values}`, async () => {
      const { w, before, after, savePits } = await startWithPits(kind, lenses);
      assert.match((await savePits(before)).reason, /read the record again/);
      assert.deepEqual(await w.get(2, "jobs", "j"), after);
    });
}

story("so is one whose right figure may have been typed over a colleague's", async () => {
  const [field, , lens] = PIT_LENSES.figures;
  const { w, after, savePits } = await startWithPits("array", [field, [{ cm: 200 }], lens]);
  const base = await w.get(1, "jobs", "j");
  await w.post(1, job("update", { pits: [{ cm: 555 }] }, { pits: base.pits }), { writer: "bo" });
  assert.match((await savePits(after)).reason, /read the record again/);
});
