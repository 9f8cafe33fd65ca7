// How a device finds a live node, and spares a busy one.

import { expect, test, vi } from "vitest";
import { memory } from "../src/storage/memory.js";
import { BRIEF_BYTES } from "../src/sync/brevity.js";
import { Route } from "../src/sync/route.js";
import { LOST, SILENT } from "../src/sync/socket.js";
import { launch } from "./support/device.js";
import { close, pass, scripted } from "./support/script.js";

const url = [..."abcdef"].map((name) => `http://${name}.example`);

test("each silent node costs half a second, even at a launch", async () => {
  const server = scripted();
  await launch(1, { ...server.options, url });
  await pass(2500);
  const { lines } = server;
  expect(lines.map((line) => line.openedAt - lines[0].openedAt)).toEqual(
    url.map((_, i) => 500 * i),
  );
  expect(new Set(lines.map((line) => line.url)).size).toBe(url.length);
});

test("a link that has not carried several attempts at once is given time for one", async () => {
  const server = scripted();
  await launch(1, { ...server.options, url });
  await pass(500);
  for (const line of server.lines.slice(0, 2)) await line.emit("close");
  await pass(1499);
  expect(server.lines).toHaveLength(3);
});

test("a device that is moved to a silent node goes on to its own", async () => {
  const server = scripted();
  await launch(1, { ...server.options, url: url[0], home: "north:crew" });
  await (await server.accept()).say(close("moved", { url: url[1] }));
  await pass(500);
  expect(hostsOf(server.lines)).toBe("aba");
});

test("a device leaves a silent zone for the node that answered", async () => {
  const server = scripted();
  await launch(1, { ...server.options, url });
  const line = await server.accept();
  await line.say({ kind: "denied", space: "n:other", reason: "x".repeat(BRIEF_BYTES) });
  await pass(2000);
  const third = server.lines[3];
  await third.emit("open");
  await pass(750);
  expect([line.closed, third.closed, server.lines.length]).toEqual([true, false, 4]);
  expect(third.sent("hello")).toHaveLength(1);
});

const hostsOf = (lines: { url: string }[]) => lines.map(({ url }) => new URL(url).host[0]).join("");

test("a device that loses its node goes to the spare, if that is one of the app's own", () => {
  for (let i = 0; i < 20; i++) {
    const route = new Route(url);
    const spare = route.urls[3];
    route.noteSpare(spare + "/");
    route.noteSpare("http://stranger.example");
    expect(route.candidates[1]).toBe(spare);
    route.next({ cause: LOST, reason: "" }, true);
    expect(route.url).toBe(spare);
  }
});

test("the spare outlasts an outage and a launch, behind the node that the device was sent to", async () => {
  const server = scripted();
  const options = { ...server.options, url, home: "north:crew", storage: memory() };
  const { db } = await launch(1, options);
  await (await server.accept()).say(close("moved", { url: url[1] }));
  const line = await server.accept();
  await line.welcome();
  await line.say({ kind: "pace", quiet: 0, spread: 0, spare: url[4] });
  await db.close();
  await launch(1, options);
  for (let i = 2; i < 11; i++) {
    while (!server.lines[i]) await pass(10);
    await server.lines[i].emit("close");
  }
  expect(hostsOf(server.lines.slice(2))).toMatch(/^be.be.be./);
});

test("an idle device in a crowd does not test its link", async () => {
  const server = scripted();
  await launch(1, { ...server.options, url });
  const line = await server.accept();
  await line.welcome();
  await line.say({ kind: "pace", quiet: 0, spread: 8000 });
  await line.level(0);
  vi.spyOn(Math, "random").mockReturnValueOnce(0.5);
  while (!line.closed) await pass(500);
  expect(server.lines).toHaveLength(1);
});

test("devices seldom try only the nodes of one zone, although the app lists them zone by zone", () => {
  const urls = Array.from({ length: 30 }, (_, i) => `http://${"abc"[Math.floor(i / 10)]}${i}`);
  const routes = Array.from({ length: 2000 }, () => new Route(urls));
  const stuck = routes.filter((route) => route.candidates.every((url) => url.includes("//a")));
  expect(stuck.length).toBeLessThan(40); // one is expected
});

test("a race that has failed is followed by one among other nodes", () => {
  const route = new Route(Array.from({ length: 30 }, (_, i) => `http://${i}.example`));
  const tried = route.candidates;
  route.failedRace();
  route.next({ cause: SILENT, reason: "" }, false);
  expect(route.candidates.filter((url) => tried.includes(url)).length).toBeLessThan(2);
});

test("a device whose token is refused shows the next to another node", () => {
  const route = new Route(url);
  const first = route.url;
  route.next({ cause: "needs_auth", reason: "it has expired" }, false);
  expect(route.url).not.toBe(first);
});

test("a device is quiet for as long as a busy node asks", async () => {
  const server = scripted();
  await launch(1, { ...server.options, url });
  const line = await server.accept();
  await line.welcome();
  await line.say({ kind: "pace", quiet: 4000, spread: 0 });
  const pings = line.sent("ping").length;
  await pass(3500);
  expect([line.sent("ping").length - pings, server.lines.length]).toEqual([0, 1]);
  await pass(4500);
  expect([line.sent("ping").length - pings, server.lines.length]).toEqual([1, 2]);
});

test.each([
  ["no work", 4000],
  ["unfinished work", 0],
  ["new work", 0],
])("a device with %s stays away for %i ms of a crowd's spread", async (work, awayMs) => {
  const server = scripted();
  const { inspections } = await launch(1, server.options);
  const line = await server.accept();
  await line.welcome();
  await line.say({ kind: "pace", quiet: 0, spread: 8000 });
  if (work !== "unfinished work") await line.level(0);
  vi.spyOn(Math, "random").mockReturnValueOnce(0.5).mockReturnValueOnce(0.5);
  const lostAt = Date.now();
  await line.emit("close");
  if (work === "new work") await inspections.create({ title: "Valve" });
  const backOffMs = 125;
  expect((await server.accept()).openedAt - lostAt).toBe(awayMs + backOffMs);
});
