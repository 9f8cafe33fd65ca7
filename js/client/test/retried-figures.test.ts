import { expect, test } from "vitest";
import { crew } from "./support/crew.js";
import { doom, SPACE } from "./support/device.js";

/** Two of Ana's additions are rejected, one after the other. She adds so many hours, and then retries both. */
async function retriesBoth(between: number) {
  const { db, jobs } = (await crew({ hours: 10 })).ana;
  for (const hours of [12, 14]) {
    await db.transact(SPACE, (space) => {
      space.jobs.update("j", { hours });
      doom(space.jobs);
    });
    await db.synced();
  }
  await jobs.update("j", { hours: 10 + between });
  await jobs.create({ id: "missing" });
  for (const edit of db.rejected) await edit.retry();
  await db.synced();
  expect([jobs.get("j").hours, db.rejected.length, db.conflicts.length]).toEqual([
    16 + between,
    0,
    0,
  ]);
}

test("two rejected figures are retried with no conflict", () => retriesBoth(0));

test("and also after their author has added to the sum again", () => retriesBoth(1));
