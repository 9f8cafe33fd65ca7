// One collection as part of an edit that is being made. Its writes are synchronous.

import { equal, isPlain, put, valueAt } from "../base/data.js";
import { invalid, ShapeshiftError } from "../base/errors.js";
import { isDeleted, visible, type Fields, type Shape, type Value } from "../lens/index.js";
import type { PendingOp } from "../replica/pending.js";
import { withOp, type Basis } from "../replica/sight.js";
import { openingOf, UNDATED, type Opening } from "../view/opening.js";
import type { SpaceView } from "../view/space-view.js";
import type { Document } from "../view/table-cache.js";
import type { Intent } from "./complete.js";
import { isCopiedAt, pathsOf } from "./copies.js";
import { detach, isWithin, withDraft } from "./draft.js";
import { Memo } from "./memo.js";
import { OpBuilder, type Copies, type Manner } from "./ops.js";
import type { Repeat } from "./repeats.js";
import { withLists } from "./saved.js";
import { findForm, type Save, type Shown } from "./shown.js";
import { itemsOf, takenBack, without } from "./taken-back.js";
import { ageOf } from "./unseen.js";

/** The edit that is being made. To call it adds ops, and returns what they do to each record. */
export interface Write {
  (intents: readonly Intent[]): PendingOp[];
  /** Keeps some ops among the rejected edits, and does not make them. */
  withhold(intents: readonly Intent[]): void;
  copies?: Copies;
  carried?: object[];
  /** What its calls have asked for. It is read only if they turn out to write nothing. */
  asked?: (() => Repeat)[];
  /** It has been discarded or rejected. */
  hasFailed?: boolean;
}

/** What is known of the form or the copy from which some values come. */
export interface Flags {
  opening?: Opening;
  last?: Save;
  wholeCopy?: boolean;
}

/** A path that a save has changed, and the record as that save left it. */
type SavedPath = [keys: readonly string[], saved: Document];

/**
 * By the record that a form has passed and what that showed, the paths that saves from it have changed. Another save from it may
 * be that of a second form, so a value that it has as it was is not taken back, but withheld.
 */
const savedPaths = new Memo<SavedPath>();
const withheld = new Memo<unknown>();
/** By that record and a path, the items that a save has added and a later one has left out. */
const leftOut = new Memo<unknown>();

export const SAVED_BEFORE =
  "a save from this record has changed it, so pass the values that were saved in its place";

/** Writes to a collection that is not a composite. */
export class RecordWriter {
  constructor(
    private readonly view: SpaceView,
    private readonly shape: Shape,
    private readonly write: Write,
  ) {}

  create(id: string, fields: unknown): void {
    this.build({}, (builder) => builder.create(this.shape, id, fields));
  }

  /** Compares some values with the record as it is now. */
  update(id: string, values: unknown): void {
    const { view, shape } = this;
    const present = this.present(id);
    const wholeCopy = isWholeCopy(shape, present, values);
    this.build(this.originsOf(id), (builder) => builder.update(shape, present, values), {
      wholeCopy,
      age: ageOf(view, present, UNDATED), // each of its values may be of another age
    });
  }

  /** Updates a record with a function that changes a draft of it. */
  edit(id: string, change: (draft: unknown) => unknown): void {
    const present = this.present(id);
    const [draft, returned] = withDraft(present.fields, change);
    mustNotBeAsync(returned);
    const parts = this.build({ ...this.originsOf(id), draft: true }, (builder) =>
      builder.update(this.shape, present, draft),
    );
    if (parts.length === 0) mustNotBeCopy(draft, returned);
  }

  /** Compares some values with the record that a form showed. `form` is the very object that the app has passed. */
  save(id: string, passed: object, values: unknown, form = passed): void {
    const { view, shape } = this;
    const present = this.present(id);
    const { shown, opening, last } = findForm(view, shape, present, passed);
    const earlier = new Map(savedPaths.of(form, shown.fields));
    const manner = { ...this.originsOf(id), passed: { view: shown, fields: passed } };
    const given = pathsOf(shape).filter((keys) => valueAt(values, keys) !== undefined);
    const changed = given.filter((keys) => !isCopiedAt(shape, keys, values, shown.fields));
    const isUnmet = (keys: readonly string[]) =>
      given.includes(keys) &&
      !isCopiedAt(shape, keys, values, view.document(shape, id)?.fields ?? values);
    if (changed.length === 0 && [...earlier.keys()].some(isUnmet)) throw invalid(SAVED_BEFORE);
    // To add the same words or members again would bring back any that a colleague has removed since.
    const { reader, version } = view.lenses;
    const wholeCopy = shape.fields.some(
      ({ keys, slot, node }) =>
        earlier.has(keys) &&
        changed.includes(keys) &&
        !node.hasIds &&
        /set|text/.test(reader.rules.of(slot, version) ?? ""),
    );
    const saved = this.saveFrom(shown, values, manner, { opening, last, wholeCopy });
    const doubted = [...earlier].filter(
      (path) =>
        given.includes(path[0]) &&
        this.withholdTakenBack(path, form, shown, values, changed.includes(path[0])),
    );
    // There is no edit beside which to list them.
    if (!saved && doubted.length > 0) throw invalid(SAVED_BEFORE);
    // A save that only repeats an addition has written nothing there.
    for (const keys of changed)
      if (saved && !isCopiedAt(shape, keys, saved.fields, shown.fields))
        savedPaths.add(form, shown.fields, [keys, saved], () => !this.write.hasFailed);
  }

  /** Withholds what a form's values take back of an earlier save, at a path in which they may have changed something else. */
  private withholdTakenBack(
    [keys, saved]: SavedPath,
    form: object,
    shown: Shown,
    values: unknown,
    hasChanged: boolean,
  ): boolean {
    const { reader, version } = this.view.lenses;
    const field = this.shape.fields.find((each) => each.keys === keys);
    const isOneValue = field && !field.node.hasIds && !reader.rules.of(field.slot, version);
    const present = this.view.document(this.shape, saved.id);
    if (!present) return false;
    const [was, first, last, now] = [shown.fields, saved.fields, values, present.fields].map((v) =>
      valueAt(v, keys),
    );
    const only = (value: unknown, fields: Fields = {}) => (
      put(fields, keys, value as Value),
      fields
    );
    // Such an item counts as added once, although a retry may have removed it.
    const missing = without(last, now);
    const addedAgain = without(missing, without(missing, leftOut.of(form, keys)));
    const dropped = without(without(first, was), last);
    for (const item of dropped) leftOut.add(form, keys, item, () => !this.write.hasFailed);
    if (isCopiedAt(this.shape, keys, values, present.fields)) {
      const merged = [...without(last, without(was, first)), ...dropped];
      if (!isOneValue || !hasChanged || equal(merged, itemsOf(last))) return false;
      // This array shows as it was saved, but the server will merge the two saves.
      const fields = only(merged, detach(present.fields) as Fields);
      return this.withhold({ ...present, fields }, only(last));
    }
    const isBack =
      addedAgain.length > 0 && this.withhold(present, only([...itemsOf(now), ...addedAgain]));
    const part = only(hasChanged ? takenBack(was, first, last, now) : last);
    if (isCopiedAt(this.shape, keys, part, saved.fields)) return isBack;
    // A write of one value from the earlier save would replace this save's.
    return (
      (isOneValue && hasChanged
        ? this.withhold(present, only(last))
        : this.withhold(saved, part)) || isBack
    );
  }

  /** Withholds, once, the values that a form would write if it had gone on from an earlier save. It reports whether there are any. */
  withhold(saved: Document, doubted: Fields, manner: Manner = {}): boolean {
    const { view, write } = this;
    const text = JSON.stringify(doubted);
    if (withheld.of(saved, text).length > 0) return false;
    withheld.add(saved, text, true, () => !write.hasFailed);
    const builder = new OpBuilder(view, {
      ...this.originsOf(saved.id),
      ...manner,
      form: true,
      stands: () => false,
    });
    builder.update(this.shape, saved, doubted);
    const form = { cursor: saved.cursor, age: ageOf(view, saved, openingOf(saved)) };
    // There is nothing to take back in an entry that a colleague has removed.
    const isLive = (intent: Intent) =>
      !intent.shown ||
      visible(intent.shape, intent.id, view.record(intent.shape.slot, intent.id), view);
    const intents = builder.finish().filter(isLive);
    write.withhold(intents.map((intent) => ({ ...intent, ...form })));
    return intents.length > 0;
  }

  /** Compares some values with the document that was on show. With no opening, that is the present one. */
  saveFrom(
    shown: Document & Shown,
    values: unknown,
    manner: Manner,
    flags: Flags,
  ): Document | undefined {
    const { view, shape } = this;
    const { opening, last, wholeCopy } = flags;
    const { cursor } = opening ? shown : view;
    const [takenOut, unnamed] = [new Map(last?.takenOut), new Set(last?.unnamed)];
    let saved!: Shown;
    const parts = this.build(
      { ...manner, form: true, opened: opening ? opening.cursor : cursor },
      (builder) => {
        Object.assign(builder, { takenOut, unnamed });
        saved = builder.update(shape, shown, values);
      },
      { cursor, wholeCopy, age: opening && ageOf(view, shown, opening) },
    );
    if (parts.length === 0) return undefined;
    // The app may pass the saved values as the record on show next time.
    noteOps(shape, saved, parts);
    for (const [key, entry] of takenOut) {
      const basis = entry.basis as Basis;
      takenOut.set(key, { ...entry, basis: { ...basis, cursor: basis.cursor ?? cursor } });
    }
    const given =
      manner.passed && (detach({ ...manner.passed.fields, ...(values as object) }) as Fields);
    const document = {
      ...withLists(shape, saved),
      save: { given, takenOut, unnamed },
      collection: shape.name,
      serial: shown.serial,
      rewritten: shown.rewritten,
      cursor,
      opening,
    } as Document;
    view.recall.keep(document);
    return document;
  }

  increment(id: string, field: unknown, by: unknown): void {
    this.build({}, (builder) => builder.increment(this.shape, this.present(id), field, by));
  }

  delete(id: string): void {
    this.build({}, (builder) => builder.delete(this.shape, id));
  }

  restore(id: string): void {
    this.build({}, (builder) => builder.restore(this.shape, id));
  }

  /** Returns a record that is on show, or else throws. */
  present(id: string): Document {
    const { view, shape } = this;
    const document = view.document(shape, id);
    if (document) return document;
    const record = view.record(shape.slot, id);
    const gone =
      !isDeleted(record) && shape.conditions.length > 0
        ? "was deleted, or has left this collection"
        : "was deleted";
    const [code, why] = record.born
      ? (["record_deleted", gone] as const)
      : (["record_missing", "is not on this device"] as const);
    throw new ShapeshiftError(code, `${shape.name} "${id}" ${why}`);
  }

  private originsOf(id: string): Manner {
    return {
      earlier: () =>
        [...this.view.recall.earlierOf(this.shape.name, id), this.present(id)].reverse(),
      hasRemoved: (item) => this.view.recall.hasRemoved(id, item),
    };
  }

  private build(
    manner: Manner,
    add: (builder: OpBuilder) => unknown,
    { cursor, ...flags }: Pick<Intent, "cursor" | "age" | "wholeCopy"> = {},
  ): PendingOp[] {
    const { write } = this;
    let parts: PendingOp[] = [];
    const stands = () => parts.length > 0 && !write.hasFailed;
    const builder = new OpBuilder(
      this.view,
      { ...manner, stands, carried: (write.carried ??= []) },
      (write.copies ??= new Map()),
    );
    add(builder);
    return (parts = write(
      builder.finish().map((intent) => ({
        ...intent,
        ...flags,
        carried: write.carried,
        cursor: intent.shown && cursor,
      })),
    ));
  }
}

/** Values that repeat anything on show, even the id, are most likely a copy of the record, whose age nobody knows. */
function isWholeCopy(shape: Shape, { fields }: Document, values: unknown): boolean {
  return [["id"], ...pathsOf(shape)].some(
    (keys) =>
      valueAt(values, keys) !== undefined && equal(valueAt(values, keys), valueAt(fields, keys)),
  );
}

/** Puts the ops of a save on top of the records in its view. */
function noteOps(shape: Shape, saved: Shown, parts: readonly PendingOp[]): void {
  for (const part of parts) {
    const { table, id } = part.address;
    if (table === shape.slot && id === saved.id)
      saved.basis = withOp(saved.basis as Basis, part, false, !!part.op.create);
  }
  shape.lists.forEach((list, i) => saved.lists![i].forEach((entry) => noteOps(list, entry, parts)));
}

/** What a function did after its first `await` would be lost without a word. */
export function mustNotBeAsync(returned: unknown): void {
  if (!(returned instanceof Promise)) return;
  returned.catch(() => {});
  throw invalid("the function that makes an edit cannot be async");
}

/** `(d) => ({ ...d, title })` would be called applied, with nothing written. */
export function mustNotBeCopy(draft: unknown, returned: unknown): void {
  if (isPlain(returned) && !isWithin(draft, returned))
    throw invalid("the function must change the draft; what it returns is not written");
}
