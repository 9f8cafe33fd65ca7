// Saving a form. The app passes the record that it showed and the values that the form now holds.
// The record may have changed in between, so there are three versions to reconcile:
//
//   shown     { status: "open", notes: "" }
//   values    { status: "open", notes: "Leak" }   the user typed the notes
//   present   { status: "done", notes: "" }       a colleague closed the job meanwhile
//
// Only `notes` is written, so the job stays done. Had the colleague written notes too, the edit
// would say that its author had not seen their write, and what it saw instead. The server would then
// merge the two, or record a conflict.
//
// The shown record carries no hidden mark. Everything here is worked out from its values, so a copy that
// has been through JSON, a router's state or a relaunch does as well as the original. Only which record
// it was may not be: see `SpaceView.isOfAnother`.

import { entry, equal, isPlain, valueAt } from "../data.js";
import { invalid } from "../errors.js";
import { items, MAX_OPS, NOBODY, put, SEQ_SPAN } from "../lens/index.js";
import type { Cell, Fields, Shape, ShapeField, Slot, Stamp, Value } from "../lens/index.js";
import { hashText } from "../store/chunk.js";
import { device, DISMISSED, QUEUE, REJECTED, type Trace } from "../store/layout.js";
import { traceOf, type Traced } from "../store/queue.js";
import { FIRST_PENDING_POSITION, type SpaceView } from "../view/space-view.js";
import { detach } from "./draft.js";
import { tagOf } from "./follows.js";
import { match } from "./match.js";
import { checkNames, type Bases } from "./ops.js";

/** An item of a list, with an id even if the app sees only its value. */
type Listed = Fields & { id: string };

/** By shown record, the value that was last saved from it in each field. */
const saved = new WeakMap<object, Bases>();

export class Form {
  /** The last position of the log that the user can have seen, as far as the changes show. */
  seen = Infinity;
  /** The positions of the writes that the user has not seen. */
  readonly missed = new Set<number>();
  /** The positions of the device's own writes on top of which the form may have shown a rejected one. */
  readonly covered = new Set<number>();
  /** It showed a value that no write accounts for, and the one that did may have been rejected, or lost by a restore. */
  mayShowLost = false;

  /** What the user was shown in each field that they changed. */
  readonly bases: Bases = new Map();

  /** What the user entered in those fields. */
  private readonly values: Bases = new Map();

  constructor(
    private readonly view: SpaceView,
    private readonly shown: object,
  ) {}

  /** Reports whether the same value has been saved in a field from the same shown record. */
  repeats(field: string): boolean {
    return equal(saved.get(this.shown)?.get(field), this.values.get(field));
  }

  /** Notes that the form's changes have been written. */
  noteSaved(): void {
    for (const each of this.values) entry(saved, this.shown, () => new Map()).set(...each);
  }

  /** Reports whether what was shown is of another record than the one that has its id now. */
  isOfAnother(shape: Shape, id: string, shown: object): boolean {
    return this.view.isOfAnother(shown, shape, id, (field, value) =>
      this.hasNeverShown(shape, id, field, value, !shape.readsOthers),
    );
  }

  /** Returns what the user changed, as a patch to the record as it is now. */
  patch(shape: Shape, id: string, shown: unknown, values: unknown): Fields {
    checkNames(shape, id, values);
    const patch: Fields = {};
    for (const field of shape.fields) {
      const [before, after] = [valueAt(shown, field.keys), detach(valueAt(values, field.keys))];
      if (after === undefined || equal(before, after)) continue;
      put(patch, field.keys, after as Value);
      this.lowerSeen(shape, id, field, before);
      const key = `${field.slot} ${id}`;
      if (before !== undefined) this.bases.set(key, detach(before) as Value);
      this.values.set(key, after as Value);
    }
    for (const list of shape.lists) {
      const [before, after] = [valueAt(shown, list.keys), valueAt(values, list.keys)];
      if (after === undefined || equal(before, after)) continue;
      const merged =
        list.list!.form === "first"
          ? this.mergeFirst(list, id, before, detach(after) as Value)
          : this.mergeList(list, id, asItems(list, before), asItems(list, after));
      put(patch, list.keys, merged);
    }
    return patch;
  }

  /** Returns what the user changed in the one item that shows of a list. */
  private mergeFirst(shape: Shape, parent: string, shown: unknown, wanted: Value): Value {
    const [first] = items(shape, parent, this.view);
    if (!first) return wanted;
    const [before = {}, after] = [shown, wanted].map(
      (v) => asItems(shape, (v ?? null) === null ? [] : [v])[0],
    );
    if ((shown ?? null) === null) this.noteUnseen(first.record.born);
    if (!after) this.noteRemoval(shape, { ...before, id: first.id });
    const patch = after && this.patch(shape, first.id, before, after);
    return !patch || shape.list!.scalar ? wanted : patch;
  }

  private noteUnseen(born: number): void {
    this.miss(Math.floor(born / MAX_OPS));
  }

  private miss(position: number): void {
    this.missed.add(position);
    this.seen = Math.min(this.seen, position - 1);
  }

  /** Returns the present list with the user's additions, removals, changes and order. */
  private mergeList(shape: Shape, parent: string, shown: Fields[], wanted: Fields[]): Value[] {
    const present = items(shape, parent, this.view).map(
      ({ id, record }) =>
        this.view.lenses.reader.view(shape, id, record.cells, this.view).fields as Listed,
    );
    const presentById = new Map(present.map((item) => [item.id, item]));
    // The items of a scalar list have no ids in the app's hands, so they are found by their values.
    const found = match(shape, present, shown, (item) => item);
    const before = shown.map((item, i) => ({ id: found[i]?.id ?? `gone ${i}`, ...item }) as Listed);
    const matches = match(shape, before, wanted, (item) => item);

    const kept = new Set(matches);
    for (const item of before) {
      if (!kept.has(item) && presentById.has(item.id)) this.noteRemoval(shape, item);
    }
    const merged = new Map<string, Fields>();
    wanted.forEach((item, i) => {
      if (!matches[i]) return merged.set(`new ${i}`, item);
      const { id } = matches[i];
      const patch = this.patch(shape, id, matches[i], item);
      // An item that a colleague has removed stays removed, unless the user has worked on it.
      if (presentById.has(id)) merged.set(id, shape.list!.scalar ? item : { ...patch, id });
      else if (Object.keys(patch).length > 0) merged.set(id, { ...patch, id });
    });

    const shownIds = new Set(before.map(({ id }) => id));
    const theirs = present.map(({ id }) => id).filter((id) => merged.has(id) || !shownIds.has(id));
    const ours = [...merged.keys()];
    const reordered = !equal(
      ours.filter((id) => shownIds.has(id)),
      [...shownIds].filter((id) => merged.has(id)),
    );
    return (reordered ? weave(ours, theirs) : weave(theirs, ours)).map((id) => {
      const item = merged.get(id) ?? (shape.list!.scalar ? presentById.get(id)! : { id });
      return shape.list!.scalar ? item[shape.fields[0].path] : item;
    });
  }

  /** Removing an item overwrites all of it, including what a colleague has added to its lists. */
  private noteRemoval(shape: Shape, shown: Listed): void {
    for (const field of shape.fields) {
      this.lowerSeen(shape, shown.id, field, valueAt(shown, field.keys));
    }
    for (const list of shape.lists) {
      const present = items(list, shown.id, this.view);
      const value = valueAt(shown, list.keys) ?? [];
      const before = asItems(list, list.list!.form === "first" ? [value].flat() : value);
      const matches = match(list, present, before, ({ id, record }) => {
        return this.view.lenses.reader.view(list, id, record.cells, this.view).fields;
      });
      for (const item of present) {
        const known = before[matches.indexOf(item)];
        if (known) this.noteRemoval(list, { ...known, id: item.id });
        else this.noteUnseen(item.record.born);
      }
    }
  }

  /**
   * Takes back the writes to a field, newest first, until it reads as it was shown. The user had not
   * seen those. If the shown value's own write has been pruned, all but the create count as unseen.
   */
  private lowerSeen(shape: Shape, id: string, field: ShapeField, shown: unknown): void {
    if (shown === undefined) return;
    const { slot, keys } = field;
    const { reader } = this.view.lenses;
    const { born, cells } = this.view.record(shape.slot, id);
    const created = Math.floor(born / MAX_OPS);
    const readsAsShown = (end: number) =>
      equal(shown, valueAt(reader.view(shape, id, cells.slice(0, end), this.view).fields, keys));
    let end = cells.length;
    for (; end > 0 && cells[end - 1].position > created; end--) {
      const { position, author, slot: written, value, with: merged } = cells[end - 1];
      if (!reader.marks(written, slot)) continue;
      if (readsAsShown(end)) return;
      if (this.wasShownBefore(shape, id, field, cells.slice(0, end), shown)) return;
      if (this.wasCovered(cells[end - 1], id, field, shown)) return;
      if (this.wasShownAsPart(cells[end - 1], slot, shown)) continue;
      // The device's own write may have been merged with somebody else's, whose cell has then gone. That is the
      // one that was missed, whether the merge was made here or, since the form was opened, by the server.
      const isOwn = position >= FIRST_PENDING_POSITION || author === device(this.view.rows).author;
      const logged = isOwn && merged ? merged.position : position;
      if (logged >= FIRST_PENDING_POSITION) continue;
      if (isOwn && !merged && this.wasEditedSince(cells[end - 1], id, slot)) {
        this.covered.add(position);
        continue;
      }
      // A write that is merged through a lens keeps its value, which tells that the form showed it before the merge.
      const wasShown = isOwn && !merged && written === slot && equal(value, shown);
      if (wasShown) this.seen = Math.min(this.seen, position - 1);
      else this.miss(logged);
    }
    const mayHaveLost =
      device(this.view.rows).restores > 0 ||
      (end > 0 && this.wasEditedSince(cells[end - 1], id, slot));
    this.mayShowLost ||= mayHaveLost && !readsAsShown(end);
    if (this.hasNeverShown(shape, id, field, shown)) this.miss(created);
  }

  /** Reports whether a write is to one part of a field, and the form showed that part as it wrote it. Other parts may have changed since. */
  private wasShownAsPart(write: Cell, field: Slot, shown: unknown): boolean {
    const { slot, value, with: merged, contested } = write;
    if (slot === field || value === null || merged || contested) return false;
    const whole = { ...NOBODY, slot: field, value: shown as Value };
    return equal(value, this.view.lenses.reader.slotValue(slot, [whole]));
  }

  /**
   * Reports whether a field still has the value that its record was created with, and that is not what was shown. The
   * form was then opened on another record that had the id. With `unwritten`, so it was if the create left the field out.
   */
  private hasNeverShown(
    shape: Shape,
    id: string,
    field: ShapeField,
    shown: unknown,
    unwritten = false,
  ): boolean {
    const { reader } = this.view.lenses;
    const { born, cells } = this.view.record(shape.slot, id);
    const create = { ...NOBODY, position: Math.floor(born / MAX_OPS) };
    const last =
      cells.filter(({ slot }) => reader.marks(slot, field.slot)).at(-1) ??
      (unwritten ? create : undefined);
    return (
      last?.position === create.position &&
      (unwritten || last.position < FIRST_PENDING_POSITION) &&
      !equal(shown, valueAt(reader.view(shape, id, cells, this.view).fields, field.keys)) &&
      !this.wasShownBefore(shape, id, field, cells, shown) &&
      !this.wasEditedSince(last, id, field.slot)
    );
  }

  /**
   * Reports whether some cells read as they were shown under lenses that have since been amended. A field with a
   * rule is left to merge, so that only the user's change to the mistaken value is saved.
   */
  private wasShownBefore(
    shape: Shape,
    id: string,
    field: ShapeField,
    cells: Cell[],
    shown: unknown,
  ): boolean {
    const { reader, version, formerReaders } = this.view.lenses;
    if (reader.rule(field.slot, { version, revision: Infinity })) return false;
    const { author } = device(this.view.rows);
    const theirs = cells.filter((c) => c.author !== author && reader.marks(c.slot, field.slot));
    return formerReaders.some(([former, cursors]) => {
      const then = former.shape(version, shape.name);
      // A write that came after the amendment was never shown under the lenses before it.
      const hadCome = theirs.every((c) => c.position <= (cursors[this.view.name] ?? 0));
      return (
        then &&
        hadCome &&
        equal(shown, valueAt(former.view(then, id, cells, this.view).fields, field.keys))
      );
    });
  }

  /**
   * Reports whether the device has made an edit to a field since one of its own writes, which was rejected. The
   * form's change is then on top of that, as if it were still pending: it merges with the write, or replaces it.
   */
  private wasEditedSince(write: Stamp, id: string, field: Slot): boolean {
    const [{ rows, lenses }, record] = [this.view, hashText(id)];
    return [...this.unshown(write).map(traceOf), ...rows.all(DISMISSED).values()].some(
      (trace) =>
        this.wasMadeAfter(trace, write) &&
        trace.wrote?.some(([each, slot]) => each === record && lenses.reader.marks(slot, field)),
    );
  }

  /**
   * Returns the edits, other than that of a write, which a form may have shown and the record may lack. Those are the rejected ones,
   * and those that have left the screen without a verdict: the log can tell of a refusal first, and an edit can be set aside.
   */
  private unshown({ launch, seq }: Stamp): Traced[] {
    const { rows } = this.view;
    const undecided = [...rows.all(QUEUE).values()]
      .filter((e) => (e.absorbed || e.aside) && e.through === undefined)
      .filter((e) => e.launch !== launch || e.seq !== seq % SEQ_SPAN)
      .map((e): Traced => ({ ...e, number: [e.launch, e.seq] }));
    return [...rows.all(REJECTED).values(), ...undecided];
  }

  /** Reports whether a rejected edit was made on top of one of the device's own writes. A clock could not tell. */
  private wasMadeAfter({ space, seen = 0, after = [] }: Partial<Trace>, write: Stamp): boolean {
    const { name } = this.view;
    const numberOf = (seq: number) =>
      space === name || seq >= SEQ_SPAN ? seq : seq + tagOf(space!) * SEQ_SPAN;
    return (
      (space === name && write.position <= seen) ||
      after.some(([launch, seq]) => {
        const ahead = numberOf(seq) - write.seq;
        return launch === write.launch && ahead >= 0 && ahead <= seq % SEQ_SPAN;
      })
    );
  }

  /**
   * Reports whether the shown value is that of a rejected edit which was made on top of a write. The user had then
   * seen the write. A field that merges must meet it all the same, or the rejected change would be saved after all.
   */
  private wasCovered(write: Stamp, id: string, field: ShapeField, shown: unknown): boolean {
    const { rows, name, lenses } = this.view;
    if (lenses.reader.mayMerge(field.node)) return false;
    const isOwn = write.author === device(rows).author;
    for (const rejected of this.unshown(write)) {
      const { space, seen, ops } = rejected;
      for (const op of space === name ? ops : []) {
        if (op.id !== id) continue;
        if (!op.sets.some(({ slot, value }) => slot === field.slot && equal(value, shown)))
          continue;
        if (write.position <= seen || (isOwn && this.wasMadeAfter(traceOf(rejected), write)))
          return true;
      }
    }
    return false;
  }
}

function asItems(shape: Shape, list: unknown): Fields[] {
  if (!Array.isArray(list ?? [])) throw invalid(`${shape.name} must be an array`);
  return Array.from((list ?? []) as Value[], (item) => {
    if (shape.list!.scalar) return { [shape.fields[0].path]: item };
    if (!isPlain(item)) throw invalid(`each item of ${shape.name} must be an object`);
    return item as Fields;
  });
}

/**
 * Returns `order` with the ids that only `other` has. Each goes just before the id that follows it
 * in `other`, so that what was appended there is still at the end.
 */
function weave(order: string[], other: string[]): string[] {
  const known = new Set(order);
  const leading = new Map<string, string[]>();
  let run: string[] = [];
  for (const id of other) {
    if (!known.has(id)) {
      run.push(id);
    } else {
      leading.set(id, run);
      run = [];
    }
  }
  return [...order.flatMap((id) => [...(leading.get(id) ?? []), id]), ...run];
}
