// Rules are replaced again and again while nodes fail. Each reads a field that the last did not, so
// the shard must fetch it from records that may be only in memory, in its tail, or just moved in.

import assert from "node:assert/strict";
import fs from "node:fs";
import { publishSteps, story } from "../lib/story.js";
import { during, faults, recording, SEED } from "../lib/turmoil.js";
import { dice, range, sha256 } from "../lib/util.js";

const SPACES = ["p:one", "q:one", "r:one"];
const LOCKS = ["a", "b", "c", "d"];
const VERSIONS = [
  `{create: jobs, fields: {${LOCKS.map((f) => `${f}: int`)}, note: string, steps: {type: list, of: {label: string}}}}`,
  "{extract: jobs.steps, into: steps, parent: job_id}",
  "{convert: jobs, from: [d], to: {d: string}, up: {d: string(d)}, down: {d: int(d)}}",
];

story(
  "a rule judges by the latest values from the moment that it is published",
  { versions: 0, size: 3, flags: ["--log-bytes", "65536"], timeout: 480_000 },
  async (s) => {
    const { record, tap, passed } = recording(s.t);
    await publishSteps(s.cluster, VERSIONS);
    const [admin, clerk, random] = [
      tap(s.admin),
      tap(s.cluster.caller("clerk", SPACES)),
      dice(SEED),
    ];
    const jobs = [];
    let [lock, judged] = [undefined, 0];

    async function publish() {
      lock = random.pick([...LOCKS, undefined]);
      const open = lock === "d" ? '"0"' : "0";
      const rules = [
        { name: "jobs", collection: "jobs", on: "update", allow: `before.${lock} == ${open}` },
        { name: "steps", collection: "steps", allow: `parent.${lock} == ${open}` },
      ];
      fs.writeFileSync(
        `${s.cluster.dir}/rules.yaml`,
        JSON.stringify({ version: 3, rules: lock ? rules : [] }),
      );
      await s.cluster.must("rules", "publish", `${s.cluster.dir}/rules.yaml`);
      record("rules", { lock });
    }

    /** The admin, whom these rules do not bind, turns locks, and moves a job. */
    async function turnLocks(space) {
      const edits = range(40).map(() => {
        let job = random.pick(jobs.filter((each) => each.space === space));
        const isNew = !job || random.chance(0.1);
        if (isNew) jobs.push((job = { id: `j${jobs.length}`, space }));
        const set = Object.fromEntries(
          (isNew ? LOCKS : [random.pick(LOCKS)]).map((f) => [f, random.below(2)]),
        );
        Object.assign(job, set);
        return { ops: [{ op: isNew ? "create" : "update", collection: "jobs", id: job.id, set }] };
      });
      for (const { status } of await admin.write(space, 1, edits)) assert.equal(status, "applied");
      const [job, to] = [random.pick(jobs), random.pick(SPACES)];
      if (to === job.space) return;
      await admin.ok(`/v1/spaces/${job.space}/records/jobs/${job.id}/move?version=1`, { to });
      job.space = to;
    }

    async function tryLocks(space) {
      const here = jobs.filter((job) => job.space === space);
      const tries = range(60).map(() => {
        const [job, note] = [random.pick(here), sha256(`${judged++}`).repeat(3)];
        const op = random.chance(0.5)
          ? { op: "update", collection: "jobs", id: job.id, set: { note } }
          : {
              op: "create",
              collection: "steps",
              id: `s${judged}`,
              set: { job_id: job.id, label: note },
            };
        return { job, op };
      });
      const verdicts = await clerk.write(
        space,
        2,
        tries.map(({ op }) => ({ ops: [op] })),
      );
      tries.forEach(({ job, op }, i) =>
        assert.equal(
          verdicts[i].code,
          job[lock] ? "rule_refused" : undefined,
          JSON.stringify({ lock, job, op, got: verdicts[i] }),
        ),
      );
    }

    async function round() {
      const space = random.pick(SPACES);
      await turnLocks(space);
      if (random.chance(0.4)) await publish();
      if (random.chance(0.5)) await turnLocks(space);
      await tryLocks(space);
    }
    await during(
      faults(s.cluster, record, [
        "kill",
        "kill-all",
        "pause",
        "empty-disk",
        "split-and-kill",
        "terminate",
      ]),
      [round],
    );
    s.t.diagnostic(`${judged} edits were judged`);
    passed();
  },
);
