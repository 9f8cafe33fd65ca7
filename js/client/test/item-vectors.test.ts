// The cases in spec/vectors/arrays/device.yaml, which the Go package items plays too.

import { readFileSync } from "node:fs";
import { describe, expect, test } from "vitest";
import { parse } from "yaml";
import { freeze } from "../src/base/data.js";
import { ascending } from "../src/lens/items/cut.js";
import { derive, give, lay, place, rehome, rowId, strip } from "../src/lens/items/index.js";

const file = new URL("../../../spec/vectors/arrays/device.yaml", import.meta.url);
// Only a server checks that a value has its hidden ids. A device puts them there.
const { types, holds: _, ...sections } = freeze(parse(readFileSync(file, "utf8")));

const FUNCTIONS = {
  strip: (type, { value }) => strip(type, value),
  derive: (type, { value }) => derive(type, value),
  ascending: (_, { of }) => ascending(of),
  place: (_, { order, moving, wanted }) => place(order, moving, wanted),
  rehome(_, { id, from, to, row }) {
    expect([rowId(from, id), rowId(to, rehome(id, from, to))]).toEqual([row, row]);
    return rehome(id, from, to);
  },
  give(type, { shown = null, saved, keys = [], create, exact, guessed = [], returned = [] }) {
    const given = give(type, shown, saved, { keys, seed: 71, create, exact });
    expect(given).toMatchObject({ guessed, returned });
    return given.value;
  },
  lay(type, { base, value, present }) {
    const laid = lay(type, base, value, present);
    expect(lay(type, base, value, laid)).toEqual(laid);
    return laid;
  },
};

describe.each(Object.entries(sections))("%s", (name, vectors) => {
  vectors.forEach((vector, i) => {
    test(vector.about ?? `case ${i + 1}`, () => {
      expect(FUNCTIONS[name](types[vector.type], vector)).toEqual(vector.is);
    });
  });
});
