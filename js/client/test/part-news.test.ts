// What a device with a part hears of its conflicts and its held edits, against a real node.

import { expect, test } from "vitest";
import { DEPOT, startDepot } from "./support/parts.js";

const A_MINUTE = { timeout: 60_000 };

/** Ana has changed her job offline, and the office has changed it too, unawares. */
async function start(holder: string, rules?: string) {
  const { device, ...depot } = await startDepot(rules);
  const office = await device("office", "--write");
  await office.jobs.create({ id: "j", title: "ana" });
  await office.db.synced();
  office.db.disconnect();
  const ana = await device("ana", "--write-part");
  await ana.db.synced();
  await ana.jobs.update("j", { extra: "Unsafe" });
  await ana.db.synced();
  ana.db.disconnect();
  await office.jobs.update("j", { extra: "Fine", title: holder });
  office.db.connect();
  await office.db.synced();
  return { ...depot, office, ana };
}

test("a loser learns what she lost, though the winner was kept before she heard", async () => {
  const { office, ana } = await start("ana");
  await office.db.conflicts[0].keep("won");
  await office.db.synced();
  ana.db.connect();
  await ana.db.synced();
  expect(ana.db.conflicts).toMatchObject([{ settled: true, lost: { value: "Unsafe" } }]);
});

test("the notice of a conflict on a job that has left her ends when that is settled", async () => {
  const { office, ana } = await start("bo");
  ana.db.connect();
  await ana.db.synced();
  expect(ana.db.conflicts).toHaveLength(1);
  await office.db.conflicts[0].keep("lost");
  await expect.poll(() => ana.db.conflicts, A_MINUTE).toEqual([]);
});

test("she hears at once that a held edit to a job that has left her has been applied", async () => {
  const broken = `rules: [{ name: broken, collection: jobs, on: update, allow: 'auth.sub == "office" || 1 / (size(auth.sub) - 3) > 0' }]`;
  const { url, admin, ana } = await start("bo", broken);
  ana.db.connect();
  await ana.db.synced();
  expect(ana.db.rejected).toMatchObject([{ code: "rule_undecided" }]);
  const headers = { authorization: `Bearer ${admin}` };
  const kept = `${url}/v1/spaces/${DEPOT}/rejections`;
  const { rejections } = await (await fetch(kept, { headers })).json();
  await fetch(`${url}/v1/admin/spaces/${DEPOT}/rejections/${rejections[0].position}/apply`, {
    method: "POST",
    headers: { ...headers, "content-type": "application/json" },
    body: "{}",
  });
  await expect.poll(() => ana.db.rejected, A_MINUTE).toEqual([]);
});
