// The cost of seeing edits through lenses. Run with: npx tsx bench/lens.ts

import {
  Catalog,
  install,
  missingRecord,
  NOBODY,
  prune,
  stepsOf,
  Translator,
} from "../src/lens/index.js";
import type { Lens, StoredRecord, Value, Version } from "../src/lens/index.js";
import { scripts } from "../test/support/scripts.js";

const EDITS_PER_RUN = 500_000;
const RUNS = 5;

/** Applies one-field edits written at v1, and after each reads the whole record at another version. */
function measure(
  name: string,
  versions: Version[],
  record: StoredRecord,
  writes: Record<string, (i: number) => Value>,
): void {
  const translator = new Translator(versions);
  const [writer] = translator.shapes(1);
  const [reader] = translator.shapes(versions.length);
  const ops = Array.from({ length: 1000 }, (_, i) =>
    Object.entries(writes).map(([path, value]) => [
      {
        slot: writer.fields.find((field) => field.path === path)!.slot,
        value: value(i),
        fill: false,
      },
    ]),
  ).flat();
  const rates = Array.from({ length: 1 + RUNS }, () => {
    const start = performance.now();
    for (let i = 0; i < EDITS_PER_RUN; i++) {
      const op = {
        home: "",
        table: writer.slot,
        id: "r",
        create: false,
        writes: ops[i % ops.length],
      };
      const stamp = { ...NOBODY, position: i + 1, version: 1, author: "ana" };
      install(record, stepsOf({ stamp, ops: [op], effects: [] })[0]);
      prune(translator.nodes, record.cells);
      // Only a status that falls back is marked.
      const { untranslated } = translator.view(reader, "r", record);
      if (untranslated.some(({ field }) => field !== "status")) throw new Error(name);
    }
    return Math.round(EDITS_PER_RUN / (performance.now() - start));
  });
  const sorted = rates.slice(1).sort((a, b) => a - b); // the first run warms up
  console.log(`${name}: ${sorted[RUNS >> 1]}k edits/s (${sorted[0]}k to ${sorted[RUNS - 1]}k)`);
}

/** A record of two fields: notes, with no lens, and n, which every later version converts. */
function chain(length: number): Version[] {
  const [table, notes] = [4097, 4098];
  return Array.from({ length }, (_, i): Version => {
    const n = (i + 1) * 4096;
    const fields = [
      { path: "n", slot: n },
      { path: "notes", slot: notes },
    ];
    const lens = {
      kind: "convert",
      consumes: [n - 4096],
      introduces: [n],
      up: [["mul", ["input", 0], 1.5]],
      down: [["div", ["input", 0], 1.5]],
    } as Lens;
    const kinds = i === 0 ? (["number", "table", "string"] as const) : (["number"] as const);
    return {
      number: i + 1,
      parent: i,
      fingerprint: "",
      level: 1,
      slots: kinds.map((kind) => ({ name: kind, table, type: { kind } })),
      tables: [{ slot: table, name: "c", fields }],
      lenses: i === 0 ? [] : [lens],
    };
  });
}

const empty = (): StoredRecord => ({ ...missingRecord(), born: 1 });
const notes = { notes: (i: number) => `Visit ${i}` };
measure("a field with no lens, 1 version", chain(1), empty(), notes);
measure("a field with no lens, 52 versions", chain(52), empty(), notes);
measure("one field through 5 converts", chain(6), empty(), { n: (i) => i + 0.5 });

const { steps } = scripts().find(({ name }) => name.startsWith("fernhollow: five versions"))!;
const catalog = new Catalog(steps.filter((step) => step.entry).map((step) => step.entry));
const { set } = steps.find((step) => step.named).named[0];
const [inspections] = new Translator(catalog.versions.values()).shapes(1);
const cells = inspections.fields
  .filter(({ path }) => path in set)
  .map(({ path, slot }) => ({
    stamp: { ...NOBODY, version: 1 },
    slot,
    value: set[path],
    fill: false,
  }));
measure(
  "Fernhollow, v1 to v5 through all 5 lenses",
  [...catalog.versions.values()],
  { ...empty(), cells },
  {
    address: (i) => `Flat 2, ${i} High St, Leeds, LS1`,
    status: (i) => ["Open", "wip", "ask Sam"][i % 3],
    inspector: (i) => `Inspector ${i}`,
    pressure_psi: (i) => i / 10,
  },
);
