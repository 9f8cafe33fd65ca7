// Which of the device's own pending edits a new edit was made on top of.
//
// Suppose a technician types some notes, restarts the app while still offline, and corrects them.
// The server must not call that a conflict. It must, though, if the correction comes from a second
// tablet that was cloned from the first, and so has the same id. So each op names the pending edits
// whose writes it replaces. The server also needs those names to notice that the value which the
// author saw came from an edit that it has rejected.

import { entry } from "../data.js";
import {
  DELETE,
  MAX_FOLLOWS,
  repeated,
  SEQ_SPAN,
  type Follows,
  type Op,
  type Slot,
  type Translator,
} from "../lens/index.js";
import { encodeUtf8 } from "../platform.js";
import { device, numbered, QUEUE, type QueuedEdit, type WrittenEdit } from "../store/layout.js";
import type { Readable } from "../store/rows.js";
import { checksum } from "../wire/pages.js";

/** For each op of an edit, the queued edits that it follows, and whether their writes were on show. */
export type Followed = Map<QueuedEdit, boolean>[];

/** An index of the queue. It catches up when it is asked, so nobody has to keep it informed. */
export class PendingWrites {
  /** By record, slot and launch, the key of the last edit to write there. The latest comes last. */
  private readonly writers = new Map<string, Map<Slot, Map<number, string>>>();
  /** By space and launch, the key of its last edit. */
  private readonly launches = new Map<string, Map<number, string>>();
  /** How many edits the device had ever queued when the index last caught up. */
  private indexed: number;

  constructor(rows: Readable) {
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
      for (const [space, launches] of this.launches) {
        // An edit to another space counts only if it is shown here, and that space alone can tell if it is rejected.
        const isHome = space === edit.space;
        const follow = (keys: Iterable<string>, lastIsShown: boolean) => {
          const edits = [...keys].flatMap((key) => rows.get(QUEUE, key) ?? []);
          for (const e of edits.filter((e) => isHome || e.over?.[edit.space]))
            followed.set(e, followed.get(e) || (isHome && lastIsShown && e === edits.at(-1)));
        };
        // A delete hides the records below its own as well, so it follows all that is pending.
        if (op.kind === DELETE && isHome) follow(launches.values(), false);
        for (const [slot, keys] of this.writers.get(`${space} ${op.table} ${op.id}`) ?? []) {
          const replacing = op.sets.filter((set) => reader.marks(set.slot, slot));
          if (replacing.length > 0 || (op.kind === DELETE && !isHome))
            follow(
              keys.values(),
              replacing.some((set) => set.base),
            );
        }
      }
      return followed;
    });
  }

  private index(key: string, edit: QueuedEdit | undefined): void {
    if (!edit) return;
    entry(this.launches, edit.space, () => new Map()).set(edit.launch, key);
    for (const { table, id, sets } of edit.ops) {
      const writers = entry(this.writers, `${edit.space} ${table} ${id}`, () => new Map());
      for (const { slot } of sets) {
        const keys = entry(writers, slot, () => new Map());
        keys.delete(edit.launch);
        keys.set(edit.launch, key);
      }
    }
  }
}

/** Outside the space that it was sent to, an edit's number has this many times SEQ_SPAN added. */
export const tagOf = (space: string) => 1 + (checksum(encodeUtf8(space)) % (2 ** 20 - 1));

/** Returns the ops of an edit of this launch, each naming the edits that it follows. */
export function following(edit: WrittenEdit, launch: number, followed: Followed): Op[] {
  return edit.ops.map((op, i) => {
    const follows = [...followed[i]]
      .flatMap(([e, shown]): Follows => {
        if (e.space !== edit.space) return [[e.launch, e.seq + tagOf(e.space) * SEQ_SPAN, false]];
        if (e.launch !== launch) return [[e.launch, e.seq, shown]];
        return shown ? [[0, e.seq, shown]] : [];
      })
      .concat(repeated(op))
      .slice(-MAX_FOLLOWS);
    return follows.length > 0 ? { ...op, follows } : op;
  });
}
