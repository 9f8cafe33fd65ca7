import { expect, onTestFinished, test, vi } from "vitest";
import { PollingSocket } from "../src/sync/polling.js";

test("a socket made of requests delivers what was sent just before it closed", async () => {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout"] });
  onTestFinished(() => void vi.useRealTimers());
  const verbs: string[] = [];
  const headers = { "Content-Type": "application/octet-stream" };
  await new Promise<void>((closed) => {
    const socket = new PollingSocket("http://node.invalid", async (_, { body }) => {
      const [verb] = new TextDecoder().decode(body as Uint8Array).split(/\s/);
      if (verb === "receive") return new Promise(() => {});
      verbs.push(verb);
      if (verb === "close") closed();
      return new Response("name", { headers });
    });
    socket.addEventListener("open", () => {
      socket.send(new Uint8Array([1]));
      socket.close();
    });
  });
  expect(verbs).toEqual(["open", "send", "close"]);
});
