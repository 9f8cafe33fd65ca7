// An index of the queue, so that no commit has to go through a backlog to find the few edits that concern it.
// It is derived from the rows, and is never stored.

import { addTo, entry } from "../base/data.js";
import type { Address, Op, Parent } from "../lens/index.js";
import type { Readable } from "./buckets.js";
import { QUEUE, SPACES, type OwnOp, type QueuedEdit, type WrittenEdit } from "./layout.js";
import { placeOf } from "./places.js";

/** Reports whether an op is all that is left of an applied edit, and only asks whether a restore has lost that. */
export const isStub = ({ again }: Op) => again?.rejected === "lost";

/** Returns the parents that an op names for its record, if that was not born yet. */
export function createdBelow({ create, needs, under, parents = [] }: OwnOp): readonly Parent[] {
  return !create && !needs ? [] : under ? [under, ...parents] : parents;
}

/** Reports whether one space has the newest copies of an op's record, and of the parents that it shows below. */
export function isWithin(rows: Readable, { space }: WrittenEdit, op: OwnOp, place: string) {
  const isThere = ({ table, id, home = space }: Address) =>
    placeOf(rows, { table, id, home }) === place;
  return isThere(op) && createdBelow(op).every(isThere);
}

/** Keys in the order of their ranks. They nearly always come in that order, so it sorts only when it must. */
class Line {
  private ranks = new Map<string, number>();
  private last = 0;
  private isSorted = true;

  /** Without a rank, it removes the key. */
  set(key: string, rank?: number): void {
    if (this.ranks.get(key) === rank) return;
    this.ranks.delete(key);
    if (rank === undefined) return;
    if (rank < this.last && this.ranks.size > 0) this.isSorted = false;
    this.last = rank;
    this.ranks.set(key, rank);
  }

  *upTo(highest: number): Iterable<string> {
    if (!this.isSorted) {
      const sorted = [...this.ranks].sort(([, a], [, b]) => a - b);
      [this.ranks, this.last, this.isSorted] = [new Map(sorted), sorted.at(-1)?.[1] ?? 0, true];
    }
    for (const [key, rank] of this.ranks) {
      if (rank > highest) return;
      yield key;
    }
  }
}

export class Backlog {
  /** By user, how many edits are pending or set aside. A stub is no work that waits to be sent. */
  readonly unsent = new Map<string, number>();

  private readonly undecided = new Line();
  /**
   * The applied edits in order of position, by the space whose feed alone can bring them.
   * Those on records that are elsewhere are under "", since any feed may. So are those that linger.
   */
  private readonly applied = new Map<string, Line>();
  /** By space, writer and number. An edit's number changes only with its writer. */
  private readonly keys = new Map<string, Map<number, Map<number, string>>>();

  /** It starts empty. */
  constructor(private readonly rows: Readable) {}

  /** Follows a change to one row of the queue. */
  update(key: string, before?: QueuedEdit, after?: QueuedEdit): void {
    if (before) this.count(before, -1);
    if (after) this.count(after, 1);
    if (before?.writer !== after?.writer) this.renumber(key, before, after);
    this.undecided.set(key, after && !after.applied ? Number(key) : undefined);
    if (before?.applied)
      for (const feed of ["", before.applied.space ?? before.space])
        this.applied.get(feed)?.set(key);
    if (after?.applied) this.place(key, after);
  }

  /** Follows a change to where records are. */
  rearrange(): void {
    const keys = this.reached();
    this.applied.clear();
    for (const key of keys) this.place(key, this.rows.get(QUEUE, key)!);
  }

  /** Yields, in order, the keys of the edits that have no verdict. */
  waiting(): Iterable<string> {
    return this.undecided.upTo(Infinity);
  }

  /** Returns the keys of the applied edits that some copies may hold, in whole or in part. Without any, it returns all. */
  reached(copies?: Readable): string[] {
    return [...this.applied].flatMap(([space, line]) => [
      ...line.upTo(copies?.get(SPACES, space)?.cursor ?? Infinity),
    ]);
  }

  /** Returns, by number, the keys of a writer's edits to a space. */
  keysOf(writer: number, space: string): ReadonlyMap<number, string> | undefined {
    return this.keys.get(space)?.get(writer);
  }

  private place(key: string, edit: QueuedEdit): void {
    const { at, space = edit.space } = edit.applied!;
    const isPlain = !edit.lingers && edit.ops.every((op) => isWithin(this.rows, edit, op, space));
    const first = at.reduce((least, { position }) => Math.min(least, position), Infinity);
    entry(this.applied, isPlain ? space : "", () => new Line()).set(key, at.length > 0 ? first : 0);
  }

  private count({ user, applied, quiet, ops }: QueuedEdit, step: number): void {
    if (!applied && !quiet && !ops.some(isStub)) addTo(this.unsent, user, step);
  }

  private renumber(key: string, before?: QueuedEdit, after?: QueuedEdit): void {
    const of = ({ writer, space }: QueuedEdit) =>
      entry(
        entry(this.keys, space, () => new Map()),
        writer,
        () => new Map(),
      );
    const keys = before && of(before);
    if (keys?.get(before!.seq) === key) keys.delete(before!.seq);
    if (keys?.size === 0) this.keys.get(before!.space)!.delete(before!.writer);
    if (after) of(after).set(after.seq, key);
  }
}
