// A store of many chunks, whose records stay on the disk where the storage can read them at once.

import "fake-indexeddb/auto";
import Database from "better-sqlite3";
import { randomUUID } from "node:crypto";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, expect, test, vi } from "vitest";
import { places } from "../../src/api/collection.js";
import { hashText } from "../../src/base/hash.js";
import type { Storage } from "../../src/index.js";
import { encrypted } from "../../src/storage/encrypted.js";
import { expoSqlite } from "../../src/storage/expo-sqlite.js";
import { indexeddb } from "../../src/storage/indexeddb.js";
import { memory } from "../../src/storage/memory.js";
import { sqlite } from "../../src/storage/sqlite.js";
import { admitReader } from "../../src/store/readers.js";
import { Store } from "../../src/store/store.js";
import { encodeRecord } from "../../src/wire/record.js";
import { intercept, launch, scratchDir, SPACE, until } from "../support/device.js";
import { likeExpo } from "../support/expo.js";
import { inline } from "../support/schemas.js";
import { CREATE, opOn, recordOf } from "../support/script.js";

const JOBS = "{create: jobs, fields: {rank: int, crew: string, notes: string}}";
const schema = inline(JOBS);
/** They make about 75 chunks, which is more than the SDK keeps in memory. */
const [RECORDS, NOTES] = [2100, "Confidential. ".repeat(330)];
const PAGE = { orderBy: "-rank", limit: 3 };

const newFile = () => join(scratchDir(), "tablet.db");
const rankOf = (i: number) => (i * 7919) % RECORDS;
const ranks = (records) => records.map(({ rank }) => rank);

/** Replaces the records, as a download would. */
async function download(storage: Storage, lowestRank = 0) {
  const store = await Store.open(storage);
  const { slot: table, fields } = schema.versions[0].tables[0];
  await store.transact((tx) => {
    admitReader(tx, SPACE, "");
    tx.records.clear(SPACE);
    for (let i = 0; i < RECORDS; i++) {
      const job = { rank: lowestRank + rankOf(i), crew: `crew ${i % 5}`, notes: NOTES };
      const sets = fields.map(({ slot, path }) => ({ slot, value: job[path] }));
      tx.records.put(SPACE, table, `${i}`, encodeRecord(recordOf(opOn(CREATE, table, "", sets))));
    }
  });
  await store.close();
}

/** Fills a storage, and has the app show its page once. */
async function filled(storage: Storage) {
  await (await launch(1, { schema, storage })).db.close();
  await download(storage);
  const { db, jobs } = await launch(1, { schema, storage });
  jobs.list(PAGE);
  await db.close();
  return storage;
}

/** Launches an app, and counts the bulky rows that reach it. */
async function counting(storage: Storage, bundle = schema, spaces = [SPACE]) {
  const counts = { bodies: 0, indexes: 0 };
  const count = (bucket: string, value) => {
    const [kind] = bucket.split(" ");
    if (kind in counts && value.length > 0) counts[kind]++;
    return value;
  };
  const open = async () => {
    const inner = await storage.open();
    return {
      commit: (...args) => inner.commit(...args),
      close: () => inner.close(),
      read: (bucket, key) => count(bucket, inner.read(bucket, key)),
      async load(onDemand) {
        const loaded = await inner.load(onDemand);
        for (const [bucket, , value] of loaded.rows) count(bucket, value);
        return loaded;
      },
    };
  };
  return { ...(await launch(1, { schema: bundle, spaces, storage: { open } })), counts };
}

const answeringAtOnce = (db: Database.Database) => ({
  ...likeExpo(db),
  getAllSync: (text, values) => db.prepare(text).all(values),
});

function query(file: string, text: string) {
  const db = new Database(file);
  const value = db.prepare(text).pluck().get();
  db.close();
  return value;
}

const ON_DEMAND: [string, (file: string) => Storage][] = [
  ["SQLite", sqlite],
  ["encrypted SQLite", (file) => encrypted(sqlite(file), new Uint8Array(32))],
  ["expo-sqlite", (file) => expoSqlite(async () => answeringAtOnce(new Database(file)))],
];
const IN_MEMORY: typeof ON_DEMAND = [
  ["IndexedDB", () => indexeddb(randomUUID())],
  ["encrypted memory", () => encrypted(memory(), new Uint8Array(32))],
  ["a storage with three methods", (file) => intercept(sqlite(file), (commit) => commit())],
];

describe.each([...ON_DEMAND, ...IN_MEMORY])("%s", (_, make) => {
  test("answers queries after a relaunch, with a pending edit on top", async () => {
    const { jobs } = await launch(1, { schema, storage: await filled(make(newFile())) });
    await jobs.update("7", { rank: 5000 });
    expect(ranks(jobs.list(PAGE))).toEqual([5000, 2099, 2098]);
    expect(jobs.get("8")).toEqual({ id: "8", rank: rankOf(8), crew: "crew 3", notes: NOTES });
    expect(jobs.count({ where: { crew: "crew 1" } })).toBe(RECORDS / 5);
    expect(jobs.count({ where: { notes: NOTES } })).toBe(RECORDS);
  });

  test("gives a long result that can be read after it has closed", async () => {
    const { db, jobs } = await launch(1, { schema, storage: await filled(make(newFile())) });
    const all = jobs.list({ orderBy: "-rank" });
    await db.close();
    expect(new Set(ranks(all)).size).toBe(RECORDS);
  });

  test("answers in the terms of each version that opens it", async () => {
    const storage = await filled(make(newFile()));
    const upgraded = async (...steps: string[]) => {
      const { db, jobs } = await launch(1, { schema: inline(JOBS, ...steps), storage });
      const page = ranks(jobs.list(PAGE));
      await db.close();
      return page;
    };
    const convert = (up: string, down: string) =>
      `{convert: jobs, from: [rank], to: {place: int}, up: {place: ${up}}, down: {rank: ${down}}}`;
    const rename = "{rename: jobs.place, to: rank}";
    expect(await upgraded(convert("0 - rank", "0 - place"), rename)).toEqual([0, -1, -2]);
    // A lens may be corrected before its version is published.
    expect(await upgraded(convert("rank + 1", "place - 1"), rename)).toEqual([2100, 2099, 2098]);
    expect(await upgraded()).toEqual([2099, 2098, 2097]);
  });
});

describe.each(ON_DEMAND)("%s", (_, make) => {
  test.each([
    ["a relaunch", []],
    ["an upgrade", ["{rename: jobs.crew, to: team}, {add: jobs.site, type: string}"]],
  ])("reads only the chunks that a page needs after %s", async (_, steps) => {
    const { jobs, counts } = await counting(await filled(make(newFile())), inline(JOBS, ...steps));
    expect(counts).toEqual({ bodies: 0, indexes: 0 });
    expect(ranks(jobs.list(PAGE))).toEqual([2099, 2098, 2097]);
    expect(counts.bodies).toBeLessThanOrEqual(3);
    expect(counts.indexes).toBeLessThanOrEqual(5);
  });

  test.each([
    ["damaged", "UPDATE shapeshift_padded SET value = zeroblob(length(value))"],
    ["missing", "DELETE FROM shapeshift_padded"],
  ])("finds records that are %s, although the app reads none", async (_, harm) => {
    const file = newFile();
    const storage = await filled(make(file));
    const largest = "SELECT min(rowid) FROM shapeshift_padded WHERE bucket GLOB '~bodies *'";
    query(file, `${harm} WHERE rowid = (${largest}) RETURNING key`);
    const { db } = await launch(1, { schema, storage });
    await until(db, () => db.details.storage);
    expect(db.details.storage.message).toContain(`records of ${SPACE} may be missing`);
  });

  test("goes on reading its revision while another process replaces the records", async () => {
    const storage = await filled(make(newFile()));
    // A store that can ask for the revision catches up by itself, every few seconds.
    const open = async () => {
      const inner = await storage.open();
      return {
        load: (onDemand) => inner.load(onDemand),
        read: (bucket, key) => inner.read(bucket, key),
        commit: (expected, writes) => inner.commit(expected, writes),
        close: () => inner.close(),
      };
    };
    const reader = await Store.open({ open });
    const [bucket, key] = [...reader.rows].find(([name]) => name.startsWith("bodies"));
    await download(storage, 1);
    expect(reader.rows.read(bucket, key).length).toBeGreaterThan(NOTES.length);
    await reader.close();
  });

  test("keeps a long result whole when it catches up with another process by itself", async () => {
    const storage = await filled(make(newFile()));
    const { db, jobs } = await launch(1, { schema, storage });
    const all = jobs.list({ orderBy: "rank" });
    await download(storage, 1);
    await vi.waitFor(() => expect(ranks(jobs.list(PAGE))).toEqual([2100, 2099, 2098]), 100_000);
    expect(ranks(all)).toEqual(Array.from({ length: RECORDS }, (_, rank) => rank));
    expect(db.details.storage).toBeUndefined();
  });

  test("catches up, and reports no damage, if another process has erased what it reads", async () => {
    const storage = await filled(make(newFile()));
    const [reader, writer] = [await Store.open(storage), await Store.open(storage)];
    const { slot } = schema.versions[0].tables[0];
    await (await launch(1, { schema, storage })).db.leave(SPACE);

    const get = () => reader.rows.copy(SPACE).table(slot).get("7");
    expect(get).toThrow("another process has changed the storage");
    await vi.waitFor(() => expect(get()).toBeUndefined(), 100_000);
    expect(await writer.transact((tx) => tx.records.get(SPACE, slot, "7"))).toBeUndefined();
    expect([...reader.rows.damaged, ...writer.rows.damaged]).toEqual([]);
    await Promise.all([reader.close(), writer.close()]);
  });
});

test("a record is read without the rest of its chunk, and a lost piece costs only its own records", async () => {
  const file = newFile();
  await filled(sqlite(file));
  let bytes = 0;
  const counted = expoSqlite(async () => {
    const db = answeringAtOnce(new Database(file));
    const getAllSync = (text, values) => {
      const rows = db.getAllSync(text, values);
      for (const { value } of rows) bytes += value?.length ?? 0;
      return rows;
    };
    return { ...db, getAllSync };
  });
  const { db, jobs } = await launch(1, { schema, storage: counted });
  bytes = 0;
  expect(jobs.get("700").notes).toBe(NOTES);
  expect(bytes).toBeLessThan(4 * NOTES.length);
  await db.close();

  query(file, "DELETE FROM shapeshift_padded WHERE key = '0000000000000009 000020' RETURNING key");
  const damaged = await launch(1, { schema, storage: sqlite(file) });
  const lost = Array.from({ length: RECORDS }, (_, i) => damaged.jobs.get(`${i}`)).filter(
    (r) => !r,
  );
  expect([1, 2]).toContain(lost.length);
  await until(damaged.db, () => damaged.db.details.storage);
});

test("encrypted records are read in part or whole, and no segment can pass for another", async () => {
  const [file, key] = [newFile(), new Uint8Array(32)];
  await filled(encrypted(sqlite(file), key));
  const whole = encrypted(
    intercept(sqlite(file), (commit) => commit()),
    key,
  );
  expect((await launch(1, { schema, storage: whole })).jobs.get("700").notes).toBe(NOTES);

  const opened = await encrypted(sqlite(file), key).open();
  const row = [`bodies ${SPACE}`, "0000000000000009"] as const;
  const before = opened.read(...row).slice(3000, 9000);
  expect(opened.readPart(...row, [3000, 9000])).toEqual(before);
  const sibling = `SELECT value FROM shapeshift_padded s WHERE s.bucket = r.bucket AND s.key = substr(r.key, 1, 33) || '000003'`;
  await opened.revision();
  query(
    file,
    `UPDATE shapeshift_padded AS r SET value = (${sibling}) WHERE key GLOB '* 000002' RETURNING key`,
  );
  expect(opened.readPart(...row, [3000, 9000])).toBe(0);
  expect(opened.readPart(...row, [3000, 7000])).toEqual(before.subarray(0, 4000));
  await opened.close();
});

test("replaced records do not pile up in the file, and leave it with their space", async () => {
  const file = newFile();
  const storage = await filled(sqlite(file));
  for (let i = 1; i <= 8; i++) await download(storage, i);
  const kept = query(file, "SELECT count(*) FROM shapeshift_rows WHERE bucket GLOB 'bodies *'");
  expect(kept).toBeLessThan(450);
  const { db, jobs } = await launch(1, { schema, storage });
  expect(ranks(jobs.list(PAGE))).toEqual([2107, 2106, 2105]);
  await db.leave(SPACE);
  for (const each of [file, `${file}-wal`])
    expect(readFileSync(each).includes("Confidential")).toBe(false);
});

test("a file is rebuilt if SQLite finds it corrupt only when a record is read", async () => {
  const file = newFile();
  const storage = await filled(sqlite(file));
  const bytes = readFileSync(file);
  // Each page in the middle of a long row begins with the number of the next.
  const middle = bytes.indexOf("Confidential") + 5 * 4096;
  writeFileSync(file, bytes.fill(255, middle - (middle % 4096), middle - (middle % 4096) + 4));
  const { db, jobs } = await launch(1, { schema, storage });
  await jobs.create({ id: "before", rank: 1 });
  await until(db, () => db.details.storage?.kind === "damaged");
  await jobs.create({ id: "after", rank: 2 });
  expect([existsSync(`${file}.damaged`), jobs.get("2000").rank]).toEqual([true, rankOf(2000)]);
  await db.close();
  expect((await launch(1, { schema, storage })).db.pending).toHaveLength(2);
});

test("a full file gives up the rows that it has kept for other processes", async () => {
  const connection = new Database(newFile());
  const storage = await expoSqlite(async () => answeringAtOnce(connection)).open();
  await storage.load(true);
  await storage.commit(0, [["bodies a:b", "1", new Uint8Array(500_000)]]);
  await storage.commit(1, [["bodies a:b", "1", undefined]]);
  expect(storage.read("bodies a:b", "1")).toHaveLength(500_000);
  connection.pragma("max_page_count = 1");
  expect(await storage.commit(2, [["queue", "1", { notes: "n".repeat(300_000) }]])).toBe(2);
  expect(storage.read("bodies a:b", "1")).toBe(3);
  await storage.close();
});

// This is a known issue.
test.fails(
  "a storage that cannot answer at once loads only the spaces that are opened",
  async () => {
    const storage = await filled(memory());
    const { counts } = await counting(storage, schema, ["south:depot"]);
    expect(counts.bodies).toBe(0);
  },
);

test("a catch-up that replaces records again and again fits in twice their room", async () => {
  const connection = new Database(newFile());
  const store = await Store.open(expoSqlite(async () => answeringAtOnce(connection)));
  const [count, body] = [5_000, new Uint8Array(600).fill(7)];
  const put = (ids: number[]) =>
    store.transact((tx) => ids.forEach((id) => tx.records.put(SPACE, 1, `${id}`, body)));
  const ids = [...Array(count).keys()];
  await put(ids);
  connection.pragma(`max_page_count = ${2 * connection.pragma("page_count", { simple: true })}`);

  store.rows.setCatchingUp(true);
  const order = Array.from({ length: 2 * count }, (_, i) => hashText(`record ${i}`) >>> 0);
  for (let at = 0; at < order.length; at += 250)
    await put(order.slice(at, at + 250).map((hash) => hash % count));
  const table = store.rows.copy(SPACE).table(1);
  expect(ids.filter((id) => table.get(`${id}`)?.length === body.length)).toHaveLength(count);
  await store.close();
});

test("a chunk whose name is damaged is missed", async () => {
  const file = newFile();
  await filled(sqlite(file));
  const kindOfTrouble = async () => {
    const { db } = await launch(1, { schema, storage: sqlite(file), onError() {} });
    const kind = db.details.storage?.kind;
    await db.close();
    return kind;
  };
  expect(await kindOfTrouble()).toBeUndefined();
  const raw = new Database(file);
  const rename =
    "UPDATE shapeshift_rows SET bucket = 'c' || bucket WHERE rowid = (SELECT max(rowid) FROM shapeshift_rows WHERE bucket GLOB 'chunks *')";
  expect(raw.prepare(rename).run().changes).toBe(1);
  raw.close();
  expect(await kindOfTrouble()).toBe("damaged");
});

test("a read between any two statements of expo-sqlite finds its rows, while a space is left", async () => {
  const file = newFile();
  await filled(sqlite(file));
  const raw = new Database(file);
  const { getAllAsync, closeAsync } = likeExpo(raw);
  const getAllSync = (source, parameters) => {
    const statement = raw.prepare(source);
    return statement.reader ? statement.all(parameters) : (statement.run(parameters), []);
  };
  let between = () => {};
  const storage = expoSqlite(async () => ({
    getAllAsync: (source, parameters) => getAllAsync(source, parameters).finally(() => between()),
    getAllSync,
    closeAsync,
  }));
  const { db, jobs } = await launch(1, { schema, storage, spaces: [SPACE, "north:other"] });
  const { store } = places.get(jobs)!;
  await store.transact((tx) => tx.records.put("north:other", 1, "x", new Uint8Array(1)));
  const found: boolean[] = [];
  between = () => found.push(!!jobs.get(`${(found.length * 29) % RECORDS}`));
  await db.leave("north:other");
  between = () => {};
  expect([new Set(found), db.details.storage]).toEqual([new Set([true]), undefined]);
});
