import { expect, onTestFinished, test, vi } from "vitest";
import { askToMove } from "../src/sync/moves.js";

test("a move is asked of the next node if one never answers", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  vi.stubGlobal("fetch", (url: string, { signal }: RequestInit) =>
    url.includes("frozen")
      ? new Promise((_, fail) => signal?.addEventListener("abort", fail))
      : Promise.resolve(Response.json({ to: "south:crew", arrived: "1.1" })),
  );
  const done = vi.fn();
  const urls = ["http://frozen", "http://sound"];
  const mover = { urls, version: 1, token: async () => "", synced: async () => {} };
  void askToMove(mover, ["north:crew", "records", "jobs", "a"], { to: "south:crew" }).then(done);
  await vi.advanceTimersByTimeAsync(60_000);
  expect(done).toHaveBeenCalled();
});
