// Conflicts in collections that are made from others, on a real node.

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
  const steps = [
    `{create: calls, fields: {minutes: int}}, {create: visits, fields: {minutes: int}},
     {create: jobs, fields: {who: string, guests: {type: array, of: {name: string, minutes: int}}}}`,
    `{union: [calls, visits], into: meetings, by: kind}, {extract: jobs.guests, into: guests, parent: job},
     {extract: jobs, key: who, into: people, reference: person}, {add: people.minutes, type: int}`,
  ];
  for (const [i, step] of steps.entries())
    writeFileSync(join(dir, `00${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`);
  cluster = await startCluster("--migrations", dir);
});
afterAll(() => cluster.stop().then(() => rmSync(dir, { recursive: true })));

test.each(["people", "meetings", "guests"])("a conflict names its record in %s", async (name) => {
  const space = `north:${name}`;
  const device = (version: number) =>
    launch(version, { url: cluster.url, spaces: [space], schema: generate(version, dir) });
  const [old, ana, bo] = [await device(1), await device(2), await device(2)];
  await old.db.transact(space, ({ calls, visits, jobs }) => {
    for (const each of [calls, visits]) each.create({ id: "taken twice" });
    jobs.create({ who: "Cy", guests: [{ name: "Cy" }, { name: "Di" }] });
  });
  for (const { db } of [old, ana, bo]) await db.synced();
  const rows = ({ db }: typeof ana) => db.space(space)[name];
  const get = async (path: string) => {
    const reply = await fetch(`${cluster.url}/v1/spaces/${space}/${path}?version=2`);
    return (await reply.json()) as { conflicts: unknown[] };
  };

  for (const { id } of rows(ana).list()) {
    for (const { db } of [ana, bo]) db.disconnect();
    await rows(ana).update(id, { minutes: 1 });
    await rows(bo).update(id, { minutes: 2 });
    for (const { db } of [ana, bo, ana]) {
      db.connect();
      await db.synced();
    }
    const sides = { lost: { set: { minutes: 1 } }, won: { set: { minutes: 2 } } };
    const want = { collection: name, id, fields: ["minutes"], ...sides };
    expect(ana.db.conflicts).toMatchObject([want]);
    expect((await get("conflicts")).conflicts.at(-1)).toMatchObject(want);
    await ana.db.conflicts[0].keep("lost");
    for (const { db } of [ana, bo]) await db.synced();
    expect(rows(bo).get(id).minutes).toBe(1);
  }
});

test("the deleted records of a collection that is made from others are listed, and can be restored", async () => {
  const space = "north:deleted";
  const device = (version: number) =>
    launch(version, { url: cluster.url, spaces: [space], schema: generate(version, dir) });
  const [old, ana] = [await device(1), await device(2)];
  const rows = ana.db.space(space);
  const deleted = (name: string) =>
    rows[name]
      .list({ deleted: true })
      .map((row: { id: string; name?: string }) => row.name ?? row.id);
  const sync = async () => {
    for (const { db } of [ana, old, ana]) await db.synced();
  };
  expect(deleted("meetings")).toEqual([]);
  await old.db.transact(space, ({ calls, visits, jobs }) => {
    for (const each of [calls, visits]) each.create({ id: "a" });
    visits.delete("a");
    jobs.create({ id: "gone", guests: [{ name: "Eve" }] });
    jobs.delete("gone");
    for (const who of ["Cy", "Di"]) jobs.create({ who, guests: [{ name: who }] });
  });
  await sync();
  for (const id of ["Cy", "Di"]) await rows.people.delete(id);
  await sync();
  expect(["meetings", "guests", "people"].map(deleted)).toEqual([
    ["a@visits"],
    ["Eve"],
    ["Cy", "Di"],
  ]);

  await old.db.space(space).jobs.create({ who: "Di" });
  await rows.meetings.restore("a@visits");
  await rows.jobs.restore("gone");
  await sync();
  expect(["meetings", "guests", "people"].map(deleted)).toEqual([[], [], ["Cy"]]);
});

test("a create of a union's marked id is an update", async () => {
  const space = "north:marked";
  const { db } = await launch(2, { url: cluster.url, spaces: [space], schema: generate(2, dir) });
  const { meetings } = db.space(space);
  for (const kind of ["calls", "visits"]) await meetings.create({ id: "a", kind });
  await meetings.create({ id: "a@visits", kind: "visits", minutes: 5 });
  expect(meetings.list()).toMatchObject([
    { id: "a", minutes: null },
    { id: "a@visits", minutes: 5 },
  ]);
});
