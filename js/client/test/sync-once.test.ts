// Syncing in a background task, against a real node.

import { randomBytes } from "node:crypto";
import { afterAll, beforeAll, expect, test } from "vitest";
import type { SocketClass } from "../src/index.js";
import { NodeSocket } from "../src/node-socket.js";
import { memory } from "../src/storage/memory.js";
import { startCluster, type Cluster } from "./support/cluster.js";
import { launch, until } from "./support/device.js";
import { through } from "./support/link.js";
import { noise } from "./support/noise.js";
import { MIGRATIONS } from "./support/schemas.js";

let cluster: Cluster;
beforeAll(async () => void (cluster = await startCluster("--migrations", MIGRATIONS)));
afterAll(() => cluster.stop());

const UNHURRIED = { timeoutMs: Infinity };
const DONE = { done: true, edits: 0, received: true, uploads: 0, status: "synced" };

const asleep = () => ({
  url: cluster.url,
  spaces: [`north:${randomBytes(4).toString("hex")}`],
  connect: false,
});

async function takePhoto({ db, inspections }: Awaited<ReturnType<typeof launch>>, size = 1000) {
  const bytes = randomBytes(size);
  const ref = await db.files.add(bytes, { type: "image/jpeg" });
  return { bytes, ref, edit: await inspections.create({ title: "Photo", notes: ref }) };
}

async function fill(spaces: string[], records: number) {
  const office = await launch(5, { url: cluster.url, spaces });
  const create = (i: number) => office.inspections.create({ title: "Job", notes: noise(2000, i) });
  await Promise.all(Array.from({ length: records }, (_, i) => create(i)));
  await office.db.synced();
  return office;
}

/** A socket that never opens. */
const Dead = class {
  addEventListener() {}
  close() {}
} as unknown as SocketClass;

test("edits go first, then the download, then photos, and then the device disconnects", async () => {
  const { spaces } = asleep();
  await fill(spaces, 400);
  const { url } = await through("{kbit: 4000, round_trip: 20ms}", cluster.urls);
  const order: unknown[] = [];
  /** It acknowledges nothing until the verdict has come, so that a slow commit cannot let the download win. */
  class Watched extends NodeSocket {
    private heard = false;
    override send(data: Uint8Array) {
      if (this.heard) void edit.verdict.then(() => super.send(data));
      else super.send(data);
    }
    constructor(address: string) {
      super(address);
      this.once("message", () => (this.heard = true));
      if (address.endsWith("files")) order.push(["upload", tablet.inspections.count()]);
    }
  }
  const tablet = await launch(5, { url, spaces, connect: false, WebSocket: Watched as never });
  const { edit } = await takePhoto(tablet);
  void edit.verdict.then(() => order.push(["verdict", tablet.inspections.count() < 401]));
  expect(await tablet.db.syncOnce(UNHURRIED)).toEqual(DONE);
  expect(order.slice(0, 2)).toEqual([
    ["verdict", true],
    ["upload", 401],
  ]);
  expect(tablet.db.status).toBe("offline");
});

test("tasks that are each too short add up, across launches", async () => {
  const [{ spaces }, storage] = [asleep(), memory()];
  const office = await fill(spaces, 400);
  // No task can carry more than 250 KB.
  const { url } = await through("{kbit: 2000, round_trip: 20ms}", cluster.urls);
  const wake = () => launch(5, { url, spaces, storage, connect: false });
  let tablet = await wake();
  const { bytes, ref } = await takePhoto(tablet, 700_000);
  const results = [];
  do {
    await tablet.db.close();
    tablet = await wake();
    results.push(await tablet.db.syncOnce({ timeoutMs: 1000 }));
  } while (!results.at(-1)!.done);
  for (const received of [false, true])
    expect(results).toContainEqual(expect.objectContaining({ edits: 0, received, uploads: 1 }));
  expect(tablet.inspections.list()).toEqual(await cluster.records(spaces[0], 5));
  expect(bytes.equals(await office.db.files.bytes(ref))).toBe(true);
});

test("with no network it stops at its deadline, and says what is left", async () => {
  const tablet = await launch(5, { ...asleep(), WebSocket: Dead });
  await takePhoto(tablet);
  const left = { done: false, edits: 1, received: false, uploads: 1, status: "connecting" };
  expect(await tablet.db.syncOnce({ timeoutMs: 20 })).toEqual(left);
  expect(tablet.db.status).toBe("offline");
});

test("it does not wait out a refusal, and the next call is not put off by that", async () => {
  let token: () => string = () => {
    throw new Error("sign in again");
  };
  const { db, inspections } = await launch(5, { ...asleep(), connect: true, token: () => token() });
  await inspections.create({ title: "Valve" });
  const refused = { done: false, edits: 1, status: "needs-auth", reason: "sign in again" };
  expect(await db.syncOnce(UNHURRIED)).toMatchObject(refused);
  token = () => "";
  expect(await db.syncOnce(UNHURRIED)).toEqual(DONE);
});

test("a call that ends leaves the connection to another call, or to an app that has connected meanwhile", async () => {
  const { db, inspections } = await launch(5, asleep());
  const [, longer] = await Promise.all([db.syncOnce({ timeoutMs: 0 }), db.syncOnce(UNHURRIED)]);
  expect([longer, db.status]).toEqual([DONE, "offline"]);

  const call = db.syncOnce(UNHURRIED);
  db.connect();
  db.reconnect();
  expect(await call).toEqual(DONE);
  await inspections.create({ title: "Valve" });
  await until(db, () => db.pending.length === 0);
});

test("disconnecting ends it early, and closing or a bad timeout rejects it", async () => {
  const { db } = await launch(5, { ...asleep(), WebSocket: Dead });
  for (const options of [undefined, {}, { timeoutMs: -1 }, { timeoutMs: NaN }, { timeoutMs: null }])
    await expect(db.syncOnce(options as never)).rejects.toMatchObject({ code: "invalid" });
  const ended = db.syncOnce(UNHURRIED);
  db.disconnect();
  expect(await ended).toMatchObject({ done: false, status: "offline" });
  const closed = expect(db.syncOnce(UNHURRIED)).rejects.toMatchObject({ code: "closed" });
  await Promise.all([closed, db.close()]);
});
