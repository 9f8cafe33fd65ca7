// A tablet on a small file system of its own. test/storage/full-disk.test.ts runs it, and it prints what it has saved.

import Database from "better-sqlite3";
import { randomBytes } from "node:crypto";
import { readFileSync, statfsSync, writeFileSync } from "node:fs";
import { open } from "../../src/index.js";
import { expoSqlite } from "../../src/storage/expo-sqlite.js";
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

let { db, inspections } = await launch();
await db.syncOnce({ timeoutMs: Infinity });
if (story === "photos") {
  const takePhoto = async (size: number) =>
    inspections.create({ title: "Photo", notes: await db.files.add(randomBytes(size)) });
  for (const size of [1_500_000, 100_000]) while (await takePhoto(size).catch(() => false));
} else {
  for (let i = 0; i < 50; i++) await inspections.create({ title: "Reading" });
}
const saved = db.pending.length;
await db.close();
if (story !== "photos") {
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
