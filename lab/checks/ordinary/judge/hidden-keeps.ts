// A `keep` that is made while its job or item is deleted shows no change at once. What it meant is decided when that is back.

import { fact, type Action, type Keep, type ShownConflict } from "../history.ts";
import { isInSight, sidesOf } from "./keeps.ts";
import { areUnaware, changesList, isInPlainList, mayBeApplied } from "./ledger.ts";
import type { Entry, Ledger } from "./ledger.ts";
import type { Screen } from "./screen.ts";

export class HiddenKeep {
  /** The actions of the side that was not kept which were out of sight, and which no screen has judged since. */
  private waiting: Entry[];

  constructor(
    private readonly keep: Keep,
    before: Screen,
    private readonly ledger: Ledger,
  ) {
    this.waiting = ledger.entries.filter(
      (entry) =>
        mayBeApplied(entry) &&
        !isInSight(entry, before, ledger) &&
        this.conflictsOver(entry).length > 0,
    );
  }

  /** Returns the changes that the `keep` asked for, among those that this screen is the first to show. */
  meant(screen: Screen): Action[] {
    const back = this.waiting.filter(
      (e) => isInSight(e, screen, this.ledger) && screen.shows(e) !== undefined,
    );
    this.waiting = this.waiting.filter((entry) => !back.includes(entry));
    return back.flatMap((entry): Action[] => {
      if (entry.order || screen.shows(entry) || this.ledger.isReplaced(entry)) return [];
      const value = screen.value(entry.fact);
      if (!this.conflictsOver(entry).some((conflict) => this.undoes(conflict, entry, value)))
        return [];
      const { job, topic, item, fact } = entry;
      return [{ verb: "keep", job, topic, item, fact, value, incidental: true }];
    });
  }

  /** Returns the conflicts over an action's field in which its author's side was given up. */
  private conflictsOver(entry: Entry): ShownConflict[] {
    return this.keep.conflicts.filter(
      (conflict) =>
        sidesOf(this.keep, conflict).other === entry.user &&
        this.ledger.concerns({ ...conflict, kind: "overwrite" }, entry),
    );
  }

  /** Reports whether the kept side has work that needs this value in the place of the action. */
  private undoes(conflict: ShownConflict, entry: Entry, value: string | null): boolean {
    const { kept } = sidesOf(this.keep, conflict);
    const isKept = (own: Entry) => own.user === kept && own.delivery.state !== "unsent";
    // A retry can collide with its own author's later work, and a whole copy with work that its author had seen.
    const isRival = (own: Entry) =>
      isKept(own) &&
      (areUnaware(own, entry) || own.delivery.hasFailed || entry.delivery.save.whole === true);
    const isRemoval = entry.fact === fact.holder(entry.item ?? "") && entry.value === null;
    // A `keep` can lose to a removal that its user had seen, and the lost side then has the item.
    const isOffered =
      this.keep.side === "lost" &&
      conflict.kind === "delete" &&
      conflict.markers.includes(entry.item ?? "");
    if (isRemoval && (isOffered || this.ledger.on(entry.item).some(isRival))) return true;
    // To undo a delete does nothing else.
    if (conflict.kind === "delete") return false;
    if (this.ledger.on(entry.fact).some((own) => isKept(own) && own.value === value)) return true;
    // Her side may be an earlier `keep` of somebody else's value. The conflict then says which.
    if (this.keep.side === "lost" && !entry.item && conflict.markers.join() === value) return true;
    // A plain list is one value, so to keep one side's undoes the other's additions and removals.
    const list = isInPlainList(entry) && changesList(entry) ? this.ledger.inTopic(entry) : [];
    // What a `keep` has brought back has the same rivals as it had at first.
    const isFirst = ({ user, value }: Entry) =>
      entry.verb === "keep" && user === entry.user && value === entry.value;
    const firsts = this.ledger.on(entry.fact).filter(isFirst);
    const wasRival = (own: Entry) => isKept(own) && firsts.some((first) => areUnaware(own, first));
    return list.filter(changesList).some((own) => isRival(own) || wasRival(own));
  }
}
