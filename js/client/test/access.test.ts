// Tokens that come late, or that allow less than they should, against a node that checks them.

import { createPrivateKey, randomBytes, sign } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, expect, test } from "vitest";
import type { Database } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { Route } from "../src/sync/route.js";
import { shapeshift, startCluster, type Cluster } from "./support/cluster.js";
import { backUp, launch, until } from "./support/device.js";
import { MIGRATIONS } from "./support/schemas.js";

const keys = mkdtempSync(join(tmpdir(), "shapeshift-keys-"));
const key = join(keys, "signing.key");
let cluster: Cluster;
beforeAll(async () => {
  await shapeshift("token", "keygen", key);
  cluster = await startCluster("--migrations", MIGRATIONS, "--auth-key", key);
});
afterAll(() => cluster.stop().then(() => rmSync(keys, { recursive: true })));

function signed(claims: object, seconds = 3600): string {
  const part = (value: object) => Buffer.from(JSON.stringify(value)).toString("base64url");
  const exp = Math.ceil(Date.now() / 1000) + seconds;
  const body = `${part({ alg: "EdDSA" })}.${part({ sub: "ana", exp, ...claims })}`;
  const signature = sign(null, Buffer.from(body), createPrivateKey(readFileSync(key)));
  return `${body}.${signature.toString("base64url")}`;
}
const NORTH = { spaces: { write: ["north:*"] } };

/** Ana's tablet, with one record synced. It is then offline. */
async function anasTablet() {
  const spaces = [`north:${randomBytes(4).toString("hex")}`];
  const options = { url: cluster.url, spaces, storage: memory() };
  const device = await launch(1, { ...options, token: signed(NORTH) });
  await device.inspections.create({ id: "a", title: "Valve" });
  await device.db.synced();
  device.db.disconnect();
  const onServer = async () => {
    const office = await launch(1, { ...options, storage: memory(), token: signed(NORTH) });
    await office.db.synced();
    return office.inspections.list({ orderBy: "id" });
  };
  return { ...device, options, onServer };
}

/** The same, after three edits have been rejected for a token with these claims. */
async function refusedTablet(claims: object) {
  const tablet = await anasTablet();
  const { db, inspections } = tablet;
  await inspections.update("a", { title: "First" });
  await inspections.create({ id: "b", title: "Pump" });
  await inspections.update("b", { notes: "Leaks" });
  db.setToken(signed(claims));
  db.connect();
  await until(db, () => db.status === "held");
  expect(db.details.reason).toContain(tablet.options.spaces[0]);
  expect(db.rejected.map(({ code }) => code)).toEqual(["forbidden", "forbidden", "forbidden"]);
  return tablet;
}
const ALL_EDITS = [{ title: "First" }, { title: "Pump", notes: "Leaks" }];

test("a token with no spaces claim rejects nothing, and takes no record away", async () => {
  const { db, inspections, onServer } = await anasTablet();
  await inspections.update("a", { notes: "Offline" });
  db.setToken(signed({}));
  db.connect();
  await until(db, () => db.status === "needs-auth");
  expect(db.details.reason).toContain("`spaces`");
  expect([inspections.count(), db.pending.length, db.rejected]).toEqual([1, 1, []]);
  db.setToken(signed(NORTH));
  await db.synced();
  expect(await onServer()).toMatchObject([{ notes: "Offline" }]);
});

test.each([
  [{ spaces: {} }, NORTH],
  [{ spaces: { read: ["*"] } }, { spaces_write: "south:* north:*" }],
  [{ spaces: { write: ["south:*"] } }, { spaces: JSON.stringify(NORTH.spaces) }],
])("edits that were rejected with %j go through with %j", async (wrong, right) => {
  const { db, inspections, onServer } = await refusedTablet(wrong);
  db.setToken(signed(right));
  await until(db, () => db.status === "synced");
  expect([db.rejected, db.conflicts]).toEqual([[], []]);
  expect(await onServer()).toMatchObject(ALL_EDITS);
  expect(inspections.list({ orderBy: "id" })).toMatchObject(ALL_EDITS);
});

test("they go through after a relaunch, when a renewal brings the access", async () => {
  const { db: before, options, onServer } = await refusedTablet({ spaces: {} });
  await before.close();
  let claims: object = { spaces: {} };
  const { db } = await launch(1, { ...options, token: () => signed(claims, 3) });
  await until(db, () => db.status === "held");
  claims = NORTH;
  await until(db, () => db.status === "synced");
  expect(await onServer()).toMatchObject(ALL_EDITS);
});

test("an edit that is sent again by itself does not undo a later one", async () => {
  const { db, inspections, onServer } = await refusedTablet({ spaces: { read: ["*"] } });
  db.disconnect();
  await inspections.update("a", { title: "Second" });
  db.setToken(signed(NORTH));
  db.connect();
  await until(db, () => db.status === "synced");
  expect(await onServer()).toMatchObject([{ title: "Second" }, ALL_EDITS[1]]);
  expect(db.rejected).toMatchObject([{ ops: [{ id: "a" }] }]);
});

/** Ana's tablet, opened again with a token function that has yet to answer. */
async function reopened() {
  const { db, options } = await anasTablet();
  await db.close();
  let answer!: (token: string | Promise<string>) => void;
  const token = new Promise<string>((resolve) => (answer = resolve));
  const device = await launch(1, { ...options, connect: false, token: () => token });
  expect([device.db.user, device.inspections.count()]).toEqual(["", 0]);
  await device.inspections.create({ title: "Made meanwhile" });
  return { ...device, options, answer };
}

test.each([
  ["bo", 1, () => signed({ sub: "bo", spaces: {} })],
  ["ana", 2, () => signed(NORTH)],
  ["ana", 2, () => Promise.reject(new Error("offline"))],
])("a slow token function leaves the tablet nobody's, and then %s's", async (user, count, give) => {
  const { db, inspections, answer } = await reopened();
  answer(give());
  await until(db, () => db.unsent[user] === 1);
  expect([db.user, inspections.count(), db.unsent]).toEqual([user, count, { [user]: 1 }]);
});

test("a failing token function opens a shared tablet as nobody's, unless the app names the user", async () => {
  const { db, options } = await anasTablet();
  await db.close();
  const bo = await launch(1, { ...options, token: signed({ ...NORTH, sub: "bo" }) });
  await bo.db.synced();
  await bo.db.close();
  const failing = { ...options, connect: false, token: offline };
  const stranger = await launch(1, failing);
  expect([stranger.db.user, stranger.inspections.count()]).toEqual(["", 0]);
  await stranger.db.close();
  const ana = await launch(1, { ...failing, user: "ana" });
  expect(ana.inspections.count()).toBe(1);
});

test("the last user is remembered if the app ends before the token comes", async () => {
  const { db, options } = await reopened();
  await db.close();
  const token = () => Promise.reject(new Error("offline"));
  const again = await launch(1, { ...options, connect: false, token });
  expect([again.db.user, again.inspections.count()]).toEqual(["ana", 2]);
});

test.each([
  ["https://front", "http://node", "https://front"],
  ["WSS://front", "http://node", "WSS://front"],
  ["https://front", "https://node", "https://node"],
  ["http://front", "http://node", "http://node"],
])("a device at %s that is sent to %s goes to %s", (own, url, next) => {
  const route = new Route([own], "north:crew-12");
  route.next({ cause: "moved", reason: "", url }, true);
  expect([route.url, route.home]).toEqual([next, ""]);
});

test("signOut counts the edits that wait for access", async () => {
  const { db } = await refusedTablet({ spaces: { read: ["north:*"] } });
  expect(await db.signOut()).toEqual({ unsent: 3 });
});

test("a sync waits for the edits that its token has let the device retry", async () => {
  const { db, inspections } = await anasTablet();
  // They take several pushes, so that the barrier is passed first.
  const notes = () => randomBytes(10_000).toString("hex");
  await Promise.all(
    Array.from({ length: 300 }, () => inspections.create({ title: "Pump", notes: notes() })),
  );
  db.setToken(signed({ spaces: { read: ["north:*"] } }));
  expect(await db.syncOnce({ timeoutMs: Infinity })).toMatchObject({ done: false, edits: 0 });
  db.setToken(signed(NORTH));
  expect(await db.syncOnce({ timeoutMs: Infinity })).toMatchObject({ done: true, edits: 0 });
});

const offline = () => Promise.reject(new Error("no network"));

/** Ana's tablet, launched again offline after a `setToken` whose function failed, and whatever follows that. */
async function afterAFailedSetToken(then?: (db: Database<any>) => unknown) {
  const { db, inspections, options } = await anasTablet();
  db.setToken(offline);
  await inspections.create({ id: "b", title: "Perhaps Bo's" });
  await then?.(db);
  await db.close();
  return launch(1, { ...options, token: offline, connect: false });
}

test.each(["ana", "bo"])(
  "after a setToken that fails, the edits of a relaunch wait for %s",
  async (sub) => {
    const { db, inspections } = await afterAFailedSetToken();
    await inspections.create({ id: "c", title: "Bo's second" });
    db.setToken(signed({ ...NORTH, sub }));
    await until(db, () => !db.unsent[""]);
    expect(db.unsent).toEqual({ [sub]: 2 });
  },
);

test("after a setToken that fails, a launch whose token fails too shows none of her records", async () => {
  const { db, inspections } = await afterAFailedSetToken();
  expect([db.user, inspections.get("a")]).toEqual(["", undefined]);
});

test("after a setToken that fails, a launch with an empty token shows none of her records", async () => {
  const { db, options } = await anasTablet();
  db.setToken(offline);
  await db.close();
  const next = await launch(1, { ...options, token: async () => "", connect: false });
  expect([next.db.user, next.inspections.count()]).toEqual(["", 0]);
});

test.each<[string, (db: Database<any>) => unknown]>([
  ["signOut", (db) => db.signOut()],
  ["an empty token", (db) => db.setToken("")],
  ["a function that gives an empty token", (db) => db.setToken(() => "")],
  ["a function that promises an empty token", (db) => db.setToken(async () => "")],
  [
    "a second user",
    async (db) => {
      db.setToken(signed({ ...NORTH, sub: "bo" }));
      await until(db, () => !!db.unsent.bo);
      db.setToken(offline);
    },
  ],
])("after %s, her records stay hidden", async (_, then) => {
  const { db, inspections } = await afterAFailedSetToken(then);
  expect([db.user, inspections.get("a")]).toEqual(["", undefined]);
});

/** An edit is made with no user, and backed up. Ana sends it and replaces its value, and Bo then signs in on the backup. */
async function titleAfterABackup(follows: boolean) {
  const { options, onServer } = await anasTablet();
  const tablet = { ...options, storage: memory() };
  const nobodys = await launch(1, { ...tablet, connect: false });
  await nobodys.inspections.create({ id: "b", title: "First" });
  await nobodys.db.close();
  const storage = await backUp(tablet.storage);
  const anas = await launch(1, { ...tablet, token: signed(NORTH) });
  await anas.inspections.update("b", { title: "Second" });
  await anas.db.synced();
  const token = signed({ ...NORTH, sub: "bo" });
  const { db } = await launch(1, { ...options, storage, token, ...(!follows && { spaces: [] }) });
  await db.synced();
  return [(await onServer())[1].title, db.rejected.length + db.conflicts.length];
}

test("a backup does not send an edit again that another user has taken since", async () => {
  expect(await titleAfterABackup(true)).toEqual(["Second", 0]);
});

test("nor does it if the device no longer follows the edit's space", async () => {
  expect(await titleAfterABackup(false)).toEqual(["Second", 0]);
});

/** Three edits are made with no user, and backed up. Ana sends them, and a rule refuses the second. Somebody then signs in on the backup. */
async function rejectedAfterABackup(sub: string) {
  const rules = join(keys, "rules.yaml");
  const allow = 'after.title != "Approved"';
  const rule = { name: "approval", collection: "inspections", on: "update", allow };
  writeFileSync(rules, JSON.stringify({ version: 1, rules: [rule] }));
  await shapeshift(
    "rules",
    "publish",
    rules,
    "--url",
    cluster.url,
    "--token",
    signed({ scope: "shapeshift:admin" }),
  );
  const tablet = { ...(await anasTablet()).options, storage: memory() };
  const nobodys = await launch(1, { ...tablet, connect: false });
  await nobodys.inspections.create({ id: "b", title: "First" });
  await nobodys.inspections.update("b", { title: "Approved", notes: "An hour of notes" });
  await nobodys.inspections.update("b", { title: "Last" });
  await nobodys.db.close();
  const storage = await backUp(tablet.storage);
  await (await launch(1, { ...tablet, token: signed(NORTH) })).db.synced();
  const { db, inspections } = await launch(1, {
    ...tablet,
    storage,
    token: signed({ ...NORTH, sub }),
    connect: false,
  });
  await inspections.update("b", { notes: "On top of them" });
  db.connect();
  await db.synced();
  return db.rejected;
}

test("an inherited edit that was refused is listed, although a later one was applied", async () => {
  expect(await rejectedAfterABackup("ana")).toHaveLength(1);
});

test("so is one that was refused under another user", async () => {
  expect(await rejectedAfterABackup("bo")).toHaveLength(1);
});

test("a sign-out removes the last user's records although the token function has yet to answer", async () => {
  const { db, options } = await anasTablet();
  await db.close();
  const waiting = await launch(1, { ...options, token: () => new Promise<string>(() => {}) });
  await waiting.inspections.create({ id: "b", title: "Nobody's yet" });
  expect(await waiting.db.signOut({ remove: true })).toEqual({ unsent: 1 });
  await waiting.db.close();
  const { inspections } = await launch(1, { ...options, user: "ana", connect: false });
  expect(inspections.get("a")).toBeUndefined();
});

test("a backlog that lacked access is queued again in a few commits, in its order", async () => {
  const { db, inspections, onServer } = await anasTablet();
  await Promise.all(
    Array.from({ length: 600 }, (_, i) => inspections.update("a", { title: `${i}` })),
  );
  db.setToken(signed({ spaces: { read: ["*"] } }));
  db.connect();
  await until(db, () => db.rejected.length === 600);
  const counts = new Set<number>();
  db.subscribe(() => counts.add(db.rejected.length));
  db.setToken(signed(NORTH));
  await until(db, () => db.status === "synced");
  expect(counts.size).toBeLessThan(5);
  expect([db.conflicts, await onServer()]).toMatchObject([[], [{ title: "599" }]]);
});
