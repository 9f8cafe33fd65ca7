import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { crew } from "./support/crew.js";
import { backUp as copyOf, launch, SPACE } from "./support/device.js";

const SOUTH = "south:crew-1";

/** Ana adds a word, the job goes to a space, and Di removes the word there. A restore loses all that, and Di returns first. */
async function keepsRemoval(space: string) {
  const { cluster, ana, backUp, schemaOf } = await crew({ notes: "valve" });
  const move = async (url: string) => {
    if (space === SPACE) return;
    const response = await fetch(`${url}/v1/spaces/${SPACE}/records/jobs/j/move?version=1`, {
      method: "POST",
      body: JSON.stringify({ to: space }),
    });
    expect(response.status).toBe(200);
  };
  const restore = await backUp();
  await ana.jobs.update("j", { notes: "valve leaks" });
  await ana.db.synced();
  await move(cluster.url);
  const app = { schema: schemaOf(1), storage: memory(), spaces: [space] };
  let { db } = await launch(1, { ...app, url: cluster.url });
  await db.synced();
  await db.space(space).jobs.update("j", { notes: "valve" });
  await db.synced();
  await db.close();

  const reopen = await restore();
  await move(reopen.url);
  ({ db } = await launch(1, { ...app, url: reopen.url }));
  const { jobs } = db.space(space);
  await db.synced();
  const back = await reopen("ana");
  await db.synced();
  expect([db.rejected, back.db.rejected]).toEqual([[], []]);
  expect([jobs.get("j").notes, db.conflicts.length]).not.toEqual(["valve leaks", 0]);
}

test("a removal outlives a restore, although it returns before the addition", () =>
  keepsRemoval(SPACE));

test("and also if the job had moved between the two", () => keepsRemoval(SOUTH));

test("and also if the addition's author had never heard its verdict", async () => {
  const { cluster, bo, backUp, schemaOf } = await crew({ notes: "valve" });
  const restore = await backUp();
  const app = { schema: schemaOf(1), storage: memory() };
  const di = await launch(1, { ...app, url: cluster.url });
  await di.db.synced();
  di.db.disconnect();
  await di.jobs.update("j", { notes: "valve leaks" });
  const beforeVerdict = await copyOf(app.storage);
  di.db.connect();
  for (const { db } of [di, bo]) await db.synced();
  await di.db.close();
  await bo.jobs.update("j", { notes: "valve" });
  await bo.db.synced();

  const reopen = await restore();
  const { db, jobs } = await reopen("bo");
  const back = await launch(1, { ...app, storage: beforeVerdict, url: reopen.url });
  for (const each of [back.db, db]) await each.synced();
  expect([jobs.get("j").notes, db.conflicts.length]).not.toEqual(["valve leaks", 0]);
});
