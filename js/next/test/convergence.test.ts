// Random work by devices that go offline, relaunch and change version, against a real node.
// SDK_FUZZ_STEPS and SDK_FUZZ_SEED make it longer, or different.

import fc from "fast-check";
import { expect, onTestFinished, test } from "vitest";
import type { Storage } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { startCluster } from "./support/cluster.js";
import { launch, SPACE } from "./support/device.js";
import { MIGRATIONS } from "./support/schemas.js";

const STEPS = Number(process.env.SDK_FUZZ_STEPS ?? 2000);
const SEED = Number(process.env.SDK_FUZZ_SEED ?? 1);
const TIME_LIMIT_MS = 120_000 + 20 * STEPS;

type Tab = Awaited<ReturnType<typeof launch>> & { storage: Storage; live?: readonly unknown[] };
type Step = { id: string; n: number };

/** Writes a field that has a lens, and checks that the writer reads just what it wrote. */
async function setAddress({ db, inspections }: Tab, { id, n }: Step) {
  const city = db.version === 5 ? { site: { city: `City ${n}` } } : { city: `City ${n}` };
  const patch = db.version === 1 ? { address: `${n} High St, Leeds, LS${n}` } : city;
  const call = inspections.update(id, patch);
  const shown = inspections.get(id);
  await call;
  expect(shown).toMatchObject(patch);
}

async function editPhotos({ db, inspections, photos }: Tab, { id, n }: Step) {
  if (db.version >= 4) return void (await photos.create({ inspection_id: id, url: `${n}` }));
  let wanted: string[] = [];
  const call = inspections.update(id, (draft) => {
    const [taken] = n % 3 === 0 ? [{ url: `${n}` }] : draft.photos.splice(n % 4, 1);
    if (taken && n % 5 !== 0) draft.photos.splice(n % 7, 0, taken);
    wanted = draft.photos.map((photo: { url: string }) => photo.url);
  });
  const shown = inspections.get(id)?.photos.map((photo: { url: string }) => photo.url);
  await call;
  expect(shown).toEqual(wanted);
}

const ACTIONS: ((tab: Tab, step: Step) => unknown)[] = [
  ({ inspections }, { id, n }) => inspections.create({ id, title: `${n}` }),
  ({ inspections }, { id, n }) => (n % 3 === 0 ? inspections.delete(id) : inspections.restore(id)),
  setAddress,
  setAddress,
  editPhotos,
  editPhotos,
  editPhotos,
  ({ db }, { n }) => (n % 3 === 0 ? db.disconnect() : db.connect()),
  ({ db }, { n }) => n % 10 === 0 && db.leave(SPACE).then(() => db.follow(SPACE)),
  ({ db }) => db.status !== "offline" && db.synced(),
];

test("all devices end with what the server has", { timeout: TIME_LIMIT_MS }, async () => {
  const { url, stop, records } = await startCluster("--migrations", MIGRATIONS);
  onTestFinished(stop);
  async function openTab(version: number, storage: Storage): Promise<Tab> {
    const tab: Tab = { ...(await launch(version, { url, storage })), storage };
    tab.inspections.watch({}, (found) => (tab.live = found));
    return tab;
  }
  const shared = memory();
  const storages = [memory(), memory(), memory(), shared, shared];
  const tabs = await Promise.all(storages.map((storage, i) => openTab(i + 1, storage)));

  const steps = fc.record({
    tab: fc.nat(tabs.length - 1),
    action: fc.nat(ACTIONS.length),
    id: fc.constantFrom(..."abcdef"),
    n: fc.nat(999),
  });
  for (const step of fc.sample(steps, { seed: SEED, numRuns: STEPS, unbiased: true })) {
    const tab = tabs[step.tab];
    if (step.action === ACTIONS.length) {
      await tab.db.close();
      tabs[step.tab] = await openTab(1 + (step.n % 5), tab.storage);
      continue;
    }
    await Promise.resolve(ACTIONS[step.action](tab, step)).catch((error) => {
      if (error.code !== "record_deleted" && error.code !== "record_missing") throw error;
    });
  }

  for (const { db } of tabs) db.connect();
  await Promise.all(tabs.map(({ db }) => db.synced()));
  for (const tab of tabs) {
    const { db } = tab;
    await db.synced();
    expect(db.rejected.filter(({ code }) => !code.startsWith("record_"))).toEqual([]);
    expect([db.status, db.pending]).toEqual(["synced", []]);
    expect(tab.live).toEqual(await records(SPACE, db.version));
  }
});
