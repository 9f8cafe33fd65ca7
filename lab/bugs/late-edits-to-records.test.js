// Edits that are late because they were held, rejected or lost in a restore, and creates of an id that has been used.
// The numbers are those of journal/known-issues-of-0.1.md.
import assert from "node:assert/strict";
import { SPACE, story, World } from "./world.js";

const OTHER = "g:other";
const JOBS = `{create: jobs, fields: {title: string, kind: string, size: int,
    notes: {type: string, merge: text}, tags: {type: array, of: string, merge: set}}}`;
const job = (op, id, set = {}) => ({ op, collection: "jobs", id, set });
const move = (w, space, to, id = "j") =>
  w.http(`records/jobs/${id}/move?version=1`, { to }, { space });
const moved = (w) => w.http("records/jobs/j?version=1", undefined, { space: OTHER });
const conflictsThere = async (w) =>
  (await w.http("conflicts?version=1", undefined, { space: OTHER })).conflicts;
const codes = ({ db }) => db.rejected.map(({ code }) => code);
const HOLDS_SIZE_0 = {
  name: "broken",
  collection: "jobs",
  on: "update",
  allow: "100 / after.size > 0",
};

story("2: a save of an item stands over its writer's held edit to the array", async () => {
  const w = await World.start(
    [
      `{create: jobs, fields: {size: int, parts: {type: array, of: {sku: string, note: string}}}}`,
      `{extract: jobs.parts, into: parts, parent: job}`,
    ],
    { auth: true },
  );
  const as = { writer: "ana", token: w.token("ana", "--write", SPACE) };
  const seal = (note) => ({ parts: [{ sku: "seal", note }] });
  await w.post(1, job("create", "j", { size: 1, ...seal("Worn") }));
  w.publishRules(1, HOLDS_SIZE_0);
  const held = { ...job("update", "j", { size: 0, ...seal("Bent") }), base: seal("Worn") };
  assert.equal((await w.post(1, held, as)).code, "rule_undecided");
  const [{ id }] = await w.list(2, "parts");
  await w.post(
    2,
    { op: "update", collection: "parts", id, set: { sku: "seal", note: "Worn" } },
    as,
  );
  w.publishRules(1);
  await w.until(async () => (await w.get(1, "jobs", "j")).size === 0);
  assert.equal((await w.get(2, "parts", id)).note, "Worn");
});

story(
  "6, 12, 46: two creates of one id that meet after restores are one record, and both are told",
  async () => {
    const w = await World.start([JOBS]);
    w.backup();
    const ana = await w.device(1);
    await ana.s.jobs.create({ id: "j", title: "First" });
    await ana.sync();
    await move(w, SPACE, OTHER);
    const bo = (await w.device(1)).off();
    await bo.s.jobs.create({ id: "j", title: "Second" });
    for (const backsUp of [false, true, false]) {
      await w.restore();
      await ana.sync();
      if (backsUp) w.backup();
    }
    await w.settle();
    for (const { db } of [ana, bo])
      assert.deepEqual(
        db.conflicts.map(({ lost, won }) => [lost.value, won.value]),
        [["First", "Second"]],
      );
  },
);

story("14: erasures keep a malformed edit to an item that was given on", async () => {
  const w = await World.start([
    `{create: jobs, fields: {photos: {type: array, of: {id: string, caption: string}}}}`,
    `{extract: jobs.photos, into: photos, parent: job}`,
  ]);
  const photo = (set) => ({ op: "update", collection: "photos", id: "p", set });
  const withPhoto = (id) => job("create", id, { photos: [{ id: "p" }] });
  const there = { space: OTHER, writer: "there" };
  await w.post(1, [withPhoto("first"), job("create", "j")]);
  await w.post(1, job("create", "third"), there);
  assert.equal((await w.post(2, photo({ caption: "Work on p", unknown: 1 }))).code, "invalid");
  await w.post(2, photo({ job: "j" }));
  await move(w, SPACE, OTHER);
  assert.equal((await w.post(2, photo({ job: "third" }), there)).status, "applied");
  await w.post(1, withPhoto("other"));
  await w.http("records/jobs/other/erase?version=1", {});
  await w.http("records/jobs/j/erase?version=1", {}, there);
  assert.deepEqual([await w.get(1, "jobs", "other"), await moved(w)], [undefined, undefined]);
  assert.match(JSON.stringify(await w.http("rejections")), /Work on p/);
});

story(
  "16: cents over a sum with fractions read as typed, on a pending edit and across zero",
  async () => {
    const w = await World.start([`{create: jobs, fields: {cost: {type: number, merge: sum}}}`]);
    const cents = `{convert: jobs.cost, to: {cents: int}, up: "int(cost * 100.0)", down: "double(cents) / 100.0"}`;
    w.cli("migrate", "publish", "--allow-loss", w.write(2, cents));
    await w.post(1, job("create", "j", { cost: 267.35 }));
    const ana = await w.device(2);
    for (const figures of [[26800, 26829], [-29], [57, 58], [-26735, 113], [1]]) {
      ana.off();
      for (const cents of figures) await ana.s.jobs.update("j", { cents });
      await ana.sync();
      assert.deepEqual(
        [(await w.get(2, "jobs", "j")).cents, ana.db.conflicts],
        [figures.at(-1), []],
      );
    }
  },
);

story(
  "18: a retried word keeps its place, or is a conflict, if another has been moved past it",
  async () => {
    for (const saves of [
      ["very seal", "very the seal"],
      ["the very", "the seal very"],
      ["very the seal"],
      ["the seal very"],
    ]) {
      const w = await World.start([JOBS]);
      await w.post(1, job("create", "j", { notes: "the seal" }));
      const ana = (await w.device(1)).off();
      await ana.doomed(({ jobs }) => jobs.update("j", { notes: "the very seal" }));
      for (const notes of saves) await ana.s.jobs.update("j", { notes });
      await ana.sync();
      await w.post(1, job("create", "missing"));
      await ana.db.rejected[0].retry();
      await ana.sync();
      const offered = [...new Set(ana.db.conflicts.map(({ lost }) => lost.set.notes))];
      assert.deepEqual(
        offered.length ? offered : [ana.s.jobs.get("j").notes],
        [saves.at(-1)],
        `${saves}`,
      );
    }
  },
);

story(
  "20: a correction that follows its record tells whoever wrote the rejected value",
  async () => {
    const w = await World.start([
      `{create: jobs, fields: {first: string, rest: string}}`,
      `{merge: jobs, from: [first, rest], into: whole, separator: " "}`,
    ]);
    await w.post(1, job("create", "j", { first: "Ada", rest: "Byron" }));
    const ana = (await w.device(1)).off();
    await ana.doomed(({ jobs }) => jobs.update("j", { first: "Anne" }));
    await ana.s.jobs.update("j", { first: "Augusta" });
    const bo = await w.device(2, [SPACE, OTHER]);
    await bo.s.jobs.update("j", { whole: "Anne King" });
    await bo.sync();
    await move(w, SPACE, OTHER);
    await w.settle();
    assert.deepEqual(await moved(w), { id: "j", first: "Augusta", rest: "King" });
    assert.deepEqual(
      bo.db.conflicts.map(({ outcome }) => outcome),
      ["lost"],
    );
  },
);

story(
  "23, 32, 62: creates of ids that had left change nothing once those are back, and are kept",
  async () => {
    const w = await World.start([
      [
        JOBS,
        `{create: readings, fields: {job: {type: ref, to: jobs, on_delete: cascade}, value: int}}`,
      ],
    ]);
    const ana = await w.device(1);
    const create = async (n) => {
      await ana.s.jobs.create({ id: "j", size: n });
      await ana.s.jobs.update("j", { title: `${n}` });
      await ana.s.readings.create({ id: "r", job: "j", value: n });
    };
    await create(1);
    await ana.sync();
    await move(w, SPACE, OTHER);
    await ana.sync();
    ana.off();
    await create(2);
    await move(w, OTHER, SPACE);
    await ana.sync();
    const { size, title } = await w.get(1, "jobs", "j");
    assert.deepEqual([size, title, (await w.get(1, "readings", "r")).value], [1, "1", 1]);
    assert.deepEqual([codes(ana)[0], codes(ana).length, ana.db.conflicts], ["id_taken", 3, []]);
  },
);

story("30: lost additions that return after their removal overwrite nobody", async () => {
  const w = await World.start([JOBS]);
  await w.post(1, job("create", "j", { tags: ["old"], notes: "old" }));
  w.backup();
  const [ana, bo] = [await w.device(1), await w.device(1)];
  const add = async (device, word) => {
    const { tags, notes } = device.s.jobs.get("j");
    await device.s.jobs.update("j", { tags: [...tags, word], notes: `${notes} ${word}` });
    await device.sync();
  };
  for (const word of ["x", "y"]) await add(ana, word);
  await bo.sync();
  await bo.s.jobs.update("j", { tags: ["old"], notes: "old" });
  await bo.sync();
  ana.off();
  await w.restore();
  await bo.sync();
  for (const word of "ABCDE") await add(await w.device(1), word);
  await w.settle();
  const { tags, notes } = await w.get(1, "jobs", "j");
  assert.deepEqual([tags.join(" "), notes], ["old A B C D E", "old A B C D E"]);
});

story("40: an entity is deleted among 64,000 records that could refer to it", async () => {
  const w = await World.start([
    `{create: jobs, fields: {customer: string}}`,
    `{extract: jobs, key: customer, into: customers, reference: customer_id}`,
  ]);
  await w.post(1, job("create", "j", { customer: "Wile" }));
  const ana = (await w.device(2)).off();
  await ana.s.customers.delete(ana.s.customers.list()[0].id);
  for (let n = 0; n < 16; n++)
    await w.post(
      1,
      Array.from({ length: 4000 }, (_, i) => job("create", `${n}-${i}`, { customer: "Acme" })),
    );
  await ana.sync();
  assert.deepEqual([codes(ana), ana.s.customers.count()], [[], 1]);
});

story(
  "47: a retry on top of a dismissed create shows on a job that is made anew, and is then rejected and kept",
  async () => {
    const w = await World.start([JOBS], { auth: true });
    const ana = await w.device(1, [SPACE], w.token("ana", "--read", SPACE, "--write", "h:*"));
    await ana.off().s.jobs.create({ id: "j" });
    await ana.s.jobs.update("j", { title: "Ana's" });
    await ana.sync();
    assert.deepEqual(codes(ana), ["forbidden", "forbidden"]);
    await ana.off().db.rejected[0].dismiss();
    await ana.s.jobs.create({ id: "j", size: 1 });
    await ana.db.rejected[0].retry();
    assert.equal(ana.s.jobs.get("j").title, "Ana's");
    ana.options.token = w.token("ana", "--write", SPACE);
    await ana.launch();
    await ana.sync();
    assert.deepEqual([codes(ana), ana.s.jobs.get("j").title], [["record_missing"], null]);
  },
);

story(
  "48: a change on top of a rejected create neither shows on nor reaches a job that has moved in",
  async () => {
    const w = await World.start([JOBS]);
    const ana = (await w.device(1)).off();
    const { verdict } = await ana.s.jobs.create({ id: "j" });
    await ana.block();
    await ana.s.jobs.update("j", { title: "Ana's" });
    await w.post(1, job("create", "j", { title: "Bo's" }), { space: OTHER, writer: "bo" });
    await move(w, OTHER, SPACE);
    await ana.catchUp();
    await verdict;
    assert.equal(ana.s.jobs.get("j").title, "Bo's");
    await ana.unblock();
    await ana.sync();
    assert.deepEqual([ana.s.jobs.get("j").title, codes(ana).length], ["Bo's", 2]);
  },
);

story("49: a pending create does not show on a lost record across a partition", async () => {
  const w = await World.start([JOBS, `{partition: jobs, into: alarms, where: 'kind == "alarm"'}`]);
  w.backup();
  const ana = (await w.device(2)).off();
  await ana.block();
  await ana.s.jobs.create({ id: "j", kind: "tag" });
  await w.post(1, job("create", "j", { kind: "alarm", title: "Bo's" }));
  await ana.catchUp();
  ana.off();
  await w.restore();
  const titles = new Set();
  ana.s.jobs.watchOne("j", (record) => record && titles.add(record.title));
  await ana.sync();
  assert.deepEqual([...titles], [null]);
});

story("50, 51: pending edits show after a restore as they are then decided", async () => {
  const w = await World.start([JOBS]);
  w.backup();
  const cy = await w.device(1);
  await cy.s.jobs.create({ id: "j", size: 1 });
  await cy.sync().then(() => cy.off());
  await w.post(1, job("create", "k"));
  await move(w, SPACE, OTHER, "k");
  const ana = (await w.device(1, [SPACE, OTHER])).off();
  await ana.block();
  await ana.s.jobs.update("j", { title: "Pump" });
  await ana.s.jobs.create({ id: "k", title: "Valve" });
  await w.restore();
  await ana.block();
  await cy.sync();
  await w.post(1, job("create", "k", { size: 1 }), { writer: "bo" });
  await move(w, SPACE, OTHER);
  await ana.catchUp();
  const shown = () => [ana.db.space(OTHER).jobs.get("j"), ana.s.jobs.get("k")];
  await w.until(() => shown()[0]);
  const pending = shown();
  await ana.unblock();
  await ana.sync();
  assert.deepEqual(pending, shown());
  assert.deepEqual(
    pending.map(({ title, size }) => [title, size]),
    [
      ["Pump", 1],
      ["Valve", 1],
    ],
  );
});

story("67: a held word that merges rightly after a move is no conflict", async () => {
  const w = await World.start([JOBS], { auth: true });
  await w.post(1, job("create", "j", { size: 1, notes: "valve on main" }));
  w.publishRules(1, HOLDS_SIZE_0);
  const ana = (await w.device(1, [SPACE], w.token("ana", "--write", SPACE))).off();
  await ana.s.jobs.update("j", { size: 0, notes: "valve in main" });
  await ana.s.jobs.update("j", { notes: "valve in spare" });
  await move(w, SPACE, OTHER);
  await ana.sync();
  assert.deepEqual(codes(ana), ["rule_undecided"]);
  w.publishRules(1);
  await w.until(async () => (await moved(w)).size === 0);
  assert.deepEqual([(await moved(w)).notes, await conflictsThere(w)], ["valve in spare", []]);
});

story("a history in pages has its conflict once", async () => {
  const w = await World.start([JOBS]);
  await w.post(1, job("create", "j", { title: "Pump" }));
  await w.post(1, job("update", "j", { title: "Valve" }), { writer: "bo" });
  for (const size of [1, 2, 3])
    await w.post(1, [job("update", "j", { size }), job("delete", "missing")]);
  let count = 0;
  for (let after = ""; after !== null;) {
    const page = await w.http(`records/jobs/j/history?version=1&limit=1&after=${after}`);
    [count, after] = [count + page.conflicts.length, page.next];
  }
  assert.equal(count, 1);
});

story(
  "an erasure that names a space which a late child has skipped does not pretend to succeed",
  async () => {
    const w = await World.start([
      `{create: jobs, fields: {steps: {type: list, of: {label: string}}}}`,
    ]);
    await w.post(1, job("create", "j"));
    await move(w, SPACE, "g:between");
    await move(w, "g:between", OTHER);
    await w.post(1, { op: "create", collection: "jobs.steps", id: "s", parent: "j" });
    const erase = (space) => w.http("records/jobs.steps/s/erase?version=1", {}, { space });
    assert.deepEqual([await erase("g:between"), (await moved(w)).steps.length], [undefined, 1]);
    await erase(SPACE);
    assert.deepEqual((await moved(w)).steps, []);
  },
);

story(
  "a rejected late create gives its author no way to a child of the new space that takes that id",
  async () => {
    const w = await World.start(
      [`{create: jobs, fields: {title: string, steps: {type: list, of: {label: string}}}}`],
      { auth: true },
    );
    const mallory = { writer: "mallory", token: w.token("mallory", "--write", SPACE) };
    const cleo = { writer: "cleo", space: OTHER };
    const step = (op, id, parent, label) => ({
      op,
      collection: "jobs.steps",
      id,
      parent,
      ...(label && { set: { label } }),
    });
    await w.post(1, job("create", "j"), mallory);
    await move(w, SPACE, OTHER);
    await w.post(1, [job("create", "theirs"), step("create", "8", "theirs", "Cleo's")], cleo);
    assert.equal(
      (await w.post(1, [step("create", "9", "j"), step("create", "8", "j")], mallory)).code,
      "id_taken",
    );
    assert.equal(
      (await w.post(1, step("create", "9", "theirs", "Cleo's"), cleo)).status,
      "applied",
    );
    for (const op of [
      step("create", "9", "j", "Mine"),
      step("update", "9", undefined, "Mine"),
      step("update", "9", "j"),
      step("delete", "9"),
    ])
      for (const ops of [[op], [job("update", "j", { title: "Pump" }), op]])
        assert.equal((await w.post(1, ops, mallory)).status, "rejected", JSON.stringify(ops));
    const { steps } = await w.http("records/jobs/theirs?version=1", undefined, cleo);
    assert.deepEqual(
      steps.map(({ label }) => label),
      ["Cleo's", "Cleo's"],
    );
  },
);
