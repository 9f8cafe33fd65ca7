// A field that merges must go on merging after `alter … from`. The formulas here change no value
// that the probe uses, so every answer must be what it would have been without the migration.

import assert from "node:assert/strict";
import { publishSteps, story, sync } from "../lib/story.js";

const A = "a:crew";
const VERSIONS = [
  `{create: jobs, fields: {used: {type: int, merge: sum}, notes: {type: string, merge: text}, crew: {type: array, of: string, merge: set}}}`,
  `{alter: jobs.used, from: "used < 0 ? 0 : used"}, {alter: jobs.notes, from: notes.trim()},
   {alter: jobs.crew, from: "crew.filter(name, name != '')"}`,
];

/** Every sequence of `length` different items. */
const orders = (items, length) =>
  length === 0
    ? [[]]
    : items.flatMap((first) =>
        orders(
          items.filter((item) => item !== first),
          length - 1,
        ).map((rest) => [first, ...rest]),
      );

story("P1: each offline addition counts once after `alter … from`", { versions: 0 }, async (s) => {
  const migrations = await publishSteps(s.cluster, VERSIONS);
  const dbs = [];
  for (const user of ["ana1", "bo1", "cy2", "di2"]) {
    dbs.push(await s.device(user, Number(user.at(-1)), [A], { migrations }));
  }
  const wrong = [];
  for (const order of [...orders(dbs, 2), ...orders(dbs, 3)]) {
    const users = order.map(({ user }) => user);
    const id = users.join("-");
    const set = { used: 10, notes: "leak", crew: ["boss"] };
    await s.admin.edit(A, 1, { op: "create", collection: "jobs", id, set });
    await sync(...dbs);
    for (const db of order) {
      db.disconnect();
      await db.space(A).jobs.update(id, { used: 11, notes: `leak ${db.user}`, crew: [db.user] });
    }
    await sync(...order);
    for (const version of [1, 2]) {
      const job = await s.admin.ok(`/v1/spaces/${A}/records/jobs/${id}?version=${version}`);
      const got = [job.used, job.notes.split(" ").sort(), job.crew.sort()];
      const wanted = [10 + order.length, ["leak", ...users].sort(), users.toSorted()];
      if (`${got}` !== `${wanted}`) wrong.push(`v${version} reads ${JSON.stringify(job)}`);
    }
  }
  assert.deepEqual(wrong, []);
});

const SPLIT = `{split: jobs.address, into: [street, city], separator: ", "}`;
const TRIM = (field) => `{alter: jobs.${field}, from: ${field}.trim()}`;

for (const [name, steps] of Object.entries({
  "before a split": [TRIM("address"), SPLIT],
  "after a split": [SPLIT, TRIM("city")],
})) {
  story(
    `P8, P15: two corrections both stay, with \`alter … from\` ${name}`,
    { versions: 0 },
    async (s) => {
      const migrations = await publishSteps(s.cluster, [
        "{create: jobs, fields: {address: string}}",
        ...steps,
      ]);
      const set = { address: "Elm, Dover" };
      await s.admin.edit(A, 1, { op: "create", collection: "jobs", id: "x", set });
      const ana = await s.device("ana", 1, [A], { migrations });
      const bo = await s.device("bo", 1, [A], { migrations });
      [ana, bo].forEach((db) => db.disconnect());
      await ana.space(A).jobs.update("x", { address: "Elm, York" });
      await bo.space(A).jobs.update("x", { address: "Oak, Dover" });
      await sync(ana, bo);
      const reads = [];
      for (const version of [1, 2, 3]) {
        const job = await s.admin.ok(`/v1/spaces/${A}/records/jobs/x?version=${version}`);
        reads.push(job.address ?? `${job.street}, ${job.city}`);
      }
      s.t.diagnostic(
        `the versions read ${reads.join("; ")}, with ${bo.conflicts.length} conflicts`,
      );
      assert.deepEqual(reads, ["Oak, York", "Oak, York", "Oak, York"]);
    },
  );
}
