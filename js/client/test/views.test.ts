import fc from "fast-check";
import { expect, test } from "vitest";
import type { Cell, Shape } from "../src/lens/index.js";
import { records } from "../src/store/layout.js";
import { Lenses } from "../src/store/lenses.js";
import { Rows } from "../src/store/rows.js";
import { SpaceView } from "../src/view/space-view.js";
import { encodeRecord } from "../src/wire/bodies.js";
import { SPACE } from "./support/device.js";
import { fernhollow, jobs } from "./support/schemas.js";

const anyId = fc.constantFrom(..."abc");
const anyPlace = { table: fc.nat(3), id: anyId };
const anyWrite = fc.record({
  ...anyPlace,
  parent: anyId,
  fate: fc.constantFrom("live", "live", "live", "deleted", "gone"),
});
const anyRound = fc.record({
  writes: fc.array(anyWrite, { maxLength: 4 }),
  reads: fc.array(fc.record(anyPlace), { maxLength: 4 }),
});

/** The position is the text too, so that every write shows. */
function cells({ fields, link }: Shape, parent: string, position: number): Cell[] {
  const sets = [{ slot: fields[0].slot, value: `${position}` }];
  if (link) sets.push({ slot: link.slot, value: parent });
  return sets.map((set) => ({ position, version: 1, author: "ana", ...set }));
}

// Nothing is watched and only some records are read, so the view has cached as little as it may.
test.each([
  ["lists within lists", () => jobs(1)],
  ["a collection with a parent", () => fernhollow(5)],
])("whatever the server changes, a view of %s reads as a new one does", (_, schema) => {
  const lenses = new Lenses(new Rows(), schema());
  const shapes = lenses.reader.shapes(lenses.version);
  const collections = shapes.filter((shape) => !shape.list);
  const property = fc.property(fc.array(anyRound, { maxLength: 30, size: "max" }), (rounds) => {
    const rows = new Rows();
    const view = new SpaceView(SPACE, rows, lenses);
    let position = 0;
    for (const { writes, reads } of rounds) {
      for (const { table, id, parent, fate } of writes) {
        const shape = shapes[table % shapes.length];
        const written = cells(shape, parent, ++position);
        const body = encodeRecord({ born: position, deleted: fate === "deleted", cells: written });
        rows.apply([[records(SPACE, shape.slot), id, fate === "gone" ? undefined : body]]);
        view.invalidate(shape.slot, id);
      }
      view.refresh();
      const fresh = new SpaceView(SPACE, rows, lenses);
      for (const { table, id } of reads) {
        const { slot } = collections[table % collections.length];
        expect(view.document(slot, id)).toEqual(fresh.document(slot, id));
      }
    }
  });
  fc.assert(property, { seed: 1, numRuns: 300 });
});
