// Networks that block WebSockets. `make test-surroundings` runs this through nginx.

import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { socketsFor } from "../src/sync/fallback.js";
import { SocketEvents } from "../src/sync/socket-events.js";
import { Window } from "../src/sync/window.js";
import { shapeshift, startCluster, type Cluster } from "./support/cluster.js";
import { launch, scratchDir, SPACE, until } from "./support/device.js";
import { through } from "./support/link.js";
import { noise } from "./support/noise.js";
import { blockingProxy, mockProxy } from "./support/proxy.js";
import { MIGRATIONS } from "./support/schemas.js";

async function start(...flags: string[]) {
  const cluster = await startCluster("--migrations", MIGRATIONS, ...flags);
  onTestFinished(() => cluster.stop());
  return cluster;
}

async function connectionsAt(url: string): Promise<number> {
  const metrics = await (await fetch(`${url}/metrics`)).text();
  return Number(/^shapeshift_polling_connections (\d+)/m.exec(metrics)![1]);
}

/** Takes a backlog, a large edit and a photo from one device to another. */
async function expectDelivery(cluster: Cluster, url: string) {
  const writer = await launch(1, { url, connect: false });
  const photo = randomBytes(700_000);
  const ref = await writer.db.files.add(photo, { type: "image/jpeg" });
  const notes = [ref, noise(900_000), ...Array.from({ length: 300 }, (_, i) => noise(300, i))];
  await Promise.all(notes.map((notes) => writer.inspections.create({ title: "Valve", notes })));
  writer.db.connect();
  await writer.db.synced();
  await writer.db.files.uploaded();

  const reader = await launch(5, { url });
  await reader.db.synced();
  expect(reader.inspections.list()).toEqual(await cluster.records(SPACE, 5));
  expect(await cluster.log(SPACE)).toHaveLength(notes.length);
  expect(photo.equals(await reader.db.files.bytes(ref))).toBe(true);
  return [writer, reader];
}

test("edits, downloads and photos cross a load balancer that refuses upgrades", async () => {
  const cluster = await start("--nodes", "3");
  const [writer, reader] = await expectDelivery(cluster, await blockingProxy(cluster.urls));
  await writer.inspections.create({ id: "live", title: "Pump" });
  await vi.waitUntil(() => reader.inspections.get("live"), { timeout: 60_000 });

  await Promise.all([writer.db.close(), reader.db.close()]);
  for (const url of cluster.urls)
    await expect.poll(() => connectionsAt(url), { timeout: 90_000 }).toBe(0);
});

test.each(["never answers", "allows and then ignores"] as const)(
  "they cross a proxy that %s upgrades",
  async (upgrades) => {
    const cluster = await start();
    await expectDelivery(cluster, await mockProxy(cluster.urls, { upgrades }));
  },
);

test("a request whose answer is lost is repeated, and nothing arrives twice", async () => {
  const cluster = await start("--nodes", "3");
  let answers = 0;
  const losesAnswer = () => ++answers % 5 === 0;
  await expectDelivery(cluster, await mockProxy(cluster.urls, { losesAnswer }));
});

test("they cross a link that keeps dropping", async () => {
  const cluster = await start();
  const link = "{kbit: 20000, round_trip: 10ms, up: 300ms, down: 20ms, regular: true}";
  const { url } = await through(link, [await blockingProxy(cluster.urls)]);
  await expectDelivery(cluster, url);
});

test("a device carries on when the node that has its connection is killed", async () => {
  const cluster = await start("--nodes", "3");
  const { db, inspections } = await launch(5, { url: await blockingProxy(cluster.urls) });
  await db.synced();
  const holder = (await Promise.all(cluster.urls.map(connectionsAt))).indexOf(1);
  for (let i = 0; i < 40; i++) {
    if (i === 20) cluster.kill(holder);
    await inspections.create({ title: `${i}` });
  }
  await db.synced();
  expect(await cluster.log(SPACE, cluster.urls[(holder + 1) % 3])).toHaveLength(40);
});

test("a device is told that its token is wrong, and syncs with a good one", async () => {
  const key = join(scratchDir(), "signing.key");
  await shapeshift("token", "keygen", key);
  const url = await blockingProxy((await start("--auth-key", key)).urls);
  const token = await shapeshift("token", "--key", key, "--subject", "ana", "--write", SPACE);
  const { db, inspections } = await launch(5, { url, token: `${token}x` });
  await until(db, () => db.status === "needs-auth");
  db.setToken(token);
  const edit = await inspections.create({ title: "Valve" });
  expect(await edit.verdict).toEqual({ status: "applied" });
});

/** Sockets and requests that go nowhere. A request to open is answered with this type, and no other is answered. */
function standIns(type = "application/octet-stream") {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout"] });
  onTestFinished(() => void vi.useRealTimers());
  const [sockets, requests] = [[] as WebSocket[], [] as string[]];
  class WebSocket extends SocketEvents {
    readonly number = sockets.push(this);
    say = (event: string) => (this.emit(event), vi.advanceTimersByTimeAsync(0));
    send() {}
    close() {}
  }
  const fetch = async (_: string, { body }: RequestInit) => {
    requests.push(
      Buffer.from(body as Uint8Array)
        .toString()
        .trim(),
    );
    if (requests.at(-1) !== "open") await new Promise(() => {});
    return new Response("name", { headers: { "Content-Type": type } });
  };
  const Socket = socketsFor({ WebSocket, fetch });
  const dial = () => {
    const [socket, events] = [new Socket("ws://127.0.0.1/v1/sync"), [] as string[]];
    for (const event of ["open", "close"] as const)
      socket.addEventListener(event, () => events.push(event));
    return events;
  };
  return { sockets, requests, dial };
}

test("a device goes back to a WebSocket once one works, and one failure does not put it off", async () => {
  const { sockets, requests, dial } = standIns();
  const events = dial();
  await sockets[0].say("error");
  await vi.advanceTimersByTimeAsync(60_000);
  await sockets[1].say("error");
  expect(events).toEqual(["open"]);
  await vi.advanceTimersByTimeAsync(60_000);
  await sockets[2].say("open");
  expect(events).toEqual(["open"]);
  await sockets[2].say("message");
  expect(events).toEqual(["open", "close"]);

  const next = dial();
  await sockets[3].say("error");
  expect([next, requests]).toEqual([["close"], ["open", "receive name 0", "close name 0"]]);
});

test("a captive portal's page opens no connection", async () => {
  const { sockets, requests, dial } = standIns("text/html");
  const events = dial();
  await sockets[0].say("error");
  expect([events, requests]).toEqual([["close"], ["open"]]);
});

test.each([true, false])(
  "waiting for the next request shrinks no batched window: %s",
  (batched) => {
    const window = Object.assign(new Window(), { batched });
    const first = window.size;
    while (window.open) window.seal(window.part, 0, false);
    // As for files, the delay is the whole round trip. All but the first part miss a request each way.
    for (let took = 300; window.pings > 0; took = 900) window.pong(took, took);
    expect(window.size > first).toBe(batched);
  },
);

test("a batched window recovers when requests become slower and stay so", () => {
  const window = Object.assign(new Window(), { batched: true });
  const [first, sentAt] = [window.size, [] as number[]];
  for (let now = 0, pongs = 0; pongs < 200; pongs++) {
    while (window.open) if (window.seal(window.part, now, true)) sentAt.push(now);
    now = sentAt.shift()! + (pongs === 0 ? 10 : 500);
    window.pong(now, now);
  }
  expect(window.size).toBeGreaterThan(first);
});

test("a request that fails costs a device only one more WebSocket that brings nothing", async () => {
  const dialled: string[] = [];
  class WebSocket extends SocketEvents {
    readonly number = dialled.push("socket");
    send() {}
    close() {}
  }
  const fetch = async () => (dialled.push("requests"), new Response("", { status: 502 }));
  const Socket = socketsFor({ WebSocket, fetch });
  const dial = () => new Socket("ws://127.0.0.1/v1/sync");
  // The third connection is slow to open, so a second attempt races it.
  for (const attempts of [1, 1, 2, 1, 1]) {
    const sockets = Array.from({ length: attempts }, dial);
    if (dialled.at(-1) === "socket") sockets[0].send(new Uint8Array(1));
    for (const socket of sockets) socket.close();
  }
  expect(dialled.join(" ")).toBe("socket socket requests requests socket requests");
});
