// How a device connects, is refused and tries again, against a scripted server.

import { describe, expect, test, vi } from "vitest";
import { memory } from "../src/storage/memory.js";
import { INCOMPLETE } from "../src/wire/frames.js";
import { intercept, launch, SPACE, tokenFor } from "./support/device.js";
import { editing } from "./support/editing.js";
import { change, close, CREATE, op, pass, scripted, verdicts } from "./support/script.js";

describe("connecting", () => {
  test.each([
    ["busy", "offline"],
    ["malformed", "offline"],
    ["needs_auth", "needs-auth"],
    ["held", "held"],
    ["different_cluster", "different-cluster"],
  ])("%s shows as %s, and the same edit goes again after the wait", async (cause, status) => {
    const { db, line, server, run } = await editing();
    await line.say(close(cause, { wait: 4000 }));
    expect([db.status, db.details.reason]).toEqual([status, "because"]);
    await pass(3999);
    expect(server.lines).toHaveLength(1);
    const next = await server.accept();
    expect(next.runs).toEqual([run]);
  });

  test("an SDK that is too old stops only once its queue has verdicts", async () => {
    const { db, line } = await editing();
    const welcome = { kind: "welcome", cluster: 1, epoch: 1, subject: "", node: 1 } as const;
    await line.say({ ...welcome, expiresIn: 0, refusal: "too old" });
    await pass(900);
    expect(db.status).not.toBe("upgrade-required");
    await line.say(verdicts([{ through: 1 }]));
    await pass(900);
    expect([db.status, db.details.reason]).toEqual(["upgrade-required", "too old"]);
  });

  test("a socket that never opens is told from one that is lost", async () => {
    const { db, line, server } = await editing();
    await line.emit("close");
    expect(db.details.reason).not.toMatch(/WebSocket/);
    while (server.lines.length < 2) await vi.advanceTimersToNextTimerAsync();
    await server.lines[1].emit("close");
    expect(db.details.reason).toMatch(/WebSocket could not be opened.*proxy/);
  });

  test("upgrade_required is the end of trying", async () => {
    const { db, line, server } = await editing();
    await line.say(close("upgrade_required"));
    expect([db.status, db.pending.length]).toEqual(["upgrade-required", 1]);
    await expect(db.synced()).rejects.toMatchObject({ code: "upgrade_required" });
    await expect(server.accept()).rejects.toThrow("stopped trying");
  });

  test.each([0, 60_000])("devices told to wait %i ms do not return together", async (wait) => {
    const server = scripted();
    const draws = Array.from({ length: 10 }, (_, i) => (i + 0.5) / 10);
    for (const _ of draws) await launch(1, server.options);
    for (const draw of draws) {
      vi.spyOn(Math, "random").mockReturnValueOnce(draw);
      await (await server.accept()).say(close("busy", { wait }));
    }
    await pass(wait * 1.25 || 250);
    const returns = server.lines.slice(draws.length).map((line) => line.openedAt);
    expect(new Set(returns).size).toBeGreaterThanOrEqual(draws.length);
  });

  test("a backlog on a slow link does not hold up Hello, which both ends time", async () => {
    const server = scripted();
    const { db, inspections } = await launch(1, { ...server.options, connect: false });
    await inspections.create({ title: "Valve" });
    db.connect();
    const line = await server.accept();
    expect([line.messages[0], line.runs.length]).toEqual([[line.hello, line.sent("report")[0]], 1]);
  });

  test("a silent link is pinged and then dropped, with more patience the next time", async () => {
    const { line, server } = await editing();
    await pass(1000);
    expect(line.sent("ping")).toHaveLength(1);
    await pass(3000);
    expect(line.closed).toBe(true);
    const slow = await server.accept();
    await slow.welcome();
    await pass(5500);
    expect(slow.closed).toBe(false);
    await pass(500);
    expect(slow.closed).toBe(true);
  });

  test("a link that worked and then fell silent is given no longer the next time", async () => {
    const { line, server, inspections } = await editing();
    await line.say(verdicts([{ through: 2 }]));
    await inspections.update("a", { title: "Newer" });
    await pass(4000);
    expect(line.closed).toBe(true);
    const next = await server.accept();
    await next.welcome();
    await pass(4000);
    expect(next.closed).toBe(true);
  });

  test("a device that only watches leaves a node whose changes stop, unless it answers", async () => {
    const server = scripted();
    await launch(1, { ...server.options, url: ["http://a.example", "http://b.example"] });
    const line = await server.accept();
    await line.welcome();
    await line.level(0);
    await line.say(change(1, [op(CREATE, "a", { title: "Valve" })]));
    await pass(5000);
    expect(line.sent("ping")).toHaveLength(1);
    await line.say({ kind: "pong", at: 0 });
    await pass(15_000);
    expect([line.sent("ping").length, line.closed]).toEqual([1, false]);
    await line.say(change(2, [op(CREATE, "b", { title: "Pump" })]));
    await pass(9000);
    expect(line.closed).toBe(true);
  });

  test("a link that has been slow to answer is given longer", async () => {
    const { line } = await editing();
    await pass(3500);
    await line.say({ kind: "pong", at: 0 });
    await pass(10_000);
    expect([line.sent("ping").length, line.closed]).toEqual([2, false]);
  });

  test("on a link that is known to be quick, the next node is tried sooner", async () => {
    const server = scripted();
    await launch(1, { ...server.options, url: ["http://a.example", "http://b.example"] });
    await (await server.accept()).emit("close");
    await pass(750);
    const [, frozen, next] = server.lines;
    expect([frozen.closed, frozen.url === next.url]).toEqual([false, false]);
  });

  test("a node that is slow to open races the next, and only the winner is heard", async () => {
    const server = scripted();
    const { db } = await launch(1, {
      ...server.options,
      url: ["http://a.example", "http://b.example"],
    });
    await pass(1500);
    const [frozen, second] = server.lines;
    expect([frozen.closed, frozen.url === second.url]).toEqual([false, false]);
    await second.emit("open");
    await second.welcome();
    await frozen.emit("open");
    await frozen.say(close("upgrade_required"));
    await frozen.emit("close");
    expect([frozen.closed, frozen.messages, second.closed, db.status]).toEqual([
      true,
      [],
      false,
      "syncing",
    ]);
  });

  test.each([
    ["is left once another answers", true, false, true],
    ["is kept while the link carries nothing", false, false, false],
    ["is kept if it speaks when the link recovers", true, true, false],
  ])("a silent node %s", async (_, otherOpens, speaks, isLeft) => {
    const server = scripted();
    await launch(1, { ...server.options, url: ["http://a.example", "http://b.example"] });
    const line = await server.accept();
    await pass(1000);
    const other = server.lines[1];
    expect(other.url).not.toBe(line.url);
    if (otherOpens) await other.emit("open");
    if (speaks) await line.say({ kind: "pong", at: 0 });
    await pass(500);
    expect([line.closed, other.closed, other.messages]).toEqual([isLeft, otherOpens, []]);
  });

  test("pushes shrink only once two in a row are lost", async () => {
    const server = scripted();
    const { db, inspections } = await launch(1, { ...server.options, connect: false });
    for (let i = 0; i < 20; i++) await inspections.create({ title: "x".repeat(5000) });
    db.connect();
    const line = await server.accept();
    await line.welcome();
    const sizes: number[] = [];
    while (sizes.length < 3) {
      await pass(100);
      sizes.push(line.sent("push")[sizes.length].runs.flatMap((run) => run.edits).length);
      await line.say(verdicts([{ status: INCOMPLETE }]));
    }
    expect([sizes[0], sizes[1], sizes[2] < 20]).toEqual([20, 20, true]);
  });

  test("the wait between connections stays short while each of them is of use", async () => {
    const { line, server } = await editing();
    for (let [last, i] = [line, 0]; i < 30; i++) {
      await last.emit("close");
      const lostAt = Date.now();
      last = await server.accept();
      expect(last.openedAt - lostAt).toBeLessThanOrEqual(250);
      await last.welcome();
      await last.say({ kind: "ping" });
    }
  });

  test("the device goes round its URLs, and comes back from a move that fails", async () => {
    const server = scripted();
    const url = ["http://a.example", "https://b.example/"];
    await launch(1, { ...server.options, url, home: SPACE });
    await (await server.accept()).emit("close");
    await (await server.accept()).say(close("moved", { url: "https://c.example" }));
    await (await server.accept()).emit("close");
    await server.accept();
    const [first, second, moved] = server.lines.map((line) => line.url.split("?")[0]);
    expect([first, second].sort()).toEqual(["ws://a.example/v1/sync", "wss://b.example/v1/sync"]);
    expect(moved).toBe("wss://c.example/v1/sync");
    expect(server.lines.map((line) => line.hello.home)).toEqual([SPACE, SPACE, "", ""]);
  });

  test("a device is moved on from node to node, but not once a move has failed", async () => {
    const server = scripted();
    await launch(1, { ...server.options, url: "http://own", home: SPACE });
    const move = async (url: string) => {
      const line = await server.accept();
      await line.welcome();
      await line.say(close("moved", { url }));
    };
    await move("http://a");
    await move("http://b");
    await (await server.accept()).say(close("busy"));
    await move("http://a");
    await (await server.accept()).emit("close");
    await move("http://a");
    await server.accept();
    const hosts = server.lines.map((line) => new URL(line.url).host);
    expect(hosts).toEqual(["own", "a", "b", "own", "a", "own", "own"]);
  });

  test("a device whose disk is slow still takes what came before the socket closed", async () => {
    const server = scripted();
    let commitMs = 0;
    const storage = intercept(memory(), async (commit) => {
      if (commitMs) await new Promise((resolve) => setTimeout(resolve, commitMs));
      return commit();
    });
    await launch(1, { ...server.options, storage, home: SPACE });
    const line = await server.accept();
    commitMs = 20_000;
    await line.welcome();
    await line.say(close("moved", { url: "http://c.example" }));
    await line.emit("close");
    commitMs = 0;
    await pass(20_000);
    expect((await server.accept()).url).toBe("ws://c.example/v1/sync?at=http%3A%2F%2Fc.example");
  });

  test("a token is renewed before it expires, and denied spaces are asked for again", async () => {
    const server = scripted();
    const { db } = await launch(1, { ...server.options, token: async () => tokenFor("ana") });
    const line = await server.accept();
    await line.welcome({ subject: "ana", expiresIn: 10_000 });
    await line.say({ kind: "denied", space: SPACE, reason: "no" }, { kind: "synced", id: 1 });
    expect([db.status, db.details.denied]).toEqual(["synced", { [SPACE]: "no" }]);
    await pass(9000);
    expect(line.sent("token")).toHaveLength(1);
    await line.say({
      kind: "welcome",
      cluster: 1,
      epoch: 1,
      subject: "ana",
      expiresIn: 10_000,
      node: 1,
    });
    expect(line.sent("follow")).toHaveLength(2);
  });

  test.each([
    ["a function", () => tokenFor("bo"), "bo"],
    ["an async function", async () => tokenFor("bo"), "bo"],
    ["no token", "", ""],
  ])("the edit after setToken with %s is not the previous user's", async (_, token, user) => {
    const { db, inspections } = await launch(1, { token: tokenFor("ana") });
    db.setToken(token);
    await inspections.create({ title: "Not Ana's" });
    expect([db.user, db.pending.length]).toEqual([user, 1]);
    db.setToken(tokenFor("bo"));
    await inspections.create({ title: "Bo's" });
    expect(db.pending).toHaveLength(2);
    db.setToken(tokenFor("ana"));
    expect(db.pending).toEqual([]);
  });

  test("another user's edits are held for them, unseen, and block nobody", async () => {
    const [server, storage] = [scripted(), memory()];
    const nobody = await launch(1, { storage });
    await nobody.inspections.create({ title: "Before signing in" });
    await nobody.db.close();
    const { db, inspections } = await launch(1, {
      storage,
      ...server.options,
      token: tokenFor("ana"),
    });
    const anas = (await server.accept()).runs;
    expect(anas).toHaveLength(1);

    db.setToken(tokenFor("bo"));
    expect([db.user, db.pending, inspections.list()]).toEqual(["bo", [], []]);
    await inspections.create({ title: "Bo's" });
    const line = await server.accept();
    expect([line.hello.token, line.runs.length]).toEqual([tokenFor("bo"), 1]);
    expect(line.runs[0].writer).not.toBe(anas[0].writer);

    db.setToken(async () => tokenFor("ana"));
    expect((await server.accept()).runs).toEqual(anas);
    expect(inspections.list()).toMatchObject([{ title: "Before signing in" }]);
  });
});

test("an idle device pings within 30 s of the last that it heard, and less often if changes keep coming", async () => {
  const server = scripted();
  await launch(1, server.options);
  const line = await server.accept();
  await line.welcome();
  await line.level(0);
  const pings = () => line.sent("ping").length;
  const before = pings();
  await pass(29_000);
  expect(pings()).toBe(before + 1);
  await line.say({ kind: "pong", at: 0 });
  for (let position = 1; position <= 5; position++) {
    await pass(10_000);
    await line.say(change(position, [op(CREATE, `i${position}`, { title: "Valve" })]));
  }
  expect(pings()).toBe(before + 1);
  await pass(8000);
  expect(pings()).toBe(before + 2);
});
