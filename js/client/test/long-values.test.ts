// A long array, list or text is handled by what changes in it, and must come out as if it were handled whole.

import { expect, test, vi } from "vitest";
import { Translator } from "../src/lens/index.js";
import { addToHistory, changeHistory, takeHistory } from "../src/store/history.js";
import { history, numbered, SPACES } from "../src/store/layout.js";
import { Rows, Transaction } from "../src/store/rows.js";
import { memory } from "../src/storage/memory.js";
import { readEdits, writeEdits } from "../src/wire/batch.js";
import { Reader, Writer } from "../src/wire/codec.js";
import { encodeEdit } from "../src/wire/edit.js";
import { crew, items } from "./support/crew.js";
import { backUp, launch, SPACE } from "./support/device.js";
import { inline } from "./support/schemas.js";

const times = (n, f) => Array.from({ length: n }, (_, i) => f(i));
const READINGS = "{type: list, of: {psi: int}}";

test("a backlog on one array, read back from the storage, shows whole at every step of a race", async () => {
  const parts = items(...times(150, (i) => `Part ${i}`));
  const { cluster, bo, schemaOf } = await crew({ parts });
  const options = { url: cluster.url, schema: schemaOf(1), storage: memory() };
  const before = await launch(1, options);
  await before.db.synced();
  before.db.disconnect();
  const change = (device, edit) => (
    edit(parts),
    device.jobs.update("j", (d) => void edit(d.parts))
  );
  await change(bo, (list) => (list[149].done = true));
  for (let i = 0; i < 40; i++) {
    await change(before, (list) => (list[i].text = `Mine ${i}`));
    await change(before, (list) => list.push({ text: `New ${i}`, done: false }));
    await change(before, (list) => list.splice(60, 1));
  }
  await Promise.all([bo.db.synced(), before.db.close()]);

  const { db, jobs } = await launch(1, { ...options, connect: false });
  const shown = new Set();
  db.subscribe(() => shown.add(`${jobs.get("j").parts.map(({ text }) => text)}`));
  db.connect();
  for (const each of [db, bo.db]) await each.synced();
  expect([...shown]).toEqual([`${parts.map(({ text }) => text)}`]);
  expect([jobs.get("j").parts, bo.jobs.get("j").parts]).toEqual([parts, parts]);
});

test("an append to a list reads no other entry", async () => {
  const schema = inline(`{create: jobs, fields: {readings: ${READINGS}}}`);
  const { jobs } = await launch(1, { schema });
  await jobs.create({ id: "j", readings: times(200, (psi) => ({ psi })) });
  jobs.get("j");
  const views = vi.spyOn(Translator.prototype, "view");
  await jobs.update("j", (d) => void d.readings.push({ psi: 200 }));
  expect(jobs.get("j").readings.map(({ psi }) => psi)).toEqual(times(201, (psi) => psi));
  expect(views.mock.calls.length).toBeLessThan(5);
});

test("long lists that two devices change show what a new launch reads", async () => {
  const { cluster, schemaOf, newApp } = await crew({}, `{add: jobs.readings, ${READINGS.slice(1)}`);
  const [schema, storage] = [schemaOf(2), memory()];
  const devices = [await launch(2, { url: cluster.url, schema, storage }), await newApp()];
  const model = { a: times(30, (i) => i), b: times(30, (i) => 30 + i) };
  for (const id in model)
    await devices[0].jobs.create({ id, readings: model[id].map((psi) => ({ psi })) });
  const edits = [
    (list, n, wrap) => list.push(wrap(n)),
    (list, n, wrap) => list.splice(n % 23, 0, wrap(n)),
    (list, n) => list.splice(n % 19, 1),
    (list, n) => list.splice(n % 17, 0, ...list.splice(n % 13, 1)),
    (list, n, wrap) => list.push(wrap(n), wrap(-n)),
  ];
  const read = ({ jobs }, id) => jobs.get(id).readings.map(({ psi }) => psi);
  for (let n = 100; n < 160; n++) {
    const [device, id, edit] = [devices[n % 2], n % 3 ? "a" : "b", edits[n % 5]];
    for (const { db } of [...devices, devices[0]]) await db.synced();
    for (const each of devices) expect({ a: read(each, "a"), b: read(each, "b") }).toEqual(model);
    edit(model[id], n, (psi) => psi);
    await device.jobs.update(id, (d) => void edit(d.readings, n, (psi) => ({ psi })));
    expect(read(device, id)).toEqual(model[id]);
    if (n % 7 > 0) continue;
    const [moving] = device.jobs.get("a").readings;
    await device.jobs.update("a", (d) => void d.readings.shift());
    await device.jobs.update("b", (d) => void d.readings.push(moving));
    model.b.push(model.a.shift());
  }
  const fresh = await launch(2, { schema, storage: await backUp(storage) });
  expect(read(fresh, "a")).toEqual(model.a);
});

/** Long texts that grow, shrink and repeat, between short ones. */
const NOTES = times(200, (n) => {
  const [text, at] = [times(300 + (n % 7), (i) => `é${i}`).join(" "), (n * 97) % 1500];
  return n % 11 === 5 ? `Short ${n}` : `${text.slice(0, at)}<${n}>${text.slice(at + (n % 3))}`;
});

test("values that repeat the last in their column come back as they were", () => {
  const values = NOTES.flatMap((text, n) => (n % 9 ? text : [text, text, null, text.split(" ")]));
  const bodies = values.map((value, n) => {
    const writes = [{ slot: n % 4 ? 2 : 18, value, base: n % 2 ? ["old", n, 1] : undefined }];
    const seen = { cursor: { epoch: 1, position: 1 } };
    return encodeEdit({ time: n, ops: [{ table: 5, id: "j", writes, seen }] });
  });
  const bytes = writeEdits(new Writer(), bodies).finish();
  const hex = (list) => list.map((body) => Buffer.from(body).toString("hex"));
  expect(hex(readEdits(new Reader(bytes)))).toEqual(hex(bodies));
  const r = new Reader(bytes);
  const [, layout] = [r.number(), r.number()];
  expect(layout).toBeGreaterThan(100_000);
});

test("a node reads such values as they were written", async () => {
  const { cluster, ana } = await crew({});
  ana.db.disconnect();
  for (const [n, notes] of NOTES.entries()) await ana.jobs.create({ id: `n${1000 + n}`, notes });
  ana.db.connect();
  await ana.db.synced();
  const url = `${cluster.url}/v1/spaces/${SPACE}/records/jobs?version=1&limit=1000`;
  const { records } = await (await fetch(url)).json();
  expect(records.map(({ notes }) => notes)).toEqual([null, ...NOTES]);
});

function withHistory(count = 30) {
  const tx = new Transaction(new Rows());
  tx.put(SPACES, SPACE, { cursor: 1, epoch: 1 });
  const edits = times(count, (n) => {
    const writes = [
      { slot: 2, value: `${"é😀".repeat(200)}word ${n}.${"x".repeat(600)}` },
      { slot: 3, value: times(100, (i) => ({ i, done: i === n })) },
    ];
    return [numbered(n + 1), { space: SPACE, ops: [{ id: "abc"[n < 160 ? n % 2 : 2], writes }] }];
  });
  addToHistory(tx, edits);
  return { tx, edits, row: [...tx.all(history(SPACE))][0][1] };
}

test("decided edits are kept as differences, and come back whole", () => {
  const { tx, edits, row } = withHistory();
  expect(row.length).toBeLessThan(JSON.stringify(edits).length / 4);
  changeHistory(tx, (edit) => edit);
  expect([...takeHistory(tx)]).toStrictEqual(edits);
});

test("a decided edit is never rebuilt from the wrong value if an earlier one is damaged", () => {
  const { tx, edits, row } = withHistory(200);
  const damaged = row.slice();
  damaged[Buffer.from(row).indexOf(`${numbered(65)}[`) + 20] ^= 1;
  tx.put(history(SPACE), numbered(1), damaged);
  expect([...takeHistory(tx)]).toEqual(edits.filter((_, n) => n < 64 || n >= 160));
});
