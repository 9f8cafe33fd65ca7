import "fake-indexeddb/auto";
import fc from "fast-check";
import { randomBytes, randomUUID } from "node:crypto";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, expect, onTestFinished, test, vi } from "vitest";
import { prepareSearch, search, watchSearch } from "../src/search/index.js";
import { encrypted } from "../src/storage/encrypted.js";
import { indexeddb } from "../src/storage/indexeddb.js";
import { memory } from "../src/storage/memory.js";
import { sqlite } from "../src/storage/sqlite.js";
import { Columns } from "../src/view/columns.js";
import { shapeshift, startCluster } from "./support/cluster.js";
import { launch, scratchDir, SPACE, tokenFor } from "./support/device.js";
import { download } from "./support/download.js";
import { generate, inline } from "./support/schemas.js";

const JOBS =
  "{create: jobs, fields: {title: string, notes: string, rank: int, tags: {type: array, of: string}}}";
const schema = inline(JOBS);
const ids = (records) => records.map(({ id }) => id);
const found = async (...args: Parameters<typeof search>) => ids(await search(...args));
const eventually = (check: () => void) => vi.waitFor(check, { timeout: 100_000, interval: 2 });
const bytesIn = (dir: string) =>
  readdirSync(dir)
    .map((name) => readFileSync(join(dir, name), "latin1"))
    .join();

/** It makes a few records fill a chunk, and has no word. */
const PADDING = " ".repeat(2000);
const many = (count: number, title = "Valve") =>
  Array.from({ length: count }, (_, i) => ({
    id: `${1000 + i}`,
    title: `${title} ${i}`,
    notes: PADDING,
  }));

/** Makes work seem so slow that it gives way after every few steps. */
function slowClock(stepMs: number) {
  let now = performance.now();
  vi.spyOn(performance, "now").mockImplementation(() => (now += stepMs));
}

async function stocked(storage, records, bundle = schema) {
  await (await launch(1, { schema, storage })).db.close();
  await download(storage, SPACE, schema, records);
  return launch(1, { schema: bundle, storage });
}

test.each([
  ["Pressure relief valve", ["val PRES", " relief, ", "", "?"], ["alve", "valves", "relief pump"]],
  ["Café Müller", ["cafe muller", "CAFE\u0301", "mül"], ["miller"]],
  ["cafe", ["Café"], []],
  ["Große Straße", ["GROSSE strasse", "STRAẞE"], []],
  ["Søren Łódź Æbelø", ["soren lodz aebelo"], []],
  ["İzmir Işık", ["izmir ISIK"], []],
  ["ΟΔΟΣ Ёлка", ["οδός елка"], []],
  ["O’Brien", ["o'brien", "obrien", "brien"], ["rien"]],
  ["PV-104a", ["pv104", "PV-10", "pv 104", "104A", "ＰＶ"], ["04", "pv-105"]],
  ["(PV104)", ["pv-104", "104"], []],
  ["PV 104 at 1.5bar", ["PV-104", "pv104", "1.5 bar"], ["pv-105", "15 bar"]],
  ["Set to 1.5bar.", ["1.5 bar"], ["15 bar"]],
  ["230V/50Hz, 20m³, 5µm", ["230 v", "50 hz", "20 m3", "5 µm"], ["30 v"]],
  ["10mm2 DN50PN16 ТП104", ["mm2", "pn16", "104"], ["n16"]],
  ["VALVE 104", ["valve-104"], ["valve-105"]],
  ["1½ inch", ["1 1/2", "1½"], ["11"]],
  ["𠮷野家", ["𠮷", "𠮷野", "野家"], ["𠀋"]],
  ["ရေပိုက် ཆུ་སྦུག", ["ပိုက်", "སྦུག"], []],
  ["LS1 4AB", ["ls1 4a"], ["ls4 1ab"]],
  ["1.5 bar, ½ inch", ["1.5", "1,5", "1/2"], ["15", "12"]],
  ["inlet/outlet;seal\nnut🔧bolt", ["outlet seal nut bolt"], []],
  ["检查主阀门", ["阀门", "主", "门"], ["门阀"]],
  ["Druck\u00adventil", ["druckventil"], []],
])("%j is found by %j, and not by %j", async (title, hits, misses) => {
  const { jobs } = await stocked(memory(), [{ id: "stored", title }]);
  await jobs.create({ id: "pending", title });
  for (const text of hits) expect(await found(jobs, text), text).toEqual(["pending", "stored"]);
  for (const text of misses) expect(await found(jobs, text), text).toEqual([]);
});

test("a search looks in all text, or in the fields that it names", async () => {
  const { jobs } = await launch(1, {
    schema: inline(`{create: jobs, fields: {code: int, at: timestamp, extra: json,
      parts: {type: array, of: {name: string, due: date}}, photos: {type: list, of: {caption: string}}}}`),
  });
  const parts = [{ name: "washer", due: "2026-01-01" }];
  const photos = [{ caption: "rust" }];
  await jobs.create({
    id: "j7",
    code: 4711,
    at: "2026-01-01T00:00:00Z",
    extra: { key: ["deep"] },
    parts,
    photos,
  });
  expect(await found(jobs, "washer deep")).toEqual(["j7"]);
  for (const text of ["2026", "key", "47", "j7", "rust"])
    expect(await found(jobs, text)).toEqual([]);
  expect(await found(jobs, "47 j7 rust", { fields: ["code", "id", "photos"] })).toEqual(["j7"]);
  expect(await found(jobs, "washer", { fields: ["extra"] })).toEqual([]);
  await expect(search(jobs, "a", { fields: ["at"] })).rejects.toThrow('"at" has no text');
  await expect(search(jobs, "a", { fields: ["city"] })).rejects.toThrow('no field "city"');
  await expect(search(jobs, "a", { fields: [] })).rejects.toThrow("at least one field");
  await expect(search(jobs, undefined)).rejects.toThrow("must be a string");
  await expect(search({}, "a")).rejects.toThrow("needs a collection");
});

describe.each([
  ["memory", memory],
  ["IndexedDB", () => indexeddb(randomUUID())],
  ["SQLite", () => sqlite(join(scratchDir(), "db"))],
  ["encrypted SQLite", () => encrypted(sqlite(join(scratchDir(), "db")), randomBytes(32))],
])("on %s", (name, newStorage) => {
  const word = fc.string({ unit: fc.constantFrom(..."abeÉéB"), minLength: 1, maxLength: 5 });
  const phrase = (maxLength: number) =>
    fc.array(word, { maxLength }).map((words) => words.join(" "));
  const job = fc.record({
    title: phrase(4),
    notes: phrase(4).map((text) => text + PADDING),
    rank: fc.nat(9),
    tags: fc.array(word, { maxLength: 2 }),
  });
  const query = fc.record(
    {
      fields: fc.subarray(["name", "notes", "tags"], { minLength: 1 }),
      where: fc.constantFrom({ rank: { gt: 4 } }, ({ rank }) => rank % 2 === 0),
      orderBy: fc.constantFrom("name", "-rank", "-id"),
      limit: fc.nat(12),
      offset: fc.nat(3),
      deleted: fc.constantFrom(false, false, true),
    },
    { requiredKeys: [] },
  );

  function scan(
    jobs,
    text,
    { fields = ["name", "notes", "tags"], limit = Infinity, offset = 0, ...rest },
  ) {
    const wordsIn = (value) => `${value}`.toLowerCase().replaceAll("é", "e").match(/\w+/g) ?? [];
    const has = (record, start) =>
      fields.some((field) => wordsIn(record[field] ?? "").some((each) => each.startsWith(start)));
    const all = jobs
      .list(rest)
      .filter((record) => wordsIn(text).every((start) => has(record, start)));
    return all.slice(offset, offset + limit);
  }

  test("searches find what a plain scan does, while records are edited under them", async () => {
    let seed = Number(process.env.SEARCH_SEED ?? 0) * 1000 + name.length;
    const draw = (arbitrary, numRuns: number) =>
      fc.sample(arbitrary, { seed: seed++, numRuns, unbiased: true });
    const records = draw(job, 400).map((fields, i) => ({ ...fields, id: `${1000 + i}` }));
    const storage = newStorage();
    await (await stocked(storage, records)).db.close();
    const newer = draw(job, 50).map((fields, i) => ({ ...fields, id: `${1000 + 7 * i}` }));
    const { db, jobs } = await stocked(
      storage,
      newer,
      inline(JOBS, "{rename: jobs.title, to: name}"),
    );
    slowClock(0.5);
    const searches = [
      ["e", { limit: 3, orderBy: "name" }],
      ...draw(fc.tuple(phrase(2), query), 15),
    ];
    const live = [];
    searches.forEach(([text, rest], i) => watchSearch(jobs, text, rest, (now) => (live[i] = now)));
    // The view follows the first download record by record, and starts afresh after the second.
    for (const [round, arriving] of [0, 0, 300, 620].entries()) {
      const arrivals = draw(job, arriving).map((fields, i) => ({ ...fields, id: `${1000 + i}` }));
      await download(storage, SPACE, schema, arrivals);
      for (const [i, fields] of draw(fc.tuple(fc.nat(420), fc.option(job)), 15)) {
        const id = `${1000 + i}`;
        if (!jobs.get(id)) await jobs.create({ id: `${id}-${round}`, name: fields?.title });
        else if (fields) await jobs.update(id, { name: fields.title, rank: fields.rank });
        else await jobs.delete(id);
      }
      // More leave than a live search keeps in reserve.
      const leaving = round === 1 ? scan(jobs, "e", { limit: 140, orderBy: "name" }) : [];
      if (round === 1)
        await db.transact(SPACE, (tx) => leaving.forEach(({ id }) => tx.jobs.delete(id)));
      for (const [i, [text, rest]] of searches.entries()) {
        const expected = scan(jobs, text, rest);
        expect(await search(jobs, text, rest)).toEqual(expected);
        await eventually(() => expect(live[i]).toEqual(expected));
      }
    }
  });
});

test("a search gives way as it works, and answers as of its end", async () => {
  const { jobs } = await stocked(memory(), many(400));
  slowClock(8);
  const build = vi.spyOn(Columns.prototype, "values");
  const searching = found(jobs, "valve");
  while (build.mock.calls.length === 0) await new Promise((resolve) => setTimeout(resolve));
  const builtBefore = build.mock.calls.length;
  await Promise.all([jobs.delete("1000"), jobs.create({ id: "new", title: "Valve" })]);
  expect(await searching).toEqual([...ids(many(400)).slice(1), "new"]);
  expect(build.mock.calls.length).toBeGreaterThan(builtBefore);
});

test("a live search calls only when its result changes, and ends with the database", async () => {
  const [listener, onError] = [vi.fn(), vi.fn()];
  const { db, jobs } = await launch(1, { schema, onError, token: tokenFor("ana") });
  watchSearch(jobs, "valve", {}, (records) => listener(ids(records)));
  await eventually(() => expect(listener).toHaveBeenCalled());
  await jobs.create({ id: "b", title: "Pump" });
  await jobs.create({ id: "a", title: "Valve" });
  await eventually(() => expect(listener).toHaveBeenLastCalledWith(["a"]));
  await db.signOut();
  await eventually(() => expect(listener.mock.calls).toEqual([[[]], [["a"]], [[]]]));
  watchSearch(jobs, "pump", {}, listener);
  await db.close();
  await expect(search(jobs, "valve")).rejects.toMatchObject({ code: "closed" });
  expect([listener.mock.calls.length, onError.mock.calls]).toEqual([3, []]);
});

test("the index is saved for the next launch, and built again where it is damaged", async () => {
  const storage = memory();
  const first = await stocked(storage, many(200));
  await prepareSearch(first.jobs);
  await first.db.close();
  const raw = await storage.open();
  const { revision, rows } = await raw.load();
  const [[bucket, key, bytes], ...sound] = rows.filter(([, key]) => key.includes(" words "));
  expect(sound.length).toBeGreaterThan(1);
  await raw.commit(revision, [[bucket, key, bytes.slice().fill(0, -40)]]);
  await raw.close();

  const { jobs } = await launch(1, { schema, storage });
  const build = vi.spyOn(Columns.prototype, "values");
  expect(await found(jobs, "valve")).toEqual(ids(many(200)));
  expect(build).toHaveBeenCalledTimes(1);
});

test.each([
  [true, (storage) => storage],
  [false, (storage) => encrypted(storage, randomBytes(32))],
])(
  "that the file shows the index's words is %s, as it is plain or encrypted",
  async (shows, wrap) => {
    const dir = scratchDir();
    const { db, jobs } = await stocked(wrap(sqlite(join(dir, "db"))), many(100, "CONFIDENTIAL"));
    expect(await found(jobs, "confid 99")).toEqual(["1099"]);
    await db.close();
    expect(bytesIn(dir).includes("confidential")).toBe(shows); // only the index has it in lower case
  },
);

test("an upgrade that changes a field does not use its saved index", async () => {
  const storage = memory();
  const first = await stocked(storage, many(100));
  await prepareSearch(first.jobs);
  await first.db.close();
  const prefix = `{convert: jobs, from: [title], to: {title: string},
    up: {title: '"North " + title'}, down: {title: 'title.substring(6)'}}`;
  const { jobs } = await launch(2, { schema: inline(JOBS, prefix), storage });
  expect(await found(jobs, "north 42")).toEqual(["1042"]);
});

test("extracted items are found, unless their parent is deleted", async () => {
  const { db } = await launch(1, {
    schema: inline(
      "{create: jobs, fields: {parts: {type: array, of: {text: string}}, photos: {type: list, of: {text: string}}}}",
      "{extract: jobs.parts, into: parts, parent: job_id}, {extract: jobs.photos, into: photos, parent: job_id}",
    ),
  });
  const { jobs, parts, photos } = db.space(SPACE);
  for (const id of ["one", "two"]) {
    await jobs.create({ id });
    for (const items of [parts, photos]) await items.create({ job_id: id, text: "Gasket" });
  }
  await jobs.delete("two");
  for (const items of [parts, photos]) {
    const parents = async (text, query?) =>
      (await search(items, text, query)).map(({ job_id }) => job_id);
    expect(await parents("gask")).toEqual(["one"]);
    expect(await parents("gask", { deleted: true })).toEqual(["two"]);
    expect(await parents("gask", { parent: "two" })).toEqual([]);
    expect(await parents("one")).toEqual([]);
  }
});

describe("with a real node", () => {
  const second = (value: string) =>
    `{version: 2, steps: [{convert: jobs, from: [rank], to: {label: string},
      up: {label: '${value} + string(rank)'}, down: {rank: 'int(label.substring(6))'}}]}`;

  /** The office has written enough for the tablet to save an index. */
  async function start() {
    const [migrations, dir] = [scratchDir(), scratchDir()];
    writeFileSync(join(migrations, "001.yaml"), `{version: 1, steps: [${JOBS}]}`);
    writeFileSync(join(migrations, "002.yaml"), second('"Wrong "'));
    const { url, stop, migrate } = await startCluster("--migrations", migrations);
    onTestFinished(stop);
    const office = await launch(1, { url, schema: generate(1, migrations) });
    await office.db.transact(SPACE, ({ jobs }) => {
      many(100).forEach((job, rank) => jobs.create({ ...job, rank }));
      jobs.create({ id: "1050x", title: "PRIVATENAME", rank: 500 });
      jobs.update("1001", { tags: ["PRIVATETAG"] });
    });
    await office.db.synced();
    const options = { url, schema: generate(2, migrations), storage: sqlite(join(dir, "db")) };
    const tablet = await launch(2, options);
    await tablet.db.synced();
    return { url, migrate, dir, office, tablet, options };
  }

  test("a search follows others' edits and an amendment, also at the next launch", async () => {
    const { migrate, office, tablet, options } = await start();
    let live;
    watchSearch(tablet.jobs, "right 42", {}, (records) => (live = ids(records)));
    expect(await found(tablet.jobs, "wrong 42")).toEqual(["1042"]);
    const amended = join(scratchDir(), "002.yaml");
    writeFileSync(amended, second('"Right "'));
    await migrate("amend", amended);
    await eventually(() => expect(live).toEqual(["1042"]));
    await office.jobs.update("1007", { title: "Bay 42" });
    await eventually(() => expect(live).toEqual(["1007", "1042"]));
    await tablet.db.close();
    const { jobs } = await launch(2, options);
    expect([await found(jobs, "wrong"), await found(jobs, "right 42")]).toEqual([[], live]);
  });

  test("what is erased leaves the results and the index on the disk", async () => {
    const { url, dir, tablet } = await start();
    const onDisk = () => [...new Set(bytesIn(dir).match(/private(name|tag)/g))].sort();
    expect(await found(tablet.jobs, "private")).toEqual(["1001", "1050x"]);
    await eventually(() => expect(onDisk()).toEqual(["privatename", "privatetag"]));
    await shapeshift("erase", "record", SPACE, "jobs", "1050x", "--version", "1", "--url", url);
    await tablet.db.synced();
    expect(await found(tablet.jobs, "private")).toEqual(["1001"]);
    await tablet.db.close();
    expect(onDisk()).not.toContain("privatename");
  });
});

test("contains takes curly and straight apostrophes for the same", async () => {
  const { jobs } = await stocked(memory(), [{ id: "a", title: "O’Brien" }]);
  expect(jobs.count({ where: { title: { contains: "O'Brien" } } })).toBe(1);
});

test("a live search drops its records as soon as the user changes", async () => {
  const { db, jobs } = await launch(1, { schema: inline(JOBS), token: tokenFor("ana") });
  await jobs.create({ title: "Valve" });
  let shown: readonly unknown[] = [];
  await new Promise((resolve) =>
    watchSearch(jobs, "valve", {}, (records) => resolve((shown = records))),
  );
  db.setToken(tokenFor("bo"));
  expect(shown).toEqual([]);
});

test("a search with a limit finds the records that have changed since their download", async () => {
  const dir = scratchDir();
  writeFileSync(join(dir, "1.yaml"), `{version: 1, steps: [${JOBS}]}`);
  const { url, stop } = await startCluster("--migrations", dir);
  onTestFinished(stop);
  const { db } = await launch(1, { url, spaces: [SPACE], schema: generate(1, dir) });
  const { jobs } = db.space(SPACE);
  await Promise.all(many(400).map(({ id, title }) => jobs.create({ id, title })));
  await db.synced();
  await jobs.update("1001", { rank: 1 });
  await db.synced();
  expect(await found(jobs, "valve", { limit: 3 })).toEqual(["1000", "1001", "1002"]);
});
