// What a device shows and writes from the news of a restore until its edits have their verdicts.

import fc from "fast-check";
import { crc32 } from "node:zlib";
import { expect, onTestFinished, test, vi } from "vitest";
import { tagOf } from "../src/edit/follows.js";
import { uncreatedMark } from "../src/edit/heard.js";
import { CREATE, ERASE, makeDiff, MAX_OPS, NOBODY, PURGE, SEQ_SPAN } from "../src/lens/index.js";
import { meant, readBefore, REFUSE, Translator, UPDATE } from "../src/lens/index.js";
import { applyDiff, disputes, disputing, MAX_FOLLOWS } from "../src/lens/index.js";
import type { Bundle, Code, Fields, Op, OpKind } from "../src/lens/index.js";
import { asSuccessor, naming, SUCCESSOR } from "../src/lens/meant.js";
import { memory } from "../src/storage/memory.js";
import { QUEUE } from "../src/store/layout.js";
import { Transaction } from "../src/store/rows.js";
import { decodeEdit, decodeRecord, encodeEdit, encodeRecord } from "../src/wire/bodies.js";
import type { Snapshot } from "../src/wire/frames.js";
import { compareKeys } from "../src/wire/pages.js";
import { intercept, launch, SPACE } from "./support/device.js";
import { inline } from "./support/schemas.js";
import { change, close, page, pass, scripted, verdicts } from "./support/script.js";
import { encodePage } from "./support/wire.js";

/** The key under which the server says of a create that its record takes the edits to a lost one. */
const REMADE = 5;

const ALARMS = [
  "{create: jobs, fields: {kind: string, value: string}}",
  `{partition: jobs, into: alarms, where: 'kind == "alarm"'}`,
];
const USED = "{create: jobs, fields: {used: {type: int, default: 0, merge: sum}}}";

/** A device of one version, and a server that has the whole schema. */
async function world(schema: Bundle, version = schema.version, storage = memory()) {
  const [server, reader] = [scripted(), new Translator(schema.versions)];
  const own = { ...schema, version, versions: schema.versions.slice(0, version) };
  const { db, jobs } = await launch(1, { schema: own, storage, ...server.options });
  let [line, position, epoch] = [await server.accept(), 0, 1];
  await line.welcome({ schema });
  const send = (creates: Op[], rest: Partial<Snapshot> = {}, born = 1) => {
    const records = creates.map((op) => {
      const record = decodeRecord(undefined);
      reader.apply(record, op, 0, { ...NOBODY, position: born, version, author: "office" });
      if (op.id === "moved") record.arrived = 1;
      return { table: op.table, id: op.id, body: encodeRecord(record) };
    });
    records.sort(compareKeys);
    const all = encodePage({ ...records[0], id: "" }, records.at(-1)!, 1, records);
    return line.say(page({}, { page: all, pageBytes: all.length, cursor: position, ...rest }));
  };
  return {
    db,
    jobs,
    op(kind: OpKind, name: string, set: Fields, bases: Fields = {}): Op {
      const [collection, id] = name.split("/");
      const { slot: table, fields } = reader.shape(version, collection)!;
      const sets = fields
        .filter(({ path }) => path in set)
        .map(({ slot, path }) => {
          const based = path in bases && { base: makeDiff(bases[path], set[path]) };
          return { slot, value: set[path], ...based };
        });
      return { kind, table, id, sets: sets.sort((a, b) => a.slot - b.slot) };
    },
    /** Logs a colleague's edit. */
    log(...ops: Op[]) {
      const edits = [encodeEdit({ seen: position, time: 0, ops })];
      return line.say({ ...change(++position, []), version, revision: schema.version, edits });
    },
    /** Sends a first download. A record whose id is "moved" has come from another space. */
    load: (...creates: Op[]) => send(creates, { cursor: ++position }),
    hear: (next = 2) => line.say(close("restored", { epoch: (epoch = next), wait: 1000 })),
    /** Welcomes the device to the restored cluster, and sends no download yet. */
    async greet() {
      line = await server.accept();
      await line.welcome({ epoch, schema });
    },
    /** Breaks the link, and welcomes the device again. */
    async reconnect() {
      await line.emit("close");
      line = await server.accept();
      await line.welcome({ epoch, schema });
    },
    /** Says of the device's first pending edit that the restored cluster lacks those before it. */
    async gap() {
      line = await server.accept();
      await line.welcome({ epoch, schema });
      await line.say(verdicts([{ status: 1, next: 1 }]));
      await line.emit("close");
    },
    /** Sends the restored space, which has only the records that some ops create. */
    async download(...creates: Op[]) {
      [line, position] = [await server.accept(), 1];
      await line.welcome({ epoch, schema });
      await send(creates);
    },
    /** Sends a restored space whose backup has the edits that the device last pushed. */
    async downloadWithPushed(create: Op) {
      const [{ launch, seq, edits }] = line.runs;
      [line, position] = [await server.accept(), 1];
      await line.welcome({ epoch, schema });
      await send([create], { marks: [{ launch, next: seq + edits.length }] });
    },
    /** Sends a restored space whose log ended at a position in the backup. */
    async downloadTo(restored: number, create: Op, beforeSending?: () => void) {
      [line, position] = [await server.accept(), restored];
      await line.welcome({ epoch, schema });
      beforeSending?.();
      await send([create], { restored: [restored] });
    },
    /** Sends a space that has been restored several times, with one record that was created at a position. */
    async downloadAfter(restored: number[], create: Op, born: number) {
      [line, position] = [await server.accept(), restored.at(-1)!];
      await line.welcome({ epoch, schema });
      await send([create], { restored }, born);
    },
    /** Sends a download which holds the edits that the device has pushed, and gives no verdict. */
    absorb(...creates: Op[]) {
      const [{ launch, seq, edits }] = line.runs;
      position += edits.length;
      return send(creates, { marks: [{ launch, next: seq + edits.length }] });
    },
    /** Rejects the first edit that the device has just pushed. */
    reject(code: Code, taken?: Op[], count = 1) {
      const rejections = [{ seq: line.runs[0].seq, count, code, reason: "no", taken }];
      return line.say(verdicts([{ through: position, rejections }]));
    },
    /** Logs that it has been rejected. */
    refuse() {
      const ops: Op[] = [{ kind: REFUSE, table: 0, id: "id_taken", sets: [] }];
      const edits = [encodeEdit({ seen: 0, time: 0, ops })];
      return line.say({ ...line.echo(line.runs[0], ++position), revision: schema.version, edits });
    },
    accept: () => line.say(verdicts([{ through: position }])),
    /** Accepts it at a position that the feed has yet to reach. */
    acceptAhead: (by: number) => line.say(verdicts([{ through: position + by }])),
    pushed: () => ({ run: line.runs[0], ...decodeEdit(line.runs[0].edits[0]).ops[0] }),
    skips: () => line.sent("rewind").some(({ skip }) => skip),
    lastPushed: () => decodeEdit(line.runs.at(-1)!.edits.at(-1)!).ops,
    /** Logs the departure of a record. */
    depart(op: Op) {
      const edits = [encodeEdit({ seen: 0, time: 0, ops: [{ ...op, kind: PURGE, sets: [] }] })];
      const step = { ...change(++position, []), author: "", via: "south:crew" };
      return line.say({ ...step, version, revision: schema.version, edits });
    },
    /** Logs the edits that the device has pushed. */
    echo: () => line.say({ ...line.echo(line.runs[0], ++position), revision: schema.version }),
  };
}

/** The job has no value in the backup, and the restore will lose a colleague's addition of 5. */
async function lostAddition(storage = memory()) {
  const w = await world(inline(USED), 1, storage);
  const create = w.op(CREATE, "jobs/j", {});
  await w.log(create);
  await w.log(w.op(UPDATE, "jobs/j", { used: 5 }));
  return { ...w, download: () => w.download(create) };
}

test("an addition between the news of a restore and the download counts alone", async () => {
  const { jobs, hear, download } = await lostAddition();
  await hear();
  await jobs.update("j", (job) => void job.used++);
  expect(jobs.get("j").used).toBe(6);
  await download();
  expect(jobs.get("j").used).toBe(1);
});

test("an addition that is made while the news of a restore is being saved counts alone", async () => {
  let gate: Promise<void> | undefined;
  const storage = intercept(memory(), async (commit) => (await gate, commit()));
  const { jobs, hear, download } = await lostAddition(storage);
  let open!: () => void;
  gate = new Promise((resolve) => (open = resolve));
  await hear();
  const saved = jobs.update("j", { used: 6 });
  open();
  await Promise.all([saved, pass()]);
  await download();
  expect(jobs.get("j").used).toBe(1);
});

test("a form that was opened before a restore saves only its own addition", async () => {
  const { jobs, hear, download } = await lostAddition();
  const shown = jobs.get("j");
  await hear();
  await download();
  await jobs.update(shown, { used: 6 });
  expect(jobs.get("j").used).toBe(1);
});

test("a record that is held steady does not go on showing a lost addition", async () => {
  const { db, jobs, hear, download } = await lostAddition();
  const end = db.steady();
  await jobs.update("j", { used: 6 });
  await hear();
  await download();
  expect(jobs.get("j").used).toBe(1);
  end();
});

test("a pending addition to a sum that starts from another field shows as it will be stored", async () => {
  const { jobs, op, log, hear, download } = await world(
    inline(
      "{create: jobs, fields: {stock: int}}",
      "{add: jobs.left, type: int, from: stock, merge: sum}",
    ),
  );
  const create = op(CREATE, "jobs/j", { stock: 38 });
  await log(create);
  await log(op(UPDATE, "jobs/j", { left: 46 }, { left: 38 }));
  await jobs.update("j", { left: 49 });
  await hear();
  await download(create);
  expect(jobs.get("j").left).toBe(41);
});

test("such a sum starts from its children as the edit will find them", async () => {
  const { db, jobs, op, log, hear, download } = await world(
    inline(
      "{create: jobs, fields: {stock: int}}, {create: parts, fields: {size: int, job: {type: ref, to: jobs}}}",
      "{add: jobs.total, type: int, from: parts.size.sum(), merge: sum}",
      "{add: parts.share, type: int, from: job.total, merge: sum}",
    ),
  );
  const { parts } = db.space(SPACE);
  const part = (id: string, size: number) => op(CREATE, `parts/${id}`, { job: "j", size });
  const creates = [op(CREATE, "jobs/j", {}), part("a", 1)].map((each) => naming(each, [77, true]));
  await log(...creates);
  await log(part("lost", 10));
  await parts.create({ id: "earlier", job: "j", size: 100 });
  await parts.update("a", { share: 111 + 2 });
  await jobs.update("j", { total: 111 + 3 });
  await parts.create({ id: "later", job: "j", size: 1000 });
  await hear();
  await download(...creates);
  expect([jobs.get("j").total, parts.get("a").share]).toEqual([104, 103]);
  await log(part("b", 20));
  expect([jobs.get("j").total, parts.get("a").share]).toEqual([124, 123]);
});

test("a colleague's item stays on show between the news of a restore and the download", async () => {
  const { jobs, op, log, hear } = await world(
    inline(
      "{create: jobs, fields: {tools: {type: array, of: {name: string}}}}",
      "{alter: jobs.tools, type: list, key: name}",
    ),
    1,
  );
  await log(op(CREATE, "jobs/j", { tools: [] }));
  await jobs.update("j", { tools: [{ name: "saw" }] });
  await log(op(UPDATE, "jobs/j", { tools: [{ name: "awl" }] }, { tools: [] }));
  const { tools } = jobs.get("j");
  expect(tools).toHaveLength(2);
  await hear();
  expect(jobs.get("j").tools).toEqual(tools);
});

test("an edit that the old records hold is not shown twice after a restore", async () => {
  const { jobs, op, log, absorb, hear, download } = await world(inline(USED));
  await log(op(CREATE, "jobs/j", { used: 1 }));
  await jobs.update("j", { used: 6 });
  await pass();
  await absorb(op(CREATE, "jobs/j", { used: 6 }));
  await hear();
  expect(jobs.get("j").used).toBe(6);
  await download(op(CREATE, "jobs/j", { used: 1 }));
  expect(jobs.get("j").used).toBe(6);
});

test("an item that a later change has brought along is not added again by a lost edit", async () => {
  const { db, jobs, op, log, echo, hear, download } = await world(
    inline(
      "{create: jobs, fields: {tools: {type: array, of: {name: string, state: string}}}}",
      "{alter: jobs.tools, type: list, key: name}",
    ),
  );
  const create = op(CREATE, "jobs/j", { tools: [] });
  await log(create);
  await jobs.update("j", (job) => void job.tools.push({ name: "saw", state: "new" }));
  await pass();
  await echo();
  await jobs.update("j", (job) => void (job.tools[0].state = "worn"));
  await hear();
  await download(create);
  expect(await db.resend()).toHaveLength(1);
  expect(jobs.get("j").tools).toMatchObject([{ name: "saw", state: "worn" }]);
});

const TOOLS = inline(
  "{create: jobs, fields: {tools: {type: array, of: {name: string, size: int, state: string}}}}",
  "{alter: jobs.tools, type: list, key: name}",
);

test("a lost addition is not taken for a colleague's like item, which they have changed", async () => {
  const { db, jobs, op, log, echo, hear, download } = await world(TOOLS);
  const create = op(CREATE, "jobs/j", { tools: [] });
  await log(create);
  await jobs.update("j", (job) => void job.tools.push({ name: "saw", state: "new" }));
  await pass();
  await echo();
  const [saw] = jobs.get("j").tools;
  await hear();
  await download(create);
  await log(op(UPDATE, "jobs/j", { tools: [saw] }, { tools: [] }));
  await log(op(UPDATE, "jobs/j", { tools: [{ ...saw, state: "worn" }] }, { tools: [saw] }));
  await db.resend();
  expect(jobs.get("j").tools).toMatchObject([{ state: "worn" }, { state: "new" }]);
});

test.each([
  ["is pending", false, false, ["worn"]],
  ["has been applied", true, false, ["worn"]],
  ["will meet a colleague's like item", false, true, ["worn", "new"]],
  ["has met a colleague's like item", true, true, ["worn", "new"]],
])("an addition is retried when the change to its item %s", async (_, isApplied, isAlike, want) => {
  const { db, jobs, op, log, echo, reject } = await world(TOOLS);
  await log(op(CREATE, "jobs/j", { tools: [] }));
  await jobs.update("j", (job) => void job.tools.push({ name: "saw", state: "new" }));
  await pass();
  const { tools } = jobs.get("j");
  const changed = jobs.update("j", (job) => void (job.tools[0].state = "worn"));
  await Promise.all([changed, reject("rule_refused"), pass()]);
  if (isAlike) await log(op(UPDATE, "jobs/j", { tools }, { tools: [] }));
  if (isApplied) await echo();
  expect(jobs.get("j").tools).toMatchObject([{ state: "worn" }]);
  await db.rejected[0].retry();
  expect(jobs.get("j").tools).toMatchObject(want.map((state) => ({ state })));
});

test.each([
  ["has kept a field", { state: "worn" }],
  ["has kept none", { name: "awl", state: "worn" }],
])("a retry adds its item after all if a pending change that %s is rejected too", async (_, to) => {
  const { db, jobs, op, log, reject } = await world(TOOLS);
  await log(op(CREATE, "jobs/j", { tools: [] }));
  await jobs.update("j", (job) => void job.tools.push({ name: "saw", state: "new" }));
  await pass();
  const changed = jobs.update("j", (job) => void Object.assign(job.tools[0], to));
  await Promise.all([changed, reject("rule_refused"), pass()]);
  await pass();
  await db.rejected[0].retry();
  expect(jobs.get("j").tools).toMatchObject([to]);
  await reject("rule_refused");
  await pass();
  const want = { name: "saw", state: "new" };
  expect([jobs.get("j").tools, db.rejected.length]).toMatchObject([[want], 1]);
});

/** Ana retries her saw while her change to it is pending. Bo's addition of another comes before both. */
async function retriedBesideAColleagues(hers: Fields, his: Fields) {
  const { db, jobs, op, log, echo, reject } = await world(TOOLS);
  await log(op(CREATE, "jobs/j", { tools: [] }));
  await jobs.update("j", (job) => void job.tools.push(hers));
  const [{ id }] = jobs.get("j").tools;
  await pass();
  const changed = jobs.update("j", (job) => void (job.tools[0].state = "worn"));
  await Promise.all([changed, reject("rule_refused"), pass()]);
  await pass();
  await db.rejected[0].retry();
  await log(op(UPDATE, "jobs/j", { tools: [{ ...his, id }] }, { tools: [] }));
  await echo();
  await pass();
  return jobs.get("j").tools;
}

test("a retry keeps each field of its item if a colleague adds one with that id first", async () => {
  const saw = { id: "1", name: "saw", size: 1, state: "new" };
  const tools = await retriedBesideAColleagues(saw, { ...saw, size: 5 });
  expect(tools).toMatchObject([{ size: 1, state: "worn" }]);
});

test("a retry adds its item if a colleague adds an equal one first", async () => {
  const saw = { name: "saw", state: "new" };
  expect(await retriedBesideAColleagues(saw, saw)).toHaveLength(2);
});

test("an old app's retry adds no item twice while its change to the item is pending", async () => {
  const schema = inline(
    "{create: jobs, fields: {tools: {type: array, of: {name: string, size: int, state: string}}}}",
    "{alter: jobs.tools, type: list}",
  );
  const { db, jobs, op, log, reject } = await world(schema, 1);
  await log(op(CREATE, "jobs/j", { tools: [] }));
  await jobs.update("j", (job) => void job.tools.push({ name: "saw", size: 1, state: "new" }));
  await pass();
  const changed = jobs.update("j", (job) => void (job.tools[0].state = "worn"));
  await Promise.all([changed, reject("rule_refused"), pass()]);
  await db.rejected[0].retry();
  expect(jobs.get("j").tools).toHaveLength(1);
});

/** Ana has retried her saw, while her change to it has been sent and has no verdict. */
async function waitingRetry(storage = memory()) {
  const w = await world(TOOLS, TOOLS.version, storage);
  const create = w.op(CREATE, "jobs/j", { tools: [] });
  await w.log(create);
  await w.jobs.update("j", (job) => void job.tools.push({ name: "saw", state: "new" }));
  await pass();
  const changed = w.jobs.update("j", (job) => void (job.tools[0].state = "worn"));
  await Promise.all([changed, w.reject("rule_refused"), pass()]);
  await pass();
  await w.db.rejected[0].retry();
  const added = () => {
    const [{ value, base }] = w.pushed().sets;
    return (value as Fields[]).length - (applyDiff(base!, value) as Fields[]).length;
  };
  return { ...w, create, added, seq: () => w.pushed().run.seq };
}

test("a retry is sent only once the log has told what the change to its item has met", async () => {
  const { acceptAhead, echo, seq, added } = await waitingRetry();
  await acceptAhead(1);
  await pass();
  expect(seq()).toBe(2);
  await echo();
  await pass();
  expect([seq(), added()]).toEqual([3, 0]);
});

test("a retry that waits through a restore adds its item if the change is then rejected", async () => {
  const { jobs, create, hear, download, reject, seq, added } = await waitingRetry();
  await hear();
  await download(create);
  await reject("rule_refused");
  await pass();
  expect([seq(), added(), jobs.get("j").tools]).toMatchObject([3, 1, [{ state: "new" }]]);
});

test("a retry that has left its item out adds it after all, if a restore loses the change", async () => {
  const { jobs, create, acceptAhead, echo, hear, download, seq, added } = await waitingRetry();
  await acceptAhead(1);
  await echo();
  await pass();
  expect([seq(), added()]).toEqual([3, 0]);
  await hear();
  await download(create);
  await pass();
  expect([added(), jobs.get("j").tools]).toMatchObject([1, [{ state: "new" }]]);
});

test.each([
  ["the verdict of the change", false],
  ["what the change has met", true],
])("a retry does not wait for room to record %s", async (_, hasVerdict) => {
  let isFull = false;
  const storage = intercept(memory(), async (commit) => {
    if (isFull) throw new DOMException("no room", "QuotaExceededError");
    return commit();
  });
  const { jobs, acceptAhead, echo, pushed, seq, added } = await waitingRetry(storage);
  await jobs.create({ id: "later" });
  isFull = !hasVerdict;
  await acceptAhead(1);
  isFull = true;
  if (hasVerdict) await echo();
  await pass(1000);
  expect([seq(), pushed().run.edits.length]).toEqual([3, 2]);
  expect([added(), disputes(pushed()).length]).toEqual([1, 1]);
});

test.each(["its link breaks", "the change is rejected"])(
  "a full device sends a waiting retry even if %s",
  async (event) => {
    let isFull = false;
    const storage = intercept(memory(), async (commit) => {
      if (isFull) throw new DOMException("no room", "QuotaExceededError");
      return commit();
    });
    const { acceptAhead, reject, reconnect, pushed, seq, added } = await waitingRetry(storage);
    isFull = true;
    if (event === "its link breaks") {
      await acceptAhead(1);
      await pass(1000);
      await reconnect();
    } else await reject("rule_refused");
    await pass(1000);
    expect([seq(), added(), disputes(pushed()).length]).toEqual([3, 1, 1]);
  },
);

test("a retry adds its item beside a colleague's equal one, if a restore loses the change", async () => {
  const { db, jobs, op, echo, hear, download, added } = await waitingRetry();
  const [saw] = jobs.get("j").tools;
  await echo();
  await pass();
  await hear();
  await download(op(CREATE, "jobs/j", { tools: [{ ...saw, state: "new" }] }));
  await pass();
  expect([db.setAside.length, added()]).toEqual([1, 1]);
});

test("so it does if the storage had been too full to keep that change", async () => {
  const storage = intercept(memory(), async (commit, writes) => {
    if (writes.some(([bucket, , row]) => bucket.startsWith("applied ") && row))
      throw new DOMException("no room", "QuotaExceededError");
    return commit();
  });
  const { db, jobs, op, echo, hear, download, seq, added } = await waitingRetry(storage);
  const [saw] = jobs.get("j").tools;
  await echo();
  await pass();
  await hear();
  await download(op(CREATE, "jobs/j", { tools: [{ ...saw, state: "new" }] }));
  await pass();
  expect([db.setAside.length, seq(), added()]).toEqual([0, 3, 1]);
});

test("an op that follows as many edits as it may drops the oldest to say that it is disputed", () => {
  const follows = [...Array(MAX_FOLLOWS).keys()].map((i) => [7, i + 1, false] as const);
  const op = disputing({ kind: UPDATE, table: 1, id: "j", sets: [], follows }, 2);
  const [sent] = decodeEdit(encodeEdit({ seen: 0, time: 0, ops: [op] })).ops;
  expect(disputes(sent)).toHaveLength(1);
  expect(sent.follows).toEqual([...follows.slice(1), ...disputes(sent)]);
});

test("a retry whose record has left adds its item, and is disputed", async () => {
  const { create, depart, accept, pushed, added } = await waitingRetry();
  await depart(create);
  await accept();
  await pass();
  expect([added(), disputes(pushed()).length]).toEqual([1, 1]);
});

test("a retry adds no item twice once the conflict of its change has been dismissed", async () => {
  const { db, jobs, op, log, echo, reject } = await world(TOOLS);
  await log(op(CREATE, "jobs/j", { tools: [] }));
  await jobs.update("j", (job) => void job.tools.push({ name: "saw", state: "new" }));
  await pass();
  const changed = jobs.update("j", (job) => void (job.tools[0].state = "worn"));
  await Promise.all([changed, reject("rule_refused"), pass()]);
  await echo();
  await db.conflicts[0].dismiss();
  expect(db.conflicts).toEqual([]);
  await db.rejected[0].retry();
  expect([jobs.get("j").tools, db.conflicts]).toMatchObject([[{ state: "worn" }], []]);
});

test("a pending child is not shown where a restore has taken its parent away", async () => {
  const { db, op, load, hear, download } = await world(
    inline(
      "{create: jobs, fields: {name: string}}, {create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}",
    ),
  );
  const { photos } = db.space(SPACE);
  await load(op(CREATE, "jobs/moved", {}), op(CREATE, "jobs/lost", {}));
  await photos.create({ id: "p", job: "moved" });
  await photos.create({ id: "q", job: "lost" });
  expect(photos.list()).toHaveLength(2);
  for (const epoch of [2, 3]) {
    await hear(epoch);
    await download(op(CREATE, "jobs/other", {}));
    expect(photos.list()).toMatchObject([{ id: "q" }]);
  }
});

test("nor is a lost child that is sent again", async () => {
  const { db, op, load, echo, hear, download } = await world(
    inline(
      "{create: jobs, fields: {name: string}}, {create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}",
    ),
  );
  const { photos } = db.space(SPACE);
  await load(op(CREATE, "jobs/moved", {}));
  await photos.create({ id: "p", job: "moved" });
  await pass();
  await echo();
  await hear();
  await download(op(CREATE, "jobs/other", {}));
  await db.resend();
  expect(photos.list()).toEqual([]);
});

test.each([false, true])(
  "an edit that is sent again says that it had heard of a rejected create (dismissed: %s)",
  async (isDismissed) => {
    const { db, op, log, echo, reject, hear, download, pushed } = await world(
      inline(
        "{create: jobs, fields: {kind: string, value: string}}",
        `{partition: jobs, into: alarms, where: 'kind == "alarm"'}`,
      ),
    );
    const { jobs, alarms } = db.space(SPACE);
    await jobs.create({ id: "x", kind: "tag" });
    await pass();
    const { launch, seq } = pushed().run;
    const heard = [launch, seq + tagOf(SPACE) * SEQ_SPAN, false];
    const create = op(CREATE, "alarms/x", { kind: "alarm" });
    await log(create);
    await reject("id_taken");
    if (isDismissed) await db.rejected[0].dismiss();
    await alarms.update("x", { value: "checked" });
    await pass();
    await echo();
    await hear();
    await download(create);
    await db.resend();
    await pass();
    expect(pushed().follows).toContainEqual(heard);
    await reject("rule_refused");
    await db.rejected.at(-1)!.retry();
    await pass();
    expect(pushed().follows).toContainEqual(heard);
  },
);

test.each(["by a form that has missed a write", "after a large edit"])(
  "an edit that is made %s says that it had heard of a rejected create",
  async (how) => {
    const { db, op, log, reject, pushed } = await world(
      inline(
        "{create: jobs, fields: {kind: string, value: string}}",
        `{partition: jobs, into: alarms, where: 'kind == "alarm"'}`,
      ),
    );
    const { alarms } = db.space(SPACE);
    const ids = [...Array(how === "after a large edit" ? 300 : 0).keys(), "x"].map(String);
    await db.transact(SPACE, ({ jobs }) => ids.forEach((id) => jobs.create({ id, kind: "tag" })));
    await pass();
    const [{ launch, seq }, create] = [pushed().run, op(CREATE, "alarms/x", { kind: "alarm" })];
    await log(create);
    await reject("id_taken", [create]);
    const shown = alarms.get("x");
    if (ids.length === 1) await log(op(UPDATE, "alarms/x", { value: "Bo's" }));
    await alarms.update(shown, { value: "checked" });
    await pass();
    expect(pushed().follows).toContainEqual([launch, seq + tagOf(SPACE) * SEQ_SPAN, false]);
  },
);

test("a form misses another tab's write, although a rejection from before a restore had a later cursor", async () => {
  const storage = memory();
  const { db, jobs, op, log, reject, hear, download, echo, accept, pushed } = await world(
    inline("{create: jobs, fields: {name: string}}"),
    1,
    storage,
  );
  const create = op(CREATE, "jobs/j", { name: "Pump" });
  for (let n = 0; n < 5; n++) await log(create);
  await jobs.update("j", { name: "Rejected" });
  await pass();
  await reject("rule_refused");
  await db.rejected[0].dismiss();
  await hear();
  await download(create);
  const shown = jobs.get("j");
  const schema = inline("{create: jobs, fields: {name: string}}");
  const tab = await launch(1, { schema, storage, connect: false });
  await tab.jobs.update("j", { name: "The other tab's" });
  await pass();
  await echo();
  await accept();
  await jobs.update(shown, { name: "Typed" });
  await pass();
  // It has not seen that write, nor does it follow it.
  const { sets, follows = [], run } = pushed();
  expect([sets[0].value, decodeEdit(run.edits[0]).seen]).toEqual(["Typed", 1]);
  expect(follows.filter(([launch]) => launch)).toEqual([]);
});

test("an edit says that it had heard of the first of 257 rejected creates", async () => {
  const { db, op, log, reject, pushed } = await world(
    inline(
      "{create: jobs, fields: {kind: string, value: string}}",
      `{partition: jobs, into: alarms, where: 'kind == "alarm"'}`,
    ),
  );
  const ids = [...Array(257).keys()].map(String);
  await db.transact(SPACE, ({ jobs }) => ids.forEach((id) => jobs.create({ id, kind: "tag" })));
  await pass();
  const { launch, seq } = pushed().run;
  const creates = ids.map((id) => op(CREATE, `alarms/${id}`, { kind: "alarm" }));
  await log(...creates);
  await reject("id_taken", creates);
  await db.space(SPACE).alarms.update("0", { value: "checked" });
  await pass();
  expect(pushed().follows ?? []).toContainEqual([launch, seq + tagOf(SPACE) * SEQ_SPAN, false]);
});

test("a verdict with many taken ids rewrites an edit on top of them twice, and not for each id", async () => {
  const { db, op, reject, hear, download, pushed } = await world(inline(...ALARMS));
  const ids = [...Array(50).keys()].map(String);
  await db.transact(SPACE, ({ jobs }) => ids.forEach((id) => jobs.create({ id, kind: "tag" })));
  await pass();
  await db.transact(SPACE, ({ jobs }) => ids.forEach((id) => jobs.update(id, { value: "on top" })));
  const put = vi.spyOn(Transaction.prototype, "put");
  onTestFinished(() => put.mockRestore());
  await reject(
    "id_taken",
    ids.map((id) => op(CREATE, `alarms/${id}`, {})),
  );
  await pass();
  expect(put.mock.calls.filter(([bucket, , row]) => bucket === QUEUE && row).length).toBe(2);
  await hear();
  await download(op(CREATE, "alarms/0", { kind: "alarm" }));
  await pass();
  expect(pushed().follows?.map(([launch]) => launch)).toContain(uncreatedMark("0"));
});

test("an edit says after a restore that it rests on a rejected create, and so does its retry", async () => {
  const { db, op, reject, hear, download, pushed } = await world(
    inline(
      "{create: jobs, fields: {kind: string, value: string}}",
      `{partition: jobs, into: alarms, where: 'kind == "alarm"'}`,
    ),
  );
  const [ids, create] = [["x", "y"], op(CREATE, "alarms/x", { kind: "alarm" })];
  await db.transact(SPACE, ({ jobs }) => ids.forEach((id) => jobs.create({ id, kind: "tag" })));
  await pass();
  await db.transact(SPACE, ({ jobs }) => ids.forEach((id) => jobs.update(id, { value: "red" })));
  await reject("id_taken", [create]);
  const uncreated = [1 + crc32("x"), create.table + tagOf(SPACE) * SEQ_SPAN, false];
  const noted = () =>
    decodeEdit(pushed().run.edits[0]).ops.map(({ follows = [] }) =>
      follows.filter(([, seq]) => seq >= SEQ_SPAN),
    );
  await hear();
  await download(create);
  expect(noted()).toEqual([[uncreated], []]);
  await reject("record_missing");
  await db.rejected[1].retry();
  await pass();
  expect(noted()).toEqual([[uncreated], []]);
});

test.each(["the log", "a download"])(
  "an edit does not rest on a rejected create that %s had taken off the screen before its verdict",
  async (how) => {
    const { db, op, log, refuse, absorb, reject, pushed } = await world(
      inline(
        "{create: jobs, fields: {kind: string, value: string}}",
        `{partition: jobs, into: alarms, where: 'kind == "alarm"'}`,
      ),
    );
    const create = op(CREATE, "alarms/x", { kind: "alarm" });
    const { jobs, alarms } = db.space(SPACE);
    await jobs.create({ id: "x", kind: "tag" });
    await pass();
    if (how === "the log") await log(create).then(refuse);
    else await absorb(create);
    await alarms.update("x", { value: "red" });
    await reject("id_taken", [create]);
    expect(pushed().follows?.filter(([, seq]) => seq >= SEQ_SPAN) ?? []).toEqual([]);
  },
);

test.each([
  ["its author's create, which has no values", true],
  ["a colleague's create", true],
  ["a download, where it may be a namesake", false],
])("a new job that is held steady is first stored by %s", async (how, isKnown) => {
  const w = await world(inline("{create: jobs, fields: {name: string}}"));
  const { db, jobs, op, log } = w;
  await log(op(CREATE, "jobs/first", {}));
  const end = db.steady();
  await jobs.create({ id: "new" });
  await pass();
  await jobs.update("new", { name: "Pump" });
  if (!isKnown) await w.absorb(op(CREATE, "jobs/new", {}));
  else if (how.startsWith("its")) await w.echo();
  else await log(op(CREATE, "jobs/new", { name: "Bo's" }));
  await log(op(CREATE, "jobs/later", {}));
  const both = db.transact(SPACE, ({ jobs }) =>
    ["new", "later"].forEach((id) => jobs.update(id, { name: "Valve" })),
  );
  if (isKnown) await both;
  else await expect(both).rejects.toMatchObject({ code: "invalid" });
  end();
});

test("a new job that is held steady is known in a download that has none of its author's writes", async () => {
  const { db, jobs, op, log, absorb, pushed } = await world(inline(PHOTOS));
  await log(op(CREATE, "jobs/first", {}));
  db.steady();
  await jobs.create({ id: "new" });
  await pass();
  await jobs.update("new", { name: "Pump" });
  await absorb(pushed());
  await log(op(CREATE, "jobs/later", {}));
  await db.transact(SPACE, ({ jobs }) =>
    ["new", "later"].forEach((id) => jobs.update(id, { name: "Valve" })),
  );
});

test.each(["before", "after"])(
  "an edit that is made while a rejection is being saved names that create, if the log brings the other record %s it",
  async (when) => {
    let gate: Promise<void> | undefined;
    const storage = intercept(memory(), async (commit) => (await gate, commit()));
    const schema = inline(
      "{create: jobs, fields: {kind: string, value: string}}",
      `{partition: jobs, into: alarms, where: 'kind == "alarm"'}`,
    );
    const { db, jobs, op, log, reject, hear, download, pushed } = await world(schema, 2, storage);
    const create = op(CREATE, "alarms/x", { kind: "alarm" });
    await jobs.create({ id: "x", kind: "tag" });
    await pass();
    const rejected = meant(pushed());
    if (when === "before") await log(create);
    let open!: () => void;
    gate = new Promise((resolve) => (open = resolve));
    await reject("id_taken", [create]);
    const saved = jobs.update("x", { value: "red" });
    open();
    await Promise.all([saved, pass()]);
    await hear();
    await download(create);
    expect([meant(pushed()), db.space(SPACE).alarms.get("x").value]).toEqual([rejected, null]);
  },
);

test("an edit to the first record of an empty space stays off a namesake", async () => {
  const { jobs, op, log, echo, depart } = await world(inline(PHOTOS));
  const second = op(CREATE, "jobs/j", { name: "Second" });
  await jobs.create({ id: "j", name: "First" });
  await pass();
  await jobs.update("j", { name: "For the first" });
  await echo();
  await depart(second);
  await log(second);
  expect(jobs.get("j").name).toBe("Second");
});

test("an edit that is made while a new record's create and departure are being saved stays off a namesake", async () => {
  let gate: Promise<void> | undefined;
  const storage = intercept(memory(), async (commit) => (await gate, commit()));
  const { jobs, op, log, echo, depart } = await world(inline(PHOTOS), 1, storage);
  const second = op(CREATE, "jobs/j", { name: "Second" });
  await log(op(CREATE, "jobs/other", {}));
  await jobs.create({ id: "j", name: "First" });
  await pass();
  let open!: () => void;
  gate = new Promise((resolve) => (open = resolve));
  await log(op(CREATE, "jobs/slow", {})); // so that the next two are saved together
  await echo();
  await depart(second);
  const openFirst = open;
  gate = new Promise((resolve) => (open = resolve));
  openFirst();
  await pass();
  const saved = jobs.update("j", { name: "For the first" });
  open();
  await Promise.all([saved, pass()]);
  await log(second);
  expect(jobs.get("j").name).toBe("Second");
});

test("a pending edit does not show on a namesake that a download brings", async () => {
  const { jobs, op, log, load } = await world(inline("{create: jobs, fields: {name: string}}"));
  const [j, k] = ["j", "k"].map((id) => op(CREATE, `jobs/${id}`, { name: "Pump" }));
  await log(k, j); // in a download, each record is made by the first op of the log
  for (const id of ["j", "k"]) await jobs.update(id, { name: "Valve" });
  await load(j, k);
  expect(jobs.list()).toMatchObject([{ name: "Pump" }, { name: "Valve" }]);
});

test.each(["in one download", "in a download and then by the log"])(
  "a form from an earlier launch is refused if its id has changed hands %s",
  async (how) => {
    const [schema, storage] = [inline(PHOTOS), memory()];
    const { op, log, load } = await world(schema, 1, storage);
    const [other, second] = ["other", "j"].map((id) => op(CREATE, `jobs/${id}`, {}));
    await log(other, op(CREATE, "jobs/j", { name: "First" }));
    if (how === "in one download") await load(other, second);
    else await load(other).then(() => log(second));
    const { jobs } = await launch(1, { schema, storage, connect: false });
    await expect(jobs.update({ id: "j", name: "First" }, { name: "Typed" })).rejects.toMatchObject({
      code: "record_missing",
    });
    await jobs.update({ id: "other", name: "" }, { name: "A form may alter what it shows" });
  },
);

test("a lost edit that is sent again before the download is not shown twice, and adds no item twice", async () => {
  const { db, jobs, op, log, echo, hear, gap, download } = await world(
    inline(
      "{create: jobs, fields: {used: {type: int, default: 0, merge: sum}, tools: {type: array, of: {name: string, state: string}}}}",
      "{alter: jobs.tools, type: list, key: name}",
    ),
  );
  const create = op(CREATE, "jobs/j", { used: 1, tools: [] });
  await log(create);
  await jobs.update("j", { used: 6, tools: [{ name: "saw", state: "new" }] });
  await pass();
  await echo();
  await jobs.update("j", (job) => void (job.used++, (job.tools[0].state = "worn")));
  await hear();
  await gap();
  expect(await db.resend()).toHaveLength(1);
  const want = { used: 7, tools: [{ state: "worn" }] };
  expect(jobs.get("j")).toMatchObject(want);
  await download(create);
  expect(jobs.get("j")).toMatchObject(want);
});

const PHOTOS =
  "{create: jobs, fields: {name: string}}, {create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}";

test("a pending child is not shown if its parent had left before the backup, and is if that was lost", async () => {
  const { db, op, log, hear, downloadTo } = await world(inline(PHOTOS));
  const { photos } = db.space(SPACE);
  for (const id of ["left", "lost"]) await log(op(CREATE, `jobs/${id}`, {}));
  await photos.create({ id: "p", job: "left" });
  await photos.create({ id: "q", job: "lost" });
  await hear();
  await downloadTo(1, op(CREATE, "jobs/other", {}));
  expect(photos.list()).toMatchObject([{ id: "q" }]);
});

test("a child that is made while its parent's departure is being saved goes with it", async () => {
  let gate: Promise<void> | undefined;
  const storage = intercept(memory(), async (commit) => (await gate, commit()));
  const { db, op, log, depart } = await world(inline(PHOTOS), 1, storage);
  const [{ photos }, job] = [db.space(SPACE), op(CREATE, "jobs/j", {})];
  await log(job);
  let open!: () => void;
  gate = new Promise((resolve) => (open = resolve));
  await depart(job);
  const saved = photos.create({ id: "p", job: "j" });
  const shown: unknown[] = [];
  db.space(SPACE).jobs.watchOne("j", (now) => now || shown.push(photos.get("p")));
  open();
  await Promise.all([saved, pass()]);
  expect([...shown, photos.get("p")]).toEqual([undefined, undefined]);
});

test.each(["after it", "with it"])(
  "an edit that is made while its record's departure is being saved stays off a namesake that comes %s",
  async (when) => {
    let gate: Promise<void> | undefined;
    const storage = intercept(memory(), async (commit) => (await gate, commit()));
    const { jobs, op, log, load, depart } = await world(inline(PHOTOS), 1, storage);
    const [first, second] = ["First", "Second"].map((name) => op(CREATE, "jobs/j", { name }));
    await log(op(CREATE, "jobs/other", {}));
    await log(first);
    let open!: () => void;
    gate = new Promise((resolve) => (open = resolve));
    await (when === "with it" ? load(second) : depart(first));
    const saved = jobs.update("j", { name: "For the first" });
    const openFirst = open;
    gate = new Promise((resolve) => (open = resolve));
    openFirst();
    await pass();
    expect(jobs.get("j")?.name).toBe(when === "with it" ? "Second" : undefined);
    open();
    await Promise.all([saved, pass()]);
    if (when === "after it") await log(second);
    expect(jobs.get("j").name).toBe("Second");
  },
);

test.each([
  "pending",
  "a child",
  "made after the news",
  "a child made after the news",
  "lost",
  "rejected",
  "left behind",
  "lost, and left behind",
])("an edit says after a restore which record it means (%s)", async (kind) => {
  const { db, jobs, op, log, depart, echo, reject, hear, download, pushed } = await world(
    inline(PHOTOS),
  );
  const job = op(CREATE, "jobs/j", {});
  await log(op(CREATE, "jobs/other", {}));
  await log(job);
  if (kind.endsWith("after the news")) await hear();
  if (kind.startsWith("a child")) await db.space(SPACE).photos.create({ job: "j" });
  else await jobs.update("j", { name: "Pump" });
  await pass();
  if (kind.startsWith("lost")) await echo();
  if (kind === "rejected") await reject("rule_refused");
  if (kind.endsWith("left behind")) await depart(job).then(() => log(job));
  if (!kind.endsWith("after the news")) await hear();
  await download(job);
  await db.setAside[0]?.resend();
  await db.rejected[0]?.retry();
  await pass();
  const tag = tagOf(SPACE) * SEQ_SPAN;
  const key = kind.startsWith("a child") ? pushed().sets[0].slot : 0;
  expect(meant(pushed(), key)).toEqual([tag + 2 * MAX_OPS, false]);
  expect(readBefore(pushed())).toBe(2);
});

test("an entity stays deleted if a restore loses its record, and can be written once it is named again", async () => {
  const { db, jobs, op, log, echo, hear, download } = await world(
    inline(
      "{create: jobs, fields: {customer: string}}",
      "{extract: jobs, key: customer, into: customers, reference: customer_id}, {add: customers.note, type: string}",
    ),
  );
  const { customers } = db.space(SPACE);
  const job = op(CREATE, "jobs/j", { customer_id: "wile" });
  await log(job);
  await customers.update("wile", { note: "lost" });
  await pass();
  await echo();
  await customers.delete("wile");
  await hear();
  await download(job);
  expect(customers.list()).toEqual([]);
  await jobs.create({ customer_id: "wile" });
  await customers.update("wile", { note: "back" });
  expect(customers.list()).toMatchObject([{ note: "back" }]);
});

test("a pending edit to a lost record does not show on an earlier one with its id", async () => {
  const { jobs, op, log, hear, downloadTo } = await world(inline(PHOTOS));
  const job = op(CREATE, "jobs/j", { name: "Pump" });
  await log(op(CREATE, "jobs/other", {}));
  await log(job);
  await jobs.update("j", { name: "Valve" });
  await hear();
  await downloadTo(1, job);
  expect(jobs.get("j").name).toBe("Pump");
});

test("an edit that is made while the download of a restored space is being saved means the old record", async () => {
  let gate: Promise<void> | undefined;
  const storage = intercept(memory(), async (commit) => (await gate, commit()));
  const { jobs, op, log, hear, downloadTo, pushed } = await world(inline(PHOTOS), 1, storage);
  const job = op(CREATE, "jobs/j", {});
  await log(op(CREATE, "jobs/other", {}));
  await log(job);
  await hear();
  let open!: () => void;
  await downloadTo(1, job, () => void (gate = new Promise((resolve) => (open = resolve))));
  const saved = jobs.update("j", { name: "Valve" });
  open();
  await Promise.all([saved, pass()]);
  await pass();
  expect(meant(pushed())[0]).toBe(tagOf(SPACE) * SEQ_SPAN + 2 * MAX_OPS);
});

test.each([true, false])(
  "a lost addition that is sent again before the download of a second restore is there once (its change is in that backup: %s)",
  async (isKept) => {
    const { db, jobs, op, log, echo, hear, download, downloadWithPushed } = await world(TOOLS);
    const create = op(CREATE, "jobs/j", { tools: [] });
    await log(create);
    await jobs.update("j", (job) => void job.tools.push({ name: "saw", state: "new" }));
    await pass();
    await echo();
    await jobs.update("j", (job) => void (job.tools[0].state = "worn"));
    const { tools } = jobs.get("j");
    await hear();
    await download(create);
    await echo();
    await hear(3);
    await db.setAside[0].resend();
    await (isKept ? downloadWithPushed(op(CREATE, "jobs/j", { tools })) : download(create));
    expect(jobs.get("j").tools).toMatchObject([{ name: "saw", state: isKept ? "worn" : "new" }]);
  },
);

test("an item is there once if a second restore loses its change and its repeated addition", async () => {
  const { db, jobs, op, log, echo, accept, hear, download } = await world(TOOLS);
  const create = op(CREATE, "jobs/j", { tools: [] });
  await log(create);
  await jobs.update("j", (job) => void job.tools.push({ name: "saw", state: "new" }));
  await pass();
  await echo();
  await jobs.update("j", (job) => void (job.tools[0].state = "worn"));
  await hear();
  await download(create);
  await echo();
  await accept();
  await db.resend();
  await pass();
  await echo();
  await accept();
  await hear(3);
  await download(create);
  expect(await db.resend()).toHaveLength(2);
  expect(jobs.get("j").tools).toMatchObject([{ name: "saw", state: "worn" }]);
});

test("a repeated addition shows its item while it waits, if a second restore has lost the change", async () => {
  const { db, jobs, op, log, echo, accept, hear, download } = await world(TOOLS);
  const create = op(CREATE, "jobs/j", { tools: [] });
  await log(create);
  await jobs.update("j", (job) => void job.tools.push({ name: "saw", state: "new" }));
  await pass();
  await echo();
  await jobs.update("j", (job) => void (job.tools[0].state = "worn"));
  await hear();
  await download(create);
  await echo();
  await accept();
  await jobs.create({ id: "ahead" });
  await db.resend();
  expect(jobs.get("j").tools).toMatchObject([{ name: "saw", state: "worn" }]);
  await hear(3);
  expect(jobs.get("j").tools).toMatchObject([{ name: "saw", state: "worn" }]);
  await download(create);
  expect(jobs.get("j").tools).toMatchObject([{ name: "saw", state: "new" }]);
});

test.each(["before", "after"])(
  "an item is there once if its addition is sent again %s a second restore, and a third loses both",
  async (when) => {
    const { db, jobs, op, log, echo, accept, hear, download } = await world(TOOLS);
    const create = op(CREATE, "jobs/j", { tools: [] });
    const restore = (epoch: number) => hear(epoch).then(() => download(create));
    const apply = () => pass().then(echo).then(accept);
    await log(create);
    await jobs.update("j", (job) => void job.tools.push({ name: "saw", state: "new" }));
    await pass();
    await echo();
    if (when === "after") await pass(1000);
    await jobs.update("j", (job) => void (job.tools[0].state = "worn"));
    await restore(2);
    await apply();
    if (when === "before") await db.resend();
    await restore(3);
    if (when === "after") await db.setAside[0].resend();
    await apply();
    expect(jobs.get("j").tools).toMatchObject([{ name: "saw", state: "new" }]);
    await restore(4);
    expect(await db.resend()).toHaveLength(2);
    expect(jobs.get("j").tools).toMatchObject([{ name: "saw", state: "worn" }]);
  },
);

// This is a known issue. The restore has lost the alarm, so the server applies the create, and its verdict comes before the download.
test.fails("an acknowledged create does not show on a lost record across a partition", async () => {
  const { db, jobs, op, log, hear, greet, acceptAhead } = await world(inline(...ALARMS));
  await log(op(CREATE, "jobs/other", { kind: "tag" }));
  await jobs.create({ id: "j", kind: "tag" });
  await log(naming(op(CREATE, "jobs/j", { kind: "alarm", value: "Bo's" }), [77, true]));
  await hear();
  await greet();
  await pass();
  await acceptAhead(1);
  await pass();
  expect([db.pending.length, jobs.get("j")?.value]).not.toEqual([0, "Bo's"]);
});

test("a gap from before a restore is not skipped after it", async () => {
  const { jobs, op, log, echo, hear, gap, greet, skips } = await world(inline(PHOTOS));
  await log(op(CREATE, "jobs/j", {}));
  await jobs.update("j", { name: "Pump" });
  await pass();
  await echo();
  await jobs.update("j", { name: "Valve" });
  await hear();
  await gap();
  await greet();
  expect(skips()).toBe(true);
  await hear(3);
  await greet();
  expect(skips()).toBe(false);
});

test("a pending edit does not show on a namesake if both records came after an earlier restore", async () => {
  const { jobs, op, log, hear, downloadAfter } = await world(inline(PHOTOS));
  await log(op(CREATE, "jobs/other", {}));
  await log(op(CREATE, "jobs/j", { name: "First" }));
  await jobs.update("j", { name: "Valve" });
  await hear();
  await downloadAfter([1, 4], op(CREATE, "jobs/j", { name: "Second" }), 4);
  expect(jobs.get("j").name).toBe("Second");
});

test("the child of a lost parent shows on a device that has missed two restores", async () => {
  const { db, op, log, hear, downloadAfter } = await world(inline(PHOTOS));
  const { photos } = db.space(SPACE);
  for (const id of ["other", "lost"]) await log(op(CREATE, `jobs/${id}`, {}));
  await photos.create({ id: "p", job: "lost" });
  await hear(3);
  await downloadAfter([1, 4], op(CREATE, "jobs/other", {}), 1);
  expect(photos.list()).toMatchObject([{ id: "p" }]);
});

test("a child is hidden if its parent had left before the backup of a later restore", async () => {
  const { db, op, log, hear, downloadAfter } = await world(inline(PHOTOS));
  const [{ photos }, other] = [db.space(SPACE), op(CREATE, "jobs/other", {})];
  await hear();
  await downloadAfter([1], other, 1);
  await log(op(CREATE, "jobs/left", {}));
  await photos.create({ id: "p", job: "left" });
  await hear(3);
  await downloadAfter([1, 4], other, 1);
  expect(photos.list()).toEqual([]);
});

test.each(["is free", "has been taken"])(
  "a grandchild that is made for a hidden child is hidden too, if the record's id %s",
  async (how) => {
    const TAGS = "{create: tags, fields: {photo: {type: ref, to: photos, on_delete: cascade}}}";
    const { db, op, log, depart } = await world(inline(`${PHOTOS}, ${TAGS}`));
    const [{ photos, tags }, job] = [db.space(SPACE), op(CREATE, "jobs/j", {})];
    await log(job);
    await photos.create({ id: "p", job: "j" });
    await depart(job);
    if (how !== "is free") await log(job);
    await tags.create({ id: "t", photo: "p" });
    expect([...photos.list(), ...tags.list()]).toEqual([]);
  },
);

test.each([
  [1, false],
  [2, true],
])(
  "an edit from before a restore is emptied only if its own record is erased (the erased one came at %d)",
  async (since, isKept) => {
    const { db, jobs, op, log, hear, download } = await world(inline(PHOTOS));
    const job = op(CREATE, "jobs/j", {});
    await log(job);
    await jobs.update("j", { name: "Valve" });
    await hear();
    await download(op(CREATE, "jobs/other", {}));
    const own = tagOf(SPACE) * SEQ_SPAN + MAX_OPS;
    await log({ ...job, kind: ERASE, follows: [[0, since, false]], meant: [[1, own, false]] });
    await pass();
    expect(JSON.stringify(db.pending[0].ops).includes("Valve")).toBe(isKept);
  },
);

test("an edit from before a restore is emptied if the second of two records with its identity is erased", async () => {
  const { db, jobs, op, log, hear, download } = await world(inline(PHOTOS));
  const job: Op = { ...op(CREATE, "jobs/j", {}), meant: [[0, 77, true]] };
  await log(job);
  await jobs.update("j", { name: "Valve" });
  await hear();
  await download(op(CREATE, "jobs/other", {}));
  const stays: Op["meant"] = [1, 5].map((position) => [position, 77, false]);
  await log({ ...job, kind: ERASE, follows: [[0, 2, false]], meant: stays });
  await pass();
  expect(JSON.stringify(db.pending[0].ops)).not.toContain("Valve");
});

test.each([
  ["rejected", "a namesake"],
  ["rejected", "its record"],
  ["rejected", "an id that nothing has"],
  ["set aside", "a namesake"],
  ["set aside", "its record"],
  ["set aside", "an id that nothing has"],
])("an edit that is %s at a restore goes by its identity when %s is erased", async (kind, what) => {
  const { db, jobs, op, log, echo, reject, hear, download } = await world(inline(PHOTOS));
  const job: Op = { ...op(CREATE, "jobs/j", {}), meant: [[0, 77, true]] };
  await log(job);
  await jobs.update("j", { name: "Valve" });
  await pass();
  await (kind === "rejected" ? reject("rule_refused") : echo());
  await hear();
  await download(op(CREATE, "jobs/other", {}));
  const identity = what === "a namesake" ? 78 : 77;
  await log({ ...job, kind: ERASE, meant: what.startsWith("an id") ? [] : [[1, identity, false]] });
  await pass();
  const [{ ops }] = kind === "rejected" ? db.rejected : db.setAside;
  expect(JSON.stringify(ops).includes("Valve")).toBe(what === "a namesake");
});

test.each([true, false])(
  "a create that is sent again says if it had made its record (%s)",
  async (made) => {
    const { db, jobs, op, log, echo, accept, hear, download, pushed } = await world(inline(PHOTOS));
    await log(op(CREATE, "jobs/other", {}));
    await jobs.create({ id: "j" });
    await pass();
    if (!made) await log({ ...op(CREATE, "jobs/j", {}), meant: [[0, 77, true]] });
    await echo();
    await accept();
    await hear();
    await download(op(CREATE, "jobs/other", {}));
    await db.setAside[0].resend();
    await pass();
    const [madeIn, readIn] = [meant(pushed(), 4)[0], meant(pushed(), 6)[0]];
    expect(readIn).toBeGreaterThan(0);
    expect([madeIn, meant(pushed(), 7)[0]]).toEqual(made ? [readIn, 2] : [0, 0]);
  },
);

test("a create says in which two epochs it had made its record, and then that there were several", async () => {
  const { db, jobs, op, log, echo, accept, hear, download, pushed } = await world(inline(PHOTOS));
  const other = op(CREATE, "jobs/other", {});
  await log(other);
  await jobs.create({ id: "j" });
  await pass();
  for (const [i, tags] of [2, 2 * 2 ** 21 + 3, 2 ** 20 + 1].entries()) {
    await echo();
    await accept();
    await hear(i + 2);
    await download(other);
    await db.resend();
    await pass();
    expect(meant(pushed(), 4)[0]).toBe(tags);
  }
});

test("a create says at which restore point its history had begun", async () => {
  const { jobs, op, hear, download, downloadAfter, pushed } = await world(inline(PHOTOS));
  const other = op(CREATE, "jobs/other", {});
  await hear();
  await downloadAfter([2, 5], other, 1);
  await jobs.create({ id: "j" });
  await hear(3);
  await download(other);
  await pass();
  expect(meant(pushed(), 8)[0]).toBe(5);
});

test.each([
  [2, null],
  [3, "Ana's"],
])("after two restores, a create meets a job that came at position %d", async (born, name) => {
  const { jobs, op, log, hear, downloadAfter } = await world(inline(PHOTOS));
  for (const id of "abcde") await log(op(CREATE, `jobs/${id}`, {}));
  await jobs.create({ id: "j", name: "Ana's" });
  await hear();
  await downloadAfter([2, 4], naming(op(CREATE, "jobs/j", {}), [78, true]), born);
  expect(jobs.get("j").name).toBe(name);
});

test("an edit names the pending create from before a restore that it is on top of", async () => {
  const { jobs, op, log, hear, greet, download, pushed, lastPushed } = await world(inline(PHOTOS));
  await log(op(CREATE, "jobs/other", {}));
  await jobs.create({ id: "j", name: "Valve" });
  await pass();
  const own = meant(pushed());
  await hear();
  await download(naming(op(CREATE, "jobs/j", {}), [78, true]));
  await jobs.update("j", { name: "Old valve" });
  await hear(3);
  await greet();
  await pass();
  const [update] = lastPushed();
  expect([update.kind, meant(update)]).toEqual([UPDATE, own]);
});

test.each(["Ana's", "the other"])(
  "a create from before a restore does not show on another job, if %s has taken the id of one that left",
  async (successor) => {
    const { db, jobs, op, log, depart, hear, downloadAfter } = await world(inline(PHOTOS));
    const other = naming(op(CREATE, "jobs/j", { name: "Pump" }), [78, true]);
    await log(op(CREATE, "jobs/a", {}));
    if (successor === "Ana's") await log(other).then(() => depart(other));
    await jobs.create({ id: "j", name: "Valve" });
    await db.space(SPACE).photos.create({ job: "j" });
    await hear();
    await downloadAfter([3], successor === "Ana's" ? other : asSuccessor(other), 4);
    expect([jobs.get("j").name, db.space(SPACE).photos.list()]).toEqual(["Pump", []]);
  },
);

// This is a known issue. The server merges the two, unless the colleague's create was from before the restore too.
test.fails("it shows on such a job if a colleague has made that since the restore", async () => {
  const { jobs, op, log, depart, hear, downloadAfter } = await world(inline(PHOTOS));
  const [first, second] = [77, 78].map((n) => naming(op(CREATE, "jobs/j", {}), [n, true]));
  await log(first).then(() => depart(first));
  await jobs.create({ id: "j", name: "Valve" });
  await hear();
  await downloadAfter([2], asSuccessor(second), 3);
  expect(jobs.get("j").name).toBe("Valve");
});

test("a change on top of a create from before a restore stays off another job when the log refuses that create", async () => {
  const { jobs, op, log, hear, downloadAfter, refuse } = await world(inline(PHOTOS));
  await log(op(CREATE, "jobs/a", {}));
  await jobs.create({ id: "j", name: "Valve" });
  await hear();
  await downloadAfter([1], naming(op(CREATE, "jobs/j", { name: "Pump" }), [78, true]), 2);
  await pass();
  await jobs.update("j", { name: "Old valve" });
  await refuse();
  expect(jobs.get("j").name).toBe("Pump");
});

test("so does a change on top of a create whose id is that of a record across a partition", async () => {
  const { db, jobs, op, log, refuse } = await world(inline(...ALARMS));
  await log(op(CREATE, "jobs/a", { kind: "tag" }));
  await jobs.create({ id: "j", kind: "tag" });
  await pass();
  await jobs.update("j", { value: "Ana's" });
  await log(naming(op(CREATE, "alarms/j", { kind: "alarm", value: "Bo's" }), [78, true]));
  await refuse();
  expect(db.space(SPACE).alarms.get("j").value).toBe("Bo's");
});

test.each([
  ["has left", SUCCESSOR],
  ["was lost in a restore", 0],
])("a create says if the last record with its id %s", async (_, said) => {
  const { jobs, op, log, depart, hear, download, pushed } = await world(inline(PHOTOS));
  const [job, other] = [op(CREATE, "jobs/j", {}), op(CREATE, "jobs/other", {})];
  await log(job);
  if (said) await depart(job);
  else await hear().then(() => download(other));
  await jobs.create({ id: "j" });
  await hear(3);
  await download(other);
  await pass();
  expect(meant(pushed(), REMADE)[0]).toBe(said);
});

test.each([SUCCESSOR, 0])("edits say if the server has marked their record (%d)", async (mark) => {
  const { db, jobs, op, log, echo, accept, hear, download, pushed } = await world(inline(PHOTOS));
  const other = op(CREATE, "jobs/other", {});
  await log(other);
  await jobs.create({ id: "j" });
  await pass();
  await log(naming(pushed(), [mark, false], REMADE));
  await echo();
  await accept();
  await jobs.update("j", { name: "Valve" });
  await hear();
  await download(other);
  await pass();
  expect(pushed().meant!.some(([key]) => key === 3)).toBe(!!mark);
  await echo();
  await accept();
  await db.setAside[0].resend();
  await pass();
  expect(meant(pushed(), REMADE)[0]).toBe(mark);
});

test("a child that is added while a download is being stored is withheld with its parent", async () => {
  let meanwhile: (() => unknown) | undefined;
  const storage = intercept(memory(), (commit) => {
    const act = meanwhile;
    meanwhile = undefined;
    act?.();
    return commit();
  });
  const schema = inline(PHOTOS);
  const { db, jobs, op, load, hear, downloadTo } = await world(schema, schema.version, storage);
  const [{ photos }, job] = [db.space(SPACE), op(CREATE, "jobs/moved", {})];
  await load(job);
  await hear();
  await photos.create({ id: "saved", job: "moved" });
  await downloadTo(1, job, () => (meanwhile = () => photos.create({ id: "late", job: "moved" })));
  await pass();
  expect([db.pending.length, jobs.list(), photos.list()]).toEqual([2, [], []]);
});

test("a create keeps its identity when it is sent again, and later edits name that", async () => {
  const { db, jobs, op, log, echo, accept, hear, download, pushed } = await world(inline(PHOTOS));
  await log(op(CREATE, "jobs/other", {}));
  await jobs.create({ id: "j" });
  await pass();
  const [identity] = meant(pushed());
  expect(identity).toBeGreaterThan(0);
  await echo();
  await accept();
  await jobs.update("j", { name: "Valve" });
  await pass();
  expect(pushed().meant).toBeUndefined(); // its `seen` says which job it is for
  await hear();
  await download(op(CREATE, "jobs/other", {}));
  await pass();
  expect(meant(pushed())).toEqual([identity, false]);
  await echo();
  await accept();
  await db.setAside[0].resend();
  await pass();
  expect([pushed().kind, meant(pushed()), readBefore(pushed())]).toEqual([
    CREATE,
    [identity, true],
    1,
  ]);
});

test("a grandchild that is made while a record's departure is being saved goes with it", async () => {
  let gate: Promise<void> | undefined;
  const storage = intercept(memory(), async (commit) => (await gate, commit()));
  const TAGS = "{create: tags, fields: {photo: {type: ref, to: photos, on_delete: cascade}}}";
  const { db, op, log, depart } = await world(inline(`${PHOTOS}, ${TAGS}`), 1, storage);
  const [{ photos, tags }, job] = [db.space(SPACE), op(CREATE, "jobs/j", {})];
  await log(job);
  let open!: () => void;
  gate = new Promise((resolve) => (open = resolve));
  await depart(job);
  const saved = [photos.create({ id: "p", job: "j" }), tags.create({ id: "t", photo: "p" })];
  open();
  await Promise.all([...saved, pass()]);
  expect([...photos.list(), ...tags.list()]).toEqual([]);
});

// The restore has lost the job, and a colleague's create has come again just before this edit.
test("an edit is shown once it is acknowledged, though a restore had lost its job", async () => {
  const { db, jobs, op, log, hear, download, acceptAhead } = await world(inline(USED));
  const other = op(CREATE, "jobs/other", {});
  await log(other);
  await log(op(CREATE, "jobs/j", {}));
  await hear();
  await jobs.update("j", { used: 1 });
  await download(other);
  await acceptAhead(2);
  expect(db.pending.length > 0 || jobs.get("j")?.used === 1).toBe(true);
});

// The log has refused the edit, but the restore comes before its verdict.
test("an edit that a restore gives a second chance is shown once it is acknowledged", async () => {
  const { db, jobs, op, log, refuse, hear, greet, acceptAhead } = await world(inline(USED));
  await log(op(CREATE, "jobs/other", {}));
  await jobs.create({ id: "j" });
  await pass();
  await refuse();
  await hear();
  await greet();
  await acceptAhead(1);
  expect(db.pending.length > 0 || !!jobs.get("j")).toBe(true);
});

test.each([
  [1, null],
  [3, "Valve"],
])(
  "a pending create shows on no job that a restore has brought back (that came at %d)",
  async (born, name) => {
    const { jobs, op, log, hear, downloadAfter } = await world(inline(PHOTOS));
    for (const id of ["a", "b", "c", "d"]) await log(op(CREATE, `jobs/${id}`, {}));
    await jobs.create({ id: "j", name: "Valve" });
    await hear();
    await downloadAfter([2, 8], op(CREATE, "jobs/j", {}), born);
    expect(jobs.get("j").name).toBe(name);
  },
);

test("a pending item does not show in the list of a namesake that a restore has brought", async () => {
  const { jobs, op, log, hear, download } = await world(TOOLS);
  const job = op(CREATE, "jobs/j", { tools: [] });
  await log(naming(job, [77, true]));
  await jobs.update("j", (job) => void job.tools.push({ name: "saw", state: "new" }));
  for (const [epoch, identity, count] of [
    [2, 78, 0],
    [3, 77, 1],
  ]) {
    await hear(epoch);
    await download(naming(job, [identity, true]));
    expect(jobs.get("j").tools).toHaveLength(count);
  }
});

test("a form that is open across a restore is saved on its job, and on no namesake", async () => {
  const { jobs, op, log, hear, download } = await world(inline(PHOTOS));
  const creates = ["j", "k"].map((id) => naming(op(CREATE, `jobs/${id}`, {}), [77, true]));
  await log(...creates);
  const [j, k] = jobs.list();
  await hear();
  await download(creates[0], naming(op(CREATE, "jobs/k", {}), [78, true]));
  await jobs.update(j, { name: "Typed" });
  await expect(jobs.update(k, { name: "Typed" })).rejects.toMatchObject({ code: "record_missing" });
});

test("an edit on a rejected create is pending until it shows on a colleague's job", async () => {
  const { db, jobs, op, log, reject, acceptAhead, echo } = await world(inline(PHOTOS));
  await jobs.create({ id: "j" });
  await pass();
  const { verdict } = await jobs.update("j", { name: "Ana's" });
  await log(asSuccessor(op(CREATE, "jobs/j", { name: "Bo's" }))); // so the device cannot tell that it gets the edit
  await reject("rule_refused");
  await acceptAhead(1);
  expect([db.pending.length, jobs.get("j").name]).toEqual([1, "Bo's"]);
  await echo();
  expect([await verdict, db.pending, jobs.get("j").name]).toEqual([
    { status: "applied" },
    [],
    "Ana's",
  ]);
});

test("an edit on a rejected create shows on a colleague's job before and after its verdict", async () => {
  const { db, jobs, op, log, reject, acceptAhead, echo } = await world(inline(PHOTOS));
  await jobs.create({ id: "j" });
  await pass();
  const { verdict } = await jobs.update("j", { name: "Ana's" });
  await log(op(CREATE, "jobs/j", { name: "Bo's" }));
  await reject("rule_refused");
  await acceptAhead(1);
  expect(jobs.get("j").name).toBe("Ana's");
  await echo();
  expect([await verdict, db.pending, jobs.get("j").name]).toEqual([
    { status: "applied" },
    [],
    "Ana's",
  ]);
});

/** Ana has edited a job and given it a photo. A restore has lost that job, and she had read as far as position 4. */
async function lostJob(id = "j") {
  const w = await world(inline(PHOTOS));
  for (const other of ["a", "b", "c"]) await w.log(w.op(CREATE, `jobs/${other}`, {}));
  await w.log(naming(w.op(CREATE, `jobs/${id}`, {}), [77, true]));
  const form = w.jobs.get(id);
  await w.jobs.update(id, { name: "Ana's" });
  await w.db.space(SPACE).photos.create({ job: id });
  await w.hear();
  const shown = () => [w.jobs.get(id).name, w.db.space(SPACE).photos.list().length];
  const remade = (from: number) =>
    naming(naming(w.op(CREATE, `jobs/${id}`, {}), [78, true]), [from, false], REMADE);
  return { ...w, form, shown, remade };
}

test.each([
  ["a download", 4, ["Ana's", 1]],
  ["the log", 4, ["Ana's", 1]],
  ["a download", 5, [null, 0]],
  ["the log", 0, [null, 0]],
  // Its creator had read the edit's epoch, whose tag is 2, or another.
  ["the log", 2 * SEQ_SPAN + 4, ["Ana's", 1]],
  ["the log", 2 * SEQ_SPAN + 5, [null, 0]],
  ["the log", 3 * SEQ_SPAN + 5, ["Ana's", 1]],
  ["a download", (2 ** 20 + 1) * SEQ_SPAN + 5, ["Ana's", 1]],
  ["a download", SUCCESSOR, [null, 0]],
])(
  "%s brings a job that takes the edits to a lost one from position %d",
  async (how, from, expected) => {
    const { op, log, downloadAfter, shown, remade } = await lostJob();
    await downloadAfter([2], how === "the log" ? op(CREATE, "jobs/a", {}) : remade(from), 3);
    if (how === "the log") await log(remade(from));
    expect(shown()).toEqual(expected);
  },
);

test("such a job shows those edits if a second restore has it in its backup", async () => {
  const { downloadAfter, shown, remade } = await lostJob();
  await downloadAfter([1, 2], remade(3), 2);
  expect(shown()).toEqual(["Ana's", 1]);
});

test("a job that has been made again stops showing the edits to a lost one when the log says so", async () => {
  const { log, downloadAfter, shown, remade } = await lostJob();
  await downloadAfter([2], remade(4), 3);
  expect(shown()).toEqual(["Ana's", 1]);
  await log(remade(0));
  expect(shown()).toEqual([null, 0]);
});

test.each([
  [4, "Typed"],
  [5, "record_missing"],
])(
  "a form is open on a lost job, and another takes its edits from position %d",
  async (from, want) => {
    const { jobs, downloadAfter, form, remade } = await lostJob();
    await downloadAfter([2], remade(from), 3);
    const saved = jobs.update(form, { name: "Typed" });
    expect(
      await saved.then(
        () => jobs.get("j").name,
        ({ code }) => code,
      ),
    ).toBe(want);
  },
);

// This is a known issue. The server will give that job the edits.
test.fails(
  "the edits to a lost job show on one that takes them, although it has moved",
  async () => {
    const { downloadAfter, shown, remade } = await lostJob("moved");
    await downloadAfter([2], remade(4), 3);
    expect(shown()).toEqual(["Ana's", 1]);
  },
);

test.each([
  ["is the first with its id", 0, "Ana's"],
  ["has taken the id from one that has left", 2 ** 50, null],
])("a second create of a lost job meets another that %s", async (_, from, name) => {
  const { jobs, op, log, hear, downloadAfter } = await world(inline(PHOTOS));
  for (const id of ["a", "b", "j"]) await log(naming(op(CREATE, `jobs/${id}`, {}), [77, true]));
  await jobs.create({ id: "j", name: "Ana's" });
  await hear();
  const other = naming(op(CREATE, "jobs/j", {}), [78, true]);
  await downloadAfter([2], naming(other, [from, false], REMADE), 3);
  expect(jobs.get("j").name).toBe(name);
});

test("an edit that a download had absorbed is pending after a restore, until it shows", async () => {
  const { db, jobs, op, log, absorb, hear, greet, acceptAhead, download } = await world(
    inline(PHOTOS),
  );
  const create = naming(op(CREATE, "jobs/j", {}), [77, true]);
  await log(create);
  await jobs.update("j", { name: "Ana's" });
  await pass();
  await absorb(create); // the server has refused it
  await hear();
  await greet();
  await acceptAhead(1);
  expect([db.pending.length, jobs.get("j").name]).toEqual([1, null]);
  await download(create);
  expect(jobs.get("j").name).toBe("Ana's");
});

test("such an edit has its verdict once it shows, although the feed has yet to bring it", async () => {
  const { db, jobs, op, log, absorb, hear, greet, acceptAhead, download } = await world(
    inline(PHOTOS),
  );
  const create = naming(op(CREATE, "jobs/j", {}), [77, true]);
  await log(create);
  let status: string | undefined;
  await jobs.update("j", { name: "Ana's" });
  void db.pending[0].verdict.then((verdict) => (status = verdict.status));
  await pass();
  await absorb(create);
  await hear();
  await greet();
  await acceptAhead(1);
  expect([db.pending.length, status]).toEqual([1, undefined]);
  await download(create);
  await pass();
  expect([db.pending.length, status]).toEqual([0, "applied"]);
});

/** Ana's create of a job is rejected, and so are her change to it and its photo. She creates it again, and retries those. */
async function retriedOnANewJob(code: Code) {
  const { db, jobs, op, log, reject } = await world(inline(PHOTOS));
  const { photos } = db.space(SPACE);
  await log(op(CREATE, "jobs/other", {}));
  await jobs.create({ id: "j" });
  await pass();
  await jobs.update("j", { name: "Ana's" });
  await photos.create({ job: "j" });
  await reject("rule_refused");
  await pass();
  await reject(code, undefined, 2);
  await db.rejected[0].dismiss();
  await jobs.create({ id: "j" });
  for (const edit of db.rejected) await edit.retry();
  return [jobs.get("j").name, photos.list().length];
}

test("a retry shows on the job that its author has made in place of a rejected one", async () => {
  expect(await retriedOnANewJob("record_missing")).toEqual(["Ana's", 1]);
});

// This is a known issue. The server will give that job the edits.
test.fails("a retry shows on such a job if it had been forbidden", async () => {
  expect(await retriedOnANewJob("forbidden")).toEqual(["Ana's", 1]);
});

/** Ana creates a job, changes it and gives it a photo. Her create is rejected, and a colleague has made a job with that id. */
async function shownOnAColleaguesJob(news: "verdict" | "log", made = (op: Op) => op) {
  const { db, jobs, op, log, reject, refuse } = await world(inline(PHOTOS));
  const { photos } = db.space(SPACE);
  await log(op(CREATE, "jobs/other", {}));
  await jobs.create({ id: "j" });
  await pass();
  await jobs.update("j", { name: "Ana's" });
  await photos.create({ job: "j" });
  await log(made(naming(op(CREATE, "jobs/j", {}), [77, true])));
  await (news === "log" ? refuse() : reject("record_missing"));
  await pass();
  return [jobs.get("j").name, photos.list().length];
}

test.each(["verdict", "log"] as const)(
  "a change shows on a colleague's job, if the author's create of it is rejected: by the %s",
  async (news) => expect(await shownOnAColleaguesJob(news)).toEqual(["Ana's", 1]),
);

test("it shows there too if that job has taken the id of another", async () => {
  expect(await shownOnAColleaguesJob("verdict", asSuccessor)).toEqual(["Ana's", 1]);
});

/** The colleague's job has taken the id of one that left, and Ana has heard of that in some way since she made her edits. */
async function shownOnASuccessor(how: "the log" | "a download") {
  const { db, jobs, op, log, load, depart, reject } = await world(inline(PHOTOS));
  const { photos } = db.space(SPACE);
  const [first, second] = [77, 78].map((n) => naming(op(CREATE, "jobs/j", {}), [n, true]));
  await log(op(CREATE, "jobs/other", {}));
  await jobs.create({ id: "j" });
  await pass();
  await jobs.update("j", { name: "Ana's" });
  await photos.create({ job: "j" });
  if (how === "the log") await log(first).then(() => depart(first));
  await (how === "the log" ? log : load)(asSuccessor(second));
  await reject("record_missing");
  await pass();
  return [jobs.get("j").name, photos.list().length];
}

test.each(["the log", "a download"] as const)(
  "it stays off that job if the other may have left since the change was made: by %s",
  async (how) => expect(await shownOnASuccessor(how)).toEqual([null, 0]),
);

// This is a known issue. If the other had left before Ana's create, the server will give the colleague's job that change.
test.fails("it shows on such a job although a download has brought it", async () => {
  expect(await shownOnASuccessor("a download")).toEqual(["Ana's", 1]);
});

/** Ana creates a job, and so do 33 colleagues, one of them before her. */
async function crowdedJob(meanwhile: (w: Awaited<ReturnType<typeof world>>) => unknown) {
  const w = await world(inline(PHOTOS));
  const create = (n: number) => w.log(naming(w.op(CREATE, "jobs/j", {}), [100 + n, true]));
  await w.log(w.op(CREATE, "jobs/other", {}));
  await w.jobs.create({ id: "j" });
  await pass();
  await meanwhile(w);
  await create(0);
  await w.echo();
  for (let n = 1; n <= 32; n++) await create(n);
  return w;
}

test("a pending edit stays on a job that many others have created too", async () => {
  const { db, jobs } = await crowdedJob(async ({ db, jobs }) => {
    await jobs.update("j", { name: "Ana's" });
    await db.space(SPACE).photos.create({ job: "j" });
  });
  expect([jobs.get("j").name, db.space(SPACE).photos.list().length]).toEqual(["Ana's", 1]);
});

test("a transaction is accepted that holds steady a job that many others have created too", async () => {
  const { db, op, log } = await crowdedJob(({ db, jobs }) => {
    db.steady();
    return jobs.update("j", { name: "Pump" });
  });
  await log(op(CREATE, "jobs/later", {}));
  await db.transact(SPACE, ({ jobs }) =>
    ["j", "later"].forEach((id) => jobs.update(id, { name: "Valve" })),
  );
});

test("a form is saved on a job that many others have created too", async () => {
  let form!: Fields;
  const { jobs } = await crowdedJob(async ({ jobs, op, log }) => {
    form = jobs.get("j");
    await log(naming(op(CREATE, "jobs/j", { name: "Bo's" }), [99, true]));
  });
  await jobs.update(form, { name: "Typed" });
  expect(jobs.get("j").name).toBe("Typed");
});

// Each job has a name of its own, which Ana copies into her edits to it. None of those gets a verdict.
test("in random stories, a pending edit shows on its own job and on no other", async () => {
  const schema = inline(
    "{create: jobs, fields: {name: string, note: string}}, {create: photos, fields: {note: string, job: {type: ref, to: jobs, on_delete: cascade}}}",
  );
  const steps = [
    "edit",
    "edit",
    "photo",
    "create",
    "depart",
    "download",
    "restore",
    "hold",
    "save",
  ];
  const story = fc.array(fc.tuple(fc.constantFrom(...steps), fc.nat(5)), {
    minLength: 12,
    maxLength: 30,
  });
  const play = async (isOwn: boolean, events: [string, number][]) => {
    let [gate, open]: [Promise<void>?, (() => void)?] = [];
    const storage = intercept(memory(), async (commit) => (await gate, commit()));
    const w = await world(schema, 1, storage);
    const { jobs, photos } = w.db.space(SPACE);
    const other = w.op(CREATE, "jobs/other", {});
    const all = [3, 4, 5].map((n) => naming(w.op(CREATE, "jobs/j", { name: `${n}` }), [n, true]));
    const [edited, pictured] = [new Set<string>(), [] as string[]];
    let [here, epoch]: [Op | undefined, number] = [undefined, 1];
    if (isOwn) {
      await jobs.create({ id: "j", name: "Ana's" });
      await pass();
      all[0] = here = w.pushed();
      gate = new Promise((resolve) => (open = resolve));
      await w.echo();
    }
    const save = () => (open?.(), (gate = undefined), pass());
    const check = () => {
      const job = jobs.get("j");
      if (!job) return;
      expect(job.note).toBe(edited.has(job.name) ? job.name : null);
      expect(photos.list().map(({ note }: Fields) => note)).toEqual(
        pictured.filter((each) => each === job.name),
      );
    };
    for (const [step, n] of [...events, ["save", 0] as const]) {
      const [name, next] = [jobs.get("j")?.name, all[n]];
      if (step === "download" || step === "restore") here = next;
      if (step === "edit" && name) void jobs.update("j", { note: edited.add(name) && name });
      else if (step === "photo" && name)
        void photos.create({ job: "j", note: pictured.push(name) && name });
      else if (step === "create" && !here && next) await w.log((here = next));
      else if (step === "depart" && here) await w.depart(here).then(() => (here = undefined));
      else if (step === "download") await w.load(other, ...(next ? [next] : []));
      else if (step === "hold") gate ??= new Promise((resolve) => (open = resolve));
      else if (step === "save") await save();
      else if (step === "restore") {
        await w.hear(++epoch);
        await save();
        check();
        await w.download(other, ...(next ? [next] : []));
      }
      check();
    }
    await w.db.close();
  };
  await fc.assert(fc.asyncProperty(fc.boolean(), story, play), {
    seed: 9201,
    numRuns: 200,
  });
}, 60_000);
