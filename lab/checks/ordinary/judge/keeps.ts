// What a user meant by keeping a side of a conflict.

import { fact, LISTS, type Action, type Keep, type ShownConflict, type Topic } from "../history.ts";
import { isInPlainList, mayBeApplied, type Entry, type Ledger } from "./ledger.ts";
import type { Screen, Shown } from "./screen.ts";

/**
 * Returns those changes between the screens before and after a `keep` that its user asked for: they
 * bring back the work of the side that she kept, or undo that of the other. Any other change is a loss.
 */
export function meantByKeep(keep: Keep, before: Screen, after: Screen, ledger: Ledger): Action[] {
  const actions: Action[] = [];
  for (const name of new Set([...before.facts.keys(), ...after.facts.keys()])) {
    const value = after.value(name);
    if (before.value(name) === value) continue;
    const change = { ...(after.facts.get(name) ?? before.facts.get(name)!), value };
    const action = { ...change, verb: "keep" } as const;
    const conflicts = keep.conflicts.filter((conflict) => ledger.concerns(conflict, action));
    const incidental = !ledger
      .on(name)
      .some((entry) => entry.value === value && entry.user === keep.user);
    if (conflicts.some((conflict) => isAskedFor(change, conflict)))
      actions.push({ ...action, incidental });
  }
  // These change nothing. They record that she took a side, with which a late edit may collide.
  for (const { job, topic } of keep.conflicts) {
    const topics: readonly Topic[] = topic ? [topic] : ["job", ...LISTS];
    for (const topic of topics) {
      if (job)
        actions.push({ verb: "keep", job, topic, fact: `${job}.${topic}.kept`, value: null });
    }
  }
  return actions;

  function isAskedFor(change: Shown, conflict: ShownConflict): boolean {
    const { kept, other } = sidesOf(keep, conflict);
    const entries = ledger.on(change.fact).filter(({ delivery }) => delivery.state !== "unsent");
    const writers = entries.filter((entry) => entry.value === change.value);
    const isOwnWork = writers.some((entry) => entry.user === kept);
    // What only comes and goes with its item or job is still its author's. But an item whose addition
    // was rejected has no other way in.
    if (!hasHolder(change, before) || !hasHolder(change, after))
      return isOwnWork && !writers.some(mayBeApplied);
    const isUndelete =
      conflict.kind === "delete" && change.value !== null && before.value(change.fact) === null;
    if (isOwnWork || (isUndelete && writers.some(mayBeApplied))) return true;
    if (change.value !== null && !writers.some(mayBeApplied)) return false;
    const isStanding = (entry: Entry) =>
      mayBeApplied(entry) && !ledger.isReplaced(entry) && before.shows(entry);
    // A plain list is one value, so to keep one side's undoes all that the other side's had.
    const isOtherSide = (entry: Entry) =>
      entry.user === other ||
      (entry.item && entry.fact === fact.holder(entry.item) && isInPlainList(entry));
    const undone = entries.filter(isStanding);
    return undone.length === 0 || undone.some(isOtherSide);
  }
}

/** Returns the user whose side of a conflict was kept, and the user whose side was given up. */
export function sidesOf({ side }: Keep, { lost, won }: ShownConflict) {
  return side === "lost" ? { kept: lost, other: won } : { kept: won, other: lost };
}

/** Reports whether a screen can tell what became of an action. A deleted job hides what is gone from it, too. */
export function isInSight(action: Action, screen: Screen, ledger: Ledger): boolean {
  const isRemoval = action.value === null && action.topic !== "job";
  return isRemoval && screen.shows(action)
    ? ledger.jobsOf(action).every((job) => screen.hasJob(job))
    : hasHolder(action, screen);
}

/** Reports whether a screen has the item or the job to which a fact belongs. */
export function hasHolder({ job, item, fact: name }: Shown, screen: Screen): boolean {
  if (name === fact.exists(job)) return true;
  return item && name !== fact.holder(item) ? screen.holderOf(item) !== null : screen.hasJob(job);
}
