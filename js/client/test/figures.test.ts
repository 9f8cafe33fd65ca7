// A pending change to a sum, while the copy of its record may or may not hold it. The server is scripted.

import { expect, test } from "vitest";
import { DROP, ERASE, missingRecord, PUT } from "../src/lens/index.js";
import { memory } from "../src/storage/memory.js";
import { encodeRecord } from "../src/wire/record.js";
import { hasPassed, listOp } from "../src/wire/writers.js";
import { launch, SPACE, tokenFor } from "./support/device.js";
import { connected, job, JOBS, logged, step } from "./support/jobs.js";
import { inline } from "./support/schemas.js";
import {
  close,
  CREATE,
  effects,
  pass,
  recordOf,
  scripted,
  UPDATE,
  verdicts,
} from "./support/script.js";
import { encodePage } from "./support/wire.js";

const OTHER = "south:depot";

/** The job had 3 hours. Ana has added 5, and a colleague's 10 have come since. */
async function adding(laterWriters = 0) {
  const [schema, storage, server] = [inline(JOBS), memory(), scripted()];
  const { db, jobs, line } = await connected(server, schema, storage, "ana");
  const hours = (n: number, kind = UPDATE) => job(schema, kind, "a", "hours", n);
  await line.say(logged(schema, 1, [hours(3, CREATE)]));
  await jobs.update("a", { hours: 8 });
  await line.say(logged(schema, 2, [hours(13)]));
  expect(jobs.get("a").hours).toBe(18);
  const record = { table: hours(0).table, id: "a" };
  const [{ writer }] = line.runs;
  /** `held` is the number of the last of Ana's edits that the copy holds. */
  const copy = (n: number, held = 0, isRepeat = false) => {
    const whole = recordOf(hours(n));
    const key = { writer, seq: held, index: 0 };
    if (held) listOp(whole, key, isRepeat ? { key } : {});
    for (let i = 1; i <= laterWriters; i++) listOp(whole, { writer: i, seq: 1, index: 0 }, {});
    return whole;
  };
  const download = (n: number, held = 0, isRepeat = false) => {
    const page = encodePage({ ...record, id: "" }, record, 9, [
      { ...record, body: encodeRecord(copy(n, held, isRepeat)) },
    ]);
    return step({ page, pageBytes: page.length, cursor: 9 });
  };
  const arrive = (n: number, space: string, skipped: number, held = 0, isRepeat = false) => {
    const whole = { ...copy(n, held, isRepeat), home: space === SPACE ? "" : SPACE, arrived: 9 };
    return { ...effects(9, { kind: PUT, record, whole }), space, skipped };
  };
  const leave = effects(3, { kind: DROP, record, space: OTHER });
  return { db, jobs, line, schema, storage, server, record, hours, download, arrive, leave };
}

test.each([
  ["is downloaded", "with", 44],
  ["is downloaded", "without", 49],
  ["comes back", "with", 44],
  ["comes back", "without", 49],
])("a sum is right before the verdict if its job %s %s the addition", async (how, has, figure) => {
  const { jobs, line, download, arrive, leave } = await adding();
  const held = Number(has === "with");
  for (const frame of how === "comes back"
    ? [leave, arrive(44, SPACE, 5, held)]
    : [download(44, held)])
    await line.say(frame);
  expect(jobs.get("a").hours).toBe(figure);
  await line.say(verdicts([{ through: held ? 5 : 50 }]));
  expect(jobs.get("a").hours).toBe(figure);
});

test.each([
  [0, 49],
  [1, 44],
])(
  "it is right after a download by another user of the device, which holds %i edits",
  async (held, figure) => {
    const { db, schema, storage, server, download } = await adding();
    await db.close();
    const bo = await connected(server, schema, storage, "bo");
    await bo.line.say(download(44, held));
    expect(bo.jobs.get("a").hours).toBe(44);
    await bo.db.close();
    const { jobs } = await launch(1, { schema, storage, token: tokenFor("ana") });
    expect(jobs.get("a").hours).toBe(figure);
  },
);

test.each([
  ["is downloaded", "decided", 44],
  ["is downloaded", "held up", 49],
  ["comes back", "decided", 44],
  ["comes back", "held up", 49],
])(
  "a job that %s with a full list of writers waits until the backlog is %s",
  async (how, queue, figure) => {
    const { jobs, line, schema, server, download, arrive } = await adding(1024);
    const held = Number(queue === "decided");
    const copy = how === "comes back" ? arrive(44, SPACE, 6, held) : download(44, held);
    async function reconnect() {
      const next = await server.accept();
      await next.welcome({ schema, subject: "ana" });
      return next;
    }
    await line.say(close("restarting"));
    const second = await reconnect();
    await second.say(copy);
    expect([jobs.get("a").hours, second.closed]).toEqual([18, true]);
    const third = await reconnect();
    expect(third.sent("follow")).toEqual([]);
    await (held ? third.say(verdicts([{ through: 5 }])) : third.stall());
    await third.say(copy);
    expect(jobs.get("a").hours).toBe(figure);
  },
);

const REFUSAL = { rejections: [{ seq: 1, code: "rule_refused", reason: "no" }] };

test.each(["before", "after"])(
  "a sum lacks an addition that is rejected just %s the download",
  async (when) => {
    const { jobs, line, download } = await adding();
    await jobs.increment("a", "hours", 100);
    const rejection = verdicts([{ through: 5, ...REFUSAL }]);
    await line.say(...(when === "after" ? [download(44), rejection] : [rejection, download(44)]));
    expect(jobs.get("a").hours).toBe(144);
  },
);

test("an edit that a download holds does not cover a later one", async () => {
  const { jobs, line, schema, download } = await adding();
  await jobs.update("a", { status: "begun" });
  await line.say(download(44, 2));
  await line.say(logged(schema, 10, [job(schema, UPDATE, "a", "status", "done")]));
  expect(jobs.get("a")).toMatchObject({ status: "done", hours: 44 });
});

test.each([1, 40])(
  "an edit whose rejection a download has passed over does not cover one that is %i launches later",
  async (launches) => {
    const { db, line, schema, storage, server, hours, download } = await adding();
    await line.say(download(44));
    await db.close();
    for (let i = 0; i < launches; i++) {
      const offline = await launch(1, { schema, storage, token: tokenFor("ana") });
      await offline.jobs.increment("a", "hours", 1);
      await offline.db.close();
    }
    const next = await connected(server, schema, storage, "ana");
    await next.line.say(logged(schema, 10, [hours(50)]));
    await next.line.say(next.line.echo(next.line.runs.at(-1), 11, "ana"));
    expect(next.jobs.get("a").hours).toBe(49 + launches);
  },
);

test("a retry whose rejection a download has passed over does not cover an edit of a later launch", async () => {
  const { db, line, schema, storage, server, download } = await adding();
  await line.say(verdicts([REFUSAL]));
  await db.rejected[0].retry();
  await line.say(download(44));
  await db.close();
  const offline = await launch(1, { schema, storage, token: tokenFor("ana") });
  await offline.jobs.increment("a", "hours", 1);
  await offline.db.close();
  const next = await connected(server, schema, storage, "ana");
  await next.line.say(next.line.echo(next.line.runs.at(-1), 10, "ana"));
  expect(next.jobs.get("a").hours).toBe(50);
});

test.each([
  ["a later edit", 2, false, 49],
  ["the edit, from an admin", 1, true, 44],
])("a retry counts once after a download that holds %s", async (_, held, isRepeat, figure) => {
  const { db, jobs, line, download } = await adding();
  await line.say(verdicts([REFUSAL]));
  await line.say(download(44, held, isRepeat));
  expect(db.rejected.map((edit) => !!edit.reapplied)).toEqual([isRepeat]);
  await db.rejected[0].retry();
  expect(jobs.get("a").hours).toBe(figure);
});

test.each([
  ["shows as a difference", false, 18],
  ["adds nothing once an admin has applied the edit", true, 18],
])("a retry %s", async (_, isApplied, figure) => {
  const { db, jobs, line, schema, hours } = await adding();
  const [run] = line.runs;
  await line.say(verdicts([{ rejections: [{ seq: 1, code: "rule_refused", reason: "no" }] }]));
  const again = { key: { writer: run.writer, seq: 1, index: 0 } };
  const { edits } = logged(schema, 3, [{ ...hours(18), again }]);
  if (isApplied) await line.say(line.echo({ ...run, edits }, 3, "ana"));
  expect(db.rejected.map((edit) => !!edit.reapplied)).toEqual([isApplied]);
  await db.rejected[0].retry();
  expect(jobs.get("a").hours).toBe(figure);
});

test("a rejected retry is marked once the first edit is applied", async () => {
  const { db, line, schema, hours } = await adding();
  const [run] = line.runs;
  await line.say(verdicts([REFUSAL]));
  await db.rejected[0].retry();
  await pass(1000);
  await line.say(verdicts([{ rejections: [{ ...REFUSAL.rejections[0], seq: line.runs[0].seq }] }]));
  expect(db.rejected.map((edit) => edit.reapplied)).toEqual([undefined]);
  const again = { key: { writer: run.writer, seq: 1, index: 0 } };
  const { edits } = logged(schema, 3, [{ ...hours(18), again }]);
  await line.say(line.echo({ ...run, edits }, 3, "ana"));
  expect(db.rejected.map((edit) => edit.reapplied)).toEqual([true]);
  await db.rejected[0].retry();
  await pass(1000);
  await line.say(verdicts([{ rejections: [{ ...REFUSAL.rejections[0], seq: line.runs[0].seq }] }]));
  expect(db.rejected.map((edit) => edit.reapplied)).toEqual([true]);
});

test("a job that comes back tells that an admin has applied an edit, until a restore may have lost that", async () => {
  const { db, line, arrive, leave } = await adding();
  await line.say(verdicts([REFUSAL]));
  await line.say(leave, arrive(44, SPACE, 5, 1, true));
  expect(db.rejected.map((edit) => edit.reapplied)).toEqual([true]);
  await line.say(close("restored", { epoch: 2 }));
  expect(db.rejected.map((edit) => edit.reapplied)).toEqual([undefined]);
});

test("a create that meets a colleague's record adds its items and members", async () => {
  const schema = inline(
    "{create: jobs, fields: {tags: {type: array, of: string, merge: set}, tools: {type: array, of: {name: string}}}}",
  );
  const { jobs, line } = await connected(scripted(), schema, memory());
  await jobs.create({ id: "a", tags: ["mine"], tools: [] });
  const tools = job(schema, UPDATE, "a", "tools", [{ name: "Saw" }]);
  await line.say(logged(schema, 1, [job(schema, CREATE, "a", "tags", ["theirs"]), tools]));
  expect(jobs.get("a")).toEqual({ id: "a", tags: ["theirs", "mine"], tools: [{ name: "Saw" }] });
});

async function lastSight(storage) {
  const { rows } = await (await storage.open()).load();
  return rows.findLast(([bucket]) => bucket === "queue")[2].ops[0].seen;
}

test("a figure that is typed after a download has seen all of that", async () => {
  const { jobs, line, storage, download } = await adding();
  await line.say(download(44));
  await jobs.update("a", { hours: 20 });
  expect(await lastSight(storage)).toEqual({ cursor: { epoch: 1, position: 9 } });
});

test.each(
  ["another job is erased", "its job moves"].flatMap((event) => [
    [event, "itself"],
    [event, "a copy"],
  ]),
)("a form keeps its cursor if %s, and it is saved from %s", async (event, from) => {
  const { db, jobs, line, schema, storage, record, hours, arrive, leave } = await adding();
  await line.say(verdicts([{ through: 2 }]));
  await db.follow(OTHER);
  const form = from === "itself" ? jobs.get("a") : structuredClone(jobs.get("a"));
  const moves = event === "its job moves";
  await line.say(moves ? leave : logged(schema, 3, [hours(38)]));
  jobs.get("a");
  await line.say(
    moves ? arrive(38, OTHER, 8) : effects(4, { kind: ERASE, record: { ...record, id: "b" } }),
  );
  const there = db.space(moves ? OTHER : SPACE).jobs;
  await there.update(form, { ...form, hours: 17 });
  expect([there.get("a").hours, await lastSight(storage)]).toEqual([
    42,
    { cursor: { epoch: 1, position: 2 } },
  ]);
});

test("an addition that is sent again after a restore shows once, and one made before the download counts alone", async () => {
  const { jobs, line, schema, server, hours, download } = await adding();
  await line.say(
    line.echo({ ...line.runs[0], edits: logged(schema, 3, [hours(18)]).edits }, 3, "ana"),
  );
  await line.say(close("restored", { epoch: 2 }));
  expect(jobs.get("a").hours).toBe(18);
  await jobs.update("a", { hours: 20 });
  const next = await server.accept();
  await next.welcome({ epoch: 2, schema, subject: "ana" });
  await next.stall();
  await next.say(download(8, 1));
  expect(jobs.get("a").hours).toBe(10);
  await next.say(verdicts([{ through: 10 }]));
  await next.say(
    next.echo({ ...next.runs[0], seq: 2, edits: logged(schema, 10, [hours(10)]).edits }, 10, "ana"),
  );
  expect(jobs.get("a").hours).toBe(10);
});

test("an edit that the log had refused shows again after a restore, which may have lost the refusal", async () => {
  const { jobs, line } = await adding();
  await line.say({
    ...line.echo(line.runs[0], 3, "ana"),
    results: [{ code: "rule_refused", effects: [] }],
  });
  expect(jobs.get("a").hours).toBe(13);
  await line.say(close("restored", { epoch: 2 }));
  expect(jobs.get("a").hours).toBe(18);
});

test("a pending edit stays off another space's job with its id, and outlives the erasure of that", async () => {
  const { db, jobs, line, schema, record, hours, leave } = await adding();
  await db.follow(OTHER);
  await line.say({ ...logged(schema, 1, [hours(100, CREATE)]), space: OTHER }, leave);
  expect([jobs.get("a"), db.space(OTHER).jobs.get("a").hours]).toEqual([undefined, 100]);
  await line.say({ ...effects(2, { kind: ERASE, record }), space: OTHER });
  expect(db.pending).toMatchObject([{ ops: [{ set: { hours: 8 } }] }]);
});

test("a record lists the launches that an op names like any other writers", () => {
  const record = missingRecord();
  listOp(record, { writer: 2, seq: 9, index: 0 }, {});
  const mine = Array.from({ length: 2000 }, (_, i) => ({ writer: i + 1, seq: 3 }));
  listOp(record, { writer: 5000, seq: 1, index: 0 }, { mine });
  const edits = [
    [5000, 1],
    [2, 9],
    [1023, 3],
    [1, 4],
    [1024, 3],
  ];
  expect(edits.map(([writer, seq]) => hasPassed(record, { writer, seq }))).toEqual([
    true,
    true,
    true,
    false,
    false,
  ]);
});
