import { setImmediate } from "node:timers/promises";
import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { intercept, launch } from "./support/device.js";

test("a write that repeats one which is still being saved waits for that, and fails with it", async () => {
  let isBroken = false;
  const storage = intercept(memory(), async (commit) => {
    await setImmediate();
    if (isBroken) throw new Error("the disk has failed");
    return commit();
  });
  const { db, inspections } = await launch(1, { storage });
  await inspections.create({ id: "a", title: "Valve" });
  const tapTwice = (notes: string) => {
    inspections.update("a", { notes }).catch(() => {});
    return inspections.update("a", { notes });
  };
  await tapTwice("Leaks");
  expect(db.pending).toHaveLength(2);
  isBroken = true;
  await expect(tapTwice("Burst")).rejects.toMatchObject({ code: "storage" });
  await inspections.update("a", { notes: "Leaks" });
});

// This is a known issue.
test.fails("a write that repeats a pending one is not called applied before that is", async () => {
  const { inspections } = await launch(1);
  await inspections.create({ id: "a", title: "Valve" });
  const { verdict } = await inspections.update("a", { title: "Valve" });
  expect(await Promise.race([verdict, setImmediate("pending")])).toBe("pending");
});
