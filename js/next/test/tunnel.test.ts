// The SDK against real nodes, through the lab's link.

import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { createServer } from "node:tls";
import { expect, onTestFinished, test, vi } from "vitest";
import type { Database, SocketClass, Transfer } from "../src/index.js";
import { NodeSocket } from "../src/node-socket.js";
import { shapeshift, startCluster } from "./support/cluster.js";
import { launch, scratchDir, SPACE } from "./support/device.js";
import { through } from "./support/link.js";
import { noise } from "./support/noise.js";
import { MIGRATIONS } from "./support/schemas.js";

async function start(...flags: string[]) {
  const cluster = await startCluster("--migrations", MIGRATIONS, ...flags);
  onTestFinished(() => cluster.stop());
  return cluster;
}

function watch(db: Database, way: "sending" | "receiving"): Transfer[] {
  const seen: Transfer[] = [];
  db.subscribe(() => db.details[way] && seen.push(db.details[way]));
  return seen;
}

/** No connection can carry more than 250 KB. */
const FLAPPING = "{kbit: 2000, round_trip: 20ms, up: 1s, down: 50ms, regular: true}";

test("a backlog, an edit of 1 MiB, the catalog and a download cross a link that keeps dropping", async () => {
  const cluster = await start("--nodes", "3");
  const [up, down] = [await through(FLAPPING, cluster.urls), await through(FLAPPING, cluster.urls)];
  const large = join(scratchDir(), "006-large.yaml");
  const step = `{add: inspections.terms, type: string, default: "${noise(400_000)}"}`;
  writeFileSync(large, `version: 6\nsteps:\n  - ${step}\n`);
  await cluster.migrate("publish", large);

  const writer = await launch(1, { url: up.url, connect: false });
  const notes = (i: number) => noise(i === 300 ? 1_040_000 : 300, i);
  const made = Array.from({ length: 600 }, (_, i) => ({ title: `${i}`, notes: notes(i) }));
  await Promise.all(made.map((fields) => writer.inspections.create(fields)));
  const sending = watch(writer.db, "sending");
  writer.db.connect();
  await writer.db.synced();
  const reader = await launch(5, { url: down.url });
  const receiving = watch(reader.db, "receiving");
  await reader.db.synced();

  expect(reader.inspections.list()).toEqual(await cluster.records(SPACE, 5));
  expect(writer.inspections.list()).toEqual(await cluster.records(SPACE, 1));
  expect(await cluster.log(SPACE)).toHaveLength(made.length);
  for (const link of [up, down]) expect((await link.traffic()).connections).toBeGreaterThan(3);
  for (const seen of [sending, receiving]) {
    expect(new Set(seen.map(({ bytes }) => bytes.done)).size).toBeGreaterThan(5);
    expect(
      seen.every(({ bytes, edits }) => bytes.done <= bytes.total && edits.done <= edits.total),
    ).toBe(true);
  }
  expect(sending.at(-1)!.edits.total).toBe(made.length);
  expect([writer.db.details.sending, reader.db.details.receiving]).toEqual([undefined, undefined]);
}, 300_000);

test("a device syncs though no connection that has carried its token is ever answered", async () => {
  /** It carries 1,200 bytes up and 300 down, and ends once it has heard nothing more for a moment. */
  class Brief extends NodeSocket {
    private up = 1200;
    private down = 300;
    private ending?: NodeJS.Timeout;
    override send(data: Uint8Array) {
      if (Buffer.from(data).includes(token)) this.down = 0;
      if ((this.up -= data.length) >= 0) super.send(data);
    }
    override emit(event: string, ...args: ArrayBuffer[]) {
      if (event !== "message") return super.emit(event, ...args);
      clearTimeout(this.ending);
      this.ending = setTimeout(() => this.close(), 40);
      return (this.down -= args[0].byteLength) >= 0 && super.emit(event, ...args);
    }
  }
  const key = join(scratchDir(), "key");
  await shapeshift("token", "keygen", key);
  const cluster = await start("--nodes", "3", "--auth-key", key);
  const write = `north:*,${"x".repeat(100)},${"y".repeat(100)}`;
  const token = await shapeshift("token", "--key", key, "--subject", "ana", "--write", write);
  const office = await launch(1, { url: cluster.url, token });
  await office.inspections.create({ title: noise(1000) });
  await office.db.synced();

  const { url } = await through("{}", cluster.urls);
  const WebSocket = Brief as unknown as SocketClass;
  const { db, inspections } = await launch(1, { url, token, WebSocket, connect: false });
  for (let i = 0; i < 10; i++) await inspections.create({ title: noise(300, i) });
  db.connect();
  await db.synced();
  await office.db.synced();
  expect(inspections.list()).toHaveLength(11);
  expect(inspections.list()).toEqual(office.inspections.list());
}, 300_000);

test("a backlog crosses the link compressed, and does not come back", async () => {
  const cluster = await start();
  const { url, traffic } = await through("{}", cluster.urls);
  const { db, inspections } = await launch(1, { url });
  await db.synced();
  db.disconnect();
  const [count, notes] = [500, "The valve is stiff. ".repeat(10)];
  await Promise.all(
    Array.from({ length: count }, (_, i) => inspections.create({ title: noise(40, i), notes })),
  );
  const before = await traffic();
  db.connect();
  await db.synced();
  const { sent, received } = await traffic();

  expect(inspections.list()).toEqual(await cluster.records(SPACE, 1));
  expect(sent - before.sent).toBeLessThan((count * notes.length) / 3);
  expect(received - before.received).toBeLessThan((sent - before.sent) / 10);
});

test("a small backlog is synced by what the device sends before it has heard anything", async () => {
  /** With one round trip each for TCP and the WebSocket, that makes three. */
  class OneFlight extends NodeSocket {
    private heard = false;
    constructor(url: string) {
      super(url);
      this.once("message", () => (this.heard = true));
    }
    override send(data: Uint8Array) {
      if (!this.heard) super.send(data);
    }
  }
  const { url, log } = await start();
  const WebSocket = OneFlight as unknown as SocketClass;
  const { db, inspections } = await launch(1, { url, WebSocket, connect: false });
  for (let i = 0; i < 20; i++) await inspections.create({ title: `Valve ${i}` });
  const statuses = new Set<string>();
  db.connect();
  db.subscribe(() => statuses.add(db.status));
  await db.synced();
  expect(statuses).not.toContain("offline");
  expect(await log(SPACE)).toHaveLength(20);
});

test("in Node, a connection resumes the TLS session of the one before", async () => {
  const dir = scratchDir();
  await shapeshift("cluster", "certs", "127.0.0.1", "--dir", dir);
  const [cert, key] = ["crt", "key"].map((kind) => readFileSync(join(dir, `127.0.0.1.${kind}`)));
  const resumed: boolean[] = [];
  const server = createServer({ cert, key }, (socket) => {
    resumed.push(socket.isSessionReused());
    socket.on("error", () => {}).once("data", () => socket.end());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  vi.stubEnv("NODE_TLS_REJECT_UNAUTHORIZED", "0");
  onTestFinished(() => void (server.close(), vi.unstubAllEnvs()));
  await launch(1, { url: `https://127.0.0.1:${(server.address() as AddressInfo).port}` });
  while (!resumed.includes(true)) await once(server, "secureConnection");
});
