// Writing to a composite. Each write becomes the one that an older app would have made to a source,
// so the queue, verdicts, conflicts and merging need to know nothing of composites.

import { equal, isPlain, valueAt, type Plain } from "../data.js";
import { invalid, ShapeshiftError } from "../errors.js";
import { toJson } from "../expr/index.js";
import {
  CREATE,
  isDerived,
  ITEMS,
  keyed,
  NO_RECORDS,
  RESTORE,
  type Row,
  type Shape,
} from "../lens/index.js";
import type { CollectionWriter } from "../types.js";
import type { SpaceView } from "../view/space-view.js";
import { detach, isWithin, makeDraft } from "./draft.js";
import type { Write } from "./editor.js";
import { checkNames } from "./ops.js";

/** Returns the id that a new record of a composite must have, if its fields decide that. */
export function keyOf({ source, bySlot }: Shape, fields: unknown): string | undefined {
  if (source?.kind !== "entity") return undefined;
  const key = source.fixed!.map((slot) => bySlot.get(slot));
  const values = key.map((field) => (field && valueAt(fields, field.keys)) ?? null);
  if (key.length === 1 && key[0]?.def.type.kind === "string") return (values[0] as string) ?? "";
  return toJson(values);
}

export class CompositeWriter {
  constructor(
    private readonly view: SpaceView,
    private readonly shape: Shape,
    private readonly writerOf: (source: Shape) => CollectionWriter,
    private readonly write: Write,
  ) {}

  create(id: string, fields: Plain): void {
    const { view, shape } = this;
    if (shape.source!.kind === "items") {
      const [rows, parent] = [view.composed(shape), fields[shape.source!.parent!] as string];
      return this.writeItem(id, rows.get(id) ?? rows.get(`${id}@${parent}`), fields);
    }
    const tagged = shape.sources!.find(({ bySlot, source }) => {
      const tag = bySlot.get(source!.fixed![0]);
      return tag && valueAt(fields, tag.keys) === tag.def.default;
    });
    // A record of a union may show under an id that is not its own.
    const shown = id.includes("@") ? view.composed(shape).get(id) : undefined;
    const row = shown && (tagged ?? shown.source) === shown.source ? shown : undefined;
    const target = row?.source ?? tagged ?? this.holder(id);
    id = row?.record ?? id;
    const mayBeBack = shape.source!.kind === "entity" && view.record(target.slot, id).deleted;
    if (mayBeBack && view.composed(shape).has(id)) this.materialize(this.row(id));
    this.writerOf(target).create({ ...this.withoutFixed(target, id, fields), id });
  }

  /** `shown` is the record as the user saw it, if that may not be as it is now. */
  update(id: string, values: Plain, shown?: Plain): void {
    const row = shown ? this.shownRow(id, shown) : this.row(id);
    const { source, record } = row;
    if (source.source!.kind === "items") {
      checkNames(this.shape, id, values);
      return this.writeItem(row.view.fields.id as string, row, { ...values, id: undefined }, shown);
    }
    const writer = this.materialize(row);
    const own = { ...this.withoutFixed(source, record, values), id: undefined };
    if (shown) writer.update({ ...shown, id: record }, own);
    else writer.update(record, own);
  }

  /** Updates a record with a function that changes a draft of it. */
  edit(id: string, change: (draft: unknown) => unknown): void {
    const { view, source, record } = this.row(id);
    if (source.source!.kind !== "items") {
      return this.materialize(this.row(id)).update(record, (draft) => {
        const returned = change(draft);
        this.withoutFixed(source, record, draft as Plain);
        return returned as undefined;
      });
    }
    const draft = makeDraft(view.fields) as Plain;
    const returned = change(draft);
    if (returned instanceof Promise || (isPlain(returned) && !isWithin(draft, returned))) {
      throw invalid("the function must change the draft, at once; what it returns is not written");
    }
    const cleared = Object.fromEntries(Object.keys(view.fields).map((name) => [name, null]));
    const kept = Object.entries(draft).filter(([, value]) => value !== undefined);
    this.update(id, { ...cleared, ...Object.fromEntries(kept) });
  }

  delete(id: string): void {
    const row = this.row(id);
    if (row.source.source!.kind !== "items") return this.materialize(row).delete(row.record);
    this.writeArray(row.record, spliced(this.array(row.record), row.index, 1));
  }

  restore(id: string): void {
    if (this.shape.source!.kind === "items") throw invalid("create a deleted item again instead");
    const holder = this.holder(id);
    const { born, deleted } = this.view.record(holder.slot, id);
    if (born || deleted) return this.writerOf(holder).restore(id);
    for (const source of this.shape.sources!) {
      const record = unmarked(id, source.name.split(".")[1]);
      if (this.view.record(source.slot, record).born) return this.writerOf(source).restore(record);
    }
    this.row(id); // which fails, unless it is an entity that is only implied
  }

  private row(id: string): Row {
    const row = this.view.composed(this.shape).get(id);
    if (row) return row;
    throw this.missing(id);
  }

  private missing(id: string): ShapeshiftError {
    return new ShapeshiftError(
      "record_missing",
      `${this.shape.name} "${id}" is not on this device`,
    );
  }

  /**
   * Returns the row that a form showed. Two records may each have an item "1", and which row has
   * that id can change. So the row must also have the parent, or the kind, that was shown.
   */
  private shownRow(id: string, shown: Plain): Row {
    const { source, bySlot, sources } = this.shape;
    const { kind, parent, position, fixed } = source!;
    const keys = kind === "items" ? [parent!] : kind === "union" && bySlot.get(fixed![0])?.keys;
    const place = keys && valueAt(shown, keys);
    if (typeof place !== "string") return this.row(id);
    const own = unmarked(id, place);
    const rows = [id, own, `${own}@${place}`].map((each) =>
      this.view.composed(this.shape).get(each),
    );
    const there = rows.find((row) => row && valueAt(row.view.fields, keys as string[]) === place);
    if (there) return there;
    // An item may have moved. That is sure if only this version gives ids, or if nothing else differs.
    const [moved] = rows;
    const isAlike = ([name, value]: [string, unknown]) =>
      name === parent || name === position || equal(value, shown[name]);
    if (kind !== "items" || !moved) throw this.missing(id);
    const givesIds = sources![0].fields[0].node.route.some(({ items }) => items?.dropsIds);
    if (givesIds || Object.entries(moved.view.fields).every(isAlike)) return moved;
    throw this.missing(id);
  }

  /** Returns the source that has the oldest record with an id, or else the first. */
  private holder(id: string): Shape {
    const born = ({ slot }: Shape) => this.view.record(slot, id).born || Infinity;
    return this.shape.sources!.reduce((oldest, each) =>
      born(each) < born(oldest) ? each : oldest,
    );
  }

  /** Creates or restores an entity that was only implied. With no fills, it goes on showing what it did. */
  private materialize({ source, record }: Row): CollectionWriter {
    const { born, deleted } = this.view.record(source.slot, record);
    // It may be both, if a restore has lost the record of one that has a pending delete.
    if (deleted) this.write([{ kind: RESTORE, table: source.slot, id: record, sets: [] }]);
    if (!born) this.write([{ kind: CREATE, table: source.slot, id: record, sets: [] }]);
    return this.writerOf(source);
  }

  /** Leaves out the fields that follow from which record this is. They must be right. */
  private withoutFixed(source: Shape, id: string, values: Plain): Plain {
    const blank = this.view.lenses.reader.view(source, id, [], NO_RECORDS).fields;
    const rest = { ...values };
    for (const { path, keys } of source.source!.fixed!.flatMap((s) => source.bySlot.get(s) ?? [])) {
      const given = detach(valueAt(values, keys));
      if (given !== undefined && !equal(given, valueAt(blank, keys))) {
        throw invalid(`${path} says which record this is, so it cannot change: create another`);
      }
      delete rest[path];
    }
    return rest;
  }

  private writeItem(id: string, row: Row | undefined, values: Plain, shown?: Plain): void {
    const { parent: parentPath, position: positionPath = "" } = this.shape.source!;
    checkNames(this.shape, id, values);
    const changes = (name: string) =>
      values[name] !== undefined &&
      !equal(detach(values[name]), (shown ?? row?.view.fields)?.[name]);
    const parent = changes(parentPath!) ? values[parentPath!] : row?.record;
    if (typeof parent !== "string") throw invalid(`${this.shape.name} needs ${parentPath}`);
    if (isDerived(id)) throw invalid("an id cannot start with ~");

    const array = this.array(parent);
    const stays = row?.record === parent;
    const item: Plain = row ? this.array(row.record)[row.index] : {};
    const seen = { ...item };
    for (const name of Object.keys(values)) {
      if (!changes(name) || ["id", parentPath, positionPath].includes(name)) continue;
      setOrClear(item, name, detach(values[name]));
      if (shown) setOrClear(seen, name, shown[name]);
    }
    if (row && !stays) this.leave(id, row);
    const rest = stays ? spliced(array, row.index, 1) : array;
    const wanted = changes(positionPath) ? values[positionPath] : stays ? row.index : rest.length;
    const after = spliced(rest, Math.max(wanted as number, 0), 0, stays ? item : { ...item, id });
    this.writeArray(parent, after, stays && shown ? spliced(array, row.index, 1, seen) : undefined);
  }

  /** Takes out an item that is to move to another record. Only what this version shows of it can go along. */
  private leave(id: string, { view, source, record, index }: Row): void {
    const { reader, catalog } = this.view.lenses;
    const isLive = (n: number) => !catalog.withdrawn.has(n) && !catalog.retired.has(n);
    const { cells } = this.view.record(source.slot, record);
    if (view.untranslated[0] || reader.holdsMore(isLive, source.fields[0].slot, cells, index)) {
      throw invalid(`to move "${id}" would lose a value that this version cannot show`);
    }
    this.delete(id);
  }

  /** Returns the items in one record. A write would replace any that a lens could not bring here. */
  private array(record: string): Plain[] {
    const holder = this.view.document(this.shape.sources![0], record);
    if (holder?.untranslated.some(({ field }) => field === ITEMS)) {
      throw invalid(`this version cannot show the ${this.shape.name} that "${record}" has`);
    }
    return keyed(holder?.fields[ITEMS]);
  }

  private writeArray(record: string, array: Plain[], shown?: Plain[]): void {
    const writer = this.writerOf(this.shape.sources![0]);
    if (shown) writer.update({ id: record, [ITEMS]: shown }, { [ITEMS]: array });
    else writer.update(record, { [ITEMS]: array });
  }
}

/** Returns an id without the mark of a place, which it has if another row had taken it. */
const unmarked = (id: string, place: string) =>
  id.endsWith(`@${place}`) ? id.slice(0, -place.length - 1) : id;

function setOrClear(item: Plain, name: string, value: unknown): void {
  if (value === null || value === undefined) delete item[name];
  else item[name] = value;
}

/** Returns a copy of an array, with some items taken out at an index and others put in. */
function spliced(array: Plain[], index: number, count: number, ...added: Plain[]): Plain[] {
  return [...array.slice(0, index), ...added, ...array.slice(index + count)];
}
