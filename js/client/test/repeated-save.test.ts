import { setImmediate } from "node:timers/promises";
import { expect, onTestFinished, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { startCluster } from "./support/cluster.js";
import { doom, intercept, launch, SPACE } from "./support/device.js";
import { MIGRATIONS } from "./support/schemas.js";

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

test("a write that repeats a pending one is not called applied before that is", async () => {
  const { inspections } = await launch(1);
  await inspections.create({ id: "a", title: "Valve" });
  const { verdict } = await inspections.update("a", { title: "Valve" });
  expect(await Promise.race([verdict, setImmediate("pending")])).toBe("pending");
});

test("a repeat is rejected only if its value goes with a rejected edit", async () => {
  const { url, stop } = await startCluster("--migrations", MIGRATIONS);
  onTestFinished(stop);
  const { db, inspections } = await launch(1, { url, connect: false });
  await inspections.create({ id: "a", title: "Valve" });
  const [, ...repeats] = await Promise.all([
    db.transact(SPACE, (space) => {
      space.inspections.update("a", { notes: "Leaks" });
      doom(space.inspections);
    }),
    inspections.update("a", { notes: "Leaks" }),
    inspections.update("a", (draft) => void (draft.notes = "Leaks")),
    inspections.update("a", { title: "Valve" }),
    inspections.update("a", (draft) => void (draft.title = "Valve")),
  ]);
  await inspections.update("a", { title: "Pump" });
  db.connect();
  expect(await Promise.all(repeats.map(({ verdict }) => verdict))).toMatchObject([
    { status: "rejected", code: "record_missing" },
    { status: "rejected", code: "record_missing" },
    { status: "applied" },
    { status: "applied" },
  ]);
  db.disconnect();
  const { verdict } = await inspections.update("a", { title: "Pump" });
  expect(await verdict).toEqual({ status: "applied" });
});
