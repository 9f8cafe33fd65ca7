// A device shows one copy of a record that moves, and shows that copy with all of its own edits.
//
// Suppose that Ana follows two spaces, and that a job moves from one to the other. Each space has
// its own feed, so her tablet may get the job in the new space before it has left the old one, and
// with or without the edit that she has just sent. The tablet therefore stores the new copy, but
// withholds it from the app, and sends a Sync, which is a barrier. Once the server has answered
// that:
//
// - the old copy has gone, since a barrier waits for any move that is under way;
// - an edit that had its verdict before the barrier is in the new copy;
// - an edit that the log of its own space does not have yet is not in the new copy, and is shown on top of it.
//
// Any other edit is on its way between two spaces. The copy is then withheld until its verdict, and another
// barrier. A record of which the device has no other copy, and to which it has no edits, shows at once.
//
// A barrier may be long in coming. So the device asks for an early answer, for only the spaces that have a copy or
// an edit. And it needs none for a record that has arrived just as its old copy left. That shows the edits which
// the old copy showed, less those that the new space's log has brought since.
//
// The Go client has the same rules, in arrivals.go. journal/one-copy.md has the alternatives.

import { entry } from "../data.js";
import { tagOf } from "../edit/follows.js";
import {
  ARRIVE,
  CREATE,
  FORWARD,
  MAX_OPS,
  mayLackArrival,
  meant,
  PURGE,
  readBefore,
  REFUSE,
  SEQ_SPAN,
  text,
  reached,
} from "../lens/index.js";
import type { Named, Op, StoredRecord, Translator } from "../lens/index.js";
import { hashText } from "../store/chunk.js";
import { hidePendingChildren, isTombstone } from "../store/erase.js";
import { ARRIVALS, device, FORMER, QUEUE, RESTORED, SPACES } from "../store/layout.js";
import type { Arrival, QueuedEdit, WrittenEdit } from "../store/layout.js";
import { mentioning } from "../store/mentions.js";
import { isOwn } from "../store/queue.js";
import type { Readable, Rows, Transaction } from "../store/rows.js";
import { decodeArrived, decodeEdit, decodeHead, decodeRecord, firstKind } from "../wire/bodies.js";
import type { Change, Snapshot } from "../wire/frames.js";
import type { Key } from "../wire/pages.js";

/** A record that a space held when an edit was made. */
export type Held = Key & { identity: number };

const nameOf = ({ table, id }: Key) => `${table} ${id}`;

/**
 * Tells a record of a space from any other that has had its id, there or elsewhere. If its create gave it none, that is
 * made from where and when it was created. It is 0 for a missing record.
 */
export const identityOf = (space: string, { born, origin }: StoredRecord) =>
  born && (origin ?? tagOf(space) * SEQ_SPAN + (born % SEQ_SPAN));

/** Reports whether a record of a space has an identity, as its first or as an alias. */
export const isRecord = (space: string, record: StoredRecord, identity: number) =>
  !!record.born && (identityOf(space, record) === identity || !!record.aliases?.includes(identity));

const identityIn = (tx: Transaction, space: string, key: Key) =>
  identityOf(space, decodeRecord(tx.records.peek(space, key)));

export const storedHead = (rows: Rows, space: string, { table, id }: Key) =>
  decodeHead(rows.copy(space).table(table).get(id));

export const storedIdentity = (rows: Rows, space: string, key: Key) =>
  identityOf(space, storedHead(rows, space, key));

/**
 * Notes that a record has left an edit's space. The edit is for the first with its id to do so. But one that the edit has itself
 * created is not noted, since an older copy of its parent lacks it, and must still show it.
 */
function leave(tx: Transaction, key: string, record: Key, identity: number): void {
  const edit = tx.get(QUEUE, key)!;
  const { seen, gone = [], identities = [] } = edit;
  const creates = (op: Op) => op.kind === CREATE && nameOf(op) === nameOf(record);
  if (seen && !gone.includes(nameOf(record)) && !(edit.absorbed && edit.ops.some(creates)))
    tx.put(QUEUE, key, {
      ...edit,
      left: true,
      gone: [...gone, nameOf(record)],
      identities: [...identities, identity],
    });
}

/** Comes before a download is installed. The result notes which of the queued edits' records that has taken away. */
export function watchDownload(tx: Transaction, space: string, reader: Translator): () => void {
  const had = [...tx.all(QUEUE)].flatMap(([key, edit]) =>
    edit.space === space
      ? needed(edit, reader).map((op) => [key, op, identityIn(tx, space, op)] as const)
      : [],
  );
  return () => {
    for (const [key, op, identity] of had)
      if (identity && identity !== identityIn(tx, space, op)) leave(tx, key, op, identity);
  };
}

/** Takes in a step of a move, before it is applied. Returns the records that it brings or takes away, if any. */
export function noteMove(tx: Transaction, change: Change, reader: Translator): Arrival | undefined {
  const { space, edits } = change;
  const { ops } = decodeEdit(edits.at(-1)!);
  const keys = ops.map(({ table, id }) => ({ table, id }));
  if (ops[0]?.kind !== ARRIVE && ops[0]?.kind !== PURGE) return undefined;
  const digest = ops.reduce((sum, { table, id, carried }) => {
    return (sum + digestOf(id, carried ?? decodeRecord(tx.records.get(space, table, id)))) | 0;
  }, 0);
  const arrival = {
    space,
    position: change.position + edits.length - 1,
    keys,
    digest,
    exact: true,
  };
  if (ops[0].kind === ARRIVE) {
    withhold(tx, arrival, 0, reader);
    return arrival;
  }
  const exact = !related(tx, arrival).some(([, other]) => !other.left && other.space === space);
  const [departure, own] = [
    { ...arrival, left: true, exact },
    editsTo(tx, { ...arrival }, reader, []),
  ];
  const names = new Set(keys.map(nameOf));
  for (const [key, edit, indexes] of own) {
    const isShown = (i: number) =>
      (edit.space === space && !edit.absorbed) || edit.over?.[space]?.includes(i);
    const held = indexes.filter((i) => exact && !isShown(i)).map((i) => nameOf(edit.ops[i]));
    tx.put(QUEUE, key, { ...edit, left: true, ended: union(edit.ended, held) });
    for (const op of edit.space === space ? needed(edit, reader) : [])
      if (names.has(nameOf(op))) leave(tx, key, op, identityIn(tx, space, op));
    // If another copy did not show it, that one may have been later and held it, or earlier and not known of it.
    const isDoubtful = (i: number) => isShown(i) && edit.ended?.includes(nameOf(edit.ops[i]));
    if (!edit.passed && indexes.some(isDoubtful)) departure.exact = false;
  }
  if ((own.length > 0 || tx.records.arrived(space, ops[0])) && tx.before.all(SPACES).size > 1)
    tx.put(ARRIVALS, `${space} ${arrival.position}`, departure);
  return departure;
}

const union = <T>(a: readonly T[] = [], b: Iterable<T>) => [...new Set([...a, ...b])];

/** Returns the arrivals and departures that share a record with a step. */
function related(tx: Transaction, { keys }: Arrival) {
  const names = new Set(keys.map(nameOf));
  return [...tx.all(ARRIVALS)].filter(([, other]) => other.keys.some((k) => names.has(nameOf(k))));
}

/** It leaves out the positions and numbers that a move changes. */
function digestOf(id: string, { deleted, cells }: StoredRecord): number {
  const writes = cells.map(({ slot, author, launch, time }) => [slot, author, launch, time]);
  return hashText(JSON.stringify([id, deleted, writes, cells.map(({ value }) => value)]));
}

/**
 * Follows a step of a move. It shows the records that have arrived just as they were when they left, if the device
 * has no other copy, and knows which of its edits they hold. Nothing that the device has shown can then be newer.
 */
export function showUnchanged(tx: Transaction, step: Arrival, reader: Translator): void {
  const steps = related(tx, step);
  for (const [key, arrival] of steps.filter(([, { left }]) => !left)) {
    const departures = steps.filter(([, { left, space }]) => left && space !== arrival.space);
    const old = [...departures.map(([, each]) => each), ...(step.left ? [step] : [])].filter(
      ({ space }) => space !== arrival.space,
    );
    const isUnchanged = old.length > 0 && old.every(({ digest }) => digest === arrival.digest);
    if (!isUnchanged || arrival.digest === undefined || isElsewhere(tx, arrival)) continue;
    const edits = editsTo(tx, { ...arrival }, reader, []);
    if (edits.length > 0 && !(arrival.exact && old.some(({ exact }) => exact))) continue;
    for (const [key, edit, indexes] of edits) {
      const ahead = indexes.filter((i) => !edit.ended?.includes(nameOf(edit.ops[i])));
      showOver(tx, key, arrival.space, indexes, ahead);
    }
    for (const done of [key, ...departures.map(([key]) => key)]) tx.delete(ARRIVALS, done);
  }
}

/**
 * Of an edit's ops on records that have arrived in a space, it shows those that are `ahead` of them. The others may
 * have been on show during an earlier stay there.
 */
function showOver(tx: Transaction, key: string, space: string, ops: number[], ahead: number[]) {
  const edit = tx.get(QUEUE, key)!;
  const { [space]: before = [], ...others } = edit.over ?? {};
  const shown = [...before.filter((i) => !ops.includes(i)), ...ahead].sort((a, b) => a - b);
  if (shown.length > 0)
    tx.put(QUEUE, key, { ...edit, away: true, over: { ...others, [space]: shown } });
  else if (before.length > 0) tx.put(QUEUE, key, { ...edit, over: others });
}

/** Returns the parents of the record that an op creates. */
export function parentsIn(op: Op, version: number, reader: Translator) {
  const ties = (op.kind === CREATE && reader.shape(version, op.table)?.ties) || [];
  return ties.map(({ slot, to }) => ({
    table: to.slot,
    id: text({ cells: op.sets }, slot),
    named: meant(op, slot),
  }));
}

/** Returns the records that an edit changes, or gives a child. */
const needed = ({ version, ops }: WrittenEdit, reader: Translator) =>
  ops
    .flatMap((op) => [{ table: op.table, id: op.id }, ...parentsIn(op, version, reader)])
    .filter(({ id }) => id);

/** Returns those of them that its space holds. */
export const heldRecords = (rows: Rows, edit: WrittenEdit, reader: Translator): Held[] =>
  needed(edit, reader)
    .map(({ table, id }) => ({
      table,
      id,
      identity: storedIdentity(rows, edit.space, { table, id }),
    }))
    .filter(({ identity }) => identity);

/** Reports whether an edit gives a child to a record that has moved into its space. */
export const hasParentMovedIn = (
  rows: Rows,
  { space, version, ops }: WrittenEdit,
  reader: Translator,
) =>
  ops
    .flatMap((op) => parentsIn(op, version, reader))
    .some(({ table, id }) => decodeArrived(rows.copy(space).table(table).get(id)));

/** Notes those of these records that have left between the making of an edit and its place in the queue, and withholds them where they are. */
export function noteLateEdit(tx: Transaction, key: string, held: Held[], reader: Translator): void {
  const home = tx.get(QUEUE, key)!.space;
  for (const each of held)
    if (identityIn(tx, home, each) !== each.identity) leave(tx, key, each, each.identity);
  const gone = held
    .filter((each) => tx.records.arrived(home, each) === undefined)
    .map(({ table, id }) => ({ table, id }));
  if (gone.length > 0) tx.put(QUEUE, key, { ...tx.get(QUEUE, key)!, left: true });
  for (const [space] of gone.length > 0 ? tx.all(SPACES) : []) {
    const moves = new Map<number, Key[]>();
    for (const each of gone)
      entry(moves, tx.records.arrived(space, each) ?? 0, () => []).push(each);
    moves.delete(0);
    for (const [position, keys] of moves) withhold(tx, { space, position, keys }, 0, reader);
  }
}

/** Shows an edit that is made again on those of its records that have moved. It has a new number, so no copy of them holds it. */
export function showAgain(tx: Transaction, key: string, reader: Translator): void {
  const { space: home, version, seen, ops } = tx.get(QUEUE, key)!;
  // Its space may then reject it. On show, it would hide a colleague's value from a write that replaces both.
  if (ops.some(mayLackArrival)) return;
  for (const [space] of tx.all(SPACES)) {
    if (tx.get(FORMER, space) || tx.get(FORMER, home)) continue;
    const children = new Set<string>();
    const hasMoved = ({ named: [identity], ...k }: Key & { named: Named }) => {
      const isIn = (each: string) => isRecord(each, decodeHead(tx.records.peek(each, k)), identity);
      // A space forwards the edit to itself if the record has left and come back.
      const isAway = space === home ? seen > 0 && tx.records.arrived(home, k)! > seen : !isIn(home);
      return children.has(nameOf(k)) || (isIn(space) && isAway);
    };
    const indexes = ops.flatMap((op, i) => {
      if (parentsIn(op, version, reader).some(hasMoved)) children.add(nameOf(op));
      return hasMoved({ ...op, named: meant(op) }) ? i : [];
    });
    showOver(tx, key, space, indexes, indexes);
  }
}

/** Reports whether another space holds one of an arrival's records. */
function isElsewhere(tx: Transaction, { space, keys }: Arrival): boolean {
  return [...tx.all(SPACES)].some(
    ([other]) => other !== space && keys.some((k) => tx.records.arrived(other, k) !== undefined),
  );
}

/**
 * Notes which of the records that had moved into a space its download has removed. They may have moved on, and
 * a slower feed may yet bring an older copy.
 */
export function noteRemoved(tx: Transaction, space: string, had: [Key, number][]): void {
  const moves = new Map<number, Key[]>();
  for (const [key, position] of had)
    if (tx.records.arrived(space, key) === undefined) entry(moves, position, () => []).push(key);
  for (const [position, keys] of moves)
    tx.put(ARRIVALS, `${space} ${position} left`, { space, position, keys, left: true });
}

/**
 * Returns the parents that queued edits name, if a space had them before its log parted from the one that the device has read.
 * That was at the first restore which only one of them has been through, or else at the last, which has been repeated.
 */
export function parentsInBackup(tx: Transaction, step: Snapshot, reader: Translator): Key[] {
  const { space, restored: points = [] } = step;
  const known = tx.get(RESTORED, space)?.points ?? [];
  if (!points[0]) return [];
  const unshared = [...points, ...known].filter((n) => !points.includes(n) || !known.includes(n));
  const restored = Math.min(points.at(-1)!, ...unshared);
  return [...tx.all(QUEUE)]
    .flatMap(([, edit]) =>
      edit.space === space ? edit.ops.flatMap((op) => parentsIn(op, edit.version, reader)) : [],
    )
    .filter((key) => {
      const { born } = decodeRecord(tx.records.peek(space, key));
      return born && Math.floor(born / MAX_OPS) <= restored;
    });
}

/**
 * Is for records that a restore cannot simply have lost, since they had moved in or were older than the backup.
 * Those that the download lacks are elsewhere, so the children that edits give them are not shown here.
 */
export function noteReturned(tx: Transaction, space: string, had: Key[]): void {
  const ids = had.flatMap((key) => (tx.records.arrived(space, key) === undefined ? key.id : []));
  hidePendingChildren(tx, space, ids);
}

/** Takes in a download that has been installed, in place of a copy that was as of `known`. */
export function noteDownload(tx: Transaction, space: string, known: number, reader: Translator) {
  for (const [key, arrival] of tx.all(ARRIVALS))
    if (arrival.space === space && !arrival.left)
      tx.put(ARRIVALS, key, { ...arrival, exact: false });
  const moves = new Map<number, Key[]>();
  for (const [key, position] of tx.records.arrivals(space))
    entry(moves, position, () => []).push(key);
  for (const [position, keys] of moves) withhold(tx, { space, position, keys }, known, reader);
}

/**
 * Withholds records that the device may know from elsewhere. Those that arrived at or before `known` have been
 * looked at already. They are withheld again only if edits are shown on them, which a download may hold or not.
 */
function withhold(tx: Transaction, arrival: Arrival, known: number, reader: Translator): void {
  const { space, position, keys } = arrival;
  const [key, isNew] = [`${space} ${position}`, position > known];
  const edits = editsTo(tx, arrival, reader, []);
  const isKnown = () =>
    isElsewhere(tx, { space, position, keys }) ||
    [...tx.all(ARRIVALS)].some(
      ([, { left, ...other }]) =>
        left && other.space !== space && keys.some((k) => nameOf(k) === nameOf(other.keys[0])),
    );
  if (tx.get(ARRIVALS, key)) return;
  if (!edits.some(([, edit]) => isNew || edit.over?.[space]) && !(isNew && isKnown())) return;
  for (const [key, edit] of edits) tx.put(QUEUE, key, { ...edit, away: true });
  tx.put(ARRIVALS, key, arrival);
}

/**
 * Returns the queued edits that were made to an arrival's records before it, each with the indexes of those ops.
 * It adds to the records the children that the edits create. An op's names say which record it is for. Failing those, a space
 * in `level` cannot hold an old copy of one, but only a namesake, which is the record that an edit is for unless that has gone.
 */
function editsTo(tx: Transaction, arrival: Arrival, reader: Translator, level: string[]) {
  const known = new Set(arrival.keys.map(nameOf));
  /** By space and name, the new children of namesakes. A search with no `level` may have added them to the records. */
  const unrelated = new Set<string>();
  const edits: [key: string, edit: QueuedEdit, indexes: number[]][] = [];
  for (const [key, edit] of mentioning(
    tx,
    arrival.keys.map(({ id }) => id),
  )) {
    const [{ space, version, ops }, seen] = [edit, reached(edit)];
    if (space === arrival.space && seen >= arrival.position) continue;
    const mayBeNamesake = space !== arrival.space && level.includes(space);
    // A pending create changes whichever record has had its id in its own space, unless a restore has come between.
    const mayMerge =
      space === arrival.space ||
      (readBefore(ops[0]) === undefined && (!mayBeNamesake || edit.left));
    const has = ({ named: [identity, isNew], ...k }: Key & { named: Named }) => {
      if (!known.has(nameOf(k))) return false;
      const [record, hasGone] = [
        decodeHead(tx.records.peek(arrival.space, k)),
        !!edit.gone?.includes(nameOf(k)),
      ];
      if (identity && isRecord(arrival.space, record, identity)) return true;
      // A tombstone has no identity, so it may be any record with its id.
      const isOther = identity && record.born && !(isNew && mayMerge);
      if (isOther && !isTombstone(decodeRecord(tx.records.peek(arrival.space, k)))) return false;
      return (
        !unrelated.has(`${space} ${nameOf(k)}`) &&
        (hasGone || !(mayBeNamesake && tx.records.arrived(space, k)! <= seen))
      );
    };
    const indexes = ops.flatMap((op, i) => {
      const { table, id } = op;
      const parents = parentsIn(op, version, reader).filter((k) => known.has(nameOf(k)));
      if (!parents.some(has)) {
        if (parents[0]) unrelated.add(`${space} ${nameOf(op)}`);
      } else if (!known.has(nameOf(op))) {
        known.add(nameOf(op));
        arrival.keys = [...arrival.keys, { table, id }];
      }
      return has({ table, id, named: meant(op) }) ? i : [];
    });
    if (indexes.length > 0) edits.push([key, edit, indexes]);
  }
  return edits;
}

/** Returns an edit that a change has forwarded, to a space or from it. Those of its ops that end there are in the cells now. */
export function forwarded(edit: QueuedEdit, space: string, body: Uint8Array): QueuedEdit {
  const rejected = firstKind(body) === REFUSE;
  const ended = rejected ? edit.ops : decodeEdit(body).ops.filter((op) => op.kind !== FORWARD);
  const names = new Set(ended.map(nameOf));
  const { [space]: shown = [], ...others } = edit.over ?? {};
  const rest = shown.filter((i) => !names.has(nameOf(edit.ops[i])));
  const over = rest.length > 0 ? { ...others, [space]: rest } : others;
  return { ...edit, away: true, over, ended: union(edit.ended, names) };
}

/** Returns an edit that its own space has rejected, which no copy of its records is to show. */
export function refused(edit: QueuedEdit): QueuedEdit {
  return {
    ...edit,
    absorbed: true,
    refused: true,
    away: false,
    over: {},
    ended: edit.ops.map(nameOf),
  };
}

/** Reports whether an edit that a download holds may have been forwarded, which a download does not say. */
export function mayHaveGone(tx: Transaction, { space, seen, ops }: QueuedEdit): boolean {
  return ops.some((op) => !(tx.records.arrived(space, op)! <= seen));
}

/** What the device had when it asked the server for a barrier. */
export interface Barrier {
  user: string;
  /** The spaces that it covers. */
  level: string[];
  /** The other spaces that are followed, if it is the early answer to a Sync. */
  rest?: string[];
  /** The keys of the edits that had their verdicts, and of the arrivals. */
  decided: Set<string>;
  arrivals: string[];
}

function decidedEdits(tx: Transaction): Set<string> {
  const decided = new Set<string>();
  for (const [key, { through }] of tx.all(QUEUE)) {
    if (key > device(tx).lastDecided) break;
    if (through !== undefined) decided.add(key);
  }
  return decided;
}

/** Returns a barrier to ask for, if one would let the device show a record, or let go of an edit. */
export function neededBarrier(tx: Transaction, user: string, level: string[], reader: Translator) {
  const barrier: Barrier = { user, level, decided: decidedEdits(tx), arrivals: [] };
  let needed = [...barrier.decided].some((key) => tx.get(QUEUE, key)!.away);
  for (const [key, arrival] of tx.all(ARRIVALS)) {
    if (!arrival.left && !level.includes(arrival.space)) continue;
    barrier.arrivals.push(key);
    needed ||= !!toShow(tx, { ...arrival }, barrier, reader);
  }
  return needed ? barrier : undefined;
}

/** Returns barriers over only some of the spaces that are followed, each of which would let the device show a record. */
export function earlyBarriers(
  tx: Transaction,
  user: string,
  followed: string[],
  reader: Translator,
  due: [string, Arrival][],
) {
  const barriers = new Map<string, Barrier>();
  let decided: Set<string> | undefined;
  for (const [key, arrival] of due) {
    const level = concerned(tx, arrival, followed, reader);
    const rest = followed.filter((space) => !level.includes(space));
    const barrier: Barrier = {
      user,
      level,
      rest,
      decided: (decided ??= decidedEdits(tx)),
      arrivals: [],
    };
    if (rest.length > 0 && toShow(tx, { ...arrival }, barrier, reader))
      entry(barriers, level.join(), () => barrier).arrivals.push(key);
  }
  return barriers;
}

/** Returns those of some spaces that have a copy of an arrival's records, or to which an edit to them was sent. */
function concerned(tx: Transaction, arrival: Arrival, spaces: string[], reader: Translator) {
  const homes = new Set(editsTo(tx, { ...arrival }, reader, []).map(([, { space }]) => space));
  const holds = (space: string) =>
    arrival.keys.some((k) => tx.records.arrived(space, k) !== undefined);
  return spaces.filter((space) => space === arrival.space || homes.has(space) || holds(space));
}

/** Returns the edits to an arrival, each with whether to show it after a barrier, unless the device cannot tell. */
function toShow(tx: Transaction, arrival: Arrival, barrier: Barrier, reader: Translator) {
  const { user, level, decided } = barrier;
  const edits = arrival.left ? [] : editsTo(tx, arrival, reader, level);
  const open = edits.filter(([key]) => !decided.has(key));
  const isAhead = ({ absorbed, passed, space }: QueuedEdit) =>
    !absorbed && !passed && level.includes(space);
  if (open.some(([, edit]) => !isAhead(edit) && isOwn(edit, user) && !edit.aside)) return;
  return edits.map(([key, edit, ops]) => ({ key, ops, shown: !decided.has(key) && isAhead(edit) }));
}

/** Shows what can be shown, now that a barrier has been passed. */
export function passBarrier(tx: Transaction, barrier: Barrier, reader: Translator): void {
  for (const key of barrier.arrivals) {
    const stored = tx.get(ARRIVALS, key);
    if (!stored || (barrier.rest && concerned(tx, stored, barrier.rest, reader).length > 0))
      continue;
    const arrival = { ...stored };
    const edits = toShow(tx, arrival, barrier, reader);
    tx.put(ARRIVALS, key, edits ? undefined : arrival);
    if (edits && !arrival.left) hideOthers(tx, arrival, barrier.level);
    for (const { key, ops, shown } of edits ?? [])
      showOver(tx, key, arrival.space, ops, shown ? ops : []);
  }
  for (const key of barrier.rest ? [] : barrier.decided) {
    const { away, over: _, ...edit } = tx.get(QUEUE, key) ?? ({} as QueuedEdit);
    if (away) tx.put(QUEUE, key, edit);
  }
}

/** The device may keep a space that it does not follow just now. Its old copy is withheld until it does. */
function hideOthers(tx: Transaction, arrival: Arrival, level: string[]): void {
  const holds = (space: string) => (key: Key) => tx.records.arrived(space, key) !== undefined;
  for (const [space, { cursor }] of tx.all(SPACES)) {
    if (level.includes(space)) continue;
    const keys = arrival.keys.filter(holds(arrival.space)).filter(holds(space));
    if (keys.length > 0)
      tx.put(ARRIVALS, `${space} ${nameOf(keys[0])}`, { space, position: cursor + 1, keys });
  }
}

/** Returns the keys of the arrivals that some spaces are withholding. */
export function withheld(rows: Readable, spaces: readonly string[]): string[] {
  const isIn = ({ space, left }: Arrival) => !left && spaces.includes(space);
  return [...rows.all(ARRIVALS)].flatMap(([key, arrival]) => (isIn(arrival) ? key : []));
}
