import { expect, onTestFinished, test, vi } from "vitest";
import { askToMove } from "../src/sync/moves.js";

test("a move is asked of the next node if one never answers", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  vi.stubGlobal("fetch", (url: string, { signal }: RequestInit) =>
    url.includes("frozen")
      ? new Promise((_, fail) => signal?.addEventListener("abort", fail))
      : Promise.resolve(Response.json({})),
  );
  const done = vi.fn();
  void askToMove(
    ["http://frozen", "http://sound"],
    "/move",
    { to: "south:crew" },
    async () => "",
  ).then(done);
  await vi.advanceTimersByTimeAsync(60_000);
  expect(done).toHaveBeenCalled();
});
