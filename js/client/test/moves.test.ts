// Records that move between spaces, on a real node.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { changeEpoch } from "../src/store/restore.js";
import { Store } from "../src/store/store.js";
import { startCluster, type Cluster } from "./support/cluster.js";
import { doom, launch, scratchDir } from "./support/device.js";
import { generate, MIGRATIONS } from "./support/schemas.js";

let cluster: Cluster;
beforeAll(async () => void (cluster = await startCluster("--migrations", MIGRATIONS)));
afterAll(() => cluster.stop());

const device = (version: number, ...spaces: string[]) =>
  launch(version, { url: cluster.url, spaces });

test("a job leaves one crew for another, and the first crew's offline work follows it", async () => {
  const [north, south] = ["north:one", "south:one"];
  const [ana, cleo] = [await device(1, north), await device(5, south)];
  const office = await device(5, north, south);
  await office.inspections.create({ id: "x", title: "Pump", inspectors: ["Bo", "Cy"] });
  await office.photos.create({ id: "p1", inspection_id: "x", url: "1" });
  await office.db.synced();
  await ana.db.synced();
  ana.db.disconnect();
  await ana.inspections.update("x", { notes: "Leaks", inspector: "Ana" });
  await ana.inspections.update("x", (draft: any) => void draft.photos.push({ url: "2" }));

  await office.inspections.move("x", south);
  expect(office.inspections.list()).toEqual([]);
  expect(office.photos.list()).toEqual([]);
  expect(office.db.space(south).inspections.get("x")).toMatchObject({ title: "Pump" });
  await expect(office.inspections.move("y", south)).rejects.toMatchObject({ code: "refused" });
  await cleo.db.synced();
  await cleo.inspections.update("x", { notes: "Fine" });
  await cleo.db.synced();

  ana.db.connect();
  await ana.db.synced();
  await cleo.db.synced();
  expect([ana.inspections.list(), ana.db.pending, ana.db.rejected]).toEqual([[], [], []]);
  expect(cleo.inspections.get("x")).toMatchObject({ notes: "Leaks", inspectors: ["Ana", "Cy"] });
  expect(
    cleo.photos
      .list()
      .map(({ url }) => url)
      .sort(),
  ).toEqual(["1", "2"]);
  expect(cleo.db.conflicts).toMatchObject([{ outcome: "lost", lost: { value: "Fine" } }]);
  expect(cleo.inspections.list()).toEqual(await cluster.records(south, 5));
});

test("an edit whose records have parted is rejected, and a retry sends its ops one by one", async () => {
  const [north, south] = ["north:half", "south:half"];
  const [ana, office] = [await device(1, north), await device(1, north, south)];
  for (const id of ["stays", "goes"]) await ana.inspections.create({ id, title: id });
  await ana.db.synced();
  ana.db.disconnect();
  const edit = await ana.db.transact(north, ({ inspections }) => {
    for (const id of ["stays", "goes"]) inspections.update(id, { notes: "Gas leak" });
  });
  await office.db.synced();
  await office.inspections.move("goes", south);
  const theirs = office.db.space(south).inspections;

  ana.db.connect();
  expect(await edit.verdict).toMatchObject({ status: "rejected", code: "parted" });
  expect([ana.inspections.get("stays").notes, ana.db.rejected.length]).toEqual([null, 1]);
  expect(await (await ana.db.rejected[0].retry()).verdict).toEqual({ status: "applied" });
  await office.db.synced();
  expect(theirs.get("goes").notes).toBe("Gas leak");
  expect(office.inspections.get("stays").notes).toBe("Gas leak");
});

const quarantine = (space: string, quarantined: boolean, { url } = cluster) =>
  fetch(`${url}/v1/admin/spaces/${space}/quarantine`, {
    method: "POST",
    body: JSON.stringify({ quarantined }),
  });

/** Ana follows two spaces, and is offline with the job x in the first. */
async function twoCrews(name: string) {
  const [north, south] = [`north:${name}`, `south:${name}`];
  const [ana, office] = [await device(1, north, south), await device(1, north, south)];
  const there = ana.db.space(south).inspections;
  await ana.inspections.create({ id: "x", title: "Pump" });
  await there.create({ id: "y", title: "Valve" });
  await ana.db.synced();
  ana.db.disconnect();
  const shows = (jobs: typeof there, id: string, title?: string) =>
    new Promise<void>((resolve) =>
      jobs.watchOne(id, (job) => job && (!title || job.title === title) && resolve()),
    );
  return { north, south, ana, office, there, shows };
}

test.each(["moves", "moves away and back"])(
  "a job that %s shows the device's pending edits, which a new one follows",
  async (way) => {
    const { north, south, ana, office, there, shows } = await twoCrews(way.replaceAll(" ", "-"));
    const blocked = `${north}-blocked`;
    await office.db.space(blocked).inspections.create({ title: "Other" });
    await office.db.synced();
    await quarantine(blocked, true); // so that the edits behind this one stay pending
    await ana.db.space(blocked).inspections.create({ title: "Blocks the queue" });
    const late = await ana.inspections.update("x", { notes: "Leaks", photos: [{ url: "1" }] });
    await office.inspections.move("x", south);
    const [end, jobs, other] =
      way === "moves" ? [south, there, ana.inspections] : [north, ana.inspections, there];
    if (end === north) await office.db.space(south).inspections.move("x", north);
    await office.db.space(end).inspections.update("x", { title: "Moved" });
    await office.db.synced();

    const shown = new Set<string>();
    jobs.watchOne("x", (job) => job && shown.add(`${job.notes} ${(job.photos as []).length}`));
    ana.db.connect();
    await shows(jobs, "x", "Moved");
    expect(ana.db.pending).toHaveLength(2);
    await jobs.update("x", { notes: "Leaks badly" });
    await quarantine(blocked, false);
    ana.db.reconnect();
    await ana.db.synced();
    expect(await late.verdict).toEqual({ status: "applied" });
    expect([...shown]).toEqual(["Leaks 1", "Leaks badly 1"]);
    expect(jobs.list()).toEqual(await cluster.records(end, 1));
    expect([other.get("x"), ana.db.conflicts]).toEqual([undefined, []]);
  },
);

test("a device shows one copy of a job that arrives before it has left", async () => {
  const { north, south, ana, office, there, shows } = await twoCrews("slow");
  await office.inspections.move("x", south);
  await office.db.space(south).inspections.create({ id: "later", title: "After the move" });
  await office.db.synced();
  await quarantine(north, true); // which holds its feed back
  ana.db.connect();
  await shows(there, "later");
  expect(ana.inspections.get("x")).toBeUndefined();
  await there.update("x", { notes: "Leaks" });

  const shown = new Set<unknown>();
  there.watchOne("x", (job) => job && shown.add(job.notes).add(ana.inspections.get("x")));
  await quarantine(north, false);
  ana.db.reconnect();
  await ana.db.synced();
  expect([...shown]).toEqual(["Leaks", undefined]);
});

test("a device hides the old copy in a space that it keeps, but is not following", async () => {
  const [north, south, storage] = ["north:kept", "south:kept", memory()];
  const open = (...spaces: string[]) => launch(1, { url: cluster.url, spaces, storage });
  const [before, office] = [await open(north, south), await device(1, north)];
  await before.inspections.create({ id: "x", title: "Pump" });
  await before.inspections.create({ id: "y", title: "Valve" });
  await before.db.synced();
  await before.db.close();
  await office.db.synced();
  await office.inspections.move("x", south);

  const { db, inspections } = await open(south);
  await db.synced();
  const ids = () =>
    [db.space(north).inspections, inspections].map((jobs) => jobs.list().map(({ id }) => id));
  expect(ids()).toEqual([["y"], ["x"]]);
  await inspections.move("x", north);
  await db.follow(north);
  await db.synced();
  expect(ids()).toEqual([["x", "y"], []]);
});

test("a device still tells that a delete hid its work once the record has moved", async () => {
  const [north, south] = ["north:burial", "south:burial"];
  const [ana, office] = [await device(5, north, south), await device(5, north, south)];
  await office.inspections.create({ id: "x", title: "Pump" });
  await office.photos.create({ id: "p", inspection_id: "x", url: "1" });
  await office.db.synced();
  office.db.disconnect();
  await office.photos.delete("p");
  await ana.db.synced();
  await ana.photos.update("p", { caption: "Rust" });
  await ana.db.synced();
  office.db.connect();
  await office.inspections.move("x", south);
  await ana.db.synced();
  expect(ana.db.conflicts).toMatchObject([{ space: south, id: "p" }]);
});

test("a photo that was added offline leaves with its job, and shows in one space at most", async () => {
  const [north, south, blocked] = ["north:child", "south:child", "north:child-blocked"];
  const office = await device(5, north);
  await office.inspections.create({ id: "x", title: "Pump" });
  await office.db.space(blocked).inspections.create({ title: "Other" });
  await office.db.synced();
  const devices = [await device(5, north), await device(5, north, south)];
  for (const { db } of devices) await db.synced();
  await quarantine(blocked, true); // so that the edits behind this one stay pending
  for (const { db, photos } of devices) {
    await db.space(blocked).inspections.create({ title: "Blocks the queue" });
    await photos.create({ inspection_id: "x", url: "1" });
    expect(photos.list()).toHaveLength(1);
  }
  await office.inspections.move("x", south);
  for (const { inspections, photos } of devices) {
    await new Promise<void>((resolve) => inspections.watchOne("x", (job) => job || resolve()));
    expect([photos.list(), photos.count()]).toEqual([[], 0]);
  }
  const there = devices[1].db.space(south);
  await new Promise<void>((resolve) => there.inspections.watchOne("x", (job) => job && resolve()));
  expect([devices[1].photos.count(), there.photos.count()]).toEqual([0, 1]);
  await quarantine(blocked, false);
});

test.each(["once", "twice"])(
  "a job that has moved %s shows in its new space though no barrier can be passed",
  async (times) => {
    const [north, south, east] = ["north", "south", "east"].map((group) => `${group}:${times}`);
    const first = times === "once" ? north : `west:${times}`;
    const [ana, office] = [await device(1, north, south, east), await device(1, first, east)];
    await office.inspections.create({ id: "x", title: "Pump" });
    await office.db.space(east).inspections.create({ title: "Unrelated" });
    if (first !== north) await office.inspections.move("x", north);
    for (const { db } of [office, ana]) await db.synced();
    await ana.inspections.update("x", { notes: "Leaks" });
    await ana.db.synced();
    await office.db.leave(east);
    await quarantine(east, true);
    await office.db.space(north).inspections.move("x", south);
    const there = ana.db.space(south).inspections;
    await new Promise<void>((resolve) => there.watchOne("x", (job) => job && resolve()));
    expect([there.get("x").notes, ana.inspections.get("x")]).toEqual(["Leaks", undefined]);
  },
);

test("a delete does not conflict with the device's own photo, which is following the job", async () => {
  const { north, south, ana, office, there, shows } = await twoCrews("own-child");
  const blocked = `${north}-blocked`;
  await office.db.space(blocked).inspections.create({ title: "Other" });
  await office.db.synced();
  await quarantine(blocked, true); // so that the edits behind this one stay pending
  await ana.db.space(blocked).inspections.create({ title: "Blocks the queue" });
  await ana.inspections.update("x", { photos: [{ url: "1" }] });
  await office.inspections.move("x", south);
  ana.db.connect();
  await shows(there, "x");
  await there.delete("x");
  await quarantine(blocked, false);
  ana.db.reconnect();
  await ana.db.synced();
  expect([ana.db.rejected, ana.db.conflicts]).toEqual([[], []]);
});

// Ana's sum has a base that an amendment has since changed. Its difference would go below zero, so her figure stands, with a conflict.
test.each([[["south:crew"]], [["west:crew", "north:crew"]]])(
  "a pending figure stays as the amendment left it, and is then in doubt, once its job has gone to %j",
  async (way) => {
    const sum = (factor: string) => `{version: 2, steps: [{convert: jobs, from: [n],
      to: {m: {type: number, merge: sum}}, up: {m: n * ${factor}}, down: {n: m / ${factor}}}]}`;
    const first = "{create: jobs, fields: {title: string, n: {type: number, merge: sum}}}";
    const [dir, amendment] = [scratchDir(), join(scratchDir(), "002.yaml")];
    writeFileSync(join(dir, "001.yaml"), `{version: 1, steps: [${first}]}`);
    writeFileSync(join(dir, "002.yaml"), sum("100.0"));
    writeFileSync(amendment, sum("10.0"));
    const own = await startCluster("--migrations", dir);
    onTestFinished(() => own.stop());
    const [spaces, blocked] = [["north:crew", "south:crew"], "north:blocked"];
    const open = (v: number) => launch(v, { url: own.url, spaces, schema: generate(v, dir) });
    const [office, ana] = [await open(1), await open(2)];
    await office.jobs.create({ id: "x", title: "Pump", n: 1 });
    await office.db.space(blocked).jobs.create({ title: "Other" });
    await office.db.synced();
    await ana.db.synced();
    ana.db.disconnect();
    await quarantine(blocked, true, own);
    await ana.db.space(blocked).jobs.create({ title: "Blocks the queue" });
    await ana.jobs.update("x", { m: 11 });
    await own.migrate("amend", amendment);
    let end = spaces[0];
    for (const to of way) await office.db.space(end).jobs.move("x", (end = to));
    await office.db.space(end).jobs.update("x", { title: "Moved" });
    await office.db.synced();

    const { jobs } = ana.db.space(end);
    ana.db.connect();
    await new Promise((moved) => jobs.watchOne("x", (job) => job?.title === "Moved" && moved(job)));
    expect(jobs.get("x").m).toBe(11);
    await quarantine(blocked, false, own);
    ana.db.reconnect();
    await ana.db.synced();
    expect([jobs.get("x").m, ana.db.conflicts]).toMatchObject([11, [{ lost: { value: 10 } }]]);
  },
);

/** Ana follows two crews and a space that is quarantined. That holds up her queue, which has an edit to the job x. */
async function heldUp(name: string) {
  const [north, south, blocked] = ["north", "south", "east"].map((group) => `${group}:${name}`);
  const [ana, office] = [await device(1, north, south, blocked), await device(1, north)];
  await office.inspections.create({ id: "x", title: "Pump" });
  for (const space of [south, blocked])
    await office.db.space(space).inspections.create({ title: "Other" });
  for (const { db } of [office, ana]) await db.synced();
  ana.db.disconnect();
  await quarantine(blocked, true);
  await ana.db.space(blocked).inspections.create({ title: "Blocks the queue" });
  await ana.inspections.update("x", { notes: "Leaks", photos: [{ url: "1" }] });
  const there = ana.db.space(south).inspections;
  const [left, arrived] = [ana.inspections, there].map(
    (jobs) => () =>
      new Promise<void>((resolve) =>
        jobs.watchOne("x", (job) => !job === (jobs !== there) && resolve()),
      ),
  );
  const finish = async () => {
    const shown = there.get("x");
    expect([shown, ana.inspections.get("x")]).toMatchObject([
      { notes: "Leaks", photos: [{ url: "1" }] },
      undefined,
    ]);
    for (const space of [north, blocked]) await quarantine(space, false);
    ana.db.reconnect();
    await ana.db.synced();
    expect([there.get("x"), ana.db.conflicts]).toEqual([shown, []]);
  };
  return { north, south, ana, office, left, arrived, finish };
}

test.each(["directly", "changed"])(
  "a job that arrives %s shows with its unsent edit, though another space cannot answer",
  async (way) => {
    const { south, ana, office, arrived, finish } = await heldUp(way);
    if (way === "directly") {
      await office.inspections.move("x", south);
    } else {
      await office.db.follow("west:changed");
      await office.inspections.move("x", "west:changed");
      await office.db.space("west:changed").inspections.update("x", { title: "Moved" });
      await office.db.space("west:changed").inspections.move("x", south);
    }
    ana.db.connect();
    await arrived();
    await finish();
  },
);

test("a job shows with its unsent edit, though the space that it has left can no longer answer", async () => {
  const { north, south, ana, office, left, arrived, finish } = await heldUp("silent");
  await office.inspections.move("x", south);
  await quarantine(south, true);
  ana.db.connect();
  await left();
  await quarantine(north, true);
  await quarantine(south, false);
  await arrived();
  await finish();
});

test("a rejected addition is left out of one that was made on top of it in another space", async () => {
  const dir = scratchDir();
  const first = "{create: jobs, fields: {title: string, n: {type: number, merge: sum}}}";
  const second = `{convert: jobs, from: [n], to: {m: {type: number, merge: sum}}, up: {m: n * 100.0}, down: {n: m / 100.0}}`;
  for (const [i, step] of [first, second].entries())
    writeFileSync(join(dir, `00${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`);
  const own = await startCluster("--migrations", dir);
  onTestFinished(() => own.stop());
  const [spaces, blocked] = [["north:crew", "south:crew"], "north:blocked"];
  const open = (v: number) => launch(v, { url: own.url, spaces, schema: generate(v, dir) });
  const [office, ana] = [await open(1), await open(2)];
  for (const id of ["x", "gone"]) await office.jobs.create({ id, title: "Pump", n: 1 });
  await office.db.space(blocked).jobs.create({ title: "Other" });
  for (const { db } of [office, ana]) await db.synced();
  ana.db.disconnect();
  await quarantine(blocked, true, own);
  await ana.db.space(blocked).jobs.create({ title: "Blocks the queue" });
  const rejected = await ana.db.transact(spaces[0], ({ jobs }) => {
    for (const id of ["x", "gone"]) jobs.update(id, { m: 150 });
  });
  await office.jobs.move("x", spaces[1]);
  const { jobs } = ana.db.space(spaces[1]);
  ana.db.connect();
  await new Promise((moved) => jobs.watchOne("x", (job) => job && moved(job)));
  await jobs.update("x", { m: 175 });

  await quarantine(blocked, false, own);
  ana.db.reconnect();
  await ana.db.synced();
  expect([await rejected.verdict, jobs.get("x").m]).toMatchObject([{ code: "parted" }, 125]);
});

test("an addition counts once in a job that comes back to a space where it was shown pending", async () => {
  const dir = scratchDir();
  const first = "{create: jobs, fields: {title: string, hours: {type: int, merge: sum}}}";
  writeFileSync(join(dir, "001.yaml"), `{version: 1, steps: [${first}]}`);
  const own = await startCluster("--migrations", dir);
  onTestFinished(() => own.stop());
  const [north, south, east, blocked] = ["north:crew", "south:crew", "east:crew", "north:blocked"];
  const open = (...spaces: string[]) =>
    launch(1, { url: own.url, spaces, schema: generate(1, dir) });
  const [office, ana] = [await open(north), await open(north, south, east)];
  await office.jobs.create({ id: "x", hours: 0 });
  for (const space of [east, blocked]) await office.db.space(space).jobs.create({ title: "Other" });
  for (const { db } of [office, ana]) await db.synced();
  const shownIn = (space: string) =>
    new Promise<any>((shown) => ana.db.space(space).jobs.watchOne("x", (job) => job && shown(job)));
  for (const space of [east, blocked]) await quarantine(space, true, own); // no barrier lets go of the edit
  await ana.db.space(blocked).jobs.create({ title: "Blocks the queue" });
  const edit = await ana.jobs.update("x", { hours: 5 });
  await office.jobs.move("x", south);
  await shownIn(south);
  await office.db.space(south).jobs.move("x", north);
  await shownIn(north);
  await quarantine(blocked, false, own);
  await edit.verdict;
  await office.jobs.move("x", south);
  expect((await shownIn(south)).hours).toBe(5);
});

test.each([
  ["lost", "2 Oak, York, YO2"],
  ["won", "3 Ash, York, YO2"],
] as const)(
  "the side that %s can be kept once its job is in another space",
  async (side, address) => {
    const [north, south] = ["north", "south"].map((group) => `${group}:${side}`);
    const [ana, office] = [await device(1, north), await device(2, north, south)];
    await ana.db.follow(south);
    await ana.inspections.create({ id: "x", title: "Pump", address: "1 Elm, York, YO1" });
    for (const { db } of [ana, office]) await db.synced();
    office.db.disconnect();
    await ana.inspections.update("x", { address: "2 Oak, York, YO1" });
    await ana.db.synced();
    await office.inspections.update("x", { street: "3 Ash", postcode: "YO2" });
    office.db.connect();
    await office.inspections.move("x", south);
    await ana.db.synced();
    expect(await (await ana.db.conflicts[0].keep(side)).verdict).toEqual({ status: "applied" });
    await ana.db.synced();
    expect([await cluster.records(south, 1), ana.db.conflicts]).toMatchObject([[{ address }], []]);
  },
);

/** A node on which the office moves the jobs x and y, while Ana's edits wait in her queue. */
async function relay(...followed: string[]) {
  const dir = scratchDir();
  const first =
    "{create: jobs, fields: {title: string, mark: int, tags: {type: array, of: string, merge: set}}}";
  writeFileSync(join(dir, "001.yaml"), `{version: 1, steps: [${first}]}`);
  const own = await startCluster("--migrations", dir);
  onTestFinished(() => own.stop());
  const open = (...spaces: string[]) =>
    launch(1, { url: own.url, spaces, schema: generate(1, dir) });
  const options = { url: own.url, spaces: followed, schema: generate(1, dir), storage: memory() };
  const [{ db: office }, { db: ana }] = [await open(NORTH, SOUTH, WEST), await launch(1, options)];
  for (const id of ["x", "y"]) await office.space(NORTH).jobs.create({ id, tags: ["a"] });
  for (const db of [office, ana]) await db.synced();
  const until = (db: typeof ana, space: string, holds: (job: any) => boolean) =>
    new Promise<any>((done) => db.space(space).jobs.watchOne("x", (j) => holds(j) && done(j)));
  let marks = 0;
  return {
    own,
    options,
    office,
    ana,
    until,
    /** Holds up the rest of Ana's queue until the result is called. */
    async block(space: string) {
      await (
        await office.space(space).jobs.create({})
      ).verdict;
      await quarantine(space, true, own);
      await ana.space(space).jobs.create({});
      return () => quarantine(space, false, own).then(() => ana.reconnect());
    },
    /** Resolves to x as Ana shows it, with all that has been written to it. */
    async hear(space: string) {
      const mark = ++marks;
      await office.space(space).jobs.update("x", { mark });
      return until(ana, space, (job) => job?.mark === mark);
    },
  };
}
const [NORTH, SOUTH, WEST] = ["north:crew", "south:crew", "west:crew"];

test("a rejected member leaves an edit that was made on top of it, and shown in another space", async () => {
  const { office, ana, block, hear } = await relay(NORTH, SOUTH);
  const release = await block("north:first");
  const rejected = await ana.transact(NORTH, ({ jobs }) => {
    jobs.update("x", { tags: ["a", "rejected"] });
    jobs.update("y", { title: "Ana's" });
  });
  const releaseRest = await block("north:rest");
  await ana.space(NORTH).jobs.update("x", { tags: ["a", "rejected", "b"] });
  await office.space(NORTH).jobs.move("x", SOUTH);
  await hear(SOUTH);
  await release();
  expect(await rejected.verdict).toMatchObject({ code: "parted" });
  await releaseRest();
  ana.reconnect();
  await ana.synced();
  expect(ana.space(SOUTH).jobs.get("x").tags).toEqual(["a", "b"]);
});

/** Ana's addition of a saw is rejected, and she has marked the saw as worn. The job moves south, before that change or after it. */
async function wornSaw(changedIn: string, followed = [NORTH, SOUTH]) {
  const dir = scratchDir();
  const steps = [
    "{create: jobs, fields: {mark: int, tools: {type: array, of: {name: string, state: string}}}}",
    "{alter: jobs.tools, type: list, key: name}",
  ];
  steps.forEach((step, i) =>
    writeFileSync(join(dir, `00${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`),
  );
  const own = await startCluster("--migrations", dir);
  onTestFinished(() => own.stop());
  const open = (spaces: string[]) => launch(1, { url: own.url, spaces, schema: generate(2, dir) });
  const [{ db: office }, { db: ana }] = [await open([NORTH, SOUTH]), await open(followed)];
  const block = async (space: string) => {
    await (
      await office.space(space).jobs.create({})
    ).verdict;
    await quarantine(space, true, own);
    await ana.space(space).jobs.create({});
    return () => quarantine(space, false, own).then(() => ana.reconnect());
  };
  const move = () => office.space(NORTH).jobs.move("x", SOUTH);
  await office.space(NORTH).jobs.create({ id: "x", tools: [] });
  for (const db of [office, ana]) await db.synced();
  const releaseAddition = await block("north:first");
  const { verdict } = await ana.transact(NORTH, ({ jobs }) => {
    jobs.update("x", (job: any) => void job.tools.push({ name: "saw", state: "new" }));
    doom(jobs);
  });
  const releaseChange = await block("north:second");
  if (changedIn === SOUTH) {
    await move();
    await new Promise((done) => ana.space(SOUTH).jobs.watchOne("x", (job) => job && done(job)));
  }
  await ana.space(changedIn).jobs.update("x", (job: any) => void (job.tools[0].state = "worn"));
  await releaseAddition();
  await verdict;
  await office.space(NORTH).jobs.create({ id: "missing" });
  await office.synced();
  return {
    ana,
    office,
    releaseChange,
    move,
    /** Retries the addition. Returns the tools, and whether the retry has been a conflict. */
    async retry(meanwhile?: () => unknown) {
      await ana.rejected[0].retry();
      await meanwhile?.();
      await ana.synced();
      if (ana.rejected[0]?.code === "parted") await ana.rejected[0].retry();
      for (const db of [ana, office]) await db.synced();
      const { conflicts } = await (
        await fetch(`${own.url}/v1/spaces/${SOUTH}/conflicts?version=2`)
      ).json();
      const states = office
        .space(SOUTH)
        .jobs.get("x")
        .tools.map(({ state }: any) => state);
      return {
        states,
        isTold: conflicts.some(({ won }: any) => JSON.stringify(won.value).includes('"new"')),
      };
    },
  };
}

test.each([NORTH, SOUTH])(
  "a retry adds no item twice if its job has moved, and a change in %s waits for the item",
  async (changedIn) => {
    const { ana, releaseChange, move, retry } = await wornSaw(changedIn);
    await releaseChange();
    await ana.synced();
    if (changedIn === NORTH) await move().then(() => ana.synced());
    expect(await retry()).toEqual({ states: ["worn"], isTold: false });
  },
);

test.each(["before", "after"])(
  "nor does it if the device does not follow the job, which has moved %s the change",
  async (when) => {
    const { ana, releaseChange, move, retry } = await wornSaw(NORTH, [NORTH]);
    for (const step of when === "before" ? [move, releaseChange] : [releaseChange]) await step();
    await ana.synced();
    if (when === "after") await move().then(() => ana.synced());
    expect(await retry()).toEqual({ states: ["worn"], isTold: false });
  },
);

test("a retry shows on its job in another space until it has been applied", async () => {
  const { ana, office, block } = await relay(NORTH, SOUTH);
  const release = await block("north:blocked");
  await ana.transact(NORTH, ({ jobs }) => {
    jobs.update("x", { title: "Ana's" });
    doom(jobs);
  });
  await release();
  await ana.synced();
  await office.space(NORTH).jobs.create({ id: "missing" });
  await office.synced();
  await office.space(NORTH).jobs.move("x", SOUTH);
  await ana.synced();
  ana.disconnect();
  await ana.rejected[0].retry();
  expect(ana.space(SOUTH).jobs.get("x").title).toBe("Ana's");
  ana.connect();
  await ana.synced();
  await (
    await ana.rejected[0].retry()
  ).verdict; // its records have parted
  await ana.synced();
  expect([ana.space(SOUTH).jobs.get("x").title, ana.pending]).toEqual(["Ana's", []]);
});

test("a retry stays on show while it is forwarded to a job that has left and come back", async () => {
  const { ana, office } = await relay(NORTH, SOUTH);
  ana.disconnect();
  await ana.transact(NORTH, ({ jobs }) => {
    jobs.update("x", { title: "Ana's" });
    doom(jobs);
  });
  ana.connect();
  await ana.synced();
  await office.space(NORTH).jobs.create({ id: "missing" });
  await office.space(NORTH).jobs.move("x", SOUTH);
  await office.space(SOUTH).jobs.move("x", NORTH);
  await ana.synced();
  ana.disconnect();
  await ana.rejected[0].retry();
  const titles = new Set<unknown>();
  ana.space(NORTH).jobs.watchOne("x", (job) => titles.add(job?.title));
  ana.connect();
  await ana.synced();
  expect([...titles]).toEqual(["Ana's"]);
});

test("a retry adds no item twice if the change is still pending in the other space", async () => {
  const { releaseChange, retry } = await wornSaw(SOUTH);
  expect((await retry(releaseChange)).states).toEqual(["worn"]);
});

test("a new job that is held steady gets its edits after it has left", async () => {
  const { office, ana } = await relay(NORTH);
  const [{ jobs }, end] = [ana.space(NORTH), ana.steady()];
  await Promise.all([jobs.create({ id: "new" }), jobs.update("new", { title: "A" })]);
  await ana.synced();
  await office.space(NORTH).jobs.move("new", SOUTH);
  await ana.synced();
  await jobs.update("new", { mark: 1 });
  end();
  for (const db of [ana, office]) await db.synced();
  const marks = [SOUTH, NORTH].map((space) => office.space(space).jobs.get("new")?.mark);
  expect(marks).toEqual([1, undefined]);
});

test("the id of a job that has left is taken for ever", async () => {
  const { office, ana } = await relay(NORTH);
  const { jobs } = ana.space(NORTH);
  await office.space(NORTH).jobs.move("x", SOUTH);
  await ana.synced();
  expect(await (await jobs.create({ id: "x", title: "Second" })).verdict).toMatchObject({
    code: "id_taken",
  });
  expect([jobs.get("x"), office.space(SOUTH).jobs.get("x").title]).toEqual([undefined, null]);
});

test("a form is saved on a job that has come back", async () => {
  const { office, ana } = await relay(NORTH);
  const { jobs } = ana.space(NORTH);
  const shown = jobs.get("y");
  await office.space(NORTH).jobs.move("y", WEST);
  await ana.synced();
  await office.space(WEST).jobs.move("y", NORTH);
  await ana.synced();
  await jobs.update(shown, { mark: 1 });
  await ana.synced();
  expect([jobs.get("y").mark, ana.conflicts]).toEqual([1, []]);
});

test("a pending photo does not show below a namesake of its job that arrives in another space", async () => {
  const [north, south, west, blocked] = ["north", "south", "west", "east"].map(
    (at) => `${at}:unrelated`,
  );
  const [ana, office] = [await device(5, north, south), await device(5, north, west)];
  for (const space of [north, west, blocked])
    await office.db.space(space).inspections.create({ id: "x", title: space });
  for (const { db } of [office, ana]) await db.synced();
  await quarantine(blocked, true);
  await ana.db.space(blocked).inspections.create({ title: "Blocks the queue" });
  await ana.photos.create({ inspection_id: "x", url: "1" });
  await office.db.space(west).inspections.move("x", south);
  const there = ana.db.space(south);
  await new Promise((come) => there.inspections.watchOne("x", (job) => job && come(job)));
  expect([ana.photos.count(), there.photos.count()]).toEqual([1, 0]);
  await quarantine(blocked, false);
});

test("a pending change stays on a photo in the space where that was created", async () => {
  const [north, south, west, blocked] = ["north", "south", "west", "east"].map(
    (at) => `${at}:born`,
  );
  const storage = memory();
  const open = (...spaces: string[]) => launch(5, { url: cluster.url, spaces, storage });
  const [ana, office] = [await open(north, south), await device(5, north, south, west)];
  const jobs = (space: string) => office.db.space(space).inspections;
  const shown = ({ db }: typeof ana, space: string, id: string) =>
    new Promise((come) => db.space(space).inspections.watchOne(id, (job) => job && come(job)));
  for (const space of [north, blocked]) await jobs(space).create({ id: "x", title: "Pump" });
  for (const { db } of [office, ana]) await db.synced();
  ana.db.disconnect();
  await quarantine(blocked, true);
  const added = await ana.photos.create({ id: "p", inspection_id: "x", url: "first" });
  await ana.db.space(blocked).inspections.create({ title: "Blocks the queue" });
  await ana.photos.update("p", { url: "corrected" });
  await jobs(north).move("x", south);
  ana.db.connect();
  await added.verdict;
  await jobs(south).create({ id: "later", title: "Later" });
  for (const id of ["later", "x"]) await shown(ana, south, id);
  await ana.db.close();

  await jobs(south).move("x", north);
  await jobs(north).move("x", west);
  await jobs(north).create({ id: "last", title: "Last" });
  const next = await open(north); // so its copy of the south lags
  await shown(next, north, "last");
  expect(next.db.space(south).photos.get("p")?.url).toBe("corrected");
  await quarantine(blocked, false);
});

test.each([".", "..", "/"])("a job whose id is %s can move", async (id) => {
  const [north, south] = ["north", "south"].map(
    (group) => `${group}:dots-${id.length}${id > ".."}`,
  );
  const { db, inspections } = await device(1, north, south);
  await inspections.create({ id, title: "Pump" });
  await inspections.move(id, south);
  expect([inspections.list(), db.space(south).inspections.list()]).toMatchObject([[], [{ id }]]);
});

/** Launches Ana's app again, offline, as if it had heard of a restore. The node then tells of another, which has lost nothing. */
async function afterRestore({ ana, options }: Awaited<ReturnType<typeof relay>>) {
  await ana.close();
  const store = await Store.open(options.storage);
  await store.transact((tx) => changeEpoch(tx, 2, options.schema.versions));
  await store.close();
  return (await launch(1, { ...options, connect: false })).db;
}

test("the news of a restore leaves a pending edit on a job that has moved", async () => {
  const r = await relay(NORTH, SOUTH);
  await r.block("north:blocked");
  await r.ana.space(NORTH).jobs.update("x", { title: "Ana's" });
  await r.office.space(NORTH).jobs.move("x", SOUTH);
  await r.hear(SOUTH);
  const ana = await afterRestore(r);
  expect(ana.space(SOUTH).jobs.get("x").title).toBe("Ana's");
  await r.office.space(SOUTH).jobs.update("x", { mark: 9 });
  ana.connect();
  expect((await r.until(ana, SOUTH, (job) => job?.mark === 9)).title).toBe("Ana's");
});

/** Ana retries an edit to a job that had moved into the west and has gone on south. A restore has lost neither move. */
async function retryAfterRestore() {
  const r = await relay(WEST, SOUTH);
  for (const id of ["x", "y"]) await r.office.space(NORTH).jobs.move(id, WEST);
  await r.ana.synced();
  r.ana.disconnect();
  await r.ana.transact(WEST, ({ jobs }) => {
    jobs.update("x", { title: "Ana's" });
    doom(jobs);
  });
  r.ana.connect();
  await r.ana.synced();
  await r.office.space(WEST).jobs.move("x", SOUTH);
  const ana = await afterRestore(r);
  ana.connect();
  await ana.synced();
  ana.disconnect();
  await ana.rejected[0].retry();
  return { ana, office: r.office };
}

test("such a retry shows before it has been applied, if the restore has lost nothing", async () => {
  const { ana, office } = await retryAfterRestore();
  await office.space(WEST).jobs.create({ id: "missing" });
  await office.synced();
  expect(ana.space(SOUTH).jobs.get("x").title).toBe("Ana's");
});
