// What has become of this tablet's edits: waiting, rejected, or in conflict with another's.

import type { RejectedEdit, SetAsideEdit } from "@shapeshift-sync/client";
import { useConflicts, usePending, useRejected, useSetAside } from "@shapeshift-sync/react";
import { Check, CircleX, Clock } from "lucide-react";
import { Clash } from "./Clash";
import { describe } from "./words";

export function Outbox() {
  const [pending, rejected, conflicts] = [usePending(), useRejected(), useConflicts()];
  const setAside = useSetAside();
  return (
    <ul className="outbox" aria-label="Outbox">
      {rejected.map((edit) => (
        <Rejection key={edit.key} edit={edit} />
      ))}
      {setAside.map((edit) => (
        <SetAside key={edit.key} edit={edit} />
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
  // The server has kept such an edit, and applies it once the office has mended a rule.
  const held = edit.code === "rule_undecided";
  const state = held ? "Saved, and waiting for the office" : `Rejected: ${edit.reason}`;
  return (
    <li className="rejected">
      <CircleX />
      <p>
        <b>{edit.reapplied ? "The office has applied this after all" : state}</b>
        {describe(edit.ops)}
      </p>
      {!held && !edit.reapplied && <button onClick={() => edit.retry()}>Retry</button>}
      <button onClick={() => edit.dismiss()}>Dismiss</button>
    </li>
  );
}

const REASONS: Record<SetAsideEdit["reason"], string> = {
  restored: "Missing since the server was restored from a backup",
  unpublished: "Made by a version that is not published",
};

function SetAside({ edit }: { edit: SetAsideEdit }) {
  return (
    <li className="rejected">
      <CircleX />
      <p>
        <b>{REASONS[edit.reason]}</b>
        {describe(edit.ops)}
      </p>
      <button onClick={() => edit.resend()}>Send again</button>
      <button onClick={() => edit.dismiss()}>Dismiss</button>
    </li>
  );
}
