// Several tabs on one storage. Memory has the same locks and messages that a browser has.

import { expect, test, vi } from "vitest";
import { memory } from "../src/storage/memory.js";
import type { OpenStorage, Storage, Tabs } from "../src/storage/storage.js";
import { MAX_DISMISSED } from "../src/store/queue.js";
import { intercept, launch, SPACE, tokenFor } from "./support/device.js";
import { CREATE, change, close, op, pass, scripted, verdicts } from "./support/script.js";

async function twoTabs(first: number, second: number) {
  const [server, storage] = [scripted(), memory()];
  const leader = await launch(first, { storage, ...server.options });
  const follower = await launch(second, { storage, ...server.options });
  return { server, storage, leader, follower, line: await server.accept() };
}

test("tabs on different versions share one connection and one queue", async () => {
  const { server, leader, follower, line } = await twoTabs(1, 5);
  await line.welcome();
  await line.say(
    change(1, [op(CREATE, "a", { title: "Valve", address: "1 High St, Leeds, LS1" })]),
  );
  await line.level(1);
  expect([leader.db.status, follower.db.status]).toEqual(["synced", "synced"]);

  const edit = await follower.inspections.update("a", { site: { city: "York" } });
  await pass();
  expect(leader.inspections.get("a").address).toBe("1 High St, York, LS1");
  expect([server.lines.length, line.hello.version, line.runs[0].version]).toEqual([1, 1, 5]);
  const synced = vi.fn();
  void follower.db.synced().then(synced);
  await line.say(verdicts([{ through: 2 }]), line.echo(line.runs[0], 2));
  expect(await edit.verdict).toEqual({ status: "applied" });
  expect(synced).not.toHaveBeenCalled();
  await line.level(2);
  expect(synced).toHaveBeenCalled();
});

test("the connection follows what any tab wants, for as long as that tab lives", async () => {
  const { leader, follower, line } = await twoTabs(1, 1);
  await line.welcome();
  await line.say(change(1, [op(CREATE, "a", { title: "Valve" })]));
  await follower.db.follow("south:depot");
  await leader.db.leave(SPACE);
  expect(line.sent("follow").map(({ space }) => space)).toEqual([SPACE, "south:depot"]);
  expect([line.sent("leave"), follower.inspections.list().length]).toEqual([[], 1]);
  await follower.db.close();
  await pass();
  expect(line.sent("leave")).toHaveLength(2);
});

test("when the leader closes, another tab sends what was in flight", async () => {
  const { server, leader, line } = await twoTabs(1, 5);
  await leader.inspections.create({ title: "Valve" });
  await leader.db.close();
  const next = await server.accept();
  expect([next.hello.version, next.runs]).toEqual([5, line.runs]);
});

test.each([
  ["upgrade_required", "upgrade-required", 1],
  ["held", "held", 6],
])("a leader that gets %s gives way at once", async (cause, status, version) => {
  const { server, leader, follower, line } = await twoTabs(version, 5);
  await line.say(close(cause, { wait: 60_000 }));
  expect(server.lines).toHaveLength(2);
  const next = await server.accept();
  await next.welcome();
  await next.say(change(1, [op(CREATE, "a", { title: "Valve" })]));
  await next.level(1);
  expect([leader.db.status, follower.db.status]).toEqual([status, "synced"]);
  expect(leader.inspections.list()).toHaveLength(1);
});

test("a tab shows its own version's standing under a leader that is fine", async () => {
  const { leader, follower, line } = await twoTabs(5, 1);
  await line.welcome();
  await line.level(0);
  await line.say({ kind: "catalog", entry: '{"revision":6,"kind":"retire","number":1}' });
  expect([leader.db.status, follower.db.status]).toEqual(["synced", "upgrade-required"]);
});

test("edits made at the same moment in two tabs end in one order in both", async () => {
  const { leader, follower } = await twoTabs(1, 5);
  await leader.inspections.create({ id: "a", title: "Valve" });
  await pass();
  const tabs = [leader, follower, leader, follower];
  await Promise.all(tabs.map((tab, i) => tab.inspections.update("a", { title: `${i}` })));
  await pass();
  const last = leader.db.pending[4].ops[0].set!.title;
  expect(tabs.map((tab) => tab.inspections.get("a").title)).toEqual(tabs.map(() => last));
});

test("a commit whose tab died before telling the others is found at the next write", async () => {
  const { storage, leader } = await twoTabs(1, 1);
  const mute: Storage = { open: async () => ({ ...(await storage.open()), tabs: undefined }) };
  await (await launch(1, { storage: mute })).inspections.create({ id: "a", title: "Untold" });
  const call = leader.inspections.create({ id: "b", title: "Next" });
  await pass(1000);
  await call;
  expect(leader.inspections.list().map(({ title }) => title)).toEqual(["Untold", "Next"]);
});

/** Returns a way into a storage, through which a tab hears nothing while it is suspended. */
function suspendable(storage: Storage) {
  const held: (() => void)[] = [];
  let suspended = false;
  return {
    suspend: () => void (suspended = true),
    wake() {
      suspended = false;
      for (const deliver of held.splice(0)) deliver();
    },
    async open(): Promise<OpenStorage> {
      const inner = await storage.open();
      const listen: Tabs["listen"] = (listener) =>
        inner.tabs!.listen((m) => (suspended ? held.push(() => listener(m)) : listener(m)));
      return { ...inner, tabs: { ...inner.tabs!, listen } };
    },
  };
}

test("a leader that is suspended is replaced, and follows when it wakes", async () => {
  const [server, storage] = [scripted(), memory()];
  const sleeper = suspendable(storage);
  const leader = await launch(1, { storage: sleeper, ...server.options });
  const follower = await launch(5, { storage, ...server.options });
  const line = await server.accept();
  await line.welcome();
  await line.level(0);
  await pass(25_000);
  expect(server.lines).toHaveLength(1);

  sleeper.suspend();
  await follower.inspections.create({ id: "a", title: "Valve" });
  const suspendedAt = Date.now();
  const next = await server.accept();
  expect(next.openedAt - suspendedAt).toBeLessThanOrEqual(10_000);
  await next.welcome();
  await next.say(verdicts([{ through: 1 }]), next.echo(next.runs[0], 1));
  sleeper.wake();
  await pass();
  await next.level(1);
  expect([line.closed, next.closed, server.lines.length]).toEqual([true, false, 2]);
  expect([leader.db.status, leader.inspections.get("a").title]).toEqual(["synced", "Valve"]);
});

test("a tab that is suspended with the lock on writing delays the others only once", async () => {
  const { storage, leader } = await twoTabs(1, 1);
  void (await storage.open()).tabs!.withLock("write", () => new Promise(() => {}));
  void leader.inspections.create({ title: "First" });
  await pass(1000);
  void leader.inspections.create({ title: "Second" });
  await pass();
  expect(leader.db.pending).toHaveLength(2);
});

/** One process makes edits. Another hears that all but the last are rejected, and deals with those. */
async function missRejections(count: number, deal: "dismiss" | "retry") {
  const server = scripted();
  const storage = intercept(memory(), (commit) => commit());
  const maker = await launch(1, { storage });
  const calls = Array.from({ length: count + 1 }, () => maker.inspections.create({ title: "" }));
  const told: unknown[] = [];
  (await Promise.all(calls)).forEach(({ verdict }, i) => void verdict.then((v) => (told[i] = v)));

  const other = await launch(1, { storage, ...server.options });
  const line = await server.accept();
  await line.welcome();
  const rejections = [{ seq: 1, count, code: "forbidden" as const, reason: "no" }];
  await line.say(verdicts([{ rejections }]));
  for (const edit of other.db.rejected) await edit[deal]();
  await maker.inspections.create({ title: "Makes it read the storage again" });
  await pass();
  return told;
}

test.each(["dismiss", "retry"] as const)(
  "a tab that misses both a rejection and its %s still learns the verdict",
  async (deal) => {
    expect(await missRejections(1, deal)).toEqual([
      { status: "rejected", code: "forbidden", reason: "no" },
      { status: "applied" },
    ]);
  },
);

test("a tab that misses more dismissals than are remembered does not guess", async () => {
  const told = await missRejections(MAX_DISMISSED + 1, "dismiss");
  expect([told[0], told[1]]).toEqual([undefined, expect.objectContaining({ status: "rejected" })]);
});

test("a leader that answers messages but whose timers have stopped is replaced", async () => {
  const [server, storage] = [scripted(), memory()];
  // A spy would be restored once more after the test, and so leave the fake timer to later files.
  const running = setInterval;
  globalThis.setInterval = (() => 0) as never;
  await launch(1, { storage, ...server.options });
  const line = await server.accept();
  globalThis.setInterval = running;
  await line.welcome();
  await line.level(0);
  await launch(5, { storage, ...server.options });
  const [began, next] = [Date.now(), await server.accept()];
  expect([line.closed, next.hello.version]).toEqual([true, 5]);
  expect(next.openedAt - began).toBeLessThanOrEqual(8000);
});

test.each([
  ["another tab", "follower"],
  ["the leader", "leader"],
] as const)("a new token in %s is the one that its next edit goes with", async (_, which) => {
  const [server, storage, token] = [scripted(), memory(), tokenFor("ana")];
  const leader = await launch(1, { storage, token, ...server.options });
  const tab = { leader, follower: await launch(1, { storage, token, ...server.options }) }[which];
  await (await server.accept()).welcome({ subject: "ana" });
  tab.db.setToken(`${token}2`);
  await tab.inspections.create({ title: "In a new space" });
  await pass(1000);
  const open = server.lines.filter(({ closed }) => !closed);
  await open[0].emit("open");
  expect([open.length, open[0].hello.token, open[0].runs.length]).toEqual([1, `${token}2`, 1]);
  expect(server.lines[0].runs).toEqual([]);
});

test("an edit that waits for a new token to name its user is not sent by another user's tab", async () => {
  const [server, storage, token] = [scripted(), memory(), tokenFor("ana")];
  const anas = await launch(1, { storage, token, ...server.options });
  const bos = await launch(1, { storage, token, ...server.options });
  await (await server.accept()).welcome({ subject: "ana" });
  let answer!: (token: string) => void;
  const slow = new Promise<string>((resolve) => (answer = resolve));
  bos.db.setToken(() => slow);
  await bos.inspections.create({ title: "By Bo" });
  const connect = async () => {
    await pass(1000);
    for (const line of server.lines)
      if (!line.closed && line.messages.length === 0) await line.emit("open");
    return server.lines.filter(({ runs }) => runs.length > 0).map(({ hello }) => hello.token);
  };
  anas.db.reconnect();
  expect([await connect(), anas.inspections.count(), bos.inspections.count()]).toEqual([[], 0, 1]);
  const counts = new Set();
  bos.inspections.watch({}, ({ length }) => counts.add(length));
  answer(tokenFor("bo"));
  expect([await connect(), bos.db.unsent]).toEqual([[tokenFor("bo")], { bo: 1 }]);
  expect([...counts]).toEqual([1]);
});

test.each([
  ["has yet to hear of the leader", "deaf"],
  ["is slow to learn that it has taken over", "slow"],
])("a tab that %s still sends its edit with its new token", async (_, fault) => {
  const [server, storage, token] = [scripted(), memory(), tokenFor("ana")];
  await launch(1, { storage, token, ...server.options });
  await (await server.accept()).welcome({ subject: "ana" });
  let stalls = false;
  const faulty: Storage = {
    async open() {
      const inner = await storage.open();
      const tabs = { ...inner.tabs!, ...(fault === "deaf" && { listen() {} }) };
      const commit: OpenStorage["commit"] = async (expected, writes) => {
        const found = await inner.commit(expected, writes);
        if (!stalls) return found;
        // The other tab hears at once, and this one's page is held up.
        stalls = false;
        inner.tabs!.post({ type: "commit", revision: found + 1, writes });
        return new Promise((resolve) => setTimeout(resolve, 2000, found));
      };
      return { ...inner, tabs, commit };
    },
  };
  const { db, inspections } = await launch(1, { storage: faulty, token, ...server.options });
  await pass();
  stalls = fault === "slow";
  db.setToken(`${token}2`);
  void inspections.create({ title: "In a new space" });
  await pass(2500);
  for (const line of server.lines)
    if (!line.closed && line.messages.length === 0) await line.emit("open");
  const senders = server.lines.filter(({ runs }) => runs.length > 0);
  expect(senders.map(({ hello }) => hello.token)).toEqual([`${token}2`]);
});

test.each([
  ["newer", 2, 2],
  ["older", 0, 1],
])(
  "an edit in a tab that was opened with a token that is %s goes with the newer",
  async (_, iat, newest) => {
    const [server, storage] = [scripted(), memory()];
    await launch(1, { storage, token: tokenFor("ana", { iat: 1 }), ...server.options });
    await (await server.accept()).welcome({ subject: "ana" });
    const token = async () => tokenFor("ana", { iat });
    const { inspections } = await launch(1, { storage, token, ...server.options });
    await inspections.create({ title: "In a new space" });
    await pass(1000);
    for (const line of server.lines)
      if (!line.closed && line.messages.length === 0) await line.emit("open");
    const senders = server.lines.filter(({ runs }) => runs.length > 0);
    expect(senders.map(({ hello }) => hello.token)).toEqual([tokenFor("ana", { iat: newest })]);
  },
);

test("a tab that does not hold the connection can ask for a new one", async () => {
  const { server, follower, line } = await twoTabs(1, 1);
  await line.welcome();
  follower.db.reconnect();
  await pass(1000);
  expect(server.lines.map(({ closed }) => closed)).toEqual([true, false]);
});

test("an edit in a tab that has signed out is not sent by another user's tab", async () => {
  const [server, storage] = [scripted(), memory()];
  await launch(1, { storage, token: tokenFor("ana"), ...server.options });
  const line = await server.accept();
  await line.welcome({ subject: "ana" });
  const { db, inspections } = await launch(1, { storage, token: tokenFor("bo") });
  await db.signOut();
  await inspections.create({ title: "For whoever signs in next" });
  await pass(1000);
  db.setToken(tokenFor("cy"));
  await pass();
  expect([line.runs, db.unsent]).toEqual([[], { cy: 1 }]);
});

test("a tab that cannot reach its URL gives way to one that has another", async () => {
  const [server, storage] = [scripted(), memory()];
  const WebSocket = function () {
    throw new Error("no such host");
  } as never;
  const old = await launch(1, { storage, url: "http://gone", WebSocket });
  await launch(5, { storage, ...server.options });
  await pass(30_000);
  expect(server.lines).not.toHaveLength(0);
  await old.db.close();
});
