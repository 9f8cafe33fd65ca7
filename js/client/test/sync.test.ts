// The protocol, frame by frame, in orders that a real server produces only now and then.

import { describe, expect, test, vi } from "vitest";
import { RESOLVE } from "../src/lens/index.js";
import { UNPUBLISHED, type Snapshot } from "../src/wire/frames.js";
import { launch, SPACE } from "./support/device.js";
import { editing } from "./support/editing.js";
import { CREATE, DELETE, UPDATE, change, op, page, pass, verdicts } from "./support/script.js";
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

  test("a held edit is no longer rejected once the log has it as applied", async () => {
    const { db, line, run, titles } = await editing();
    await line.say(
      verdicts([{ through: 2, rejections: [{ ...deleted, code: "rule_undecided" }] }]),
    );
    await line.say({ ...line.echo(run, 2), results: [{ code: "rule_undecided" }] });
    expect([db.rejected.length, line.sent("push").length]).toEqual([1, 1]);
    await line.say(line.echo(run, 3));
    expect([db.rejected, db.pending, titles.at(-1)]).toEqual([[], [], "New"]);
  });

  test("a rejection in the log takes an edit off the view, and its verdict lists it", async () => {
    const { db, line, run, titles } = await editing();
    await line.say({ ...line.echo(run, 2), results: [{ code: "forbidden" }] });
    expect([titles.at(-1), db.pending.length, db.rejected]).toEqual(["Old", 1, []]);
    await line.say(verdicts([{ through: 2, rejections: [deleted] }]));
    expect([db.pending, db.rejected]).toMatchObject([[], [{ reason: "gone" }]]);
  });

  test("an edit stays on a snapshot that may hold it, until its verdict says so", async () => {
    const { db, line, titles } = await editing();
    await line.say(page({ a: "Later" }, { cursor: 9 }));
    expect([titles.at(-1), db.pending.length]).toEqual(["New", 1]);
    await line.say(verdicts([{ through: 2 }]));
    expect([titles.at(-1), db.pending.length]).toEqual(["Later", 0]);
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

  test("the device keeps the conflicts that it wins and loses, and no others", async () => {
    const { db, line, run } = await editing(5);
    const last = op(UPDATE, "a", { title: "Last", notes: "2" });
    const slots = last.writes.map(({ slot }) => slot);
    const [title] = op(UPDATE, "a", { title: "" }).writes;
    const overwriting = (overwrote) => ({ results: [{ effects: [{ kind: RESOLVE, overwrote }] }] });
    await line.say(change(2, [op(UPDATE, "a", { title: "Theirs", notes: "1" })]), {
      ...line.echo(run, 3),
      ...overwriting([title.slot]),
    });
    await line.say({ ...change(4, [last]), author: "van", ...overwriting(slots) });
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
