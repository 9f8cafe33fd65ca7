// A device that says that it is level shows what the server has, whichever connection, user or
// history has brought its records.

import { expect, test, vi } from "vitest";
import { positionBetween } from "../src/index.js";
import { ERASE } from "../src/lens/index.js";
import { memory } from "../src/storage/memory.js";
import { Inbox } from "../src/sync/inbox.js";
import { intercept, launch, tokenFor } from "./support/device.js";
import { connected, job, JOBS, logged, step } from "./support/jobs.js";
import { inline } from "./support/schemas.js";
import { CREATE, effects, scripted, UPDATE, verdicts } from "./support/script.js";
import { encodeServerFrames } from "./support/wire.js";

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
  const added = logged(schema, 2, [job(schema, UPDATE, "a", "hours", 5)]);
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
  await line.say(effects(1, { kind: ERASE, record: job(schema, CREATE, "a", "status", "") }));
  expect([jobs.list(), db.pending.length]).toEqual([[], 1]);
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
    if (position === 2) await next.say({ ...next.sent("erased")[0], records: [] });
    if (position === 6) {
      expect(done).not.toHaveBeenCalled();
      await next.say(next.sent("erased")[0]);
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
      if (question) await next.say({ ...question, records: [] });
      await next.emit("close");
    }
    expect([done.mock.calls.length, db.rejected.length]).toEqual([1, 3]);
    const asked = server.lines.flatMap((each) => each.sent("erased").slice(0, 1));
    expect(new Set(asked.map(({ space }) => space)).size).toBe(3);
  },
);

test("a brief connection lists only the newest unfinished frames", () => {
  const inbox = new Inbox();
  for (const name of "abcdefghijkl") inbox.begin({ kind: "begin", name, size: 100, offset: 0 });
  expect(inbox.reconnect(true)).toMatchObject([{ name: "k" }, { name: "l" }]);
});
