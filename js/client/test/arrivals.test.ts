// A record that moves between two followed spaces, whose feeds come in any order, on a scripted server.

import { expect, test } from "vitest";
import { DROP, FREEZE, PUT } from "../src/lens/index.js";
import { memory } from "../src/storage/memory.js";
import { SPACE } from "./support/device.js";
import { connected, job, JOBS, logged, step } from "./support/jobs.js";
import { inline } from "./support/schemas.js";
import { close, CREATE, effects, recordOf, scripted, UPDATE, verdicts } from "./support/script.js";
import { encodeServerFrames } from "./support/wire.js";

const OTHER = "south:depot";
const READINGS =
  "{create: readings, fields: {of: {type: ref, to: jobs, on_delete: cascade}, note: string}}";

/** The job "a" has 10 hours. The steps of its move are ready to be said. */
async function moving() {
  const [schema, storage] = [inline(`${JOBS}, ${READINGS}`), memory()];
  const server = scripted();
  const { db, jobs, line } = await connected(server, schema, storage);
  await db.follow(OTHER);
  const create = job(schema, CREATE, "a", "hours", 10);
  await line.say(logged(schema, 1, [create]));
  const [record, whole] = [
    { table: create.table, id: "a" },
    { ...recordOf(create), home: SPACE, arrived: 5 },
  ];
  const put = { kind: PUT, record: { ...record, home: SPACE }, whole, space: SPACE };
  const steps = {
    freeze: effects(2, { kind: FREEZE, record }),
    arrive: { ...effects(5, put), space: OTHER, skipped: 4 },
    leave: effects(3, { kind: DROP, record, space: OTHER }),
  };
  const shown = () => [jobs, db.space(OTHER).jobs].map((each) => each.get("a")?.hours);
  return { db, jobs, line, server, schema, storage, shown, put, ...steps };
}

test("only the newest copy shows, with a pending addition on it once", async () => {
  const { db, jobs, line, shown, freeze, arrive, leave } = await moving();
  await jobs.increment("a", "hours", 5);
  const [run] = line.runs;
  await line.say(arrive);
  expect(shown()).toEqual([undefined, 15]);
  await line.say(freeze, leave, verdicts([{ through: 6, space: OTHER }]));
  expect(shown()).toEqual([undefined, 15]);
  const followed = {
    ...job(inline(`${JOBS}, ${READINGS}`), UPDATE, "a", "hours", 15),
    home: SPACE,
  };
  const { edits } = logged({ version: 1 }, 6, [followed]);
  await line.say({ ...line.echo({ ...run, edits }, 6), space: OTHER, via: SPACE });
  expect([shown(), db.pending]).toEqual([[undefined, 15], []]);
});

test("a frozen copy keeps an edit that was applied after it had left", async () => {
  const { jobs, line, schema, shown, freeze } = await moving();
  await jobs.increment("a", "hours", 5);
  const later = ["b", "c", "d", "e", "f"].map((id) => job(schema, CREATE, id, "hours", 0));
  await line.say(freeze, logged(schema, 3, later), verdicts([{ through: 6, space: OTHER }]));
  expect(shown()).toEqual([15, undefined]);
});

test("a write to a frozen copy has the cursor at which it was frozen", async () => {
  const { jobs, line, schema, storage, freeze } = await moving();
  await line.say(freeze, logged(schema, 3, [job(schema, CREATE, "b", "hours", 0)]));
  await jobs.update("a", { status: "late" });
  const { rows } = await (await storage.open()).load();
  const [, , { ops }] = rows.find(([bucket]) => bucket === "queue");
  expect(ops[0].seen.cursor).toEqual({ epoch: 1, position: 2 });
});

test("a pending child shows wherever its parent does, and nowhere while that is away", async () => {
  const { db, line, freeze, arrive, leave } = await moving();
  await db.space(SPACE).readings.create({ of: "a" });
  const counts = () => [SPACE, OTHER].map((space) => db.space(space).readings.count());
  expect(counts()).toEqual([1, 0]);
  await line.say(freeze, leave);
  expect(counts()).toEqual([0, 0]);
  await line.say(arrive);
  expect(counts()).toEqual([0, 1]);
});

test("an older copy stays hidden after the device has left the space of the newer", async () => {
  const { db, line, shown, arrive } = await moving();
  await line.say(arrive);
  await db.leave(OTHER);
  expect(shown()).toEqual([undefined, undefined]);
});

test("an unfinished download does not bring back the old copy of a record that has returned", async () => {
  const { line, schema, shown, put, arrive } = await moving();
  await line.say(arrive);
  const later = { ...job(schema, UPDATE, "a", "hours", 20), home: SPACE };
  await line.say({ ...logged(schema, 6, [later]), space: OTHER });
  expect(shown()).toEqual([undefined, 20]);

  const whole = { ...recordOf(job(schema, CREATE, "a", "hours", 30)), arrived: 9 };
  const back = { kind: PUT, record: { ...put.record, home: "" }, whole, space: OTHER };
  const log = encodeServerFrames([{ ...effects(9, back), revision: 1 }]);
  await line.say(step({ keep: true, resume: "1" }));
  await line.say(step({ first: false, resume: "2", log, cursor: 8 }));
  expect(shown()).toEqual([undefined, 20]);
  await line.say(step({ first: false, cursor: 9 }));
  expect(shown()).toEqual([30, undefined]);
});

test("a new child stays below an old copy of its parent when it is applied elsewhere", async () => {
  const { db, line, freeze, leave } = await moving();
  const { readings } = db.space(SPACE);
  await readings.create({ of: "a" });
  await line.say(verdicts([{ through: 6, space: "west:unfollowed" }]));
  expect(readings.count()).toBe(1);
  await line.say(freeze, leave);
  expect(readings.count()).toBe(0);
});

test("a feed that lags shows its copy with the device's own applied edit on top", async () => {
  const { jobs, line, shown, freeze, arrive, leave } = await moving();
  await jobs.increment("a", "hours", 5);
  await line.say(freeze, leave);
  await line.say(verdicts([{ through: 9, space: "west:unfollowed" }]));
  expect(shown()).toEqual([undefined, undefined]);
  await line.say(arrive);
  expect(shown()).toEqual([undefined, 15]);
});

test("a space that is followed later does not show a copy from before that edit", async () => {
  const { db, jobs, line, shown, freeze, arrive, leave } = await moving();
  await db.leave(OTHER);
  await jobs.increment("a", "hours", 5);
  await line.say(freeze, leave, verdicts([{ through: 9, space: "west:unfollowed" }]));
  await line.level(3);
  await db.follow(OTHER);
  await line.say(arrive);
  expect(shown()).toEqual([undefined, undefined]);
});

test("the verdict of an edit that a recovery has torn hides none of its records", async () => {
  const { db, line, server, schema, shown, arrive } = await moving();
  await db.transact(SPACE, (tx) => {
    tx.jobs.update("a", { status: "late" });
    tx.jobs.create({ id: "b" });
  });
  await line.say(close("restored", { epoch: 2 }));
  const next = await server.accept();
  await next.welcome({ epoch: 2, schema });
  await next.stall();
  // Only "b" was applied again, in a third space. The job "a" had gone elsewhere before that.
  await next.say(verdicts([{ through: 9, space: "west:unfollowed" }]));
  await next.say(step({ cursor: 9 }));
  expect(db.pending).toEqual([]);
  await next.say(step({ space: OTHER, cursor: 4 }), { ...arrive, skipped: 0 });
  expect(shown()).toEqual([undefined, 10]);
});

test("a sum keeps its figure if its record is away for a while", async () => {
  const { jobs, line, shown, freeze, arrive, leave } = await moving();
  await jobs.increment("a", "hours", 5);
  await line.say(freeze, leave);
  await line.say(arrive);
  expect(shown()).toEqual([undefined, 15]);
});

test("a child with no verdict does not show alone once it has passed through a space with its parent", async () => {
  const { db, line, storage, put, freeze, leave } = await moving();
  await db.space(SPACE).readings.create({ id: "r", of: "a" });
  const { rows } = await (await storage.open()).load();
  const [create] = rows.find(([bucket]) => bucket === "queue")[2].ops;
  const record = { table: create.table, id: "r", home: SPACE };
  const child = { ...put, record, whole: { ...recordOf(create), home: SPACE, arrived: 5 } };
  await line.say(freeze, leave, { ...effects(5, put, child), space: OTHER, skipped: 4 });
  expect(db.space(OTHER).readings.count()).toBe(1);
  const drops = [put, child].map((each) => ({ kind: DROP, record: each.record, space: "west:a" }));
  await line.say({ ...effects(6, ...drops), space: OTHER });
  expect(db.space(OTHER).readings.count()).toBe(0);
});

test("a second create does not stand in for a job whose move a restore has undone", async () => {
  const { db, jobs, line, schema, server, shown, freeze, arrive, leave } = await moving();
  await line.say(freeze, leave, arrive);
  await db.space(OTHER).jobs.increment("a", "hours", 5);
  await jobs.create({ id: "a", hours: 1000 });
  expect(shown()).toEqual([undefined, 15]);

  await line.say(close("restored", { epoch: 2 }));
  const next = await server.accept();
  await next.welcome({ epoch: 2, schema });
  await next.stall();
  await next.say(step({ space: OTHER, cursor: 1 }));
  expect(shown()).toEqual([undefined, undefined]);
  await next.say(step({ cursor: 1 })); // the restore has lost the first job, so the id is free
  expect(shown()).toEqual([1000, undefined]);
});

// The feed of the job's home had not told of its leaving when the cluster was lost. The reading was added during an earlier stay away.
test("an outdated copy of a job does not come back without its child after a restore", async () => {
  const { db, line, schema, server, shown, put } = await moving();
  const { slot: table, fields } = schema.versions[0].tables.find(({ name }) => name === "readings");
  const writes = [{ slot: fields[0].slot, value: "a" }];
  const reading = recordOf({ ...job(schema, CREATE, "r", "hours", 0), table, writes });
  const child = (home: string, arrived: number) => ({
    kind: PUT,
    record: { table, id: "r", home },
    whole: { ...reading, home, arrived },
    space: home || SPACE,
  });
  const all = () => [
    ...shown(),
    ...[SPACE, OTHER].map((space) => db.space(space).readings.count()),
  ];
  await line.say(effects(2, child(OTHER, 2)));
  expect(all()).toEqual([10, undefined, 1, 0]);
  await line.say({ ...effects(5, put, child("", 5)), space: OTHER, skipped: 4 });
  expect(all()).toEqual([undefined, 10, 0, 1]);

  await line.say(close("restored", { epoch: 2 }));
  const next = await server.accept();
  await next.welcome({ epoch: 2, schema });
  await next.say(step({ space: OTHER, cursor: 1 }));
  expect(all()).toEqual([undefined, undefined, 0, 0]);
  await next.say(step({ cursor: 1 }), logged(schema, 2, [job(schema, CREATE, "a", "hours", 7)]));
  expect(all()).toEqual([7, undefined, 0, 0]);
});

test("a feed that lags does not show a job without the child that the device has added", async () => {
  const { db, line, storage, shown, put, freeze, arrive, leave } = await moving();
  await db.space(SPACE).readings.create({ id: "r", of: "a" });
  const { rows } = await (await storage.open()).load();
  const [create] = rows.find(([bucket]) => bucket === "queue")[2].ops;
  await line.say(freeze, leave);
  await line.say(verdicts([{ through: 9, space: "west:unfollowed" }]));
  await line.say(arrive);
  expect([...shown(), db.space(OTHER).readings.count()]).toEqual([undefined, 10, 1]);

  const drop = { kind: DROP, record: put.record, space: "west:unfollowed" };
  const record = { table: create.table, id: "r", home: SPACE };
  const back = [put, { ...put, record, whole: { ...recordOf(create), home: SPACE } }].map(
    (each) => ({ ...each, whole: { ...each.whole, arrived: 12 } }),
  );
  await line.say({ ...effects(6, drop), space: OTHER });
  await line.say({ ...effects(12, ...back), space: OTHER, skipped: 5 });
  expect([...shown(), db.space(OTHER).readings.count()]).toEqual([undefined, 10, 1]);
});

/** The device changes a child, whose job then passes through the other space. Returns the arrival there, which has yet to be said. */
async function changeChildOfPassingJob({ db, line, schema, put }) {
  const { slot: table, fields } = schema.versions[0].tables.find(({ name }) => name === "readings");
  const writes = [{ slot: fields[0].slot, value: "a" }];
  const create = { ...job(schema, CREATE, "r", "hours", 0), table, writes };
  const record = { table, id: "r" };
  await line.say(logged(schema, 2, [create]));
  await db.space(SPACE).readings.update("r", { note: "high" });
  const both = [{ table: put.record.table, id: "a" }, record];
  await line.say(effects(3, ...both.map((each) => ({ kind: DROP, record: each, space: OTHER }))));
  await line.say(verdicts([{ through: 9, space: "west:unfollowed" }]));
  const whole = { ...recordOf(create), home: SPACE, arrived: 5 };
  const child = { ...put, record: { ...record, home: SPACE }, whole };
  return { ...effects(5, put, child), space: OTHER, skipped: 4 };
}

test("a feed that lags does not show a job without the device's changed child", async () => {
  const world = await moving();
  const { db, line, shown } = world;
  await line.say(await changeChildOfPassingJob(world));
  expect([shown()[1], db.space(OTHER).readings.list()]).toMatchObject([10, [{ note: "high" }]]);
});

/** The app has been launched again, and keeps its copy of the other space without following it. */
async function keepingOther() {
  const world = await moving();
  const { server, schema, storage } = world;
  await world.line.say({
    ...logged(schema, 1, [job(schema, CREATE, "b", "hours", 0)]),
    space: OTHER,
  });
  await world.db.close();
  const { db, jobs, line } = await connected(server, schema, storage);
  const shown = () => [jobs, db.space(OTHER).jobs].map((each) => each.get("a")?.hours);
  return { ...world, db, line, shown };
}

test("nor does that of a space which is followed only after a barrier", async () => {
  const world = await keepingOther();
  const { db, line, shown } = world;
  const arrival = await changeChildOfPassingJob(world);
  await line.level(3);
  await db.follow(OTHER);
  await line.say(arrival);
  expect([shown()[1], db.space(OTHER).readings.list()]).toMatchObject([10, [{ note: "high" }]]);
});

test("a space that is not followed is downloaded again once too many edits linger for it", async () => {
  const { db, line, storage, freeze, leave } = await keepingOther();
  for (let hours = 0; hours < 70; hours++) await db.space(SPACE).jobs.update("a", { hours });
  await line.say(freeze, leave);
  const stored = async (name) =>
    (await (await storage.open()).load()).rows.filter(([bucket]) => bucket === name);
  for (let answered = 0, i = 0; answered < 70; i++) {
    const { runs } = line.sent("push")[i];
    await line.say(verdicts(runs.map(() => ({ through: 900, space: "west:unfollowed" }))));
    answered += runs.reduce((sum, { edits }) => sum + edits.length, 0);
  }
  await line.level(3);
  expect(await stored("queue")).toEqual([]);
  expect((await stored("spaces")).find(([, key]) => key === OTHER)[2].refetch).toBe(true);
});
