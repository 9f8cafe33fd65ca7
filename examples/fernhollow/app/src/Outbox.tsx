// What has become of this tablet's edits: waiting, rejected, or in conflict with another's.

import type { Conflict, NamedOp, RejectedEdit } from "@shapeshift-sync/client";
import { useConflicts, usePending, useRejected } from "@shapeshift-sync/react";
import { Check, CircleX, Clock, GitMerge } from "lucide-react";

export function Outbox() {
  const [pending, rejected, conflicts] = [usePending(), useRejected(), useConflicts()];
  return (
    <ul className="outbox" aria-label="Outbox">
      {rejected.map((edit) => (
        <Rejection key={edit.key} edit={edit} />
      ))}
      {conflicts.map((conflict) => (
        <Clash key={conflict.key} conflict={conflict} />
      ))}
      {pending.map(({ key, version, ops }) => (
        <li key={key} className="pending">
          <Clock />
          <p>{describe(ops)}</p>
          <small>pending, as v{version}</small>
        </li>
      ))}
      {pending.length === 0 && (
        <li className="clear">
          <Check /> No edits waiting
        </li>
      )}
    </ul>
  );
}

function Rejection({ edit }: { edit: RejectedEdit }) {
  return (
    <li className="rejected">
      <CircleX />
      <p>
        <b>Rejected: {edit.reason}</b>
        {describe(edit.ops)}
      </p>
      <button onClick={() => edit.retry()}>Retry</button>
      <button onClick={() => edit.dismiss()}>Dismiss</button>
    </li>
  );
}

function Clash({ conflict }: { conflict: Conflict }) {
  const { outcome, lost, won } = conflict;
  return (
    <li className="conflict">
      <GitMerge />
      <p>
        <b>
          {outcome === "won"
            ? "You overwrote an edit you had not seen"
            : "Your edit was overwritten"}
        </b>
        {won.field}: {JSON.stringify(won.value)} replaced {JSON.stringify(lost.value)}
      </p>
      <button onClick={() => conflict.dismiss()}>Dismiss</button>
    </li>
  );
}

/** Says what an edit does, in the words of the version that wrote it. */
function describe(ops: readonly NamedOp[]): string {
  const words = ({ op, collection, set = {} }: NamedOp) =>
    op === "update"
      ? Object.entries(set).map(([field, value]) => `${field} → ${JSON.stringify(value)}`)
      : `${op} in ${collection}`;
  return ops.flatMap(words).join(", ");
}
