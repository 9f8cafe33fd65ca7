// What a device's own files hold once a record or a field has been erased.

import { randomBytes } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { describe, expect, onTestFinished, test, vi } from "vitest";
import { CREATE, ERASE, PURGE, UPDATE, type Op } from "../src/lens/index.js";
import { memory } from "../src/storage/memory.js";
import { sqlite } from "../src/storage/sqlite.js";
import { decodeEdit, encodeEdit } from "../src/wire/bodies.js";
import { shapeshift, startCluster } from "./support/cluster.js";
import { launch, scratchDir, SPACE } from "./support/device.js";
import { generate, MIGRATIONS } from "./support/schemas.js";
import { change, op, page, pass, scripted, verdicts } from "./support/script.js";
import { encodeServerFrames } from "./support/wire.js";

async function start(migrations: string) {
  const cluster = await startCluster("--migrations", migrations);
  onTestFinished(() => cluster.stop());
  const erase = (...args: string[]) => shapeshift("erase", ...args, "--url", cluster.url);
  async function device(version: number, dir = scratchDir()) {
    const [schema, storage] = [generate(version, migrations), sqlite(join(dir, "device.db"))];
    /** Each value has a mark. This finds them in the database's raw bytes and in its journal, while it is open. */
    const marks = () => {
      const bytes = readdirSync(dir).map((name) => readFileSync(join(dir, name), "latin1"));
      return [...new Set(bytes.join().match(/(gone|kept)-[a-z]{4}/g))].sort();
    };
    return { ...(await launch(version, { url: cluster.url, schema, storage })), dir, marks };
  }
  return { cluster, erase, device };
}

test("an erased record leaves devices that are online, a little behind or far behind", async () => {
  const { cluster, erase, device } = await start(MIGRATIONS);
  const [ana, bo, cleo] = [await device(1), await device(5), await device(1)];
  await ana.inspections.create({ id: "x", title: "gone-name", photos: [{ url: "gone-item" }] });
  await ana.inspections.create({ id: "y", title: "kept-name" });
  for (const { db } of [ana, bo, cleo]) await db.synced();
  for (const { db } of [bo, cleo]) db.disconnect();
  await ana.inspections.update("x", { notes: "gone-lost" });
  await ana.db.synced();
  await cleo.inspections.update("x", { notes: "gone-wins" });
  cleo.db.connect();
  await cleo.db.synced();
  await ana.db.synced();
  cleo.db.disconnect();
  await bo.inspections.update("x", { notes: "gone-late" });
  await bo.photos.create({ inspection_id: "x", url: "gone-anew" });
  await bo.inspections.update("y", { notes: "kept-late" });
  expect([ana.db.conflicts.length, cleo.db.conflicts.length]).toEqual([1, 1]);
  expect(ana.marks()).toEqual(["gone-item", "gone-lost", "gone-name", "gone-wins", "kept-name"]);

  await erase("record", SPACE, "inspections", "x", "--version", "5");
  bo.db.connect();
  await bo.db.synced();
  expect(bo.db.rejected.map(({ code }) => code)).toEqual(["record_erased", "record_erased"]);
  await ana.db.synced();
  for (const { marks } of [ana, bo]) expect(marks()).toEqual(["kept-late", "kept-name"]);

  // Cleo has missed so much that she is sent pages, and not the log that announced the erasure.
  for (let i = 0; i < 30; i++)
    await bo.inspections.update("y", { title: randomBytes(30_000).toString("base64") });
  await bo.inspections.update("y", { title: "kept-name" });
  await bo.db.synced();
  cleo.db.connect();
  await cleo.db.synced();
  expect([cleo.marks(), cleo.db.conflicts]).toEqual([["kept-late", "kept-name"], []]);
  expect(cleo.inspections.list()).toEqual(await cluster.records(SPACE, 1));
});

test("a device that is sent pages hears of erasures that take several steps to tell", async () => {
  const { cluster, erase, device } = await start(MIGRATIONS);
  const [ana, cleo] = [await device(1), await device(1)];
  const hashes = Array.from({ length: 10_000 }, (_, i) => `sha256:${`${i}`.padStart(64, "0")}:`);
  await ana.inspections.create({ id: "x", title: "gone-name", notes: hashes.join("") });
  await ana.inspections.create({ id: "y", title: "kept-name" });
  for (const { db } of [ana, cleo]) await db.synced();
  cleo.db.disconnect();
  await cleo.inspections.update("x", { title: "gone-late" });
  await erase("record", SPACE, "inspections", "x", "--version", "5");
  const fresh = await device(1);
  cleo.db.connect();
  for (const { db, inspections, marks } of [fresh, cleo]) {
    await db.synced();
    expect([marks(), inspections.list()]).toEqual([["kept-name"], await cluster.records(SPACE, 1)]);
  }
});

test("a pending edit outlives the erasure of another record with its record's id", async () => {
  const { cluster, erase, device } = await start(MIGRATIONS);
  const [ana, bo] = [await device(1), await device(1)];
  await ana.inspections.create({ id: "x", title: "Moves" });
  for (const { db } of [ana, bo]) await db.synced();
  // An edit to a quarantined space holds up the one behind it, so she hears of the erasure first.
  await shapeshift("space", "quarantine", "north:blocked", "--url", cluster.url);
  await ana.db.space("north:blocked").inspections.create({ title: "Other" });
  await ana.inspections.update("x", { notes: "Leaks" });
  await bo.inspections.move("x", "south:crew");
  await bo.inspections.create({ id: "x", title: "Namesake" });
  await bo.db.synced();
  await erase("record", SPACE, "inspections", "x", "--version", "1");
  await bo.inspections.create({ id: "later", title: "After the erasure" });
  await vi.waitUntil(() => ana.inspections.get("later"), { timeout: 60_000 });
  expect(ana.db.pending[1].ops).toMatchObject([{ id: "x", set: { notes: "Leaks" } }]);
});

test("a pending edit outlives the erasure of a namesake that was there before and after", async () => {
  const { cluster, erase, device } = await start(MIGRATIONS);
  const [ana, bo] = [await device(1), await device(1)];
  await bo.inspections.create({ id: "x", title: "Comes back" });
  await bo.inspections.move("x", "south:crew");
  await bo.inspections.create({ id: "x", title: "Namesake" });
  for (const { db } of [bo, ana]) await db.synced();
  await shapeshift("space", "quarantine", "north:blocked", "--url", cluster.url);
  await ana.db.space("north:blocked").inspections.create({ title: "Other" });
  await ana.inspections.update("x", { notes: "Leaks" });
  await bo.inspections.move("x", "west:crew");
  await bo.db.space("south:crew").inspections.move("x", SPACE);
  await erase("record", SPACE, "inspections", "x", "--version", "1");
  await bo.inspections.create({ id: "later", title: "After the erasure" });
  await vi.waitUntil(() => ana.inspections.get("later"), { timeout: 60_000 });
  expect(ana.db.pending[1].ops).toMatchObject([{ id: "x", set: { notes: "Leaks" } }]);
});

test("a device forgets an erased record whose id is in use again, and nothing of its namesake", async () => {
  const { erase, device } = await start(MIGRATIONS);
  const [ana, bo] = [await device(1), await device(1)];
  async function use(mark: string) {
    await bo.inspections.create({ id: "x", title: `${mark}-name` });
    for (const { db } of [bo, ana]) await db.synced();
    ana.db.disconnect();
    await ana.inspections.update("x", { title: `${mark}-mine` });
    await bo.inspections.update("x", { title: `${mark}-them` });
    await bo.db.synced();
    ana.db.connect();
    await ana.db.synced();
  }
  await use("gone");
  await bo.inspections.move("x", "south:crew");
  await use("kept");
  await erase("record", "south:crew", "inspections", "x", "--version", "1");
  await ana.db.synced();
  await vi.waitFor(() => expect(ana.marks().join()).not.toContain("gone"), { timeout: 60_000 });
  expect(ana.db.conflicts).toHaveLength(1);
  expect(ana.inspections.get("x")).toMatchObject({ title: "kept-mine" });
});

test("a pending edit outlives the erasure of an item to which it only gives a position", async () => {
  const { cluster, erase, device } = await start(MIGRATIONS);
  const [ana, bo] = [await device(1), await device(1)];
  await bo.inspections.create({ id: "x", title: "Boiler", photos: [{ url: "1" }, { url: "2" }] });
  for (const { db } of [bo, ana]) await db.synced();
  await shapeshift("space", "quarantine", "north:blocked", "--url", cluster.url);
  await ana.db.space("north:blocked").inspections.create({ title: "Other" });
  const [first, second] = ana.inspections.get("x")!.photos;
  await ana.inspections.update("x", { notes: "Leaks", photos: [second, first] });
  const [{ id }] = ana.db.pending[1].ops.filter((op) => op.id !== "x");
  await erase("record", SPACE, "inspections.photos", id, "--version", "1");
  await bo.inspections.create({ id: "later", title: "After the erasure" });
  await vi.waitUntil(() => ana.inspections.get("later"), { timeout: 60_000 });
  await shapeshift("space", "release", "north:blocked", "--url", cluster.url);
  await ana.db.synced();
  expect(ana.db.rejected).toEqual([]);
  expect(ana.inspections.get("x")).toMatchObject({ notes: "Leaks" });
});

test("an erased field leaves a device, and the rest of its old edits is applied", async () => {
  const { cluster, erase, device } = await start(MIGRATIONS);
  const [old, bo] = [await device(1), await device(5)];
  await old.inspections.create({ id: "x", title: "kept-name", fax: "gone-sent" });
  await old.db.synced();
  await bo.db.synced();
  old.db.disconnect();
  await old.inspections.update("x", { fax: "gone-late", notes: "kept-late" });
  await old.db.close();
  expect(bo.marks()).toEqual(["gone-sent", "kept-name"]);

  for (const version of ["1", "2"]) await cluster.migrate("retire", version);
  await erase("field", "inspections.fax", "--version", "1");
  const ana = await device(5, old.dir);
  await vi.waitFor(
    async () => {
      for (const { db, marks } of [ana, bo]) {
        await db.synced();
        expect(marks()).toEqual(["kept-late", "kept-name"]);
      }
    },
    { timeout: 60_000 },
  );
  expect(ana.db.rejected).toEqual([]);
  expect(bo.inspections.list()).toEqual(await cluster.records(SPACE, 5));
  expect(JSON.parse(await erase("list"))).toMatchObject({ field: "inspections.fax", version: 1 });
});

test("the photos of an erased record leave the devices that took them and cached them", async () => {
  const { erase, device } = await start(join(import.meta.dirname, "media"));
  const [ana, bo] = [await device(1), await device(1)];
  for (const id of ["gone", "kept"]) {
    const photo = await ana.db.files.add(new Blob([`${id}-file`]));
    await ana.jobs.create({ id, title: "Pump", photo });
    await ana.db.files.uploaded();
    await bo.db.files.bytes(photo);
  }
  await ana.db.synced();
  expect(bo.marks()).toEqual(["gone-file", "kept-file"]);
  await erase("record", SPACE, "jobs", "gone", "--version", "1");
  for (const { db, marks } of [ana, bo]) {
    await db.synced();
    await vi.waitFor(() => expect(marks()).toEqual(["kept-file"]), { timeout: 60_000 });
  }
});

test("no erased value stays in the gaps of SQLite's pages", async () => {
  const { erase, device } = await start(MIGRATIONS);
  const [ana, office] = [await device(1), await device(1)];
  for (const id of ["gone", "kept"]) await ana.inspections.create({ id, title: "" });
  for (const { db } of [ana, office]) await db.synced();
  ana.db.disconnect();
  // Rows of many sizes, which change size again, make SQLite rearrange its pages.
  let seed = 1;
  const random = (n: number) => (seed = (seed * 48271) % 2147483647) % n;
  const edit = (id: string) =>
    ana.inspections.update(id, { notes: `${id}-note ${seed} ${"x".repeat(random(400))}` });
  await Promise.all(Array.from({ length: 9000 }, () => edit(random(3) ? "gone" : "kept")));
  for (const id of ["gone", "kept"]) await office.inspections.delete(id);
  await office.db.synced();
  ana.db.connect();
  await ana.db.synced();
  await erase("record", SPACE, "inspections", "gone", "--version", "1");
  await ana.db.synced();
  expect(ana.marks()).toEqual(["kept-note"]);
});

test("a space that is removed leaves the journal too", async () => {
  const { device } = await start(MIGRATIONS);
  const { db, inspections, marks } = await device(1);
  await inspections.create({ title: "gone-name" });
  await db.synced();
  await db.signOut({ remove: true });
  expect(marks()).toEqual([]);
});

test("a device that has left a space forgets what is erased there", async () => {
  const { erase, device } = await start(MIGRATIONS);
  const [ana, office] = [await device(1), await device(1)];
  const ids = Array.from({ length: 40 }, (_, i) => `${i}`); // more than one question holds
  for (const id of ids) await ana.inspections.create({ id, title: "" });
  for (const { db } of [ana, office]) await db.synced();
  ana.db.disconnect();
  for (const id of ids) {
    await ana.inspections.update(id, { notes: id === "0" ? "gone-note" : "kept-note" });
    await office.inspections.delete(id);
  }
  await office.db.synced();
  ana.db.connect();
  await ana.db.synced();
  await ana.db.leave(SPACE);
  await erase("record", SPACE, "inspections", "0", "--version", "1");
  await ana.db.synced();
  expect([ana.db.rejected.length, ana.marks()]).toEqual([40, ["kept-note"]]);
});

test("a device forgets what is erased in a space that it keeps and does not follow", async () => {
  const { cluster, erase, device } = await start(MIGRATIONS);
  const before = await device(1);
  for (const id of ["gone", "kept"]) await before.inspections.create({ id, title: `${id}-name` });
  await before.db.synced();
  await before.db.close();
  await erase("record", SPACE, "inspections", "gone", "--version", "1");
  const storage = sqlite(join(before.dir, "device.db"));
  const { db } = await launch(1, { url: cluster.url, storage, spaces: ["north:other"] });
  const { inspections } = db.space(SPACE);
  await new Promise((resolve) => inspections.watchOne("gone", (job) => job ?? resolve(job)));
  await db.synced();
  expect([inspections.count(), before.marks()]).toEqual([1, ["kept-name"]]);
});

describe("a device that catches up with an erasure", () => {
  /** It holds an inspection with a photo, and has made another photo that the server has not answered. */
  async function withPhotos() {
    const [server, storage] = [scripted(), memory()];
    const device = await launch(5, { storage, ...server.options });
    const line = await server.accept();
    await line.welcome();
    await line.say(page({ a: "Valve" }, { cursor: 1 }));
    await device.photos.create({ id: "sent", inspection_id: "a" });
    await line.say(line.echo(line.runs[0], 2), verdicts([{ through: 2 }]));
    const sent = { ...decodeEdit(line.runs[0].edits[0]).ops[0], sets: [] };
    await device.photos.create({ id: "pending", inspection_id: "a" });
    let watched: string[] = [];
    device.photos.watch({}, (all) => (watched = all.map(({ id }) => id)));
    const shown = async () => {
      await pass(100);
      const deleted = device.inspections.list({ deleted: true });
      return [...device.inspections.list(), ...deleted].map(({ id }) => id).concat(watched);
    };
    expect(await shown()).toEqual(["a", "pending", "sent"]);
    return { ...device, storage, line, sent, shown };
  }

  test("shows no child without its parent", async () => {
    const { storage, line, sent, shown } = await withPhotos();
    await line.say(change(3, [op(PURGE, "a")])); // it was an update
    expect(await shown()).toEqual([]);
    expect((await launch(5, { storage })).photos.count()).toBe(0);
    await line.say({ ...change(4, [op(PURGE, "a"), { ...sent, kind: PURGE }]), author: "" });
    expect(await shown()).toEqual([]);
  });

  test("shows no child of a record whose arrival has been emptied", async () => {
    const { line, sent, shown } = await withPhotos();
    const { sets } = decodeEdit(line.sent("push")[0].runs[0].edits[0]).ops[0];
    const below = sets.map((set) => (set.value === "a" ? { ...set, value: "b" } : set));
    const child = { ...sent, id: "child", sets: below };
    const move = { author: "", via: "north:other" };
    await line.say({ ...change(3, [op(PURGE, "b")]), ...move });
    await line.say({ ...change(4, [child]), version: 5 });
    expect(await shown()).toEqual(["a", "pending", "sent"]);
    const left = change(5, [op(PURGE, "b"), { ...child, kind: PURGE, sets: [] }]);
    await line.say({ ...left, ...move }, change(7, [op(CREATE, "b", { title: "Pump" })]));
    expect(await shown()).toEqual(["a", "b", "pending", "sent"]);
  });

  test("shows no pending child of a record that was changed, and then moved away", async () => {
    const { line, sent, shown } = await withPhotos();
    await line.say(change(3, [op(PURGE, "a")])); // it was an update
    const ops: Op[] = [op(PURGE, "a"), { ...sent, kind: PURGE }];
    const edits = [encodeEdit({ seen: 0, time: 0, ops })];
    await line.say({ ...change(4, []), edits, author: "", via: "north:other" });
    expect(await shown()).toEqual([]);
  });

  test("shows no record with no values for a pending restore", async () => {
    const { inspections, line, shown } = await withPhotos();
    await inspections.delete("a");
    await inspections.restore("a");
    await line.say(change(3, [op(PURGE, "a")]));
    expect(await shown()).toEqual([]);
  });

  test("shows a child again that had been given another parent in time", async () => {
    const { line, sent, shown } = await withPhotos();
    const { slot } = decodeEdit(line.sent("push")[0].runs[0].edits[0]).ops[0].sets.find(
      ({ value }) => value === "a",
    )!;
    await line.say(change(3, [op(PURGE, "a"), op(CREATE, "b", { title: "Pump" })]));
    const given = change(5, [{ ...sent, kind: UPDATE, sets: [{ slot, value: "b" }] }]);
    await line.say({ ...given, version: 5 }, { ...change(6, [op(PURGE, "a")]), author: "" });
    expect(await shown()).toEqual(["b", "sent"]);
  });

  test("shows no pending child if it is sent a download", async () => {
    const { line, shown } = await withPhotos();
    const log = encodeServerFrames([{ ...change(9, [op(ERASE, "a")]), author: "" }]);
    await line.say(page({ b: "Pump" }, { cursor: 9, log }));
    expect(await shown()).toEqual(["b"]);
  });
});
