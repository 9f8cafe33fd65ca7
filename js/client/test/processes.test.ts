// Two databases on one storage that tell each other nothing, as an app and its background task do, or a tab that closes.

import "fake-indexeddb/auto";
import Database from "better-sqlite3";
import { randomUUID } from "node:crypto";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { afterAll, beforeAll, describe, expect, test } from "vitest";
import type { Storage } from "../src/index.js";
import { encrypted } from "../src/storage/encrypted.js";
import { expoSqlite } from "../src/storage/expo-sqlite.js";
import { indexeddb } from "../src/storage/indexeddb.js";
import { memory } from "../src/storage/memory.js";
import { sqlite } from "../src/storage/sqlite.js";
import { startCluster, type Cluster } from "./support/cluster.js";
import { intercept, launch, scratchDir, tokenFor, until } from "./support/device.js";
import { likeExpo } from "./support/expo.js";
import { MIGRATIONS } from "./support/schemas.js";

let cluster: Cluster;
beforeAll(async () => void (cluster = await startCluster("--migrations", MIGRATIONS)));
afterAll(() => cluster.stop());

const newFile = () => join(scratchDir(), "app.db");
const mute = (storage: Storage): Storage => ({
  open: async () => ({ ...(await storage.open()), tabs: undefined }),
});

async function sendsTheOthersEdit(storage: Storage) {
  const options = { url: cluster.url, spaces: [`north:${randomUUID()}`], storage, connect: false };
  const [screen, task] = [await launch(1, options), await launch(1, options)];
  await task.db.syncOnce({ timeoutMs: Infinity });
  await screen.inspections.create({ title: "Valve" });
  expect(await task.db.syncOnce({ timeoutMs: Infinity })).toMatchObject({ done: true });
  expect(await cluster.records(options.spaces[0], 1)).toHaveLength(1);
}

describe.each([
  ["SQLite", () => sqlite(newFile())],
  ["encrypted SQLite", () => encrypted(sqlite(newFile()), new Uint8Array(32))],
  ["IndexedDB without locks", () => mute(indexeddb(randomUUID()))],
])("on %s", (_, make) => {
  test("a sync is not done until the other's edit is sent", () => sendsTheOthersEdit(make()));

  test("one learns of the other's edit and sign-out without being asked", async () => {
    const options = { storage: make(), token: tokenFor("ana") };
    const [screen, { db }] = [await launch(1, options), await launch(1, options)];
    await screen.inspections.create({ title: "Valve" });
    await screen.db.signOut();
    await until(db, () => db.user === "");
    expect(db.unsent).toEqual({ ana: 1 });
  });
});

test("a tab shows the last edit of one that has closed before it could tell of that", async () => {
  const storage = memory();
  const open = async () => {
    const opened = await storage.open();
    const post = (message: any) => message.type === "commit" || opened.tabs!.post(message);
    return { ...opened, tabs: { ...opened.tabs!, post } };
  };
  const [{ db }, form] = [await launch(1, { storage }), await launch(1, { storage: { open } })];
  await form.inspections.create({ title: "Valve" });
  await form.db.close();
  await until(db, () => db.pending.length > 0);
  expect(db.pending).toHaveLength(1);
});

test("a sync finds the other's edit on a storage that has only three methods", () =>
  sendsTheOthersEdit(intercept(memory(), (commit) => commit())));

test("an edit fails if its SQLite file has been deleted", async () => {
  const file = newFile();
  const { inspections } = await launch(1, { storage: sqlite(file) });
  rmSync(file);
  await expect(inspections.create({ title: "Valve" })).rejects.toThrow("has been deleted");
});

test("a first open waits for another connection that is making the file", async () => {
  const file = newFile();
  const other = new Database(file).exec("BEGIN IMMEDIATE");
  const storage = expoSqlite(async () => {
    const db = likeExpo(new Database(file));
    const getAllAsync: typeof db.getAllAsync = (...args) =>
      db.getAllAsync(...args).catch((error) => {
        other.close();
        throw error;
      });
    return { ...db, getAllAsync };
  });
  await launch(1, { storage });
  expect(other.open).toBe(false);
});
