// The conflicts that the app sees, and what it can do about them. The leader has found them, and the log says when they close.

import { entry, equal, unlessSame, withLazy } from "../base/data.js";
import { invalid } from "../base/errors.js";
import type { Editor } from "../edit/editor.js";
import { holderOf, redo } from "../edit/strays.js";
import { DELETED, HIDDEN, idOfConflict, nameOfConflict, OVERWRITE, STRAY } from "../lens/index.js";
import { setsOf, type StoredRecord } from "../lens/index.js";
import type { ConflictId, Settlement, SlotValue, Stamp } from "../lens/index.js";
import { idsOf, same } from "../lens/items/index.js";
import type { RowWrite } from "../storage/storage.js";
import { dismissKept, endNotice, hideConflict, isHidden, lastingName } from "../store/conflicts.js";
import {
  ARRIVALS,
  BUNDLES,
  CATALOG,
  CONFLICTS,
  device,
  HIDDEN_CONFLICTS,
  SPACES,
} from "../store/layout.js";
import { nameOfAddress, QUEUE, READERS, WRITERS, type StoredConflict } from "../store/layout.js";
import { placeOf } from "../store/places.js";
import { mayRead } from "../store/readers.js";
import { wrote } from "../store/rows.js";
import type { Store } from "../store/store.js";
import { describeConflict } from "../view/describe.js";
import type { SpaceView } from "../view/space-view.js";
import type { Views } from "../view/views.js";
import type { Conflict, Edit } from "./types.js";

/** The conflicts of one record, as they were described while it had certain values. */
interface Described {
  space: string;
  table: number;
  id: string;
  record: StoredRecord;
  items: WeakMap<StoredConflict, Conflict | undefined>;
}

type Step = Parameters<Store["transact"]>[0];

export class Conflicts {
  /** By space, table and id, the records of the list's conflicts. */
  private described = new Map<string, Described>();
  /** Those of them that may have changed since. It is unset if any may have. */
  private doubted?: Set<string>;
  private readonly watched = new Set<SpaceView>();
  private list: readonly Conflict[] = Object.freeze([]);
  private stale = true;
  /** Some pending settlement hid a conflict when the list was made. */
  private hasSettlements = false;
  /** The steps that will share the next commit. */
  private readonly steps: Step[] = [];
  private committed?: Promise<void>;

  constructor(
    private readonly store: Store,
    private readonly views: Views,
    private readonly editor: Editor,
    private user: string,
  ) {}

  /** The list and its items keep their identity until they change. */
  read(): readonly Conflict[] {
    if (!this.stale) return this.list;
    this.hasSettlements = false;
    const { rows } = this.store;
    const open = [...rows.all(CONFLICTS).values()].filter((row) => {
      const isThere =
        mayRead(rows, row.space, this.user) && (row.notice || placeOf(rows, row) === row.space);
      // The device's other users may have had conflicts over what this one's scope lacks.
      const isOwn =
        !rows.get(READERS, row.space)?.isScope ||
        [row.lost, row.won].some(({ stamp }) => stamp.subject === this.user);
      return isThere && isOwn && !row.staged && !isHidden(rows, row) && !this.isBeingSettled(row);
    });
    // A notice stands in for a conflict only while the device has no record with it.
    const withRecords = new Set(
      open.some((row) => row.notice) ? open.filter((row) => !row.notice).map(lastingName) : [],
    );
    const earlier = this.described;
    this.described = new Map();
    const itemsBeside = ({ space, table, id }: StoredConflict) => {
      const name = `${space} ${table} ${id}`;
      const anew = (): Described => {
        const record = this.recordOf({ space, table, id });
        return { space, table, id, record, items: new WeakMap() };
      };
      return entry(this.described, name, () => earlier.get(name) ?? anew()).items;
    };
    const list = open
      .filter((row) => !row.notice || !withRecords.has(lastingName(row)))
      .sort((a, b) => positionOf(a) - positionOf(b))
      .flatMap((row) => entry(itemsBeside(row), row, () => this.present(row)) ?? []);
    this.stale = false;
    return (this.list = unlessSame(list, this.list));
  }

  /** Takes in writes that have reached the rows, and reports whether the list may have changed. */
  update(writes: readonly RowWrite[], user: string): boolean {
    const all = user !== this.user || wrote(writes, CATALOG, BUNDLES, READERS);
    if (all) [this.described, this.user] = [new Map(), user];
    const isOutdated = this.dropOutdated();
    const settles = ({ 0: bucket, 1: key }: RowWrite) =>
      bucket === QUEUE &&
      (this.hasSettlements || !!this.store.rows.get(QUEUE, key)?.ops[0]?.settle);
    const changed =
      all ||
      isOutdated ||
      wrote(writes, CONFLICTS, HIDDEN_CONFLICTS, ARRIVALS) ||
      writes.some(settles);
    this.stale ||= changed;
    return changed;
  }

  /** A side is described with the rest of its record's values. This reports whether any of those have changed. */
  private dropOutdated(): boolean {
    const { size } = this.described;
    for (const view of size > 0 ? this.watched : []) view.refresh();
    const names = [...(this.doubted ?? this.described.keys())];
    this.doubted = new Set();
    const valuesOf = ({ cells }: StoredRecord) => cells.map(setsOf).map(pairsOf);
    for (const name of names) {
      const each = this.described.get(name);
      if (!each) continue;
      const record = this.recordOf(each);
      const isSame = record === each.record || equal(valuesOf(record), valuesOf(each.record));
      if (isSame) each.record = record;
      else this.described.delete(name);
    }
    return this.described.size < size;
  }

  private recordOf({ space, table, id }: Pick<Described, "space" | "table" | "id">): StoredRecord {
    const view = this.views.space(space);
    if (!this.watched.has(view))
      view.onReplaced = (table, id) => {
        const name = `${space} ${table} ${id}`;
        if (id === undefined) this.doubted = undefined;
        else if (this.described.has(name)) this.doubted?.add(name);
      };
    this.watched.add(view);
    view.refresh();
    return view.record(table, id);
  }

  private isBeingSettled(row: StoredConflict): boolean {
    const id = idOfConflict(row);
    // To bring back a record closes all the conflicts with its delete.
    const closes = ({ conflict, lost }: Settlement) =>
      nameOfConflict(conflict) === nameOfConflict(id) || (lost && [conflict, id].every(isOfDelete));
    for (const { op, address } of this.views.replica.pending.on(row.table, row.id) ?? [])
      if (op.settle && address.home === row.home && closes(op.settle))
        return (this.hasSettlements = true);
    return false;
  }

  /** One in a collection that this version lacks waits for a version that has it. */
  private present(row: StoredConflict): Conflict | undefined {
    const view = this.views.space(row.space);
    view.refresh();
    const named = describeConflict(view, row);
    if (!named) return undefined;
    const { current, ...rest } = named;
    const conflict: Conflict = {
      key: `${nameOfAddress(row)} ${nameOfConflict(idOfConflict(row))}`,
      space: row.space,
      ...rest,
      ...(row.settled && { settled: true }),
      outcome:
        row.kind === STRAY || this.share(row.won.stamp) < this.share(row.lost.stamp)
          ? "lost"
          : "won",
      dismiss: () => this.commit((tx) => hideConflict(tx, row)),
      keep: async (side) => {
        const edit = await this.keep(row, side);
        // The edit is safe, and a notice that stays can be dismissed.
        await this.commit((tx) => endNotice(tx, row)).catch(() => {});
        return edit;
      },
    };
    return withLazy(conflict, "current", current);
  }

  /** Commits a step with the others that come at the same time. A screen reads the whole list after each commit. */
  private commit(step: Step): Promise<void> {
    if (this.steps.push(step) === 1)
      this.committed = Promise.resolve().then(() => {
        const steps = this.steps.splice(0);
        return this.store.transact((tx) => steps.forEach((each) => each(tx)));
      });
    return this.committed!;
  }

  /**
   * Says how surely the present user made a write on this device. Both sides of a conflict have its
   * id if they are two users of it, or if one is from a copy of its storage.
   */
  private share({ author, op }: Stamp): number {
    const { rows } = this.store;
    if (author !== device(rows).author) return 0;
    const user = rows.get(WRITERS, String(op.writer))?.user;
    return user === undefined ? 1 : user === this.user || user === "" ? 3 : 2;
  }

  /** The leader has the writes that bring back the lost side, so the op only names the conflict. */
  private async keep(row: StoredConflict, side: unknown): Promise<Edit> {
    if (side !== "lost" && side !== "won") throw invalid('keep "lost" or "won"');
    if (row.notice) return this.settle(row, row.space, side === "lost");
    const space = placeOf(this.store.rows, row);
    if (row.unapplied && side === "lost") {
      const edit = await this.settle(row, space, true);
      await this.commit((tx) => dismissKept(tx, row));
      return edit;
    }
    const there = side === "lost" && row.kind === STRAY && this.findItem(row, space);
    if (!there) return this.settle(row, space, side === "lost");
    // No settlement reaches another space, so the change is made there by an edit of its own.
    const { view, holder } = there;
    const edit = await this.editor.edit(view.name, (write) => write([redo(view, holder, row)]));
    await this.settle(row, space, false);
    return edit;
  }

  /** Returns the record that has the item of a stray, if that has left the stray's own space, and a space through which an edit reaches it. */
  private findItem(row: StoredConflict, own: string) {
    for (const space of new Set([own, ...this.store.rows.all(SPACES).keys()])) {
      const view = this.views.space(space);
      view.refresh();
      const { table } = row;
      const id = holderOf(view, row);
      if (id === undefined) continue;
      return space !== own && { view, holder: { table, id, home: view.record(table, id).home } };
    }
    const view = this.views.space(own);
    const holder = row.leftFor;
    return holder && !view.record(holder.table, holder.id).born && { view, holder };
  }

  private settle(row: StoredConflict, space: string, lost: boolean): Promise<Edit> {
    const view = this.views.space(space);
    return this.editor.edit(space, (write) => {
      view.refresh();
      const { table, id, home, digest } = row;
      const effects =
        lost && !row.notice
          ? {
              shows: shownIfKept(view, row),
              in: row.kind === STRAY ? holderOf(view, row) : undefined,
            }
          : {};
      const { epoch } = device(this.store.rows);
      const cursor = row.notice ? { epoch, position: positionOf(row) } : undefined;
      write([
        {
          shape: view.shape(table)!,
          id,
          writes: [],
          settle: { conflict: idOfConflict(row), digest, lost, home, cursor, ...effects },
        },
      ]);
    });
  }
}

const pairsOf = (sets: readonly SlotValue[]) => sets.map(({ slot, value }) => [slot, value]);

const isOfDelete = ({ kind, item }: Pick<ConflictId, "kind" | "item">) => kind === HIDDEN && !item;

const positionOf = ({ lost, won }: StoredConflict) =>
  Math.max(lost.stamp.position, won.stamp.position);

/** Returns what a record shows until the verdict if its lost side is kept. That is nothing if somebody has written over the winner since. */
function shownIfKept(
  view: SpaceView,
  { table, id, kind, item, lost, won }: StoredConflict,
): SlotValue[] | undefined {
  if (isOfDelete({ kind, item })) return [{ slot: DELETED, value: false }];
  const { reader } = view.lenses;
  const { cells } = view.record(table, id);
  const isOvertaken = ({ slot, value }: SlotValue) => {
    if (!reader.nodes.has(slot)) return false;
    const present = reader.slotValue(slot, cells);
    // The lost side may be only a part of an item that has gone.
    if (item) return idsOf(value).includes(item) && !idsOf(present).includes(item);
    return !same(reader.nodes.get(slot)!.def.type, present, value);
  };
  return (kind === OVERWRITE || kind === HIDDEN) && !won.sets.some(isOvertaken)
    ? lost.sets
    : undefined;
}
