// Which of the device's own pending edits a new edit was made on top of.
//
// Suppose a technician types some notes, restarts the app while still offline, and corrects them.
// The server must not call that a conflict. It must, though, if the correction comes from a second
// tablet that was cloned from the first, and so has the same id. So each op names the pending edits
// whose writes it replaces. They also say that the value which the author saw came from an edit
// that may yet be rejected.

import { entry } from "../data.js";
import { writersOf } from "../lens/conflict.js";
import {
  DELETE,
  MAX_FOLLOWS,
  SEQ_SPAN,
  type Follows,
  type Op,
  type Slot,
  type Translator,
} from "../lens/index.js";
import { encodeUtf8 } from "../platform.js";
import {
  device,
  LAUNCHES,
  numbered,
  QUEUE,
  type QueuedEdit,
  type WrittenEdit,
} from "../store/layout.js";
import { nextLaunch } from "../store/queue.js";
import type { Readable } from "../store/rows.js";
import type { SpaceView } from "../view/space-view.js";
import { checksum } from "../wire/pages.js";

/** Names an edit of this device. */
export type Numbered = Pick<QueuedEdit, "space" | "launch" | "seq" | "resent">;

/** For each op of an edit, the edits that it follows, and whether their writes were on show while pending. */
export type Followed = Map<Numbered, boolean>[];

/** What the forms of an edit had not shown, by position: see form.ts. */
export type Sight = Record<"missed" | "covered", Set<number>>;

/** By launch, the keys of some edits, in order. Any of them may have left the queue. */
type ByLaunch = Map<number, string[]>;

/** An index of the queue. It catches up when it is asked, so nobody has to keep it informed. */
export class PendingWrites {
  /** By record and slot, the edits that write there. */
  private readonly writers = new Map<string, Map<Slot, ByLaunch>>();
  /** By space, all its edits. */
  private readonly launches = new Map<string, ByLaunch>();
  /** How many edits the device had ever queued when the index last caught up. */
  private indexed: number;

  /** `late` has the keys of the edits that are shown in a space to which their records have moved. */
  constructor(
    rows: Readable,
    private readonly late: ReadonlySet<string>,
  ) {
    for (const [key, edit] of rows.all(QUEUE)) this.index(key, edit);
    this.indexed = device(rows).edits;
  }

  /** Adds, to those found earlier, the edits now in the queue that each op of `edit` follows. */
  find(rows: Readable, reader: Translator, edit: WrittenEdit, found: Followed = []): Followed {
    for (const { edits } = device(rows); this.indexed < edits;) {
      const key = numbered(++this.indexed);
      this.index(key, rows.get(QUEUE, key));
    }
    return edit.ops.map((op, i) => {
      const followed = new Map(found[i]);
      const follow = (e: Numbered, shown: boolean) => followed.set(e, followed.get(e) || shown);
      for (const [space, launches] of this.launches) {
        // An edit to another space counts only if it is shown here.
        const isHome = space === edit.space;
        // A delete hides the records below its own as well, so it follows all that is pending. So does a
        // write to items that can move, since the server may turn an edit of any array into one of this.
        const followsAll = op.kind === DELETE || op.sets.some(({ slot }) => reader.holdsRows(slot));
        if (followsAll && isHome) for (const e of latest(rows, launches)) follow(e, false);
        for (const [slot, writers] of this.writers.get(`${space} ${op.table} ${op.id}`) ?? []) {
          const replacing = op.sets.filter((set) => reader.marks(set.slot, slot));
          const edits = replacing.length > 0 ? latest(rows, writers) : [];
          const lastIsShown = replacing.some((set) => set.base);
          const shown = edits.filter((e) => isHome || e.over?.[edit.space]);
          for (const e of shown) follow(e, lastIsShown && e === shown.at(-1));
        }
      }
      if (op.kind === DELETE) for (const e of this.arrivedIn(rows, edit.space)) follow(e, false);
      return followed;
    });
  }

  /** Returns the last edit of each launch and other space that is shown in this one. */
  private arrivedIn(rows: Readable, space: string): Iterable<QueuedEdit> {
    const last = new Map<string, QueuedEdit>();
    for (const key of this.late) {
      const e = rows.get(QUEUE, key);
      if (e?.over?.[space] && e.space !== space) last.set(`${e.launch} ${e.space}`, e);
    }
    return last.values();
  }

  private index(key: string, edit: QueuedEdit | undefined): void {
    if (!edit) return;
    const add = (to: ByLaunch) => entry(to, edit.launch, () => []).push(key);
    add(entry(this.launches, edit.space, () => new Map()));
    for (const { table, id, sets } of edit.ops) {
      const writers = entry(this.writers, `${edit.space} ${table} ${id}`, () => new Map());
      for (const { slot } of sets) add(entry(writers, slot, () => new Map()));
    }
  }
}

/** Returns each launch's last edit that is still in the queue and not set aside, oldest first. */
function latest(rows: Readable, launches: ByLaunch): QueuedEdit[] {
  const found: [string, QueuedEdit][] = [];
  for (const keys of launches.values()) {
    for (let i = keys.length - 1; i >= 0; i--) {
      const [key, edit] = [keys[i], rows.get(QUEUE, keys[i])];
      if (!edit) keys.splice(i, 1);
      if (!edit || edit.aside) continue;
      found.push([key, edit]);
      break;
    }
  }
  return found.sort(([a], [b]) => (a < b ? -1 : 1)).map(([, edit]) => edit);
}

/**
 * A form says that its author had seen the log only as far as `edit.seen`. But it did show the device's own
 * writes that were pending then, and have been logged since. Returns those, leaving out the positions that it `missed`.
 * It is on top of those that a rejected edit had `covered`.
 */
export function shownSince(
  view: SpaceView,
  edit: Pick<WrittenEdit, "space" | "seen" | "ops">,
  { missed, covered }: Sight,
): Followed {
  const [{ rows, lenses }, { space, seen }] = [view, edit];
  const { author } = device(rows);
  return edit.ops.map(({ kind, table, id, sets }) => {
    const cellsOf = (slot: Slot, key: string) =>
      lenses.decode(rows.copy(space).table(slot).get(key)).cells;
    // A delete hides the records below its own as well.
    const cells =
      kind === DELETE
        ? lenses.reader.deletions.family(table, id, view).flatMap((each) => cellsOf(...each))
        : cellsOf(table, id);
    const replaces = (slot: Slot) =>
      kind === DELETE || sets.some((set) => lenses.reader.marks(set.slot, slot));
    const own = cells
      .filter((c) => !missed.has(c.position) && replaces(c.slot))
      .flatMap((c) => [...writersOf(c), ...(c.shares ?? [])])
      .filter(
        ({ author: by, position }, i, all) =>
          by === author &&
          (position > seen || covered.has(position)) &&
          !missed.has(position) &&
          all.findIndex((other) => other.position === position) === i,
      );
    return new Map(
      own.map(({ launch, seq, position }) => [{ space, launch, seq }, covered.has(position)]),
    );
  });
}

/**
 * Returns the ops of a rejected edit that is made again, each following this device's own writes that its old `seen`
 * leaves out. Within one launch those go without saying. `first` is the number that the edit had.
 */
export function afterOwn(
  view: SpaceView,
  edit: Pick<WrittenEdit, "space" | "seen" | "ops">,
  [launch, seq]: readonly number[] = [0, 0],
): Op[] {
  const logged = shownSince(view, edit, { missed: new Set(), covered: new Set() });
  return edit.ops.map((op, i) => {
    // A launch that is not remembered may be that of a copy of the device.
    const own = [...logged[i].keys()].filter((e) => view.rows.get(LAUNCHES, String(e.launch)));
    if (seq > 1) own.push({ space: edit.space, launch, seq: seq - 1 });
    const follows = own.map((e): Follows[0] => [e.launch, e.seq, false]).concat(op.follows ?? []);
    return { ...op, follows: follows.slice(-MAX_FOLLOWS) };
  });
}

/** Outside the space that it was sent to, an edit's number has this many times SEQ_SPAN added. */
export const tagOf = (space: string) => 1 + (checksum(encodeUtf8(space)) % (2 ** 20 - 1));

/** Returns the ops of an edit of this launch, each naming the edits that it follows. */
export function following(edit: WrittenEdit, launch: number, followed: Followed): Op[] {
  return edit.ops.map((op, i) => {
    // An edit that has been sent again may yet get another launch.
    const renumbered = [...followed[i].keys()]
      .filter((e) => e.resent)
      .map((e) => [{ ...e, launch: nextLaunch(e.launch) }, false] as const);
    const follows = [...renumbered, ...followed[i]]
      .flatMap(([e, shown]): Follows => {
        if (e.space !== edit.space) return [[e.launch, e.seq + tagOf(e.space) * SEQ_SPAN, shown]];
        if (e.launch !== launch || e.seq >= SEQ_SPAN) return [[e.launch, e.seq, shown]];
        return shown ? [[0, e.seq, shown]] : [];
      })
      .concat(op.follows ?? []) // its ticket, its cursor, or what says that a restore may have lost its base
      .slice(-MAX_FOLLOWS);
    return follows.length > 0 ? { ...op, follows } : op;
  });
}
