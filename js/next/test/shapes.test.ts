// Versions that show one table as several collections, or read across records, on a real node.

import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { afterAll, beforeAll, expect, test } from "vitest";
import { positionBetween } from "../src/index.js";
import { startCluster, type Cluster } from "./support/cluster.js";
import { launch } from "./support/device.js";
import { generate } from "./support/schemas.js";

const CLINIC = join(import.meta.dirname, "clinic");

let cluster: Cluster;
beforeAll(async () => void (cluster = await startCluster("--migrations", CLINIC)));
afterAll(() => cluster.stop());

/** Returns an old app and a new one in a space of their own. */
async function pair() {
  const space = `north:${randomBytes(4).toString("hex")}`;
  const [v1, v2] = await Promise.all(
    [1, 2].map(async (version) => {
      const schema = generate(version, CLINIC);
      return (await launch(version, { schema, url: cluster.url, spaces: [space] })).db;
    }),
  );
  const sync = async () => {
    for (const db of [v1, v2]) db.connect();
    for (const db of [v1, v2, v1]) await db.synced();
  };
  const http = async (path: string, body?: unknown) => {
    const init = body ? { method: "POST", body: JSON.stringify(body) } : undefined;
    return (await fetch(`${cluster.url}/v1/spaces/${space}/${path}`, init)).json();
  };
  await sync();
  return { v1, v2, old: v1.space(space), now: v2.space(space), sync, http };
}

const ids = (records: readonly { id?: unknown }[]) => records.map(({ id }) => id);

test("both versions write offline to collections that were split by rows and by columns", async () => {
  const { v1, v2, old, now, sync, http } = await pair();
  await old.patients.create({ id: "ada", kind: "adult", status: 1 });
  await sync();
  const seen: unknown[] = [];
  now.children.watch({}, (records) => seen.push(ids(records)));

  for (const db of [v1, v2]) db.disconnect();
  await old.patients.update("ada", { kind: "child" });
  await now.patients.update("ada", { name: "Ada" });
  await now.children.create({ id: "bo", name: "Bo" });
  await now.downloads.create({ patient_id: "bo", status: 7 });
  await now.downloads.delete("ada");
  await expect(now.downloads.restore("ada")).rejects.toThrow(/only be updated/);
  await sync();

  expect(old.patients.list()).toMatchObject([
    { id: "ada", kind: "child", name: "Ada", status: null },
    { id: "bo", kind: "child", status: 7 },
  ]);
  expect(now.patients.count()).toBe(0);
  expect(seen.at(-1)).toEqual(["ada", "bo"]);
  expect(ids(now.downloads.list({ where: { patient_id: "bo" } }))).toEqual(["bo"]);
  expect((await http("records/children?version=2")).records).toEqual(now.children.list());
  expect((await http("records/downloads?version=2")).records).toEqual(now.downloads.list());
});

test("no create or delete reaches a record on the other side of a partition", async () => {
  const { v2, now, sync, http } = await pair();
  await now.patients.create({ id: "ada", name: "Ada", kind: "adult" });
  await expect(now.children.create({ id: "ada" })).rejects.toMatchObject({ code: "id_taken" });
  await expect(now.children.delete("ada")).rejects.toMatchObject({ code: "record_missing" });
  await sync();

  const post = async (writer: string, op: object) => {
    const edits = [{ seq: 1, ops: [op] }];
    return (await http("edits", { version: 2, writer, edits })).verdicts[0];
  };
  const child = { collection: "children", id: "ada" };
  expect(await post("a", { op: "create", ...child })).toMatchObject({ code: "id_taken" });
  expect(await post("b", { op: "delete", ...child })).toMatchObject({ code: "record_missing" });

  v2.disconnect();
  const { verdict } = await now.children.create({ id: "bo", name: "Little Bo" });
  await post("c", { op: "create", collection: "patients", id: "bo", set: { name: "Bo" } });
  await sync();
  expect(await verdict).toMatchObject({ status: "rejected", code: "id_taken" });
  expect(now.patients.list().map(({ name }) => name)).toEqual(["Ada", "Bo"]);
});

test("what is read from other records follows them", async () => {
  const { old, now, sync, http } = await pair();
  await old.patients.create({ id: "ada", kind: "adult", name: "Ada" });
  await old.readings.create({ id: "a", patient: "ada", value: 120 });
  await old.readings.create({ id: "blank", patient: "ada", value: 0 });
  await sync();
  let readings: readonly unknown[] = [];
  now.readings.watch({}, (records) => (readings = records));
  expect(now.patients.get("ada")).toMatchObject({ highest: 120 });

  await old.readings.create({ id: "b", patient: "ada", value: 150 });
  await old.patients.update("ada", { name: "Ada L" });
  await sync();
  expect(ids(now.patients.list({ where: { highest: 150 } }))).toEqual(["ada"]);
  expect(readings).toMatchObject([{ whose: "Ada L" }, { whose: "Ada L" }]);
  expect((await http("records/patients?version=2")).records).toEqual(now.patients.list());

  await now.readings.delete("b");
  expect(now.patients.get("ada")).toMatchObject({ highest: 120 });
  await old.patients.delete("ada");
  await sync();
  expect(readings).toEqual([]);
  await old.patients.restore("ada");
  await sync();
  expect(readings).toMatchObject([{ id: "a" }]);
});

test("the new version reads and changes the order of a list that it extracted", async () => {
  const { old, now, sync } = await pair();
  await old.albums.create({ id: "x", photos: ["c", "a", "b"].map((id) => ({ id, url: id })) });
  await sync();
  const [first, second] = now.photos.list({ orderBy: "rank" });
  expect(ids([first, second])).toEqual(["c", "a"]);
  await now.photos.update("b", { rank: positionBetween(first.rank, second.rank) });
  await now.photos.create({ id: "d", album: "x" });
  await sync();
  expect(ids(old.albums.get("x")!.photos)).toEqual(["c", "b", "a", "d"]);
  expect(ids(now.photos.list({ orderBy: "rank" }))).toEqual(["c", "b", "a", "d"]);
});

test("an array's items are a collection, which both versions and HTTP write at once", async () => {
  const { v1, v2, old, now, sync, http } = await pair();
  await old.visits.create({ id: "v", scans: [{ url: "a" }, { url: "b" }] });
  await sync();
  let scans: readonly Record<string, unknown>[] = [];
  now.scans.watch({ where: { visit: "v" }, orderBy: "url" }, (records) => (scans = records));
  const [a, b] = now.scans.list({ orderBy: "url" });

  for (const db of [v1, v2]) db.disconnect();
  await old.visits.update("v", { scans: [{ url: "a", note: "old" }, { url: "b" }, { url: "c" }] });
  await now.scans.delete(b.id);
  await now.scans.create({ id: "d", visit: "v", url: "d" });
  await now.scans.update("d", { note: "new" });
  const edits = [
    { op: "create", collection: "scans", id: "e", set: { visit: "v", url: "e" } },
    { op: "update", collection: "scans", id: "e", set: { note: "http" } },
    { op: "update", collection: "scans", id: "nowhere", set: { note: "http" } },
  ].map((op, i) => ({ seq: i + 1, ops: [op] }));
  for (const _ of ["sent", "sent again"]) {
    expect((await http("edits", { version: 2, writer: "office", edits })).verdicts).toMatchObject([
      { status: "applied" },
      { status: "applied" },
      { code: "record_missing" },
    ]);
  }
  await sync();

  expect(scans.map(({ url, note }) => `${url} ${note}`)).toEqual([
    "a old",
    "c null",
    "d new",
    "e http",
  ]);
  expect(scans[0].id).toBe(a.id);
  expect(old.visits.get("v")!.scans).toHaveLength(4);
  expect((await http("records/scans?version=2")).records).toEqual(now.scans.list());
  expect(await http(`records/scans/${a.id}?version=2`)).toEqual(scans[0]);
  expect((await http("conflicts?version=2")).conflicts).toEqual([]);
  await old.visits.delete("v");
  await sync();
  expect(scans).toEqual([]);
});

test("an HTTP caller with no cursor can go on adding items to an array that an old app also writes", async () => {
  const { v1, old, sync, http } = await pair();
  await old.visits.create({ id: "v", scans: [{ url: "first" }] });
  await sync();
  for (let seq = 1; seq <= 40; seq++) {
    const ops = [{ op: "create", collection: "scans", id: `s${seq}`, set: { visit: "v" } }];
    await http("edits", { version: 2, writer: `office-${seq}`, edits: [{ seq: 1, ops }] });
    if (seq === 20) await v1.synced().then(() => v1.disconnect());
  }
  await old.visits.update("v", (draft) => void draft.scans.push({ url: "last" }));
  await sync();
  expect(old.visits.get("v")!.scans).toHaveLength(42);
  expect(await http("conflicts?version=2")).toMatchObject({ conflicts: [], next: null });
});

test("a union, an entity and a list's first item can be written offline", async () => {
  const { v1, v2, old, now, sync, http } = await pair();
  await old.calls.create({ id: "a", who: "Ada" });
  await old.visits.create({ id: "v", ward: "A", day: "2027-03-01" });
  await sync();
  const [round] = now.rounds.list();
  expect(round).toMatchObject({ ward: "A", day: "2027-03-01", leader: null });

  for (const db of [v1, v2]) db.disconnect();
  await old.visits.create({ id: "w", ward: "A", day: "2027-03-01", doctors: [{ name: "Di" }] });
  await old.emails.create({ id: "b", who: "Bo" });
  await now.contacts.update("a", { who: "Ada L" });
  await now.contacts.create({ id: "c", kind: "emails", who: "Cy" });
  await expect(now.contacts.update("a", { kind: "emails" })).rejects.toThrow(/cannot change/);
  await now.rounds.update(round.id, { leader: "Eve" });
  await now.visits.update("v", { doctor: "Flo" });
  await now.visits.create({ id: "x", round: (await now.rounds.create({ ward: "B" })).id });
  await sync();

  expect(old.calls.list()).toMatchObject([{ who: "Ada L" }]);
  expect(ids(old.emails.list())).toEqual(["b", "c"]);
  expect(old.visits.list()).toMatchObject([{ doctors: [{ name: "Flo" }] }, {}, { ward: "B" }]);
  expect(now.visits.get("w")).toMatchObject({ round: round.id, doctor: "Di" });
  expect(now.rounds.list()).toMatchObject([{ leader: "Eve" }, { ward: "B" }]);
  for (const name of ["contacts", "rounds", "visits"]) {
    expect((await http(`records/${name}?version=2`)).records).toEqual(now[name].list());
  }
});

test("decimals sort and compare as numbers", async () => {
  const { old } = await pair();
  const fees = ["-10", "-9.55", "-9.5", "-0.01", "0", "0.05", "0.5", "9.50", "10", "100.1"];
  for (const fee of fees.toReversed()) await old.patients.create({ kind: "adult", fee });
  expect(old.patients.list({ orderBy: "fee" }).map(({ fee }) => fee)).toEqual(fees);
  expect(old.patients.count({ where: { fee: "9.5" } })).toBe(1);
});
