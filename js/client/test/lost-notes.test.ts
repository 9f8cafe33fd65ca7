// A restored form whose earlier save has no note is judged by who has written the record.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, expect, onTestFinished, test } from "vitest";
import { places } from "../src/api/collection.js";
import { erase, erasuresIn } from "../src/store/erase.js";
import { blankNote, changeHistory, dropHistory, keptNotes } from "../src/store/history.js";
import { numbered, REJECTED, WRITERS } from "../src/store/layout.js";
import { MAX_WRITERS } from "../src/store/queue.js";
import type { Transaction } from "../src/store/rows.js";
import { memory } from "../src/storage/memory.js";
import { startCluster } from "./support/cluster.js";
import { launch, scratchDir, SPACE } from "./support/device.js";
import { generate } from "./support/schemas.js";

const PART = "{name: string}";
const JOBS = `{create: jobs, fields: {notes: string, status: string, isolated: bool, stock: {type: int, merge: sum}, list: {type: list, of: ${PART}},
  array: {type: array, of: ${PART}}}}`;

/** Ana's form has saved some changes. Her device then loses something, and she relaunches. */
async function restored(changes: object, lose: (tx: Transaction) => void) {
  const dir = scratchDir();
  writeFileSync(join(dir, "1.yaml"), `{version: 1, steps: [${JOBS}]}`);
  const { url, stop } = await startCluster("--migrations", dir);
  onTestFinished(stop);
  const online = { url, schema: generate(1, dir) };
  const storage = memory();
  const [first, bo] = [await launch(1, { ...online, storage }), await launch(1, online)];
  await bo.jobs.create({ id: "j", isolated: false, stock: 10, array: [] });
  for (const { db } of [bo, first]) await db.synced();
  const shown = structuredClone(first.jobs.get("j"));
  await first.jobs.update(shown, { ...shown, ...changes });
  for (const { db } of [first, bo]) await db.synced();
  const { store } = places.get(first.jobs)!;
  await store.transact(lose);
  const later = structuredClone(first.jobs.get("j"));
  const notes = keptNotes(store.rows, SPACE).map(({ note }) => note);
  await first.db.close();
  const ana = await launch(1, { ...online, storage });
  const boWrites = async (change: (job: any) => unknown) => {
    await bo.jobs.update("j", (job: any) => void change(job));
    for (const { db } of [bo, ana]) await db.synced();
  };
  return { ana, boWrites, shown, later, notes };
}

const eraseAField = (tx: Transaction) => erase(tx, [{ space: SPACE, table: 9999, id: "" }]);

const LOSSES = {
  "the history is dropped": dropHistory,
  "a field is erased": eraseAField,
  "release 0.3 made the save": (tx: Transaction) =>
    changeHistory(tx, (edit) => ({
      ...edit,
      ops: edit.ops.map((op) => ({ ...op, note: undefined })),
    })),
};

describe.each(Object.entries(LOSSES))("if %s", (_, lose) => {
  test.each(["list", "array"])("a restored form adds its item to the %s once", async (field) => {
    const values = { [field]: [{ name: "Valve" }] };
    const { ana, boWrites, shown } = await restored(values, lose);
    await ana.jobs.update(shown, values);
    expect(ana.db.pending).toEqual([]);
    await boWrites((job) => job[field].push({ name: "Pump" }));
    await expect(ana.jobs.update(shown, values)).rejects.toMatchObject({ code: "invalid" });
    expect(ana.jobs.get("j")[field]).toHaveLength(2);
  });

  test("what it takes back is listed, and a colleague's change is not", async () => {
    const { ana, boWrites, shown } = await restored({ isolated: true }, lose);
    await boWrites((job) => (job.status = "urgent"));
    await ana.jobs.update(shown, { ...shown, notes: "Still live" });
    expect(ana.db.rejected).toMatchObject([{ ops: [{ set: { isolated: false } }] }]);
  });

  test("a later form adds its entry beside a colleague's equal one, and lists nothing", async () => {
    const { ana, boWrites, later } = await restored({ list: [{ name: "Valve" }] }, lose);
    await boWrites((job) => job.list.push({ name: "Pump" }));
    await ana.jobs.update(later, { ...later, list: [...later.list, { name: "Pump" }] });
    expect([ana.jobs.get("j").list.length, ana.db.rejected]).toEqual([3, []]);
  });

  test.each(["list", "array"])(
    "a colleague's equal item in the %s is not taken for a later form's",
    async (field) => {
      const { ana, boWrites, later } = await restored({ [field]: [{ name: "Valve" }] }, lose);
      await boWrites((job) => job[field].push({ name: "Pump" }));
      const before = structuredClone(ana.jobs.get("j"));
      // Either the device knows whose it is, and adds the form's too, or it refuses.
      const values = { [field]: [...later[field], { name: "Pump" }] };
      const refusal = await ana.jobs.update(later, values).then(
        () => undefined,
        (error) => error.code,
      );
      expect(ana.jobs.get("j")[field].length).toBe(
        before[field].length + (refusal === "invalid" ? 0 : 1),
      );
    },
  );

  test("a later form's withdrawal counts beside a colleague's equal one", async () => {
    const { ana, boWrites, later } = await restored({ stock: 9 }, lose);
    await boWrites((job) => (job.stock = 8));
    await ana.jobs.update(later, { ...later, stock: 8 });
    expect(ana.jobs.get("j").stock).toBe(7);
  });

  test("a copy that this launch has made lists nothing", async () => {
    const { ana, boWrites } = await restored({ array: [{ name: "Valve" }] }, lose);
    const shown = structuredClone(ana.jobs.get("j"));
    await boWrites((job) => job.array.push({ name: "Pump" }));
    await ana.jobs.update(shown, { ...shown, notes: "Gate" });
    expect([ana.jobs.get("j").array.length, ana.db.rejected]).toEqual([2, []]);
  });
});

test.each(["list", "array"])(
  "a save to the %s is not repeated once its writer is forgotten",
  async (field) => {
    const values = { [field]: [{ name: "Valve" }] };
    const { ana, shown } = await restored(values, (tx) => {
      dropHistory(tx);
      for (const [writer] of new Map(tx.all(WRITERS))) tx.delete(WRITERS, writer);
      for (let edits = 1; edits <= MAX_WRITERS; edits++)
        tx.put(WRITERS, String(edits), { user: "", edits });
    });
    await ana.jobs.update(shown, values);
    expect(ana.jobs.get("j")[field]).toHaveLength(1);
  },
);

test.each([{ list: [{ name: "Valve" }] }, { array: [{ name: "Valve" }] }, { stock: 9 }])(
  "a held save of release 0.3 is not repeated: %j",
  async (values) => {
    const { ana } = await restored(values, (tx) => {
      changeHistory(tx, (edit) => {
        const ops = edit.ops.map((op) => ({ ...op, note: undefined }));
        tx.put(REJECTED, numbered(1), { ...edit, ops, code: "rule_undecided", reason: "" });
        return edit;
      });
      dropHistory(tx);
    });
    const shown = structuredClone(ana.jobs.get("j"));
    const [[name, value]] = Object.entries(values);
    const again = { [name]: name === "stock" ? 8 : [...shown[name], ...value] };
    await expect(ana.jobs.update(shown, again)).rejects.toThrow(/is held/);
    await ana.jobs.update(shown, { notes: "Gate" });
    await ana.jobs.update(ana.jobs.get("j"), again);
    expect(ana.db.pending).toHaveLength(2);
  },
);

test("an erased field is asked about for a rejected edit that has only a digest of it", () => {
  const note = { id: "j", from: "digest", saved: "digest", fields: [] };
  const edit = { space: SPACE, ops: [{ table: 1, id: "j", writes: [], note }] };
  const rows: any = {
    get() {},
    all: (bucket: string) => (bucket === REJECTED ? [["1", edit]] : []),
  };
  const answer: any = { space: SPACE, records: [{ table: 2, id: "" }] };
  expect(erasuresIn(rows, answer)).toHaveLength(1);
  Object.assign(edit.ops[0], { note: blankNote(note) });
  expect(erasuresIn(rows, answer)).toEqual([]);
});

test("an erasure leaves no digest in a note", async () => {
  const { notes } = await restored({ notes: "Gate code 1234" }, eraseAField);
  expect(notes).toEqual([{ id: "j", fields: [["notes"]] }]);
});
