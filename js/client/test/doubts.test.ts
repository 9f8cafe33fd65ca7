// Writes that leave it open which item of an array is which, on a real node.

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, expect, test } from "vitest";
import { startCluster, type Cluster } from "./support/cluster.js";
import { doom, launch } from "./support/device.js";
import { generate } from "./support/schemas.js";

const dir = mkdtempSync(join(tmpdir(), "shapeshift-"));
let cluster: Cluster;
beforeAll(async () => {
  const steps = ["parts", "tools"].map((name) => [
    `${name}: {type: array, of: {kind: string, note: string, size: int}}`,
    `{add: jobs.${name}.tested, type: bool}`,
  ]);
  const versions = [
    `{create: jobs, fields: {${steps.map(([field]) => field)}, lines: {type: array, of: {id: string, sku: string}}}}`,
    `${steps.map(([, step]) => step)}, {alter: jobs.tools, type: list}, {alter: jobs.lines, type: list}`,
  ];
  for (const [i, step] of versions.entries())
    writeFileSync(join(dir, `00${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`);
  cluster = await startCluster("--migrations", dir);
});
afterAll(() => cluster.stop().then(() => rmSync(dir, { recursive: true })));

// An old app changes a part so much that a lens must guess which it is, while a new app writes the parts unseen.
test.each([
  ["parts", "also overwrites"],
  ["tools", "merges with"],
])("a doubt about %s is told once if its write %s another", async (field) => {
  const space = `north:${field}`;
  const device = (version: number) =>
    launch(version, { url: cluster.url, spaces: [space], schema: generate(version, dir) });
  const [cy, ana] = [await device(1), await device(2)];
  const hose = { kind: "hose", note: "new", size: 1 };
  const elbow = { kind: "elbow", note: "worn", size: 4, tested: true };
  await ana.jobs.create({ id: "j", [field]: [elbow, hose] });
  for (const { db } of [ana, cy]) await db.synced();
  cy.db.disconnect();
  await cy.jobs.update("j", { [field]: [{ kind: "elbow bend", note: "spare", size: 9 }, hose] });
  await ana.jobs.update("j", (job) => void (job[field][1].note = "split"));
  await ana.db.synced();
  cy.db.connect();
  for (const { db } of [cy, ana]) await db.synced();
  const answer = await fetch(`${cluster.url}/v1/spaces/${space}/conflicts?version=2`);
  const lists = [(await answer.json()).conflicts, cy.db.conflicts, ana.db.conflicts];
  expect(lists.map(({ length }) => length)).toEqual([1, 1, 1]);
  await cy.db.conflicts[0].dismiss();
  expect(cy.db.conflicts).toEqual([]);
});

const SAW = { kind: "saw", note: "new" };

/** Ana's addition is rejected, so her change to the item waits as a conflict until the item arrives. */
async function changedAfterRejection(
  space: string,
  version: number,
  [start, added, changed]: object[][] = [[], [SAW]],
) {
  const device = (version: number) =>
    launch(version, { url: cluster.url, spaces: [space], schema: generate(version, dir) });
  const [ana, bo] = [await device(version), await device(2)];
  await bo.jobs.create({ id: "j", tools: start });
  for (const { db } of [bo, ana]) await db.synced();
  ana.db.disconnect();
  await ana.db.transact(space, ({ jobs }) => {
    doom(jobs);
    jobs.update("j", { tools: added });
  });
  await ana.jobs.update(
    "j",
    changed ? { tools: changed } : (job) => void (job.tools[0].note = "worn"),
  );
  ana.db.connect();
  await ana.db.synced();
  return ana;
}

test.each([1, 2])(
  "an app of version %d retries an addition, and has its item once",
  async (version) => {
    const ana = await changedAfterRejection(`north:retried-${version}`, version);
    await ana.jobs.create({ id: "missing" });
    await ana.db.rejected[0].retry();
    await ana.db.synced();
    expect([ana.jobs.get("j").tools, ana.db.rejected]).toMatchObject([[{ note: "worn" }], []]);
  },
);

async function applyAsAdmin({ db, jobs }: Awaited<ReturnType<typeof launch>>) {
  const [space] = db.spaces;
  await (
    await jobs.create({ id: "missing" })
  ).verdict;
  const rejections = `${cluster.url}/v1/admin/spaces/${space}/rejections`;
  const [{ position }] = (await (await fetch(rejections.replace("admin/", ""))).json()).rejections;
  const body = "{}";
  expect((await fetch(`${rejections}/${position}/apply`, { method: "POST", body })).ok).toBe(true);
}

test.each([1, 2])(
  "an addition that an admin applies gets the change that waited for it (version %d)",
  async (version) => {
    const space = `north:applied-${version}`;
    const ana = await changedAfterRejection(space, version);
    await applyAsAdmin(ana);
    await ana.db.synced();
    expect(ana.db.conflicts.filter(({ id }) => id === "j")).toEqual([]);
    expect(ana.jobs.get("j").tools).toMatchObject([{ note: "worn" }]);
  },
);

const WORN = { ...SAW, note: "worn" };
const HOSE = { kind: "hose", note: "old", size: 7 };

test.each([
  ["removed another item too", "shorter", [[HOSE], [HOSE, SAW], [WORN]]],
  ["left an equal item alone", "equal", [[], [SAW, SAW], [WORN, SAW]]],
  ["left an equal item before it", "second", [[], [SAW, SAW], [SAW, WORN]]],
])("an old app's retry adds no item twice if its change has %s", async (_, name, lists) => {
  const ana = await changedAfterRejection(`north:retried-${name}`, 1, lists);
  await ana.jobs.create({ id: "missing" });
  await ana.db.rejected[0].retry();
  await ana.db.synced();
  expect(ana.jobs.get("j").tools).toHaveLength(lists[2].length);
});

test("an old app's addition that an admin applies gets its change although it replaced an item", async () => {
  const space = "north:applied-instead";
  const ana = await changedAfterRejection(space, 1, [[HOSE], [SAW], [WORN]]);
  await applyAsAdmin(ana);
  await ana.db.synced();
  expect(ana.jobs.get("j").tools).toEqual([WORN]);
});

test.each([
  [1, 2],
  [2, 1],
  [2, 2],
])(
  "an app of version %d gets back an item whose twin one of version %d has removed",
  async (...versions) => {
    const spaces = [`north:twins-${versions.join("-")}`];
    const device = (version: number) =>
      launch(version, { url: cluster.url, spaces, schema: generate(version, dir) });
    const [ana, bo] = [await device(versions[0]), await device(versions[1])];
    const lines = [{ id: "1", sku: "seal" }];
    await ana.jobs.create({ id: "j", lines: [] });
    for (const { db } of [ana, bo]) await db.synced();
    bo.db.disconnect();
    for (const { jobs } of [ana, bo]) await jobs.update("j", { lines });
    await bo.jobs.update("j", { lines: [] });
    await ana.db.synced();
    bo.db.connect();
    for (const { db } of [bo, ana]) await db.synced();
    expect(ana.db.conflicts).toMatchObject([{ outcome: "lost" }]);
    await ana.db.conflicts[0].keep("lost");
    for (const { db } of [ana, bo]) await db.synced();
    expect(bo.jobs.get("j").lines).toEqual(lines);
  },
);
