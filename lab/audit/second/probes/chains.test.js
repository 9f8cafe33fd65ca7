// Devices on each version of a chain of migrations add to a sum, a text and a set, and sync at random.
// No migration here changes a value, so each addition and each removal must count exactly once.

import assert from "node:assert/strict";
import { publishSteps, story, sync } from "../lib/story.js";
import { SEED } from "../lib/turmoil.js";
import { dice, range } from "../lib/util.js";

const A = "a:crew";
const IDS = range(100).map((i) => `j${i}`);
const FIELDS = `{used: {type: int, merge: sum}, notes: {type: string, merge: text}, crew: {type: array, of: string, merge: set}}`;
const SAME = "{used: used, notes: notes, crew: crew}";
const convert = (field, type) =>
  `{convert: jobs, from: [${field}], to: {${field}: ${type}}, up: {${field}: ${field}}, down: {${field}: ${field}}}`;
const STEPS = {
  convert: `${convert("used", "int")}, ${convert("notes", "string")}, ${convert("crew", "{type: array, of: string}")}`,
  together: `{convert: jobs, from: [used, notes, crew], to: ${FIELDS}, up: ${SAME}, down: ${SAME}}`,
  require: `{alter: jobs.used, required: true, default: 0}, {alter: jobs.notes, required: true, default: ""}`,
  recompute: `{alter: jobs.used, from: "used < 0 ? 0 : used"}, {alter: jobs.notes, from: notes.trim()}`,
};
const CHAINS = [
  ["convert", "convert", "convert"],
  ["require", "convert", "together"],
  ["together", "together"],
  ["recompute", "recompute"],
  ["convert", "recompute", "convert"],
];

for (const chain of CHAINS) {
  story(`P1: merges across ${chain.join(", ")}`, { versions: 0 }, async (s) => {
    const versions = [`{create: jobs, fields: ${FIELDS}}`, ...chain.map((name) => STEPS[name])];
    const migrations = await publishSteps(s.cluster, versions);
    const set = { used: 0, notes: "leak", crew: ["leak"] };
    await s.admin.edit(A, 1, ...IDS.map((id) => ({ op: "create", collection: "jobs", id, set })));
    const dbs = [];
    for (const i of range(4)) {
      dbs.push(await s.device(`u${i}`, 1 + (i % versions.length), [A], { migrations }));
    }
    const random = dice(`${SEED} ${chain}`);
    const model = new Map(IDS.map((id) => [id, { used: 0, words: new Set(["leak"]) }]));
    function change(draft, word) {
      const wanted = model.get(draft.id);
      const shown = draft.notes.split(" ");
      const gone = random.chance(0.3) && random.pick(shown.filter((each) => each !== "leak"));
      const words = shown.filter((each) => each !== gone);
      words.splice(random.below(words.length + 1), 0, word);
      draft.notes = words.join(" ");
      draft.crew = [...draft.crew.filter((each) => each !== gone), word];
      draft.used++;
      wanted.used++;
      wanted.words.add(word).delete(gone);
    }
    for (const round of range(40)) {
      const db = random.pick(dbs);
      if (random.chance(0.5)) await sync(db);
      db.disconnect();
      const edit = (id) => db.space(A).jobs.update(id, (draft) => change(draft, `w${round}w`));
      await Promise.all(IDS.filter(() => random.chance(0.2)).map(edit));
    }
    await sync(...dbs, ...dbs);
    const served = await s.admin.all(`/v1/spaces/${A}/records/jobs?version=1`, "records");
    for (const job of [...served, ...dbs.flatMap((db) => db.space(A).jobs.list())]) {
      const { used, words } = model.get(job.id);
      const got = [job.used, job.notes.split(" ").filter(Boolean).sort(), job.crew.toSorted()];
      assert.deepEqual(got, [used, [...words].sort(), [...words].sort()]);
    }
  });
}
