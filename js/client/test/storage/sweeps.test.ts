// An erasure takes every old copy out of a SQLite file, and writes little of the file to do so.

import Database from "better-sqlite3";
import fc from "fast-check";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import type { RowWrite } from "../../src/index.js";
import { sql } from "../../src/storage/sql.js";
import { sqlite } from "../../src/storage/sqlite.js";
import { scratchDir } from "../support/device.js";

const MARK = /mk\d{5};/g;

/** Opens a file whose bulk will stay, and notes the statements that are run on it. */
async function opened(file = join(scratchDir(), "tablet.db"), refused?: RegExp) {
  const [db, statements] = [new Database(file), [] as string[]];
  const query = (text: string, parameters: unknown[]) => {
    statements.push(text);
    if (refused?.test(text)) throw new Error("database or disk is full");
    const statement = db.prepare(text.replace("synchronous = FULL", "synchronous = OFF"));
    return statement.reader ? statement.all(parameters) : (statement.run(parameters), []);
  };
  const storage = await sql(() => ({ query, querySync: query, close: () => db.close() })).open();
  let { revision } = await storage.load();
  const commit = async (writes: RowWrite[], erases?: boolean) => {
    await storage.commit(revision++, writes, erases);
    await storage.sweep!();
  };
  await commit([["bulk", "", new Uint8Array(12 << 20)]]);
  const marks = () => {
    const bytes = [file, `${file}-wal`].map((name) => readFileSync(name, "latin1"));
    return new Set(bytes.join().match(MARK));
  };
  return { storage, commit, marks, statements };
}

test.each([1, 2, 3])(
  "nothing is left of what was deleted or replaced in history %i",
  async (seed) => {
    const { storage, commit, marks, statements } = await opened();
    const draws = fc.sample(fc.noBias(fc.nat(1e6)), { seed, numRuns: 60_000 });
    const draw = (n: number) => draws.pop()! % n;
    const [rows, parts] = [new Map<string, RowWrite>(), new Map<string, Uint8Array>()];
    let made = 0;
    const marked = () => {
      const length = 8 + draw([300, 300, 5000, 20_000][draw(4)]);
      return new Uint8Array(Buffer.alloc(length, `mk${10_000 + ++made};`));
    };
    for (let round = 1; round <= 90; round++) {
      const writes = new Map<string, RowWrite>();
      for (let n = 0; n < 60; n++) {
        const bucket = ["queue", "chunks a:b", "bodies a:b", `indexes a:${"é".repeat(90)}`][
          draw(4)
        ];
        const key = `${draw(150)}`.padStart(4, "0");
        const value = draw(3) === 0 ? undefined : marked();
        const isText = value && bucket === "queue" && draw(2);
        writes.set(bucket + key, [bucket, key, isText ? [`${Buffer.from(value)}`] : value]);
      }
      for (let n = 0; n < 10; n++) {
        const [key, part] = [`${draw(60)}`, draw(3) === 0 ? undefined : marked()];
        await storage.files!.put(key, part);
        if (part) parts.set(key, part);
        else parts.delete(key);
      }
      for (const [name, write] of writes) rows.set(name, write);
      await commit([...writes.values()], round % 10 === 0);
      if (round % 10 !== 0) continue;
      const values = [
        ...[...rows.values()].flatMap(([, , v]) => (v ? [v] : [])),
        ...parts.values(),
      ];
      const text = values
        .map((v) => (Array.isArray(v) ? v[0] : Buffer.from(v as Uint8Array)))
        .join();
      const kept = new Set(text.match(MARK));
      expect([...marks()].filter((mark) => !kept.has(mark))).toEqual([]);
    }
    expect(statements).not.toContain("VACUUM");

    const hex = (v: any) => (Array.isArray(v) ? v[0] : v && Buffer.from(v).toString("hex"));
    const loaded = new Map((await storage.load()).rows.map(([b, k, v]) => [b + k, v]));
    for (const [name, [, , value]] of rows) expect(hex(loaded.get(name))).toBe(hex(value));
    for (const [key, part] of parts) expect(hex(await storage.files!.get(key))).toBe(hex(part));
    await storage.close();
  },
);

test("a file that is mostly erased shrinks", async () => {
  const { storage, commit, statements } = await opened();
  await commit([["bulk", "", undefined]], true);
  expect(statements).toContain("VACUUM");
  await storage.close();
});

test("a file of an earlier release needs one VACUUM, and keeps its rows and the parts of its files", async () => {
  const file = join(scratchDir(), "tablet.db");
  const earlier = await opened(file, /CREATE TABLE IF NOT EXISTS shapeshift_padded/);
  const large = (i: number) => new Uint8Array(50_000).fill(i);
  const rows = Array.from({ length: 150 }, (_, i): RowWrite => [
    "chunks a:b",
    `${100 + i}`,
    large(i),
  ]);
  await earlier.commit(rows);
  for (const i of [1, 2]) await earlier.storage.files!.put(`${i}`, large(i));
  await earlier.storage.close();

  const { storage, commit, statements } = await opened(file);
  const vacuums = async () => {
    await commit([["queue", "", {}]], true);
    return statements.filter((text) => text === "VACUUM").length;
  };
  expect([await vacuums(), await vacuums()]).toEqual([1, 1]);
  await storage.files!.put("1", undefined);
  expect([await vacuums(), await storage.files!.get("1")]).toEqual([1, undefined]);
  const loaded = (await storage.load()).rows.filter(([bucket]) => bucket === "chunks a:b");
  const values = [...loaded.map(([, , value]) => value), await storage.files!.get("2")];
  const expected = [...rows.map(([, , value]) => value), large(2)];
  expect(values.map((v, i) => Buffer.compare(v as Uint8Array, expected[i] as Uint8Array))).toEqual(
    expected.map(() => 0),
  );
  await storage.close();
});

test("a file that has no room for the padded table does without, until another process has made it", async () => {
  const file = join(scratchDir(), "tablet.db");
  const cramped = await opened(file, /CREATE TABLE IF NOT EXISTS shapeshift_padded/);
  const marked = (mark: string) => new Uint8Array(Buffer.alloc(9000, mark));
  await cramped.commit([["chunks a:b", "1", marked("mk00001;")]]);
  await cramped.storage.files!.put("a", marked("mk00002;"));

  const roomy = await opened(file);
  await roomy.commit([["chunks a:b", "2", marked("mk00003;")]]);
  const { revision, rows } = await cramped.storage.load();
  const keys = rows.filter(([bucket]) => bucket === "chunks a:b").map(([, key]) => key);
  expect([keys, cramped.marks().size]).toEqual([["1", "2"], 3]);
  await cramped.storage.files!.put("a", undefined);
  const deletes = keys.map((key): RowWrite => ["chunks a:b", key, undefined]);
  await cramped.storage.commit(revision, deletes, true);
  expect([...cramped.marks()]).toEqual([]);
  await Promise.all([cramped.storage.close(), roomy.storage.close()]);
});

test("a sweep that release 0.3 makes of a later store leaves nothing behind", async () => {
  const file = join(scratchDir(), "tablet.db");
  const storage = await sqlite(file).open();
  const { revision } = await storage.load(true);
  const buckets = ["bodies north:crew", "indexes north:crew"];
  const filled = (mark: string) => new TextEncoder().encode(mark.repeat(2000));
  const rows = (key: string, value?: Uint8Array) =>
    buckets.map((bucket): RowWrite => [bucket, key, value]);
  await storage.commit(revision, [
    ...rows("a", filled("mk00001;")),
    ...rows("b", filled("mk00002;")),
  ]);
  await storage.commit(revision + 1, rows("a"), true); // the app is killed before its sweep

  const raw = new Database(file);
  raw.exec(`PRAGMA secure_delete = ON;
    DELETE FROM shapeshift_rows WHERE bucket IN ('${buckets.join("', '")}') AND key = 'a';
    DELETE FROM shapeshift_rows WHERE bucket GLOB 'dropped *';
    VACUUM;
    PRAGMA wal_checkpoint(TRUNCATE)`);
  expect(new Set(readFileSync(file, "latin1").match(MARK))).toEqual(new Set(["mk00002;"]));
  raw.close();
  await storage.close();
});

test("a sweep that an earlier release owes leaves the rows where that release looks for them", async () => {
  const file = join(scratchDir(), "tablet.db");
  const earlier = await opened(file, /CREATE TABLE IF NOT EXISTS shapeshift_padded/);
  await earlier.storage.files!.put("a", new Uint8Array(9000));
  await earlier.storage.close();
  const raw = new Database(file);
  raw.exec("REPLACE INTO shapeshift_revision VALUES (1, 0)");

  // The app is killed before its first commit, which would have raised the store's format.
  const storage = await sqlite(file).open();
  await storage.load();
  await storage.close();
  const count = (from: string) => raw.prepare(`SELECT count(*) FROM ${from}`).pluck().get();
  const tables = ["shapeshift_rows", "shapeshift_files", "shapeshift_revision WHERE id = 1"];
  expect(tables.map(count)).toEqual([1, 1, 0]);
  raw.close();
});
