// The card of a conflict. It watches the inspection, since a colleague has a card too and may act first.

import type { Conflict } from "@shapeshift-sync/client";
import { useQuery, useRecord, useSpace } from "@shapeshift-sync/react";
import { GitMerge } from "lucide-react";
import { describe, labelOf, valuesOf } from "./words";

const HEADLINES = {
  overwrite: { won: "You overwrote an edit you had not seen", lost: "Your edit was overwritten" },
  delete: { won: "You deleted work you had not seen", lost: "What you worked on was deleted" },
};

/** Only what could not be merged gets here. */
export function Clash({ conflict }: { conflict: Conflict }) {
  const { kind, outcome, lost, won, space, collection, id } = conflict;
  const { inspections } = useSpace(space);
  const inspection = collection === "inspections" ? id : "";
  const live = useRecord(inspections, inspection);
  const [deleted] = useQuery(inspections, { where: { id: inspection }, deleted: true });
  const card = kind === "delete" ? deletion(conflict, live) : overwrite(conflict);
  const settled: Card = { what: card.what, since: "A colleague has settled it that way." };
  const { what, since, choices } = conflict.settled ? settled : card;
  return (
    <li className="conflict">
      <GitMerge />
      <p>
        <cite>{String((live ?? deleted)?.title ?? `${collection} ${id}`)}</cite>
        <b>{HEADLINES[kind][outcome]}</b>
        {what}
        <small>
          {byline(won)}, over {byline(lost)}
        </small>
        {since && <b>{since}</b>}
      </p>
      {Object.entries(choices ?? { Dismiss: () => conflict.dismiss() }).map(([label, choose]) => (
        <button key={label} onClick={() => choose()}>
          {label}
        </button>
      ))}
    </li>
  );
}

interface Card {
  what: string;
  /** What has happened to the inspection since the conflict. */
  since?: string;
  /** The buttons, by label. A conflict that is settled has none. */
  choices?: Record<string, () => unknown>;
}

function deletion(conflict: Conflict, live?: object): Card {
  const what = describe(conflict.work ?? [], "a change");
  if (live) return { what, since: "It has been brought back." };
  const choices = {
    "Bring back": () => conflict.keep("lost"),
    "Leave deleted": () => conflict.keep("won"),
  };
  return { what, choices };
}

function overwrite(conflict: Conflict): Card {
  const { outcome, fields, current } = conflict;
  const choices = {
    "Keep mine": () => conflict.keep(outcome),
    "Keep theirs": () => conflict.keep(outcome === "won" ? "lost" : "won"),
  };
  if (conflict.won.omitted || conflict.lost.omitted) {
    const what = `${fields.map(labelOf).join(", ")}: the two values are not shown on this tablet.`;
    return { what, choices };
  }
  // A side's `set` is in this version's fields and units. Its `value` is in its writer's.
  const [won, lost] = [conflict.won, conflict.lost].map(({ set }) => valuesOf(set, fields));
  if (won === lost) {
    const [winner, loser] = [conflict.won, conflict.lost].map(
      ({ field, value, version }) => `${field} = ${JSON.stringify(value)} (v${version})`,
    );
    return { what: `${winner} replaced ${loser}`, choices };
  }
  const what = `${fields.map(labelOf).join(", ")}: ${won} replaced ${lost}`;
  const now = current ? valuesOf(current, fields) : won;
  if (now === lost) return { what, since: `Settled: it is ${lost} again.` };
  return { what, choices, since: now === won ? undefined : `It has changed since, to ${now}.` };
}

function byline({ subject, time }: Conflict["lost"]): string {
  const who = subject || "another crew";
  return time ? `${who} at ${new Date(time).toLocaleTimeString()}` : who;
}
