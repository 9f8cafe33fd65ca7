// Promised (docs/reference/sdk.md): a recount replaces a sum, and a typed figure adds its difference from the figure that was on show.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

const STOCK = "{count: {type: int, merge: sum}, depth: int}";

/** Ana and Bo are offline, and each has a stock of 500 on show, in a plain collection and in a union. */
async function counters() {
  const w = await World.start([
    [
      ...["stock", "vans", "sheds"].map((name) => `{create: ${name}, fields: ${STOCK}}`),
      "{create: jobs, fields: {parts: {type: array, of: {qty: int}}}}",
    ],
    [
      "{union: [vans, sheds], into: stores, by: kind}",
      "{extract: jobs.parts, into: parts, parent: job}",
    ],
  ]);
  const [ana, bo] = [await w.device(2), await w.device(2)];
  await ana.s.stock.create({ id: "s", count: 500 });
  await ana.s.stores.create({ id: "s", kind: "sheds", count: 500 });
  await w.settle();
  const outcome = async (collection = "stock") => {
    await w.settle();
    return [(await w.get(2, collection, "s")).count, bo.db.conflicts.length];
  };
  return { w, ana: ana.off(), bo: bo.off(), outcome };
}

for (const collection of ["stock", "stores"])
  story(`two equal recounts in ${collection} agree`, async () => {
    const { ana, bo, outcome } = await counters();
    for (const { s } of [ana, bo]) await s[collection].recount("s", "count", 300);
    assert.equal(ana.s[collection].get("s").count, 300);
    assert.deepEqual(await outcome(collection), [300, 0]);
  });

story(
  "two typed figures count as two withdrawals, with a conflict that offers the count",
  async () => {
    const { ana, bo, outcome } = await counters();
    await ana.s.stock.update("s", (stock) => void (stock.count = 300));
    await bo.s.stock.update("s", (stock) => void (stock.count -= 200));
    assert.deepEqual(ana.db.pending[0].ops, bo.db.pending[0].ops);
    assert.deepEqual(await outcome(), [100, 1]);
    assert.equal(bo.db.conflicts[0].lost.set.count, 300);
  },
);

for (const [how, figure, lost] of [
  ["recount", 298, 298],
  ["increment", -20, 480],
])
  story(`a recount of the figure on show replaces an unseen ${how}, with a conflict`, async () => {
    const { ana, bo, outcome } = await counters();
    await ana.s.stock[how]("s", "count", figure);
    await bo.transact(({ stock }) => stock.recount("s", "count", 500));
    assert.deepEqual(await outcome(), [500, 1]);
    assert.equal(ana.db.conflicts[0].lost.set.count, lost);
  });

story("an increment that arrives after a recount is added to it", async () => {
  const { ana, bo, outcome } = await counters();
  await ana.s.stock.recount("s", "count", 300);
  await ana.s.stock.increment("s", "count", 5);
  await bo.s.stock.increment("s", "count", -20);
  assert.deepEqual(await outcome(), [285, 0]);
});

story("a write with no base is a recount over HTTP", async () => {
  const { w, ana, outcome } = await counters();
  await ana.s.stock.recount("s", "count", 300);
  await ana.sync();
  await w.post(2, { op: "update", collection: "stock", id: "s", set: { count: 300 } });
  assert.deepEqual(await outcome(), [300, 0]);
});

story("a recount of anything but a sum, or with a figure that it cannot hold, fails", async () => {
  const { ana } = await counters();
  await ana.s.jobs.create({ id: "j" });
  await ana.s.parts.create({ id: "p", job: "j", qty: 1 });
  for (const [collection, id, field, figure, message] of [
    ["stock", "s", "depth", 1, /merge: sum/],
    ["parts", "p", "qty", 2, /merge: sum/],
    ["stock", "s", "colour", 1, /no field/],
    ["stock", "s", "count", "1", /as a number/],
    ["stock", "s", "count", null, /as a number/],
    ["stock", "s", "count", 0.5, /count/],
    ["stock", "s", "count", NaN, /count/],
    ["stock", "t", "count", 1, /not on this device/],
  ])
    await assert.rejects(ana.s[collection].recount(id, field, figure), { message });
  assert.equal(ana.db.pending.length, 2);
});

const tenths = (factor) =>
  `{convert: jobs.n, to: {tenths: int}, up: n * ${factor}, down: tenths / ${factor}}`;

// The sum is 100 tenths.
for (const [wrong, typed, figure] of [
  [100, 110, 110],
  [1, 100, 100],
  [100, 1010, 110],
])
  story(`${typed} that is typed over ${10 * wrong} shows as its verdict will`, async () => {
    const w = await World.start([
      "{create: jobs, fields: {n: {type: int, merge: sum}}}",
      tenths(wrong),
    ]);
    await w.post(1, { op: "create", collection: "jobs", id: "j", set: { n: 10 } });
    const ana = (await w.device(2)).off();
    w.amend(2, tenths(10));
    await ana.block();
    await ana.s.jobs.update("j", { tenths: typed });
    await ana.catchUp();
    assert.equal(ana.s.jobs.get("j").tenths, figure);
    await ana.unblock();
    await ana.off().sync();
    assert.equal(ana.s.jobs.get("j").tenths, figure);
  });

story("a figure that is typed after an amendment shows as a difference", async () => {
  const w = await World.start(["{create: jobs, fields: {n: {type: int, merge: sum}}}", tenths(1)]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { n: 10 } });
  w.amend(2, tenths(10));
  const ana = (await w.device(2)).off();
  await ana.block();
  await ana.s.jobs.update("j", { tenths: 120 });
  await w.post(1, { op: "update", collection: "jobs", id: "j", set: { n: 12 }, base: { n: 10 } });
  await ana.catchUp();
  assert.equal(ana.s.jobs.get("j").tenths, 140);
});
