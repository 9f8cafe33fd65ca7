// A proxy that did no harm would let every check pass, so each fault is tested.

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { Proxy, type Faults } from "./proxy.ts";

/** Connects a caller to a callee through a proxy. `received` is all that reached the callee before its connection closed. */
async function link(t: TestContext, faults: Faults) {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const proxy = await Proxy.start((server.address() as AddressInfo).port, faults);
  t.after(() => (proxy.close(), server.close()));
  const caller = connect(proxy.port, "127.0.0.1").on("error", () => {});
  const callee: Socket = (await once(server, "connection"))[0];
  let text = "";
  callee.on("error", () => {}).on("data", (data) => (text += data));
  const received = new Promise((resolve) => callee.on("close", () => resolve(text)));
  return { proxy, caller, callee, received };
}

/** Returns a rule for what the caller sends, and a promise that it has been applied. */
function onRequests(isOn = () => true) {
  let apply!: () => void;
  const applied = new Promise<void>((resolve) => (apply = resolve));
  return { applied, rule: (_: string, isAnswer: boolean) => !isAnswer && (apply(), isOn()) };
}

test("a connection carries exactly its allowance", async (t) => {
  const { caller, received } = await link(t, { allowance: () => 3 });
  caller.write("hello");
  assert.equal(await received, "hel");
});

test("a connection breaks in place of carrying a piece", async (t) => {
  const { caller, received } = await link(t, { breaks: (greeting) => greeting === "hello" });
  caller.write("hello");
  assert.equal(await received, "");
});

test("what is held in one direction arrives whole once it is released", async (t) => {
  let isCut = true;
  const { rule, applied } = onRequests(() => isCut);
  const { proxy, caller, callee, received } = await link(t, { holds: rule });
  caller.write("hello");
  await applied;
  callee.write("answer");
  await once(caller, "data");
  assert.equal(callee.bytesRead, 0);
  isCut = false;
  proxy.release();
  await once(callee, "data");
  caller.end(" again");
  assert.equal(await received, "hello again");
});

for (const end of ["mend", "more data"]) {
  test(`a connection that has lost a piece breaks at ${end}`, async (t) => {
    const { rule, applied } = onRequests();
    const { proxy, caller, received } = await link(t, { loses: rule });
    caller.write("hello");
    await applied;
    proxy.faults.loses = undefined;
    if (end === "mend") proxy.mend();
    else caller.write(" again");
    assert.equal(await received, "");
  });
}

test("a slow link delivers everything in order, and no sooner than it could", async (t) => {
  const { caller, received } = await link(t, { pace: { bytesPerMs: 20, roundTripMs: 10 } });
  const [text, began] = ["0123456".repeat(200), performance.now()];
  caller.end(text);
  assert.equal(await received, text);
  assert.ok(performance.now() - began >= text.length / 20);
});
