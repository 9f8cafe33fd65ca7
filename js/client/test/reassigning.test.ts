// Queued moves, forms whose records leave, and looking a record up, on a real node.

import { afterAll, beforeAll, expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { startCluster, type Cluster } from "./support/cluster.js";
import { launch } from "./support/device.js";
import { MIGRATIONS } from "./support/schemas.js";

let cluster: Cluster;
beforeAll(async () => void (cluster = await startCluster("--migrations", MIGRATIONS)));
afterAll(() => cluster.stop());

const device = (version: number, ...spaces: string[]) =>
  launch(version, { url: cluster.url, spaces });

test("a move that is made offline survives a relaunch, sets fields and keeps its place", async () => {
  const [north, south, east] = ["north:queued", "south:queued", "east:queued"];
  const options = { url: cluster.url, spaces: [north], storage: memory(), connect: false };
  let ana = await launch(1, options);
  for (const id of ["x", "y"]) await ana.inspections.create({ id, title: "Pump" });
  await ana.inspections.queueMove("x", south, { set: { title: "Yours", photos: [{ url: "1" }] } });
  await ana.inspections.update("x", { title: "Yours now" });
  const waiting = ana.inspections.move("y", south).catch(({ code }: any) => code);
  await ana.inspections.queueMove("y", east);
  await expect(ana.inspections.queueMove("z", south)).rejects.toMatchObject({
    code: "record_missing",
  });
  await ana.db.close();
  expect(await waiting).toBe("closed");

  ana = await launch(1, options);
  const moves = ana.db.pending.filter(({ ops }) => ops.at(-1)!.to);
  expect(moves.map(({ ops }) => ops.at(-1)!.to)).toEqual([south, south, east]);
  expect(ana.inspections.get("x").title).toBe("Yours now");
  ana.db.connect();
  await ana.db.synced();
  for (const { verdict } of moves) expect(await verdict).toEqual({ status: "applied" });
  expect([ana.inspections.list(), ana.db.pending, ana.db.rejected]).toEqual([[], [], []]);
  expect(await cluster.records(south, 1)).toMatchObject([
    { id: "x", title: "Yours now", photos: [{ url: "1" }] },
  ]);
  expect(await cluster.records(east, 1)).toMatchObject([{ id: "y" }]);
});

test("a queued move that is refused is kept, and sets nothing", async () => {
  const [north, south] = ["north:twin", "south:twin"];
  const ana = await device(1, north, south);
  for (const space of [north, south])
    await ana.db.space(space).inspections.create({ id: "x", title: space });
  const { verdict } = await ana.inspections.queueMove("x", south, { set: { title: "Moved" } });
  expect(await verdict).toMatchObject({ status: "rejected", code: "id_taken" });
  await ana.db.synced();
  expect(ana.db.rejected).toMatchObject([{ ops: [{ set: { title: "Moved" } }, { to: south }] }]);
  expect(ana.inspections.get("x").title).toBe(north);
});

test.each([
  ["the record", (shown: any) => shown],
  ["a copy", (shown: any) => structuredClone(shown)],
])("a form that holds %s is saved after its job has moved away", async (name, hold) => {
  const [home, north, south] = ["west", "north", "south"].map((g) => `${g}:form-${name[0]}`);
  const [ana, office] = [await device(1, north), await device(1, home, north, south)];
  const photos = [{ url: "1" }, { url: "2" }, { url: "3" }];
  await office.inspections.create({ id: "x", title: "Pump", notes: "Old", photos });
  await office.inspections.move("x", north); // so its home is not the form's space
  await ana.db.synced();
  const shown = hold(ana.inspections.get("x"));
  const lists: number[] = [];
  ana.inspections.watch({}, (all: any[]) => void lists.push(all.length));
  await office.db.space(north).inspections.move("x", south, { set: { title: "Valve" } });
  await ana.db.synced();
  expect(ana.inspections.get("x")).toBeUndefined();

  const [first, , third] = shown.photos;
  const values = {
    ...shown,
    notes: "Leaks",
    photos: [{ ...first, url: "1a" }, { url: "4" }, third],
  };
  const saves = [await ana.inspections.update(shown, values)];
  saves.push(await ana.inspections.update(values, { ...values, notes: "Leaks badly" }));
  for (const { verdict } of saves) expect(await verdict).toEqual({ status: "applied" });
  await ana.db.synced();
  expect([ana.inspections.get("x"), lists, ana.db.conflicts]).toEqual([undefined, [1, 0], []]);
  expect(await cluster.records(south, 1)).toMatchObject([
    { title: "Valve", notes: "Leaks badly", photos: [{ url: "1a" }, { url: "4" }, { url: "3" }] },
  ]);
  await expect(ana.inspections.update({ id: "never" }, { notes: "" })).rejects.toMatchObject({
    code: "record_missing",
  });
});

test("a look-up reads a record that the device does not hold, and stores nothing", async () => {
  const office = await device(5, "north:far");
  await office.inspections.create({ id: "x", title: "Pump" });
  await office.db.synced();
  const urls = ["http://127.0.0.1:1", cluster.url];
  const fetch = (url: string, request: RequestInit) =>
    url.startsWith(cluster.url)
      ? globalThis.fetch(url, request)
      : Promise.reject(new Error("down"));
  const far = async (url: string[]) =>
    (await launch(1, { url, fetch, connect: false })).db.space("north:far").inspections;
  const inspections = await far(urls);
  expect(await inspections.lookUp("x")).toEqual((await cluster.records("north:far", 1))[0]);
  expect([await inspections.lookUp("y"), inspections.get("x")]).toEqual([undefined, undefined]);
  await expect((await far([urls[0]])).lookUp("x")).rejects.toMatchObject({ code: "offline" });
});
