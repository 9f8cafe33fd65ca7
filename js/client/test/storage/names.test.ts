// A flipped bit in the name of a row, where SQLite keeps it: in an index, by which it finds the row, or in the table.

import Database from "better-sqlite3";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { beforeEach, describe, expect, test, vi } from "vitest";
import { expoSqlite } from "../../src/storage/expo-sqlite.js";
import { PAGE_BYTES } from "../../src/storage/pages.js";
import { sqlite } from "../../src/storage/sqlite.js";
import { numbered } from "../../src/store/layout.js";
import { launch, scratchDir } from "../support/device.js";
import { likeExpo } from "../support/expo.js";

const EDITS = 300;
const [INDEX_ROOT, INDEX_LEAF, TABLE_LEAF] = [2, 10, 13];
const titles = Array.from({ length: EDITS }, (_, i) => `Valve ${i}`);

let sound: Buffer;
beforeEach(async () => {
  if (sound) return;
  const file = join(scratchDir(), "tablet.db");
  const { db, inspections } = await launch(1, { storage: sqlite(file) });
  await Promise.all(titles.map((title, i) => inspections.create({ id: numbered(i), title })));
  await db.close();
  sound = readFileSync(file);
});

/** Returns where the names of edits are, on the pages of some kinds. */
const namesOn = (...kinds: number[]) =>
  [...sound.toString("latin1").matchAll(/queue\d{16}/g)]
    .map(({ index }) => index)
    .filter((at) => kinds.includes(sound[at - (at % PAGE_BYTES)]));

/** Each is a byte of the name, and a bit of that. */
const FLIPS = {
  "a later key": [9, 1],
  "an earlier key": [9, 16],
  "its neighbour's key": [20, 1],
  "an earlier bucket": [0, 16],
  "a later bucket": [0, 2],
};

describe.each([
  ["that leaves edits on the disk", sqlite],
  ["that reads all", (file: string) => expoSqlite(async () => likeExpo(new Database(file)))],
])("a launch %s", (_, make) => {
  test.each(Object.entries(FLIPS))("has every edit although one has %s", async (_, [byte, bit]) => {
    const [root, leaves, rows] = [namesOn(INDEX_ROOT), namesOn(INDEX_LEAF), namesOn(TABLE_LEAF)];
    const every = Number(process.env.FLIP_EVERY ?? 100);
    const some = (places: number[]) => places.filter((_, i) => i % every === every >> 1);
    expect([root, leaves, rows].map(some).flat().length).toBeGreaterThan(4);
    for (const at of [...root, ...some(leaves), ...some(rows)]) {
      const [file, bytes] = [join(scratchDir(), "tablet.db"), Buffer.from(sound)];
      bytes[at + byte] ^= bit;
      writeFileSync(file, bytes);
      for (const title of ["Made after the damage", "Made after another launch"]) {
        const { db, inspections } = await launch(1, { storage: make(file), onError() {} });
        const expected = title.endsWith("damage") ? titles : [...titles, "Made after the damage"];
        const shown = () => inspections.list().map((each) => each.title);
        await vi.waitFor(() => expect(shown()).toEqual(expected), 60_000);
        await inspections.create({ title });
        expect(db.pending).toHaveLength(expected.length + 1);
        await db.close();
      }
    }
  });
});

test.each([
  ["index", [INDEX_LEAF]],
  ["index and the table", [INDEX_LEAF, TABLE_LEAF]],
])("a full disk gives every edit although it cannot mend a name in the %s", async (_, kinds) => {
  const [file, bytes] = [join(scratchDir(), "tablet.db"), Buffer.from(sound)];
  const [byte, bit] = FLIPS["a later key"];
  const nameAt = (at: number) => sound.toString("latin1", at, at + 21);
  const name = nameAt(namesOn(INDEX_LEAF)[EDITS >> 1]);
  for (const at of namesOn(...kinds)) if (nameAt(at) === name) bytes[at + byte] ^= bit;
  writeFileSync(file, bytes);
  const driver = (db: Database.Database) => (db.pragma("max_page_count = 1"), likeExpo(db));
  const storage = expoSqlite(async () => driver(new Database(file)));
  const { db, inspections } = await launch(1, { storage, onError() {} });
  expect(inspections.list().map((each) => each.title)).toEqual(titles);
  expect(db.pending.map(({ ops }) => ops[0].id)).toEqual(titles.map((_, i) => numbered(i)));
  await db.close();
});
