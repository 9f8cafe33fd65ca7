// Long chains of merged writes, and the conflicts that a device keeps. No server takes part.

import { expect, test } from "vitest";
import { Pass } from "../src/lens/chain.js";
import { CHAINED, losses } from "../src/lens/conflict.js";
import { Deletions } from "../src/lens/deletion.js";
import {
  CREATE,
  DELETE,
  DELETION,
  ERASE,
  makeDiff,
  NOBODY,
  REFUSE,
  Translator,
  UPDATE,
} from "../src/lens/index.js";
import type { Conflict, OpKind, StoredRecord, Version } from "../src/lens/index.js";
import { merged } from "../src/lens/merge.js";
import { RETRY_LAUNCH } from "../src/lens/rebase.js";
import { addConflicts, byArrival, ChainedReader } from "../src/store/conflicts.js";
import { erase } from "../src/store/erase.js";
import { CONFLICTS, ERASING, updateDevice } from "../src/store/layout.js";
import { Rows, Transaction } from "../src/store/rows.js";
import { changesAt } from "../src/sync/intake.js";
import type { ServerFrame } from "../src/wire/frames.js";
import { fernhollow, inline } from "./support/schemas.js";

/** Ana's device, which applies the edits of a log to records of Fernhollow's version 2. */
class Device {
  readonly translator = new Translator(fernhollow(2).versions, [{ head: 2, latest: 2 }]);
  readonly rows = new Rows();
  readonly table = this.translator.shape(1, "inspections")!.slot;
  private readonly records = new Map<string, StoredRecord>();
  private found: Conflict[] = [];
  position = 0;

  constructor() {
    this.transact((tx) => updateDevice(tx, { author: "ana" }));
  }

  transact(work: (tx: Transaction) => void) {
    const tx = new Transaction(this.rows);
    work(tx);
    this.rows.apply(tx.writes());
  }

  slot = (field: string) =>
    this.translator
      .shape(field === "address" ? 1 : 2, this.table)!
      .fields.find((f) => f.path === field)!.slot;

  /** Logs an edit with an op for each value. */
  write(author: string, seen: number, id: string, field: string, values: string[], base?: string) {
    const record = this.records.get(id) ?? { born: 0, deleted: false, cells: [] };
    const from = { ...NOBODY, position: ++this.position, version: 2, author, launch: 1, seen };
    values.forEach((value, i) => {
      const sets = [
        { slot: this.slot(field), value, ...(base && { base: makeDiff(base, value) }) },
      ];
      const kind: OpKind = record.born ? UPDATE : CREATE;
      this.translator.apply(record, { kind, table: this.table, id, sets }, i, from, this.found);
    });
    this.records.set(id, record);
    return record;
  }

  /** Stores the conflicts that have been found since the last time. */
  store(times = 1) {
    for (let n = 0; n < times; n++)
      this.transact((tx) => addConflicts(tx, "crew", this.found, this.translator));
    this.found = [];
  }

  /** Returns the values that have lost. */
  lost() {
    const reader = new ChainedReader(this.translator);
    return [...this.rows.all(CONFLICTS)]
      .sort(byArrival)
      .flatMap(([key, row]) => (row.first ? reader.losses(this.rows, key, row) : [row]))
      .filter((conflict) => !merged(this.translator.nodes, conflict))
      .map(({ lost }) => lost.value);
  }

  /** Ana and Bo, who have seen only the create, take turns to change their own parts of an address. */
  takeTurns(id: string, turns: number, between = () => {}) {
    const record = this.write("office", 0, id, "address", ["0, c, 0"]);
    const seen = this.position;
    for (let n = 1; n <= turns; n++) {
      this.write("ana", seen, id, "address", [`${n}, c, 0`], `${n - 1}, c, 0`);
      this.write("bo", seen, id, "address", [`0, c, ${n}`], `0, c, ${n - 1}`);
      between();
    }
    return { record, seen };
  }
}

test("a device stores each cell of a chain once, however its edits come", () => {
  const device = new Device();
  const { seen } = device.takeTurns("i", 200, () => device.store(2));
  device.write("cy", seen, "i", "street", ["Oak"], "0");
  device.store(2);
  expect(device.lost().at(-1)).toBe("200, c, 0");
  const chained = [...device.rows.all(CONFLICTS).values()].filter(({ first }) => first);
  expect(chained.flatMap(({ before }) => before)).toHaveLength(400);

  const ops = [{ kind: ERASE as OpKind, table: device.slot("address"), id: "", sets: [] }];
  device.transact((tx) => (tx.put(ERASING, "crew", { ops }), erase(tx, () => new Set())));
  expect(JSON.stringify([...device.rows])).not.toContain(", c, ");
});

test("a chained conflict that a restore has undone does not follow itself when its write is sent again", () => {
  const [device, restored] = [new Device(), new Device()];
  device.takeTurns("i", 200, () => device.store());
  const [key, row] = [...device.rows.all(CONFLICTS)].sort(byArrival).at(-1)!;
  device.transact((tx) => tx.put(CONFLICTS, key, { ...row, undone: true }));
  restored.rows.apply([...device.rows]);
  restored.takeTurns("i", 200);
  restored.store();
  const rows = [...restored.rows.all(CONFLICTS)].sort(byArrival);
  expect(rows.filter(([key, { after }]) => after === key)).toEqual([]);
  expect(rows.at(-1)![1]).toMatchObject({ won: row.won, first: row.first });
  expect(rows.at(-1)![1].undone).toBeUndefined();
});

test("a read after one more write runs the lenses of a few cells, and not of the whole chain", () => {
  const device = new Device();
  const { record, seen } = device.takeTurns("i", 200);
  const read = () =>
    device.translator.slotValue(device.slot("address"), structuredClone(record.cells));
  expect(read()).toBe("200, c, 200");
  let runs = 0;
  const [hop] = device.translator.nodes.get(device.slot("address"))!.route;
  const { run } = hop;
  Object.assign(hop, { run: (...args: Parameters<typeof run>) => (runs++, run(...args)) });
  device.write("cy", seen, "i", "city", ["Ely"], "c");
  expect([read(), runs < 100]).toEqual(["200, Ely, 200", true]);
  // What is remembered is of no use once an early cell differs.
  record.cells[0] = { ...record.cells[0], value: "0, York, 0" };
  record.cells.pop();
  expect(read()).toBe("200, York, 200");
});

test.each([
  ["its own chain", "mallory", "city"],
  ["its own chain of the whole field", "mallory", "address"],
  ["another's chain", "bo", "address"],
])("an edit of many writes to %s does not look at every cell for each", (_, builder, field) => {
  const [device, length, writes] = [new Device(), 1000, 1000];
  const record = device.write("ana", 0, "i", "address", ["s, c, 1"]);
  const spell = (city: string) => (field === "city" ? city : `s, ${city}, 1`);
  const cities = Array.from({ length }, (_, i) => spell(`c${i}`));
  device.write(builder, 0, "i", field, cities, spell("q"));
  device.store();
  let looks = 0;
  record.cells = record.cells.map(
    (cell) => new Proxy(cell, { get: (_, key) => (looks++, Reflect.get(cell, key)) }),
  );
  device.write(
    "mallory",
    0,
    "i",
    "postcode",
    Array.from({ length: writes }, (_, i) => `p${i}`),
  );
  device.store();
  expect(record.cells).toHaveLength(length + 2);
  expect(looks).toBeLessThan(length * writes);
  expect(device.translator.slotValue(device.slot("address"), record.cells)).toBe("s, c999, p999");
});

test("a change stands although the write does not read its cell", () => {
  const device = new Device();
  const record = device.write("office", 0, "i", "address", ["s, c, 1"]);
  device.write("office", 1, "i", "address", ["road, c, 1"]);
  device.write("ana", 1, "i", "postcode", ["2"], "1");
  device.write("bo", 1, "i", "city", ["Ely"], "c");
  device.write("cy", 4, "i", "street", ["lane"]);
  device.write("cy", 5, "i", "postcode", ["3"]);

  // Only the city still depends on Ana's cell, and Di replaces that first.
  const sets = [
    { slot: device.slot("city"), value: "York" },
    { slot: device.slot("postcode"), value: "2", base: makeDiff("1", "2") },
  ];
  const from = { ...NOBODY, position: 7, version: 2, author: "di", launch: 1, seen: 1 };
  const found: Conflict[] = [];
  device.translator.apply(
    record,
    { kind: UPDATE, table: device.table, id: "i", sets },
    0,
    from,
    found,
  );
  const shown = found.flatMap(losses).filter((c) => !merged(device.translator.nodes, c));
  expect(shown.map(({ lost }) => lost.value)).toContain("3");
  expect(shown.map(({ lost }) => lost.author)).not.toContain("ana");
});

test("writes that have merged never take the place of a real conflict", () => {
  const device = new Device();
  const { seen } = device.takeTurns("chain", 40);
  device.write("bo", seen, "chain", "street", ["Oak"], "0");
  device.write("ana", 0, "short", "address", ["14 Elm, c, 0"]);
  device.write("bo", 0, "short", "address", ["16 Elm, c, 0"], "12 Elm, c, 0");
  device.store();
  const real = device.lost().sort();
  expect(real).toEqual(expect.arrayContaining(["14 Elm, c, 0", "40, c, 0"]));
  for (let i = 0; i < 10_100; i++) device.takeTurns(`i${i}`, 1);
  device.store();
  expect(device.lost().sort()).toEqual(real);
  expect(device.rows.all(CONFLICTS).size).toBeLessThan(10_000);
});

test("an edit that overwrites one value again and again leaves one conflict", () => {
  const device = new Device();
  device.write("ana", 0, "i", "address", ["5 High St, Leeds, LS1"]);
  device.write(
    "mallory",
    0,
    "i",
    "city",
    Array.from({ length: 4096 }, (_, i) => `c${i}`),
  );
  device.store(2);
  expect([...device.rows.all(CONFLICTS).values()].map(({ won }) => won.value)).toEqual(["c4095"]);
});

test("a clash over an item of a large array keeps the lost value", () => {
  const { versions } = inline(
    "{create: c, fields: {photos: {type: array, of: {url: string, caption: string}}}}",
    "{alter: c.photos, type: list, key: url}",
  );
  const translator = new Translator(versions, [{ head: 2, latest: 2 }]);
  const { slot: table, fields } = translator.shape(2, "c")!;
  const photo = (id: string, caption: string) => ({ id, url: id, caption });
  const [first, bo] = [[photo("a", "-")], [photo("a", "Bo's"), photo("b", "x".repeat(20_000))]];
  const record: StoredRecord = { born: 0, deleted: false, cells: [] };
  const found: Conflict[] = [];
  [first, bo, [photo("a", "Ana's")]].forEach((value, i) => {
    const sets = [{ slot: fields[0].slot, value, base: makeDiff(i ? first : null, value) }];
    const from = { ...NOBODY, position: i + 1, version: 2, author: `${i}`, launch: 1, seen: 1 };
    translator.apply(record, { kind: i ? UPDATE : CREATE, table, id: "i", sets }, 0, from, found);
  });
  const losses = new Pass(translator.nodes, table, () => false).losses(found[0]);
  expect(losses.map(({ lost }) => lost.value)).toEqual([bo]);
  expect(translator.slotValue(fields[0].slot, record.cells)).toEqual([photo("a", "Ana's"), bo[1]]);
});

// Ana's postcode holds the separator, so Bo's address is tracked. Di overwrites parts of it, and Bo is told. Long names chain the conflicts.
test.each([0, 3000])("a tracked whole is not lost again, with names of %d bytes", (bytes) => {
  const { versions } = inline(
    "{create: c, fields: {address: string}}",
    `{split: c.address, into: [street, city, postcode], separator: ", ", rest: street}`,
    "{split: c.postcode, into: [district, sector], pattern: '^(?P<district>[a-z]+)-(?P<sector>[0-9]+)$'}",
  );
  const [split] = versions[1].lenses!;
  const texts = { [Math.min(...split.introduces)]: split.text };
  const translator = new Translator(versions, [{ head: 3, latest: 3, texts }]);
  const table = translator.shape(1, "c")!.slot;
  const writes: [string, number, string, string | null, (string | null)?][] = [
    ["office", 1, "address", null],
    ["ana", 2, "postcode", "35560, wip ", "53.5,11209,ls-1"],
    ["bo", 1, "address", "open, 10445, 41176, 36851"],
    ["di", 3, "district", "53.5, 16727, New,  wip ", "done,22064"],
    ["di", 2, "city", "53544,ask Sam,ls-1,85117", null],
    ["di", 2, "street", "ask Sam, 53.5, 58089", "-1.25"],
    ["ana", 2, "postcode", "Zoë, -1.25", "35560, wip "],
  ];
  const record: StoredRecord = { born: 0, deleted: false, cells: [] };
  const found: Conflict[] = [];
  writes.forEach(([name, version, field, value, base], i) => {
    const { slot } = translator.shape(version, "c")!.fields.find(({ path }) => path === field)!;
    const sets = [{ slot, value, ...(base !== undefined && { base: makeDiff(base, value) }) }];
    const author = name + "x".repeat(bytes);
    const from = { ...NOBODY, position: i + 1, version, author, launch: 1, seen: 1 };
    translator.apply(record, { kind: i ? UPDATE : CREATE, table, id: "r", sets }, 0, from, found);
  });
  const pass = new Pass(translator.nodes, table, () => false);
  const winners = found
    .flatMap((conflict) => (conflict.kind === CHAINED ? pass.losses(conflict) : losses(conflict)))
    .filter((conflict) => conflict.lost.position === 3 && !merged(translator.nodes, conflict))
    .map(({ won }) => won.position);
  expect(winners).not.toHaveLength(0);
  expect(winners).not.toContain(7);
});

test("a delete is searched for hidden work to any depth", () => {
  const [table, parent, depth] = [4096, 4097, 50_000];
  const folders = { slot: table, link: { table, slot: parent } };
  const deletions = new Deletions([{ number: 1, tables: [folders] } as unknown as Version]);
  const won = { ...NOBODY, position: depth + 1, author: "bo", slot: 0, value: null };
  const folder = (n: number): StoredRecord => {
    const cells = [{ ...NOBODY, position: n, author: "ana", slot: parent, value: `${n - 1}` }];
    return { born: 1, deleted: n === 1, deletion: won, cells };
  };
  const source = {
    record: (_: number, id: string) => folder(+id),
    children: (_table: number, _link: number, id: string) =>
      +id < depth ? [{ id: `${+id + 1}`, record: folder(+id + 1) }] : [],
  };
  const conflict: Conflict = { kind: DELETION, table, id: "1", lost: won, won, seen: 0 };
  expect(deletions.burials(conflict, source)).toHaveLength(depth);
});

test("changes that follow each other in one space are applied together", () => {
  const change = (position: number, space = "crew", via = "") =>
    ({ kind: "change", space, via, position, edits: [new Uint8Array()] }) as ServerFrame;
  const backlog = Array.from({ length: 200 }, (_, i) => change(i + 1));
  expect(changesAt(backlog, 0)).toHaveLength(128);
  for (const next of [change(4), change(3, "other"), change(3, "crew", "moved from")])
    expect(changesAt([change(1), change(2), next], 0)).toHaveLength(2);
});

test("a held edit conflicts with every delete but that of its own device", () => {
  const { translator, table } = new Device();
  const refusals = (deleter: string, launch: number) => {
    const record: StoredRecord = { born: 1, deleted: false, cells: [] };
    const found: Conflict[] = [];
    const from = { ...NOBODY, version: 1, seen: 1, revision: 1, seq: 1 };
    const op = { table, id: "i", sets: [] };
    const deletion = { ...from, position: 2, author: deleter, launch: 7 };
    translator.apply(record, { ...op, kind: DELETE }, 0, deletion);
    const held = { ...from, position: 3, author: "van", launch };
    translator.apply(record, { ...op, kind: REFUSE, refused: [] }, 0, held, found);
    return found.length;
  };
  expect(refusals("van", RETRY_LAUNCH)).toBe(0);
  expect(refusals("office", RETRY_LAUNCH)).toBe(1);
  expect(refusals("van", 8)).toBe(1);
});
