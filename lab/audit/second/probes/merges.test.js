// Three people change one record offline, at random. No change may be lost unless its author is told.

import assert from "node:assert/strict";
import fs from "node:fs";
import { publishSteps, story, sync } from "../lib/story.js";
import { SEED } from "../lib/turmoil.js";
import { dice, range, sha256 } from "../lib/util.js";

const A = "a:crew";
const USERS = ["ana", "bo", "cy"];
const IDS = range(400).map((i) => `r${i}`);

/** Gives each record `start`, lets each device change it offline, and syncs them in turn. */
async function race(s, versions, userVersions, start, change) {
  const migrations = await publishSteps(s.cluster, versions);
  await s.admin.edit(
    A,
    1,
    ...IDS.map((id) => ({ op: "create", collection: "jobs", id, set: start })),
  );
  const dbs = [];
  for (const [i, user] of USERS.entries()) {
    dbs.push(await s.device(user, userVersions[i], [A], { migrations }));
  }
  for (const db of dbs) {
    db.disconnect();
    const { jobs } = db.space(A);
    for (const round of range(2)) {
      await Promise.all(IDS.map((id) => jobs.update(id, change(db.user, jobs.get(id), round))));
    }
  }
  await sync(...dbs, ...dbs);
  for (const [i, db] of dbs.entries()) {
    const served = await s.admin.all(
      `/v1/spaces/${A}/records/jobs?version=${userVersions[i]}`,
      "records",
    );
    for (const job of served) assert.deepEqual({ ...db.space(A).jobs.get(job.id) }, job);
  }
  const told = (user, id) => dbs[USERS.indexOf(user)].conflicts.filter((c) => c.id === id);
  return { jobs: dbs[0].space(A).jobs, told };
}

const expectNone = (wrong) => assert.deepEqual(wrong.slice(0, 3), [], `${wrong.length} are wrong`);

story("P12: a text keeps every new word once, and every removal", { versions: 0 }, async (s) => {
  const random = dice(SEED);
  const start = "Valve four leaks badly . Seal was replaced , pump runs hot . Call depot tomorrow";
  const tidy = (words) => words.join(" ").replace(/ ([.,])/g, "$1");
  const wordsOf = (text) => text.match(/\w+|[.,]/g) ?? [];
  const wrote = new Map(IDS.map((id) => [id, {}]));
  function change(user, { id, notes }, round) {
    const words = wordsOf(notes);
    const [at, fresh] = [random.below(words.length), `${user}${round}`];
    const kind = random.pick(["add", "add", "replace", "remove", "none"]);
    if (kind === "add") words.splice(at, 0, fresh);
    if (kind === "replace") words.splice(at, 1, fresh);
    if (kind === "remove") words.splice(at, 1 + random.below(3));
    return { notes: (wrote.get(id)[user] = tidy(words)) };
  }
  const fields = "{create: jobs, fields: {notes: {type: string, merge: text}}}";
  const { jobs, told } = await race(
    s,
    [fields],
    [1, 1, 1],
    { notes: tidy(wordsOf(start)) },
    change,
  );
  const content = (text) => text.match(/\w+/g) ?? [];
  expectNone(
    IDS.flatMap((id) => {
      const sides = Object.values(wrote.get(id)).map(content);
      const kept = content(start).filter((word) => sides.every((side) => side.includes(word)));
      const added = sides.flat().filter((word) => /\d/.test(word));
      const { notes } = jobs.get(id);
      const isRight = `${content(notes).sort()}` === `${[...kept, ...added].sort()}`;
      return isRight || USERS.some((u) => told(u, id).length) ? [] : [{ ...wrote.get(id), notes }];
    }),
  );
});

for (const versions of [
  [1, 2, 1],
  [2, 1, 1],
  [1, 1, 2],
  [2, 1, 2],
  [1, 1, 1],
]) {
  story(
    `P12, P15: who is told when versions ${versions} change parts of an address`,
    { versions: 0 },
    async (s) => {
      const random = dice(`${SEED} ${versions}`);
      const PARTS = ["street", "city", "code"];
      const partsOf = (job) => job.address?.split(", ") ?? PARTS.map((part) => job[part]);
      const wrote = new Map(IDS.map((id) => [id, {}]));
      function change(user, job, round) {
        const parts = partsOf(job).map((part) => (random.chance(0.2) ? `${user}${round}` : part));
        (wrote.get(job.id)[user] ??= []).push(parts);
        if ("address" in job) return { address: parts.join(", ") };
        return Object.fromEntries(PARTS.map((part, i) => [part, parts[i]]));
      }
      const steps = [
        "{create: jobs, fields: {address: string}}",
        `{split: jobs.address, into: [${PARTS}], separator: ", "}`,
      ];
      const { jobs, told } = await race(s, steps, versions, { address: "Elm, Dover, D1" }, change);
      expectNone(
        IDS.flatMap((id) => {
          const shown = partsOf(jobs.get(id));
          const problems = range(3).flatMap((i) => {
            const writers = USERS.filter((user) => wrote.get(id)[user][1][i].startsWith(user));
            const last = writers.at(-1);
            if (last && shown[i] !== wrote.get(id)[last][1][i])
              return [`${PARTS[i]} is not ${last}'s`];
            // Of three writers to one part, each overwrites the one before.
            return writers.slice(0, -1).flatMap((loser, n) => {
              const winner = writers[n + 1];
              const hasLost = told(loser, id).some((c) => c.lost.subject === loser);
              const hasWon = told(winner, id).some((c) => c.won.subject === winner);
              return hasLost && hasWon
                ? []
                : [`${PARTS[i]}: ${loser} told ${hasLost}, ${winner} told ${hasWon}`];
            });
          });
          return problems.length > 0 ? [JSON.stringify({ problems, ...wrote.get(id), shown })] : [];
        }),
      );
    },
  );
}

story(
  "P12: a device that needs a download is told of the same conflicts",
  { versions: 0, size: 3, flags: ["--log-bytes", "65536"] },
  async (s) => {
    const migrations = await publishSteps(s.cluster, ["{create: jobs, fields: {title: string}}"]);
    const put = (id, title) => ({ op: "create", collection: "jobs", id, set: { title } });
    await s.admin.edit(A, 1, ...IDS.map((id) => put(id, "")));
    const ana = await s.device("ana", 1, [A], { migrations });
    const bo = await s.device("bo", 1, [A], { migrations });
    [ana, bo].forEach((db) => db.disconnect());
    for (const [turn, db] of [ana, bo].entries()) {
      const { jobs } = db.space(A);
      await Promise.all(
        IDS.map((id, i) =>
          i % 3 === turn ? jobs.delete(id) : jobs.update(id, { title: db.user + id }),
        ),
      );
      await sync(db);
      db.disconnect();
    }
    while ((await s.admin.ok(`/v1/spaces/${A}/log?limit=1`)).floor < 3 * IDS.length) {
      await s.admin.write(
        A,
        1,
        range(100).map((i) => ({ ops: [put(`filler${i}`, sha256(`${i}`).repeat(9))] })),
      );
    }
    for (const node of s.cluster.nodes) {
      await node.stop();
      fs.rmSync(node.data, { recursive: true });
      s.cluster.start(node);
      await s.cluster.settled();
    }
    await sync(ana);
    const summary = (conflicts) =>
      conflicts
        .map(
          ({ id, kind, lost, won }) =>
            `${id} ${kind} ${lost.subject} ${lost.value ?? ""} ${won.subject}`,
        )
        .sort();
    const served = summary(await s.list(A, "conflicts"));
    assert.equal(served.length, IDS.length);
    for (const db of [ana, bo]) assert.deepEqual(summary(db.conflicts), served, db.user);
  },
);
