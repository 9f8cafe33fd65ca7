// A device whose storage has no room, on a server that says only what a test tells it to.

import { describe, expect, test } from "vitest";
import { ALONE } from "../src/storage/storage.js";
import { Reserve } from "../src/store/reserve.js";
import { launch, SPACE, tokenFor } from "./support/device.js";
import { quota } from "./support/quota.js";
import { fernhollow } from "./support/schemas.js";
import { close, page, pass, scripted, verdicts, type Line } from "./support/script.js";

const deleted = { seq: 1, code: "record_deleted", reason: "gone" } as const;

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

test("a migration that finds no room beside a download stops no edit, and arrives once there is room", async () => {
  const [server, storage] = [scripted(), quota(Infinity)];
  const { db, inspections } = await launch(1, { storage, ...server.options });
  const first = await server.accept();
  await first.welcome({ schema: fernhollow(4) });
  await first.say(page({ a: "Valve" }, { resume: "1" }));
  db.disconnect();
  await inspections.create({ title: "Pump" });
  storage.limit = 0;
  db.connect();
  const second = await server.accept();
  await second.welcome();
  expect([await applyAll(second), db.details.storage?.kind]).toEqual([1, "full"]);

  storage.limit = Infinity;
  const third = await server.accept();
  await third.welcome();
  expect([third.hello.revision, third.sent("follow")[0].resume]).toEqual([4, "1"]);
  db.disconnect();
  db.connect();
  expect((await server.accept()).hello.revision).toBe(5);
});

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
    expect(relay.hello.epoch).toBe(2);
    expect([await applyAll(relay), relay.sent("follow")]).toEqual([50, []]);
    await (await server.accept()).say(restored);
    const next = await server.accept();
    await next.welcome({ epoch: 2 });
    await next.stall();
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

  test.each([true, false])("sends first the edit that it keeps (can delete: %s)", async (can) => {
    const { relay } = await full(true, can);
    expect([relay.sent("push")[0].runs[0].seq, await applyAll(relay)]).toEqual([1, 51]);
  });
});

test.each([
  ["share a row while the reserve is there", false],
  ["take none of the last room once it has been released", true],
])("after a relaunch, a backlog's verdicts %s", async (_, isReleased) => {
  const [server, storage] = [scripted(), quota(Infinity)];
  const before = await launch(1, { storage });
  for (let i = 0; i < 100; i++) await before.inspections.create({ title: "Valve" });
  await before.db.close();
  const raw = await storage.open();
  if (isReleased) await new Reserve(raw.files, ALONE).release();
  storage.limit = storage.used + 15_000;
  await launch(1, { storage, ...server.options });
  const line = await server.accept();
  await line.welcome();
  await pass(10);
  await line.say(verdicts([{ through: 100 }]));
  await pass(10);
  const { rows } = await raw.load();
  expect(rows.some(([bucket]) => bucket === "verdicts")).toBe(!isReleased);
});
