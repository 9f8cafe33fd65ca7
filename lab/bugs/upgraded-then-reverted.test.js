// Promised (docs/revert.md): a revert undoes a script's edits and keeps its colleagues'. That holds for the edits of release 0.1 in a space's log.
import assert from "node:assert/strict";
import { job, storyOfUpgrade } from "./releases.js";

const FIELDS =
  "{title: string, parts: {type: int, merge: sum}, checks: {type: array, of: {text: string}}, visits: {type: list, of: {who: string}}}";
const PUMP = {
  title: "Pump",
  parts: 10,
  checks: [{ text: "Seal" }, { text: "Bolt" }],
  visits: [{ who: "Al" }],
};

const revert = (w) =>
  w.cli("revert", "--subject", "", "--writer", "script", "--since", "2020-01-01T00:00:00Z");
const spoil = (w, op, base) => w.post(1, { ...op, base }, { writer: "script" });

storyOfUpgrade("a revert undoes what a script did in release 0.1", FIELDS, async (w, releases) => {
  for (const id of ["j", "k", "l"]) await w.post(1, job("create", PUMP, id));
  const good = await w.list(1, "jobs");
  await spoil(w, job("update", { title: "x", parts: 500, visits: [] }), { parts: 10 });
  await spoil(w, job("update", { checks: [{ text: "Bolt" }, { text: "x" }] }, "k"));
  await spoil(w, job("delete", undefined, "l"));
  await spoil(w, job("create", PUMP, "m"));
  await releases.upgrade();
  await spoil(w, job("update", { parts: 100 }), { parts: 0 });
  for (const run of ["first", "second"]) {
    revert(w);
    assert.deepEqual(await w.list(1, "jobs"), good, `after the ${run} run`);
  }
});

storyOfUpgrade(
  "a revert keeps what a colleague did in release 0.1",
  FIELDS,
  async (w, releases) => {
    await w.post(1, job("create", PUMP));
    await spoil(w, job("update", { title: "x", parts: 500 }), { parts: 10 });
    await spoil(w, job("create", PUMP, "m"));
    await releases.launch(async (db, jobs) => {
      await jobs.update("j", { parts: 12 });
      await jobs.update("m", { title: "Mine" });
      await db.synced();
    });
    await releases.upgrade();
    assert.throws(() => revert(w), /may still show/);
    const jobs = (await w.list(1, "jobs")).map(({ title, parts }) => `${title} ${parts}`);
    assert.deepEqual(jobs, ["Pump 12", "Mine 10"]);
  },
);
