// A launch that leaves most of a large store on the disk. /core reads everything, so it says what the answers must be.

import Database from "better-sqlite3";
import fc from "fast-check";
import { copyFileSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test, vi } from "vitest";
import { Deferred, Pace } from "../src/base/pace.js";
import { open as openPlainly } from "../src/core.js";
import { encrypted } from "../src/storage/encrypted.js";
import { expoSqlite } from "../src/storage/expo-sqlite.js";
import { sqlite } from "../src/storage/sqlite.js";
import { noteErasure, numbered, QUEUE } from "../src/store/layout.js";
import { admitReader } from "../src/store/readers.js";
import type { Transaction } from "../src/store/rows.js";
import { Store } from "../src/store/store.js";
import { encodeRecord } from "../src/wire/record.js";
import { launch, scratchDir, SPACE, tokenFor, until } from "./support/device.js";
import { likeExpo } from "./support/expo.js";
import { inline } from "./support/schemas.js";
import { CREATE, opOn, recordOf } from "./support/script.js";

const schema = inline("{create: jobs, fields: {rank: int, crew: string, notes: string}}");
const [{ slot: TABLE, fields: FIELDS }] = schema.versions[0].tables;
/** They make about 20 chunks. */
const [RECORDS, NOTES] = [1200, "n".repeat(2000)];
const PAGE = { where: { crew: "crew 1" }, orderBy: "-rank", limit: 5 };

const idOf = (i: number) => `${i}`.padStart(5, "0");
const newFile = () => join(scratchDir(), "tablet.db");

function put(tx: Transaction, i: number, rank: number, crew = `crew ${i % 3}`) {
  const job = { rank, crew, notes: NOTES };
  const sets = FIELDS.map(({ slot, path }) => ({ slot, value: job[path] }));
  tx.records.put(SPACE, TABLE, idOf(i), encodeRecord(recordOf(opOn(CREATE, TABLE, "", sets))));
}

/** Writes to a file as a feed, or another process, would. */
async function write(file: string, step: (tx: Transaction) => void, storage = sqlite(file)) {
  const store = await Store.open(storage);
  await store.transact(step);
  await store.close();
}

function download(tx: Transaction, count = RECORDS) {
  admitReader(tx, SPACE, "");
  tx.records.clear(SPACE);
  for (let i = 0; i < count; i++) put(tx, i, (i * 7919) % count);
}

/** Returns the file of a device that has shown its page, and has then made so many edits. */
async function used(edits: number, count = RECORDS, token?: string) {
  const file = newFile();
  await (await launch(1, { schema, storage: sqlite(file) })).db.close();
  await write(file, (tx) => download(tx, count));
  const { db, jobs } = await launch(1, { schema, storage: sqlite(file), token });
  jobs.list(PAGE);
  await Promise.all(
    Array.from({ length: edits }, (_, i) => jobs.update(idOf(i % count), { notes: `edit ${i}` })),
  );
  await db.close();
  return file;
}

function run(file: string, statement: string) {
  const db = new Database(file);
  const values = db.prepare(statement).pluck().all();
  db.close();
  return values;
}

/** Launches an app, and counts the rows that SQLite gives it until it has its page. */
async function rowsForPage(file: string, token?: string) {
  let rows = 0;
  const counted = (found) => ((rows += found.length), found);
  const storage = expoSqlite(async () => {
    const db = new Database(file);
    const plain = likeExpo(db);
    return {
      ...plain,
      getAllAsync: (text, values) => plain.getAllAsync(text, values).then(counted),
      getAllSync: (text, values) => counted(db.prepare(text).all(values)),
    };
  });
  // On a slow machine, the reading of the queue in the background could begin before `open` resolves.
  vi.spyOn(Deferred.prototype, "add").mockImplementationOnce(() => {});
  const { jobs } = await launch(1, { schema, storage, token });
  expect(jobs.list(PAGE)).toHaveLength(5);
  return rows;
}

test.each([undefined, tokenFor("ana")])(
  "a launch reads no more of a larger store with a longer queue (token: %s)",
  async (token) => {
    const small = await rowsForPage(await used(300, 2 * RECORDS, token), token);
    const large = await rowsForPage(await used(1500, 6 * RECORDS, token), token);
    expect(large).toBeLessThan(small + 64);
  },
);

test("nor does it if the edits change the field by which its page is sorted", async () => {
  const rowsWith = async (edits: number) => {
    const file = await used(0);
    const { db, jobs } = await launch(1, { schema, storage: sqlite(file) });
    jobs.list(PAGE);
    await Promise.all(Array.from({ length: edits }, (_, i) => jobs.update(idOf(i), { rank: i })));
    await db.close();
    return rowsForPage(file);
  };
  expect(await rowsWith(1100)).toBeLessThan((await rowsWith(0)) + 1000);
});

const indexes = fc.nat(RECORDS + 50);
const STEPS = fc.oneof(
  fc.record({ feed: fc.array(fc.tuple(indexes, fc.nat(2 * RECORDS)), { maxLength: 12 }) }),
  fc.record({ run: fc.tuple(indexes, fc.nat(500), fc.integer({ min: -RECORDS, max: RECORDS })) }),
  fc.record({ dropsBest: fc.integer({ min: 1, max: 90 }) }),
  fc.record({ downloads: fc.integer({ min: 700, max: RECORDS }) }),
  fc.record({ edits: fc.tuple(indexes, fc.nat(200), fc.nat(4)) }),
  fc.record({ edits: fc.tuple(indexes, fc.constantFrom(5, 300), fc.constantFrom(0, 0, 1, 2)) }),
  fc.record({ verdicts: fc.nat(40) }),
);
const QUERIES = [
  PAGE,
  { ...PAGE, limit: 80, offset: 3 },
  { orderBy: ["crew", "rank"], limit: 7 },
  { where: { rank: { lt: 30 } }, limit: 50 },
  { where: { rank: { lt: Infinity } }, limit: 3 },
  { where: { rank: { lt: null } }, limit: 3 },
];

test("after any history, a launch shows what one does that reads everything", async () => {
  const original = await used(260);
  const first = await launch(1, { schema, storage: sqlite(original) });
  for (const query of QUERIES.slice(0, 4)) first.jobs.list(query);
  await Promise.all(
    Array.from({ length: 90 }, (_, i) => first.jobs.update(idOf(13 * i), { rank: 17 * i })),
  );
  await first.db.close();
  const answers = (db, isThorough: boolean) => {
    const { jobs } = db.space(SPACE);
    const pages = QUERIES.slice(0, isThorough ? undefined : 4).map((query) => jobs.list(query));
    if (!isThorough) return pages; // which leaves the next launch its quickest way
    const some = Array.from({ length: 40 }, (_, i) => jobs.get(idOf(i * 31)));
    return [pages, some, jobs.count(), db.pending.map(({ key }) => key), db.details.storage];
  };
  const play = async (steps: Record<string, any>[]) => {
    const [file, copy] = [newFile(), newFile()];
    copyFileSync(original, file);
    for (const { feed = [], run = [], dropsBest, downloads, edits = [], verdicts = 0 } of steps) {
      await write(file, (tx) => {
        if (downloads) download(tx, downloads);
        for (const [i, rank] of feed) put(tx, i, rank);
        for (let i = run[0]; i < run[0] + run[1]; i++) put(tx, i, run[2] + i);
        for (const [key] of [...tx.all(QUEUE)].slice(0, verdicts)) tx.delete(QUEUE, key);
      });
      copyFileSync(file, copy);
      const plain = await openPlainly({ schema, storage: sqlite(copy), spaces: [SPACE] });
      const { db, jobs } = await launch(1, { schema, storage: sqlite(file) });
      const isThorough = feed.length % 2 === 1 || verdicts > 0;
      expect(answers(db, isThorough)).toEqual(answers(plain, isThorough));
      const best = jobs.list({ ...PAGE, limit: dropsBest ?? 0 });
      const [first, count, kind] = edits;
      const edit = (id: string, i: number) => {
        if (!jobs.get(id)) return jobs.create({ id: `${id} ${db.pending.length}`, rank: i });
        if (kind === 0) return jobs.update(id, { rank: 3 * i });
        if (kind === 1 && i % 9 === 0) return jobs.delete(id);
        if (kind !== 2) return jobs.update(id, { notes: `note ${i}` });
        // Each is on the record of the last too, so their order matters.
        const other = jobs.get(idOf(first + i - 1))?.id ?? id;
        return db.transact(SPACE, (tx) =>
          [id, other].forEach((x) => tx.jobs.update(x, { notes: id })),
        );
      };
      await Promise.all(Array.from({ length: count }, (_, i) => edit(idOf(first + i), i)));
      await Promise.all([db.close(), plain.close()]);
      await write(file, (tx) => best.forEach(({ id }) => tx.records.put(SPACE, TABLE, id)));
    }
  };
  const histories = fc.array(STEPS, { minLength: 6, maxLength: 10 });
  await fc.assert(fc.asyncProperty(histories, play), {
    numRuns: Number(process.env.HISTORIES ?? 4),
    endOnFailure: true,
  });
});

test("edits that share a record keep their order, whichever is read first", async () => {
  const file = await used(0);
  const first = await launch(1, { schema, storage: sqlite(file) });
  await first.jobs.update(idOf(0), { notes: "earlier" });
  await first.db.transact(SPACE, ({ jobs }) => {
    for (const i of [0, 1]) jobs.update(idOf(i), { notes: "later" });
  });
  await Promise.all(
    Array.from({ length: 300 }, (_, i) => first.jobs.update(idOf(2 + i), { notes: "other" })),
  );
  await first.db.close();
  vi.spyOn(Deferred.prototype, "add").mockImplementationOnce(() => {}); // the reading of the queue
  const { jobs } = await launch(1, { schema, storage: sqlite(file) });
  expect([jobs.get(idOf(1)).notes, jobs.get(idOf(0)).notes]).toEqual(["later", "later"]);
});

test("whoever signs in first is given the edits that are still on the disk", async () => {
  const file = await used(300);
  const { db } = await launch(1, { schema, storage: sqlite(file), token: tokenFor("ana") });
  expect(db.unsent).toEqual({ ana: 300 });
});

test("a damaged edit that a launch has not read is reported, and costs no other", async () => {
  const file = await used(300);
  const harm = "UPDATE shapeshift_rows SET value = replace(value, 'edit 200', 'edit 201')";
  run(file, `${harm} WHERE key = '${numbered(201)}' AND bucket = 'queue' RETURNING key`);
  const { db, jobs } = await launch(1, { schema, storage: sqlite(file) });
  await until(db, () => db.details.storage);
  expect(db.details.storage.message).toContain("some unsent edits may have been lost");
  await jobs.update(idOf(500), { notes: "afterwards" });
  expect([jobs.get(idOf(200)).notes, jobs.get(idOf(201)).notes]).toEqual([NOTES, "edit 201"]);
  await db.close();
  expect((await launch(1, { schema, storage: sqlite(file) })).db.pending).toHaveLength(300);
});

test.each(["outlines", "fronts", "queue index"])(
  "a launch does without damaged %s",
  async (kind) => {
    const file = await used(300);
    const shown = async () => {
      const { db, jobs } = await launch(1, { schema, storage: sqlite(file) });
      const seen = [jobs.list(PAGE), jobs.get(idOf(7)), db.pending.length, db.details.storage];
      await db.close();
      return seen;
    };
    const before = await shown();
    const zeroed = ["rows", "padded"].flatMap((table) =>
      run(
        file,
        `UPDATE shapeshift_${table} SET value = CAST(substr(value, 1, 80) || zeroblob(length(value) - 80) AS BLOB)
        WHERE bucket = '${kind}' RETURNING key`,
      ),
    );
    expect([zeroed.length, await shown()]).toEqual([1, before]);
  },
);

test.each(["reads on", "catches up"])(
  "a launch that %s first follows a process which has sent its unread edits",
  async (first) => {
    const file = await used(300);
    const other = await Store.open(sqlite(file));
    const held = vi.spyOn(Deferred.prototype, "add").mockImplementationOnce(() => {});
    const { db, jobs } = await launch(1, { schema, storage: sqlite(file) });
    expect(jobs.get(idOf(3)).notes).toBe("edit 3");
    await other.transact((tx) =>
      [...tx.all(QUEUE)].slice(0, 250).forEach(([key]) => tx.delete(QUEUE, key)),
    );
    // The reading of the queue is left to the background, or else to the moment at which the rows change.
    if (first === "catches up")
      vi.spyOn(Pace.prototype, "run").mockResolvedValueOnce(new Promise(() => {}) as never);
    held.mock.contexts[0].add(held.mock.calls[0][0]);
    if (first === "catches up")
      await vi.waitFor(() => expect(jobs.get(idOf(3)).notes).toBe(NOTES), 100_000);
    await vi.waitFor(() => expect(db.pending).toHaveLength(50), 100_000);
    const notes = [3, 249, 250].map((i) => jobs.get(idOf(i)).notes);
    expect([notes, db.details.storage]).toEqual([[NOTES, NOTES, "edit 250"], undefined]);
    await other.close();
  },
);

test("a record is read although another process has compacted its chunk away", async () => {
  const file = await used(0);
  const { db, jobs } = await launch(1, { schema, storage: sqlite(file) });
  await write(file, (tx) => Array.from({ length: 200 }, (_, i) => put(tx, i, -1)));
  expect([-1, (7 * 7919) % RECORDS]).toContain(jobs.get(idOf(7)).rank);
  await vi.waitFor(() => expect(jobs.get(idOf(7)).rank).toBe(-1), 100_000);
  expect(db.details.storage).toBeUndefined();
});

test("a front has no erased value, even one whose chunk has gone, and nothing of a query", async () => {
  const file = await used(0);
  const isInFile = () => readFileSync(file).includes("A secret");
  const query = { where: { crew: { ne: "A secret" } }, orderBy: "crew", limit: 5 };
  const show = async () => {
    const { db, jobs } = await launch(1, { schema, storage: sqlite(file) });
    jobs.list(query);
    await db.close();
  };
  await write(file, (tx) => put(tx, 5, 5, "A secret crew"));
  await show();
  expect(run(file, "SELECT value FROM shapeshift_padded WHERE bucket = 'fronts'").join()).toContain(
    "A secret",
  );
  await write(file, (tx) => tx.records.put(SPACE, TABLE, idOf(5)));
  await write(file, noteErasure); // as for another space
  expect(run(file, "SELECT key FROM shapeshift_padded WHERE bucket = 'fronts'")).toEqual([]);
  await write(file, (tx) => (tx.records.rewrite(SPACE, false), noteErasure(tx)));
  await show();
  expect(isInFile()).toBe(false);
});

test("an encrypted store's notes show no values", async () => {
  const [file, key] = [newFile(), new Uint8Array(32)];
  const storage = encrypted(sqlite(file), key);
  await (await launch(1, { schema, storage })).db.close();
  await write(file, download, storage);
  const { db, jobs } = await launch(1, { schema, storage });
  jobs.list(PAGE);
  await db.close();
  const store = await Store.open(storage);
  expect([store.rows.all("fronts").size, store.rows.all("outlines").size]).toEqual([1, 1]);
  await store.close();
  expect(readFileSync(file).includes("crew")).toBe(false);
});
