// A late edit reaches the item that its author meant, however alike the others are and however busy its array has been.
// The numbers are those of journal/known-issues-of-0.1.md.
import assert from "node:assert/strict";
import { SPACE, story, World } from "./world.js";

const JOBS = `{create: jobs, fields: {title: string, parts: {type: array, of: {sku: string, bin: string, qty: int}}}}`;
const extract = (key) =>
  `{extract: jobs.parts, into: parts, parent: job${key ? ", key: sku" : ""}}`;
const convert = (factor) =>
  `{convert: parts, from: [qty], to: {tenths: int}, up: "qty * ${factor}", down: "tenths / ${factor}"}`;
const part = (sku) => ({ sku: `${sku}`, bin: "A", qty: 1 });
const count = (n) => Array.from({ length: n }, (_, i) => `${i}`);

/** Job a has these parts, and b and c have none. Returns the world, and an offline device of each version. */
async function start(skus, versions, { key, later = [] } = {}) {
  const w = await World.start([JOBS, extract(key), ...later]);
  const create = (id, parts) => ({ op: "create", collection: "jobs", id, set: { parts } });
  await w.post(1, [create("a", skus.map(part)), create("b", []), create("c", [])]);
  const devices = [];
  for (const version of versions) devices.push((await w.device(version)).off());
  return [w, ...devices];
}

// Each of these writes a row if the app has rows, and otherwise saves a copy of job a's array.
const idOf = ({ s }, sku) => s.parts.list({ where: { sku } })[0].id;
const save = ({ s }, edit) => s.jobs.update("a", { parts: edit(s.jobs.get("a").parts) });
const add = (d, sku) =>
  d.s.parts ? d.s.parts.create({ job: "a", ...part(sku) }) : save(d, (all) => [...all, part(sku)]);
const remove = (d, sku) =>
  d.s.parts ? d.s.parts.delete(idOf(d, sku)) : save(d, (all) => all.filter((p) => p.sku !== sku));
const change = (d, sku, set) =>
  d.s.parts
    ? d.s.parts.update(idOf(d, sku), set)
    : save(d, (all) => all.map((p) => (p.sku === sku ? { ...p, ...set } : p)));

const partsOf = async (w) =>
  (await w.list(1, "jobs")).flatMap(({ id, parts }) =>
    (parts ?? []).map(({ sku, bin, qty }) => `${id}: ${sku} ${bin} ${qty}`),
  );
const outcomes = (...devices) => devices.map(({ db }) => db.conflicts.map((c) => c.outcome).join());

for (const versions of [
  [1, 2],
  [2, 1],
]) {
  story(
    `7, 9: version ${versions[1]}'s change to a removed item reaches neither of its replacements`,
    async () => {
      const [w, bo, ana] = await start(["x", "y"], versions);
      await remove(bo, "x");
      for (const sku of ["x2", "x3"]) await add(bo, sku);
      await change(ana, "x", { qty: 5 });
      await w.settle();
      assert.deepEqual(await partsOf(w), ["a: y A 1", "a: x2 A 1", "a: x3 A 1"]);
      assert.deepEqual(outcomes(bo, ana), ["won", "lost"]);
    },
  );

  story(
    `7: version ${versions[1]}'s change spares a new item that is just as its own was`,
    async () => {
      const [w, bo, ana] = await start(["x"], versions);
      await change(bo, "x", { bin: "B" });
      await add(bo, "x");
      await change(ana, "x", { qty: 5 });
      await w.settle();
      assert.deepEqual(await partsOf(w), ["a: x B 5", "a: x A 1"]);
    },
  );

  story(`8, 9: version ${versions[1]} removes a wholly changed item, with a conflict`, async () => {
    const [w, bo, ana] = await start(["x", "y"], versions);
    await change(bo, "x", { bin: "B", qty: 2 });
    await change(bo, "x", { sku: "other" });
    await add(bo, "z");
    await remove(bo, "y");
    await remove(ana, "x");
    await w.settle();
    assert.deepEqual(await partsOf(w), ["a: z A 1"]);
    assert.match(outcomes(bo)[0], /lost/);
  });
}

story("17: a change on top of a rejected addition reaches no replacement", async () => {
  const [w, bo, ana] = await start(["x", "y"], [2, 1]);
  await add(bo, "w");
  await remove(bo, "x");
  await ana.doomed((s) => add({ s }, "z"));
  await change(ana, "x", { qty: 5 });
  await w.settle();
  assert.deepEqual(await partsOf(w), ["a: y A 1", "a: w A 1"]);
  assert.deepEqual([outcomes(ana), ana.db.rejected.length], [["lost"], 1]);
});

story("19: an item that is added again fills no cleared field in silence", async () => {
  const [w, bo, ...others] = await start(["seal"], [1, 1, 1, 1, 1, 1, 1], { key: true });
  const ana = others.pop();
  await ana.doomed((s) => remove({ s }, "seal"));
  await save(ana, () => [{ ...part("seal"), qty: 3 }]);
  await change(bo, "seal", { qty: null });
  for (const [i, other] of others.entries()) await add(other, i);
  await w.settle();
  const seals = (await partsOf(w)).filter((text) => text.includes("seal"));
  assert.deepEqual([seals, outcomes(bo)], [["a: seal A 3"], ["lost"]]);
});

story("24: two late edits bring back a removed item once", async () => {
  const [w, bo, cy, ana] = await start(["x"], [2, 1, 2], { key: true });
  await bo.s.parts.create({ job: "c", ...part("x"), bin: "C" });
  const [{ id }] = ana.s.parts.list();
  for (const job of ["b", "a"]) await bo.s.parts.update(id, { job });
  await bo.s.parts.delete(id);
  await change(cy, "x", { qty: 7 });
  await change(ana, "x", { job: "b" });
  await w.settle();
  assert.deepEqual(await partsOf(w), ["c: x C 1"]);
  for (const device of [cy.off(), ana.off()]) await device.db.conflicts[0].keep("lost");
  await w.settle();
  assert.deepEqual(await partsOf(w), ["b: x A 7", "c: x C 1"]);
});

story("24: late changes to two removed items with one key stay apart", async () => {
  const [w, bo, cy] = await start(["x"], [2, 1], { key: true });
  await cy.s.jobs.update("b", { parts: [{ ...part("x"), bin: "B" }] });
  await w.settle();
  cy.off();
  await bo.s.parts.delete(bo.s.parts.list({ where: { job: "a" } })[0].id);
  await change(bo, "x", { job: "a" });
  await remove(bo, "x");
  for (const [id, qty] of Object.entries({ a: 6, b: 7 }))
    await cy.s.jobs.update(id, ({ parts }) => void (parts[0].qty = qty));
  await w.settle();
  assert.equal(cy.db.conflicts.length, 2);
  for (let round = 0; round < 2; round++) {
    for (const conflict of cy.db.conflicts) await conflict.keep("lost");
    await w.settle();
  }
  assert.deepEqual((await partsOf(w)).sort(), ["a: x A 6", "a: x B 7"]);
});

story(
  "25, 26: an amendment repairs items that have moved, or come back to an emptied array",
  async () => {
    const [w, bo, ana] = await start(count(300), [3, 3], { later: [convert(1)] });
    await change(bo, "299", { job: "c" });
    await w.settle();
    ana.off();
    await bo.s.parts.create({ job: "b", sku: "his", tenths: 10 });
    await remove(bo, "299");
    for (const sku of count(40)) await change(ana, sku, { job: "b" });
    await change(ana, "0", { job: "a" });
    await change(ana, "299", { bin: "B" });
    await w.settle();
    await ana.db.conflicts[0].keep("lost");
    await ana.sync();
    w.amend(3, convert(10));
    const lengths = (await w.list(3, "parts")).map(({ tenths }) => tenths);
    assert.deepEqual(lengths, Array(301).fill(10));
  },
);

story(
  "28: an item comes back with a colleague's change that a rejected edit had made too",
  async () => {
    const [w, bo, ana] = await start(["saw"], [1, 1], { key: true });
    await ana.block();
    await ana.doomed((s) => change({ s }, "saw", { qty: 7 }));
    await change(bo, "saw", { qty: 7 });
    await bo.sync();
    await ana.catchUp();
    ana.off();
    await remove(bo, "saw");
    await change(ana, "saw", { bin: "B" });
    await ana.unblock();
    await w.settle();
    await ana.db.conflicts[0].keep("lost");
    await ana.sync();
    assert.deepEqual(await partsOf(w), ["a: saw B 7"]);
  },
);

story(
  "38, 65, 73, 75: in a large and busy array, only the writes that clash conflict",
  async () => {
    const [w, ana, bo, cy, di] = await start(count(400), [1, 2, 1, 2]);
    await change(ana, "0", { qty: 2 });
    await change(bo, "399", { job: "b" });
    for (let n = 10; n < 210; n++) await change(n % 2 ? bo : cy, `${n}`, { qty: 9 });
    await change(di, "0", { qty: 3 });
    await change(di, "1", { job: "c" });
    await w.settle();
    const parts = await partsOf(w);
    assert.deepEqual([parts[0], ...parts.slice(-2)], ["a: 0 A 3", "b: 399 A 1", "c: 1 A 1"]);
    assert.deepEqual(outcomes(ana, bo, cy, di), ["lost", "", "", "won"]);
    const changes = await fetch(`${w.url}/v1/spaces/${SPACE}/changes?version=2&follow=false`);
    assert.equal((await changes.text()).trim().split("\n").length, 205);
  },
);

story("56, 69: fifty moves into a converted array hold no edit, and hide no loser", async () => {
  const [w, ana, mover, bo] = await start(count(51), [1, 3, 3], { later: [convert(10)] });
  const valid = "size(parts) <= 100";
  w.publishRules(1, { name: "count", collection: "jobs", valid });
  await change(mover, "50", { job: "b" });
  await w.settle();
  await change(bo.off(), "50", { tenths: 30 });
  await ana.s.jobs.update("b", ({ parts }) => void (parts[0].qty = 2));
  for (const device of [ana, mover]) await device.sync();
  for (const sku of count(50)) await change(mover, sku, { job: "b" });
  await w.settle();
  assert.equal((await w.get(1, "jobs", "b")).parts.length, 51);
  assert.deepEqual(outcomes(ana, mover, bo), ["lost", "", "won"]);
});

story(
  "61: an app that is upgraded before its verdict finds the item that it had changed",
  async () => {
    const [w, bo, ana] = await start(["x", "y", "z"], [1, 1]);
    await change(bo, "x", { qty: 2 });
    for (const sku of ["y", "z"]) await change(ana, sku, { qty: 3 });
    await ana.launch(await w.schema(2));
    await change(ana, "y", { qty: 4 });
    await remove(ana, "z");
    await w.settle();
    assert.deepEqual([await partsOf(w), await w.conflicts(2)], [["a: x A 2", "a: y A 4"], []]);
  },
);

for (const [what, n, clash] of [
  ["a removed item", 1, remove],
  ["twenty items", 20, (d, sku) => change(d, sku, { qty: 3 })],
])
  story(`68: a conflict over ${what} names a collection that the app has`, async () => {
    const [w, ana, bo] = await start(count(n), [2, 1]);
    await ana.transact((s) => count(n).forEach((sku) => change({ s }, sku, { qty: 2 })));
    await bo.transact((s) => count(n).forEach((sku) => clash({ s }, sku)));
    await w.settle();
    const named = [...ana.db.conflicts, ...(await w.conflicts(2))].map((c) => c.collection);
    assert.deepEqual([...new Set(named)], ["parts"]);
  });

story("68: so does a conflict over the order of the items", async () => {
  const [w, ana, bo] = await start(count(3), [1, 1]);
  await save(ana, ([a, b, c]) => [b, c, a]);
  await save(bo, ([a, b, c]) => [b, a, c]);
  await w.settle();
  const named = ({ collection, id, lost }) => [
    collection,
    id,
    lost.set.parts.map(({ sku }) => sku),
  ];
  await ana.launch(await w.schema(2));
  for (const conflicts of [await w.conflicts(2), ana.db.conflicts])
    assert.deepEqual(conflicts.map(named), [["jobs", "a", ["1", "2", "0"]]]);
});
