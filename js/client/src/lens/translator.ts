import { entry, equal, withLazy } from "../data.js";
import { MAX_SLOTS, type Era, type Field, type Slot, type Value, type Version } from "./catalog.js";
import { compileComposites } from "./composite.js";
import { DELETION, OVERWRITE, REFUSAL, stampOf, type Conflict } from "./conflict.js";
import { Deletions } from "./deletion.js";
import { applyDiff, isFill, makeDiff } from "./diff.js";
import { buried, items, meets, NO_RECORDS, visible, type Source } from "./family.js";
import { dependencies, fold, LONG_CHAIN, prune, pruneEnd } from "./fold.js";
import { at } from "./itemwise.js";
import { Formulas, Reading } from "./formula.js";
import { keeping, rewrite } from "./keep.js";
import { join, lastOverwritten, merged } from "./merge.js";
import { identify } from "./meant.js";
import { followsPending, hasPieces, isRebased } from "./rebase.js";
import {
  bornKey,
  CREATE,
  DELETE,
  MAX_OPS,
  PURGE,
  REFUSE,
  RESTORE,
  UPDATE,
  text,
  repeated,
  atCursor,
  disputes,
  withoutBases,
} from "./record.js";
import type { Cell, ConflictSide, Fields, NamedConflict, Op, Origin, SlotValue } from "./record.js";
import type { StoredRecord, View, Write } from "./record.js";
import { compileSlots, type Hop, type SlotNode } from "./route.js";
import { LAST, ruleFor, SUM, type Rule } from "./rules.js";
import { checkOp, compileShapes, parentsOf, type Shape, type ShapeField } from "./shape.js";
import { converts, isTracked, lacks, remembers } from "./track.js";
import { put, zero } from "./values.js";

const UNNAMED = { origin: undefined, aliases: undefined, remade: undefined };

/** A catalog, compiled for reading and writing. */
export class Translator {
  readonly nodes: ReadonlyMap<Slot, SlotNode>;
  readonly deletions: Deletions;
  private readonly formulas: Formulas;

  private readonly versions = new Map<number, Map<Slot | string, Shape>>();
  private readonly ordered = new Map<number, Shape[]>();
  private readonly itemSources: Slot[] = [];
  /** By version: its parent, and every field that it shows, by the field's origin. */
  private readonly rules = new Map<number, [parent: number, Map<Slot, Field[]>]>();
  /** The origins of the fields to which some version gives a rule. */
  private readonly ruled = new Set<Slot>();
  /** For each slot that names a record's parent, the first version in which it does. */
  private readonly tiedSince = new Map<Slot, number>();

  /** The long records that have been pruned under this catalog. */
  private readonly pruned = new WeakSet<Cell[]>();

  /** `eras` are those of the server's catalog, by revision. */
  constructor(
    versions: Iterable<Version>,
    private readonly eras: readonly Era[] = [{ head: 0, latest: 0 }],
  ) {
    const oldestFirst = [...versions].sort((a, b) => a.number - b.number);
    this.nodes = compileSlots(oldestFirst, eras.at(-1)!.forms);
    this.deletions = new Deletions(oldestFirst);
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
      for (const { source, fields } of v.tables)
        if (source?.kind === "items") this.itemSources.push(fields[0].slot);
      const fields = new Map<Slot, Field[]>();
      for (const field of v.tables.flatMap((table) => table.fields)) {
        const { origin } = this.nodes.get(field.slot)!;
        entry(fields, origin, () => []).push(field);
        if (field.merge) this.ruled.add(origin);
      }
      this.rules.set(v.number, [v.parent, fields]);
      for (const { slot } of v.tables.flatMap(parentsOf)) {
        if (!this.tiedSince.has(slot)) this.tiedSince.set(slot, v.number);
      }
    }
  }

  /**
   * Returns the catalog as it stood at an edit's place in the log. Going by that, and not by the
   * catalog of the reader, means that a migration never changes how earlier writes merged.
   */
  era({ revision }: Pick<Origin, "revision">): Era {
    return this.eras[Math.min(revision, this.eras.length - 1)];
  }

  /**
   * Returns the rule for a slot at an edit's place in the log. It is that of the newest version of
   * the app that has the same field, so it holds for old apps that have never heard of it. A field
   * that only withdrawn versions have keeps their rule, since what they wrote must still merge.
   * A slot that names a record's parent has none, since the server takes the parent from the op.
   */
  rule(slot: Slot, from: Pick<Origin, "revision" | "version">): Rule {
    const node = this.nodes.get(slot);
    if (!node || !this.ruled.has(node.origin)) return LAST;
    const { head, latest } = this.era(from);
    if ((this.tiedSince.get(slot) ?? Infinity) <= Math.max(latest, from.version)) return LAST;
    let fields: Field[] | undefined;
    for (const start of [head, from.version]) {
      for (let v = this.rules.get(start); v && !fields; v = this.rules.get(v[0])) {
        fields = v[1].get(node.origin);
      }
    }
    for (let n = latest; n > 0 && !fields; n--) fields = this.rules.get(n)?.[1].get(node.origin);
    return fields ? this.nearestRule(node, fields) : LAST;
  }

  /** Reports whether a write to a slot may ever be merged with another, by a rule or through a lens. */
  mayMerge({ origin, route }: SlotNode): boolean {
    return this.ruled.has(origin) || route.length > 0;
  }

  /**
   * Each side of a partition can have a form of one field, so the nearest decides, and there is no
   * rule if the nearest disagree.
   */
  private nearestRule(node: SlotNode, fields: Field[]): Rule {
    const comesFrom = (later: SlotNode | undefined, source: SlotNode): boolean =>
      later === source || (!!later && comesFrom(later.source, source));
    let nearest = fields.filter(({ slot }) => slot === node.slot);
    for (let source = node; nearest.length === 0; source = source.source!) {
      nearest = fields.filter(({ slot }) => comesFrom(this.nodes.get(slot), source));
    }
    // As a set, two changes to one item would be two items. They merge in the keyed slot.
    if (!node.def.type.keyed && nearest.some(({ slot }) => this.nodes.get(slot)!.def.type.keyed))
      return LAST;
    const [{ merge }] = nearest;
    return nearest.every((field) => field.merge === merge) ? ruleFor(merge, node.def.type) : LAST;
  }

  /** Reports whether a slot has a rule, or one that a write to it sets has. */
  hasRuledPart(slot: Slot, version: number): boolean {
    const { marks } = this.nodes.get(slot)!;
    return [...marks].some((each) => this.rule(each, { version, revision: Infinity }) !== LAST);
  }

  /**
   * Returns ops as they should be when they are made again, as a new edit.
   *
   * Others may make them again too. So each names the `ticket` of the rejected edit that it first came
   * from, and the server applies it once. With no ticket, a write that may be added to a sum loses its
   * base, so that it replaces the present value and cannot count twice.
   */
  again(ops: readonly Op[], version: number, ticket?: number): Op[] {
    const isSum = (slot: Slot) => this.rule(slot, { version, revision: Infinity }) === SUM;
    const adds = ({ slot, value }: SlotValue) =>
      typeof value === "number" || [...(this.nodes.get(slot)?.marks ?? [])].some(isSum);
    return ops.map((op) => {
      const follows = repeated(op);
      if (ticket && !follows[0]) follows.push([ticket, 0, false]);
      const kept = follows[0] ? op : withoutBases(op, (set) => adds(set) && !fills(op, set));
      return { ...kept, follows: follows.concat(atCursor(op), disputes(op)) };
    });
  }

  /** Reports whether a slot has no lens and no rule, and is no condition, whose base marks a pin. */
  private isBare(slot: Slot): boolean {
    const node = this.nodes.get(slot);
    return node?.route.length === 0 && !this.ruled.has(slot) && !node.condition;
  }

  /** Returns ops without the bases that the catalog has no use for. On top of a pending edit, a write to any array or map may be rebased. */
  trim(ops: readonly Op[]): Op[] {
    const mayRebase = (op: Op, slot: Slot) =>
      hasPieces(this.nodes.get(slot)!) && followsPending(op);
    return ops.map((op) =>
      withoutBases(
        op,
        (set) => this.isBare(set.slot) && !mayRebase(op, set.slot) && !fills(op, set),
      ),
    );
  }

  /**
   * Returns the ops of an edit that is too large, without the bases that it can spare: those that are of no use,
   * and those of fields that it clears. Without the others it would replace what its author did not change.
   */
  lighten(ops: readonly Op[]): Op[] {
    const clears = ({ value }: SlotValue) => value === null || value === "" || equal(value, []);
    return ops.map((op) =>
      withoutBases(op, (set) => (clears(set) || this.isBare(set.slot)) && !fills(op, set)),
    );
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
  writerOf(version: number, { table, sets }: Op): Shape | undefined {
    return best(this.shape(version, table), ({ bySlot, fills }) => {
      const shown = sets.filter(({ slot }) => bySlot.get(slot)?.hidden === false);
      return (
        shown.length + sets.filter(({ slot, value }) => equal(fills.get(slot)?.value, value)).length
      );
    });
  }

  /** Returns the table that best shows a record, given its cells and a slot that was written. */
  showing(version: number, table: Slot, id: string, cells: readonly Cell[], written: Slot) {
    return best(this.shape(version, table), (shape) => {
      const sees = shape.fields.some(({ slot }) => this.marks(written, slot));
      return (sees ? 2 : 0) + (!shape.part && meets(shape, id, cells, NO_RECORDS) ? 1 : 0);
    });
  }

  /** Reports whether some version shows the items of a slot as records, which can move between arrays. */
  holdsRows(slot: Slot): boolean {
    return this.itemSources.some((source) => this.marks(slot, source));
  }

  /** Reports whether a write to slot sets other, directly or along its route. */
  marks(slot: Slot, other: Slot): boolean {
    return this.nodes.get(slot)?.marks.has(other) ?? false;
  }

  /** Returns why an edit is invalid for the version that wrote it, if it is. */
  validate(version: number, ops: readonly Op[]): string | undefined {
    if (ops.length === 0 || ops.length > MAX_OPS) return `an edit has from 1 to ${MAX_OPS} ops`;
    for (const op of ops) {
      const shape = this.shape(version, op.table);
      if (!shape) return `version ${version} has no collection with slot ${op.table}`;
      const problem = checkOp(shape, op);
      if (problem && shape.siblings.every((sibling) => checkOp(sibling, op)))
        return `${shape.name} "${op.id}" at version ${version}: ${problem}`;
    }
    return undefined;
  }

  /**
   * Applies, in place, an op that has been decided as applied, and prunes. `index` is its place in
   * its edit. If given `conflicts`, it adds each cell that the op's author had not seen, and whose
   * slot the op sets directly or through lenses. It runs no lens.
   */
  apply(record: StoredRecord, op: Op, index: number, from: Origin, conflicts?: Conflict[]): void {
    if (op.deletions) conflicts?.push(...op.deletions);
    if (op.carried)
      return void Object.assign(record, UNNAMED, op.carried, { arrived: from.position });
    const { cells } = record;
    const isPin = ({ slot }: SlotValue) => !!this.nodes.get(slot)?.condition;
    // An update that has a pin is what is left of a create.
    const creates = op.kind === CREATE || op.sets.some(isPin);
    const isSecond = creates && (op.kind !== CREATE || record.born);
    const sets = isSecond ? this.formulas.createAgain(cells, op.sets) : op.sets;
    if (op.kind === CREATE) identify(record, op, from);
    if (op.kind === CREATE) record.born ||= from.position * MAX_OPS + index;
    if (op.kind === PURGE)
      Object.assign(record, {
        born: 0,
        arrived: undefined,
        ...UNNAMED,
        deleted: false,
        deletion: undefined,
        cells: [],
      });
    if (op.kind === RESTORE) Object.assign(record, { deleted: false, deletion: undefined });
    if (op.kind === REFUSE) conflicts?.push(...this.deletions.refusal(record, op, from));
    if (op.kind === DELETE) {
      Object.assign(record, { deleted: true, deletion: stampOf(from) });
      conflicts?.push(...this.deletions.deletion(record, op, from, this.era(from).latest));
    }
    let atEnd = true; // no cell has been absorbed, but for the last
    // A create's pins go last, so that its own fills are not taken for later writes.
    for (const set of creates ? [...sets].sort((a, b) => +isPin(a) - +isPin(b)) : sets) {
      const [had, follows] = [cells.length, cells.at(-1)?.slot === set.slot];
      join(this, cells, set, op, index, from, conflicts);
      atEnd &&= cells.length > had || follows;
    }
    if (atEnd && this.pruned.has(cells)) pruneEnd(this.nodes, cells, sets.length);
    else prune(this.nodes, cells);
    if (cells.length > LONG_CHAIN) this.pruned.add(cells);
  }

  /**
   * Returns the sets that a server would log before an op. If that is on top of a write which the record lacks, they
   * give each slot that a formula starts its present value, so that the op makes only its own change.
   */
  ground(op: Op, { born, deleted, cells }: StoredRecord, source: () => Source): SlotValue[] {
    if (op.kind !== UPDATE || !born || deleted || !followsPending(op)) return [];
    return op.sets.flatMap(({ slot, value, base }) => {
      const node = this.nodes.get(slot);
      if (!base || !node?.started || node.condition || lastOverwritten(cells, node) >= 0) return [];
      const [present] = new Reading(this.formulas, [slot]).values(op.id, cells, source());
      if (equal(present, applyDiff(base, value))) return [];
      return { slot, value: present, base: makeDiff(present, present) };
    });
  }

  /** Returns the fields of one record, with its id but without its lists. */
  view(
    shape: Shape,
    id: string,
    cells: readonly Cell[],
    source = NO_RECORDS,
    born = shape.position && source.record(shape.slot, id)?.born,
  ): View {
    const fields: Fields = {}; // `{ id }` would not grow into the layout of shape.blank
    fields.id = id;
    const view = this.read(shape.fields, shape.reading.started(id, cells, source), fields);
    if (shape.part?.owner) fields[shape.part.owner] = id;
    const position = shape.position && shape.bySlot.get(shape.position)!;
    if (position && !text({ cells }, position.slot)) put(fields, position.keys, bornKey(born ?? 0));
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

  /** Returns what one slot holds, whether or not the reader's version shows it. */
  slotValue(slot: Slot, cells: readonly Cell[]): Value {
    const node = this.nodes.get(slot)!;
    fold(this.nodes, [{ node }], cells);
    return node.value;
  }

  /** Returns the slot from which some version shows the items of another as records, if any does. */
  rowsSlot(slot: Slot): Slot | undefined {
    return this.itemSources.find((rows) => this.marks(slot, rows));
  }

  /**
   * Reports whether a live version holds something in an item of an array that it could not
   * work out from the item as it is in a slot.
   */
  holdsMore(
    isLive: (version: number) => boolean,
    slot: Slot,
    cells: readonly Cell[],
    index: number,
  ): boolean {
    const { route } = this.nodes.get(slot)!;
    // The slots that those versions show, or read through a lens.
    const shapes = [...this.ordered].flatMap(([version, all]) => (isLive(version) ? all : []));
    const used = new Set(shapes.flatMap(({ fields }) => fields.map(({ node }) => node)));
    for (const { from, to } of [...route].reverse()) {
      if (to.some((node) => used.has(node))) for (const node of from) used.add(node);
    }
    return route.some((hop) => {
      const [[from], [to]] = [hop.from, hop.to];
      if (!remembers(hop, Infinity) || !used.has(to)) return false;
      const [near, far] = [from, to].map((node) => at(this.slotValue(node.slot, cells), index));
      return !!near && !!far && lacks(hop.items!.run([[near]])[0], [far], !!to.def.type.keyed);
    });
  }

  /**
   * Reports whether a write is a restatement: one that a server has added to the move of an item, in
   * the slot of the version that wrote the item's values, so that an amendment can repair them.
   */
  restates({ version, slot }: Cell): boolean {
    const node = this.nodes.get(slot);
    const shape = node && converts(node, Infinity) && this.shape(version, node.def.table);
    return !!shape && !shape.siblings.some(({ bySlot }) => bySlot.has(slot));
  }

  /**
   * Reports whether an overwrite says nothing but what one with the restatement's own edit does. The
   * loser of a doubt has no such other conflict. Nor may the loser of a share.
   */
  private isWithRestatement({ lost, won, before }: Conflict): boolean {
    if (this.restates(won)) return true;
    if (!this.restates(lost) || isTracked(won) || isRebased(won)) return false;
    if (!before?.length && lost.slot === won.slot && !won.base) return false;
    const { def, origin } = this.nodes.get(lost.slot)!;
    return !!def.type.keyed || !this.ruled.has(origin);
  }

  /** Names a cell as its writer did. */
  write({ position, version, subject, author, time, slot, value }: Cell): Write {
    const table = this.nodes.get(slot)?.def.table ?? 0;
    const pathIn = (number: number) =>
      best(this.shape(number, table), ({ bySlot }) => {
        return bySlot.has(slot) ? (bySlot.get(slot)!.hidden ? 1 : 2) : 0;
      })?.bySlot.get(slot)?.path;
    // The lost side of a conflict over a share is in the winner's slot, which its own version may not have.
    const field = pathIn(version) || pathIn(Math.floor(slot / MAX_SLOTS)) || "";
    return { position, version, subject, author, time, field, value };
  }

  /**
   * Returns a conflict as a version sees it, given its record's cells as they are now. It returns
   * nothing if the version has no such table, or if the writes merged. A DELETION must first be
   * turned into its burials.
   */
  translateConflict(
    cells: readonly Cell[],
    c: Conflict,
    version: number,
  ): NamedConflict | undefined {
    const { table, id, lost, won, work = [] } = c;
    const shape = this.showing(version, table, id, cells, (work[0]?.sets[0] ?? won).slot);
    if (!shape || c.kind === DELETION || merged(this.nodes, c)) return undefined;
    const overwrite = c.kind === OVERWRITE;
    if (overwrite && this.isWithRestatement(c)) return undefined;
    const own = work.flatMap((op) => (op.table === table && op.id === id ? op.sets : []));
    const contested = shape.fields.filter(({ slot }) => {
      if (overwrite) return this.marks(lost.slot, slot) && this.marks(won.slot, slot);
      return own.some((set) => this.marks(set.slot, slot));
    });
    const now = [...cells];
    const side = (cell: Cell, sets?: () => SlotValue[]): ConflictSide => {
      const write = this.write(cell);
      if (overwrite && cell.omitted) return { ...write, set: {}, omitted: true };
      if (!sets) return { ...write, set: {} };
      // Many small conflicts may be about one large value, so it is put together only when asked for.
      return withLazy(write, "set", () => {
        const after = rewrite(this, now, ...sets());
        return this.read(contested, shape.reading.started(id, after, NO_RECORDS), {}).fields;
      });
    };
    const names = { collection: shape.name, id, fields: contested.map((field) => field.path) };
    if (overwrite) {
      const kept = (which: "lost" | "won") => side(c[which], () => keeping(this, now, c, which));
      return { kind: "overwrite", ...names, lost: kept("lost"), won: kept("won") };
    }
    const isWork = (op: Op, set: SlotValue) => !this.deletions.isStructural(op.table, set.slot);
    const [first] = work.flatMap((op) => op.sets.filter((set) => isWork(op, set)));
    const sides = { lost: side({ ...lost, ...first }, own[0] && (() => own)), won: side(won) };
    return { kind: "delete", ...names, ...sides, rejected: c.kind === REFUSAL };
  }

  private read(shown: readonly ShapeField[], cells: readonly Cell[], fields: Fields): View {
    const view: View = { fields, untranslated: [], standIns: [] };
    // Gaps are found by comparing the two sides of a lens, so those are folded too.
    const sides = ({ node }: ShapeField) =>
      (node.approaches ?? []).flatMap(([{ from, to }]) => [{ node: from[0] }, { node: to[0] }]);
    const hasSides = shown.some(({ node }) => node.approaches?.length);
    fold(this.nodes, hasSides ? [...shown, ...shown.flatMap(sides)] : shown, cells);
    for (const { path, keys, slot, def, node } of shown) {
      const standIn = node.value === null && def.required;
      if (standIn) view.standIns.push(slot);
      put(fields, keys, standIn ? zero(def.type) : node.value);
      if (node.untranslated) {
        const real = dependencies(this.nodes, [node], cells).filter((cell) => cell.version > 0);
        const written = real.map((cell) => this.write(cell));
        if (written.length > 0) view.untranslated.push({ field: path, written });
      } else if (hasSides) {
        for (const hops of node.approaches ?? []) this.markGaps(view, path, hops, cells);
      }
    }
    return view;
  }

  /** Marks the fields of items on which the first of some hops fails. Each offers what the other side holds there. */
  private markGaps(view: View, field: string, [first, ...rest]: Hop[], cells: readonly Cell[]) {
    const [[source], [target]] = [first.from, first.to];
    const gaps = first.items!.gaps(source.value, target.value);
    const isBeyond = (c: Cell) => c.version > 0 && this.nodes.get(c.slot)!.route.includes(first);
    const last = gaps[0] && dependencies(this.nodes, [source], cells).filter(isBeyond).pop();
    if (!last) return;
    const write = this.write(last);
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

  private assemble(shape: Shape, id: string, record: StoredRecord, source: Source): View {
    const view = this.view(shape, id, record.cells, source, record.born);
    for (const child of shape.lists) {
      const { path, scalar, form } = child.list!;
      const [all, first] = [items(child, id, source), form === "first"];
      const values = (first ? all.slice(0, 1) : all).map((item, i): Value => {
        const { fields, untranslated } = this.assemble(child, item.id, item.record, source);
        for (const { field, written } of untranslated) {
          const at = first ? path : `${path}.${i}`;
          view.untranslated.push({ field: scalar ? at : `${at}.${field}`, written });
        }
        return scalar ? fields[child.fields[0].path] : fields;
      });
      put(view.fields, child.keys, first ? (values[0] ?? null) : values);
    }
    return view;
  }
}

/** Returns the table of the same records as `first` that scores highest, or else `first`. */
function best(first: Shape | undefined, score: (shape: Shape) => number): Shape | undefined {
  return first?.siblings.reduce((a, b) => (score(b) > score(a) ? b : a));
}

/** Only its base says that a set is a fill, and without that it would overwrite a record that exists. */
const fills = (op: Op, set: SlotValue) => op.kind === CREATE && isFill(set);
