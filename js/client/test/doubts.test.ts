// Writes that leave it open which item of an array is which, on a real node.

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, expect, test } from "vitest";
import { startCluster, type Cluster } from "./support/cluster.js";
import { launch } from "./support/device.js";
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
  await cy.jobs.update("j", { [field]: [{ kind: "elbow", note: "spare", size: 9 }, hose] });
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

/** Ana's addition is rejected, and her change brings the item along. Only her device can prove that the two are one item. */
async function broughtAlong(
  space: string,
  version: number,
  [start, added, changed]: object[][] = [[], [SAW]],
) {
  const device = (version: number) =>
    launch(version, { url: cluster.url, spaces: [space], schema: generate(version, dir) });
  const [ana, bo] = [await device(version), await device(2)];
  for (const id of ["j", "gone"]) await bo.jobs.create({ id, tools: start });
  for (const { db } of [bo, ana]) await db.synced();
  ana.db.disconnect();
  await ana.db.transact(space, ({ jobs }) => {
    jobs.update("gone", { parts: [] });
    jobs.update("j", { tools: added });
  });
  await ana.jobs.update(
    "j",
    changed ? { tools: changed } : (job) => void (job.tools[0].note = "worn"),
  );
  const { verdict } = await bo.jobs.delete("gone");
  await verdict;
  ana.db.connect();
  await ana.db.synced();
  for (const conflict of ana.db.conflicts) await conflict.dismiss();
  return ana;
}

test.each([1, 2])(
  "an app of version %d retries an addition, and has its item once",
  async (version) => {
    const ana = await broughtAlong(`north:retried-${version}`, version);
    await ana.jobs.restore("gone");
    await ana.db.rejected[0].retry();
    await ana.db.synced();
    expect([ana.jobs.get("j").tools, ana.db.rejected]).toMatchObject([[{ note: "worn" }], []]);
  },
);

async function applyAsAdmin(space: string) {
  const rejections = `${cluster.url}/v1/admin/spaces/${space}/rejections`;
  const [{ position }] = (await (await fetch(rejections.replace("admin/", ""))).json()).rejections;
  const body = JSON.stringify({ restore: true });
  expect((await fetch(`${rejections}/${position}/apply`, { method: "POST", body })).ok).toBe(true);
}

test.each([1, 2])(
  "an addition that an admin applies is a conflict if its item is there already (version %d)",
  async (version) => {
    const space = `north:applied-${version}`;
    const ana = await broughtAlong(space, version);
    await applyAsAdmin(space);
    await ana.db.synced();
    const told = ana.db.conflicts.filter(({ id }) => id === "j");
    expect([ana.jobs.get("j").tools.length, told.length]).toEqual([2, 1]);
    await told[0].keep("lost");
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
  const ana = await broughtAlong(`north:retried-${name}`, 1, lists);
  await ana.jobs.restore("gone");
  await ana.db.rejected[0].retry();
  await ana.db.synced();
  expect(ana.jobs.get("j").tools).toHaveLength(lists[2].length);
});

test("an old app's addition that an admin applies is a conflict if it replaced an item", async () => {
  const space = "north:applied-instead";
  const ana = await broughtAlong(space, 1, [[HOSE], [SAW], [WORN]]);
  await applyAsAdmin(space);
  await ana.db.synced();
  expect(ana.db.conflicts.filter(({ id }) => id === "j")).toHaveLength(1);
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
