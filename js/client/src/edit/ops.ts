// Turns what the app wants a record to be into the fewest ops, against what the device saw.
//
// Ops name only the slots and the items that changed. That is all it takes for a write to leave
// alone what its version cannot see: hidden fields, and items that it has not heard of yet.

import { equal, isPlain, valueAt, type Plain } from "../data.js";
import { invalid, ShapeshiftError } from "../errors.js";
import { CREATE, DELETE, MAX_OPS, RESTORE, UPDATE } from "../lens/index.js";
import { checkOp, holds, items, keyed, makeDiff, position, SUM } from "../lens/index.js";
import { meets, text, visible, zero } from "../lens/index.js";
import type { Cell, Item, Op, OpKind, Shape, ShapeField, SlotValue, Value } from "../lens/index.js";
import { newId } from "../random.js";
import { device } from "../store/layout.js";
import { FIRST_PENDING_POSITION, type SpaceView } from "../view/space-view.js";
import { detach, isSingledOut, wasAssigned } from "./draft.js";
import { match } from "./match.js";
import { place, positionAtEnd, type Standing } from "./positions.js";

/** What a field that is missing from the wanted record means. */
export type Absent = "clear" | "keep";

/** Values that the user saw and the device no longer shows, each by its slot, a blank and its id. */
export type Bases = Map<string, Value>;

/** What a form showed, and the positions of the writes that it did not. */
export interface Saved {
  bases: Bases;
  missed: ReadonlySet<number>;
  /** Reports whether a field's value has been saved before, so that what the device now shows may be that save's own change. */
  repeats(field: string): boolean;
}

/** Builds the ops of one call. */
export class OpBuilder {
  private readonly ops: Op[] = [];
  /** Items that have left their lists. They are deleted last, unless they turn up in another. */
  private readonly removed = new Map<string, Op>();
  /** Additions wait until all removals are known, so that a move is a move in either direction. */
  private readonly additions: (() => void)[] = [];
  private readonly added = new Set<string>();

  constructor(
    private readonly view: SpaceView,
    private readonly cursor: number,
    private readonly absent: Absent,
    private readonly form?: Saved,
  ) {}

  /** `links` are the parent and the position of a list's item. */
  create(shape: Shape, id: string, wanted: unknown, links: SlotValue[] = []): this {
    checkNames(shape, id, wanted);
    this.mustShow(shape, id, "id_taken");
    const sets = new Map(shape.fills);
    const { born, cells } = this.view.record(shape.slot, id);
    const { reader } = this.view.lenses;
    const shown = born ? reader.view(shape, id, cells, this.view) : undefined;
    for (const field of shape.fields) {
      const { slot, keys } = field;
      const value = given(field, wanted);
      if (value === undefined) continue;
      for (const [pin, inputs] of shape.pins) {
        if (inputs.some((input) => reader.marks(slot, input))) sets.delete(pin);
      }
      // A value that is passed back must not replace what it stands for in another version. As in an
      // update, it is written if it is not really there: a pending write, or a zero that hides nothing.
      const isThere = shown?.standIns.includes(slot)
        ? cells.some((c) => reader.marks(c.slot, slot))
        : !hasPendingWrite(cells, slot);
      const isUnchanged = shown && isThere && equal(value, valueAt(shown.fields, keys));
      if (!isUnchanged) sets.set(slot, { slot, value });
      else if (shape.part) sets.delete(slot);
      else sets.set(slot, { slot, value, base: makeDiff(value, value) });
    }
    // An unplaced record would show a position that changes when it is applied, and so misplace its neighbours.
    const slot = !shape.list && shape.position;
    if (slot && !sets.get(slot)?.value) {
      const value = positionAtEnd(this.cursor, device(this.view.rows));
      sets.set(slot, { slot, value, base: makeDiff(value, value) });
    }
    this.push(shape.part ? UPDATE : CREATE, shape, id, [...sets.values(), ...links]);
    return this.lists(shape, id, wanted);
  }

  update(shape: Shape, id: string, wanted: unknown, links: SlotValue[] = []): this {
    checkNames(shape, id, wanted);
    const sets = [...this.changes(shape, id, wanted), ...links];
    if (sets.length > 0) this.push(UPDATE, shape, id, sets);
    return this.lists(shape, id, wanted);
  }

  /** A part's record belongs to another collection, so to delete a part is to clear its fields. */
  delete(shape: Shape, id: string): this {
    this.mustShow(shape, id, "record_missing");
    const blank = ({ slot, def }: ShapeField) => {
      return { slot, value: def.default ?? (def.required ? zero(def.type) : null) };
    };
    this.push(shape.part ? UPDATE : DELETE, shape, id, shape.part ? shape.fields.map(blank) : []);
    return this;
  }

  restore(shape: Shape, id: string): this {
    this.push(RESTORE, shape, id, []);
    return this;
  }

  finish(): Op[] {
    for (const add of this.additions) add(); // an addition may bring more
    return [...this.ops, ...this.removed.values()];
  }

  /**
   * An assignment of the value already shown is dropped, so that saving a form again does not
   * flatten what a newer version wrote. It is kept where what is shown is not really there: a
   * pending write, which may yet be rejected, or the zero that stands in for a required value. If
   * that zero hides what another version wrote, the app must ask for it, and not just pass it back.
   */
  private changes(shape: Shape, id: string, wanted: unknown): SlotValue[] {
    const { cells } = this.view.record(shape.slot, id);
    const { fields, standIns } = this.view.lenses.reader.view(shape, id, cells, this.view);
    return shape.fields.flatMap((field) => {
      const { slot, keys, def } = field;
      let value = given(field, wanted);
      if (value === undefined && this.absent === "keep") return [];
      if (value === undefined) value = def.default ?? null;
      const shown = valueAt(fields, keys) as Value;
      const { reader, version } = this.view.lenses;
      const key = `${slot} ${id}`;
      const saw = this.form?.bases.get(key);
      const base =
        saw === undefined || equal(saw, shown) ? (standIns.includes(slot) ? null : shown) : saw;
      const write = [{ slot, value, base: makeDiff(base, value) }];
      // To add one, or a word, or an item, is a change even if a colleague has just done the same: theirs may be taken back.
      const adds = () => reader.rule(slot, { version, revision: Infinity }) === SUM;
      const isMissed = (c: Cell) =>
        reader.marks(c.slot, slot) &&
        this.form!.missed.has(c.position) &&
        c.author !== device(this.view.rows).author;
      const races = () =>
        !this.form!.repeats(key) && reader.hasRuledPart(slot, version) && cells.some(isMissed);
      if (!equal(value, shown) || (saw !== undefined && (adds() || races()))) return write;
      const pending = hasPendingWrite(cells, slot);
      const hides = () => cells.some((c) => reader.marks(c.slot, slot));
      const meant = () => saw !== undefined || isSingledOut(wanted, keys);
      const unreal = standIns.includes(slot) ? !hides() || meant() : pending;
      // A scalar list is one array to the app, which cannot be said to assign an item's field.
      return unreal && !shape.list?.scalar && wasAssigned(wanted, keys) ? write : [];
    });
  }

  private lists(shape: Shape, id: string, wanted: unknown): this {
    for (const child of shape.lists) {
      const { scalar, form } = child.list!;
      const value = valueAt(wanted, child.keys);
      if (value === undefined && this.absent === "keep") continue;
      const asItem = (each: unknown) => (scalar ? { [child.fields[0].path]: each } : each);
      if (form === "first") this.first(child, id, (value ?? null) === null ? null : asItem(value));
      else if (Array.isArray(value ?? []))
        this.list(child, id, Array.from((value ?? []) as [], asItem));
      else throw invalid(`${child.name} must be an array`);
    }
    return this;
  }

  /**
   * Writes or deletes the first item of a list, and leaves the others. A new one has an id that any
   * writer would give it, so that two who both find the list empty make one item, and not two.
   */
  private first(shape: Shape, parent: string, wanted: unknown): void {
    const [first] = items(shape, parent, this.view);
    if (wanted === null) {
      // An item whose one field is null shows as null, so to pass that back is not to remove it.
      const shown = first && shape.list!.scalar && this.fields(shape, first)[shape.fields[0].path];
      return void (first && shown !== null && this.delete(shape, first.id));
    }
    if (!isPlain(wanted)) throw invalid(`${shape.name} must be an object`);
    if (first) return void this.update(shape, first.id, wanted);
    let id = `${parent}~${shape.slot}`;
    for (let n = 1; this.view.record(shape.slot, id).born; n++) id = `${parent}~${shape.slot}-${n}`;
    this.additions.push(() => this.add(shape, parent, { ...wanted, id: wanted.id ?? id }, []));
  }

  private list(shape: Shape, parent: string, wanted: unknown[]): void {
    const seen = items(shape, parent, this.view);
    const matches = match(shape, seen, wanted, (item) => this.fields(shape, item));
    const kept = new Set(matches);
    for (const { id } of seen.filter((item) => !kept.has(item))) {
      this.removed.set(keyOf(shape, id), { kind: DELETE, table: shape.slot, id, sets: [] });
    }

    // An item that comes back, or comes from another list, has an old position to be rid of.
    const standings = matches.map((item, i) => {
      if (item) return standing(item);
      const id = valueAt(wanted[i], ["id"]);
      return typeof id === "string" && this.view.record(shape.slot, id).born ? "astray" : "new";
    });
    // Changing fields and removing items moves nothing, even where two items share a position.
    const unmoved = equal(
      matches.map((item) => item?.id),
      seen.filter((item) => kept.has(item)).map((item) => item.id),
    );
    const positions = unmoved ? [] : place(standings, this.cursor);
    wanted.forEach((item, i) => {
      const links = positions[i] ? [{ slot: shape.list!.order, value: positions[i] }] : [];
      if (matches[i]) this.update(shape, matches[i].id, item, links);
      else this.additions.push(() => this.add(shape, parent, item, links));
    });
  }

  private fields(shape: Shape, { id, record }: Item) {
    return this.view.lenses.reader.view(shape, id, record.cells, this.view).fields;
  }

  /** Adds an item that the list did not have. If it is still in another list, this is a copy. */
  private add(shape: Shape, parent: string, wanted: unknown, order: SlotValue[]): void {
    if (!isPlain(wanted)) throw invalid(`each item of ${shape.name} must be an object`);
    const links = [{ slot: shape.link!.slot, value: parent }, ...order];
    const id = (wanted.id as string | undefined) ?? newId();
    const record = this.view.record(shape.slot, id);
    const first = !this.added.has(keyOf(shape, id));
    this.added.add(keyOf(shape, id));

    if (first && !record.born) {
      this.create(shape, id, wanted, links);
    } else if (first && this.isLeaving(shape, id)) {
      this.removed.delete(keyOf(shape, id));
      this.update(shape, id, wanted, links);
    } else if (
      first &&
      record.deleted &&
      visible(shape, id, { ...record, deleted: false }, this.view)
    ) {
      this.push(RESTORE, shape, id, []);
      this.update(shape, id, wanted, links);
    } else {
      this.create(shape, newId(), { ...wanted, id: undefined }, links);
    }
  }

  /** Reports whether this call takes a live item out of its list, or takes out what holds it. */
  private isLeaving(shape: Shape, id: string): boolean {
    const record = this.view.record(shape.slot, id);
    if (!shape.list || record.deleted) return false;
    const parent = text(record, shape.link!.slot);
    return this.removed.has(keyOf(shape, id)) || this.isLeaving(shape.parent!, parent);
  }

  /** Throws if an id is that of a live record on the other side of a partition or a filter. */
  private mustShow(shape: Shape, id: string, code: "id_taken" | "record_missing"): void {
    const { born, deleted, cells } = this.view.record(shape.slot, id);
    if (!born || deleted || shape.part || meets(shape, id, cells, this.view)) return;
    const reason = `"${id}" is the id of a record that ${shape.name} does not show`;
    throw new ShapeshiftError(code, reason);
  }

  private push(kind: OpKind, shape: Shape, id: string, sets: SlotValue[]): void {
    const op = { kind, table: shape.slot, id, sets: sets.sort((a, b) => a.slot - b.slot) };
    // Validation cannot tell which of several tables of the same records was meant.
    const problem = shape.siblings.length > 1 && checkOp(shape, op);
    if (problem) throw invalid(`${shape.name} "${id}": ${problem}`);
    this.ops.push(op);
  }
}

/** Returns what is wanted of a field, if anything. The items of a keyed array get ids. */
function given({ keys, def }: ShapeField, wanted: unknown): Value | undefined {
  const value = detach(valueAt(wanted, keys)) as Value | undefined;
  return def.type.keyed && holds(def.type, value) ? keyed(value) : value;
}

const hasPendingWrite = (cells: readonly Cell[], slot: number) =>
  cells.some((c) => c.slot === slot && c.position >= FIRST_PENDING_POSITION);

const keyOf = (shape: Shape, id: string) => `${shape.slot} ${id}`;

function standing(item: Item): Standing {
  const pending = item.record.born >= FIRST_PENDING_POSITION * MAX_OPS;
  return { position: position(item), provisional: pending && !item.placed };
}

/** Throws if the record has a field that the version lacks, which would otherwise be lost. */
export function checkNames(shape: Shape, id: string, wanted: unknown): void {
  if (!isPlain(wanted)) throw invalid(`a record of ${shape.name} must be an object`);
  if ((wanted.id ?? id) !== id) throw invalid("the id of a record cannot change");
  const paths = ["id", ...shape.fields.map((f) => f.path), ...shape.lists.map((l) => l.list!.path)];
  const owner = shape.part?.owner;
  if (owner && (wanted[owner] ?? id) !== id) throw invalid(`${owner} must be the same as id`);
  if (owner) paths.push(owner);
  const check = (object: Plain, prefix: string) => {
    for (const [key, value] of Object.entries(object)) {
      const path = prefix + key;
      if (value === undefined) continue;
      if (key.includes(".")) throw invalid(`"${path}" must be written as nested objects`);
      if (paths.includes(path)) continue;
      if (!paths.some((known) => known.startsWith(`${path}.`))) {
        throw invalid(`${shape.name} has no field "${path}"`);
      }
      if (isPlain(value)) check(value, `${path}.`);
      else if (value !== null) throw invalid(`${shape.name}.${path} must be an object`);
    }
  };
  check(wanted, "");
}
