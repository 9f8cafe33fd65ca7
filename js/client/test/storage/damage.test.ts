// A storage that is corrupt or full: the app is told, edits are kept where they can be, and the
// rest is downloaded again.

import "fake-indexeddb/auto";
import Database from "better-sqlite3";
import { openDB } from "idb";
import { randomBytes, randomUUID } from "node:crypto";
import { existsSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { afterAll, beforeAll, describe, expect, test, vi } from "vitest";
import { hashText } from "../../src/base/hash.js";
import type { Storage } from "../../src/index.js";
import { encrypted } from "../../src/storage/encrypted.js";
import { expoSqlite } from "../../src/storage/expo-sqlite.js";
import { indexeddb } from "../../src/storage/indexeddb.js";
import { memory } from "../../src/storage/memory.js";
import { Pages } from "../../src/storage/pages.js";
import { sqlite } from "../../src/storage/sqlite.js";
import { ALONE } from "../../src/storage/storage.js";
import { FORMAT, numbered } from "../../src/store/layout.js";
import { Reserve } from "../../src/store/reserve.js";
import { startCluster, type Cluster } from "../support/cluster.js";
import { intercept, launch, scratchDir, until } from "../support/device.js";
import { likeExpo } from "../support/expo.js";
import { quota } from "../support/quota.js";
import { MIGRATIONS } from "../support/schemas.js";

const [RECORDS, PENDING, PAGE_BYTES] = [300, 20, 4096];

let cluster: Cluster;
beforeAll(async () => void (cluster = await startCluster("--migrations", MIGRATIONS)));
afterAll(() => cluster.stop());

/** Fills a storage with synced records and pending edits. */
async function fill(storage: Storage) {
  const space = `north:${randomBytes(4).toString("hex")}`;
  const options = { url: cluster.url, spaces: [space], storage };
  const { db, inspections } = await launch(1, options);
  const create = (i: number) =>
    inspections.create({ id: `${i}`, title: `Valve ${i}.`, notes: "n".repeat(200) });
  await Promise.all(Array.from({ length: RECORDS }, (_, i) => create(i)));
  await db.synced();
  db.disconnect();
  for (let i = 0; i < PENDING; i++) await inspections.update(`${i}`, { fax: `Pending ${i}.` });
  await db.close();
  return { space, options };
}

/** Returns how many of the pending edits reached the server. None may have changed on the way. */
async function recover({ space, options }: Awaited<ReturnType<typeof fill>>): Promise<number> {
  const { db, inspections } = await launch(1, { ...options, connect: false });
  inspections.list();
  await until(db, () => db.details.storage?.kind === "damaged");
  await inspections.create({ id: "new", title: "Made after the damage" });
  db.connect();
  await db.synced();
  const records = inspections.list();
  expect(records).toEqual(await cluster.records(space, 1));
  expect(records).toHaveLength(RECORDS + 1);
  const faxed = records.filter(({ fax }) => fax !== null);
  for (const { id, fax } of faxed) expect(fax).toBe(`Pending ${id}.`);
  expect(await cluster.log(space)).toHaveLength(RECORDS + faxed.length + 1);
  await db.close();
  expect((await launch(1, { ...options, connect: false })).db.details.storage).toBeUndefined();
  return faxed.length;
}

const replace = (from: string, to: string) => (file: Buffer) =>
  Buffer.from(file.toString("latin1").replaceAll(from, to), "latin1");

test.each<[string, (file: Buffer) => Buffer, number]>([
  ["a record with a flipped bit", replace("Valve 77.", "Valve 76."), PENDING],
  ["an edit with a flipped bit", replace("Pending 7.", "Pending 6."), PENDING - 1],
  ["no row for the device", replace("takeovers", "xakeovers"), PENDING],
  ["no header", (file) => file.fill(0, 0, 100), PENDING],
  ["no root page", (file) => file.fill(7, PAGE_BYTES, 2 * PAGE_BYTES), PENDING],
  ["nothing but noise", (file) => randomBytes(file.length), 0],
])("a SQLite file with %s", async (_, harm, recovered) => {
  const file = join(scratchDir(), "tablet.db");
  const device = await fill(sqlite(file));
  writeFileSync(file, harm(readFileSync(file)));
  expect(await recover(device)).toBe(recovered);
});

test("an encrypted SQLite file with no header", async () => {
  const file = join(scratchDir(), "tablet.db");
  const device = await fill(encrypted(sqlite(file), new Uint8Array(32)));
  writeFileSync(file, readFileSync(file).fill(0, 0, 16));
  expect(await recover(device)).toBe(PENDING);
});

/** Returns where the root page of a table or an index begins. */
function rootOf(file: string, name: string): number {
  const db = new Database(file);
  const root = db.prepare("SELECT rootpage FROM sqlite_master WHERE name = ?").pluck().get(name);
  db.close();
  return ((root as number) - 1) * PAGE_BYTES;
}

/** Returns a storage whose driver cannot reach the file, so that the app must. */
function throughExpo(file: string): Storage {
  const read = (name: string) => (existsSync(name) ? readFileSync(name) : undefined);
  return expoSqlite(async () => likeExpo(new Database(file)), {
    async setAside() {
      if (existsSync(`${file}-wal`)) renameSync(`${file}-wal`, `${file}.damaged-wal`);
      renameSync(file, `${file}.damaged`);
    },
    async read() {
      const old = read(`${file}.damaged`);
      return old && { file: old, wal: read(`${file}.damaged-wal`) };
    },
  });
}

describe.each([
  ["a plain", sqlite],
  ["an encrypted", (file: string) => encrypted(sqlite(file), new Uint8Array(32))],
  ["an Expo", throughExpo],
])("%s SQLite file", (_, make) => {
  test.each([
    ["header", ""],
    ["root of its rows", "shapeshift_rows"],
    ["root of its large rows", "shapeshift_padded"],
    ["root of its files", "shapeshift_files"],
    ["index of its files", "sqlite_autoindex_shapeshift_files_1"],
  ])("that has lost the %s keeps long edits and photos, and takes more", async (_, name) => {
    const file = join(scratchDir(), "tablet.db");
    const [notes, photo] = ["Über ".repeat(9000), randomBytes(1_200_000)];
    const before = await launch(1, { storage: make(file) });
    for (let i = 0; i < PENDING; i++) await before.inspections.create({ title: `${i}`, notes });
    const refs = [];
    for (let i = 1; i <= PENDING; i++)
      refs.push(await before.db.files.add(photo.subarray(0, i * 60_000)));
    await before.db.close();
    const at = name ? rootOf(file, name) : 0;
    writeFileSync(file, readFileSync(file).fill(7, at, at + PAGE_BYTES));

    const { db, inspections } = await launch(1, { storage: make(file) });
    await inspections.create({ title: "Made after the damage", notes });
    expect(inspections.list().filter((each) => each.notes === notes)).toHaveLength(PENDING + 1);
    expect(photo.equals(await db.files.bytes(refs.at(-1)!))).toBe(true);
    await db.close();
    expect((await launch(1, { storage: make(file) })).db.pending).toHaveLength(PENDING + 1);
  });

  test("that one connection repairs keeps the edits of another, which is told", async () => {
    const file = join(scratchDir(), "tablet.db");
    const screen = await launch(1, { storage: make(file) });
    await screen.inspections.create({ title: "Before" });
    new Database(file)
      .unsafeMode()
      .exec("PRAGMA writable_schema = ON; UPDATE sqlite_master SET sql = 'CREATE noise'")
      .close();
    const task = await launch(1, { storage: make(file) });
    await task.inspections.create({ title: "Meanwhile" });
    await screen.inspections.create({ title: "After" });
    const told = screen.db.details.storage?.kind;
    await Promise.all([screen.db.close(), task.db.close()]);
    expect([(await launch(1, { storage: make(file) })).db.pending.length, told]).toEqual([
      3,
      "damaged",
    ]);
  });
});

test("damage to the file that tests for room stops no edit", async () => {
  const file = join(scratchDir(), "tablet.db");
  await (await launch(1, { storage: sqlite(file) })).db.close();
  writeFileSync(`${file}-room`, readFileSync(`${file}-room`).fill(7, PAGE_BYTES));
  const { db, inspections } = await launch(1, { storage: sqlite(file) });
  await inspections.create({ title: "Valve" });
  expect(db.details.storage).toBeUndefined();
});

test("a flipped bit in the journal that a killed app has left loses no edit", async () => {
  const [file, left] = ["tablet.db", "left.db"].map((name) => join(scratchDir(), name));
  const { inspections } = await launch(1, { storage: throughExpo(file) });
  for (let i = 0; i < PENDING; i++) await inspections.create({ title: `${i}` });
  const journal = readFileSync(`${file}-wal`);
  journal[2000] ^= 1;
  writeFileSync(left, readFileSync(file));
  writeFileSync(`${left}-wal`, journal);
  expect((await launch(1, { storage: sqlite(left) })).db.pending).toHaveLength(PENDING);
});

test("the repair of a SQLite file finds long edits in its journal", async () => {
  const file = join(scratchDir(), "tablet.db");
  const notes = "n".repeat(3 * PAGE_BYTES);
  const first = await sqlite(file).open();
  await first.commit(0, [
    ["queue", "1", { notes }],
    ["queue", "2", { notes }],
  ]);
  await first.close();
  const second = await sqlite(file).open();
  await second.commit(1, [
    ["queue", "1", undefined],
    ["queue", "3", { notes }],
  ]);
  const pages = new Pages(readFileSync(file).fill(7, 0, PAGE_BYTES), readFileSync(`${file}-wal`));
  await second.close();
  expect([...pages.rows()].map(({ key }) => key).sort()).toEqual(["2", "3"]);
});

test("a SQLite file that is cut short gives up the edits that are still in it", async () => {
  const file = join(scratchDir(), "tablet.db");
  const device = await fill(sqlite(file));
  const whole = readFileSync(file);
  const left = whole.subarray(0, whole.length - 2 * PAGE_BYTES);
  writeFileSync(file, left);
  expect(await recover(device)).toBe(new Set(left.toString().match(/Pending \d+\./g)).size);
});

test.each([
  ["with the copy of its seal", "kept", "#seal 0123456789abcd "],
  ["without the copy of its seal", "lost", ""],
  ["from before there were seals", "old", ""],
])("the repair of a SQLite file %s takes no row that somebody typed", async (_, seal, guess) => {
  const file = join(scratchDir(), "tablet.db");
  const line = (json: string) => `#row ${hashText(json)} ${json}\n`;
  const typed = guess + line('["queue","planted",{}]') + line("[not JSON");
  const storage = await sqlite(file).open();
  await storage.commit(0, [
    ["queue", "own", { notes: "Pending" }],
    ["chunks", "a", new TextEncoder().encode(typed)],
  ]);
  await storage.close();
  if (seal !== "kept") rmSync(`${file}.seal`, { force: true });
  if (seal === "old") {
    const unseal = `UPDATE shapeshift_rows SET value = substr(value, instr(value, '#row '))`;
    new Database(file)
      .exec(`${unseal} WHERE key = 'own'; DROP TABLE IF EXISTS shapeshift_seal; VACUUM`)
      .close();
    await (await sqlite(file).open()).close();
  }
  writeFileSync(file, readFileSync(file).fill(0, 0, 100));
  const repaired = await sqlite(file).open();
  const queue = (await repaired.load()).rows.filter(([bucket]) => bucket === "queue");
  await repaired.close();
  expect(queue).toEqual([["queue", "own", { notes: "Pending" }]]);
});

test("an SDK that reads only bytes finds the format of an encrypted store", async () => {
  const [plain, key] = [memory(), new Uint8Array(32)];
  const { db, inspections } = await launch(1, { storage: encrypted(plain, key) });
  await inspections.create({ title: "Pending" });
  await db.close();
  const raw = await plain.open();
  const { revision, rows } = await raw.load();
  const objects = rows.filter(([, , value]) => "hex" in value);
  await raw.commit(
    revision,
    objects.map(([bucket, key]) => [bucket, key, undefined]),
  );
  const read = await (await encrypted(plain, key).open()).load();
  expect(read.rows).toContainEqual(["device", "", expect.objectContaining({ format: FORMAT })]);
});

test("a tab whose commits have no guards cannot share an IndexedDB", async () => {
  const name = randomUUID();
  const older = await openDB(name, 1, {
    upgrade: (db) => ["rows", "revision", "files"].forEach((each) => db.createObjectStore(each)),
    blocking: () => older.close(),
  });
  await older.put("rows", ["queue", "1", { notes: "Pending" }], ["queue", "1"]);
  const storage = await indexeddb(name).open();
  await expect(async () => older.put("revision", 1, 0)).rejects.toThrow();
  await expect(openDB(name, 1)).rejects.toMatchObject({ name: "VersionError" });
  expect((await storage.load()).rows).toEqual([["queue", "1", { notes: "Pending" }]]);
  await storage.close();
});

test("an IndexedDB with rows that make no sense", async () => {
  const name = randomUUID();
  const device = await fill(indexeddb(name));
  const raw = await openDB(name);
  await raw.put("rows", "noise", ["queue", numbered(RECORDS + 3)]);
  await raw.put("rows", null, ["catalog", numbered(2)]);
  raw.close();
  expect(await recover(device)).toBe(PENDING - 1);
});

test("a full storage gives up its indexes to make room for an edit", async () => {
  const storage = memory();
  const { options } = await fill(storage);
  let full = false;
  const limited = intercept(storage, async (commit, writes) => {
    if (writes.every(([, , value]) => !value)) full = false;
    if (full) throw new DOMException("", "QuotaExceededError");
    return commit();
  });
  const { db, inspections } = await launch(1, { ...options, storage: limited, connect: false });
  full = true;
  await inspections.update("1", { notes: "Takes the room of the indexes" });
  full = true;
  await inspections.update("1", { notes: "Fits" }); // in that of the edits that were kept for a restore
  full = true;
  await expect(inspections.update("1", { notes: "Does not" })).rejects.toMatchObject({
    code: "storage",
  });
  expect([db.details.storage?.kind, inspections.get("1").notes]).toEqual(["full", "Fits"]);
});

test("a chunk whose header is damaged does not spoil the download that replaces it", async () => {
  const storage = memory();
  const { options } = await fill(storage);
  const raw = await storage.open();
  const { revision, rows } = await raw.load();
  const [bucket, key, chunk] = rows.find(([bucket]) => bucket.startsWith("chunks"))!;
  await raw.commit(revision, [[bucket, key, (chunk as Uint8Array).map((b, i) => (i ? b : ~b))]]);
  const { db, inspections } = await launch(1, options);
  await db.synced();
  expect([inspections.count(), db.details.storage]).toEqual([RECORDS, undefined]);
});

test("damage whose note cannot be saved at first is still repaired before the device is synced", async () => {
  const file = join(scratchDir(), "tablet.db");
  const { options } = await fill(sqlite(file));
  writeFileSync(file, replace("Valve 77.", "Valve 76.")(readFileSync(file)));
  let failures = 0;
  const storage = intercept(sqlite(file), async (commit, writes) => {
    if (writes.some(([bucket]) => bucket === "damaged") && failures++ === 0)
      throw new Error("busy");
    return commit();
  });
  const { db, inspections } = await launch(1, { ...options, storage });
  expect(inspections.get("77")).toBeUndefined();
  await db.synced();
  expect(inspections.get("77")?.title).toBe("Valve 77.");
});

/** Returns a device that has filled its storage with edits, more than its first pushes can hold. */
async function fullOfEdits(storage: Storage) {
  const space = `north:${randomBytes(4).toString("hex")}`;
  const { db, inspections } = await launch(1, { url: cluster.url, spaces: [space], storage });
  await db.synced();
  db.disconnect();
  const create = () => inspections.create({ title: randomUUID() });
  for (const length of [500, 10, 1])
    while (await Promise.all(Array.from({ length }, create)).catch(() => false));
  expect(db.pending.length).toBeGreaterThan(4096);
  return { db, space, made: db.pending.length };
}

test("a storage that is full of pending edits drains", async () => {
  const { db, space, made } = await fullOfEdits(quota(3_200_000));
  db.connect();
  await db.synced();
  expect(await cluster.records(space, 1)).toHaveLength(made);
});

test("the edits that are kept for a restore give way to a new one", async () => {
  const [space, storage] = [`north:${randomBytes(4).toString("hex")}`, quota(Infinity)];
  const { db, inspections } = await launch(1, { url: cluster.url, spaces: [space], storage });
  const write = () => inspections.update("a", { notes: randomBytes(5000).toString("hex") });
  await inspections.create({ id: "a", title: "Valve" });
  for (let i = 0; i < 250; i++) await write();
  await db.synced();
  db.disconnect();
  storage.limit = storage.used - 1_500_000; // a browser can overshoot by more than the reserve
  for (let i = 0; i < 10; i++) await write();
  expect(db.pending).toHaveLength(10);
});

test("edits reach the server even if the storage can record nothing at all", async () => {
  const storage = quota(3_200_000);
  const { db, space, made } = await fullOfEdits(storage);
  storage.limit = 0;
  db.connect();
  const arrived = async () => expect((await cluster.records(space, 1)).length).toBe(made);
  await vi.waitFor(arrived, { timeout: 100_000, interval: 100 });
  expect([db.pending.length, db.details.storage?.kind]).toEqual([made, "full"]);
  storage.limit = Infinity;
  db.reconnect();
  await db.synced();
  await arrived();
});

test("they also do if it holds an applied edit, which it can then never record that it has shed", async () => {
  const [space, storage] = [`north:${randomBytes(4).toString("hex")}`, quota(Infinity)];
  const { db, inspections } = await launch(1, { url: cluster.url, spaces: [space], storage });
  await inspections.create({ title: "Valve" });
  await db.synced();
  db.disconnect();
  const create = () => inspections.create({ title: randomUUID() });
  await Promise.all(Array.from({ length: 10_000 }, create));
  storage.limit = 0;
  db.connect();
  const arrived = async () => expect((await cluster.records(space, 1)).length).toBe(10_001);
  await vi.waitFor(arrived, { timeout: 100_000, interval: 100 });
});

describe("edits that the server has applied, and whose verdicts have found no room,", () => {
  /** The record ends far smaller than its log, so the next connection gets a download. */
  async function sent(length: number) {
    const [space, storage] = [`north:${randomBytes(4).toString("hex")}`, quota(Infinity)];
    const options = { url: cluster.url, spaces: [space], storage };
    const { db, inspections } = await launch(1, options);
    await inspections.create({ id: "a", title: "Valve" });
    await db.synced();
    db.disconnect();
    const notes = Array.from({ length: 600 }, () => randomBytes(500).toString("hex"));
    notes.push(randomBytes(length / 2).toString("hex"));
    for (const each of notes) await inspections.update("a", { notes: each });
    storage.limit = 0;
    db.connect();
    const arrived = async () =>
      expect(await cluster.records(space, 1)).toMatchObject([{ notes: notes.at(-1) }]);
    await vi.waitFor(arrived, { timeout: 100_000, interval: 100 });
    await db.close();
    return { storage, options, last: notes.at(-1) };
  }

  test.each([
    ["has no room to write them again", 20_000, false],
    ["is over its quota", -500_000, true],
  ])("leave a storage that %s", async (_, room, canDiscard) => {
    const { storage, options, last } = await sent(1000);
    storage.limit = storage.used + room;
    const open = async () => ({
      ...(await storage.open()),
      ...(!canDiscard && { discard: undefined }),
    });
    const { db, inspections } = await launch(1, { ...options, storage: { open } });
    await db.synced();
    expect([db.pending, db.rejected, inspections.get("a").notes]).toEqual([[], [], last]);
    const { verdict } = await inspections.update("a", { notes: "Fits" });
    expect([await verdict, db.details.storage]).toEqual([{ status: "applied" }, undefined]);
    await db.close();
    expect((await launch(1, { ...options, connect: false })).db.details.storage).toBeUndefined();
  });

  async function relaunchedBeforeTheirDownload() {
    const { storage, options, last } = await sent(100_000);
    storage.limit = 50_000;
    const first = await launch(1, options);
    const saved = async () => (await (await storage.open()).load()).rows.map(([bucket]) => bucket);
    await vi.waitFor(async () => expect(await saved()).not.toContain("queue"), 100_000);
    expect(first.inspections.get("a").notes).toBe(last);
    await first.db.close();
    storage.limit = Infinity;
    return { ...(await launch(1, { ...options, connect: false })), last };
  }

  test("are known to be lacking at the next launch, even if nothing could be written", async () => {
    const { storage, options, last } = await sent(1000);
    const first = await launch(1, options);
    const saved = async () => (await (await storage.open()).load()).rows.map(([bucket]) => bucket);
    await vi.waitFor(async () => expect(await saved()).not.toContain("queue"), 100_000);
    await first.db.close();
    storage.limit = Infinity;
    const { db, inspections } = await launch(1, { ...options, connect: false });
    await inspections.update("a", { title: "Made meanwhile" });
    expect(db.details.storage?.message).toMatch("may be missing or old");
    db.connect();
    await db.synced();
    expect([inspections.get("a"), db.details.storage]).toMatchObject([
      { title: "Made meanwhile", notes: last },
      undefined,
    ]);
  });

  test("stay on show if their download never fits, and the next launch says what it lacks", async () => {
    const { db, inspections, last } = await relaunchedBeforeTheirDownload();
    expect(inspections.get("a").notes).not.toBe(last);
    expect(db.details.storage).toEqual({
      kind: "damaged",
      message: expect.stringContaining(`records of ${db.spaces[0]} may be missing or old`),
    });
    db.connect();
    await db.synced();
    expect([inspections.get("a").notes, db.details.storage]).toEqual([last, undefined]);
  });
});

test("an upgraded app opens a storage that has no room, and sends its edits", async () => {
  const storage = quota(Infinity);
  const { space, options } = await fill(storage);
  storage.limit = 0;
  const { db } = await launch(5, options);
  expect(db.pending).toHaveLength(PENDING);
  const arrived = async () => expect(await cluster.log(space)).toHaveLength(RECORDS + PENDING);
  await vi.waitFor(arrived, { timeout: 100_000, interval: 100 });
});

test("a file that is rebuilt while it is open gets from memory the edits that it has lost", async () => {
  const file = join(scratchDir(), "tablet.db");
  let damaged = false;
  const connect = async () => {
    const db = likeExpo(new Database(file));
    const refuse = () => Promise.reject(new Error("database disk image is malformed"));
    return {
      ...db,
      getAllAsync: (...args: [string, never[]]) => (damaged ? refuse() : db.getAllAsync(...args)),
    };
  };
  const setAside = async () => {
    renameSync(file, `${file}.damaged`);
    damaged = false;
  };
  const read = async () => (existsSync(`${file}.damaged`) ? { file: new Uint8Array() } : undefined);
  const device = await fill(expoSqlite(connect, { setAside, read }));
  const { db, inspections } = await launch(1, { ...device.options, connect: false });
  damaged = true;
  await inspections.update("0", { notes: "Finds the damage" });
  await db.close();
  expect((await launch(1, { ...device.options, connect: false })).db.pending).toHaveLength(
    PENDING + 1,
  );
});

test("a device with nothing to send makes do with a small reserve", async () => {
  const reserve = new Reserve((await quota(200_000).open()).files, ALONE);
  for (let i = 0; i < 2; i++) await expect(reserve.hold(false)).rejects.toThrow();
  await reserve.hold(true);
  expect(reserve.missing).toBe(false);
});
