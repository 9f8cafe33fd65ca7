// What can get in the way of a request for a move.

import { afterAll, beforeAll, expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { startCluster, type Cluster } from "./support/cluster.js";
import { SPACE, launch } from "./support/device.js";
import { MIGRATIONS } from "./support/schemas.js";

let cluster: Cluster;
beforeAll(async () => void (cluster = await startCluster("--migrations", MIGRATIONS)));
afterAll(() => cluster.stop());

/** Moves a new record with an app's own `fetch`, which gives these answers before it reaches the node. */
async function move(id: string, answers: Response[]) {
  const { db, inspections } = await launch(5, {
    url: cluster.url,
    fetch: async (url, request) => (url.includes("/move") && answers.pop()) || fetch(url, request),
  });
  await inspections.create({ id, title: "Pump" });
  await db.synced();
  await db.leave(SPACE); // the move of a record that the device holds is queued, and needs no request
  await db.space(SPACE).inspections.move(id, `south:${id}`);
}

test("a move waits out a captive portal, and uses the app's own fetch", async () => {
  const answers = [new Response("<h1>Sign in</h1>"), Response.json({ code: 1 }, { status: 403 })];
  await move("a", answers);
  expect([answers, await cluster.records("south:a", 5)]).toMatchObject([[], [{ id: "a" }]]);
});

test("a move fails if a proxy carries edits and never its request", async () => {
  const answers = Array.from({ length: 100 }, () => Response.json({}));
  await expect(move("b", answers)).rejects.toThrow("something other than a node answered 200");
});

test("a move does not wait for room to overwrite erased values", async () => {
  const sweep = () => Promise.reject(new Error("the disk is full"));
  const storage = { open: async () => Object.assign(await memory().open(), { sweep }) };
  const { db, inspections } = await launch(5, { url: cluster.url, storage });
  await inspections.create({ id: "d", title: "Pump" });
  await inspections.move("d", "south:d");
  expect(await cluster.records("south:d", 5)).toMatchObject([{ id: "d" }]);
  await expect(db.synced()).rejects.toThrow("the disk is full");
});
