// The SDK against real nodes, while operators change the schema, the rules and the cluster.

import { cpSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { numbered, QUEUE } from "../src/store/layout.js";
import { shapeshift, startCluster } from "./support/cluster.js";
import { backUp, launch, scratchDir, SPACE, until } from "./support/device.js";
import { generate, INCIDENT, MIGRATIONS } from "./support/schemas.js";

async function start(...flags: string[]) {
  const cluster = await startCluster("--migrations", MIGRATIONS, ...flags);
  onTestFinished(() => cluster.stop());
  return cluster;
}

test("a version is held, published, rolled back with an amendment, and retired", async () => {
  const { url, migrate, log } = await start();
  const storage = memory();
  const [old, early] = [await launch(1, { url }), await launch(6, { url, storage })];
  const edit = await early.inspections.create({ id: "a", title: "Valve", lat: 54.25, lon: -1.25 });
  await until(early.db, () => early.db.status === "held");

  await migrate("publish", join(INCIDENT, "006-bad.yaml"));
  early.db.connect();
  expect(await edit.verdict).toEqual({ status: "applied" });
  await old.db.synced();
  const locations: string[] = [];
  old.inspections.watchOne("a", (record) => locations.push(record.location));

  await migrate("rollback", "6", "--amend", join(INCIDENT, "006-amended.yaml"));
  await Promise.all([old.db.synced(), early.db.synced()]);
  expect(locations).toEqual(["-1.25,54.25", "54.25,-1.25"]);
  expect(early.db.status).toBe("withdrawn");

  await migrate("retire", "6");
  await until(early.db, () => early.db.status === "upgrade-required");
  early.db.disconnect();
  await early.inspections.update("a", { lat: 50 });
  await early.db.close();
  const again = await launch(6, { url, storage });
  await expect(again.db.synced()).rejects.toMatchObject({ code: "upgrade_required" });
  expect(again.db.pending).toHaveLength(1);

  const replaced = await launch(5, { url, storage });
  await replaced.db.synced();
  expect(replaced.inspections.get("a").location).toBe("50,-1.25");
  expect((await log(SPACE)).map(({ version }) => version)).toEqual([6, 6]);
});

test("an edit of a version that was never published is rejected, and stays readable", async () => {
  const { url, migrate } = await start();
  const draft = join(scratchDir(), "006-draft.yaml");
  writeFileSync(draft, "version: 6\nsteps:\n  - {add: inspections.mood, type: string}\n");
  const storage = memory();
  const beta = await launch(6, { schema: generate(6, MIGRATIONS, draft), storage });
  await beta.inspections.create({ id: "a", title: "Valve", mood: "calm" });
  await migrate("publish", join(INCIDENT, "006-bad.yaml"));

  const { db, inspections } = await launch(6, { url, storage });
  expect([db.pending.length, inspections.get("a")]).toEqual([1, undefined]);
  const behind = await inspections.create({ id: "b", title: "Pump", lat: 1, lon: 2 });
  expect(await behind.verdict).toEqual({ status: "applied" });
  await db.synced(); // the feed can bring a later edit's verdict before the rejection comes
  expect(db.rejected).toMatchObject([{ code: "invalid", ops: [{ set: { mood: "calm" } }] }]);
  expect(beta.inspections.get("b")).toMatchObject({ title: "Pump", mood: null });
});

test("an edit of a version that is not published can be set aside, and sent later", async () => {
  const { url, migrate, log } = await start();
  const storage = memory();
  const beta = await launch(6, { storage });
  await beta.inspections.create({ id: "a", title: "Valve" });
  await beta.inspections.create({ id: "b", title: "Not wanted" });
  await beta.db.close();

  const { db, inspections } = await launch(5, { url, storage });
  await inspections.create({ id: "c", title: "Behind them" });
  await until(db, () => db.status === "held" && !db.pending[2].unpublished);
  await expect(db.pending[2].setAside()).rejects.toMatchObject({ code: "invalid" });
  let unwantedVerdict;
  void db.pending[1].verdict.then((verdict) => (unwantedVerdict = verdict));
  for (const edit of db.pending) if (edit.unpublished) await edit.setAside();
  await db.synced();
  expect(inspections.list()).toMatchObject([{ id: "c" }]);
  expect(db.setAside).toMatchObject([{ reason: "unpublished", ops: [{ id: "a" }] }, {}]);

  await migrate("publish", join(INCIDENT, "006-bad.yaml"));
  await db.setAside[1].dismiss();
  expect(await (await db.setAside[0].resend()).verdict).toEqual({ status: "applied" });
  expect((await log(SPACE)).map(({ ops }) => ops[0].id)).toEqual(["c", "a"]);
  expect([db.setAside, unwantedVerdict]).toEqual([[], undefined]);
});

test("an edit that was set aside is applied although a later one of its launch has gone", async () => {
  const { url, migrate, log } = await start();
  const { db, inspections } = await launch(6, { url });
  for (const id of ["a", "b"]) await inspections.create({ id, title: "Valve" });
  for (const edit of db.pending) await edit.setAside();
  await migrate("publish", join(INCIDENT, "006-bad.yaml"));
  db.reconnect();
  await (
    await inspections.create({ id: "c", title: "Pump" })
  ).verdict;
  await db.resend();
  await db.synced();
  expect([db.rejected, (await log(SPACE)).map(({ ops }) => ops[0].id)]).toEqual([
    [],
    ["c", "a", "b"],
  ]);
});

test("a resent edit stays between the edits that came before and after it", async () => {
  const { url, migrate, records } = await start();
  const { db, inspections } = await launch(6, { url });
  await inspections.create({ id: "a", title: "First" });
  await inspections.update("a", { title: "Second" });
  await inspections.create({ id: "b", title: "Valve" });
  for (const edit of db.pending.slice(1)) await edit.setAside();
  await migrate("publish", join(INCIDENT, "006-bad.yaml"));
  db.reconnect();
  await inspections.create({ id: "c", title: "Pump" });
  await db.synced();
  db.disconnect();
  await db.resend();
  await inspections.update("b", { notes: "Added since" });
  await inspections.update("b", { title: "Corrected" });
  db.connect();
  await db.synced();
  expect([db.rejected, db.conflicts]).toEqual([[], []]);
  const since = { title: "Corrected", notes: "Added since" };
  expect(await records(SPACE, 6)).toMatchObject([{ title: "Second" }, since, {}]);
});

test("resent edits are applied in whatever order they are sent again", async () => {
  const { url, migrate, log } = await start();
  const { db, inspections } = await launch(6, { url });
  for (const id of ["a", "b"]) await inspections.create({ id, title: "Valve" });
  for (const edit of db.pending) await edit.setAside();
  await migrate("publish", join(INCIDENT, "006-bad.yaml"));
  db.reconnect();
  await inspections.create({ id: "c", title: "Pump" });
  await db.synced();
  for (const i of [1, 0])
    expect(await (await db.setAside[i].resend()).verdict).toEqual({ status: "applied" });
  expect((await log(SPACE)).map(({ ops }) => ops[0].id)).toEqual(["c", "b", "a"]);
});

test("offline edits that new rules forbid are kept, and go through when allowed", async () => {
  const key = join(scratchDir(), "signing.key");
  await shapeshift("token", "keygen", key);
  const { url } = await start("--auth-key", key);
  const sign = (...rights: string[]) =>
    shapeshift("token", "--key", key, "--subject", "ana", ...rights);

  const { db, inspections } = await launch(1, { url, token: "expired" });
  await inspections.create({ id: "a", title: "Made underground" });
  await until(db, () => db.status === "needs-auth");
  expect(db.pending).toHaveLength(1);

  db.setToken(await sign("--read", "south:*"));
  await db.synced();
  expect(Object.keys(db.details.denied)).toEqual([SPACE]);
  expect(db.rejected).toMatchObject([{ code: "forbidden", ops: [{ id: "a" }] }]);

  db.setToken(() => sign("--write", SPACE));
  await until(db, () => db.status === "synced");
  expect([db.rejected, db.pending]).toEqual([[], []]);
  expect([db.details.denied, inspections.get("a").title]).toEqual([{}, "Made underground"]);
});

test("a device holds its data and its queue at a different cluster, until its own is back", async () => {
  const [own, other, storage] = [await start(), await start(), memory()];
  const before = await launch(1, { url: own.url, storage });
  await before.inspections.create({ id: "a", title: "Synced" });
  await before.db.synced();
  before.db.disconnect();
  await before.inspections.update("a", { title: "Changed offline" });
  await before.inspections.create({ id: "b", title: "Made offline" });
  await expect(before.db.adoptCluster()).rejects.toMatchObject({ code: "invalid" });
  await before.db.close();

  const { db, inspections } = await launch(1, { url: other.url, storage });
  await until(db, () => db.status === "different-cluster" || db.status === "synced");
  expect([db.pending.length, inspections.list().length, db.rejected]).toEqual([2, 2, []]);
  expect(await other.log(SPACE)).toEqual([]);
  await db.close();

  await (await launch(1, { url: own.url, storage })).db.synced();
  const titles = [{ title: "Changed offline" }, { title: "Made offline" }];
  expect(await own.records(SPACE, 1)).toMatchObject(titles);
});

test("a lone node on an older disk takes no edit before it has checked the device's cursor", async () => {
  const [real, older, storage] = [scratchDir(), scratchDir(), memory()];
  const visit = async (dir: string, edit: (inspections: any) => Promise<unknown>) => {
    const node = await start("--dir", dir);
    const { db, inspections } = await launch(1, { url: node.url, storage });
    await edit(inspections).then(() => db.synced());
    await db.close().then(node.stop);
  };
  await visit(real, (inspections) => inspections.create({ id: "a", title: "In both" }));
  cpSync(real, older, { recursive: true });
  await visit(real, (inspections) => inspections.update("a", { notes: "Only on the real disk" }));

  // A colleague's edit takes the position that the device has already read.
  const { url } = await start("--dir", older);
  const colleague = await launch(1, { url });
  await colleague.db.synced();
  await colleague.inspections.update("a", { title: "Theirs" });
  await colleague.db.synced();

  // The app follows nothing at first, so the push is all that its first connection says of the space.
  const { db, inspections } = await launch(1, { url, storage, spaces: [], connect: false });
  const edit = await inspections.update("a", { title: "Ours" });
  db.connect();
  await edit.verdict;
  expect(db.details.restores).toBe(1);
  await db.follow(SPACE).then(() => db.synced());
  expect(db.conflicts).toMatchObject([{ lost: { value: "Theirs" }, won: { value: "Ours" } }]);
});

test("pending edits reach a cluster that the app adopts, whose records replace the old", async () => {
  const [former, restored] = [await start(), await start()];
  const storage = memory();
  const before = await launch(1, { url: former.url, storage });
  await before.inspections.create({ id: "a", title: "Not in the backup" });
  await before.db.synced();
  before.db.disconnect();
  await before.inspections.create({ id: "b", title: "Pending" });
  await before.db.close();

  const { db, inspections } = await launch(1, { url: restored.url, storage });
  await until(db, () => db.status === "different-cluster");
  await db.adoptCluster();
  await db.synced();
  expect(db.details.restores).toBe(1);
  expect(inspections.list()).toMatchObject([{ id: "b" }]);
  expect(await restored.log(SPACE)).toHaveLength(1);
});

test("a pending create of a record that the device had stays on show in a cluster that the app adopts", async () => {
  const [former, next] = [await start(), await start()];
  const [storage, held] = [memory(), "held:crew"];
  const [before, office] = [
    await launch(1, { url: former.url, storage }),
    await launch(1, { url: next.url }),
  ];
  for (const { db, inspections } of [before, office]) {
    await inspections.create({ id: "a", title: "First" });
    await db.space(held).inspections.create({ title: "Elsewhere" });
    await db.synced();
  }
  await office.inspections.create({ id: "b", title: "Only in the next" });
  await office.db.synced();
  before.db.disconnect();
  await before.db.space(held).inspections.create({ title: "Holds up the queue" });
  await before.inspections.create({ id: "a", title: "Again" });
  await before.db.close();
  const body = JSON.stringify({ quarantined: true });
  await fetch(`${next.url}/v1/admin/spaces/${held}/quarantine`, { method: "POST", body });

  const { db, inspections } = await launch(1, { url: next.url, storage });
  await until(db, () => db.status === "different-cluster");
  await db.adoptCluster();
  await new Promise((resolve) =>
    inspections.watchOne("b", (found: unknown) => found && resolve(found)),
  );
  expect([db.pending.length, inspections.get("a").title]).toEqual([2, "Again"]);
});

test("a device ahead of a backup is told, converges and keeps its pending edits", async () => {
  const [former, restored] = [await start(), await startCluster("--shards", "3")];
  onTestFinished(() => restored.stop());
  const [storage, dir] = [memory(), scratchDir()];
  const before = await launch(1, { url: former.url, storage });
  await before.inspections.create({ id: "a", title: "Backed up" });
  await before.db.synced();
  await shapeshift("backup", dir, "--url", former.url);
  await before.inspections.create({ id: "b", title: "Acknowledged too late" });
  await before.db.synced();
  before.db.disconnect();
  await before.inspections.update("a", { title: "Changed offline" });
  await before.inspections.create({ id: "c", title: "Pending" });
  await before.db.close();
  const copy = await backUp(storage);

  const { db, inspections } = await launch(1, { url: restored.url, storage });
  await until(db, () => db.status === "held"); // the cluster is still empty
  expect(db.details.restores).toBe(0);
  expect([db.pending.length, inspections.list().length]).toEqual([2, 3]);
  await shapeshift("restore", dir, "--url", restored.url);
  db.connect();
  await db.synced();
  expect(db.details.restores).toBe(1);
  await inspections.update("c", { title: "Finished" });
  await db.synced();

  // A copy of the device from before the restore repeats its edits, and undoes nothing.
  const twin = await launch(1, { url: restored.url, storage: copy });
  await twin.db.synced();
  const titles = ["Changed offline", "Acknowledged too late", "Finished"].map((title) => ({
    title,
  }));
  expect([inspections.list(), twin.inspections.list()]).toMatchObject([titles, titles]);
  expect([db.setAside, db.conflicts, await restored.records(SPACE, 1)]).toMatchObject([
    [],
    [],
    titles,
  ]);
});

test("an addition counts once if a restore loses the only write that it was made on top of", async () => {
  const file = join(scratchDir(), "006-counts.yaml");
  const counter = (name: string) => `{add: inspections.${name}, type: int, default: 0, merge: sum}`;
  writeFileSync(file, `{version: 6, steps: [${counter("bolts")}, ${counter("nuts")}]}`);
  const [former, restored] = [await start(), await startCluster()];
  onTestFinished(() => restored.stop());
  await former.migrate("publish", file);
  const [schema, dir] = [generate(6, MIGRATIONS, file), scratchDir()];
  const storages = [memory(), memory()];
  const open = ({ url }: { url: string }, i: number) =>
    launch(6, { url, schema, storage: storages[i] });

  let [ana, bo] = [await open(former, 0), await open(former, 1)];
  await bo.inspections.create({ id: "a", title: "Valve" });
  await bo.db.synced();
  await shapeshift("backup", dir, "--url", former.url);
  await bo.inspections.update("a", { bolts: 5, nuts: 5 });
  await bo.db.synced();
  await ana.db.synced();
  await ana.inspections.update("a", { nuts: 6 }); // which is lost too
  await ana.db.synced();
  ana.db.disconnect();
  await ana.inspections.update("a", { bolts: 6 });
  await Promise.all([ana.db.close(), bo.db.close()]);
  await shapeshift("restore", dir, "--url", restored.url);

  [ana, bo] = [await open(restored, 0), await open(restored, 1)];
  for (const { db } of [ana, bo]) {
    await db.synced();
    await db.resend();
    await db.synced();
  }
  expect(await restored.records(SPACE, 6)).toMatchObject([{ bolts: 6, nuts: 6 }]);
});

test("with --set-aside, each user's acknowledged edits that a backup lacks wait, and one call sends them", async () => {
  const [former, restored] = [await start(), await startCluster()];
  onTestFinished(() => restored.stop());
  const [storage, dir] = [memory(), scratchDir()];
  const before = await launch(1, { url: former.url, storage, user: "ana" });
  await before.inspections.create({ id: "a", title: "Backed up" });
  await before.db.synced();
  await shapeshift("backup", dir, "--url", former.url);
  await before.inspections.create({ id: "b", title: "First", photos: [{ url: "1.jpg" }] });
  await before.db.synced();
  await before.db.close();
  const later = await launch(5, { url: former.url, storage, user: "ana" });
  await later.inspections.update("b", { title: "Second" });
  await later.inspections.delete("a");
  await later.db.synced();
  const records = await former.records(SPACE, 5);
  await later.db.close();
  await shapeshift("restore", dir, "--set-aside", "--url", restored.url);

  const bo = await launch(5, { url: restored.url, storage, user: "bo" });
  await bo.db.synced();
  expect([bo.db.details.restores, bo.db.setAside]).toEqual([1, []]);
  await bo.db.close();

  const { db, inspections } = await launch(5, { url: restored.url, storage, user: "ana" });
  await db.synced();
  expect(inspections.list()).toMatchObject([{ title: "Backed up" }]);
  expect(db.setAside.map(({ ops }) => ops[0].op)).toEqual(["create", "update", "delete"]);
  for (const { verdict } of await db.resend()) expect(await verdict).toEqual({ status: "applied" });
  expect([db.setAside, await restored.records(SPACE, 5)]).toEqual([[], records]);
});

test("a copy of a device that holds an edit which a restore lost applies nothing twice", async () => {
  const [former, restored] = [await start(), await startCluster()];
  onTestFinished(() => restored.stop());
  const [storage, dir] = [memory(), scratchDir()];
  await shapeshift("backup", dir, "--url", former.url);
  await shapeshift("restore", dir, "--url", restored.url);
  const before = await launch(1, { url: former.url, storage });
  await before.db.synced();
  before.db.disconnect();
  await before.inspections.create({ id: "a", title: "Acknowledged too late" });
  await before.inspections.create({ id: "b", title: "Pending" });
  await before.db.close();
  const copy = await backUp(storage);
  const disk = await storage.open(); // as if the first had then been acknowledged, and dropped
  await disk.commit((await disk.load()).revision, [[QUEUE, numbered(1), undefined]]);
  await disk.close();

  const { db, inspections } = await launch(1, { url: restored.url, storage });
  await db.synced();
  await inspections.update("b", { title: "Finished" });
  await db.synced();

  const twin = await launch(1, { url: restored.url, storage: copy });
  await twin.db.synced();
  expect(twin.inspections.list()).toMatchObject([{ title: "Finished" }]);
  expect(twin.db.rejected).toMatchObject([{ code: "overtaken" }]);
  expect(await (await twin.db.rejected[0].retry()).verdict).toEqual({ status: "applied" });
  expect(await restored.log(SPACE)).toHaveLength(3);
});

test("every version agrees on a customer whose delete races with an old app's order", async () => {
  const dir = scratchDir();
  [
    "{create: orders, fields: {customer: string}}",
    "{extract: orders, key: customer, into: customers, reference: customer_id}",
    "{alter: orders.customer_id, on_delete: cascade}",
  ].forEach((step, i) =>
    writeFileSync(join(dir, `${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`),
  );
  const { url, stop } = await startCluster("--migrations", dir, "--watch=false");
  onTestFinished(stop);
  const open = async (version: number) => {
    const { db } = await launch(version, { schema: generate(version, dir), url });
    return { db, space: db.space(SPACE) };
  };
  const [v1, v2, v3] = [await open(1), await open(2), await open(3)];
  const settle = async () => {
    for (const { db } of [v1, v2, v3, v1, v2]) await db.synced();
  };
  const expectOrders = (...ids: string[]) => {
    for (const { db, space } of [v1, v2, v3]) {
      expect(space.orders.list().map(({ id }: { id: string }) => id)).toEqual(ids);
      expect([...db.rejected, ...db.conflicts]).toEqual([]);
    }
    for (const { space } of [v2, v3]) expect(space.customers.get("Wile")).toBeDefined();
  };
  await v1.space.orders.create({ id: "a", customer: "Wile" });
  await settle();

  // The order comes second, and brings the customer back.
  await v3.space.customers.delete("Wile");
  await settle();
  expect(v3.space.orders.list()).toEqual([]);
  await v1.space.orders.create({ id: "b", customer: "Wile" });
  await settle();
  expectOrders("a", "b");

  // The order comes first, and the delete is rejected.
  v2.db.disconnect();
  await v2.space.customers.delete("Wile");
  await v1.space.orders.create({ id: "c", customer: "Wile" });
  await v1.db.synced();
  v2.db.connect();
  await settle();
  expect(v2.db.rejected.map((edit) => edit.code)).toEqual(["record_in_use"]);
  await v2.db.rejected[0].dismiss();
  expectOrders("a", "b", "c");
});
