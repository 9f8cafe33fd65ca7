import "fake-indexeddb/auto";
import Database from "better-sqlite3";
import { randomUUID } from "node:crypto";
import { join } from "node:path";
import { setImmediate } from "node:timers/promises";
import { describe, expect, onTestFinished, test } from "vitest";
import { expoSqlite, type ExpoDatabase } from "../../src/storage/expo-sqlite.js";
import { indexeddb } from "../../src/storage/indexeddb.js";
import { memory } from "../../src/storage/memory.js";
import { sqlite } from "../../src/storage/sqlite.js";
import type { Row } from "../../src/storage/storage.js";
import { launch, scratchDir } from "../support/device.js";
import { atomicity, conformance } from "./conformance.js";

const newFile = () => join(scratchDir(), "device.db");

/** expo-sqlite runs only on a phone. This has its signatures, and answers late as it does. */
function likeExpo(db: Database.Database): ExpoDatabase {
  return {
    async getAllAsync(source, parameters) {
      await setImmediate();
      const statement = db.prepare(source);
      if (statement.reader) return statement.all(parameters);
      statement.run(parameters);
      return [];
    },
    closeAsync: async () => void db.close(),
  };
}

describe("memory", () => conformance(memory));

describe.each([
  ["IndexedDB", () => indexeddb(randomUUID())],
  ["better-sqlite3", () => sqlite(newFile())],
  [
    "an asynchronous driver",
    (file = newFile()) => expoSqlite(async () => likeExpo(new Database(file))),
  ],
])("%s", (_, make) => {
  conformance(make);
  atomicity(make);
});

describe("a bucket of bytes, which SQLite is asked to join", () => {
  // Zeros, and what is text in neither UTF-8 nor UTF-16.
  const bodies = [[0, 216, 65, 0], [], [255, 0, 0, 220], [1, 0]].map((b) => Uint8Array.from(b));
  const rows: Row[] = [
    ...bodies.map((body, i): Row => ["bytes", `${i} "\0🔧`, body]),
    ["mixed", "0", bodies[0]],
    ["mixed", "1", { n: 1 }],
  ];

  async function stored(prepare: (db: Database.Database) => unknown = () => {}) {
    const db = new Database(newFile());
    prepare(db);
    const storage = await expoSqlite(async () => likeExpo(db)).open();
    onTestFinished(() => storage.close());
    await storage.commit(0, rows.toReversed());
    return storage;
  }

  const joinBy = (result: () => unknown) => (db: Database.Database) =>
    db.aggregate("group_concat", { varargs: true, step() {}, result });

  test.each([
    ["can", undefined],
    ["stops at a zero byte", joinBy(() => "")],
    ["fails to", joinBy(() => expect.unreachable("string or blob too big"))],
    ["keeps its text in UTF-16", (db: Database.Database) => db.pragma("encoding = 'UTF-16le'")],
  ])("comes back whole, and in order, from one that %s", async (_, prepare) => {
    const loaded = await (await stored(prepare)).load();
    const plain = (v: object) => (v instanceof Uint8Array ? new Uint8Array(v) : v);
    expect(loaded.rows.map(([bucket, key, value]) => [bucket, key, plain(value)])).toEqual(rows);
  });

  test("shares one buffer at the first load only, so that a changed row pins no other", async () => {
    const storage = await stored();
    const shares = async () => {
      const [first, , third] = (await storage.load()).rows.map((row) => row[2] as Uint8Array);
      return first.buffer === third.buffer;
    };
    expect([await shares(), await shares()]).toEqual([true, false]);
  });
});

test("a full SQLite file fails the call, and loses nothing", async () => {
  const file = newFile();
  const connection = new Database(file);
  const { db, inspections } = await launch(1, {
    storage: expoSqlite(async () => likeExpo(connection)),
  });
  expect(connection.pragma("synchronous", { simple: true })).toBe(2); // FULL
  await inspections.create({ id: "a", title: "Before" });

  connection.pragma("max_page_count = 1");
  const large = inspections.create({ id: "b", title: "x".repeat(100_000) });
  await expect(large).rejects.toMatchObject({ code: "storage", cause: { code: "SQLITE_FULL" } });
  expect(inspections.get("b")).toBeUndefined();

  connection.pragma("max_page_count = 100000");
  await inspections.create({ id: "c", title: "After" });
  await db.close();
  const again = await launch(1, { storage: sqlite(file) });
  expect(again.inspections.list().map((r) => r.title)).toEqual(["Before", "After"]);
});

test("two processes on one file lose none of each other's edits", async () => {
  const file = newFile();
  const both = [
    await launch(1, { storage: sqlite(file) }),
    await launch(5, { storage: sqlite(file) }),
  ];
  for (let i = 0; i < 5; i++) {
    await Promise.all(both.map(({ inspections }) => inspections.create({ title: `${i}` })));
  }
  const { db } = await launch(3, { storage: sqlite(file) });
  expect(db.pending).toHaveLength(10);
});
