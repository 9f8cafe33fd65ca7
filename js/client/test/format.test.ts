// A store that a later release has written is refused, and left as it was. One of the format before is converted.

import { expect, onTestFinished, test } from "vitest";
import { open } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { FORMAT } from "../src/store/layout.js";
import { startCluster } from "./support/cluster.js";
import { intercept, launch } from "./support/device.js";
import { fernhollow, MIGRATIONS } from "./support/schemas.js";

async function contentsOf(storage) {
  const opened = await storage.open();
  return opened.load().finally(() => opened.close());
}

async function change(storage, ...writes) {
  const opened = await storage.open();
  await opened.commit((await opened.load()).revision, writes);
  await opened.close();
}

async function mustRefuse(storage, words) {
  const before = await contentsOf(storage);
  const refusal = { code: "upgrade_required", message: expect.stringContaining(words) };
  await expect(open({ schema: fernhollow(1), storage })).rejects.toMatchObject(refusal);
  expect(await contentsOf(storage)).toEqual(before);
}

test("a later SDK's store is refused", async () => {
  const storage = memory();
  await (await launch(1, { storage })).db.close();
  await change(storage, ["device", "", { format: FORMAT + 1 }]);
  await mustRefuse(storage, "a later SDK");
});

/** Returns a store of format 5 with a pending edit. lab/compat opens those that the releases themselves have written. */
async function ofFormat5() {
  const storage = memory();
  const { db, inspections } = await launch(1, { storage });
  await inspections.create({ id: "a", title: "Valve" });
  await db.close();
  const device = await deviceIn(storage);
  await change(storage, ["device", "", { ...device, format: 5, lastDecided: "" }]);
  return storage;
}

const deviceIn = async (storage) =>
  (await contentsOf(storage)).rows.find(([bucket]) => bucket === "device")[2];

test("a store of format 5 is converted as it opens, and earlier tabs are fenced off", async () => {
  const storage = await ofFormat5();
  const { db } = await launch(1, { storage });
  expect([db.pending.length, db.details.storage]).toEqual([1, undefined]);
  expect(await deviceIn(storage)).toMatchObject({ format: FORMAT, takeovers: 1 });
  const [, , fence] = (await contentsOf(storage)).rows.find(([bucket]) => bucket === "fence");
  // This is what releases 0.2 and 0.3 take for damage.
  expect([fence.unreadable, "isFence" in fence]).toEqual([true, false]);
});

test("a full store of format 5 opens, and is converted with the first commit that fits", async () => {
  const storage = await ofFormat5();
  let isFull = true;
  const full = intercept(storage, (commit) =>
    isFull ? Promise.reject(new DOMException("no room", "QuotaExceededError")) : commit(),
  );
  const { db, inspections } = await launch(1, { storage: full });
  expect([db.pending.length, (await deviceIn(storage)).format]).toEqual([1, 5]);
  isFull = false;
  await inspections.update("a", { title: "Pump" });
  expect([db.pending.length, (await deviceIn(storage)).format]).toEqual([2, FORMAT]);
});

test("a full store of format 5 connects, since to sign in as the same user needs no commit", async () => {
  const full = intercept(await ofFormat5(), () =>
    Promise.reject(new DOMException("no room", "QuotaExceededError")),
  );
  const { url, stop } = await startCluster("--migrations", MIGRATIONS);
  onTestFinished(stop);
  await launch(1, { storage: full, url });
  const office = await launch(1, { url });
  await expect.poll(() => office.inspections.get("a"), { timeout: 60_000 }).toBeDefined();
});
