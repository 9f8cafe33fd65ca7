import "fake-indexeddb/auto";
import Database from "better-sqlite3";
import { openDB } from "idb";
import { randomUUID } from "node:crypto";
import { join } from "node:path";
import { describe, expect, onTestFinished, test, vi } from "vitest";
import { encrypted } from "../../src/storage/encrypted.js";
import { expoSqlite } from "../../src/storage/expo-sqlite.js";
import { indexeddb } from "../../src/storage/indexeddb.js";
import { memory } from "../../src/storage/memory.js";
import { sqlite } from "../../src/storage/sqlite.js";
import { UNREADABLE, type Row } from "../../src/storage/storage.js";
import { launch, scratchDir } from "../support/device.js";
import { likeExpo } from "../support/expo.js";
import { atomicity, conformance } from "./conformance.js";

const newFile = () => join(scratchDir(), "device.db");

describe("memory", () => conformance(memory));

describe.each([
  ["IndexedDB", () => indexeddb(randomUUID())],
  ["encrypted SQLite", () => encrypted(sqlite(newFile()), new Uint8Array(32))],
  ["better-sqlite3", () => sqlite(newFile())],
  [
    "an asynchronous driver",
    (file = newFile()) => expoSqlite(async () => likeExpo(new Database(file))),
  ],
])("%s", (_, make) => {
  conformance(make);
  atomicity(make);
});

test("an encrypted commit that fails just before a pause leaves no rejection unhandled", async () => {
  const [storage, unhandled] = [await encrypted(memory(), new Uint8Array(32)).open(), vi.fn()];
  let now = performance.now();
  const clock = vi.spyOn(performance, "now").mockImplementation(() => (now += 1000));
  process.on("unhandledRejection", unhandled);
  await expect(storage.commit(0, [["a", "k", { n: 1n }]])).rejects.toThrow(TypeError);
  process.off("unhandledRejection", unhandled);
  clock.mockRestore();
  expect(unhandled).not.toHaveBeenCalled();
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
  expect([inspections.get("b"), db.details.storage?.kind]).toEqual([undefined, "full"]);

  connection.pragma("max_page_count = 100000");
  await inspections.create({ id: "c", title: "After" });
  expect(db.details.storage).toBeUndefined();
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

test("a VACUUM that has failed is made up for at the next launch", async () => {
  const [file, vacuums] = [newFile(), [] as string[]];
  const storage = expoSqlite(async () => {
    const db = likeExpo(new Database(file));
    const getAllAsync: typeof db.getAllAsync = async (source, parameters) => {
      if (source === "VACUUM" && vacuums.push(source) === 1) throw new Error("the disk is full");
      return db.getAllAsync(source, parameters);
    };
    return { ...db, getAllAsync };
  });
  for (const erases of [true, false, false]) {
    const opened = await storage.open();
    await opened.commit((await opened.load()).revision, [["a", "k", {}]], erases);
    await opened.close();
  }
  expect(vacuums).toHaveLength(2);
});

test("IndexedDB gives the rows of one moment, although another tab writes while they are read", async () => {
  const storage = indexeddb(randomUUID());
  const [reader, writer] = [await storage.open(), await storage.open()];
  const rows = (n: number) => Array.from({ length: 300 }, (_, i): Row => ["rows", `${i}`, { n }]);
  await writer.commit(0, rows(1));
  const [loaded] = await Promise.all([reader.load(), writer.commit(1, rows(2))]);
  expect(loaded.rows.map(([, , value]) => value)).toEqual(Array(300).fill({ n: loaded.revision }));
  await Promise.all([reader.close(), writer.close()]);
});

test("where IndexedDB holds a large row in pieces, it is read whole and leaves none behind", async () => {
  const { commit } = IDBTransaction.prototype;
  onTestFinished(() => void (IDBTransaction.prototype.commit = commit));
  const name = randomUUID();
  const withoutPieces = await indexeddb(name).open();
  IDBTransaction.prototype.commit = undefined;
  const [storage, raw] = [await indexeddb(name).open(), await openDB(name)];
  IDBTransaction.prototype.commit = commit;
  const rows: Row[] = [
    ["rows", "1", { text: "😀".repeat(70_000) }],
    ["rows", "10", new Uint8Array(70_000).map((_, i) => i % 251)],
    ["rows", "2", {}],
  ];
  await storage.commit(0, rows);
  expect([await raw.count("rows"), (await withoutPieces.load()).rows]).toEqual([6, rows]);
  await raw.delete("rows", ["rows", "10", 1]);
  expect((await storage.load()).rows).toEqual([rows[0], ["rows", "10", UNREADABLE], rows[2]]);
  await withoutPieces.commit(1, [["rows", "1", {}]]);
  await storage.discard([rows[1]], 2);
  expect(await raw.getAll("rows")).toEqual([["rows", "1", {}], rows[2]]);
  await Promise.all([storage.close(), withoutPieces.close(), raw.close()]);
});

test("expo-sqlite is asked for a connection of its own, and a shared one is refused", async () => {
  const opened = (options: object) => ({ ...likeExpo(new Database(":memory:")), options });
  await expect(expoSqlite(async () => opened({})).open()).rejects.toThrow("connection of its own");
  const storage = await expoSqlite(async (options) => opened(options)).open();
  expect((await storage.load()).rows).toEqual([]);
  await storage.close();
});
