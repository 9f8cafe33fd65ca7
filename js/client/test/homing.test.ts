// How a device goes back to the node that it was steered to.

import { expect, test, vi } from "vitest";
import { memory } from "../src/storage/memory.js";
import { Route } from "../src/sync/route.js";
import { launch, SPACE } from "./support/device.js";
import { close, pass, scripted } from "./support/script.js";

/** Launches again a device that has been steered from its own node, `a`, to `z`. */
async function relaunched(changed = {}) {
  const server = scripted();
  const options = { ...server.options, url: "http://a", home: SPACE, storage: memory() };
  const { db } = await launch(1, options);
  await (await server.accept()).say(close("moved", { url: "http://z" }));
  await (await server.accept()).welcome();
  await db.close();
  const before = server.lines.length;
  const dialled = () => server.lines.slice(before).map((line) => new URL(line.url).host);
  return { server, options, dialled, ...(await launch(1, { ...options, ...changed })) };
}

test("a device goes first to its node after a relaunch and after each drop, and offers to move on", async () => {
  const { server, dialled } = await relaunched();
  for (let drops = 0; drops < 5; drops++) {
    const line = await server.accept();
    await line.welcome();
    await line.level(0);
    expect(line.hello.home).toBe(SPACE);
    await line.emit("close");
  }
  expect(dialled().slice(0, 5).join("")).toBe("zzzzz");
});

test("a silent node costs half a second, once", async () => {
  const { server, db, options, dialled } = await relaunched();
  await pass(500);
  await server.lines.at(-1)!.emit("open");
  await server.lines.at(-1)!.welcome();
  await db.close();
  await launch(1, options);
  await pass();
  expect(dialled().join("")).toBe("zaa");
});

test("a node that cannot be reached costs no time, and is still remembered after an outage", async () => {
  const { server, dialled } = await relaunched();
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
    const { server, db, dialled } = await relaunched();
    await (await server.accept()).say(close(cause, { epoch: 7 }));
    expect([db.status, dialled().join("")]).toEqual(["connecting", "za"]);
    expect((await server.accept()).hello.epoch).toBe(1);
  },
);

test("a node that keeps hanging up is given up", async () => {
  const { server, dialled } = await relaunched();
  for (let drops = 0; drops < 3; drops++) await (await server.accept()).emit("close");
  await server.accept();
  expect(dialled().join("")).toBe("zzza");
});

test("a connected device comes in by its own URL again within about an hour, once that opens", async () => {
  const { server, db, dialled } = await relaunched();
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

test("an overdue node serves one launch, even if it moves the device on", async () => {
  const { server, db, options, dialled } = await relaunched();
  const line = await server.accept();
  vi.setSystemTime(Date.now() + 7_200_000);
  await line.welcome();
  await line.say(close("moved", { url: "http://y" }));
  await (await server.accept()).welcome();
  await db.close();
  await launch(1, options);
  await pass();
  expect(dialled().join("")).toBe("zya");
});

test.each([{ url: "http://b" }, { home: "north:other" }])(
  "the node is forgotten once the app has %o",
  async (changed) => {
    const { server, dialled } = await relaunched(changed);
    await server.accept();
    expect(dialled()).not.toContain("z");
  },
);

test.each([
  ["https://z", 30, "https://z"],
  ["https://z", 31, "https://a"],
  ["http://z", 0, "https://a"],
])("a device with TLS that kept %s %i days ago goes to %s", (url, days, first) => {
  const [moved, later] = [0, 1].map(() => new Route(["https://a"], SPACE));
  const clock = vi.spyOn(Date, "now").mockReturnValue(0);
  moved.next({ cause: "moved", reason: "", url: "https://z" }, true);
  const [app, leaseEnd] = moved.kept!;
  clock.mockReturnValue(days * 86_400_000);
  later.recall([app, leaseEnd, url]);
  clock.mockRestore();
  expect(later.url).toBe(first);
});
