import { expect, onTestFinished, test, vi } from "vitest";
import { QueryPacer } from "../src/api/pacer.js";

test("queries take a tenth of a busy device's time, and run once it has gone quiet", () => {
  vi.useFakeTimers({ toFake: ["performance", "setTimeout", "clearTimeout"] });
  onTestFinished(() => void vi.useRealTimers());
  const queries = vi.fn(() => void vi.advanceTimersByTime(100));
  const pacer = new QueryPacer(queries, () => pacer.run(true));
  pacer.run(true);
  expect(queries).not.toHaveBeenCalled();
  vi.advanceTimersToNextTimer();
  for (let i = 0; i < 3; i++) pacer.run(true);
  vi.advanceTimersByTime(899);
  expect(queries).toHaveBeenCalledTimes(1);
  vi.advanceTimersByTime(1);
  expect(queries).toHaveBeenCalledTimes(2);
  pacer.run();
  expect(queries).toHaveBeenCalledTimes(3);
});
