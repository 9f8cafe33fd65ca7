// Once a collection has become a list, the newest version has no place for a record whose parent is null or does not exist.
// Whoever makes such a record is told, and it appears as soon as it has a parent.
import assert from "node:assert/strict";
import { show, story, World } from "./world.js";

const EMBED = "{embed: readings, into: jobs.readings, parent: job}";
const metres = (n) =>
  `{convert: readings.cm, to: {m: number}, up: "double(cm) / ${n}.0", down: "int(m * ${n}.0)"}`;

async function crew(steps = EMBED) {
  const w = await World.start([
    [
      "{create: jobs, fields: {title: string}}",
      "{create: readings, fields: {job: string, note: string, cm: int}}",
    ],
    steps,
  ]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: {} });
  const ana = await w.device(1);
  const isShown = async () => show(await w.list(2, "jobs")).includes("High");
  const told = () => ana.db.conflicts.map(({ id, fields }) => [id, ...fields]);
  return { w, ana, isShown, told };
}

for (const job of [null, "k"])
  story(`a record whose parent is ${job} has a conflict until it is given one`, async () => {
    const { w, ana, isShown, told } = await crew();
    await ana.s.readings.create({ id: "r", job, note: "High" });
    await ana.sync();
    assert.deepEqual([await isShown(), told()], [false, [["r", "job"]]]);
    assert.equal((await w.get(1, "readings", "r")).note, "High");
    assert.equal((await w.http("untranslated?version=2")).records.length, 1);
    await ana.s.readings.update("r", { job: "j" });
    await ana.sync();
    assert.deepEqual([await isShown(), told()], [true, []]);
  });

const CREATORS = {
  "a device": async (w) => {
    const bo = await w.device(2);
    await bo.s.jobs.create({ id: "k" });
    await bo.sync();
  },
  "a program": (w) => w.post(2, { op: "create", collection: "jobs", id: "k", set: {} }),
};
for (const [who, createParent] of Object.entries(CREATORS))
  story(`an orphan's conflict closes when ${who} creates its parent`, async () => {
    const { w, ana, isShown, told } = await crew();
    await ana.s.readings.create({ id: "r", job: "k", note: "High" });
    await ana.sync();
    assert.deepEqual(told(), [["r", "job"]]);
    await createParent(w);
    await ana.sync();
    assert.deepEqual([await isShown(), told(), await w.conflicts(1)], [true, [], []]);
  });

story("a program that names a missing parent has that conflict too", async () => {
  const { w } = await crew();
  await w.post(1, { op: "create", collection: "readings", id: "r", set: { job: "k" } });
  const [{ id, fields, lost }] = await w.conflicts(1);
  assert.deepEqual([id, fields, lost.value], ["r", ["job"], "k"]);
});

story("a record that loses its parent has a conflict, which outlasts an amendment", async () => {
  const { w, ana, isShown, told } = await crew([metres(10), EMBED]);
  await ana.s.readings.create({ id: "r", job: "j", note: "High" });
  await ana.s.readings.update("r", { job: "k", cm: 120 });
  await ana.sync();
  assert.deepEqual([await isShown(), told()], [false, [["r", "job"]]]);
  w.amend(2, [metres(100), EMBED]);
  await ana.sync();
  assert.deepEqual(told(), [["r", "job"]]);
});
