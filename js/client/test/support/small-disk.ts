// A tablet on a small file system of its own. test/storage/full-disk.test.ts runs it, and it prints what it has saved.

import Database from "better-sqlite3";
import { randomBytes } from "node:crypto";
import { readFileSync, statfsSync, writeFileSync } from "node:fs";
import { open } from "../../src/index.js";
import { expoSqlite } from "../../src/storage/expo-sqlite.js";
import { memory } from "../../src/storage/memory.js";
import { sqlite } from "../../src/storage/sqlite.js";
import { likeExpo } from "./expo.js";

const [disk, schemaFile, url, space, driver, story] = process.argv.slice(2);
const [schema, file] = [JSON.parse(readFileSync(schemaFile, "utf8")), `${disk}/app.db`];

async function launch() {
  const storage =
    driver === "Expo" ? expoSqlite(async () => likeExpo(new Database(file))) : sqlite(file);
  const db = await open({ url, schema, spaces: [space], storage, connect: false });
  return { db, inspections: db.space(space).inspections };
}

/** Most of a download's commits lag in the journal, where they need room too. */
async function fillWithDownload() {
  const large = `${space}-large`;
  const crew = await open({ url, schema, storage: memory() });
  const create = () =>
    crew.space(large).inspections.create({ title: "", notes: randomBytes(2000).toString("hex") });
  await Promise.all(Array.from({ length: 5000 }, create));
  await crew.synced();
  await crew.close();
  await db.follow(large);
  db.connect();
  while (db.details.storage?.kind !== "full") await new Promise((done) => setTimeout(done, 5));
  db.disconnect();
  await db.leave(large);
}

let { db, inspections } = await launch();
await db.syncOnce({ timeoutMs: Infinity });
if (story === "photos") {
  const takePhoto = async (size: number) =>
    inspections.create({ title: "Photo", notes: await db.files.add(randomBytes(size)) });
  for (const size of [1_500_000, 100_000]) while (await takePhoto(size).catch(() => false));
} else {
  if (story === "download") await fillWithDownload();
  for (let i = 0; i < 50; i++) await inspections.create({ title: "Reading" });
}
const saved = db.pending.length;
await db.close();
if (Number.isFinite(Number(story))) {
  const { bavail, bsize } = statfsSync(disk);
  writeFileSync(`${disk}/other apps`, new Uint8Array(bavail * bsize - Number(story)));
}

({ db, inspections } = await launch());
db.connect();
if (story === "0") {
  const list = `${url}/v1/spaces/${space}/records/inspections?version=1`;
  while ((await (await fetch(list)).json()).records.length < saved)
    await new Promise((resolve) => setTimeout(resolve, 100));
} else {
  await Promise.all([db.synced(), db.files.uploaded()]);
  if (story === "photos") await db.files.add(randomBytes(1_500_000));
}
await db.close();
console.log(String(saved));
