import "fake-indexeddb/auto";
import { expect, onTestFinished, test, vi } from "vitest";
import { compacting } from "../../src/storage/compaction.js";

test("Chromium is asked to compact again after a while, although that has not helped so far", async () => {
  vi.useFakeTimers({ toFake: ["setTimeout", "performance"] });
  vi.stubGlobal("navigator", {
    userAgent: "Chrome/1",
    storage: { estimate: async () => ({ usage: 1 }) },
  });
  onTestFinished(() => void vi.useRealTimers().unstubAllGlobals());
  const [withRoom, compactions] = [compacting("full"), vi.spyOn(indexedDB, "deleteDatabase")];
  async function write() {
    if (compactions.mock.calls.length < 3) throw new DOMException("", "QuotaExceededError");
    return "saved";
  }
  const outcomes = [];
  for (const pauseMs of [0, 0, 60_000]) {
    await vi.advanceTimersByTimeAsync(pauseMs);
    const outcome = withRoom(write).catch(() => "refused");
    await vi.runAllTimersAsync();
    outcomes.push(await outcome);
  }
  expect(outcomes).toEqual(["refused", "refused", "saved"]);
});
