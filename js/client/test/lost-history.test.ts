// What devices show, and are told, when a restore loses the work that theirs rests on.

import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { crew } from "./support/crew.js";
import { launch, SPACE } from "./support/device.js";

type Name = "ana" | "bo" | "cy";

/** Bo overwrites Ana's status while she is away, and Cy replaces his. A restore loses all three, and they return in some order. */
async function tellsAna(...order: Name[]) {
  const { ana, bo, cy, backUp } = await crew({ status: "open" });
  const restore = await backUp();
  bo.db.disconnect();
  await bo.jobs.update("j", { status: "done" });
  await ana.jobs.update("j", { status: "unsafe" });
  await ana.db.synced();
  ana.db.disconnect();
  bo.db.connect();
  for (const { db } of [bo, cy]) await db.synced();
  await cy.jobs.update("j", { status: "billed" });
  await cy.db.synced();
  const reopen = await restore();
  const back = [];
  for (const name of order) back.push(await reopen(name));
  const { db, jobs } = back[order.indexOf("ana")];
  await db.synced();
  expect(jobs.get("j").status).toBe("billed");
  expect(db.conflicts.map(({ lost }) => lost.value)).toEqual(["unsafe"]);
}

test.each<Name[]>([
  ["ana", "bo", "cy"],
  ["bo", "ana", "cy"],
])("a loser in a lost history is told if they return as %s, %s and %s", tellsAna);

test.fails.each<Name[]>([
  ["bo", "cy", "ana"],
  ["cy", "ana", "bo"],
  ["ana", "cy", "bo"],
  ["cy", "bo", "ana"],
])("and if they return as %s, %s and %s", tellsAna);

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
