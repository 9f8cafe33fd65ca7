// Promised (docs/reference/sdk.md): if two forms show equal values and make the same change, the second is never dropped in silence.
import assert from "node:assert/strict";
import { CLIENTS, copyOf, jobsWith, settle } from "./form-users.js";
import { show, story, World } from "./world.js";

const SUM = "{type: int, merge: sum}";
const FIELDS = {
  notes: "string",
  stock: SUM,
  bins: `{type: list, of: {name: string, stock: ${SUM}}}`,
};
const JOB = {
  stock: 10,
  bins: [
    { id: "a", name: "Top", stock: 10 },
    { id: "b", name: "Low", stock: 10 },
  ],
};
/** Where a sum is: how a form takes from it, and how it is read. */
const SUMS = {
  "a record": [(_, count) => ({ stock: 10 - count }), (job) => job.stock],
  "an entry": [
    ({ bins: [a, b] }, count) => ({ bins: [a, { ...b, stock: 10 - count }] }),
    (job) => job.bins[1].stock,
  ],
};

async function worldOf(client) {
  const w = await World.start([jobsWith(FIELDS, client)]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: JOB });
  return w;
}

for (const [client, start] of Object.entries(CLIENTS))
  for (const [where, [takes, stockOf]] of Object.entries(SUMS))
    for (const between of ["nothing", "sync", "relaunch"])
      story(`two forms take 1 from ${where} with ${between} between, in ${client}`, async () => {
        const w = await worldOf(client);
        const ana = await start(w);
        const [first, second] = [copyOf(await ana.read("j")), copyOf(await ana.read("j"))];
        const outcome = async () => {
          await settle(ana);
          const codes = (await ana.rejected()).map(({ code }) => code);
          return [stockOf(await w.get(1, "jobs", "j")), codes];
        };
        await ana.save(first, takes(first, 1));
        await ana[between]?.();
        const notes = between === "sync" ? {} : { notes: "Van 2" };
        assert.equal(await ana.save(second, { ...takes(second, 1), ...notes }), undefined);
        await ana.relaunch();
        assert.deepEqual(await outcome(), [9, ["maybe_repeated"]]);
        await (await ana.rejected())[0].retry();
        assert.deepEqual(await outcome(), [8, []]);
      });

for (const [how, read, codes] of [
  ["one read", (jobs) => [jobs.get("j")], []],
  ["one copy", (jobs) => [copyOf(jobs.get("j"))], []],
  ["two reads", (jobs) => [jobs.get("j"), jobs.get("j")], ["maybe_repeated"]],
  ["a read and a query", (jobs) => [jobs.get("j"), jobs.list()[0]], ["maybe_repeated"]],
])
  story(`the SDK lists ${codes.length} edits for two equal saves from ${how}`, async () => {
    const ana = (await (await worldOf("TypeScript")).device(1)).off();
    const [first, second = first] = read(ana.s.jobs);
    await ana.s.jobs.update(first, { stock: 9 });
    await ana.s.jobs.update(second, { stock: 9, notes: "Van 2" });
    assert.deepEqual(
      [ana.s.jobs.get("j").stock, ana.db.rejected.map(({ code }) => code)],
      [9, codes],
    );
  });

const SPARE = { name: "Spare" };
const COUNTED = { ...SPARE, stock: 2 };

for (const [client, start] of Object.entries(CLIENTS))
  for (const [how, copy] of Object.entries({ copies: copyOf, "two reads": (job) => job }))
    for (const items of [
      [SPARE, SPARE],
      [SPARE, COUNTED],
      [COUNTED, SPARE],
    ])
      story(`two forms on ${how} add ${show(items)}, in ${client}`, async () => {
        const w = await worldOf(client);
        const ana = await start(w);
        const forms = [copy(await ana.read("j")), copy(await ana.read("j"))];
        for (const [i, shown] of forms.entries())
          assert.equal(await ana.save(shown, { bins: [...shown.bins, items[i]] }), undefined);
        for (const edit of await ana.rejected())
          await (edit.code === "maybe_repeated" ? edit.retry() : edit.dismiss());
        await settle(ana);
        const added = (await w.get(1, "jobs", "j")).bins.slice(2);
        assert.deepEqual(
          added.map(({ stock }) => `${stock}`).sort(),
          items.map(({ stock = null }) => `${stock}`).sort(),
        );
      });
