// Files, against real nodes that check tokens.

import "fake-indexeddb/auto";
import { randomBytes, randomUUID } from "node:crypto";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { Copies } from "../src/files/copies.js";
import { Pipe } from "../src/files/pipe.js";
import { open as openCore } from "../src/core.js";
import type { Database, FileStatus, Options, Storage, Untyped } from "../src/index.js";
import { NodeSocket } from "../src/node-socket.js";
import { encrypted } from "../src/storage/encrypted.js";
import { indexeddb } from "../src/storage/indexeddb.js";
import { memory } from "../src/storage/memory.js";
import { sqlite } from "../src/storage/sqlite.js";
import type { Store } from "../src/store/store.js";
import { shapeshift, startCluster, type Cluster } from "./support/cluster.js";
import { doom, launch, scratchDir } from "./support/device.js";
import { quota } from "./support/quota.js";
import { through } from "./support/link.js";
import { pass, scripted, verdicts } from "./support/script.js";
import { generate } from "./support/schemas.js";

const MEDIA = join(import.meta.dirname, "media");
const PATIENTLY = { timeout: 120_000, interval: 20 };
const keys = mkdtempSync(join(tmpdir(), "shapeshift-keys-"));
const key = join(keys, "signing.key");
const tokens: Record<string, string> = {};
let cluster: Cluster;

beforeAll(async () => {
  await shapeshift("token", "keygen", key);
  for (const [user, spaces] of Object.entries({ ana: "north:*", bo: "north:*", eve: "south:*" }))
    tokens[user] = await shapeshift("token", "--key", key, "--subject", user, "--write", spaces);
  const flags = ["--nodes", "3", "--shards", "2", "--migrations", MEDIA, "--auth-key", key];
  cluster = await startCluster(...flags, "--", "--quota-file", "3000000");
});
afterAll(() => cluster.stop().then(() => rmSync(keys, { recursive: true })));

const newSpace = () => `north:${randomBytes(4).toString("hex")}`;
const photo = (size: number) => new Blob([randomBytes(size)], { type: "image/jpeg" });

function device(user: string, version: number, options: Partial<Options<Untyped>>) {
  const schema = generate(version, MEDIA);
  return launch(version, { schema, url: cluster.urls, token: tokens[user], ...options });
}

async function expectSame(got: Promise<Blob>, want: Blob) {
  const [a, b] = [await (await got).arrayBuffer(), await want.arrayBuffer()];
  expect([(await got).type, Buffer.from(a).equals(Buffer.from(b))]).toEqual([want.type, true]);
}

const statusOf = (db: Database, ref: string) =>
  new Promise<FileStatus>((resolve) => {
    const stop = db.files.watch(ref, (status) => (queueMicrotask(stop), resolve(status)));
  });

/** Returns a storage whose parts of files go through a function on their way out. */
function reading(storage: Storage, change: (part: Uint8Array) => Uint8Array): Storage {
  return {
    async open() {
      const inner = await storage.open();
      const get = (key: string) => inner.files!.get(key).then((part) => part && change(part));
      return { ...inner, files: { ...inner.files!, get } };
    },
  };
}

test.each<[string, () => Storage]>([
  ["memory", memory],
  ["IndexedDB", () => indexeddb(randomUUID())],
  ["SQLite", () => sqlite(join(scratchDir(), "device.db"))],
  ["encrypted IndexedDB", () => encrypted(indexeddb(randomUUID()), new Uint8Array(32))],
])(
  "on %s, a photo taken offline outlives an upgrade and reaches every version",
  async (_, make) => {
    const [spaces, storage, taken] = [[newSpace()], make(), photo(1_100_000)];
    const old = await device("ana", 1, { spaces, storage, connect: false });
    const ref = await old.db.files.add(taken);
    await old.jobs.create({ id: "a", photo: ref });
    await expectSame(old.db.files.get(old.jobs.get("a")!.photo), taken);
    expect(await statusOf(old.db, ref)).toMatchObject({ state: "uploading", size: taken.size });
    await old.db.close();

    const upgraded = await device("ana", 2, { spaces, storage });
    await upgraded.db.files.uploaded();
    const cache = make();
    const bo = await device("bo", 2, { spaces, storage: cache });
    await bo.db.synced();
    expect(await statusOf(bo.db, ref)).toMatchObject({ state: "remote" });
    await expectSame(bo.db.files.get(bo.jobs.get("a")!.photos[0]), taken);
    await bo.db.close();
    const offline = await device("bo", 1, { spaces, storage: cache, connect: false });
    await expectSame(offline.db.files.get(offline.jobs.get("a")!.photo), taken);
  },
);

test("others see that a photo has not arrived, and get it when it does", async () => {
  const [spaces, taken] = [[newSpace()], photo(1000)];
  const ana = await device("ana", 1, { spaces, connect: false });
  const ref = await ana.db.files.add(taken);
  await ana.jobs.create({ photo: ref });
  const bo = await device("bo", 1, { spaces });
  await bo.db.synced();
  await expect(bo.db.files.get(ref, { timeoutMs: 0 })).rejects.toMatchObject({
    code: "file_unavailable",
  });
  const [states, fetched] = [[] as string[], bo.db.files.prefetch([null, ref])];
  const got = bo.db.files.get(ref, { timeoutMs: Infinity });
  bo.db.files.watch(ref, ({ state }) => states.push(state));
  await vi.waitFor(() => expect(states).toContain("not-arrived"), PATIENTLY);
  ana.db.connect();
  await Promise.all([expectSame(got, taken), fetched]);
  expect(states.at(-1)).toBe("ready");

  const eve = await device("eve", 1, { spaces: ["south:crew"] });
  await expect(eve.db.files.get(ref, { space: spaces[0] })).rejects.toThrow("does not allow");
  await expect(ana.jobs.create({ photo: "valve.jpg" })).rejects.toMatchObject({ code: "invalid" });
});

test("a file goes with a rejected edit, and with a reference that is copied to another space", async () => {
  const [[here, there], taken] = [[newSpace(), newSpace()], photo(1000)];
  const ana = await device("ana", 1, { spaces: [here] });
  const bo = await device("bo", 1, { spaces: [here, there] });
  await ana.jobs.create({ id: "a" });
  await ana.db.synced();
  await bo.db.synced();
  ana.db.disconnect();
  const ref = await ana.db.files.add(taken);
  const edit = await ana.db.transact(here, ({ jobs }) => {
    jobs.update("a", { photo: ref });
    doom(jobs);
  });
  ana.db.connect();
  expect(await edit.verdict).toMatchObject({ status: "rejected" });
  await ana.db.files.uploaded();

  await bo.db.space(there).jobs.create({ photo: ref });
  await bo.db.files.uploaded();
  const reader = await device("ana", 2, { spaces: [there] });
  await expectSame(reader.db.files.get(ref), taken);
});

test("a file that is refused stays on the device, and holds up no other", async () => {
  const [spaces, storage] = [[newSpace()], indexeddb(randomUUID())];
  let flip = 0;
  const flaky = reading(storage, (part) => part.map((byte, i) => (i ? byte : byte ^ flip)));
  const { db, jobs } = await device("ana", 1, { spaces, storage: flaky, fileCacheBytes: 0 });
  const [large, small] = [photo(3_000_001), photo(1000)];
  const refs = [await db.files.add(large), await db.files.add(small)];
  flip = 1;
  for (const ref of refs) await jobs.create({ photo: ref });
  await expect(db.files.uploaded()).rejects.toThrow("--quota-file allows 3000000");
  const codes = async () => (await db.files.uploads()).map(({ error }) => error?.code);
  expect(await codes()).toEqual(["too_large", "wrong_hash"]);
  await expect(db.files.get(refs[1])).rejects.toThrow("damaged");

  flip = 0;
  await expect(db.files.uploaded()).rejects.toMatchObject({ code: "upload_failed" });
  expect([await codes(), db.status]).toEqual([["too_large"], "synced"]);
  await expectSame(db.files.get(refs[0]), large);
  await db.files.discard(refs[0]);
  await db.files.uploaded();
});

test("the cache drops what was used longest ago, and never a file that is not uploaded", async () => {
  const spaces = [newSpace()];
  const ana = await device("ana", 1, { spaces });
  const refs = await Promise.all([1, 2, 3].map(() => ana.db.files.add(photo(1000))));
  for (const ref of refs) await ana.jobs.create({ photo: ref });
  await ana.db.files.uploaded();
  const { db } = await device("bo", 1, { spaces, fileCacheBytes: 2000 });
  await db.synced();
  const own = await db.files.add(photo(5000));
  for (const i of [0, 1, 0, 2]) await db.files.bytes(refs[i]);
  const states = await Promise.all([own, ...refs].map((ref) => statusOf(db, ref)));
  expect(states.map(({ state }) => state)).toEqual(["ready", "ready", "remote", "ready"]);
});

test("signing out hides a user's files, and removes only those that the server has", async () => {
  const [spaces, dir] = [[newSpace()], scratchDir()];
  const { db, jobs } = await device("ana", 1, { spaces, storage: sqlite(join(dir, "device.db")) });
  const sent = await db.files.add(new Blob(["a secret that was sent"]));
  await jobs.create({ photo: sent });
  await Promise.all([db.files.uploaded(), db.synced()]);
  db.disconnect();
  const taken = photo(1000);
  const unsent = await db.files.add(taken);
  await jobs.create({ photo: unsent });
  await db.signOut({ remove: true });
  db.setToken(tokens.eve);
  for (const ref of [sent, unsent]) await expect(db.files.get(ref)).rejects.toThrow("offline");
  expect(await db.files.uploads()).toEqual([]);

  db.setToken(tokens.ana);
  db.connect();
  await db.files.uploaded();
  await expectSame((await device("bo", 1, { spaces })).db.files.get(unsent), taken);
  await db.close();
  for (const name of readdirSync(dir))
    expect(readFileSync(join(dir, name)).includes("a secret that was sent")).toBe(false);
});

test("a photo for an erased record is not sent, though a colleague hears of the erasure first", async () => {
  const spaces = [newSpace()];
  const { db, jobs } = await device("ana", 1, { spaces });
  for (const id of ["gone", "kept"]) await jobs.create({ id });
  await db.synced();
  db.disconnect();
  const [only, shared] = [await db.files.add(photo(1000)), await db.files.add(photo(1000))];
  await jobs.update("kept", { photo: shared });
  await jobs.update("gone", { photo: shared });
  await jobs.update("gone", { photo: only });
  const admin = await shapeshift("token", "--key", key, "--subject", "ops", "--admin");
  const flags = ["--version", "1", "--url", cluster.url, "--token", admin];
  await shapeshift("erase", "record", spaces[0], "jobs", "gone", ...flags);
  await db.signOut();
  db.setToken(tokens.bo);
  db.connect();
  await db.synced();
  db.disconnect();
  await db.signOut();
  db.setToken(tokens.ana);
  expect((await db.files.uploads()).map(({ ref }) => ref)).toEqual([shared]);
  await vi.waitFor(async () => expect((await statusOf(db, only)).state).toBe("remote"), PATIENTLY);
});

test("a photo that an erasure takes out of one space's edit is still sent to another", async () => {
  const spaces = [newSpace(), newSpace()];
  const { db } = await device("ana", 1, { spaces });
  for (const space of spaces) await db.space(space).jobs.create({ id: "a" });
  await db.synced();
  db.disconnect();
  const ref = await db.files.add(photo(1000));
  for (const space of spaces) await db.space(space).jobs.update("a", { photo: ref });
  const admin = await shapeshift("token", "--key", key, "--subject", "ops", "--admin");
  const flags = ["--version", "1", "--url", cluster.url, "--token", admin];
  await shapeshift("erase", "record", spaces[0], "jobs", "a", ...flags);
  await db.signOut();
  db.setToken(tokens.bo);
  db.connect();
  await db.synced();
  db.disconnect();
  await db.signOut();
  db.setToken(tokens.ana);
  expect((await db.files.uploads()).map(({ space }) => space)).toEqual([spaces[1]]);
  db.connect();
  await vi.waitFor(async () => expect(await db.files.uploads()).toEqual([]), PATIENTLY);
  const { db: other } = await device("bo", 1, { spaces: [spaces[1]] });
  await other.synced();
  expect((await other.files.get(ref)).size).toBe(1000);
});

test("a photo crosses a link that keeps dropping, both ways, through every node", async () => {
  // No connection can carry a third of the photo.
  const flapping = "{kbit: 2000, round_trip: 20ms, up: 1s, down: 50ms, regular: true}";
  const [up, down] = [await through(flapping, cluster.urls), await through(flapping, cluster.urls)];
  const [spaces, taken] = [[newSpace()], photo(800_000)];
  const ana = await device("ana", 1, { spaces, url: up.url });
  const ref = await ana.db.files.add(taken);
  await ana.jobs.create({ photo: ref });
  await ana.db.files.uploaded();
  const bo = await device("bo", 2, { spaces, url: down.url });
  await expectSame(bo.db.files.get(ref, { timeoutMs: Infinity }), taken);
  for (const link of [up, down]) expect((await link.traffic()).connections).toBeGreaterThan(3);
}, 300_000);

test("photos outlive a rollback, and a restore from a backup that lacks one", async () => {
  const [former, restored] = [await startCluster("--migrations", MEDIA), await startCluster()];
  onTestFinished(async () => void (await Promise.all([former.stop(), restored.stop()])));
  const [spaces, storage, backup] = [[newSpace()], memory(), scratchDir()];
  const [early, late, removal] = [photo(5000), photo(6000), join(scratchDir(), "003.yaml")];
  const at = (url: string, version: number, more = {}) =>
    device("", version, { spaces, url, ...more });
  const ana = await at(former.url, 1, { storage });
  const attach = async (id: string, taken: Blob) => {
    await ana.jobs.create({ id, photo: await ana.db.files.add(taken) });
    await Promise.all([ana.db.synced(), ana.db.files.uploaded()]);
  };

  // The first is taken while the newest version has no field for it.
  writeFileSync(removal, "version: 3\nsteps:\n  - remove: jobs.photos\n");
  await former.migrate("publish", removal);
  await attach("early", early);
  await former.migrate("rollback", "3");
  await shapeshift("backup", backup, "--url", former.url);
  await attach("late", late);
  const ref = ana.jobs.get("late")!.photo;
  await ana.db.close();
  await shapeshift("restore", backup, "--url", restored.url);

  const bo = await at(restored.url, 2);
  await bo.db.synced();
  await expectSame(bo.db.files.get(bo.jobs.get("early")!.photos[0]), early);
  const { db } = await at(restored.url, 1, { storage });
  await db.synced();
  await expectSame(bo.db.files.get(ref, { timeoutMs: PATIENTLY.timeout }), late);
  await expect.poll(() => bo.jobs.get("late")?.photos, PATIENTLY).toEqual([ref]);
});

test("a download whose size was a lie is removed by what has come of it", async () => {
  let deletes = 0;
  const row = { hash: "", size: 1e14, have: 0, spaces: [], used: 0 };
  const store = {
    rows: { get: () => row },
    transact: async () => {},
    files: { put: async () => expect(++deletes).toBeLessThan(10) },
  };
  await new Copies(store as unknown as Store, () => "").remove("id");
  expect(deletes).toBe(2);
});

/** Returns a way to tell whether a promise has settled, once all that is ready to run has run. */
function settled(promise: Promise<unknown>) {
  const then = vi.fn();
  promise.then(then, then);
  return () => pass().then(() => then.mock.calls.length > 0);
}

test("uploaded waits for the files of whoever called it, and for an edit that is not saved yet", async () => {
  const { db, jobs } = await device("ana", 1, { spaces: [newSpace()], connect: false });
  const ref = await db.files.add(photo(1000));
  scripted();
  void jobs.create({ photo: ref });
  const first = settled(db.files.uploaded());
  expect(await first()).toBe(false);
  let give!: (token: string) => void;
  db.setToken(() => new Promise((resolve) => (give = resolve)));
  const second = settled(db.files.uploaded());
  expect([await first(), await second()]).toEqual([false, false]);
  give(tokens.ana);
  await pass();
  await db.signOut();
  expect([await first(), await second()]).toEqual([false, false]);
});

test("a photo that no edit has named outlasts any jump of the clock, and goes after 90 days of use", async () => {
  const options = { spaces: [newSpace()], storage: memory(), connect: false, fileCacheBytes: 0 };
  const { db } = await device("ana", 1, options);
  const ref = await db.files.add(photo(1000));
  await db.close();
  let now = Date.now();
  vi.spyOn(Date, "now").mockImplementation(() => now);
  const stateAfter = async (days: number) => {
    now += days * 86_400_000;
    const { db } = await device("ana", 1, options);
    await db.signOut({ remove: true }); // which waits for the files to be tidied
    db.setToken(tokens.ana);
    const { state } = await statusOf(db, ref);
    await db.close();
    return state;
  };
  expect(await stateAfter(365)).toBe("ready");
  for (let day = 2; day < 90; day++) expect(await stateAfter(1)).toBe("ready");
  await stateAfter(1);
  expect(await stateAfter(1)).toBe("remote");
});

test("a socket for files is given longer each time that it does not open", async () => {
  const server = scripted();
  const { db } = await device("ana", 1, { spaces: [newSpace()], ...server.options });
  const ref = `sha256:${"0".repeat(64)}:10:image/jpeg`;
  db.files.get(ref, { timeoutMs: Infinity }).catch(() => {});
  await pass(60_000);
  const opened = server.lines.filter(({ url }) => url.endsWith("/files")).length;
  expect(opened).toBeLessThanOrEqual(5); // 3, 6, 12, 24 and 48 s
});

test("a photo does not wait for the edits that are made after its own", async () => {
  const server = scripted();
  const { db, jobs } = await device("ana", 1, { spaces: [newSpace()], ...server.options });
  const line = await server.accept();
  await line.welcome({ schema: generate(1, MEDIA) });
  await jobs.create({ title: "In flight" });
  await jobs.create({ photo: `sha256:${"0".repeat(64)}:10:image/jpeg` });
  await Promise.all(Array.from({ length: 3000 }, () => jobs.create({ title: "More work" })));
  await line.say(verdicts([{ through: 1 }]));
  await pass(100);
  await line.say(
    verdicts(
      line.sent("push")[1].runs.map(({ seq, edits }) => ({ through: seq + edits.length - 1 })),
    ),
  );
  await pass(100);
  expect([!!db.details.sending, server.lines.at(-1)!.url]).toEqual([
    true,
    expect.stringMatching(/files$/),
  ]);
});

test("a reference that is copied before its file has arrived is kept as an upload", async () => {
  const [[here, there], taken] = [[newSpace(), newSpace()], photo(1000)];
  const ana = await device("ana", 1, { spaces: [here], connect: false });
  const ref = await ana.db.files.add(taken);
  const bo = await device("bo", 1, { spaces: [here, there] });
  await bo.db.space(there).jobs.create({ photo: ref });
  await expect(bo.db.files.uploaded()).rejects.toMatchObject({ cause: { code: "not_arrived" } });

  await ana.jobs.create({ photo: ref });
  ana.db.connect();
  await ana.db.files.uploaded();
  await bo.db.files.uploaded();
  await expectSame((await device("ana", 1, { spaces: [there] })).db.files.get(ref), taken);
});

test("an edit that repeats a colleague's reference does not wait for her file", async () => {
  const [spaces, ref] = [[newSpace()], `sha256:${"1".repeat(64)}:10:image/jpeg`];
  const ana = await device("ana", 1, { spaces });
  await ana.jobs.create({ id: "a", extra: [ref] });
  await ana.db.synced();
  const bo = await device("bo", 1, { spaces });
  await bo.db.synced();
  await bo.jobs.update("a", { extra: [ref, "more"] });
  await bo.db.files.uploaded();
});

test("nor does a form's save, if she has taken it off the record meanwhile", async () => {
  const [spaces, hers] = [[newSpace()], `sha256:${"1".repeat(64)}:10:image/jpeg`];
  const ana = await device("ana", 1, { spaces });
  await ana.jobs.create({ id: "a", extra: [hers] });
  await ana.db.synced();
  const bo = await device("bo", 1, { spaces });
  await bo.db.synced();
  const shown = bo.jobs.get("a");
  await ana.jobs.update("a", { extra: [] });
  await ana.db.synced();
  await bo.db.synced();
  const taken = photo(1000);
  const his = await bo.db.files.add(taken);
  await bo.jobs.update(shown, { ...shown, extra: [hers, his] });
  await bo.db.files.uploaded();
  expect(await bo.db.files.uploads()).toEqual([]);
  await expectSame(ana.db.files.get(his), taken);
});

test("a photo reaches a second space though the first is not followed", async () => {
  const [[here, unfollowed], taken] = [[newSpace(), newSpace()], photo(1000)];
  const { db, jobs } = await device("ana", 1, { spaces: [here] });
  const ref = await db.files.add(taken);
  await db.space(unfollowed).jobs.create({ photo: ref });
  await db.files.uploaded();
  await expect.poll(() => statusOf(db, ref), PATIENTLY).toMatchObject({ state: "remote" });
  await jobs.create({ photo: ref });
  await db.files.uploaded();
  await expectSame((await device("bo", 1, { spaces: [here] })).db.files.get(ref), taken);
});

test("a tab that does not hold the connection has refused files tried again, and hears of it", async () => {
  const options = { spaces: [newSpace()], storage: memory() };
  const [leader, other] = [await device("ana", 1, options), await device("ana", 1, options)];
  await leader.jobs.create({ photo: await leader.db.files.add(photo(3_000_001)) });
  await expect(leader.db.files.uploaded()).rejects.toMatchObject({ code: "upload_failed" });
  const asks = vi.spyOn(Pipe.prototype, "ask");
  await expect(other.db.files.uploaded()).rejects.toMatchObject({ cause: { code: "too_large" } });
  expect(asks).toHaveBeenCalled();
});

test("photos are sent while a tab with no code for files holds the connection", async () => {
  const options = { spaces: [newSpace()], storage: memory() };
  const schema = generate(1, MEDIA);
  const core = await openCore({
    ...options,
    schema,
    url: cluster.urls,
    token: tokens.ana,
    WebSocket: NodeSocket as never,
  });
  onTestFinished(() => core.close());
  await core.synced();
  const { db, jobs } = await device("ana", 1, options);
  await jobs.create({ photo: await db.files.add(photo(1000)) });
  await db.files.uploaded();
});

/** Returns a space whose jobs have so many photos of 400 KB. */
async function withPhotos(count: number) {
  const spaces = [newSpace()];
  const { db, jobs } = await device("bo", 1, { spaces });
  const refs = await Promise.all(Array.from({ length: count }, () => db.files.add(photo(400_000))));
  for (const ref of refs) await jobs.create({ photo: ref });
  await db.files.uploaded();
  return { spaces, refs };
}

test("a download that the node holds up obeys its timeout and its signal", async () => {
  const [spaces, taken] = [[newSpace()], photo(1000)];
  const ana = await device("ana", 1, { spaces });
  const ref = await ana.db.files.add(taken);
  await ana.jobs.create({ photo: ref });
  await ana.db.files.uploaded();
  const bo = await device("bo", 1, { spaces });
  await bo.db.synced();
  // The connection stays alive, and the bytes do not come.
  let resume!: () => void;
  const held = new Promise<void>((resolve) => (resume = resolve));
  const pump = vi.spyOn(Pipe.prototype, "pump").mockReturnValueOnce(held);
  onTestFinished(() => pump.mockRestore());
  const leaving = new AbortController();
  const first = bo.db.files.get(ref, { timeoutMs: Infinity, signal: leaving.signal });
  await expect.poll(() => pump.mock.calls.length, PATIENTLY).toBe(1);
  await expect(bo.db.files.get(ref, { timeoutMs: 1 })).rejects.toMatchObject({
    code: "file_unavailable",
  });
  leaving.abort(new Error("no longer wanted"));
  await expect(first).rejects.toThrow("no longer wanted");
  resume();
  await expectSame(bo.db.files.get(ref), taken);
});

test("a cache that fills the storage gives way to the next download", async () => {
  const { spaces, refs } = await withPhotos(6);
  const { db } = await device("ana", 1, { spaces, storage: quota(2_200_000) });
  await db.synced();
  for (const ref of refs) expect(await db.files.bytes(ref)).toHaveLength(400_000);
});

test.each([
  ["an edit", 1],
  ["an upgrade", 2],
])("a storage that is far over its quota gives up its cache for %s", async (_, version) => {
  const { spaces, refs } = await withPhotos(8);
  const storage = quota(Infinity);
  const before = await device("ana", 1, { spaces, storage });
  await before.db.synced();
  await before.db.files.prefetch(refs);
  await before.db.close();
  storage.limit = 1_500_000;
  const { db, jobs } = await device("ana", version, { spaces, storage });
  expect(await (await jobs.create({ title: "Fits" })).verdict).toEqual({ status: "applied" });
  await db.synced();
});

test("a photo that has arrived is not reported as failed for want of room to note that", async () => {
  const [spaces, storage] = [[newSpace()], quota(Infinity)];
  const { db, jobs } = await device("ana", 1, { spaces, storage });
  await db.synced();
  db.disconnect();
  for (const size of [60_000, 61_000])
    await jobs.create({ photo: await db.files.add(photo(size)) });
  const [uploaded, full] = [db.files.uploaded(), storage.used];
  storage.limit = 0;
  db.connect();
  // The second is sent only once the first has found no room, and then the reserve and both have been freed.
  await vi.waitFor(
    () => expect(storage.used).toBeLessThanOrEqual(full - (1 << 20) - 121_000),
    100_000,
  );
  storage.limit = Infinity;
  await uploaded;
});

test("photos that fill the storage are all sent", async () => {
  const [spaces, storage] = [[newSpace()], quota(2_000_000)];
  const { db, jobs } = await device("ana", 1, { spaces, storage });
  await db.synced();
  db.disconnect();
  const refs: string[] = [];
  for (let i = 0; i < 10; i++) refs.push(await db.files.add(photo(60_000)));
  for (const ref of refs) await jobs.create({ photo: ref });
  storage.limit = storage.used - 100_000; // as when Chromium finds that a site has passed its quota
  db.connect();
  await Promise.all([db.synced(), db.files.uploaded()]);
  const bo = await device("bo", 1, { spaces });
  for (const ref of refs) expect(await bo.db.files.bytes(ref)).toHaveLength(60_000);
});

test("an array of wider numbers is refused, and not cut down to bytes", async () => {
  const { db } = await device("ana", 1, { connect: false });
  await expect(db.files.add(new Uint16Array([1000]) as never)).rejects.toThrow("Uint8Array");
});

test("uploaded waits for a file that another process has just queued", async () => {
  const options = { spaces: [newSpace()], storage: sqlite(join(scratchDir(), "app.db")) };
  const task = await device("ana", 1, options);
  await task.db.synced();
  const screen = await device("ana", 1, { ...options, connect: false });
  const sent = photo(100);
  const ref = await screen.db.files.add(sent);
  await screen.db.space(options.spaces[0]).jobs.create({ photo: ref });
  await screen.db.close();
  await task.db.files.uploaded();
  await task.db.close();
  const { db } = await device("ana", 1, { ...options, connect: false });
  expect(await db.files.uploads()).toEqual([]);
});

test.each([true, false])(
  "many photos arrive, if the node lets them overlap: %s",
  async (overlaps) => {
    let [unstored, most] = [0, 0];
    const head = (message: ArrayBuffer | Uint8Array) =>
      Buffer.from(message as never).toString("latin1", 0, 200);
    class Watched extends NodeSocket {
      send(message) {
        if (head(message).startsWith('{"put"')) most = Math.max(most, ++unstored);
        super.send(message);
      }

      emit(event, ...args) {
        if (event !== "message") return super.emit(event, ...args);
        if (/^{[^\n]*"stored":true/.test(head(args[0]))) unstored--;
        if (!overlaps && head(args[0]).startsWith('{"overlaps"'))
          args[0] = new TextEncoder().encode("{}\n").buffer;
        return super.emit(event, ...args);
      }
    }
    const spaces = [newSpace()];
    const { db, jobs } = await device("ana", 1, { spaces, WebSocket: Watched, connect: false });
    const photos = [0, 200_000, ...Array(40).fill(3000)].map(photo);
    const refs = await Promise.all(photos.map((each) => db.files.add(each)));
    await Promise.all(refs.map((ref) => jobs.create({ photo: ref })));
    db.connect();
    await db.files.uploaded();
    expect([unstored, most > 1]).toEqual([0, overlaps]);
    const bo = await device("bo", 1, { spaces });
    for (const [i, ref] of refs.entries()) await expectSame(bo.db.files.get(ref), photos[i]);
  },
);
