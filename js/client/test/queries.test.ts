import fc from "fast-check";
import { expect, test, vi } from "vitest";
import type { Query } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { launch, SPACE } from "./support/device.js";
import { inline } from "./support/schemas.js";

async function crew() {
  const device = await launch(5);
  await device.db.transact(SPACE, ({ inspections }) => {
    inspections.create({ id: "a", title: "Pump", priority: 1, site: { city: "York" } });
    inspections.create({ id: "b", title: "Main", priority: 5, depth_cm: 40, status: "open" });
    inspections.create({ id: "c", title: "Valve", priority: 5, depth_cm: 90, status: "done" });
  });
  return device;
}

test.each<[Query<any>, string]>([
  [{}, "abc"],
  [{ where: { status: "open" } }, "b"],
  [{ where: { status: null } }, "a"],
  [{ where: { status: undefined } }, "abc"],
  [{ where: { "site.city": "York" } }, "a"],
  [{ where: { site: { city: { ne: "York" } } } }, "bc"],
  [{ where: { status: { in: ["open", "done"] }, depth_cm: { gt: 40, lte: 90 } } }, "c"],
  [{ where: { depth_cm: { lt: 50 } } }, "b"],
  [{ where: (record: any) => record.title.length === 4 }, "ab"],
  [{ where: { title: { contains: "M" } } }, "ab"],
  [{ where: { site: { city: { contains: "ÖR" } } } }, "a"],
  [{ where: { status: { contains: "" } } }, "bc"],
  [{ where: { or: [{ priority: 1 }, { status: "done" }] } }, "ac"],
  [{ where: { priority: 5, or: [{ title: "Pump" }, { or: [{ depth_cm: 40 }] }] } }, "b"],
  [{ where: { or: [{ priority: 5, status: "open" }, { site: { city: "York" } }] } }, "ab"],
  [{ where: { or: [] } }, ""],
  [{ orderBy: "title" }, "bac"],
  [{ orderBy: "-depth_cm", limit: 2 }, "cb"],
  [{ orderBy: [{ priority: "desc" }, "-title"] }, "cba"],
])("%j finds %s", async (query, ids) => {
  const { inspections } = await crew();
  expect(inspections.list(query).map(({ id }) => id)).toEqual([...ids]);
});

test("a query on a field that the version lacks is an error", async () => {
  const { inspections } = await crew();
  expect(() => inspections.list({ where: { address: "x" } })).toThrow(/no field "address"/);
  expect(() => inspections.watch({ orderBy: "city" }, () => {})).toThrow(/no field "city"/);
  expect(() => inspections.list({ parent: "a" })).toThrow(/no parent/);
});

test("contains finds an array's item, and a field may be named or", async () => {
  const schema = inline("{create: jobs, fields: {or: {type: array, of: string}}}");
  const { jobs } = await launch(1, { schema });
  await jobs.create({ or: ["urgent", "gas"] });
  const conditions = [{ contains: "gas" }, { contains: "urge" }, ["urgent", "gas"]];
  expect(conditions.map((or) => jobs.count({ where: { or } }))).toEqual([1, 0, 1]);
});

test("contains and or refuse what they could never match", async () => {
  const { inspections } = await crew();
  expect(() => inspections.list({ where: { priority: { contains: 5 } } })).toThrow(/not text/);
  expect(() => inspections.list({ where: { or: [() => true] } })).toThrow(/list of objects/);
});

test("a live query looks only at what changed, and calls only if its result did", async () => {
  const { inspections } = await crew();
  const where = vi.fn((record: any) => record.priority === 5);
  const listener = vi.fn();
  const stop = inspections.watch({ where, limit: 1 }, listener);
  where.mockClear();
  await inspections.update("c", { notes: "beyond the limit" });
  expect(where.mock.calls.map(([record]) => record.id)).toEqual(["c"]);
  expect(listener).toHaveBeenCalledTimes(1);

  await inspections.delete("b");
  expect(listener).toHaveBeenLastCalledWith([inspections.get("c")]);
  stop();
  await inspections.delete("c");
  expect(listener).toHaveBeenCalledTimes(2);
});

test("a listener that throws harms neither the edit nor other listeners", async () => {
  const onError = vi.fn();
  const { inspections } = await launch(1, { onError });
  const seen: unknown[] = [];
  inspections.watchOne("a", (record) => record?.missing.field);
  inspections.watchOne("a", (record) => seen.push(record?.title));
  await inspections.create({ id: "a", title: "Valve" });
  expect(seen).toEqual([undefined, "Valve"]);
  expect(onError).toHaveBeenCalledExactlyOnceWith(expect.any(TypeError));
});

test("after any edits, live results are those of a device that starts afresh", async () => {
  const step = fc.record({
    action: fc.constantFrom("create", "create", "delete", "restore"),
    onPhoto: fc.boolean(),
    id: fc.constantFrom(..."abcd"),
    parent: fc.constantFrom(..."abcd"),
    n: fc.nat(3),
  });
  const queries: [number, string, Query<any>][] = [
    [1, "inspections", { orderBy: "-title", limit: 2 }],
    [4, "inspections", { where: { title: { gte: "2" } } }],
    [4, "photos", { orderBy: "url" }],
    [4, "photos", { parent: "a" }],
  ];
  const property = fc.asyncProperty(
    fc.array(step, { maxLength: 40, size: "max" }),
    async (steps) => {
      const storage = memory();
      const live: unknown[] = [];
      for (const [i, [version, name, query]] of queries.entries()) {
        const { db } = await launch(version, { storage });
        db.space(SPACE)[name].watch(query, (records) => (live[i] = records));
      }
      const { inspections, photos } = await launch(5, { storage });
      for (const { action, onPhoto, id, parent, n } of steps) {
        const collection = onPhoto ? photos : inspections;
        const fields = onPhoto ? { id, inspection_id: parent, url: `${n}` } : { id, title: `${n}` };
        const call = action === "create" ? collection.create(fields) : collection[action](id);
        await call.catch((error) => expect(error.code).toBe("record_deleted"));
      }
      for (const [i, [version, name, query]] of queries.entries()) {
        const { db } = await launch(version, { storage });
        expect(live[i]).toEqual(db.space(SPACE)[name].list(query));
      }
    },
  );
  await fc.assert(property, { seed: 1, numRuns: 60 });
});

test("timestamps sort and compare as instants", async () => {
  const { inspections, photos } = await launch(5);
  const { id } = await inspections.create({ title: "Valve" });
  const times = [
    "0099-01-01T00:00:00Z",
    "2026-03-01T10:30:00+02:00",
    "2026-03-01T09:00:00Z",
    "2026-03-01T09:00:00.0000001Z",
    "2026-03-01T09:00:00.500Z",
    "2026-03-01T04:00:01-05:00",
  ];
  for (const taken_at of times.toReversed()) await photos.create({ inspection_id: id, taken_at });
  const found = (taken_at: unknown) =>
    photos.list({ where: { taken_at }, orderBy: "taken_at" }).map((photo) => photo.taken_at);
  expect(found(undefined)).toEqual(times);
  expect(found({ gt: "2026-03-01T09:00:00.000Z" })).toEqual(times.slice(3));
  expect(found("2026-03-01T10:00:00.5+01:00")).toEqual([times[4]]);
  expect(found({ lt: "2026-03-01" })).toEqual([times[0]]);
  expect(() => found({ lt: "yesterday" })).toThrow("not an RFC 3339 timestamp");
});

test("a timestamp with a very long fraction takes no longer than its length", async () => {
  const { inspections, photos } = await launch(5);
  const { id } = await inspections.create({ title: "Valve" });
  const times = ["2026-03-01T09:00:00Z", `2026-03-01T09:00:00.${"0".repeat(900_000)}1Z`];
  for (const taken_at of times.toReversed()) await photos.create({ inspection_id: id, taken_at });
  const found = photos.list({ orderBy: "taken_at" });
  expect(found.map((photo) => photo.taken_at.length)).toEqual(times.map((time) => time.length));
});

test("counts and pages agree with the list, and a page goes on after a deleted record", async () => {
  const { inspections } = await launch(1);
  for (const id of "abcdefg") await inspections.create({ id, title: id < "d" ? "Valve" : "Pump" });
  const ids = (query: object) =>
    inspections
      .list({ orderBy: "title", limit: 3, ...query })
      .map(({ id }) => id)
      .join("");
  expect([ids({}), ids({ offset: 3 }), ids({ offset: 6 })]).toEqual(["def", "gab", "c"]);

  const counts: number[] = [];
  inspections.watchCount({ where: { title: "Pump" } }, (count) => counts.push(count));
  const last = inspections.get("f");
  await inspections.delete("f");
  await inspections.update("a", { notes: "Changes no count" });
  expect(ids({ after: last })).toBe("gab");
  expect([counts, inspections.count(), inspections.count({ limit: 2 })]).toEqual([[4, 3], 6, 2]);
  expect(() => ids({ after: { id: "f" } })).toThrow('has no "title"');
});
