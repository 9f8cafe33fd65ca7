import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { erase } from "../src/store/erase.js";
import { addToHistory, takeHistory } from "../src/store/history.js";
import { afterRestore } from "../src/store/restore.js";
import { QUEUE, REJECTED, SPACES } from "../src/store/layout.js";
import { reject } from "../src/store/queue.js";
import { Rows, Transaction } from "../src/store/rows.js";
import { shapeshift } from "./support/cluster.js";
import { crew } from "./support/crew.js";
import { launch, scratchDir, SPACE } from "./support/device.js";

const [JOBS, NOTES, JOB, TEXT] = [4096, 4101, 4103, 4105];

// A rejected edit enters the history at once, and an applied one only when the device's copy holds it.
test("an erased record's child loses the values of an edit that is stored before its create", () => {
  const tx = new Transaction(new Rows());
  const cursor = { epoch: 1, position: 1 };
  const edit = (seq, id, value, more = {}) => {
    const op = { table: NOTES, id, writes: [{ slot: TEXT, value }], seen: { cursor }, ...more };
    return [`${seq}`, { space: SPACE, user: "ana", version: 1, writer: 1, seq, ops: [op] }];
  };
  tx.put(SPACES, SPACE, { cursor });
  addToHistory(tx, [
    edit(2, "n", "gone-second"),
    edit(3, "other", "kept"),
    edit(1, "n", "gone-first", { create: true, under: { slot: JOB, table: JOBS, id: "j" } }),
  ]);

  erase(tx, [{ space: SPACE, table: JOBS, id: "j" }]);
  const writes = [...takeHistory(tx).values()].flatMap(({ ops }) => ops[0].writes);
  expect(writes.map(({ value }) => value)).toEqual(["kept"]);
});

// The server names each child that it erases, so this one has been given to another parent.
test("an unsent edit to a child outlives the erasure of the parent below which it was created", () => {
  const tx = new Transaction(new Rows());
  const cursor = { epoch: 1, position: 1 };
  const op = { table: NOTES, id: "n", writes: [{ slot: TEXT, value: "kept" }], seen: { cursor } };
  const edit = { space: SPACE, user: "ana", version: 1, writer: 1, seq: 2, ops: [op] };
  const create = { ...op, create: true, under: { slot: JOB, table: JOBS, id: "j" } };
  tx.put(SPACES, SPACE, { cursor });
  addToHistory(tx, [["1", { ...edit, seq: 1, ops: [create], applied: { at: [cursor] } }]]);
  tx.put(QUEUE, "2", edit);

  erase(tx, [{ space: SPACE, table: JOBS, id: "j" }]);
  expect(tx.get(QUEUE, "2").ops).toEqual([op]);
});

// The backup has the edit as held, so the server rejects all of it, although the device leaves out the erased op.
test("the rest of an edit keeps its values if it is rejected after a restore for an op that was erased", () => {
  const tx = new Transaction(new Rows());
  const cursor = { epoch: 1, position: 1 };
  const writes = [{ slot: TEXT, value: "kept" }];
  const ops = [
    { table: NOTES, id: "erased", writes: [], seen: { cursor }, erased: true },
    { table: NOTES, id: "living", writes, seen: { cursor } },
  ];
  const edit = { space: SPACE, writer: 1, seq: 1, ops, applied: { at: [cursor, cursor] } };
  tx.put(QUEUE, "1", afterRestore(edit, 1));

  reject(tx, "1", { code: "record_erased", reason: "" }, cursor);
  expect(tx.get(REJECTED, "1").ops).toMatchObject([{ id: "living", writes }]);
});

type Name = "ana" | "bo" | "cy";

/** The jobs "j" and "k" are in a backup. After it, Ana has added the visit "v" to "j". */
async function withVisit() {
  const below = (table: string) => `{type: ref, to: ${table}, on_delete: cascade}`;
  const { cluster, ana, backUp, schemaOf } = await crew(
    {},
    `{create: visits, fields: {job: ${below("jobs")}, text: string, remark: string}},
     {create: readings, fields: {visit: ${below("visits")}, text: string}}`,
  );
  await ana.jobs.create({ id: "k" });
  await ana.db.synced();
  const restoreBackup = await backUp();
  const storages = { ana: memory(), bo: memory(), cy: memory() };
  const schema = schemaOf(2);
  let { url } = cluster;

  async function offline(name: Name, edit) {
    const { db } = await launch(2, { schema, storage: storages[name] });
    await edit(db.space(SPACE));
    await db.close();
  }
  /** Returns what the device has once it has synced. */
  async function work(name: Name, edit?) {
    const { db } = await launch(2, { url, schema, storage: storages[name] });
    await db.synced();
    await edit?.(db.space(SPACE), db);
    await db.synced();
    const has = { visit: db.space(SPACE).visits.get("v"), rejected: db.rejected };
    await db.close();
    return has;
  }
  await work("ana", ({ visits }) => visits.create({ id: "v", job: "j", text: "Ana's" }));
  return {
    work,
    offline,
    restore: async () => void ({ url } = await restoreBackup()),
    async restoreAndEraseAgain() {
      const list = join(scratchDir(), "erasures.ndjson");
      writeFileSync(list, await shapeshift("erase", "list", "--url", url));
      ({ url } = await restoreBackup());
      await shapeshift("erase", "again", list, "--url", url);
    },
    eraseJob: (id: string) =>
      shapeshift("erase", "record", SPACE, "jobs", id, "--version", "2", "--now", "--url", url),
    kept: async () => (await fetch(`${url}/v1/spaces/${SPACE}/rejections?version=2`)).text(),
  };
}

const giveToK = ({ visits }) => visits.update("v", { job: "k", remark: "Bo's" });
const addSecret = ({ visits }) => visits.update("v", { remark: "secret" });
const codes = ({ rejected }) => rejected.map(({ code }) => code);

test.for(["before", "after"])(
  "a lost child returns whole if its former parent is erased %s the restore",
  async (when) => {
    const { work, restore, eraseJob } = await withVisit();
    await work("bo", giveToK);
    if (when === "before") await eraseJob("j");
    await work("ana");
    await restore();
    await eraseJob("j");
    expect(codes(await work("ana"))).toEqual([]);
    expect(await work("bo")).toEqual({
      visit: { id: "v", job: "k", text: "Ana's", remark: "Bo's" },
      rejected: [],
    });
  },
);

test("a lost child's edits are kept if the latest device to see it had it under a living parent", async () => {
  const { work, restore, eraseJob, kept } = await withVisit();
  await work("cy", ({ visits }) => visits.update("v", { text: "Cy's" }));
  await work("bo", giveToK);
  await restore();
  await work("bo");
  await work("cy");
  await eraseJob("j");
  await work("ana");
  await eraseJob("j"); // which waits for the search that her create has caused
  expect(await kept()).toMatch(/Bo's.*Cy's/s);
});

test("both authors are told if a lost child is erased before its change of parent is heard of", async () => {
  const { work, restore, eraseJob } = await withVisit();
  await work("bo", giveToK);
  await restore();
  await eraseJob("j");
  expect(codes(await work("ana"))).toEqual(["record_erased"]);
  await eraseJob("j"); // which waits for the search that erases the visit
  expect(codes(await work("bo"))).toEqual(["record_erased"]);
});

test("so is everybody else who wrote to it, and a retry applies the rest of an edit", async () => {
  const { work, restore, eraseJob, kept } = await withVisit();
  await work("cy", (_, db) =>
    db.transact(SPACE, (tx) => {
      addSecret(tx);
      tx.jobs.update("k", { status: "Cy's" });
    }),
  );
  await restore();
  await eraseJob("j");
  await work("ana");
  await eraseJob("j"); // which waits for the search that erases the visit
  const cy = await work("cy");
  expect(codes(cy)).toEqual(["record_erased"]);
  expect((await kept()) + JSON.stringify(cy)).not.toContain("secret");
  expect(codes(await work("cy", (_, db) => db.rejected[0].retry()))).toEqual([]);
  await work("bo", ({ jobs }) => expect(jobs.get("k").status).toBe("Cy's"));
});

test.for(["ana", "cy"] as const)(
  "a lost child outlives the repeat of an erasure that had spared it, if %s returns first",
  async (first) => {
    const { work, restoreAndEraseAgain, eraseJob } = await withVisit();
    await work("cy", ({ visits }) => visits.update("v", { text: "Cy's" }));
    await work("bo", giveToK);
    await eraseJob("j");
    await restoreAndEraseAgain();
    await work(first);
    await eraseJob("j"); // which waits for any search that is due
    expect(codes(await work("ana"))).toEqual([]);
    await work("cy", (_, db) => db.rejected[0]?.retry()); // if it came before the create
    expect(await work("bo")).toEqual({
      visit: { id: "v", job: "k", text: "Cy's", remark: "Bo's" },
      rejected: [],
    });
  },
);

test("the repeat of an erasure still takes its own children, and those that were never sent", async () => {
  const { work, offline, restoreAndEraseAgain, eraseJob, kept } = await withVisit();
  await work("bo", addSecret);
  await offline("bo", ({ visits }) => visits.create({ id: "w", job: "j", text: "secret" }));
  await eraseJob("j");
  await restoreAndEraseAgain();
  expect(await work("ana")).toEqual({ visit: undefined, rejected: [] });
  const bo = await work("bo", ({ visits }) => expect(visits.list()).toEqual([]));
  expect(codes(bo)).toEqual(["record_erased"]);
  expect((await kept()) + JSON.stringify(bo)).not.toContain("secret");
});

test.for(["work", "offline"] as const)(
  "a colleague's edit to a lost child of an erased record loses its values (%s)",
  async (how) => {
    const world = await withVisit();
    const { work, restore, eraseJob, kept } = world;
    await work("bo");
    await world[how]("bo", addSecret);
    await restore();
    expect(JSON.stringify(await work("bo"))).toContain("secret");
    await eraseJob("j");
    expect((await kept()) + JSON.stringify(await work("bo"))).not.toContain("secret");
  },
);

test("so does an edit to a lost grandchild, which arrives after the erasure", async () => {
  const { work, restore, eraseJob, kept } = await withVisit();
  await work("ana", ({ readings }) => readings.create({ id: "r", visit: "v" }));
  await work("bo", ({ readings }) => readings.update("r", { text: "secret" }));
  await restore();
  await eraseJob("j");
  expect(codes(await work("bo"))).toEqual(["record_missing"]);
  await eraseJob("k"); // which waits for the search that is due
  expect((await kept()) + JSON.stringify(await work("bo"))).not.toContain("secret");
});
