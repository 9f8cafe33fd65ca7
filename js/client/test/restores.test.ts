// What a device does when its cluster has been restored from a backup, on a scripted server.

import { expect, test } from "vitest";
import { RESOLVE } from "../src/lens/index.js";
import { memory } from "../src/storage/memory.js";
import { launch } from "./support/device.js";
import { connected, job, JOBS, logged, step } from "./support/jobs.js";
import { inline } from "./support/schemas.js";
import { close, CREATE, pass, scripted, UPDATE, verdicts } from "./support/script.js";
import { encodeServerFrames } from "./support/wire.js";

/** The job "a" has 10 hours at position 1, and the device has added 5 at position 2. */
async function withAddition() {
  const [server, schema, storage] = [scripted(), inline(JOBS), memory()];
  const { db, jobs, line } = await connected(server, schema, storage);
  const created = logged(schema, 1, [job(schema, CREATE, "a", "hours", 10)]);
  await line.say(created);
  await jobs.increment("a", "hours", 5);
  const [run] = line.runs;
  await line.say({ ...line.echo(run, 2), revision: 1 }, verdicts([{ through: 2 }]));
  const hours: number[] = [];
  jobs.watchOne("a", (record) => hours.push(record.hours));
  /** Returns the next connection, once it has been welcomed. */
  const reconnect = async (epoch = 2, from = line) => {
    await from.say(close("restored", { epoch }));
    const next = await server.accept();
    await next.welcome({ epoch: epoch || 1, schema });
    return next;
  };
  /** The same, but the server makes the queue wait once, so that a download can come before the verdicts. */
  const restore = async (epoch = 2, from = line) => {
    const next = await reconnect(epoch, from);
    await next.stall();
    return next;
  };
  const download = (...changes) => [
    step({ resume: "1", log: encodeServerFrames(changes) }),
    step({ first: false, cursor: changes.length }),
  ];
  return { db, jobs, line, schema, storage, created, run, hours, reconnect, restore, download };
}

async function queued(storage) {
  const { rows } = await (await storage.open()).load();
  return rows.flatMap(([bucket, , edit]) => (bucket === "queue" ? edit.ops : []));
}

test("an applied edit is sent again unasked, under its own number and with its former position", async () => {
  const { db, storage, run, restore, hours } = await withAddition();
  const next = await restore();
  expect([next.hello.epoch, next.sent("follow")[0].cursor, db.details.restores]).toEqual([2, 0, 1]);
  expect(next.runs).toMatchObject([{ writer: run.writer, seq: 1 }]);
  const at = { epoch: 1, position: 2 };
  expect(await queued(storage)).toMatchObject([{ again: { first: at, former: [at] } }]);
  expect([hours, db.setAside]).toEqual([[15], []]);
});

test.each([
  ["lacks", 0],
  ["has", 1],
])("an addition shows once throughout if the backup %s it", async (_, has) => {
  const { db, created, run, restore, download, hours } = await withAddition();
  const next = await restore();
  const again = { ...next.echo(run, 2), revision: 1 };
  await next.say(...download(created, ...(has ? [again] : [])));
  await next.say(verdicts([{ through: 2 }]));
  if (!has) await next.say(again);
  expect([hours, db.pending]).toEqual([[15], []]);
});

test("the download is asked for once the edits that are sent again have their verdicts", async () => {
  const { jobs, reconnect } = await withAddition();
  const next = await reconnect();
  await jobs.update("a", { status: "made since" });
  expect([next.sent("follow"), next.sent("sync")]).toEqual([[], []]);
  await next.say(verdicts([{ through: 2 }]));
  expect([next.sent("follow"), next.sent("sync")]).toMatchObject([[{ cursor: 0 }], [{}]]);
});

test("a job that the backup lacks shows with its additions until they are decided again", async () => {
  const { jobs, line, created, restore, download } = await withAddition();
  const saves = [() => jobs.create({ id: "b", hours: 1 }), () => jobs.increment("b", "hours", 2)];
  for (const [i, save] of saves.entries()) {
    await save();
    await line.say(
      { ...line.echo(line.runs[0], 3 + i), revision: 1 },
      verdicts([{ through: 3 + i }]),
    );
  }
  await (await restore()).say(...download(created));
  expect(jobs.get("b").hours).toBe(3);
});

test("a rejected edit is sent again with its code, and is neither shown nor listed twice", async () => {
  const { db, jobs, line, storage, restore, hours } = await withAddition();
  const rejections = [{ seq: 2, code: "rule_refused", reason: "too many" }];
  await jobs.increment("a", "hours", 500);
  await line.say(verdicts([{ through: 3, rejections }]));
  const next = await restore();
  expect((await queued(storage)).map(({ again }) => again.rejected)).toEqual([
    undefined,
    "rule_refused",
  ]);
  expect(db.pending).toHaveLength(1);
  await next.say(
    verdicts([{ through: 3, rejections: [{ ...rejections[0], reason: "as before" }] }]),
  );
  expect([hours, db.rejected]).toMatchObject([[15, 515, 15], [{ reason: "too many" }]]);
});

test("an edit that the operator has set aside waits for resend", async () => {
  const { db, jobs, created, run, restore, download } = await withAddition();
  const next = await restore();
  await next.say(
    ...download(created),
    verdicts([{ rejections: [{ seq: 1, code: "restored", reason: "" }] }]),
  );
  expect([db.setAside, db.rejected, jobs.get("a").hours]).toMatchObject([
    [{ reason: "restored" }],
    [],
    10,
  ]);
  await db.resend();
  await pass();
  expect([jobs.get("a").hours, next.runs[0].writer === run.writer]).toEqual([15, false]);
});

test("the conflicts of the old copy are dropped at once", async () => {
  const { db, line, schema, restore } = await withAddition();
  const cleared = job(schema, UPDATE, "a", "hours", null);
  const results = [{ effects: [{ kind: RESOLVE, overwrote: [cleared.writes[0].slot] }] }];
  await line.say({ ...logged(schema, 3, [cleared]), results });
  expect(db.conflicts).toHaveLength(1);
  await restore();
  expect(db.conflicts).toEqual([]);
});

test("if positions may be used again, no edit goes on naming one", async () => {
  const { jobs, storage, restore } = await withAddition();
  await jobs.update("a", { status: "before" });
  await restore(0);
  await jobs.update("a", { status: "after" });
  const nothing = { seen: { cursor: { epoch: 0, position: 0 }, except: [{ slot: 0 }] } };
  const ops = await queued(storage);
  expect(ops).toMatchObject([nothing, nothing, nothing]);
  expect(ops[0].again.first).toBeUndefined();
});

test("after a restore, the cells of a lost version are not read as those of its successor", async () => {
  const lost = inline(JOBS, "{add: jobs.remarks, type: string}");
  const successor = inline(JOBS, "{add: jobs.due, type: timestamp}");
  const [server, storage] = [scripted(), memory()];
  const before = await connected(server, lost, storage);
  const ops = Array.from({ length: 2000 }, (_, i) => job(lost, CREATE, `${i}`, "remarks", "rusty"));
  await before.line.say(logged(lost, 1, ops));
  await pass(1000);
  await before.line.say(close("restored", { epoch: 2, wait: 60_000 }));
  expect(before.jobs.get("0").remarks).toBe("rusty");
  await before.db.close();

  const opening = launch(2, { schema: successor, storage, ...server.options });
  await pass(1000);
  const { jobs } = await opening;
  expect([jobs.get("0").due, jobs.count({ where: { due: null } })]).toEqual([null, 2000]);
  const line = await server.accept();
  await line.welcome({ epoch: 2, schema: successor });
  const due = "2030-01-01T00:00:00Z";
  await line.say(step({ cursor: 0, time: 1 }));
  await line.say(logged(successor, 1, [job(successor, CREATE, "b", "due", due)]));
  expect(jobs.list()).toMatchObject([{ id: "b", due }]);
});

const HELD = {
  seq: 1,
  count: 1,
  code: "record_missing",
  reason: "it is held until what it needs returns after the restore: the job does not exist",
} as const;

test("a hold is not listed if a download that has the edit has overtaken it", async () => {
  const { db, jobs, created, restore, download } = await withAddition();
  const next = await restore();
  await next.say(...download(created, { ...next.echo(next.runs[0], 2), revision: 1 }));
  await next.say(verdicts([{ through: 1, rejections: [HELD] }]));
  expect([db.rejected, db.pending, jobs.get("a").hours]).toEqual([[], [], 15]);
});

test("a held edit and its retry are listed as one, once both are applied", async () => {
  const [server, schema] = [scripted(), inline(JOBS)];
  const { db, jobs, line } = await connected(server, schema, memory());
  const restore = async (from, epoch: number) => {
    await from.say(close("restored", { epoch }));
    const next = await server.accept();
    await next.welcome({ epoch, schema });
    return next;
  };
  await line.say(logged(schema, 1, [job(schema, CREATE, "a", "hours", 10)]));
  await jobs.increment("a", "hours", 5);
  const second = await restore(line, 2);
  await second.say(verdicts([{ through: 1, rejections: [HELD] }]));
  await second.say(step({ cursor: 1 }));
  await db.rejected[0].retry();
  const third = await restore(second, 3);
  expect(third.runs).toHaveLength(2);
  await third.say(verdicts([{ through: 5 }, { through: 6 }]));
  expect(db.pending).toHaveLength(1);
});

test.each([
  ["lacks", 0],
  ["has", 1],
])("a retried addition shows once if the backup of a second restore %s it", async (_, has) => {
  const { db, jobs, created, run, reconnect, restore, download } = await withAddition();
  const second = await reconnect();
  await second.say(verdicts([{ through: 1, rejections: [HELD] }]));
  await second.say(...download(created));
  await db.rejected[0].retry();
  expect(jobs.get("a").hours).toBe(15);
  const third = await restore(3, second);
  await third.say(...download(created, ...(has ? [{ ...third.echo(run, 2), revision: 1 }] : [])));
  expect(jobs.get("a").hours).toBe(15);
});

test.each([
  ["lacks", 0],
  ["has", 1],
])("so it does if that backup %s it, and the sum has been written since", async (_, has) => {
  const { db, jobs, schema, created, run, reconnect, restore, download } = await withAddition();
  const second = await reconnect();
  await second.say(verdicts([{ through: 1, rejections: [HELD] }]));
  await second.say(...download(created));
  await db.rejected[0].retry();
  const third = await restore(3, second);
  const own = has ? [{ ...third.echo(run, 2), revision: 1 }] : [];
  const later = logged(schema, 2 + has, [job(schema, UPDATE, "a", "hours", 110 + 5 * has)]);
  await third.say(...download(created, ...own, { ...later, epoch: 3 }));
  expect(jobs.get("a").hours).toBe(115);
});
