// What the server's verdicts do to the queue.

import type { Cursor } from "../lens/index.js";
import type { DecidedEdit } from "../store/history.js";
import { QUEUE, type Applied } from "../store/layout.js";
import { acknowledge, isHold, reject, releaseOf } from "../store/queue.js";
import type { Transaction } from "../store/rows.js";
import { ProtocolError } from "../wire/codec.js";
import { DECIDED, type Outcome, type Run, type Verdicts } from "../wire/frames.js";

/** A run, with the key that each of its edits has in the queue. */
export interface SentRun extends Run {
  keys: string[];
}

/** Returns the verdict on each edit of a run, by its key. A run that was not decided has none. */
export function verdictsOn(
  { keys, seq }: SentRun,
  { status, verdicts }: Outcome,
): [string, Verdicts][] {
  let next = 0;
  return (status === DECIDED ? keys : []).map((key, i) => {
    while (verdicts[next] && verdicts[next].seq + verdicts[next].count <= seq + i) next++;
    const verdict = verdicts[next];
    if (!(verdict?.seq <= seq + i))
      throw new ProtocolError("an edit that is decided has no verdict");
    const { epoch, position } = verdict.at;
    return [
      key,
      { ...verdict, at: { epoch, position: position && position + seq + i - verdict.seq } },
    ];
  });
}

/** Returns the last position that an outcome gives in its run's own space. */
export const lastPosition = ({ verdicts }: Outcome) =>
  verdicts.reduce(
    (last, { at, count, space }) => (space ? last : Math.max(last, at.position + count - 1)),
    0,
  );

/** Says where each of an edit's ops was applied. */
export function appliedBy(
  { at, earlier, space, stray, inexact }: Verdicts,
  ops: readonly unknown[],
): Applied {
  const placeOf = (i: number): Cursor => (earlier?.[i]?.position ? earlier[i] : at);
  return {
    at: ops.map((_, i) => placeOf(i)),
    ...(space && { space }),
    ...(stray && { strayed: true }),
    ...(inexact && { inexact }),
  };
}

/** Returns the edits that it has rejected, for the history. */
export function applyOutcome(
  tx: Transaction,
  run: SentRun,
  outcome: Outcome,
): [string, DecidedEdit][] {
  return verdictsOn(run, outcome).flatMap(({ 0: key, 1: verdict }) => {
    const edit = tx.get(QUEUE, key);
    // The feed, or another process, may have dealt with it since it was sent.
    if (!edit || edit.applied || edit.writer !== run.writer) return [];
    const { code, reason = "", at } = verdict;
    const released = code && isHold({ code, reason }) ? releaseOf(tx, edit) : undefined;
    const rejected =
      code && !released
        ? reject(tx, key, { code, reason }, at)
        : acknowledge(tx, key, released ?? appliedBy(verdict, edit.ops));
    return rejected ? [[key, rejected]] : [];
  });
}
