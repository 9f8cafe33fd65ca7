// What devices show, and are told, when a restore loses the work that theirs rests on.

import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { crew } from "./support/crew.js";
import { launch, SPACE } from "./support/device.js";

type Name = "ana" | "bo" | "cy";

const ORDERS: Name[][] = [
  ["ana", "bo", "cy"],
  ["bo", "ana", "cy"],
  ["bo", "cy", "ana"],
  ["cy", "ana", "bo"],
  ["ana", "cy", "bo"],
  ["cy", "bo", "ana"],
];

const inStatus = (status: string) => ({ status });
const inItem = (text: string) => ({ parts: [{ text, done: false }] });

/**
 * Bo overwrites Ana's value while she is away, and Cy replaces his. A restore loses all three, and they return in some order.
 * The result is Ana's conflicts.
 */
async function conflictsOfAna(
  order: Name[],
  set: (value: string) => object,
  { hasBoSeen, later }: { hasBoSeen?: boolean; later?: string } = {},
) {
  const { ana, bo, cy, backUp } = await crew(set("open"), later);
  const restore = await backUp();
  if (!hasBoSeen) bo.db.disconnect();
  await ana.jobs.update("j", set("unsafe"));
  await ana.db.synced();
  ana.db.disconnect();
  if (hasBoSeen) await bo.db.synced();
  await bo.jobs.update("j", set("done"));
  bo.db.connect();
  for (const { db } of [bo, cy]) await db.synced();
  await cy.jobs.update("j", set("billed"));
  await cy.db.synced();
  const reopen = await restore();
  const back = [];
  for (const name of order) back.push(await reopen(name));
  const { db, jobs } = back[order.indexOf("ana")];
  await db.synced();
  expect(jobs.get("j")).toMatchObject(set("billed"));
  return db.conflicts;
}

test.each(ORDERS)(
  "a loser in a lost history is told if they return as %s, %s and %s",
  async (...order) => {
    const conflicts = await conflictsOfAna(order, inStatus);
    expect(conflicts.map(({ lost }) => lost.value)).toEqual(["unsafe"]);
  },
);

test.each(ORDERS)(
  "a value that had been seen is no conflict if they return as %s, %s and %s",
  async (...order) =>
    expect(await conflictsOfAna(order, inStatus, { hasBoSeen: true })).toEqual([]),
);

test.each(ORDERS)(
  "the loser of an item's value is told if they return as %s, %s and %s",
  async (...order) => expect(await conflictsOfAna(order, inItem)).toHaveLength(1),
);

const SPLIT = '{split: jobs.status, into: [state, place], separator: ", "}';
const inPart = (state: string) => ({ status: `${state}, Dover` });

test.each(ORDERS)("the loser of a part is told if they return as %s, %s and %s", async (...order) =>
  expect(await conflictsOfAna(order, inPart, { later: SPLIT })).toHaveLength(1),
);

test("pending work on a parent and an entity that a restore has lost is kept until those return", async () => {
  const { cluster, ana, backUp, schemaOf } = await crew(
    {},
    `{extract: jobs, key: status, into: statuses, reference: status_id},
     {add: statuses.points, type: int, default: 0, merge: sum},
     {create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}`,
  );
  const restore = await backUp();
  await ana.jobs.create({ id: "lost", status: "new" });
  await ana.db.synced();
  const app = { schema: schemaOf(2), storage: memory() };
  let { db } = await launch(2, { ...app, url: cluster.url });
  await db.synced();
  db.disconnect();
  await db.space(SPACE).photos.create({ id: "p", job: "lost" });
  await db.space(SPACE).statuses.update("new", { points: 6 });
  await db.close();
  const reopen = await restore();
  ({ db } = await launch(2, { ...app, url: reopen.url }));
  await db.synced();
  await reopen("ana");
  for (const edit of db.rejected) await edit.retry();
  await db.synced();
  const { photos, statuses } = db.space(SPACE);
  expect([photos.get("p"), statuses.get("new"), db.rejected, db.conflicts]).toMatchObject([
    { job: "lost" },
    { points: 6 },
    [],
    [],
  ]);
});
