// Sums, groups and joins, against a plain filter and reduce.

import fc from "fast-check";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { places } from "../src/api/collection.js";
import { open as openCore } from "../src/core.js";
import { DecimalSum, NumberSum } from "../src/queries/exact-sum.js";
import { memory } from "../src/storage/memory.js";
import { sqlite } from "../src/storage/sqlite.js";
import { Columns } from "../src/view/columns.js";
import { decimalKeys, decimalOfKey } from "../src/view/decimals.js";
import { startCluster } from "./support/cluster.js";
import { doom, launch, scratchDir, SPACE } from "./support/device.js";
import { download } from "./support/download.js";
import { fernhollow, inline, MIGRATIONS } from "./support/schemas.js";

const at = (record: any, path: string) => path.split(".").reduce((r, key) => r[key], record);

/** What an app would write by hand. The terms must be whole. */
function byHand(records: readonly any[], by: string[], sum: string[]) {
  const groups = new Map<string, any>();
  for (const record of records) {
    const values = Object.fromEntries(by.map((path) => [path, at(record, path)]));
    const name = JSON.stringify(values);
    if (!groups.has(name)) groups.set(name, { by: values, count: 0, sum: {} });
    const group = groups.get(name);
    group.count++;
    for (const path of sum) group.sum[path] = (group.sum[path] ?? 0) + (at(record, path) ?? 0);
  }
  const key = (group: any) => by.map((path) => group.by[path] ?? "").join("\0");
  return [...groups.values()].sort((a, b) => (key(a) < key(b) ? -1 : 1));
}

/** A history takes 6 s of a core, and so minutes on an overloaded machine. So a hang is told by the time of one step. */
const [HISTORY_MS, STEP_MS] = [600_000, 100_000];

/** Fails with the name of the step that hangs. */
async function stepByStep(steps: AsyncGenerator<string>): Promise<void> {
  for (let step: string | undefined = "the start"; step;) {
    const error = new Error(`${step} has not ended`);
    let timer: ReturnType<typeof setTimeout>;
    const hang = new Promise<never>((_, reject) => (timer = setTimeout(reject, STEP_MS, error)));
    step = (await Promise.race([steps.next(), hang]).finally(() => clearTimeout(timer))).value;
  }
}

test.each([1, 2, 3, 4])(
  "live sums and joins follow random history %i",
  (seed) => stepByStep(randomHistory(seed)),
  HISTORY_MS,
);

/** Yields the name of each step before it takes it. */
async function* randomHistory(seed: number) {
  const cluster = await startCluster("--migrations", MIGRATIONS);
  onTestFinished(() => cluster.stop());
  const draws = fc.sample(fc.noBias(fc.nat(1e6)), { seed, numRuns: 150_000 });
  const draw = (n: number) => draws.pop()! % n;
  const pick = <T>(...all: T[]) => all[draw(all.length)];
  const url = cluster.url;
  const [old, tablet] = [
    await launch(4, { url }),
    await launch(5, { url, storage: sqlite(join(scratchDir(), "tablet.db")) }),
  ];
  yield "loading the records";
  const SIZE = 900;
  const values = () => ({ status: pick("open", "done", null), priority: pick(1, 2, 7, -3) });
  await old.db.transact(SPACE, ({ inspections, photos }) => {
    for (let i = 0; i < SIZE; i++)
      inspections.create({ id: `${i}`, title: `${i % 3}`, notes: "n".repeat(300), ...values() });
    for (let i = 0; i < 60; i++) photos.create({ inspection_id: `${draw(20)}`, url: `${i % 4}` });
  });
  await old.db.synced();
  await tablet.db.synced();

  const checksOf = new Map([old, tablet].map((device) => [device, [] as (() => void)[]]));
  for (const [{ inspections, photos }, checks] of checksOf) {
    const follow = (collection: any, query: any, by: string[], sum: string[], keeps: any) => {
      let live: unknown;
      collection.watchAggregate({ ...query, by, sum }, (groups: unknown) => {
        expect(groups).not.toEqual(live);
        live = groups;
      });
      checks.push(() => {
        const expected = byHand(collection.list({ deleted: query.deleted }).filter(keeps), by, sum);
        expect(collection.aggregate({ ...query, by, sum })).toEqual(expected);
        expect(live).toEqual(expected);
      });
    };
    const isOpen = (r: any) => r.status === "open";
    follow(inspections, {}, ["status"], ["priority"], () => true);
    follow(inspections, { where: isOpen }, ["title"], ["priority"], isOpen);
    follow(inspections, { deleted: true }, ["status"], ["priority"], () => true);
    const where = { or: [{ priority: { gt: 1 } }, { id: { lt: "2" } }] };
    follow(
      inspections,
      { where },
      ["title", "status"],
      [],
      (r: any) => r.priority > 1 || r.id < "2",
    );
    follow(photos, {}, ["url"], [], () => true);
    follow(photos, { parent: "3" }, ["url"], [], (r: any) => r.inspection_id === "3");

    const page = { orderBy: "url", limit: 30 };
    const query = {
      ...page,
      with: { of: [inspections, "inspection_id"], other: [inspections, "url"] },
    } as const;
    let rows: unknown;
    photos.watch(query, (latest) => (rows = latest));
    checks.push(() => {
      const expected = photos.list(page).map((record) => ({
        record,
        of: inspections.get(record.inspection_id),
        other: inspections.get(record.url),
      }));
      expect([rows, photos.list(query)]).toEqual([expected, expected]);
    });
  }

  for (let round = 0; round < 60; round++) {
    yield `round ${round}`;
    const { db } = pick(old, tablet);
    await db.transact(SPACE, ({ inspections, photos }) => {
      for (let n = pick(1, 1, 1, 5, 40, 600); n > 0; n--) {
        const id = `${draw(pick(20, SIZE))}`;
        if (!inspections.get(id)) inspections.restore(id);
        else if (draw(8) === 0) inspections.delete(id);
        else if (draw(20) === 0) photos.create({ inspection_id: id, url: `${draw(4)}` });
        else inspections.update(id, draw(4) ? values() : { notes: `${round}` });
      }
      if (draw(8) === 0) doom(inspections, `missing ${round}`);
    });
    if (draw(3) === 0) db.disconnect();
    else for (const each of [db, old.db, tablet.db]) await (each.connect(), each.synced());
    // An edit shows at once, and brings along whatever was waiting to be shown. Nothing may be awaited
    // before the checks, since listeners hear of a large batch that arrives meanwhile only once it is indexed.
    for (const [{ inspections }, checks] of checksOf) {
      const saved = inspections.create({ title: "0" });
      for (const check of checks) check();
      await saved;
    }
  }

  // They hear of such a batch without an edit too.
  yield "the last batch";
  await tablet.db.transact(SPACE, ({ inspections }) => {
    for (const { id } of inspections.list()) inspections.update(id, values());
  });
  for (const { db } of [tablet, old]) await (db.connect(), db.synced());
  for (const check of [...checksOf.values()].flat()) await vi.waitFor(check, { timeout: 60_000 });
}

const JOBS = inline("{create: jobs, fields: {status: string, minutes: int, next: string}}");

async function large(count: number) {
  const storage = memory();
  await (await launch(1, { schema: JOBS, storage })).db.close();
  const job = (_: unknown, i: number) => ({
    id: `${i}`,
    status: `${i % 3}`,
    minutes: 2,
    next: `${i + 1}`,
  });
  await download(storage, SPACE, JOBS, Array.from({ length: count }, job));
  const { db, jobs } = await launch(1, { schema: JOBS, storage });
  const { view } = places.get(jobs)!;
  return { db, jobs, made: vi.spyOn(view, "read") };
}

test("a sum reads no record but those that change, and tells only of a change to itself", async () => {
  const { jobs, made } = await large(6000);
  const listener = vi.fn();
  jobs.watchAggregate({ by: "status", sum: "minutes" }, listener);
  expect(made).not.toHaveBeenCalled();
  await jobs.update("3", { next: "elsewhere" });
  await jobs.update("4", { minutes: 5 });
  expect(new Set(made.mock.calls.map(([, id]) => id))).toEqual(new Set(["3", "4"]));
  const [[before], [after], ...more] = listener.mock.calls;
  expect([after.map((group: any) => group.sum.minutes), more]).toEqual([[4000, 4003, 4000], []]);
  expect(after[0]).toBe(before[0]);
});

test("a few ids are looked up, and many are found in the index", async () => {
  const { jobs, made } = await large(6000);
  const columns = vi.spyOn(Columns.prototype, "get");
  onTestFinished(() => columns.mockRestore());
  const few = { id: { in: ["7", "none", "10", "7", "9", 7, null] }, status: "1" };
  expect(jobs.list({ where: few }).map(({ id }: any) => id)).toEqual(["10", "7"]);
  expect(columns).not.toHaveBeenCalled();
  expect(jobs.count({ where: { or: [few, { id: "0" }] } })).toBe(3);
  made.mockClear();
  const many = Array.from({ length: 5000 }, (_, i) => `${2 * i}`);
  expect(jobs.count({ where: { id: { in: many } } })).toBe(3000);
  expect(made).not.toHaveBeenCalled();
});

test("a long join makes few records at first, and shows no later change", async () => {
  const { jobs, made } = await large(6000);
  const rows = jobs.list({ with: { next: [jobs, "next"] } });
  expect([rows.length, rows[0].next.id, made.mock.calls.length]).toEqual([6000, "1", 2]);
  await jobs.update("999", { minutes: 9 });
  expect(rows.at(-2)).toMatchObject({ record: { id: "998" }, next: { minutes: 2 } });
});

test("a join follows a record that arrives in another space, and gives the very records", async () => {
  const { db, jobs } = await launch(1, { schema: JOBS });
  const elsewhere = db.space("south:crew-1").jobs;
  await jobs.create({ id: "a", next: "b" });
  const listener = vi.fn();
  const stop = jobs.watch({ with: { next: [elsewhere, "next"] } }, listener);
  await elsewhere.create({ id: "unrelated" });
  await elsewhere.create({ id: "b" });
  stop();
  await elsewhere.delete("b");
  expect(listener.mock.calls.map(([[row]]) => row.next?.id)).toEqual([undefined, "b"]);
  expect(listener.mock.lastCall![0][0].record).toBe(jobs.get("a"));
});

test("a join or a sum that cannot be made says why", async () => {
  const [{ db, jobs }, other] = [
    await launch(1, { schema: JOBS }),
    await launch(1, { schema: JOBS }),
  ];
  const list = (references: any) => () => jobs.list({ with: references });
  expect(list("next")).toThrow(/takes an object/);
  expect(list({ next: ["jobs", "next"] })).toThrow(/needs a collection/);
  expect(list({ next: [other.jobs, "next"] })).toThrow(/another database/);
  expect(() => jobs.aggregate("status" as never)).toThrow(/takes an object/);
  const joining: any = { with: { next: [jobs, "next"] } };
  await expect(db.transact(SPACE, (tx) => void tx.jobs.list(joining))).rejects.toThrow(
    /cannot be used here/,
  );
  const core = await openCore({ schema: fernhollow(5), storage: memory() });
  onTestFinished(() => core.close());
  expect(() => core.space(SPACE).photos.list(joining)).toThrow(/cannot be used here/);
});

/** Every double is a whole number of these. */
const UNITS = 1074;
function exactly(value: number): bigint {
  const bits = new BigUint64Array(new Float64Array([Math.abs(value)]).buffer)[0];
  const [exponent, fraction] = [bits >> 52n, bits & (2n ** 52n - 1n)];
  const units = exponent ? (fraction + 2n ** 52n) << (exponent - 1n) : fraction;
  return value < 0 ? -units : units;
}

test("a sum of numbers is the nearest to the truth, whatever has been taken out", () => {
  const term = fc.oneof(
    fc.double({ noNaN: true, noDefaultInfinity: true }),
    fc.maxSafeInteger(),
    fc.integer().map((n) => n / 100),
  );
  const property = fc.property(fc.array(term), fc.array(term), (kept, removed) => {
    const sum = new NumberSum();
    for (const value of [...removed, ...kept]) sum.add(value, 1);
    for (const value of removed) sum.add(value, -1);
    const truth = kept.reduce((n, value) => n + exactly(value), 0n);
    expect(sum.total()).toBe(Number(`${truth * 5n ** BigInt(UNITS)}e-${UNITS}`));
  });
  fc.assert(property, { seed: 1, numRuns: 3000 });
});

test("a sum of decimals is exact", () => {
  const text = (thousandths: number) => (thousandths / 1000).toFixed(3);
  const property = fc.property(fc.array(fc.integer({ min: -1e7, max: 1e7 })), (terms) => {
    const sum = new DecimalSum();
    for (const term of terms) {
      const key = decimalKeys(text(term)) as string;
      expect(decimalOfKey(key)).toBe(`${term / 1000}`);
      sum.add(key, 1);
    }
    expect(sum.total()).toBe(`${terms.reduce((a, b) => a + b, 0) / 1000}`);
  });
  fc.assert(property, { seed: 1, numRuns: 1000 });
  const long = new DecimalSum();
  for (const term of ["9007199254740993", "-0.00000000000000000001", "0"])
    long.add(decimalKeys(term) as string, 1);
  expect(long.total()).toBe("9007199254740992.99999999999999999999");
});

test("items that have become a collection are grouped and joined by their parent", async () => {
  const schema = inline(
    "{create: jobs, fields: {title: string, parts: {type: array, of: {qty: int}}}}",
    "{extract: jobs.parts, into: parts, parent: job_id}",
  );
  const { jobs, parts } = (await launch(2, { schema })).db.space(SPACE);
  await jobs.create({ id: "j", title: "Valve" });
  for (const qty of [3, 7]) await parts.create({ job_id: "j", qty });
  expect(parts.aggregate({ by: "job_id", sum: "qty" })).toMatchObject([
    { by: { job_id: "j" }, sum: { qty: 10 } },
  ]);
  expect(parts.list({ with: { job: [jobs, "job_id"] } }).map(({ job }) => job.title)).toEqual([
    "Valve",
    "Valve",
  ]);
});
