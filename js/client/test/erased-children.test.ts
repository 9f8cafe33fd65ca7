import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { erase } from "../src/store/erase.js";
import { addToHistory, takeHistory } from "../src/store/history.js";
import { SPACES } from "../src/store/layout.js";
import { Rows, Transaction } from "../src/store/rows.js";
import { shapeshift } from "./support/cluster.js";
import { crew } from "./support/crew.js";
import { launch, SPACE } from "./support/device.js";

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

// A known issue: only the create says whose child the visit was, and Ana never sends it again.
test.fails("a colleague's edit to a lost child of an erased record loses its values", async () => {
  const { cluster, backUp, schemaOf } = await crew(
    {},
    "{create: visits, fields: {job: {type: ref, to: jobs, on_delete: cascade}, text: string}}",
  );
  const restore = await backUp();
  const [ana, bo] = [memory(), memory()];
  async function work(storage, url, edit?) {
    const { db } = await launch(2, { url, schema: schemaOf(2), storage });
    await db.synced();
    await edit?.(db.space(SPACE));
    await db.synced();
    await db.close();
  }
  await work(ana, cluster.url, ({ visits }) => visits.create({ id: "v", job: "j", text: "first" }));
  await work(bo, cluster.url, ({ visits }) => visits.update("v", { text: "gone-second" }));

  const { url } = await restore();
  await work(bo, url);
  await shapeshift("erase", "record", SPACE, "jobs", "j", "--version", "2", "--url", url);
  const kept = await fetch(`${url}/v1/spaces/${SPACE}/rejections?version=2`);
  expect(await kept.text()).not.toContain("gone-second");
});
