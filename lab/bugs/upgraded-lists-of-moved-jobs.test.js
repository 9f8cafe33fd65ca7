// Promised (docs/upgrading.md): pending edits stay. That holds for the lists of a job which release 0.1 moved, and so renumbered.
import assert from "node:assert/strict";
import { job, storyOfUpgrade } from "./releases.js";
import { SPACE } from "./world.js";

const FIELDS = "{visits: {type: list, of: {who: string, note: string}}}";
const VISITS = ["a", "b", "c"].map((who) => ({ who }));

const CHANGES = {
  "a b c x": [(v) => v.push({ who: "x" })],
  "a b c y x": [(v) => v.push({ who: "x" }), (v) => v.splice(3, 0, { who: "y" })],
  "a x b c": [(v) => v.splice(1, 0, { who: "x" })],
  "x a b c": [(v) => v.unshift({ who: "x" })],
  "a b x c": [(v) => v.push({ who: "x" }), (v) => v.splice(2, 0, v.pop())],
  "b c a": [(v) => v.push(v.shift())],
  "a b": [(v) => v.pop()],
};

/** Moves some jobs through some spaces, each of which has a longer log than the last. */
async function move(w, ids, way) {
  for (const [i, to] of way.entries()) {
    for (let n = 0; n < 30 * (i + 1); n++)
      await w.post(1, job("create", {}, `k${n}`), { space: to, writer: `filler-${i}` });
    for (const id of ids)
      await w.http(`records/jobs/${id}/move?version=1`, { to }, { space: way[i - 1] ?? SPACE });
  }
}

async function annotateLastVisit(w, id) {
  const { visits } = await w.get(1, "jobs", id);
  const op = { ...job("update", { note: "Done" }, visits.at(-1).id), collection: "jobs.visits" };
  assert.equal((await w.post(1, op)).status, "applied");
}

const conflictsIn = async (w, space) =>
  (await w.http("conflicts?version=1", undefined, { space })).conflicts;

for (const way of [["h:b"], ["h:b", "i:c"], ["h:b", SPACE]])
  storyOfUpgrade(
    `changes to lists from release 0.1 follow their jobs to ${way.join(" and ")}`,
    FIELDS,
    async (w, releases) => {
      const [ids, space] = [Object.keys(CHANGES).map((_, i) => `j${i}`), way.at(-1)];
      for (const id of ids) {
        await w.post(1, job("create", { visits: VISITS }, id));
        await annotateLastVisit(w, id);
      }
      await releases.launch(async (db, jobs) => {
        db.disconnect();
        for (const [i, changes] of Object.values(CHANGES).entries())
          for (const change of changes)
            await jobs.update(ids[i], ({ visits }) => void change(visits));
      });
      await move(w, ids, way);
      await releases.upgrade();
      await releases.launch((db) => assert.deepEqual(db.rejected, []));
      const orders = [];
      for (const id of ids) {
        const { visits } = await w.http(`records/jobs/${id}?version=1`, undefined, { space });
        orders.push(visits.map(({ who }) => who).join(" "));
      }
      assert.deepEqual(orders, Object.keys(CHANGES));
      assert.deepEqual(await conflictsIn(w, space), []);
    },
  );

storyOfUpgrade(
  "a removal from release 0.1 that hides unseen work in a moved job is a conflict",
  FIELDS,
  async (w, releases) => {
    await w.post(1, job("create", { visits: VISITS }));
    await releases.launch(async (db, jobs) => {
      db.disconnect();
      await jobs.update("j", ({ visits }) => void visits.pop());
    });
    await annotateLastVisit(w, "j");
    await move(w, ["j"], ["h:b"]);
    await releases.upgrade();
    await releases.launch();
    assert.equal((await conflictsIn(w, "h:b")).length, 1);
  },
);
