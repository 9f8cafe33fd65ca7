// @vitest-environment happy-dom

import { act, cleanup, render, renderHook, waitFor } from "@testing-library/react";
import { StrictMode, type ReactNode } from "react";
import { afterEach, expect, test, vi } from "vitest";
import { launch, SPACE } from "../../client/test/support/device.js";
import { scripted, verdicts } from "../../client/test/support/script.js";
import { ShapeshiftProvider, useConflicts, useDetails, useFile, usePending } from "../src/index.js";
import {
  useAggregate,
  useQuery,
  useRecord,
  useRejected,
  useSpace,
  useStatus,
} from "../src/index.js";

afterEach(cleanup);

test("a list renders when its result changes, and only then", async () => {
  const { db, inspections } = await launch(5);
  await inspections.create({ id: "a", title: "Valve", status: "open" });
  let renders = 0;
  function List({ status }: { status: string }) {
    renders++;
    const found = useQuery(useSpace(SPACE).inspections, { where: { status }, orderBy: "title" });
    return found.map(({ title }) => title).join();
  }
  const app = (status: string) => (
    <ShapeshiftProvider db={db}>
      <List status={status} />
    </ShapeshiftProvider>
  );
  const { container, rerender } = render(app("open"));
  await act(() => inspections.create({ id: "b", title: "Main", status: "done" }));
  expect([container.textContent, renders]).toEqual(["Valve", 1]);
  await act(() => inspections.create({ id: "c", title: "Pump", status: "open" }));
  expect([container.textContent, renders]).toEqual(["Pump,Valve", 2]);
  rerender(app("done"));
  expect(container.textContent).toBe("Main");
});

test("sums and joins render when they change, or when another collection is joined", async () => {
  const { db, inspections, photos } = await launch(5);
  await inspections.create({ id: "a", title: "Valve", status: "open", priority: 2 });
  await photos.create({ inspection_id: "a" });
  let renders = 0;
  function Board({ from }: { from: typeof inspections }) {
    renders++;
    const [{ by, sum }] = useAggregate(inspections, { by: "status", sum: "priority" });
    const [{ of }] = useQuery(photos, { with: { of: [from, "inspection_id"] } });
    return `${by.status} ${sum.priority} ${of?.title}`;
  }
  const { container, rerender } = render(<Board from={inspections} />);
  await act(() => inspections.create({ status: "open", title: "Main", priority: 5 }));
  expect([container.textContent, renders]).toEqual(["open 7 Valve", 2]);
  await act(() => inspections.update("a", { title: "Pump" }));
  expect([container.textContent, renders]).toEqual(["open 7 Pump", 3]);
  rerender(<Board from={db.space("south:crew-1").inspections} />);
  expect(container.textContent).toBe("open 7 undefined");
});

test("the hooks follow an edit from the call to its rejection", async () => {
  const server = scripted();
  const { db, inspections } = await launch(5, server.options);
  const wrapper = ({ children }: { children: ReactNode }) => (
    <StrictMode>
      <ShapeshiftProvider db={db}>{children}</ShapeshiftProvider>
    </StrictMode>
  );
  const useAll = () => ({
    title: useRecord(inspections, "a")?.title,
    status: useStatus(),
    withdrawn: useDetails().withdrawn,
    counts: [usePending().length, useRejected().length, useConflicts().length],
  });
  const { result } = renderHook(useAll, { wrapper });
  await act(() => inspections.create({ id: "a", title: "Valve" }));
  expect(result.current).toMatchObject({ title: "Valve", status: "connecting", counts: [1, 0, 0] });

  await act(async () => {
    const line = await server.accept();
    await line.welcome();
    await line.say(
      verdicts([{ rejections: [{ seq: 1, count: 1, code: "forbidden", reason: "" }] }]),
    );
    await line.level(0);
  });
  const after = { title: undefined, status: "synced", withdrawn: false, counts: [0, 1, 0] };
  expect(result.current).toEqual(after);
});

test("a hook without a provider says what is missing", () => {
  expect(() => renderHook(useStatus)).toThrow("<ShapeshiftProvider>");
});

test("a file that was added offline is shown at once, and its URL goes with the component", async () => {
  const { db } = await launch(5);
  const ref = await db.files.add(new Uint8Array([1, 2, 3]), { type: "image/png" });
  const revoke = vi.spyOn(URL, "revokeObjectURL");
  const wrapper = ({ children }: { children: ReactNode }) => (
    <ShapeshiftProvider db={db}>{children}</ShapeshiftProvider>
  );
  const initialProps = ref as string | null;
  const { result, rerender } = renderHook((ref) => useFile(ref), { wrapper, initialProps });
  await waitFor(() => expect(result.current.url).toBeDefined(), { timeout: 60_000 });
  const { url, ...rest } = result.current;
  expect(rest).toMatchObject({ state: "ready", size: 3, type: "image/png" });
  rerender(null);
  expect([result.current, revoke.mock.calls]).toEqual([{}, [[url]]]);
});
