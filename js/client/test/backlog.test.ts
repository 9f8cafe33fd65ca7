// Work that is done for each edit must not grow with the queue, or a backlog costs its square.

import { expect, onTestFinished, test, vi } from "vitest";
import { Pace } from "../src/base/pace.js";
import { Replica } from "../src/replica/replica.js";
import type { PendingOp } from "../src/replica/pending.js";
import { SightBuilder, withOp, type Basis } from "../src/replica/sight.js";
import { memory } from "../src/storage/memory.js";
import { UNREADABLE } from "../src/storage/storage.js";
import { Rows } from "../src/store/rows.js";
import { Store } from "../src/store/store.js";
import { Table } from "../src/store/table.js";
import { backUp, intercept, launch } from "./support/device.js";
import { jobs as jobsAt } from "./support/schemas.js";
import { change, close, op, page, pass, scripted, UPDATE, verdicts } from "./support/script.js";

const BACKLOG = 2000;

test("an edit, a verdict and a change each look at only a little of a backlog", async () => {
  const server = scripted();
  const { db, inspections } = await launch(1, server.options);
  const line = await server.accept();
  await line.welcome();
  await inspections.create({ title: "In flight" });
  await Promise.all(Array.from({ length: BACKLOG }, () => inspections.create({ title: "" })));
  db.subscribe(() => {});

  const [reads, listings] = [vi.spyOn(Rows.prototype, "get"), vi.spyOn(db, "pending", "get")];
  onTestFinished(() => void vi.restoreAllMocks());
  await inspections.create({ title: "One more" });
  await line.say(verdicts([{ through: 1 }]), line.echo(line.runs[0], 1));
  expect(listings).not.toHaveBeenCalled();
  expect(reads.mock.calls.length).toBeLessThan(BACKLOG / 5);
  expect(db.pending).toHaveLength(BACKLOG + 1);
});

test("a save looks at only a few of its record's pending edits", async () => {
  const { db, inspections } = await launch(1);
  await inspections.create({ id: "a", title: "Valve" });
  const edit = (_, i) => inspections.update("a", { [i % 3 ? "notes" : "title"]: `${i}` });
  await Promise.all(Array.from({ length: BACKLOG }, edit));
  const named = vi.spyOn(SightBuilder.prototype, "name");
  await inspections.update("a", { notes: "One more" });
  expect(named.mock.calls.length).toBeLessThan(10);
  expect(db.pending).toHaveLength(BACKLOG + 2);
});

test("a wide record keeps only the latest pending save to each field on show", () => {
  const fields = 40;
  let basis: Basis = { home: "" };
  for (let seq = 1; seq <= 10 * fields; seq++) {
    const op = { writes: [{ slot: 100 + (seq % fields), value: seq }], seen: {} };
    const part = { op, stamp: { op: { writer: 1, seq } }, layer: { writer: 1 } };
    basis = withOp(basis, part as unknown as PendingOp, false, false);
  }
  const kept: number[] = [];
  for (let laid = basis.top; laid; laid = laid.under) kept.push(laid.part.stamp.op.seq);
  expect(kept).toEqual(Array.from({ length: fields }, (_, i) => 10 * fields - i));
});

test("a return reads each record only a few times, however long its edits wait for their feed", async () => {
  const [edits, missed] = [300, 100];
  const ids = Array.from({ length: edits }, (_, i) => `job-${1000 + i}`);
  const server = scripted();
  const { db, inspections } = await launch(1, server.options);
  let line = await server.accept();
  await line.welcome();
  await line.say(page(Object.fromEntries(ids.map((id) => [id, "Valve"])), { cursor: 1 }));
  db.disconnect();
  await Promise.all([pass(10), ...ids.map((id) => inspections.update(id, { notes: "Seen" }))]);
  db.connect();
  line = await server.accept();
  await line.welcome();
  await pass(10);

  const reads = vi.spyOn(Table.prototype, "get");
  const [run] = line.runs;
  await line.say(verdicts([{ through: 1 + missed + edits }]));
  for (let i = 0; i < missed; i++) {
    await line.say(change(2 + i, [op(UPDATE, ids[i], { title: "Pump" })]));
    await pass(10);
  }
  await line.say(line.echo(run, 2 + missed));
  await pass(100);
  expect(reads.mock.calls.length).toBeLessThan(5 * (edits + missed));
  expect(db.pending).toEqual([]);
  expect(inspections.list({ where: { title: "Pump", notes: "Seen" } })).toHaveLength(missed);
});

const times = (count, each) => Promise.all(Array.from({ length: count }, (_, i) => each(i)));

/** Returns a device whose 100 creates have their verdicts, and wait for the feed. */
async function awaitingFeed() {
  const [server, storage, written] = [scripted(), memory(), [] as string[]];
  const watched = intercept(storage, (commit, writes) => {
    written.push(...writes.map(([bucket]) => bucket));
    return commit();
  });
  const device = await launch(1, { ...server.options, storage: watched });
  await times(100, (i) => device.inspections.create({ id: `${i}`, title: "Valve" }));
  const line = await server.accept();
  await line.welcome();
  await pass(10);
  written.length = 0;
  await line.say(verdicts([{ through: 100 }]));
  return { ...device, server, storage, line, written };
}

async function bucketsIn(storage) {
  const { rows } = await (await storage.open()).load();
  return new Set(rows.map(([bucket]) => bucket));
}

test("a backlog's verdicts are one row, which outlasts a launch and goes with the last of its edits", async () => {
  const { storage, line, written } = await awaitingFeed();
  expect(written).toEqual(["verdicts"]);
  const relaunched = await launch(1, { storage: await backUp(storage) });
  expect([relaunched.db.pending, relaunched.inspections.count()]).toEqual([[], 100]);

  const [run] = line.runs;
  await line.say(line.echo({ ...run, edits: run.edits.slice(0, 99) }, 1));
  expect(await bucketsIn(storage)).toContain("verdicts");
  await line.say(line.echo({ ...run, seq: 100, edits: run.edits.slice(99) }, 100));
  expect(await bucketsIn(storage)).not.toContain("verdicts");
});

test("a restore undoes verdicts that share a row", async () => {
  const { storage, line } = await awaitingFeed();
  await line.say(close("restored", { epoch: 2 }));
  expect((await launch(1, { storage: await backUp(storage) })).db.pending).toHaveLength(100);
});

test("a repair trusts no row of verdicts, since it may have brought back an old one", async () => {
  const storage = await backUp((await awaitingFeed()).storage);
  await (await storage.open()).commit(1, [["lost", "", UNREADABLE]]);
  await (await launch(1, { storage })).db.close();
  expect((await launch(1, { storage })).db.pending).toHaveLength(100);
});

test("a launch and a query make documents only of the records whose edits can change the result", async () => {
  const [server, storage] = [scripted(), memory()];
  const first = await launch(1, { ...server.options, storage });
  const ids = Array.from({ length: 500 }, (_, i) => `${1000 + i}`);
  const line = await server.accept();
  await line.welcome();
  await line.say(page(Object.fromEntries(ids.map((id) => [id, id])), { cursor: 1 }));
  await times(500, (i) => first.inspections.update(ids[i], { notes: `${2000 - i}` }));
  await first.inspections.update("1499", { title: "0" });
  await first.inspections.delete("1000");
  await first.db.close();

  const looks = vi.spyOn(Replica.prototype, "look");
  const { inspections } = await launch(1, { storage });
  const page3 = (orderBy) => inspections.list({ orderBy, limit: 3 }).map(({ id }) => id);
  expect(page3("title")).toEqual(["1499", "1001", "1002"]);
  expect(looks.mock.calls.length).toBeLessThan(10);
  expect(page3("-notes")).toEqual(["1001", "1002", "1003"]);
});

test("a delete after a relaunch looks only at the edited records below it", async () => {
  const [storage, schema] = [memory(), jobsAt(1)];
  const first = await launch(1, { schema, storage });
  await times(300, (i) => first.jobs.create({ id: `${i}`, name: "", stages: [{}, {}] }));
  await first.db.close();

  const { jobs } = await launch(1, { schema, storage });
  const looks = vi.spyOn(Replica.prototype, "look");
  await jobs.delete("7");
  expect(looks.mock.calls.length).toBeLessThan(20);
  expect(jobs.count()).toBe(299);
});

test("a transaction starts again if another tab commits between its stages", async () => {
  const storage = memory();
  const [mine, theirs] = [await Store.open(storage), await Store.open(storage)];
  const count = (tx) => tx.put("counters", "n", { last: (tx.get("counters", "n")?.last ?? 0) + 1 });
  const raw = await storage.open();
  const seen: number[] = [];
  await mine.transact((tx) => {
    if (mine.revision === 0) {
      const writes = [["counters", "n", { last: 10 }]] as const;
      void raw.commit(0, writes);
      raw.tabs.post({ type: "commit", revision: 1, writes });
    }
    count(tx);
    tx.stages.push(() => seen.push(tx.get("counters", "n").last));
  });
  await theirs.refresh();
  expect([seen, theirs.rows.get("counters", "n")]).toEqual([[11], { last: 11 }]);
  await Promise.all([mine.close(), theirs.close()]);
});

test("a transaction with stages ends, although a writer that takes no locks commits in each of its pauses", async () => {
  const storage = memory();
  const [mine, raw] = [await Store.open(storage), await storage.open()];
  onTestFinished(() => void vi.restoreAllMocks());
  vi.spyOn(Pace.prototype, "spend").mockImplementation(async () => {
    const writes = [["counters", "theirs", { last: 1 }]] as const;
    const found = await raw.commit(await raw.revision(), writes);
    raw.tabs.post({ type: "commit", revision: found + 1, writes });
  });
  await mine.transact((tx) => {
    tx.stages.push(() => tx.put("counters", "mine", { last: 1 }));
  });
  expect(mine.rows.get("counters", "mine")).toEqual({ last: 1 });
  await mine.close();
});
