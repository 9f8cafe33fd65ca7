// The SDK against real nodes: everyday work, and faults on either side.

import { build } from "esbuild";
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import type { SocketClass } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { sqlite } from "../src/storage/sqlite.js";
import { decodeFrames } from "../src/wire/decode.js";
import { startCluster, type Cluster } from "./support/cluster.js";
import { backUp, launch, scratchDir, until } from "./support/device.js";
import { fernhollow, MIGRATIONS, ROOT } from "./support/schemas.js";

let cluster: Cluster;
beforeAll(async () => void (cluster = await startCluster("--migrations", MIGRATIONS)));
afterAll(() => cluster.stop());

/** The options for a new space. */
function crew() {
  const space = `north:${randomBytes(4).toString("hex")}`;
  return { space, online: { url: cluster.url, spaces: [space] } };
}

const loggedIds = async (space: string) => (await cluster.log(space)).map(({ ops }) => ops[0].id);

test("an edit made offline on version 1 reaches every version, and theirs reach it", async () => {
  const { space, online } = crew();
  const [old, current] = [await launch(1, online), await launch(5, online)];
  await old.inspections.create({ id: "a", title: "Valve", photos: [{ url: "1" }] });
  await old.db.synced();
  await current.db.synced();

  old.db.disconnect();
  await current.inspections.update("a", { inspectors: ["Ana", "Bo"], notes: "Theirs" });
  await current.photos.create({ inspection_id: "a", url: "unseen" });
  await current.db.synced();
  const edit = await old.inspections.update("a", (draft) => {
    Object.assign(draft, { address: "1 High St, Leeds, LS1", inspector: "Cy", notes: "Ours" });
    draft.photos = [{ url: "0" }, ...draft.photos];
  });
  expect(old.db.status).toBe("offline");
  old.db.connect();
  expect(await edit.verdict).toEqual({ status: "applied" });
  await Promise.all([old.db.synced(), current.db.synced()]);

  const translated = { site: { city: "Leeds" }, inspectors: ["Cy", "Bo"] };
  expect(current.inspections.get("a")).toMatchObject(translated);
  expect(old.inspections.get("a").photos).toMatchObject([
    { url: "0" },
    { url: "1" },
    { url: "unseen" },
  ]);
  expect(current.db.conflicts).toContainEqual(
    expect.objectContaining({ outcome: "lost", fields: ["inspectors", "notes"] }),
  );
  for (const version of [1, 2, 3, 4, 5]) {
    const fresh = await launch(version, online);
    await fresh.db.synced();
    expect(fresh.db.status).toBe("synced");
    expect(fresh.inspections.list()).toEqual(await cluster.records(space, version));
  }
});

test("rejected edits stay on the device, and hold up none behind them", async () => {
  const { online } = crew();
  const [late, other] = [await launch(1, online), await launch(5, online)];
  await late.inspections.create({ id: "a", title: "Valve" });
  await late.db.synced();
  late.db.disconnect();
  await other.db.synced();
  await (
    await other.inspections.delete("a")
  ).verdict;

  await late.inspections.update("a", { notes: "Too late" });
  const large = late.inspections.create({ id: "b", title: "é".repeat(1 << 19) });
  await expect(large).rejects.toMatchObject({ code: "too_large" });
  await late.inspections.delete("never was");
  await late.inspections.create({ id: "c", title: "Behind them" });
  late.db.connect();
  await late.db.synced();
  const codes = late.db.rejected.map(({ code }) => code);
  expect(codes).toEqual(["record_missing"]);
  expect(late.inspections.list()).toMatchObject([{ id: "c" }]);

  expect(await (await late.db.conflicts[0].keep("lost")).verdict).toEqual({ status: "applied" });
  await other.db.synced();
  expect(other.inspections.get("a").notes).toBe("Too late");
});

test.each(["deleted", "missing"])("an insertion outlives a neighbour that is %s", async (fate) => {
  const { space, online } = crew();
  const storage = memory();
  const old = await launch(4, { ...online, storage });
  await old.inspections.create({ id: "a", title: "Valve" });
  await old.db.synced();
  old.db.disconnect();
  // Version 4 sees photos as a collection, so it places neither. The first will be rejected.
  await old.db.transact(space, ({ inspections, photos }) => {
    photos.create({ id: "first", inspection_id: "a" });
    if (fate === "missing") inspections.delete("never was");
  });
  await old.photos.create({ id: "last", inspection_id: "a" });
  await old.db.close();
  if (fate === "deleted") {
    const other = await launch(4, online);
    await other.photos.create({ id: "first", inspection_id: "a" });
    await other.photos.delete("first");
    await other.db.synced();
  }

  const { db, inspections } = await launch(3, { ...online, storage, connect: false });
  const edit = await inspections.update("a", (draft) => {
    draft.photos.splice(1, 0, { id: "middle" });
  });
  db.connect();
  expect(await edit.verdict).toEqual({ status: "applied" });
  await db.synced();
  expect(db.rejected).toHaveLength(Number(fate === "missing")); // the create
  expect(inspections.get("a").photos).toMatchObject([{ id: "middle" }, { id: "last" }]);
  expect(inspections.list()).toEqual(await cluster.records(space, 3));
});

test("a lost acknowledgement does not apply a write twice", async () => {
  const { space, online } = crew();
  let losses = 0;
  class Lossy extends WebSocket {
    override emit(event: string, ...args: unknown[]): boolean {
      const frames =
        event === "message" ? decodeFrames(new Uint8Array(args[0] as ArrayBuffer)) : [];
      if (losses === 3 || !frames.some(({ kind }) => kind === "verdicts")) {
        return super.emit(event, ...args);
      }
      losses++;
      this.terminate();
      return false;
    }
  }
  // It follows nothing, so that the feed cannot bring the verdict instead.
  const { db } = await launch(1, {
    url: online.url,
    spaces: [],
    WebSocket: Lossy as unknown as SocketClass,
  });
  const edit = await db.space(space).inspections.create({ id: "a", title: "Once" });
  expect(await edit.verdict).toEqual({ status: "applied" });
  expect([losses, await loggedIds(space)]).toEqual([3, ["a"]]);
});

test("a device restored from an older backup repeats nothing and loses nothing", async () => {
  const { space, online } = crew();
  const storage = memory();
  const original = await launch(1, { ...online, storage, connect: false });
  await original.inspections.create({ id: "a", title: "In the backup" });
  const backup = await backUp(storage);
  await original.inspections.update("a", { title: "After the backup" });
  original.db.connect();
  await original.db.synced();

  const restored = await launch(1, { ...online, storage: backup });
  await restored.inspections.create({ id: "b", title: "After the restore" });
  await restored.db.synced();
  expect(await loggedIds(space)).toEqual(["a", "a", "b"]);
  expect(restored.inspections.get("a").title).toBe("After the backup");
});

/** Returns a script for `node`. To compile the SDK at each of its starts took most of the test's time. */
async function builtWriter(): Promise<string> {
  const outfile = join(scratchDir(), "writer.mjs");
  const entryPoints = [join(import.meta.dirname, "support/writer.ts")];
  const external = ["better-sqlite3", "ws", "../upgrade/index.js"];
  await build({ entryPoints, outfile, external, bundle: true, format: "esm", platform: "node" });
  symlinkSync(join(ROOT, "js/node_modules"), join(outfile, "../node_modules"));
  return outfile;
}

test("a process that is killed while it writes and syncs loses no edit", async () => {
  const { space, online } = crew();
  const [file, schema] = ["device.db", "schema.json"].map((name) => join(scratchDir(), name));
  writeFileSync(schema, JSON.stringify(fernhollow(1)));
  const script = await builtWriter();
  const saved: string[] = [];
  for (const killAfter of [1, 40, 150]) {
    const args = [script, cluster.url, schema, file, space, `${killAfter}`];
    const child = spawn(process.execPath, args, { stdio: ["ignore", "pipe", "inherit"] });
    const exited = once(child, "exit");
    let count = 0;
    for await (const id of createInterface(child.stdout)) {
      saved.push(id);
      if (++count === killAfter) child.kill("SIGKILL");
    }
    expect((await exited)[1]).toBe("SIGKILL");
  }
  const { db, inspections } = await launch(5, { ...online, storage: sqlite(file) });
  expect(saved.filter((id) => !inspections.get(id))).toEqual([]);
  await db.synced();
  const logged = await loggedIds(space);
  expect(logged.filter((id) => saved.includes(id))).toEqual(saved);
  expect(new Set(logged).size).toBe(logged.length);
});

test("a backlog of several pushes goes up, and comes down in several pages", async () => {
  const { space, online } = crew();
  const writer = await launch(1, { ...online, connect: false });
  const create = (i: number) =>
    writer.inspections.create({ title: `${i}`, notes: "x".repeat(500) });
  await Promise.all(Array.from({ length: 3000 }, (_, i) => create(i)));
  writer.db.connect();
  await writer.db.synced();

  const reader = await launch(3, { url: online.url, spaces: [] });
  const progress = until(reader.db, () => reader.db.details.progress);
  await reader.db.follow(space);
  await Promise.all([progress, reader.db.synced()]);
  expect(reader.db.space(space).inspections.list()).toEqual(await cluster.records(space, 3));
  expect(writer.inspections.list()).toHaveLength(3000);
});

test("devices that write through the death of a node lose nothing and agree", async () => {
  const three = await startCluster("--nodes", "3", "--migrations", MIGRATIONS);
  onTestFinished(() => three.stop());
  const { space } = crew();
  const versions = [1, 2, 3, 4, 5, 1];
  const devices = await Promise.all(
    versions.map((v) => launch(v, { url: three.urls, spaces: [space] })),
  );
  await (
    await devices[0].inspections.create({ id: "shared", title: "Valve" })
  ).verdict;

  const edits = 100;
  await Promise.all(
    devices.map(async ({ db, inspections }, d) => {
      await db.synced();
      for (let n = 0; n < edits; n++) {
        await inspections.update("shared", { notes: `${d}-${n}` });
        const { verdict } = await inspections.create({ id: `${d}-${n}`, title: "Valve" });
        if (d === 0 && n === edits / 2) three.kill(0);
        if (n % 5 === 0) expect(await verdict).toEqual({ status: "applied" });
      }
      await db.synced();
    }),
  );
  const logged = (await three.log(space, three.urls[1])).map(({ ops }) => ops[0].id);
  expect(logged).toHaveLength(1 + 2 * edits * devices.length);
  for (const [d, { db, inspections }] of devices.entries()) {
    const own = Array.from({ length: edits }, (_, n) => `${d}-${n}`);
    expect(logged.filter((id) => id.startsWith(`${d}-`))).toEqual(own);
    await db.synced();
    expect(inspections.list()).toEqual(await three.records(space, versions[d], three.urls[1]));
  }
});
