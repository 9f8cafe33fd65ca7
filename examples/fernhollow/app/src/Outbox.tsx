// What has become of this tablet's edits: waiting, rejected, or in conflict with another's.

import type { PendingEdit, RejectedEdit, SetAsideEdit } from "@shapeshift-sync/client";
import {
  useConflicts,
  useDatabase,
  usePending,
  useRejected,
  useSetAside,
  useStatus,
} from "@shapeshift-sync/react";
import { Check, CircleX, Clock } from "lucide-react";
import type { MouseEvent } from "react";
import { Clash } from "./Clash";
import { JobOf } from "./Job";
import { UnsavedTexts, useUnsaved } from "./Unsaved";
import { describe } from "./words";

export function Outbox() {
  const [pending, rejected, conflicts] = [usePending(), useRejected(), useConflicts()];
  const setAside = useSetAside();
  return (
    <ul className="outbox" aria-label="Outbox">
      <UnsavedTexts />
      {rejected.map((edit) => (
        <Rejection key={edit.key} edit={edit} />
      ))}
      {setAside.map((edit) => (
        <SetAside key={edit.key} edit={edit} />
      ))}
      {conflicts.map((conflict) => (
        <Clash key={conflict.key} conflict={conflict} />
      ))}
      {pending.map((edit) => (
        <Pending key={edit.key} edit={edit} />
      ))}
      {pending.length === 0 && (
        <li className="clear">
          <Check /> No edits waiting
        </li>
      )}
    </ul>
  );
}

/** The outbox may be out of sight, so the header counts what waits for its user there. */
export function Attention() {
  const count = [useUnsaved(), useRejected(), useSetAside(), useConflicts()].flat().length;
  const show = ({ currentTarget }: MouseEvent) =>
    currentTarget
      .closest(".tablet")
      ?.querySelector(".outbox")
      ?.scrollIntoView({ block: "nearest" });
  return (
    count > 0 && (
      <button className="attention" onClick={show}>
        {count} to check
      </button>
    )
  );
}

function Pending({ edit }: { edit: PendingEdit }) {
  const [status, { version }] = [useStatus(), useDatabase()];
  // Edits are sent in order, so one that an unpublished build left behind holds up all the rest.
  const blocks = status === "held" && edit.unpublished && edit.version !== version;
  return (
    <li className="pending">
      <Clock />
      <p>
        <JobOf edit={edit} />
        {describe(edit.ops)}
      </p>
      <small>pending, as v{edit.version}</small>
      {blocks && <button onClick={() => edit.setAside()}>Set aside</button>}
    </li>
  );
}

function Rejection({ edit }: { edit: RejectedEdit }) {
  // The server has kept such an edit, and applies it once the office has mended a rule.
  const held = edit.code === "rule_undecided";
  const state = held ? "Saved, and waiting for the office" : `Rejected: ${edit.reason}`;
  const mayRetry = !held && !edit.reapplied && edit.code !== "conflict_closed";
  return (
    <li className="rejected">
      <CircleX />
      <p>
        <JobOf edit={edit} />
        <b>{edit.reapplied ? "The office has applied this after all" : state}</b>
        {describe(edit.ops)}
      </p>
      {mayRetry && <button onClick={() => edit.retry()}>Retry</button>}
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
        <JobOf edit={edit} />
        <b>{REASONS[edit.reason]}</b>
        {describe(edit.ops)}
      </p>
      <button onClick={() => edit.resend()}>Send again</button>
      <button onClick={() => edit.dismiss()}>Dismiss</button>
    </li>
  );
}
