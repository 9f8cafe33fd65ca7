// How a device goes back to the node that it was steered to.

import { expect, test, vi } from "vitest";
import { memory } from "../src/storage/memory.js";
import { Route } from "../src/sync/route.js";
import { launch, SPACE } from "./support/device.js";
import { close, pass, scripted } from "./support/script.js";

/** Returns a device that has been steered from its own node, `a`, to `z`, and has just lost its connection there. */
async function steered() {
  const server = scripted();
  const options = { ...server.options, url: "http://a", home: SPACE, storage: memory() };
  const device = await launch(1, options);
  await (await server.accept()).say(close("moved", { url: "http://z" }));
  const line = await server.accept();
  await line.welcome();
  await line.level(0);
  const before = server.lines.length;
  const dialled = () => server.lines.slice(before).map((line) => new URL(line.url).host);
  await line.emit("close");
  while (dialled().length === 0) await pass(1);
  return { server, options, dialled, ...device };
}

test("a device goes first to its node after each drop, and offers to move on", async () => {
  const { server, dialled } = await steered();
  for (let drops = 0; drops < 5; drops++) {
    const line = await server.accept();
    await line.welcome();
    await line.level(0);
    expect(line.hello.home).toBe(SPACE);
    await line.emit("close");
  }
  expect(dialled().slice(0, 5).join("")).toBe("zzzzz");
});

test("a node that the app does not name is not dialled after a relaunch", async () => {
  const { server, db, options, dialled } = await steered();
  await (await server.accept()).welcome();
  await db.close();
  await launch(1, options);
  await pass();
  expect(dialled().join("")).toBe("za");
});

test("such a node is sent nothing once the device has slept, even if it has been dialled", async () => {
  const { server, dialled } = await steered();
  const line = server.lines.at(-1)!;
  vi.setSystemTime(Date.now() + 180_000);
  await line.emit("open");
  await pass();
  expect([line.closed, line.hello, dialled().join("")]).toEqual([true, undefined, "za"]);
});

test("a silent node costs half a second, once", async () => {
  const { server, db, options, dialled } = await steered();
  await pass(500);
  await server.lines.at(-1)!.emit("open");
  await server.lines.at(-1)!.welcome();
  await db.close();
  await launch(1, options);
  await pass();
  expect(dialled().join("")).toBe("zaa");
});

test("a node that cannot be reached costs no time, and is still remembered after a short outage", async () => {
  const { server, dialled } = await steered();
  await pass();
  await server.lines.at(-1)!.emit("close");
  expect(dialled().join("")).toBe("za");
  await server.lines.at(-1)!.emit("close");
  await pass(250);
  expect(dialled().join("")).toBe("zaz");
});

test.each(["restored", "different_cluster", "needs_auth", "upgrade_required"])(
  "a remembered node is not believed when it says %s",
  async (cause) => {
    const { server, db, dialled } = await steered();
    await (await server.accept()).say(close(cause, { epoch: 7 }));
    expect([db.status, dialled().join("")]).toEqual(["connecting", "za"]);
    expect((await server.accept()).hello.epoch).toBe(1);
  },
);

test("a node that keeps hanging up is given up", async () => {
  const { server, dialled } = await steered();
  for (let drops = 0; drops < 3; drops++) await (await server.accept()).emit("close");
  await server.accept();
  expect(dialled().join("")).toBe("zzza");
});

test("a connected device comes in by its own URL again within about an hour, once that opens", async () => {
  const { server, db, dialled } = await steered();
  const line = await server.accept();
  await line.welcome();
  await line.level(0);
  const stay = async (minutes: number) => {
    for (let steps = 0; steps < 3 * minutes; steps++) {
      await pass(20_000);
      await line.say({ kind: "ping" });
    }
  };
  await stay(29);
  expect(dialled()).toEqual(["z"]);
  await stay(37);
  expect([db.status, dialled().at(-1)]).toEqual(["synced", "a"]);
  await server.lines.at(-1)!.emit("open");
  expect([line.closed, server.lines.at(-1)!.closed, dialled().at(-1)]).toEqual([true, false, "a"]);
});

test("so does one that is at its only URL, which may have come to name another cluster", async () => {
  const server = scripted();
  const { db } = await launch(1, { ...server.options, url: "http://a" });
  const line = await server.accept();
  await line.welcome();
  await line.level(0);
  for (let steps = 0; steps < 3 * 106; steps++) {
    await pass(20_000);
    await line.say({ kind: "ping" });
    if (steps === 3 * 69) expect(server.lines).toEqual([line]);
  }
  expect([db.status, line.closed, server.lines.length > 1]).toEqual(["synced", false, true]);
  await server.lines.at(-1)!.emit("open");
  expect([line.closed, server.lines.at(-1)!.closed]).toEqual([true, false]);
});

test.each([
  [["http://a", "http://z"], SPACE, true],
  [["http://a", "http://b", "http://z"], SPACE, false],
  [["http://a", "http://z"], "north:other", false],
])("a launch with %o and the home %s recalls one of the app's own nodes: %s", (urls, home, is) => {
  const [moved, later] = [new Route(["http://z", "http://a"], SPACE), new Route(urls, home)];
  moved.next({ cause: "moved", reason: "", url: "http://z" }, true);
  later.recall(moved.kept);
  expect(later.isRecalled).toBe(is);
});

test("the note that release 0.4 kept of another node is ignored", () => {
  const route = new Route(["http://a"], SPACE);
  route.recall([`http://a ${SPACE}`, Date.now(), "http://z"]);
  expect(route.url).toBe("http://a");
});
