// What a device's own files hold once a record or a field has been erased.

import { randomBytes } from "node:crypto";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import BetterSqlite from "better-sqlite3";
import { expect, onTestFinished, test, vi } from "vitest";
import { Line } from "../src/files/line.js";
import { NodeSocket } from "../src/node-socket.js";
import { memory } from "../src/storage/memory.js";
import { sqlite } from "../src/storage/sqlite.js";
import { splitFrames } from "../src/wire/decode.js";
import { shapeshift, startCluster } from "./support/cluster.js";
import { crew } from "./support/crew.js";
import { doom, launch, scratchDir, SPACE, until } from "./support/device.js";
import { generate, MIGRATIONS } from "./support/schemas.js";
import { decodeDeviceFrames } from "./support/wire.js";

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

test("an erased field of an array's items leaves a device, and the items stay as they are", async () => {
  const dir = scratchDir();
  const steps = [
    "{create: jobs, fields: {photos: {type: array, of: {url: string, caption: string}}}}",
    "{remove: jobs.photos.caption}",
  ];
  steps.forEach((step, i) =>
    writeFileSync(join(dir, `${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`),
  );
  const { cluster, erase, device } = await start(dir);
  const [old, bo] = [await device(1), await device(2)];
  await old.jobs.create({ id: "x", photos: [{ url: "kept-link", caption: "gone-sent" }] });
  await old.db.synced();
  await bo.db.synced();
  old.db.disconnect();
  await old.jobs.update("x", ({ photos }: any) => {
    photos[0].caption = "gone-late";
    photos.push({ url: "kept-late", caption: "gone-also" });
  });
  await old.db.close();
  expect(bo.marks()).toEqual(["gone-sent", "kept-link"]);

  await cluster.migrate("retire", "1");
  await erase("field", "jobs.photos.caption", "--version", "1");
  const ana = await device(2, old.dir);
  for (const { db, jobs, marks } of [ana, bo]) {
    await vi.waitFor(
      async () => {
        await db.synced();
        expect(marks()).toEqual(["kept-late", "kept-link"]);
      },
      { timeout: 60_000 },
    );
    expect(jobs.get("x").photos).toEqual([{ url: "kept-link" }, { url: "kept-late" }]);
    expect([db.rejected, db.conflicts]).toEqual([[], []]);
  }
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
  const ana = await device(1);
  for (const id of ["gone", "kept"]) await ana.inspections.create({ id, title: "" });
  await ana.db.synced();
  ana.db.disconnect();
  // Rows of many sizes, which change size again, make SQLite rearrange its pages.
  let seed = 1;
  const random = (n: number) => (seed = (seed * 48271) % 2147483647) % n;
  const edit = (id: string) =>
    ana.inspections.update(id, { notes: `${id}-note ${seed} ${"x".repeat(random(400))}` });
  await Promise.all(Array.from({ length: 9000 }, () => edit(random(3) ? "gone" : "kept")));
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
  const ana = await device(1);
  const ids = Array.from({ length: 40 }, (_, i) => `${i}`); // more than one question holds
  for (const id of ids) await ana.inspections.create({ id, title: "" });
  await ana.db.synced();
  ana.db.disconnect();
  for (const id of ids) {
    await ana.db.transact(SPACE, ({ inspections }) => {
      inspections.update(id, { notes: id === "0" ? "gone-note" : "kept-note" });
      doom(inspections, `missing ${id}`);
    });
  }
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
  await db.synced();
  expect([inspections.count(), before.marks()]).toEqual([1, ["kept-name"]]);
});

const AWAY = "south:crew-1";

/** Ana follows both spaces, with an app in which a job has photos. */
async function crewWithPhotos() {
  const photos = "{create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}";
  const { cluster, bo, newApp } = await crew({}, photos);
  const ana = await newApp();
  await ana.db.follow(AWAY);
  await ana.db.synced();
  return { ana, bo, admin: (...args: string[]) => shapeshift(...args, "--url", cluster.url) };
}

test("a child never outlasts its erased parent, though a space that the parent has left tells of it first", async () => {
  const { ana, bo, admin } = await crewWithPhotos();
  const { db } = ana;
  const { jobs, photos } = db.space(AWAY);
  await ana.jobs.move("j", AWAY);
  await photos.create({ job: "j" });
  await db.synced();
  db.disconnect();
  await admin("erase", "record", AWAY, "jobs", "j", "--version", "2");
  await admin("space", "quarantine", AWAY); // so that its feed lags
  await bo.jobs.create({ id: "later" });
  db.connect();
  await new Promise((resolve) => ana.jobs.watchOne("later", (job) => job && resolve(job)));
  expect(photos.count()).toBe(jobs.count());
  await admin("space", "release", AWAY);
  db.reconnect();
  await db.synced();
  expect([jobs.count(), photos.count()]).toEqual([0, 0]);
});

test("an erased child does not show alone in the space that its parent has since left", async () => {
  const { ana, bo, admin } = await crewWithPhotos();
  const { jobs, photos } = ana.db.space(SPACE);
  await photos.create({ id: "p", job: "j" });
  await ana.db.synced();
  ana.db.disconnect();
  await admin("erase", "record", SPACE, "photos", "p", "--version", "2");
  await bo.jobs.move("j", AWAY);
  await admin("space", "quarantine", SPACE); // so that its feed lags
  ana.db.connect();
  await new Promise((resolve) =>
    ana.db.space(AWAY).jobs.watchOne("j", (job) => job && resolve(job)),
  );
  expect(photos.count()).toBe(jobs.count());
});

test("a new child of an erased record is rejected as erased, although the device hears of that first", async () => {
  const { cluster, erase, device } = await start(MIGRATIONS);
  const [{ db, inspections, photos }, blocked] = [await device(5), "north:blocked"];
  const operate = (verb: string) => shapeshift("space", verb, blocked, "--url", cluster.url);
  await inspections.create({ id: "x", title: "Pump" });
  await db.space(blocked).inspections.create({ id: "z", title: "Other" });
  await db.synced();
  await operate("quarantine");
  await db.space(blocked).inspections.delete("z");
  await photos.create({ inspection_id: "x", url: "gone-anew" });
  await erase("record", SPACE, "inspections", "x", "--version", "5");
  await until(db, () => !inspections.get("x"));
  await operate("release");
  db.disconnect();
  db.connect();
  await db.synced();
  expect(db.rejected.map(({ code }) => code)).toEqual(["record_erased"]);
});

test("a sync fails until the erased values have left the file", async () => {
  const { erase, device } = await start(MIGRATIONS);
  const ana = await device(1);
  await ana.inspections.create({ id: "x", title: "gone-name" });
  await ana.db.synced();
  const { prototype } = BetterSqlite;
  const { prepare } = prototype;
  const cramped = vi.spyOn(prototype, "prepare").mockImplementation(function (this: unknown, sql) {
    if (/VACUUM|shapeshift_spare|checkpoint/.test(sql)) throw new Error("the disk is full");
    return prepare.call(this, sql);
  });
  onTestFinished(() => cramped.mockRestore());
  await erase("record", SPACE, "inspections", "x", "--version", "5");
  await expect(ana.db.synced()).rejects.toMatchObject({ code: "storage" });
  expect(await ana.db.syncOnce({ timeoutMs: Infinity })).toMatchObject({
    done: false,
    received: true,
  });
  expect(ana.marks()).toEqual(["gone-name"]);
  cramped.mockRestore();
  await ana.db.synced();
  expect(ana.marks()).toEqual([]);
});

test("the photo of a rejected edit leaves its device when the record is erased", async () => {
  const { erase, device } = await start(join(import.meta.dirname, "media"));
  const { db, jobs, marks } = await device(1);
  await jobs.create({ id: "x", title: "gone-name" });
  const photo = await db.files.add(new Blob(["gone-file"]));
  await db.transact(SPACE, (space: any) => {
    space.jobs.update("x", { photo, title: "gone-edit" });
    space.jobs.delete("missing");
  });
  await db.synced();
  await db.files.uploaded();
  expect([db.rejected.length, marks()]).toEqual([1, ["gone-edit", "gone-file", "gone-name"]]);
  await erase("record", SPACE, "jobs", "x", "--version", "1");
  await db.synced();
  await vi.waitFor(() => expect(marks()).toEqual([]), { timeout: 60_000 });
});

/** Has the next upload wait for some work, before it begins or once the server has stored it. */
function interrupt(when: "before" | "after", work: () => Promise<unknown>) {
  const real = Line.prototype.send;
  const spy = vi.spyOn(Line.prototype, "send");
  spy.mockImplementationOnce(async function (this: Line, ...args) {
    if (when === "before") await work();
    const result = await real.apply(this, args);
    if (when === "after") await work();
    return result;
  });
  onTestFinished(() => spy.mockRestore());
}

test("a photo that is erased in one space is still sent to another", async () => {
  const { cluster, erase, device } = await start(join(import.meta.dirname, "media"));
  const { db, jobs } = await device(1);
  db.disconnect();
  const photo = await db.files.add(new Blob(["kept-file"]));
  await jobs.create({ id: "x", photo });
  await db.space(AWAY).jobs.create({ id: "y", photo });
  interrupt("before", () => erase("record", SPACE, "jobs", "x", "--version", "1"));
  db.connect();
  await db.files.uploaded();
  const stored = await fetch(`${cluster.url}/v1/spaces/${AWAY}/files/${photo.split(":")[1]}`);
  expect(await stored.text()).toBe("kept-file");
});

test("a photo that is erased just as its upload ends leaves the device", async () => {
  const { erase, device } = await start(join(import.meta.dirname, "media"));
  const { db, jobs, marks } = await device(1);
  interrupt("after", async () => {
    await erase("record", SPACE, "jobs", "x", "--version", "1");
    await db.synced();
  });
  await jobs.create({ id: "x", photo: await db.files.add(new Blob(["gone-file"])) });
  await db.files.uploaded();
  await vi.waitFor(() => expect(marks()).toEqual([]), { timeout: 60_000 });
});

test("an erased record leaves the damaged copy of a device's file", async () => {
  const { erase, device } = await start(MIGRATIONS);
  const before = await device(1);
  await before.inspections.create({ id: "x", title: "gone-name" });
  await before.db.synced();
  await before.db.close();
  const file = join(before.dir, "device.db");
  writeFileSync(file, readFileSync(file).fill(0, 0, 100));
  const { db, marks } = await device(1, before.dir);
  await erase("record", SPACE, "inspections", "x", "--version", "1");
  await db.synced();
  expect(marks()).toEqual([]);
});

test.each([true, false])(
  "many kept spaces are asked about, together if the node can: %s",
  async (can) => {
    const { cluster, erase } = await start(MIGRATIONS);
    const spaces = Array.from({ length: 12 }, (_, i) => `g${i}:crew`);
    const options = { url: cluster.url, storage: memory() };
    const before = await launch(1, { ...options, spaces });
    for (const space of spaces)
      await before.db.space(space).inspections.create({ id: "a", title: "Valve" });
    await before.db.synced();
    await before.db.close();
    for (const space of spaces.slice(0, 3))
      await erase("record", space, "inspections", "a", "--version", "1");

    const [HELLO, QUESTIONS] = [1, 13];
    const sent: string[] = [];
    class WebSocket extends NodeSocket {
      send(message) {
        // A node of release 0.3 ignores the frame, and does not have the capability.
        const frames = splitFrames(message).filter((frame) => can || frame[0] !== QUESTIONS);
        if (!can && frames[0]?.[0] === HELLO) frames[0][frames[0].length - 1] = 0;
        const rest = Buffer.concat(frames);
        sent.push(
          decodeDeviceFrames(rest)
            .map(({ kind }) => kind)
            .join(),
        );
        if (rest.length > 0) super.send(rest);
      }
    }
    const { db } = await launch(1, {
      ...options,
      spaces: ["north:other"],
      WebSocket,
      connect: false,
    });
    const synced = db.synced();
    db.connect();
    await synced;
    expect(spaces.map((space) => db.space(space).inspections.count())).toEqual(
      spaces.map((_, i) => +(i >= 3)),
    );
    expect(sent.some((message) => message.includes("questions,sync"))).toBe(can);
    expect(sent.some((message) => message.includes("erased"))).toBe(!can);
  },
);
