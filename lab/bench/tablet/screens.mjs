// Times a dispatcher's screens on SQLite: sums, joins and lookups. Each is checked. `first` is the first query of a process that has never run it,
// and `next launch` that of one which ran it before. `edit` is how long an edit takes to show.
//   node lab/bench/tablet/screens.mjs [JOBS] [PENDING]

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { pathToFileURL } from "node:url";

const [jobCount = 200_000, pending = 2000] = process.argv
  .slice(2, 4)
  .map(Number);
const [given, screen, isLast] = process.argv.slice(4);
const BINARY = process.env.SHAPESHIFT_BIN ?? path.resolve("bin/shapeshift");
const [JOBS, ASSETS, TILE] = ["depot:jobs", "depot:assets", "tiles:1"];
const assetCount = 1.5 * jobCount;
const MIGRATIONS = [
  `- create: assets
  fields: {name: string}
- create: jobs
  fields: {title: string, notes: string, status: string, tech: string, rank: int, minutes: int, cable_cm: number, price: decimal, asset_id: string}`,
  `- {convert: jobs.cable_cm, to: {cable_m: number}, up: cable_cm / 100.0, down: cable_m * 100.0}`,
];

const scattered = (i, n) => (i * 7919) % n;
const jobAt = (i) => ({
  title: `Job ${i}`,
  notes: `Inspected, and found in order at visit ${i}. `.repeat(6),
  status: ["closed", "closed", "closed", "open", "wip"][i % 5],
  tech: `tech ${scattered(i, 199)}`,
  rank: scattered(i, jobCount),
  minutes: i % 90,
  cable_cm: (i % 977) * 1.1,
  price: `${i % 400}.25`,
  asset_id: `r${scattered(i, assetCount)}`,
});
/** The device has added an hour to these, and has not synced since. */
const edited = new Set(
  Array.from({ length: pending }, (_, i) => scattered(i, jobCount)),
);
const allJobs = () =>
  Array.from({ length: jobCount }, (_, i) => ({
    ...jobAt(i),
    minutes: (i % 90) + (edited.has(i) ? 60 : 0),
  }));

const grouped = (by, sum, valueOf = (job) => job[sum]) => ({
  query: { by, sum },
  check(groups) {
    const expected = new Map();
    for (const job of allJobs()) {
      if (!expected.has(job[by])) expected.set(job[by], []);
      expected.get(job[by]).push(job);
    }
    assert.equal(groups.length, expected.size);
    for (const group of groups) {
      const own = expected.get(group.by[by]);
      const total = own.reduce((n, job) => n + valueOf(job), 0);
      assert.equal(group.count, own.length);
      assert.ok(Math.abs(group.sum[sum] - total) <= 1e-9 * total);
    }
  },
});
const joined = (limit) => ({
  list: (assets) => ({
    orderBy: "-rank",
    limit,
    with: { asset: [assets, "asset_id"] },
  }),
  check(rows) {
    assert.equal(rows.length, limit);
    rows.forEach(({ record, asset }, i) =>
      assert.deepEqual(
        [record.rank, asset.name],
        [jobCount - 1 - i, record.asset_id],
      ),
    );
  },
});
const SCREENS = {
  "minutes by status": grouped("status", "minutes"),
  "converted metres by technician": grouped(
    "tech",
    "cable_m",
    (job) => job.cable_cm / 100,
  ),
  "prices by status": grouped("status", "price", (job) => +job.price),
  "minutes by asset": grouped("asset_id", "minutes"),
  "50 jobs with their assets": joined(50),
  "500 jobs with their assets": joined(500),
  "500 jobs by id": {
    list: () => ({
      where: {
        id: {
          in: Array.from(
            { length: 500 },
            (_, i) => `r${scattered(i, jobCount)}`,
          ),
        },
      },
    }),
    check: (rows) => assert.equal(rows.length, 500),
  },
};

const dir = given ?? fs.mkdtempSync(path.join(os.tmpdir(), "screens-"));
const load = (file) =>
  import(pathToFileURL(path.resolve("js/client/dist", file)));
async function launch(name, options) {
  const [{ schema }, { open }, { sqlite }] = await Promise.all(
    [`${dir}/schema.mjs`, "index.js", "storage/sqlite.js"].map(load),
  );
  const storage = sqlite(`${dir}/${name}.db`);
  const start = performance.now();
  const db = await open({
    schema,
    storage,
    spaces: [JOBS, ASSETS, TILE],
    ...options,
  });
  return { db, opening: performance.now() - start };
}

async function timed(work) {
  const start = performance.now();
  await work();
  return Math.round(performance.now() - start);
}

async function show({ query, list, check }) {
  const { db, opening } = await launch("copy");
  const [{ jobs }, { assets }] = [db.space(JOBS), db.space(ASSETS)];
  let result;
  const take = (latest) => (result = latest);
  const watch = () =>
    query ? jobs.watchAggregate(query, take) : jobs.watch(list(assets), take);
  const first = await timed(watch);
  const again = await timed(() => watch()());
  const [peak, shown] = [process.resourceUsage().maxRSS >> 10, result];
  if (!isLast) {
    await db.close();
    check(shown);
    return { first };
  }
  await jobs.update("r1", { minutes: 5 });
  const edit = await timed(
    () => void jobs.update("r0", { minutes: 5, price: "1", cable_m: 1 }),
  );
  const leave = await timed(() => db.leave(TILE));
  await db.close();
  check(shown);
  return {
    open: Math.round(opening),
    "next launch": first,
    again,
    edit,
    leave,
    "peak MB": peak,
  };
}

async function prepare() {
  fs.mkdirSync(`${dir}/migrations`);
  MIGRATIONS.forEach((steps, i) =>
    fs.writeFileSync(
      `${dir}/migrations/00${i + 1}.yaml`,
      `version: ${i + 1}\nsteps:\n${steps}\n`,
    ),
  );
  execFileSync(
    BINARY,
    ["gen", "--migrations", "migrations", "--out", "schema.mjs"],
    { cwd: dir },
  );
  const { startDev } = await load("testing/binary.js");
  const { urls, stop } = await startDev(BINARY, [
    "--migrations",
    `${dir}/migrations`,
  ]);
  async function fill(space, collection, count, fieldsAt) {
    for (let at = 0, seq = 1; at < count; at += 1000, seq++) {
      const ops = Array.from(
        { length: Math.min(1000, count - at) },
        (_, i) => ({
          op: "create",
          collection,
          id: `r${at + i}`,
          set: fieldsAt(at + i),
        }),
      );
      const body = JSON.stringify({
        version: 1,
        writer: "office",
        edits: [{ seq, ops }],
      });
      const answer = await fetch(`${urls[0]}/v1/spaces/${space}/edits`, {
        method: "POST",
        body,
      });
      assert.equal((await answer.json()).verdicts?.[0].status, "applied");
    }
  }
  try {
    await fill(JOBS, "jobs", jobCount, jobAt);
    await fill(ASSETS, "assets", assetCount, (i) => ({ name: `r${i}` }));
    await fill(TILE, "assets", 10, () => ({ name: "Pole" }));
    const { db } = await launch("tablet", { url: urls[0] });
    await db.synced();
    db.disconnect();
    const { jobs } = db.space(JOBS);
    await Promise.all(
      [...edited].map((i) => jobs.update(`r${i}`, { minutes: (i % 90) + 60 })),
    );
    await db.close();
  } finally {
    await stop();
  }
}

if (screen) console.log(JSON.stringify(await show(SCREENS[screen])));
else {
  process.on("exit", () => fs.rmSync(dir, { recursive: true, force: true }));
  await prepare();
  const table = {};
  for (const name of Object.keys(SCREENS)) {
    fs.copyFileSync(`${dir}/tablet.db`, `${dir}/copy.db`);
    const file = fs.openSync(`${dir}/copy.db`, "r+");
    fs.fsyncSync(file);
    fs.closeSync(file);
    const args = [process.argv[1], jobCount, pending, dir, name].map(String);
    const run = (...more) =>
      JSON.parse(execFileSync(process.execPath, [...args, ...more]));
    table[name] = { ...run(), ...run("last") };
  }
  console.log(
    `In ms, on a file of ${fs.statSync(`${dir}/tablet.db`).size >> 20} MB:`,
  );
  console.table(table);
}
