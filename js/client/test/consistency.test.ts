// A device that says that it is level shows what the server has, whichever connection, user or
// history has brought its records.

import { expect, test, vi } from "vitest";
import { positionBetween, type Storage } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { Transaction } from "../src/store/rows.js";
import { Inbox } from "../src/sync/inbox.js";
import { decodeEdit, decodeRecord, encodeEdit, encodeRecord } from "../src/wire/bodies.js";
import { Writer } from "../src/wire/codec.js";
import type { Snapshot } from "../src/wire/frames.js";
import { intercept, launch, tokenFor } from "./support/device.js";
import { inline } from "./support/schemas.js";
import { change, close, page, pass, scripted, verdicts } from "./support/script.js";
import { encodeServerFrames } from "./support/wire.js";
import {
  ARRIVE,
  CREATE,
  ERASE,
  makeCell,
  NOBODY,
  OVERWRITE,
  PURGE,
  REFUSAL,
  UPDATE,
  type Conflict,
  type Bundle,
  type Op,
  type OpKind,
} from "../src/lens/index.js";

const JOBS = "{create: jobs, fields: {status: string, hours: {type: int, merge: sum}}}";

/** A step of a download that has no page. */
const step = (rest: Partial<Snapshot>) =>
  page({}, { page: new Uint8Array(), pageBytes: 0, ...rest });

/** An op on a job, in the words of a schema's last version. */
function job(schema: Bundle, kind: OpKind, id: string, path: string, value: unknown): Op {
  const { slot: table, fields } = schema.versions.at(-1)!.tables[0];
  const { slot } = fields.find((field) => field.path === path)!;
  return { kind, table, id, sets: [{ slot, value: value as never }] };
}

const logged = (schema: Bundle, position: number, ops: Op[]) => ({
  ...change(position, ops),
  version: schema.version,
  revision: schema.version,
});

/** Launches a device, and connects it to a server that has its schema. */
async function connected(
  server: ReturnType<typeof scripted>,
  schema: Bundle,
  storage: Storage,
  user = "",
) {
  const token = user ? tokenFor(user) : undefined;
  const device = await launch(1, { schema, storage, token, ...server.options });
  const line = await server.accept();
  await line.welcome({ schema, subject: user });
  return { ...device, line };
}

/** Two processes on one store, which both have a job with no hours, at position 1. */
async function twoProcesses() {
  const [server, schema] = [scripted(), inline(JOBS)];
  const storage = intercept(memory(), (commit) => commit());
  const first = await connected(server, schema, storage);
  await first.line.say(logged(schema, 1, [job(schema, CREATE, "a", "hours", 0)]));
  return { schema, first, second: await connected(server, schema, storage) };
}

test("a download does not apply again what another connection has stored meanwhile", async () => {
  const { schema, first, second } = await twoProcesses();
  const op = job(schema, UPDATE, "a", "hours", 5);
  const ops = [{ ...op, sets: [{ ...op.sets[0], base: [0] }] }] as Op[];
  const added = { ...logged(schema, 2, []), edits: [encodeEdit({ seen: 1, time: 0, ops })] };
  const steps = [
    step({ keep: true, resume: "1" }),
    step({ first: false, resume: "2", log: encodeServerFrames([added]), cursor: 1 }),
    step({ first: false, cursor: 2 }),
  ];
  for (const { line, jobs } of [first, second]) {
    await line.say(...steps);
    expect(jobs.get("a").hours).toBe(5);
  }
});

test.each([
  ["ana", undefined],
  ["mallory", 5],
])("another user's download with a mark for %s leaves %s on show", async (subject, hours) => {
  const [server, schema, storage] = [scripted(), inline(JOBS), memory()];
  const { db, jobs, line } = await connected(server, schema, storage, "ana");
  await jobs.create({ id: "a", hours: 5 });
  db.setToken(tokenFor("bo"));
  const bos = await server.accept();
  await bos.welcome({ schema, subject: "bo" });
  // The download holds the edit, and the job has since gone.
  await bos.say(step({ cursor: 9, shared: [{ subject, launch: line.runs[0].launch, next: 2 }] }));
  db.setToken(tokenFor("ana"));
  expect([jobs.get("a")?.hours, db.pending.length]).toEqual([hours, 1]);
});

test("after a sign-out has removed a space, the next user's applied edit stays until it is downloaded", async () => {
  const [server, schema] = [scripted(), inline(JOBS)];
  const { db, jobs, line } = await connected(server, schema, memory(), "ana");
  await line.level(0);
  await db.signOut({ remove: true });
  db.setToken(tokenFor("bo"));
  await jobs.create({ id: "a" });
  const bos = await server.accept();
  await bos.welcome({ schema, subject: "bo" });
  await bos.say(verdicts([{ through: 1 }]));
  expect([db.pending.length, jobs.count()]).toEqual([0, 1]);
});

test("an index is not kept when the lens that is published is not the one that was bundled", async () => {
  const done = (closed: string) =>
    inline(
      JOBS,
      `{convert: jobs, from: [status], to: {done: bool}, up: {done: 'status == "${closed}"'}, down: {status: 'done ? "${closed}" : "open"'}}`,
    );
  const [server, storage, old] = [scripted(), memory(), inline(JOBS)];
  const before = await connected(server, old, storage);
  await before.line.say(logged(old, 1, [job(old, CREATE, "a", "status", "finished")]));
  await before.db.close();
  const { jobs } = await launch(2, { schema: done("closed"), storage, ...server.options });
  expect(jobs.count({ where: { done: false } })).toBe(1);
  await (await server.accept()).welcome({ schema: done("finished") });
  expect([jobs.get("a").done, jobs.count({ where: { done: false } })]).toEqual([true, 0]);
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

test.each([
  ["had forgotten its launch", 2, 0],
  ["was backed up before it", 1, 1],
])("if a restored cluster %s, an applied edit is lost or not", async (_, through, lost) => {
  const [server, schema] = [scripted(), inline(JOBS)];
  const { db, jobs, line } = await connected(server, schema, memory());
  await line.say(logged(schema, 1, [job(schema, CREATE, "a", "hours", 0)]));
  await jobs.create({ id: "b" });
  await line.say({ ...line.echo(line.runs[0], 2), revision: 1 }, close("restored", { epoch: 2 }));
  const next = await server.accept();
  await next.welcome({ epoch: 2, schema });
  await next.say(step({ cursor: 9, forgotten: { through, made: Date.now() } }));
  expect(db.setAside).toHaveLength(lost);
});

test("a deleted record follows the records that its fields read", async () => {
  const schema = inline(
    "{create: patients, fields: {name: string}}, {create: readings, fields: {patient: {type: ref, to: patients}}}",
    "{add: readings.whose, type: string, from: patient.name}",
  );
  const { db } = await launch(2, { schema });
  const { patients, readings } = db.space(db.spaces[0]);
  await patients.create({ id: "p", name: "Old" });
  await readings.create({ id: "r", patient: "p" });
  await readings.delete("r");
  expect(readings.list({ deleted: true })[0].whose).toBe("Old");
  await patients.update("p", { name: "New" });
  expect(readings.list({ deleted: true })[0].whose).toBe("New");
});

test("a pending create of a record that has been erased is not shown", async () => {
  const [server, schema] = [scripted(), inline(JOBS)];
  const { db, jobs, line } = await connected(server, schema, memory());
  await jobs.create({ id: "a", status: "secret" });
  const erasure = { ...job(schema, ERASE, "a", "status", ""), sets: [] };
  await line.say({ ...logged(schema, 1, [erasure]), author: "" });
  expect([jobs.list(), db.pending.length]).toEqual([[], 1]);
});

test("a write follows the edit that shows again once a later one has been rejected", async () => {
  const [server, schema, storage] = [scripted(), inline(JOBS), memory()];
  const before = await launch(1, { schema, storage });
  await before.jobs.create({ id: "a" });
  for (const status of ["stays", "refused"]) await before.jobs.update("a", { status });
  await before.db.close();
  const { jobs, line } = await connected(server, schema, storage);
  await jobs.update("a", { hours: 1 });
  const [{ launch: earlier }] = line.runs;
  await line.say(
    verdicts([{ through: 3, rejections: [{ seq: 3, count: 1, code: "invalid", reason: "" }] }]),
  );
  await jobs.update("a", { status: "next" });
  await line.say(verdicts([{ through: 4 }]));
  const { edits } = line.runs.at(-1)!;
  expect(decodeEdit(edits.at(-1)!).ops[0].follows).toMatchObject([[earlier, 2, expect.anything()]]);
});

test("a record stays between two others that were pending when it was put there", async () => {
  const schema = inline(
    "{create: jobs, fields: {photos: {type: list, of: {url: string}}}}",
    "{extract: jobs.photos, into: photos, parent: job, position: rank}",
  );
  const { jobs, photos, line } = await connected(scripted(), schema, memory());
  await jobs.create({ id: "a" });
  for (const id of ["first", "last"]) await photos.create({ id, job: "a" });
  const rank = positionBetween(photos.get("first").rank, photos.get("last").rank);
  await photos.create({ id: "middle", job: "a", rank });
  for (const position of [1, 2]) {
    const echo = { ...line.echo(line.runs[0], position), revision: 2 };
    await line.say(echo, verdicts([{ through: position + echo.edits.length - 1 }]));
  }
  const order = photos.list({ orderBy: "rank" }).map(({ id }) => id);
  expect(order).toEqual(["first", "middle", "last"]);
});

test("after a download has removed a record that had moved, an older copy is withheld", async () => {
  const [server, schema, other] = [scripted(), inline(JOBS), "south:depot"];
  const { db, jobs, line } = await connected(server, schema, memory());
  await db.follow(other);
  // Only a server writes this op, which ends with the record and its conflicts.
  const ops = [{ ...job(schema, ARRIVE, "a", "status", ""), sets: [] }];
  const record = encodeRecord({ ...decodeRecord(undefined), born: 4096 });
  const body = new Writer()
    .raw(encodeEdit({ seen: 0, time: 0, ops }))
    .bytes(record)
    .number(0);
  const arrival = { ...logged(schema, 1, []), edits: [body.finish()], author: "", via: "east:a" };
  await line.say(arrival);
  expect(jobs.count()).toBe(1);
  await line.say(step({ cursor: 9 }), { ...arrival, space: other });
  expect([jobs.count(), db.space(other).jobs.count()]).toEqual([0, 0]);
});

test("the records that are made below a withheld one show when it does", async () => {
  const schema = inline(
    `{create: jobs, fields: {status: string}},
    {create: readings, fields: {of: {type: ref, to: jobs, on_delete: cascade}}},
    {create: marks, fields: {of: {type: ref, to: readings, on_delete: cascade}}}`,
  );
  const [server, other] = [scripted(), "south:depot"];
  const { db, line } = await connected(server, schema, memory());
  await db.follow(other);
  const ops = [{ ...job(schema, ARRIVE, "a", "status", ""), sets: [] }];
  const body = new Writer()
    .raw(encodeEdit({ seen: 0, time: 0, ops }))
    .bytes(encodeRecord({ ...decodeRecord(undefined), born: 4096 }))
    .number(0);
  const arrival = { ...logged(schema, 1, []), edits: [body.finish()], author: "", via: "east:a" };
  const { jobs, readings, marks } = db.space(other);
  const counts = () => [jobs, readings, marks].map((each) => each.count());
  const child = (name: string, id: string, value: string): Op => {
    const { slot: table, fields } = schema.versions[0].tables.find((each) => each.name === name)!;
    return { kind: CREATE, table, id, sets: [{ slot: fields[0].slot, value }] };
  };
  const children = logged(schema, 2, [child("readings", "r", "a"), child("marks", "m", "r")]);
  await line.say(arrival, { ...arrival, space: other }, { ...children, space: other });
  expect(counts()).toEqual([0, 0, 0]);
  await line.say({ ...logged(schema, 2, [{ ...ops[0], kind: PURGE }]), author: "", via: other });
  expect(counts()).toEqual([1, 1, 1]);
});

test("a log that comes between pages is applied only to the records whose pages have come", async () => {
  const [server, schema] = [scripted(), inline(JOBS)];
  const { jobs, line } = await connected(server, schema, memory());
  const ops = ["a", "z"].map((id) => job(schema, CREATE, id, "hours", 1));
  const [log, through] = [encodeServerFrames([logged(schema, 1, ops)]), { ...ops[0], id: "m" }];
  await line.say(step({ resume: "1", log, through }), step({ first: false, cursor: 2 }));
  expect(jobs.list().map(({ id }) => id)).toEqual(["a"]);
});

test.each([
  [false, true],
  [true, false],
])(
  "synced needs only the end of the log that it first heard of, unless moving is %s",
  async (moving, resolves) => {
    const [server, schema, done] = [scripted(), inline(JOBS), vi.fn()];
    const { db, line } = await connected(server, schema, memory());
    await line.emit("close");
    void db.synced().then(done, () => {});
    // The log grows by two with each connection, which brings one change.
    for (let position = 1; position <= 6; position++) {
      const next = await server.accept();
      await next.welcome({ schema });
      await next.say({ kind: "behind", space: db.spaces[0], head: 2 * position, moving });
      if (position <= 2) expect(done).not.toHaveBeenCalled();
      await next.say(logged(schema, position, [job(schema, CREATE, `${position}`, "hours", 1)]));
      await next.emit("close");
    }
    expect(done.mock.calls.length > 0).toBe(resolves);
  },
);

test("on short connections too, synced waits to hear what was erased in a space that is not followed", async () => {
  const [server, schema, done] = [scripted(), inline(JOBS), vi.fn()];
  const { db, line } = await connected(server, schema, memory());
  await db.space("north:other").jobs.create({ id: "a", status: "secret" });
  await line.say(verdicts([{ rejections: [{ seq: 1, count: 1, code: "forbidden", reason: "" }] }]));
  await line.emit("close");
  void db.synced().then(done, () => {});
  for (let position = 1; position <= 6; position++) {
    const next = await server.accept();
    await next.welcome({ schema });
    await next.say({ kind: "behind", space: db.spaces[0], head: 2 * position });
    await next.say(logged(schema, position, [job(schema, CREATE, `${position}`, "hours", 1)]));
    if (position === 2) await next.say({ ...next.sent("erased")[0], keys: [] });
    if (position === 6) {
      expect(done).not.toHaveBeenCalled();
      await next.say({ ...next.sent("erased")[0], since: [0] });
    }
    await next.emit("close");
  }
  expect([done.mock.calls.length, db.rejected[0].ops[0].set]).toEqual([1, {}]);
});

test.each([true, false])(
  "synced ends although each connection answers one question about erasures (barriers pass: %s)",
  async (passes) => {
    const [server, schema, done] = [scripted(), inline(JOBS), vi.fn()];
    const { db, line } = await connected(server, schema, memory());
    for (const space of ["north:a", "north:b", "north:c"]) {
      await db.space(space).jobs.create({ id: "a", status: "secret" });
      await line.say(
        verdicts([{ rejections: [{ seq: 1, count: 1, code: "forbidden", reason: "" }] }]),
      );
    }
    await line.emit("close");
    void db.synced().then(done, () => {});
    for (let position = 1; position <= 12 && done.mock.calls.length === 0; position++) {
      const next = await server.accept();
      await next.welcome({ schema });
      await next.say(logged(schema, position, [job(schema, CREATE, `${position}`, "hours", 1)]));
      if (passes) await next.level(position, db.spaces[0]);
      else await next.say({ kind: "behind", space: db.spaces[0], head: position + 1 });
      const [question] = next.sent("erased");
      if (question) await next.say({ ...question, keys: [] });
      await next.emit("close");
    }
    expect([done.mock.calls.length, db.rejected.length]).toEqual([1, 3]);
    const asked = server.lines.flatMap((each) => each.sent("erased").slice(0, 1));
    expect(new Set(asked.map(({ space }) => space)).size).toBe(3);
  },
);

test("a job that moves while an edit to it is being saved is not shown without the edit", async () => {
  const [server, schema, other] = [scripted(), inline(JOBS), "south:depot"];
  let disk: Promise<void> | undefined;
  const storage = intercept(memory(), async (commit) => (await disk, commit()));
  const { db, jobs, line } = await connected(server, schema, storage);
  await db.follow(other);
  const move = (kind: OpKind, position: number) => {
    const ops = [{ ...job(schema, kind, "a", "status", ""), sets: [] }];
    const body = new Writer().raw(encodeEdit({ seen: 0, time: 0, ops }));
    if (kind === ARRIVE)
      body.bytes(encodeRecord({ ...decodeRecord(undefined), born: 4096, origin: 7 })).number(0);
    return { ...logged(schema, position, []), edits: [body.finish()], author: "", via: "east:a" };
  };
  await line.say(move(ARRIVE, 1));
  await line.say({ ...move(ARRIVE, 1), space: other });
  let write!: () => void;
  disk = new Promise((resolve) => (write = resolve));
  await line.say(move(PURGE, 2));
  const saved = jobs.update("a", { hours: 5 });
  const [there, shown] = [db.space(other).jobs, new Set()];
  there.watchOne("a", (record) => record && shown.add(record.hours));
  write();
  await saved;
  await pass();
  expect(there.get("a")).toBeUndefined();
  for (let barrier = 0; barrier < 2; barrier++) await line.level(2);
  expect([there.get("a").hours, [...shown]]).toEqual([5, [5]]);
});

test("a job that moves has the device read only a little of a backlog of other edits", async () => {
  const [server, schema, backlog] = [scripted(), inline(JOBS), 500];
  const { db, jobs, line } = await connected(server, schema, memory());
  await db.follow("south:depot");
  await Promise.all(Array.from({ length: backlog }, () => jobs.create({ hours: 1 })));
  let reads = 0;
  const { all } = Transaction.prototype;
  vi.spyOn(Transaction.prototype, "all").mockImplementation(function* (this: Transaction, bucket) {
    for (const row of all.call(this, bucket)) yield (reads++, row);
  });
  const ops = [{ ...job(schema, ARRIVE, "a", "status", ""), sets: [] }];
  const body = new Writer().raw(encodeEdit({ seen: 0, time: 0, ops }));
  body.bytes(encodeRecord({ ...decodeRecord(undefined), born: 4096 })).number(0);
  await line.say({ ...logged(schema, 1, []), edits: [body.finish()], author: "", via: "east:a" });
  expect(jobs.get("a")).toBeDefined();
  expect(reads).toBeLessThan(backlog / 2);
});

test("a brief connection lists only the newest unfinished frames", () => {
  const inbox = new Inbox();
  for (const name of "abcdefghijkl") inbox.begin({ kind: "begin", name, size: 100, offset: 0 });
  expect(inbox.reconnect(true)).toMatchObject([{ name: "k" }, { name: "l" }]);
});

test("a delete that turns away two edits of one HTTP request is listed with each", async () => {
  const [server, schema] = [scripted(), inline(JOBS)];
  const { db, line } = await connected(server, schema, memory());
  const stamp = (position: number, author: string, launch: number) =>
    makeCell({ ...NOBODY, position, version: 1, author, launch, seq: position }, 0, null);
  const conflicts = ["first", "second"].map((status, i): Conflict => {
    const op = job(schema, UPDATE, "a", "status", status);
    const [lost, won] = [stamp(2 + i, "office", 0), stamp(1, db.author, 7)];
    return { kind: REFUSAL, table: op.table, id: "a", lost, won, work: [op], seen: 0 };
  });
  await db.follow("north:first");
  await line.say(step({ space: "north:first", cursor: 99, conflicts }));
  expect(db.conflicts).toHaveLength(2);
});

test("a conflict that a download brings with its moved record is listed once, and stays dismissed", async () => {
  const [server, schema] = [scripted(), inline(JOBS)];
  const { db, line } = await connected(server, schema, memory());
  const { table, sets } = job(schema, CREATE, "a", "status", "");
  // A move gives the same writes new positions.
  const download = async (space: string, position: number) => {
    const [lost, won] = [db.author, "office"].map((author, i) =>
      makeCell(
        { ...NOBODY, position: position + i, version: 1, author, launch: 7 + i, seq: 1 },
        sets[0].slot,
        author,
      ),
    );
    await db.follow(space);
    await line.say(
      step({ space, cursor: 99, conflicts: [{ kind: OVERWRITE, table, id: "a", lost, won }] }),
    );
    return db.conflicts.length;
  };
  expect([await download("north:first", 1), await download("south:second", 11)]).toEqual([1, 1]);
  await db.conflicts[0].dismiss();
  expect([db.conflicts.length, await download("east:third", 21)]).toEqual([0, 0]);
});
