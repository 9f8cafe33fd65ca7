// Promised (docs/reference/sdk.md): an increment adds the same amount whatever figure is on show, and a rejected edit has no effect.
import assert from "node:assert";
import { show, SPACE, story, World } from "./world.js";

const AWAY = "h:away";
const create = (id, set) => ({ op: "create", collection: "jobs", id, set });
const update = (id, set, base) => ({ op: "update", collection: "jobs", id, set, base });
const move = (w, id) => w.http(`records/jobs/${id}/move?version=1`, { to: AWAY });

for (const moved of ["pump", "depot"]) {
  story(
    `a parted edit leaves nothing in a field that starts from a formula, if the ${moved} moves`,
    async () => {
      const w = await World.start([
        "{create: jobs, fields: {title: string, planned: int}}",
        [
          "{add: jobs.parts, type: int, merge: sum, from: planned}",
          "{add: jobs.notes, type: string, merge: text, from: title}",
        ],
      ]);
      for (const id of ["depot", "pump"])
        await w.post(1, create(id, { title: "Leaks", planned: 10 }));
      const ana = (await w.device(2)).off();
      await ana.transact(({ jobs }) => {
        jobs.increment("depot", "parts", -5);
        jobs.increment("pump", "parts", 5);
        jobs.update("pump", { notes: "Leaks restocked" });
      });
      if (moved === "depot") await ana.launch();
      await ana.s.jobs.increment("pump", "parts", 1);
      await ana.s.jobs.update("pump", { notes: "Leaks restocked today" });
      await move(w, moved);
      await ana.sync();
      const space = moved === "pump" ? AWAY : SPACE;
      const { parts, notes } = await w.http("records/jobs/pump?version=2", undefined, { space });
      assert.deepEqual(
        [ana.db.rejected.map((e) => e.code), parts, notes],
        [["parted"], 11, "Leaks today"],
      );
    },
  );
}

story(
  "a program's correction of a rejected figure is a conflict, although its job has moved",
  async () => {
    const w = await World.start(["{create: jobs, fields: {used: {type: int, merge: sum}}}"]);
    w.publishRules(1, { name: "few", collection: "jobs", valid: "used < 100" });
    await w.post(1, create("j", { used: 10 }));
    await move(w, "j");
    const edits = [
      update("j", { used: 500 }, { used: 10 }),
      update("j", { used: 12 }, { used: 500 }),
    ];
    const { verdicts } = await w.http("edits", {
      version: 1,
      writer: "forms",
      edits: edits.map((op, i) => ({ seq: i + 1, ops: [op] })),
    });
    assert.deepEqual(
      verdicts.map((v) => v.status),
      ["rejected", "applied"],
      show(verdicts),
    );
    const { conflicts } = await w.http("conflicts?version=1", undefined, { space: AWAY });
    assert.deepEqual(
      conflicts.map((c) => c.lost.value),
      [12],
    );
  },
);

story("an amendment lists a sum that an increment started from other records", async () => {
  const total = (factor) =>
    `{add: jobs.minutes, type: int, merge: sum, from: "size(visits.hours) * ${factor}"}`;
  const w = await World.start([
    "{create: jobs, fields: {visits: {type: list, of: {hours: int}}}}",
    total(6),
  ]);
  for (const id of ["added", "untouched"]) await w.post(1, create(id, { visits: [{ hours: 1 }] }));
  await w.post(2, update("added", { minutes: 15 }, { minutes: 0 }));
  assert.throws(
    () => w.amend(2, total(60)),
    ({ stdout, stderr }) => /\badded\b/.test(stdout + stderr) && !/untouched/.test(stdout + stderr),
  );
});

story("an old app goes on incrementing a sum that a later version shows as a decimal", async () => {
  const w = await World.start([
    "{create: jobs, fields: {pence: {type: int, merge: sum}}}",
    "{convert: jobs.pence, to: {cost: decimal}, up: 'toDecimal(pence, 2)', down: 'fromDecimal(cost, 2)'}",
  ]);
  await w.post(1, create("j", { pence: 100 }));
  for (const device of [await w.device(1), await w.device(1)])
    await device.off().s.jobs.increment("j", "pence", 25);
  await w.settle();
  assert.deepEqual([(await w.get(2, "jobs", "j")).cost, await w.conflicts(1)], ["1.50", []]);
});

story(
  "a figure that was typed again after each rejection counts once when access returns",
  async () => {
    const w = await World.start(["{create: jobs, fields: {used: {type: int, merge: sum}}}"], {
      auth: true,
    });
    await w.post(1, create("j", { used: 0 }));
    const ana = await w.device(1, [SPACE], w.token("ana", "--read", SPACE));
    for (const used of [5, 6]) await (await ana.s.jobs.update("j", { used })).verdict;
    for (const used of [7, 8]) await ana.off().s.jobs.update("j", { used });
    await ana.sync();
    ana.db.setToken(w.token("ana", "--write", SPACE));
    await w.until(() => ana.db.rejected.length <= 2);
    await ana.sync();
    assert.deepEqual([(await w.get(1, "jobs", "j")).used, ana.db.rejected.length], [8, 2]);
  },
);
