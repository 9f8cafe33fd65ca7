// The protocol, frame by frame, in orders that a real server produces only now and then.

import { describe, expect, test, vi } from "vitest";
import { CREATE, DELETE, UPDATE } from "../src/lens/index.js";
import { decodeEdit } from "../src/wire/bodies.js";
import { GAP, UNPUBLISHED, type Snapshot } from "../src/wire/frames.js";
import { launch, SPACE, tokenFor } from "./support/device.js";
import { editing } from "./support/editing.js";
import { quota } from "./support/quota.js";
import { change, close, op, page, pass, scripted, verdicts, type Line } from "./support/script.js";
import { encodeServerFrames } from "./support/wire.js";

const deleted = { seq: 1, count: 1, code: "record_deleted", reason: "gone" } as const;

test("a device says which catalog it holds, by the digest that its last entry came with", async () => {
  const { db, line, server, storage } = await editing();
  expect(line.hello.digest).toBeUndefined();
  const entry = JSON.stringify({ revision: 6, kind: "retire", number: 2, digest: 77 });
  await line.say({ kind: "catalog", entry });
  await db.close();
  await launch(1, { storage, ...server.options });
  expect((await server.accept()).hello).toMatchObject({ revision: 6, digest: 77 });
});

describe("verdicts and the feed", () => {
  test("a verdict that comes before the change does not make the view flicker", async () => {
    const { db, line, edit, titles, run } = await editing();
    expect(db.status).toBe("syncing");
    await line.say(verdicts([{ through: 3 }]));
    expect(await edit.verdict).toEqual({ status: "applied" });
    expect([db.status, db.pending]).toEqual(["synced", []]);
    await line.say(change(2, [op(UPDATE, "a", { title: "Earlier" })]));
    await line.say(line.echo(run, 3));
    expect(titles).toEqual(["Old", "New"]);
    await line.say(change(4, [op(UPDATE, "a", { title: "Later" })]));
    expect(titles).toEqual(["Old", "New", "Later"]);
  });

  test("a change that comes first is the verdict, but only under the device's subject", async () => {
    const { db, line, edit, run } = await editing();
    await line.say(line.echo(run, 2, "mallory"));
    expect(db.pending).toHaveLength(1);
    await line.say(line.echo(run, 3));
    expect(await edit.verdict).toEqual({ status: "applied" });
    await line.say(verdicts([{ through: 3 }]));
    expect([line.closed, db.status]).toEqual([false, "synced"]);
  });

  test.each([
    ["rule_undecided", "", 0],
    ["rule_undecided", "mallory", 1],
    ["record_deleted", "", 1],
  ] as const)("an edit that is %s, applied again by '%s', leaves %i", async (code, by, left) => {
    const { db, line, run } = await editing();
    await line.say(verdicts([{ through: 1, rejections: [{ ...deleted, code }] }]));
    const again = change(2, [{ ...op(UPDATE, "a"), follows: [[run.launch, run.seq, false]] }]);
    const launch = Number.MAX_SAFE_INTEGER;
    await line.say({ ...again, launch, subject: by, author: line.hello.author });
    expect(db.rejected).toHaveLength(left);
  });

  test("a snapshot that holds an edit takes it off the view before its verdict comes", async () => {
    const { db, line, titles, run } = await editing();
    await line.say(page({ a: "Later" }, { cursor: 9, marks: [{ launch: run.launch, next: 2 }] }));
    expect([titles.at(-1), db.pending.length]).toEqual(["Later", 1]);
    await line.say(verdicts([{ through: 9, rejections: [deleted] }]));
    expect(db.rejected).toHaveLength(1);
  });

  test("an acknowledged edit stays on show in a space that this launch does not follow", async () => {
    const { db, line, storage } = await editing();
    await line.say(verdicts([{ through: 2 }]));
    await db.close();
    const again = await launch(1, { storage, spaces: [] });
    expect(again.inspections.get("a").title).toBe("New");
  });

  test("a rejected edit stays, is readable after an upgrade, and can be retried", async () => {
    const { db, line, edit, titles, storage, server } = await editing();
    await line.say(verdicts([{ through: 2, rejections: [deleted] }]));
    expect(await edit.verdict).toEqual({ status: "rejected", code: deleted.code, reason: "gone" });
    expect(titles).toEqual(["Old", "New", "Old"]);
    await db.close();

    const upgraded = await launch(5, { storage, ...server.options });
    const ops = [{ op: "update", collection: "inspections", id: "a", set: { title: "New" } }];
    expect(upgraded.db.rejected).toMatchObject([{ version: 1, code: "record_deleted", ops }]);
    const [rejected] = upgraded.db.rejected;
    await rejected.retry();
    await expect(rejected.retry()).rejects.toMatchObject({ code: "invalid" });
    expect([upgraded.db.rejected, upgraded.inspections.get("a").title]).toEqual([[], "New"]);
    const next = await server.accept();
    expect(next.runs).toMatchObject([{ version: 1, seq: 1 }]);
    await next.welcome();
    await next.say(verdicts([{ through: 3, rejections: [deleted] }]));
    await upgraded.db.rejected[0].dismiss();
    expect([upgraded.db.rejected, upgraded.db.pending]).toEqual([[], []]);
  });

  test("one push is in flight, in order across spaces, and undecided runs go again", async () => {
    const { db, line, inspections } = await editing();
    await db.space("south:depot").inspections.create({ title: "Elsewhere" });
    await inspections.update("a", { notes: "1" });
    await inspections.update("a", { notes: "2" });
    expect(line.sent("push")).toHaveLength(1);
    await line.say(verdicts([{ through: 2 }]));
    const second = { space: SPACE, seq: 2, edits: [expect.anything(), expect.anything()] };
    expect(line.runs).toMatchObject([{ space: "south:depot", seq: 1 }, second]);
    await line.say(verdicts([{ through: 1 }], 700));
    await pass(699);
    expect(line.sent("push")).toHaveLength(2);
    await pass(1);
    expect(line.runs).toMatchObject([second]);
  });

  test("an edit of an unpublished version holds the queue, and is no verdict", async () => {
    const { db, line } = await editing();
    await line.say(verdicts([{ status: UNPUBLISHED }], 5000));
    expect([db.status, db.pending.length]).toEqual(["held", 1]);
    await pass(5000);
    await line.say(verdicts([{ through: 2 }]));
    expect(db.status).toBe("synced");
  });

  test("a gap in the feed ends the connection; a repeat is skipped", async () => {
    const { line, server, inspections } = await editing();
    await line.say(change(1, [op(DELETE, "a"), op(CREATE, "b", { title: "B" })]));
    expect(inspections.list().map(({ id }) => id)).toEqual(["a", "b"]);
    await line.say(change(4, [op(DELETE, "b")]));
    expect(line.closed).toBe(true);
    expect((await server.accept()).sent("follow")).toMatchObject([{ cursor: 2 }]);
  });

  test("the device finds the conflicts that it wins and loses, and no others", async () => {
    const { db, line, run } = await editing(5);
    await line.say(
      change(2, [op(UPDATE, "a", { title: "Theirs", notes: "1" })]),
      line.echo(run, 3),
    );
    await line.say({
      ...change(4, [op(UPDATE, "a", { title: "Last", notes: "2" })]),
      author: "van",
    });
    expect(db.conflicts).toMatchObject([
      { id: "a", fields: ["title"], outcome: "won", lost: { set: { title: "Theirs" } } },
      { outcome: "lost", lost: { value: "New", version: 5 }, won: { author: "van" } },
    ]);
    await db.conflicts[0].dismiss();
    expect(db.conflicts).toHaveLength(1);
  });
});

describe("snapshots and spaces", () => {
  test("a snapshot shows nothing until it is whole, and resumes after a relaunch", async () => {
    const { db, line, inspections, storage, server } = await editing();
    await line.say(page({ b: "First copy", c: "C" }, { resume: "\xff1", total: 3 }));
    expect(inspections.list().map(({ id }) => id)).toEqual(["a"]);
    expect(db.details.progress).toEqual({ received: 2, total: 3 });
    await db.close();

    const again = await launch(1, { storage, ...server.options });
    const next = await server.accept();
    expect(next.sent("follow")).toMatchObject([{ cursor: 1, resume: "\xff1" }]);
    await next.welcome();
    await next.say(page({ b: "Second copy" }, { first: false, cursor: 9 }));
    expect(again.inspections.list().map(({ title }) => title)).toEqual(["Second copy", "C"]);
    expect(again.db.details.progress).toBeUndefined();
  });

  test("a Follow has the time of the change at its cursor, from a change or a snapshot", async () => {
    const { line, server } = await editing();
    await line.say({ ...change(2, [op(CREATE, "b")]), time: 20 }, page({}, { resume: "1" }));
    await line.emit("close");
    const next = await server.accept();
    expect(next.sent("follow")).toMatchObject([{ cursor: 2, time: 20 }]);
    await next.welcome();
    await next.say(page({ c: "C" }, { cursor: 9, time: 90 }));
    await next.emit("close");
    expect((await server.accept()).sent("follow")).toMatchObject([{ cursor: 9, time: 90 }]);
  });

  test("the pieces of a page are joined, unless it starts again", async () => {
    const { line, inspections } = await editing();
    const pieces = (title: string): Snapshot[] => {
      const whole = page({ b: title }, { first: false, resume: title });
      return [0, 9].map((offset) => ({
        ...whole,
        offset,
        page: whole.page.slice(offset, offset ? undefined : 9),
      }));
    };
    await line.say(page({}, { resume: "1" }), pieces("Stale")[0], ...pieces("B again"));
    await line.say(page({ c: "C" }, { first: false, cursor: 9 }));
    expect(inspections.list().map(({ title }) => title)).toEqual(["B again", "C"]);
  });

  test("pages as of different positions take only the edits that they lack", async () => {
    const { line, inspections } = await editing();
    const retitle = ["b", "c"].map((id) => op(UPDATE, id, { title: "From the log" }));
    const log = encodeServerFrames([
      change(6, [op(CREATE, "sent twice", { title: "" }), ...retitle]),
    ]);
    await line.say(
      page({ b: "As of 5" }, { keep: true, resume: "1" }, 5),
      page({ c: "As of 8" }, { first: false, resume: "2" }, 8),
      page({ d: "D" }, { first: false, resume: "3", log, cursor: 6 }),
      page({ e: "E" }, { first: false, cursor: 8 }),
    );
    const titles = inspections.list().map(({ title }) => title);
    expect(titles).toEqual(["New", "From the log", "As of 8", "D", "E"]);
  });

  test("a page removes a record that an earlier step's log had made", async () => {
    const { line, inspections } = await editing();
    const log = encodeServerFrames([change(1, [op(CREATE, "c", { title: "Has since moved" })])]);
    const noPage = { page: new Uint8Array(), pageBytes: 0 };
    await line.say(page({}, { ...noPage, resume: "1", log }));
    await line.say(page({ b: "B", d: "D" }, { first: false, cursor: 9 }, 9));
    expect(inspections.list().map(({ id }) => id)).toEqual(["b", "d"]);
  });

  test("a page removes the records in its range that it does not have", async () => {
    const { line, inspections } = await editing();
    await line.say(
      change(
        2,
        ["b", "c", "d", "f"].map((id) => op(CREATE, id, { title: "Kept" })),
      ),
    );
    await line.say(page({ e: "E", f: "F", g: "G", h: "H" }, { keep: true, resume: "1" }));
    await line.say(page({ b: "B", d: "D" }, { first: false, resume: "2" }));
    await line.say(page({ f: "F again", h: "H again" }, { first: false, cursor: 9 }));
    const titles = inspections.list().map(({ title }) => title);
    expect(titles).toEqual(["New", "B", "D", "E", "F again", "H again"]);
  });

  test("a damaged page is asked for again, on a new connection", async () => {
    const { line, server, inspections } = await editing();
    await line.say(page({ b: "B" }, { resume: "1" }));
    const [sound, damaged] = [0, 1].map(() => page({ c: "C" }, { first: false, cursor: 9 }));
    damaged.page[9] ^= 4;
    await line.say(damaged);
    const next = await server.accept();
    expect(next.sent("follow")).toMatchObject([{ cursor: 1, resume: "1" }]);
    await next.welcome();
    await next.say(sound);
    expect(inspections.list().map(({ title }) => title)).toEqual(["B", "C"]);
  });

  test("a first page discards those set aside", async () => {
    const { line, inspections } = await editing();
    await line.say(page({ b: "B" }, { resume: "1" }), page({ c: "C" }, { cursor: 9 }));
    expect(inspections.list().map(({ id }) => id)).toEqual(["c"]);
  });

  test("following again waits for a barrier, and ignores the old feed", async () => {
    const { db, line, inspections } = await editing();
    await db.leave(SPACE);
    expect([inspections.list(), db.pending.length]).toEqual([[], 1]);
    await db.follow(SPACE);
    await line.say(change(2, [op(CREATE, "b", { title: "From the old feed" })]));
    expect([line.closed, line.sent("follow").length]).toEqual([false, 1]);
    await line.say({ kind: "synced", id: line.sent("sync").at(-1)!.id });
    expect(line.sent("follow")[1]).toMatchObject({ cursor: 0 });
  });

  test("synced asks for its barrier at once, and waits for the verdicts and their changes", async () => {
    const { db, line, run } = await editing();
    const done = vi.fn();
    void db.synced().then(done);
    await pass();
    await line.level(1);
    await line.say(verdicts([{ through: 2 }]));
    expect(done).not.toHaveBeenCalled();
    await line.say(line.echo(run, 2));
    expect(done).toHaveBeenCalled();
  });

  test("after a restore the device keeps its records, starts again and skips", async () => {
    const { db, line, server, inspections, run } = await editing();
    await line.say(verdicts([{ through: 2 }]), line.echo(run, 2));
    await inspections.update("a", { title: "New", notes: "The edit after one that is lost" });
    await line.say(verdicts([{ through: 3 }]), close("restored", { epoch: 2 }));
    expect([db.details.restores, db.pending.length]).toEqual([1, 1]);
    expect(inspections.get("a").title).toBe("New");

    const next = await server.accept();
    expect(next.hello).toMatchObject({ epoch: 2, revision: 0 });
    expect(next.sent("follow")).toMatchObject([{ cursor: 0 }]);
    expect(next.runs).toMatchObject([{ launch: run.launch, seq: 2 }]);
    expect(decodeEdit(next.runs[0].edits[0]).seen).toBe(0);
    await next.welcome({ epoch: 2 });
    await next.say(verdicts([{ status: GAP, next: 1 }]));
    expect([next.sent("push").length, next.sent("rewind")]).toMatchObject([2, [{ skip: true }]]);
    expect(next.runs).toMatchObject([{ launch: run.launch, seq: 2 }]);
  });

  test("a gap is skipped even if the device is first told to wait", async () => {
    const { line, inspections } = await editing();
    await line.say(verdicts([{ status: GAP, next: 1 }]));
    await line.say(verdicts([], 700));
    await pass(700);
    await line.say(verdicts([{ through: 2 }]));
    await inspections.update("a", { title: "Later" });
    expect(line.sent("push")).toHaveLength(4);
    expect(line.sent("rewind")).toMatchObject([{ skip: true }, { skip: true }]);
  });
});

test("a gap is skipped only for the run that met it", async () => {
  const { db, line, server } = await editing();
  await line.say(verdicts([{ status: GAP, next: 1 }]));
  await line.say(line.echo(line.runs[0], 2)); // and its verdict is lost
  await line.emit("close");
  await db.space("south:depot").inspections.create({ title: "May have a gap of its own" });
  const next = await server.accept();
  expect([next.runs[0].space, next.sent("rewind").filter(({ skip }) => skip)]).toEqual([
    "south:depot",
    [],
  ]);
});

test("a device is not synced while it is sent a download", async () => {
  const { db, line } = await editing();
  await line.say(verdicts([{ through: 2 }]), line.echo(line.runs[0], 2));
  await line.level(2);
  const statuses = [db.status];
  for (const step of [{ resume: "1" }, { first: false, cursor: 9 }]) {
    await line.say(page({ a: "Valve" }, step));
    statuses.push(db.status);
  }
  expect(statuses).toEqual(["synced", "syncing", "synced"]);
});

test("a download leaves no piece of a page that was then sent whole", async () => {
  const { line, storage } = await editing();
  const whole = page({ a: "Valve" }, { first: false, cursor: 9 });
  await line.say({ ...whole, first: true, resume: "1", page: whole.page.slice(0, 5) }, whole);
  const { rows } = await (await storage.open()).load();
  expect(rows.filter(([bucket]) => bucket.startsWith("pieces"))).toEqual([]);
});

test("a device says how far it had read a space that it has left, while it has edits to it", async () => {
  const { db, line, server } = await editing();
  await line.emit("close");
  await db.leave(SPACE);
  const [frames] = (await server.accept()).messages.filter((each) =>
    each.some(({ kind }) => kind === "push"),
  );
  expect(frames[0]).toMatchObject({ kind: "cursor", space: SPACE, position: 1 });
});

test("a backlog is sent after a restore, although the storage has no room for it twice", async () => {
  const [server, storage] = [scripted(), quota(Infinity)];
  const { db, inspections } = await launch(1, { storage, ...server.options });
  const first = await server.accept();
  await first.welcome();
  await first.say(page({ a: "Valve" }, { cursor: 1 }));
  db.disconnect();
  for (let i = 0; i < 500; i++) await inspections.update("a", { notes: `${i}`.padEnd(3000) });
  storage.limit = storage.used - 900_000; // which leaves 150 KB without the reserve
  db.connect();
  await (await server.accept()).say(close("restored", { epoch: 2 }));
  const next = await server.accept();
  expect([next.hello.epoch, db.pending.length]).toEqual([2, 500]);
  expect(decodeEdit(next.runs[0].edits[0]).seen).toBe(0);
});

/** Applies all that is pushed, and returns how many edits that was. */
async function applyAll(line: Line) {
  let [answered, edits] = [0, 0];
  for (let push; (push = line.sent("push")[answered++]); await pass(10)) {
    await line.say(
      verdicts(push.runs.map((run) => ({ through: 1 + (edits += run.edits.length) }))),
    );
  }
  return edits;
}

describe("a device whose storage can record nothing sends all its edits", () => {
  async function sendsAll(line: Line, subject = "") {
    await line.welcome({ subject });
    expect(await applyAll(line)).toBe(150);
  }

  async function full(token?: () => string) {
    const [server, storage] = [scripted(), quota(Infinity)];
    const options = { storage, token, ...server.options, connect: false };
    const { db, inspections } = await launch(1, options);
    const fill = async () => {
      for (let i = 0; i < 150; i++) await inspections.create({ title: `${i}`.padEnd(30_000) });
      storage.limit = 0;
      db.connect();
    };
    return { server, storage, options, db, fill };
  }

  test("if its token has been renewed", async () => {
    let iat = 1;
    const { server, db, fill } = await full(() => tokenFor("ana", { iat }));
    db.connect();
    await (await server.accept()).welcome({ subject: "ana" });
    db.disconnect();
    iat++;
    await fill();
    await pass(1000);
    expect(server.lines).toHaveLength(2);
    await sendsAll(await server.accept(), "ana");
  });

  test("if it has never been online", async () => {
    const { server, fill } = await full();
    await fill();
    await sendsAll(await server.accept());
  });

  test("and stores no verdict without its epoch", async () => {
    const { server, storage, options, db, fill } = await full();
    await fill();
    const line = await server.accept();
    await line.welcome({ epoch: 7 });
    storage.limit = Infinity;
    await applyAll(line);
    await db.close();
    await launch(1, { ...options, connect: true });
    expect((await server.accept()).hello.epoch).toBe(7);
  });
});

describe("after a restore, a device whose storage can record nothing", () => {
  const restored = close("restored", { epoch: 2 });

  /** It has a backlog of 1.5 MB, and perhaps keeps an edit that was applied before that. */
  async function full(keepsOne = false, canDelete = true) {
    const [server, storage] = [scripted(), quota(Infinity)];
    const deletions = { after: Promise.resolve() };
    const open = async () => {
      const opened = await storage.open();
      const discard: typeof opened.discard = (rows, expected) =>
        deletions.after.then(() => opened.discard!(rows, expected));
      return { ...opened, discard: canDelete ? discard : undefined };
    };
    const { db, inspections } = await launch(1, { storage: { open }, ...server.options });
    const first = await server.accept();
    await first.welcome();
    await first.say(page({ a: "Valve" }, { cursor: 1 }));
    if (keepsOne) {
      await inspections.update("a", { title: "Kept" });
      await first.say(first.echo(first.runs[0], 2), verdicts([{ through: 2 }]));
    }
    db.disconnect();
    for (let i = 0; i < 50; i++) await inspections.update("a", { notes: `${i}`.padEnd(30_000) });
    storage.limit = 300_000;
    db.connect();
    await (await server.accept()).say(restored);
    const relay = await server.accept();
    await relay.welcome({ epoch: 2 });
    return { server, storage, db, inspections, relay, deletions };
  }

  test("sends its backlog, which then makes room for the restore", async () => {
    const { server, db, inspections, relay } = await full();
    expect([relay.hello.epoch, decodeEdit(relay.runs[0].edits[0]).seen]).toEqual([2, 0]);
    expect([await applyAll(relay), relay.sent("follow")]).toEqual([50, []]);
    await (await server.accept()).say(restored);
    const next = await server.accept();
    expect([next.hello.epoch, db.details.restores, next.sent("follow").length]).toEqual([2, 1, 1]);
    expect([db.pending.length, inspections.get("a").notes.trim()]).toEqual([50, "49"]);
  });

  test("keeps an edit that the restored cluster rejects", async () => {
    const { server, storage, relay } = await full();
    await relay.say(verdicts([{ through: 9, rejections: [deleted] }]));
    await relay.emit("close");
    await server.accept();
    const { db } = await launch(1, { storage });
    expect(db.pending[0].ops[0].set!.notes).toMatch(/^0 /);
    expect(db.pending.length).toBeLessThan(50);
  });

  test("stores its edits again if a second restore may have lost them", async () => {
    const { server, storage, relay } = await full();
    await applyAll(relay);
    storage.limit = Infinity;
    await (await server.accept()).say(close("restored", { epoch: 3 }));
    expect((await launch(1, { storage })).db.pending).toHaveLength(50);
  });

  test("keeps the edits that another tab has stored again after a second restore", async () => {
    const { server, storage, db, relay } = await full();
    const other = await launch(1, { storage, ...server.options, connect: false });
    await applyAll(relay);
    await server.accept();
    db.disconnect();
    storage.limit = Infinity;
    other.db.connect();
    await (await server.accept()).say(close("restored", { epoch: 3 }));
    const next = await server.accept();
    await next.welcome({ epoch: 3 });
    await next.say(page({ a: "Valve" }, { cursor: 1 }));
    await other.db.close();
    await pass();
    await db.leave(SPACE); // which writes a note in the last edit
    expect(db.pending).toHaveLength(50);
    expect((await launch(1, { storage })).db.pending).toHaveLength(50);
  });

  test("keeps them too if this tab was held up as it was about to delete them", async () => {
    const { server, storage, db, relay, deletions } = await full();
    const other = await launch(1, { storage, ...server.options, connect: false });
    let goOn = () => {};
    deletions.after = new Promise<void>((resolve) => (goOn = resolve));
    await applyAll(relay);
    db.disconnect();
    storage.limit = Infinity;
    other.db.connect();
    await (await server.accept()).say(close("restored", { epoch: 3 }));
    const next = await server.accept();
    await next.welcome({ epoch: 3 });
    await next.say(page({ a: "Valve" }, { cursor: 1 }));
    await other.db.close();
    goOn();
    await pass();
    await db.close();
    expect((await launch(1, { storage })).db.pending).toHaveLength(50);
  });

  test("skips no gap that shows the loss of an edit which it keeps", async () => {
    const { server, storage, db, relay } = await full(true);
    await relay.say(verdicts([{ status: GAP, next: 1 }]));
    expect(relay.sent("rewind").filter(({ skip }) => skip)).toEqual([]);
    storage.limit = Infinity;
    await (await server.accept()).say(restored);
    const next = await server.accept();
    await next.welcome({ epoch: 2 });
    await next.say(verdicts([{ status: GAP, next: 1 }]));
    expect(db.setAside).toMatchObject([{ reason: "restored", ops: [{ set: { title: "Kept" } }] }]);
  });

  async function meetsTheGapTwice(canDelete: boolean) {
    const { server, relay } = await full(true, canDelete);
    await relay.say(verdicts([{ status: GAP, next: 1 }]));
    await (await server.accept()).say(restored);
    const second = await server.accept();
    await second.welcome({ epoch: 2 });
    await second.say(verdicts([{ status: GAP, next: 1 }]));
    expect(second.sent("rewind").at(-1)).toMatchObject({ skip: true });
  }

  test("skips that gap once it has had to give the edit up", () => meetsTheGapTwice(true));

  // This is a known issue.
  test.fails("gets past that gap although it cannot even delete", () => meetsTheGapTwice(false));
});

test("an edit does not follow one that a restore has lost", async () => {
  const { db, line, server, inspections } = await editing();
  await line.say(
    verdicts([{ through: 2 }]),
    line.echo(line.runs[0], 2),
    close("restored", { epoch: 2 }),
  );
  const next = await server.accept();
  await next.welcome({ epoch: 2 });
  await next.say(page({ a: "Valve" }, { cursor: 1 }));
  const [{ reason, ops }] = db.setAside;
  await inspections.update(
    "a",
    Object.fromEntries(Object.keys(ops[0].set!).map((field) => [field, "Again"])),
  );
  await pass();
  expect([reason, decodeEdit(next.runs[0].edits[0]).ops[0].follows]).toEqual([
    "restored",
    undefined,
  ]);
});
