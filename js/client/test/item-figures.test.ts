// A number in an array's items cannot be a sum.

import { expect, test } from "vitest";
import { crew } from "./support/crew.js";
import { SPACE } from "./support/device.js";

test("an addition to an item's number is refused, and figures that race there are a conflict", async () => {
  const { newApp } = await crew(
    {},
    `{add: jobs.used, type: array, of: {sku: string, qty: int}},
     {extract: jobs.used, into: usages, parent: job_id, key: sku}`,
  );
  const both = [await newApp(), await newApp()].map(({ db }) => ({
    db,
    usages: db.space(SPACE).usages,
  }));
  const [ana, bo] = both;
  await ana.db.synced();
  const { id } = await ana.usages.create({ job_id: "j", sku: "bolt", qty: 3 });
  for (const { db } of both) await db.synced();
  for (const { db } of both) db.disconnect();

  await expect(ana.usages.increment(id, "qty", 1)).rejects.toThrow("cannot be incremented");
  await ana.usages.update(id, { qty: 4 });
  await bo.usages.update(id, { qty: 5 });
  for (const { db } of [ana, bo, ana]) {
    db.connect();
    await db.synced();
  }
  for (const { db, usages } of both) {
    expect(usages.get(id).qty).toBe(5);
    expect(db.conflicts).toHaveLength(1);
  }
  await ana.db.conflicts[0].keep("lost");
  await ana.db.synced();
  expect(ana.usages.get(id).qty).toBe(4);
});
