import { entry, equal, put } from "../base/data.js";
import { MAX_SLOTS, type Slot, type Value, type Version } from "./catalog.js";
import { compileComposites } from "./composite.js";
import { buried, entriesOf, meets, visible } from "./family.js";
import { cellSets, dependencies, fold } from "./fold.js";
import { Formulas } from "./formula.js";
import { strip } from "./items/index.js";
import { MergeRules } from "./merging.js";
import type { Op, SlotValue } from "./op.js";
import {
  bornKey,
  NO_RECORDS,
  NOBODY,
  text,
  type Cell,
  type Fields,
  type Source,
  type Stamp,
} from "./record.js";
import type { StoredRecord, View, Write } from "./record.js";
import { approachesOf, compileSlots, type Hop, type SlotNode } from "./route.js";
import { compileShapes, type Shape, type ShapeField } from "./shape.js";
import { zero } from "./values.js";

/** A catalog, compiled for reading. */
export class Translator {
  readonly nodes: ReadonlyMap<Slot, SlotNode>;
  readonly formulas: Formulas;
  readonly rules: MergeRules;

  private readonly versions = new Map<number, Map<Slot | string, Shape>>();
  /** The views of the entries of each list, for as long as their records stay the same. */
  private readonly entries = new Map<Shape, WeakMap<StoredRecord, View>>();
  private readonly ordered = new Map<number, Shape[]>();

  /** `head` is the newest version that the server has published and not withdrawn. */
  constructor(versions: Iterable<Version>, head = 0) {
    const oldestFirst = [...versions].sort((a, b) => a.number - b.number);
    this.nodes = compileSlots(oldestFirst);
    this.rules = new MergeRules(this.nodes, oldestFirst, head);
    const formulas = (this.formulas = new Formulas(this.nodes, oldestFirst));
    const all = oldestFirst.flatMap((v) => v.narrows ?? []);
    const inherited = new Map<number, Slot[]>();
    for (const v of oldestFirst) {
      // A version that has restored a field which a condition reads can tell the records apart itself.
      const used = [
        ...v.tables.flatMap((t) => t.fields.map((f) => f.slot)),
        ...v.lenses.flatMap((l) => l.consumes),
        ...(v.formulas ?? []).flatMap((f) => f.inputs.flatMap((i) => i.slot ?? [])),
      ];
      const knows = (slot: Slot) =>
        formulas.all.find((f) => f.slot === slot)!.inputs.some((i) => used.includes(i.slot!));
      const own = [...(inherited.get(v.parent) ?? []), ...(v.narrows ?? []), ...all.filter(knows)];
      const shapes = compileShapes(
        v,
        formulas,
        all.filter((slot) => !own.includes(slot)),
      );
      const index = new Map<Slot | string, Shape>();
      for (const shape of shapes) index.set(shape.name, shape).set(shape.slot, shape.siblings[0]);
      for (const shape of compileComposites(shapes)) index.set(shape.name, shape);
      inherited.set(v.number, own);
      this.versions.set(v.number, index);
      this.ordered.set(v.number, shapes);
    }
  }

  /** Returns the tables of a version, parents before their children. */
  shapes(version: number): Shape[] {
    return this.ordered.get(version) ?? [];
  }

  /** Returns a table by its name, or the first that shows the records stored under a slot. */
  shape(version: number, table: Slot | string): Shape | undefined {
    return this.versions.get(version)?.get(table);
  }

  /** Returns the table through which an op was most likely written: it shows or fills in the most. */
  writerOf(version: number, { table, writes }: Pick<Op, "table" | "writes">): Shape | undefined {
    return best(this.shape(version, table), ({ bySlot, fills }) => {
      const shown = writes.filter(({ slot }) => bySlot.get(slot)?.hidden === false);
      return (
        shown.length +
        writes.filter(({ slot, value }) => equal(fills.get(slot)?.value, value)).length
      );
    });
  }

  /** Returns the table that best shows a record, given its cells and the slots that were written. */
  showing(
    version: number,
    table: Slot,
    id: string,
    cells: readonly Cell[],
    written: Slot[],
    source: Source,
  ) {
    return best(this.shape(version, table), (shape) => {
      const sees = shape.fields.some(({ slot }) => written.some((each) => this.marks(each, slot)));
      return (sees ? 2 : 0) + (!shape.part && meets(shape, id, cells, source) ? 1 : 0);
    });
  }

  /** Reports whether a write to slot sets other, directly or along its route. */
  marks(slot: Slot, other: Slot): boolean {
    return this.nodes.get(slot)?.marks.has(other) ?? false;
  }

  /** Reports whether any of some cells sets a slot, directly or through lenses. */
  isWritten(slot: Slot, cells: readonly Cell[]): boolean {
    return cells.some((cell) => cellSets(this.nodes, cell, slot));
  }

  /** Returns the fields of one record, with its id but without its lists. */
  view(shape: Shape, id: string, record: StoredRecord, source = NO_RECORDS): View {
    const { cells, born, firstBorn, basis } = record;
    const fields: Fields = {}; // `{ id }` would not grow into the layout of shape.blank
    fields.id = id;
    const view: View = { id, fields, untranslated: [], born, firstBorn, basis };
    this.read(view, shape.fields, shape.reading.started(id, cells, source), cells);
    if (shape.part?.owner) fields[shape.part.owner] = id;
    const position = shape.position && shape.bySlot.get(shape.position)!;
    if (position && !text({ cells }, position.slot)) put(fields, position.keys, bornKey(born));
    return view;
  }

  /** Returns a record with its lists, if it is visible. */
  document(shape: Shape, id: string, record: StoredRecord | undefined, source: Source) {
    return visible(shape, id, record, source)
      ? this.assemble(shape, id, record!, source)
      : undefined;
  }

  /** Returns a record as it would be if it were restored, provided that it or an ancestor is deleted. */
  deletedDocument(shape: Shape, id: string, record: StoredRecord | undefined, source: Source) {
    return buried(shape, id, record, source)
      ? this.assemble(shape, id, record!, source)
      : undefined;
  }

  /** Returns what one slot holds, whether or not the reader's version shows it. It evaluates no formula, and keeps hidden ids. */
  slotValue(slot: Slot, cells: readonly Cell[]): Value {
    const node = this.nodes.get(slot)!;
    fold(this.nodes, [{ node }], cells);
    return node.value;
  }

  /** Names a write as its writer did. */
  write({ position, version, subject, author, time }: Stamp, { slot, value }: SlotValue): Write {
    const def = this.nodes.get(slot)?.def;
    const pathIn = (number: number) =>
      best(this.shape(number, def?.table ?? 0), ({ bySlot }) => {
        return bySlot.has(slot) ? (bySlot.get(slot)!.hidden ? 1 : 2) : 0;
      })?.bySlot.get(slot)?.path;
    // A merged value may be in a slot that its writer's version does not have.
    const field = pathIn(version) || pathIn(Math.floor(slot / MAX_SLOTS)) || "";
    return { position, version, subject, author, time, field, value: strip(def?.type, value) };
  }

  /** `own` are those of the cells that no formula gave. */
  private read(
    view: View,
    shown: readonly ShapeField[],
    cells: readonly Cell[],
    own: readonly Cell[],
  ): void {
    // Gaps are found by comparing the two sides of a lens, so those are folded too.
    const sides = ({ node }: ShapeField) =>
      approachesOf(node).flatMap(([{ from, to }]) => [{ node: from[0] }, { node: to[0] }]);
    const hasSides = shown.some(({ node }) => approachesOf(node).length);
    fold(this.nodes, hasSides ? [...shown, ...shown.flatMap(sides)] : shown, cells);
    for (const { path, keys, slot, def, node } of shown) {
      let { value } = node;
      if (node.hasIds) {
        (view.withIds ??= new Map()).set(slot, value);
        value = strip(def.type, value);
      }
      if (value === null && def.required) {
        (view.standIns ??= new Map()).set(slot, this.isWritten(slot, own));
        value = zero(def.type);
      }
      put(view.fields, keys, value);
      if (node.untranslated) {
        const written = dependencies(this.nodes, node, own).map((cell) =>
          this.write(cell.stamp, cell),
        );
        if (written.length > 0) view.untranslated.push({ field: path, written });
      } else if (hasSides) {
        for (const hops of approachesOf(node)) this.markGaps(view, path, hops, cells);
      }
    }
  }

  /** Marks the fields of items on which the first of some hops fails. Each offers what the other side holds there. */
  private markGaps(view: View, field: string, [first, ...rest]: Hop[], cells: readonly Cell[]) {
    const [source] = first.from;
    const [target] = first.to;
    const gaps = first.items!.gaps(source.value, target.value);
    if (gaps.length === 0) return;
    const formOf = ({ stamp }: Cell) =>
      this.shapes(stamp.version)
        .flatMap((shape) => shape.fields)
        .find(({ node }) => node.route.includes(first));
    // A cell of all the array's forms may have replaced the one that says who wrote there. Its author may be on this side of the lens.
    const last = dependencies(this.nodes, source, cells).filter(formOf).pop();
    const stamp = last?.stamp ?? { ...NOBODY, version: Math.floor(source.slot / MAX_SLOTS) };
    const write = this.write(stamp, { slot: (last ? formOf(last)! : source).slot, value: null });
    write.field ||= field; // no version shows a slot that lies between two steps
    for (const { path, field: name, from } of gaps) {
      const written = from.map(([name, value]) => {
        return { ...write, field: [write.field, ...path, name].join("."), value };
      });
      let paths = [[...path, name]];
      for (const { items } of rest) if (items) paths = paths.flatMap((each) => items.follow(each));
      for (const each of paths)
        view.untranslated.push({ field: [field, ...each].join("."), written });
    }
  }

  /** Returns a record with its lists, whether or not it is visible. */
  assemble(shape: Shape, id: string, record: StoredRecord, source: Source): View {
    const view = this.view(shape, id, record, source);
    for (const child of shape.lists) {
      const { path, scalar, form } = child.list!;
      const first = form === "first";
      const all =
        (!child.readsOthers && source.entries?.(child.name, id)) || entriesOf(child, id, source);
      const made = entry(this.entries, child, () => new WeakMap());
      const entries = (first ? all.slice(0, 1) : all).map((each, i) => {
        let inner = made.get(each.record);
        if (!inner) {
          inner = this.assemble(child, each.id, each.record, source);
          inner.placed = each.placed;
          if (!child.readsOthers && child.lists.length === 0) made.set(each.record, inner);
        }
        for (const { field, written } of inner.untranslated) {
          const at = first ? path : `${path}.${i}`;
          view.untranslated.push({ field: scalar ? at : `${at}.${field}`, written });
        }
        return inner;
      });
      (view.lists ??= []).push(entries);
      put(view.fields, child.keys, listValue(child, entries));
    }
    return view;
  }
}

/** Returns what an app sees of a list that has some entries. */
export function listValue({ list, fields: [only] }: Shape, entries: readonly View[]): Value {
  const values = entries.map(({ fields }) => (list!.scalar ? fields[only.path] : fields));
  return list!.form === "first" ? (values[0] ?? null) : values;
}

/** Returns the table of the same records as `first` that scores highest, or else `first`. */
function best(first: Shape | undefined, score: (shape: Shape) => number): Shape | undefined {
  return first?.siblings.reduce((a, b) => (score(b) > score(a) ? b : a));
}
