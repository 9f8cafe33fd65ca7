// Ana's create is rejected, since Bo's record on the other side of a partition has its id. The server then rejects the edits that
// she had made on top of it, and tells them by `seen` from her later edits to Bo's record. A restore makes `seen` 0. So each of
// those later ops also follows the rejected create, under its own space's tag, which nothing else in that space has.

import { CREATE, MAX_FOLLOWS, SEQ_SPAN, type Follows, type Op } from "../lens/index.js";
import { hashText } from "../store/chunk.js";
import { DISMISSED, REJECTED } from "../store/layout.js";
import { traceOf } from "../store/queue.js";
import type { SpaceView } from "../view/space-view.js";
import { tagOf } from "./follows.js";

/** How many rejections one op names. They are the latest. */
const MAX_HEARD = 8;

/** Returns the ops of a new edit, each following the rejected creates of its record, or of one that it refers to. */
export function withHeard({ rows, name, lenses }: SpaceView, ops: readonly Op[]): readonly Op[] {
  if (!lenses.shapes.some(({ conditions }) => conditions.length > 0)) return ops;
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

/** Returns an op that is made again, and still says which rejections the author of the first had heard of. */
export function stillHeard(space: string, first: Op, again: Op): Op {
  const isHeard = ([launch, seq]: Follows[0]) =>
    launch && Math.floor(seq / SEQ_SPAN) === tagOf(space);
  return following(again, first.follows?.filter(isHeard) ?? []);
}

const following = (op: Op, heard: Follows): Op =>
  heard[0] ? { ...op, follows: [...heard, ...(op.follows ?? [])].slice(-MAX_FOLLOWS) } : op;
