// The reasons for which a user would accept a conflict or a rejection. Any other is needless.

import { DISPATCHER, fact, type ShownConflict, type Sync } from "../history.ts";
import { areUnaware, changesList, isInPlainList, knew, mayBeApplied } from "./ledger.ts";
import {
  removesUnshown,
  reversesNeighbours,
  type Delivery,
  type Entry,
  type Ledger,
} from "./ledger.ts";

const takesItemAway = ({ verb, value }: Entry) => verb === "move-item" || value === null;

const typesTotal = ({ delivery }: Entry) => !delivery.save.increments;

const jobsChangedBy = ({ verb, job, value }: Entry) =>
  verb === "move-item" ? [job, value] : [job];

/** Reports whether two actions cannot both stand, given that each author was unaware of the other. */
function collide(a: Entry, b: Entry, ledger: Ledger): boolean {
  if (a.fact === b.fact) return a.value !== b.value;
  if (b.fact === fact.exists(b.job)) return ledger.jobsOf(a).includes(b.job);
  if (a.topic !== b.topic) return false;
  if (a.topic === "hours" && a.job === b.job && [a, b].every(typesTotal)) return true;
  if (b.item && a.item === b.item && changesList(b) && takesItemAway(b)) return true;
  if (!jobsChangedBy(a).some((job) => jobsChangedBy(b).includes(job))) return false;
  if (b.verb === "keep" || (a.verb === "reorder" && b.verb === "reorder")) return true;
  if (reversesNeighbours(b, a)) return true;
  // Of two neighbours that have changed places, either may be the one that was moved.
  const isSwap = a.verb === "reorder" && a.order!.length === 1;
  if (isSwap && a.order![0].includes(b.item!) && takesItemAway(b)) return true;
  if (!changesList(b) || !(isInPlainList(a) || isInPlainList(b))) return false;
  // A plain list is one value, so `b` also takes away the items of which it was unaware.
  return (
    changesList(a) || ledger.on(fact.holder(a.item ?? "")).some((arrival) => !knew(b, arrival))
  );
}

/** Reports whether `a` rests on an action of its own author's that the server did not have. */
function restsOnFailure(a: Entry, b: Entry): boolean {
  if (!b.delivery.hasFailed || a.topic !== b.topic) return false;
  const isPlain = isInPlainList(a) && changesList(a) && changesList(b);
  const isNear = a.topic === "hours" || isPlain || (a.verb === "reorder" && changesList(b));
  return (
    a !== b &&
    (a.fact === b.fact || (a.item ? a.item === b.item : false) || (a.job === b.job && isNear))
  );
}

/** A copy of a whole record that takes something away looks just like a stale one. */
function mayBeStale(b: Entry, a: Entry): boolean {
  const isSame = a.fact === b.fact || (a.item !== undefined && a.item === b.item);
  return b.delivery.save.whole === true && takesItemAway(b) && isSame && a.user !== b.user;
}

/** Reports whether something that was delivered after step `since` gives a conflict's loser a reason for it. */
export function hasGrounds(conflict: ShownConflict, since: number, ledger: Ledger): boolean {
  const delivered = ledger.entries.filter(({ delivery }) => delivery.state !== "unsent");
  const near = delivered.filter(
    (entry) => entry.topic === "job" || ledger.concerns(conflict, entry),
  );
  const isRecent = ({ delivery }: Entry) => delivery.step > since;
  // To keep a side can set it against any later work.
  const isSide = ({ user }: Entry) => user === conflict.lost || user === conflict.won;
  if (near.some((entry) => entry.verb === "keep" && isRecent(entry) && isSide(entry))) return true;
  const hidesPermit = (entry: Entry) =>
    ledger.hidesPermit(entry) &&
    entry.job === conflict.job &&
    entry.user === conflict.won &&
    isRecent(entry);
  if (conflict.kind === "delete" && conflict.lost === DISPATCHER && near.some(hidesPermit))
    return true;
  const explains = (a: Entry, b: Entry) =>
    restsOnFailure(a, b) || mayBeStale(b, a) || (areUnaware(a, b) && collide(a, b, ledger));
  return near.some(
    (own) =>
      own.user === conflict.lost &&
      near.some(
        (other) =>
          (isRecent(own) || isRecent(other)) && (explains(own, other) || explains(other, own)),
      ),
  );
}

/** Reports whether a side of a conflict has saved a copy in which the product had to guess at items. */
export function followsGuess(conflict: ShownConflict, ledger: Ledger): boolean {
  return ledger.entries.some(
    (entry) =>
      mayBeApplied(entry) &&
      [conflict.lost, conflict.won].includes(entry.user) &&
      entry.delivery.save.guessed?.includes(entry.item ?? "") &&
      ledger.concerns(conflict, entry),
  );
}

/** Reports whether a conflict's winner has removed an item with the loser's photo after step `since`, and could not see that. */
export function followsBlindRemoval(
  conflict: ShownConflict,
  since: number,
  ledger: Ledger,
): boolean {
  const isOf = (user?: string) => (entry: Entry) =>
    entry.user === user && mayBeApplied(entry) && ledger.concerns(conflict, entry);
  const photos = ledger.entries.filter(isOf(conflict.lost)).filter((e) => !ledger.isReplaced(e));
  return ledger.entries
    .filter(isOf(conflict.won))
    .some((own) => own.delivery.step > since && photos.some((photo) => removesUnshown(own, photo)));
}

/** After a restore, an edit may come back before the permit, the record or the conflict that it needs. */
const CODES_AFTER_RESTORE = [
  "rule_refused",
  "record_missing",
  "record_deleted",
  "conflict_closed",
  "parted",
];

export interface Rejection {
  /** It is missing for a `keep`. */
  delivery?: Delivery;
  code: string;
  /** It is missing if the client refused the save at once. */
  sync?: Sync;
}

export function isRightlyRejected(
  { delivery, code, sync }: Rejection,
  movedJobs: Set<string>,
  ledger: Ledger,
): boolean {
  if (sync?.recovering && CODES_AFTER_RESTORE.includes(code)) return true;
  if (!delivery) return code === "rule_refused";
  return delivery.entries.some((entry) => {
    if (code === "rule_refused") {
      return entry.verb === "close" && !sync?.jobs.find((job) => job.id === entry.job)?.permit;
    }
    const isParted =
      entry.verb === "move-item" && [entry.job, entry.value!].some((job) => movedJobs.has(job));
    if (isParted && ["parted", "partly_applied", "record_missing"].includes(code)) return true;
    if (code !== "record_missing" && code !== "record_deleted") return false;
    const itemGone = ledger
      .on(entry.item)
      .filter((other) => other.delivery !== delivery && changesList(other));
    return (
      ledger.deletesOver(entry).some((other) => !knew(entry, other)) ||
      itemGone.some(
        (other) => other.delivery.hasFailed || (takesItemAway(other) && !knew(entry, other)),
      )
    );
  });
}
