// Ana's create is rejected, since Bo's record on the other side of a partition has its id. The server then rejects the edits that
// she had made on top of it, and tells them by `seen` from her later edits to Bo's record. A restore makes `seen` 0. So each of
// those later ops also follows the rejected create, under its own space's tag, which nothing else in that space has.
//
// A restore can also make the server forget the rejection. So the earlier edits get an entry of their own, which names the record.

import { entry } from "../data.js";
import { CREATE, MAX_FOLLOWS, meant, SEQ_SPAN, type Follows, type Op } from "../lens/index.js";
import { encodeUtf8 } from "../platform.js";
import { hashText } from "../store/chunk.js";
import { device, DISMISSED, QUEUE, REJECTED } from "../store/layout.js";
import { mentioning } from "../store/mentions.js";
import { traceOf } from "../store/queue.js";
import type { Transaction } from "../store/rows.js";
import type { SpaceView } from "../view/space-view.js";
import { checksum, type Key } from "../wire/pages.js";
import { tagOf } from "./follows.js";

/** How many rejections one op names. They are the latest. */
const MAX_HEARD = 8;

/** Returns the ops of a new edit, each following the rejected creates of its record, or of one that it refers to. */
export function withHeard({ rows, name, lenses }: SpaceView, ops: readonly Op[]): readonly Op[] {
  if (!device(rows).restores && !lenses.shapes.some(({ conditions }) => conditions[0])) return ops;
  const isTaken = ({ code, space }: { code: string; space?: string }) =>
    code === "id_taken" && space === name;
  const traces = [
    ...[...rows.all(DISMISSED).values()].filter(isTaken),
    ...[...rows.all(REJECTED).values()].filter(isTaken).map(traceOf),
  ];
  if (traces.length === 0) return ops;
  return ops.map((op) => {
    const values = op.sets.flatMap(({ value }) => (typeof value === "string" ? value : []));
    const ids = new Set([op.kind === CREATE ? [] : op.id, values].flat().map(hashText));
    const heard = traces
      .filter(({ wrote }) => wrote?.some(([record]) => ids.has(record)))
      .flatMap(({ after }) => after?.slice(-1) ?? [])
      .slice(-MAX_HEARD)
      .map(([launch, seq]): Follows[0] => [
        launch,
        (seq % SEQ_SPAN) + tagOf(name) * SEQ_SPAN,
        false,
      ]);
    return following(op, heard);
  });
}

/** Stands for a launch in what an op follows, if the create of an id that it was made on has found that taken. */
export const uncreatedMark = (id: string) => 1 + checksum(encodeUtf8(id));

/** Has the edits that were made on top of a rejected one say which records it has failed to create. */
export function noteUncreated(tx: Transaction, rejected: string, taken: readonly Key[]): void {
  const { space, user, shownUntil = Infinity } = tx.get(QUEUE, rejected)!;
  const marks = new Map<unknown, Follows[0][]>();
  for (const { table, id } of taken)
    entry(marks, id, () => []).push([uncreatedMark(id), table + tagOf(space) * SEQ_SPAN, false]);
  const noted = (op: Op) => {
    const ids = new Set([op.id, ...op.sets.map(({ value }) => value)]);
    return following(
      op,
      [...ids].flatMap((id) => marks.get(id) ?? []),
    );
  };
  for (const [key, edit] of mentioning(tx, idsOf(taken))) {
    if (key > rejected && edit.space === space && edit.user === user && edit.seen < shownUntil)
      tx.put(QUEUE, key, { ...edit, ops: edit.ops.map(noted) });
  }
}

/** Tells the later edits which name the creates among some rejected ops that those have had no effect. */
export function noteUnmade(tx: Transaction, rejected: string, ops: readonly Op[] = []): void {
  const creates = ops.filter((op) => op.kind === CREATE && meant(op)[1]);
  const identities = new Set(creates.map((op) => meant(op)[0]));
  for (const [key, edit] of creates[0] ? mentioning(tx, idsOf(creates)) : []) {
    const named = edit.ops.flatMap(({ meant = [] }) => meant.map(([, identity]) => identity));
    const unmade = named.filter((identity) => identities.has(identity));
    if (key > rejected && unmade[0])
      tx.put(QUEUE, key, { ...edit, unmade: [...new Set([...(edit.unmade ?? []), ...unmade])] });
  }
}

const idsOf = (records: readonly Key[]) => records.map(({ id }) => id);

/** Returns an op that is made again, and still says which rejections the author of the first had heard of. */
export function stillHeard(space: string, first: Op, again: Op): Op {
  const isHeard = ([launch, seq]: Follows[0]) =>
    launch && Math.floor(seq / SEQ_SPAN) === tagOf(space);
  return following(again, first.follows?.filter(isHeard) ?? []);
}

const following = (op: Op, heard: Follows): Op =>
  heard[0] ? { ...op, follows: [...heard, ...(op.follows ?? [])].slice(-MAX_FOLLOWS) } : op;
