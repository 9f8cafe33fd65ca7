// The conflicts that the device keeps: those that it may have won or lost.
//
// A write that may have merged is kept too, because an amendment can undo a merge. No app sees those or
// dismisses them, so they have a limit of their own and never take the place of a real conflict.

import { entry, equal } from "../data.js";
import { Pass } from "../lens/chain.js";
import { writersOf } from "../lens/conflict.js";
import { CHAINED, Chain, DELETION, isRebased, losses, OVERWRITE, SEQ_SPAN } from "../lens/index.js";
import type { Cell, Conflict, Translator } from "../lens/index.js";
import { merged } from "../lens/merge.js";
import { hashText } from "./chunk.js";
import {
  CONFLICTS,
  COUNTERS,
  DELETIONS,
  device,
  numbered,
  SETTLED,
  type StoredConflict,
} from "./layout.js";
import type { Bucket, Readable, Transaction } from "./rows.js";

/** How many conflicts of each sort are kept for an app that never dismisses any. The server keeps its own. */
const MAX_CONFLICTS = 10_000;
/** How many of those that may have merged are left when there have been too many. */
const SPARED_MERGES = 9_000;

type Row = [key: string, row: StoredConflict];

/** Keeps the conflicts of a sequence that concern this device. Adding one again changes nothing. */
export function addConflicts(
  tx: Transaction,
  space: string,
  conflicts: Conflict[],
  translator: Translator,
): void {
  if (conflicts.length === 0) return;
  const rows = new ConflictRows(tx);
  const chains = new Map<string, Chain>();
  for (const conflict of conflicts) {
    if (conflict.kind !== CHAINED) {
      for (const loss of losses(conflict)) rows.add({ ...loss, space });
      continue;
    }
    const chain = entry(chains, recordOf({ ...conflict, space }), () => new Chain());
    if (chain.read(conflict)) rows.addChained({ ...conflict, space }, chain.cells);
  }
  rows.trim(translator);
}

const recordOf = ({ space, table, id }: StoredConflict) => `${space} ${table} ${id}`;
const mayHaveMerged = ({ before, shown }: StoredConflict) => !!before && !shown;
const writesIn = ({ kind, lost, won, before = [] }: Conflict) =>
  [won, ...(kind === CHAINED ? [] : [lost, ...before])].map((c) => [
    c.position,
    c.value,
    c.base,
    c === won && c.contested, // it tells a doubt from a race
  ]);

export const byArrival = ([, a]: Row, [, b]: Row) => (a.arrival ?? 0) - (b.arrival ?? 0);

/** Tells apart the conflicts that one row stands for. */
export const partOf = ({ lost, work }: Conflict) =>
  `${lost.position} ${work ? `${work[0].table} ${work[0].id}` : lost.slot}`;

/** Names a conflict by what no move changes. An HTTP writer's number is a position, so the values stand in for that. */
export function lastingName(
  { kind, table, id, lost, won, work }: Conflict,
  orders: ReadonlySet<number>,
): string {
  const writes = [lost, won].map(({ launch, seq, time, slot }) => [
    launch,
    launch && seq % SEQ_SPAN,
    time,
    slot,
  ]);
  // A move changes an item's position.
  const written = (lost.launch ? [] : (work ?? [])).map((op) => [
    op.table,
    op.id,
    op.sets.flatMap(({ slot, value }) => (orders.has(slot) ? [] : [slot, value])),
  ]);
  const values = JSON.stringify([id, lost.value, won.value, ...written]);
  return [kind, table, writes, hashText(values)].join(" ");
}

/** Remembers that the app is done with a conflict, whichever space it comes from next. */
export function noteSettled(tx: Transaction, name: string): void {
  const last = (tx.get(COUNTERS, "settled")?.last ?? 0) + 1;
  tx.put(COUNTERS, "settled", { last });
  tx.put(SETTLED, numbered(last), { name });
  if (last > MAX_CONFLICTS) tx.delete(SETTLED, numbered(last - MAX_CONFLICTS));
}

/** Returns the chained rows of which one is the last, in order. */
export function sequenceTo(
  rows: Pick<Readable, "get">,
  last: string | undefined,
): StoredConflict[] {
  const found: StoredConflict[] = [];
  for (let row; last && (row = rows.get(CONFLICTS, last)); last = row.after) found.push(row);
  return found.reverse();
}

/** Adds rows in one transaction. */
class ConflictRows {
  private readonly author: string;
  /** That of the latest row, once one has been added. */
  private arrival = 0;
  /** How many rows there are at most, once one has been added. */
  private count = 0;
  /** For each key, how many others with it have been passed. */
  private readonly repeats = new Map<string, number>();
  /** For each record, the key of its last chained row, and the cells as of that once they are needed. */
  private readonly ends = new Map<string, { key?: string; row?: StoredConflict; chain?: Chain }>();
  /** For each record, how many of those cells are known to be the first of the conflict that came last. */
  private readonly known = new Map<string, number>();
  /** For each record, the indexes of the cells of that conflict in which this device has a write. */
  private readonly own = new Map<string, number[]>();

  constructor(private readonly tx: Transaction) {
    this.author = device(tx).author;
  }

  add(row: StoredConflict): void {
    const { kind, lost, won } = row;
    if (kind !== DELETION && lost.author !== this.author && won.author !== this.author) return;
    const bucket = kind === DELETION ? DELETIONS : CONFLICTS;
    const key = this.freeKey(bucket, row);
    if (key) this.tx.put(bucket, key, { ...row, arrival: this.nextArrival() });
  }

  /** Adds a chained conflict that has these cells. It leaves out those that its record's last row has. */
  addChained(row: StoredConflict, cells: readonly Cell[]): void {
    const known = Math.min(this.known.get(recordOf(row)) ?? 0, row.kept!);
    this.known.set(recordOf(row), known);
    const own = entry(this.own, recordOf(row), () => []);
    while (own.at(-1)! >= row.kept!) own.pop();
    for (let i = row.kept!; i < cells.length; i++)
      if (writersOf(cells[i]).some(({ author }) => author === this.author)) own.push(i);
    const mayHaveLost =
      own.length > 0 && (cells[own.at(-1)!].position > row.seen! || isRebased(row.won));
    if (row.won.author !== this.author && !mayHaveLost) return;
    const key = this.freeKey(CONFLICTS, row);
    if (!key) return;
    const arrival = this.nextArrival();
    const end = entry(this.ends, recordOf(row), () => ({}));
    if (!end.chain) {
      end.chain = new Chain();
      for (const earlier of sequenceTo(this.tx, end.key)) end.chain.read(earlier);
    }
    const next = end.chain.write(row, cells, known);
    this.known.set(recordOf(row), cells.length);
    const links = next.kept ? { after: end.key, first: end.row!.first } : { first: key };
    [end.key, end.row] = [key, { ...next, ...links, arrival }];
    this.tx.put(CONFLICTS, key, end.row);
  }

  /** Returns the key for a conflict, unless it is stored already. */
  private freeKey(bucket: Bucket<StoredConflict>, row: StoredConflict): string | undefined {
    const { kind, space, table, id, lost, won } = row;
    const parts = [numbered(won.position), space, table, won.slot, lost.position, lost.slot, id];
    const stem = parts.join(" ");
    // An edit that writes one field twice can collide twice with one write, and only one of those may
    // show. If both are sure to, the later says all, unless it has lost another value.
    for (let n = this.repeats.get(stem) ?? 0; ; this.repeats.set(stem, ++n)) {
      const key = n ? `${n}+${stem}` : stem;
      const known = this.tx.get(bucket, key);
      if (!known) return key;
      if (equal(writesIn(known), writesIn(row))) {
        if (!known.undone) return undefined;
        if (kind !== CHAINED) return key; // later rows of a sequence rest on the earlier, so those stay
      }
      const lostTheSame = equal(known.lost.value, lost.value);
      if (kind === OVERWRITE && !known.before && !row.before && lostTheSame) return key;
    }
  }

  private nextArrival(): number {
    this.count++;
    if (this.arrival > 0) return ++this.arrival;
    const lasts = new Map<string, Row>(); // of each sequence
    for (const bucket of [CONFLICTS, DELETIONS]) {
      for (const found of this.tx.all(bucket)) {
        const { arrival = 0, first } = found[1];
        [this.arrival, this.count] = [Math.max(this.arrival, arrival), this.count + 1];
        if (first && arrival > (lasts.get(first)?.[1].arrival ?? 0)) lasts.set(first, found);
      }
    }
    for (const [key, row] of [...lasts.values()].sort(byArrival))
      this.ends.set(recordOf(row), { key, row });
    return ++this.arrival;
  }

  /** Drops the oldest rows of each sort that has too many. */
  trim(translator: Translator): void {
    if (this.count <= MAX_CONFLICTS) return;
    const { tx } = this;
    const merges = [...tx.all(CONFLICTS)].filter(([, row]) => mayHaveMerged(row));
    if (merges.length > MAX_CONFLICTS) this.settle(merges.sort(byArrival), translator);
    for (const bucket of [CONFLICTS, DELETIONS]) {
      const rows = [...tx.all(bucket)].filter(([, row]) => !mayHaveMerged(row));
      if (rows.length <= MAX_CONFLICTS) continue;
      for (const [key] of rows.sort(byArrival).slice(0, -MAX_CONFLICTS)) tx.delete(bucket, key);
    }
  }

  /** Drops the oldest rows that have merged under the present lenses, and keeps what has not as real conflicts. */
  private settle(merges: Row[], translator: Translator): void {
    const { tx } = this;
    const reader = new ChainedReader(translator);
    const ended = new Set<string | undefined>(); // a sequence goes as a whole
    for (const [i, [key, row]] of merges.entries()) {
      const isOld = i < merges.length - SPARED_MERGES;
      if (row.kind === CHAINED && (isOld || ended.has(row.first))) {
        ended.add(row.first);
        for (const loss of reader.losses(tx, key, row))
          if (!row.dismissed?.includes(partOf(loss))) this.add({ ...loss, space: row.space });
        tx.delete(CONFLICTS, key);
      } else if (isOld) {
        tx.put(CONFLICTS, key, merged(translator.nodes, row) ? undefined : { ...row, shown: true });
      }
    }
  }
}

/** Finds the overwrites that chained rows stand for. That is quick if they are asked about in order of arrival. */
export class ChainedReader {
  private readonly passes = new Map<string | undefined, { last: string; pass: Pass }>();

  constructor(private readonly translator: Translator) {}

  losses(rows: Pick<Readable, "get">, key: string, row: StoredConflict): Conflict[] {
    const open = this.passes.get(row.first);
    const goesOn = open && open.last === row.after;
    const pass = goesOn
      ? open.pass
      : new Pass(this.translator.nodes, row.table, (c) => this.translator.restates(c));
    if (!goesOn) for (const earlier of sequenceTo(rows, row.after)) pass.read(earlier);
    this.passes.set(row.first, { last: key, pass });
    return pass.losses(row);
  }
}
