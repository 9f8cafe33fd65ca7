// How a look-up finds a node that answers.

import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { lookUp } from "../src/sync/look-up.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

/** Each node answers after so many milliseconds, or refuses the connection if that is negative. */
function nodes(delays: Record<string, number>) {
  const [asked, aborted]: string[][] = [[], []];
  const fetch = (url: string, { signal }: RequestInit) =>
    new Promise<Response>((resolve, reject) => {
      const { host } = new URL(url);
      asked.push(host);
      signal!.addEventListener("abort", () => reject(aborted.push(host)));
      if (delays[host] < 0) reject(new Error("refused"));
      else if (delays[host] < Infinity)
        setTimeout(() => resolve(Response.json({ id: "j", host })), delays[host]);
    });
  const urls = Object.keys(delays).map((host) => `http://${host}`);
  const caller = { urls, fetch, version: 1, cluster: 0, token: async () => "" };
  const look = async () => {
    const outcome = lookUp(caller, ["n:c", "records", "jobs", "j"], "").catch(({ code }) => code);
    let isDone = false;
    void outcome.then(() => (isDone = true));
    const began = Date.now();
    await vi.advanceTimersByTimeAsync(0);
    while (!isDone) await vi.advanceTimersByTimeAsync(100);
    return [await outcome, Date.now() - began];
  };
  return { asked, aborted, look };
}

test("a silent node delays only the first look-up, and only by its head start", async () => {
  const { asked, aborted, look } = nodes({ a: Infinity, b: -1, c: 200, d: 200 });
  const [record, tookMs] = await look();
  expect([record, tookMs < 2000]).toEqual([{ id: "j", host: "c" }, true]);
  await look();
  expect([asked.join(""), aborted, vi.getTimerCount()]).toEqual(["abcc", ["a"], 0]);
});

test("a slow node is still heard after the others have failed", async () => {
  const [record] = await nodes({ a: 8000, b: -1 }).look();
  expect(record).toEqual({ id: "j", host: "a" });
});

test("a look-up fails once each node has had its time", async () => {
  const { asked, look } = nodes({ a: Infinity, b: Infinity });
  expect([await look(), asked]).toEqual([
    ["offline", 11_000],
    ["a", "b"],
  ]);
});
