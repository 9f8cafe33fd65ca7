// What the shared scripts cannot say: things that only JavaScript can get wrong.

import { generateKeyBetween } from "fractional-indexing";
import { describe, expect, test } from "vitest";
import {
  NOBODY,
  CREATE,
  Catalog,
  Translator,
  UPDATE,
  bornKey,
  holds,
  makeDiff,
  put,
} from "../src/lens/index.js";
import type { Cell, Entry, Lens, Type, Value, Version } from "../src/lens/index.js";

const [TABLE, TEXT, COUNT, SIZE] = [4096, 4097, 4098, 8192];

const v1: Version = {
  number: 1,
  parent: 0,
  fingerprint: "one",
  level: 1,
  slots: [
    { name: "c", table: TABLE, type: { kind: "table" } },
    { name: "c.text", table: TABLE, type: { kind: "string" } },
    { name: "c.count", table: TABLE, type: { kind: "int" }, required: true },
  ],
  tables: [
    {
      slot: TABLE,
      name: "c",
      fields: [
        { path: "text", slot: TEXT },
        { path: "count", slot: COUNT },
      ],
    },
  ],
  lenses: [],
};

/** A version that turns text into size by one expression. */
function v2(expression: unknown, fingerprint = "two"): Version {
  const functions = { up: [expression], down: [expression] } as Partial<Lens>;
  return {
    number: 2,
    parent: 1,
    fingerprint,
    level: 1,
    slots: [{ name: "c.size", table: TABLE, type: { kind: "json" } }],
    tables: [{ slot: TABLE, name: "c", fields: [{ path: "size", slot: SIZE }] }],
    lenses: [{ kind: "convert", consumes: [TEXT], introduces: [SIZE], ...functions }],
  };
}

const stamp = { ...NOBODY, position: 1, version: 1, author: "ana" };
const cell = (slot: number, value: Value): Cell => ({ ...stamp, slot, value });

describe("values", () => {
  const json: Type = { kind: "json" };
  const circular: unknown[] = [];
  circular.push(circular);

  test.each([
    ["a lone surrogate", "a\ud800"],
    ["a reversed pair of surrogates", "\udc00\ud800"],
    ["a lone surrogate in a key", { "\udfff": 1 }],
    ["NaN", [NaN]],
    ["infinity", Infinity],
    ["undefined", { a: undefined }],
    ["a hole", new Array(1)],
    ["a date", new Date(0)],
    ["a map", new Map()],
    ["a bigint", 1n],
    ["a function", () => 1],
    ["a cycle", circular],
  ])("%s is not one", (_, value) => expect(holds(json, value)).toBe(false));

  test("a pair of surrogates and an object with no prototype are", () => {
    expect(holds(json, ["😀", Object.create(null)])).toBe(true);
  });

  test("put never reaches a prototype", () => {
    const object = {};
    put(object, ["__proto__", "polluted"], true);
    put(object, ["constructor", "prototype", "polluted"], true);
    expect("polluted" in {}).toBe(false);
    expect(JSON.stringify(object)).toBe(
      '{"__proto__":{"polluted":true},"constructor":{"prototype":{"polluted":true}}}',
    );
  });
});

describe("translator", () => {
  const translator = new Translator([v1]);
  const shape = translator.shape(1, "c")!;

  test("says why an edit is invalid", () => {
    const why = (kind: 1 | 2, id: string, ...sets: Cell[]) =>
      translator.validate(1, [{ kind, table: TABLE, id, sets }]);
    expect(why(UPDATE, "r", cell(TEXT, "\ud83d"))).toMatch("text must be a string of well-formed");
    expect(why(UPDATE, "r", cell(COUNT, 1), cell(TEXT, "a"))).toMatch("out of order");
    expect(why(UPDATE, "r", cell(SIZE, 1))).toMatch("no field");
    expect(why(CREATE, "r")).toMatch("count is required");
    expect(why(UPDATE, "é".repeat(129))).toMatch("256 bytes");
    expect(why(UPDATE, "é".repeat(128))).toBeUndefined();
  });

  test("tells a stand-in zero from a written one", () => {
    expect(translator.view(shape, "r", []).standIns).toEqual([COUNT]);
    expect(translator.view(shape, "r", [cell(COUNT, 0)]).standIns).toEqual([]);
  });

  test("ignores a cell from a later catalog, and keeps all before it", () => {
    const record = { born: 1, deleted: false, cells: [cell(TEXT, "a"), cell(SIZE, 1)] };
    const sets = [{ slot: TEXT, value: "b" }];
    translator.apply(record, { kind: UPDATE, table: TABLE, id: "r", sets }, 0, stamp);
    expect(record.cells.map((c) => c.value)).toEqual(["a", 1, "b"]);
    expect(translator.view(shape, "r", record.cells).fields.text).toBe("b");
  });

  test("keeps the fills of a create that is made again with no ticket", () => {
    const sets = [{ slot: COUNT, value: 5, base: makeDiff(5, 5) }];
    const again = (kind: 1 | 2) => translator.again([{ kind, table: TABLE, id: "r", sets }], 1);
    expect(again(CREATE)[0].sets).toEqual(sets);
    expect(again(UPDATE)[0].sets).toEqual([{ slot: COUNT, value: 5 }]);
  });

  test("keeps the fills of a create that is too large for all its bases", () => {
    const sets = [{ slot: COUNT, value: 5, base: makeDiff(5, 5) }];
    const lightened = (kind: 1 | 2) => translator.lighten([{ kind, table: TABLE, id: "r", sets }]);
    expect(lightened(CREATE)[0].sets).toEqual(sets);
    expect(lightened(UPDATE)[0].sets).toEqual([{ slot: COUNT, value: 5 }]);
  });

  test("appends last the pin of an update that is left of a create", () => {
    const [PIN, KIND] = [8192, 8193];
    const pinned = new Translator([
      v1,
      {
        ...v1,
        number: 2,
        parent: 1,
        slots: [
          { name: "where", table: TABLE, type: { kind: "bool" } },
          { name: "c.kind", table: TABLE, type: { kind: "bool" } },
        ],
        tables: [{ ...v1.tables[0], where: [{ slot: PIN, is: true }] }],
        formulas: [{ slot: PIN, inputs: [{ from: "record", slot: KIND }], value: ["input", 0] }],
      },
    ]);
    const slotsAfter = (slot: number) => {
      const record = { born: 1, deleted: false, cells: [] as Cell[] };
      const sets = [{ slot: PIN, value: true, base: makeDiff(true, true) }, cell(slot, null)];
      pinned.apply(record, { kind: UPDATE, table: TABLE, id: "r", sets }, 0, stamp);
      return record.cells.map((c) => c.slot);
    };
    expect([slotsAfter(KIND), slotsAfter(TEXT)]).toEqual([[KIND, PIN], [TEXT]]);
  });

  test("reads past an expression that is too new for it", () => {
    const newer = new Translator([v1, v2(["fromTheFuture", ["input", 0]])]);
    const view = newer.view(newer.shape(2, "c")!, "r", [cell(TEXT, "a")]);
    expect(view.fields).toEqual({ id: "r", size: null });
    expect(view.untranslated).toMatchObject([{ field: "size", written: [{ value: "a" }] }]);
  });
});

describe("catalog", () => {
  const published = v2("published");
  const v3 = { ...v1, number: 3, parent: 2 };
  const entries = [v1, published, v3].map((version, i): Entry => ({
    revision: i + 1,
    kind: "publish",
    number: version.number,
    version,
  }));
  const catalog = new Catalog(entries);

  test("withdraws descendants, retires one version, and takes entries only in order", () => {
    const later = catalog
      .apply({ revision: 4, kind: "rollback", number: 2 })
      .apply({ revision: 5, kind: "retire", number: 1 });
    expect([[...later.withdrawn], [...later.retired]]).toEqual([[2, 3], [1]]);
    expect(catalog.withdrawn.size).toBe(0);
    expect(() => catalog.apply({ revision: 5, kind: "retire", number: 1 })).toThrow();
  });

  test("takes only its functions from an amendment, so an enum keeps its stand-in", () => {
    const withEnum = (version: Version, values: string[]): Version => ({
      ...version,
      slots: [{ ...version.slots[0], type: { kind: "enum", values } }],
    });
    const [first, amended] = [
      withEnum(published, ["open", "done"]),
      withEnum(v2("amended"), ["done", "open"]),
    ];
    const later = new Catalog([entries[0], { ...entries[1], version: first }]).apply({
      revision: 3,
      kind: "amend",
      number: 2,
      version: amended,
    });
    expect(later.versions.get(2)).toEqual({ ...first, lenses: amended.lenses });
  });

  test("overrides a bundle only where the fingerprints agree", () => {
    const [agreeing, other] = [v2("bundled"), v2("bundled", "other")];
    const bundle = (version: Version) => ({ version: 2, versions: [v1, version] });
    expect(catalog.withBundle(bundle(agreeing))).toEqual([v1, published, v3]);
    expect(catalog.withBundle(bundle(other))).toEqual([v1, other]);
    expect(new Catalog().withBundle(bundle(agreeing))).toEqual([v1, agreeing]);
  });
});

test("born keys sort in log order, and items can be placed between them", () => {
  const keys = [1, 61, 62, 4096, 2 ** 40, Number.MAX_SAFE_INTEGER].map(bornKey);
  for (let i = 1; i < keys.length; i++) {
    const between = generateKeyBetween(keys[i - 1], keys[i]);
    expect(keys[i - 1] < between && between < keys[i]).toBe(true);
  }
});

test("a chain of formulas lists a group a few times", () => {
  // A parent has its children's counts, each child has those, and the parent then has all of theirs.
  const [COUNTS, SIBLINGS, ALL] = [8192, 8193, 8194];
  const formula = (slot: number, from: "children" | "referenced", input: number) => {
    return { slot, inputs: [{ from, slot: input, via: TEXT }], value: ["input", 0] as const };
  };
  const chained: Version = {
    ...v2(null),
    slots: ["counts", "siblings", "all"].map((name) => ({
      name,
      table: TABLE,
      type: { kind: "json" },
    })),
    tables: [{ slot: TABLE, name: "c", fields: [{ path: "all", slot: ALL }] }],
    lenses: [],
    formulas: [
      formula(COUNTS, "children", COUNT),
      formula(SIBLINGS, "referenced", COUNTS),
      formula(ALL, "children", SIBLINGS),
    ],
  };
  const parent = { born: 1, deleted: false, cells: [] };
  const children = Array.from({ length: 20 }, (_, i) => {
    return {
      id: `${i}`,
      record: { born: 2 + i, deleted: false, cells: [cell(TEXT, "r"), cell(COUNT, i)] },
    };
  });
  let lists = 0;
  const source = { record: () => parent, children: () => (lists++, children) };
  const lenses = new Translator([v1, chained]);
  expect(lenses.view(lenses.shape(2, TABLE)!, "r", [], source).fields.all).toHaveLength(20);
  expect(lists).toBe(2);
});
