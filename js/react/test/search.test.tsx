// @vitest-environment happy-dom

import { act, cleanup, renderHook, waitFor } from "@testing-library/react";
import { StrictMode } from "react";
import { afterEach, expect, test } from "vitest";
import { launch } from "../../client/test/support/device.js";
import { useSearch } from "../src/search.js";

afterEach(cleanup);

test("a search follows edits, and keeps its records until the next has its own", async () => {
  const { db, inspections } = await launch(5);
  await inspections.create({ id: "a", title: "Valve" });
  await inspections.create({ id: "b", title: "Pump" });
  const { result, rerender } = renderHook(
    ({ collection, text }) => useSearch(collection, text, { orderBy: "title" }),
    { initialProps: { collection: inspections, text: "va" }, wrapper: StrictMode },
  );
  const shown = () => [result.current.searching, ...result.current.records.map(({ id }) => id)];
  const settles = (...ids: string[]) =>
    waitFor(() => expect(shown()).toEqual([false, ...ids]), { timeout: 100_000 });
  expect(shown()).toEqual([true]);
  await settles("a");
  await act(() => inspections.update("b", { title: "Pump valve" }));
  await settles("b", "a");
  rerender({ collection: inspections, text: "pu" });
  expect(shown()).toEqual([true, "b", "a"]);
  await settles("b");
  rerender({ collection: db.space("south:crew-1").inspections, text: "pu" });
  expect(shown()).toEqual([true]);
  await settles();
});
