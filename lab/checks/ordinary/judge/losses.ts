// Follows each action that was applied. It must stay on show until somebody replaces it on purpose.
// Otherwise its author must be given a conflict, and to keep her side of that must bring it back.

import { DISPATCHER, fact, YES, type Keep, type ShownConflict } from "../history.ts";
import type { Kind } from "./findings.ts";
import { hasHolder, isInSight } from "./keeps.ts";
import { changesList, isApplied, isInPlainList, knew, mayBeApplied } from "./ledger.ts";
import {
  liesBetween,
  removesUnshown,
  reversesNeighbours,
  type Entry,
  type Ledger,
} from "./ledger.ts";
import type { Screen } from "./screen.ts";

/** A conflict as one user has been shown it. */
export interface Notice extends ShownConflict {
  user: string;
  /** The step at which she was first shown it. */
  step: number;
}

interface Loss {
  entry: Entry;
  /** The last step before which it was not lost, and the step at which it was seen to be. */
  since: number;
  step: number;
  read: string;
  /** `asked` means that its author has just kept her side. Nothing more is expected once it is `closed`. */
  state: "untold" | "told" | "asked" | "closed";
  /** The conflicts that may stand for it on its author's device. */
  keys: string[];
  keeps: number;
  /** What it went out of sight with, until that is back. */
  hiddenWith?: "job" | "item";
  /** A restore has replayed the edits in another order, so any conflict since the action may be the one. */
  isReplayed: boolean;
}

export type Report = (
  kind: Kind,
  entry: Entry,
  step: number,
  expected: string,
  read: string,
) => void;

/** To keep a side may bring another conflict, against later work, but not this many times in a row. */
const MOST_KEEPS = 3;

export class Losses {
  recovered = 0;
  private readonly losses = new Map<Entry, Loss>();
  private readonly lastShown = new Map<Entry, number>();
  /** For each place, those of its pairs of items that can still be judged. */
  private readonly pairs = new Map<Entry, [string, string][]>();
  /** The actions that no screen has been able to judge since the restore. */
  private readonly replayed = new Set<Entry>();
  /** The removals that their authors have been told did not count, and have not asked for again. */
  private readonly forgone = new Set<Entry>();
  /** The conflicts that their losers have dismissed, each with the step of the first restore since. */
  private readonly dismissals: { conflict: ShownConflict; restored?: number }[] = [];

  constructor(
    private readonly ledger: Ledger,
    private readonly notices: readonly Notice[],
    private readonly report: Report,
  ) {}

  /** Finds the losses that a screen shows, and those that are over. */
  look(screen: Screen, step: number): void {
    for (const entry of this.ledger.entries) {
      this.noteReturn(entry, screen);
      if (!this.isWanted(entry)) continue;
      if (entry.order) this.noteUndoneRoom(entry, screen, step);
      const isShown = entry.order ? this.showsOrder(entry, screen) : screen.shows(entry);
      if (isShown === undefined) continue;
      const isReplayed = this.replayed.has(entry);
      if (isShown && !isInSight(entry, screen, this.ledger)) continue;
      const isOver = !isShown && this.wentWithItsHolder(entry, screen);
      if (!isOver) this.replayed.delete(entry);
      if (isShown) {
        if (this.isRepeated(entry)) this.forgone.add(entry);
        if (this.losses.get(entry)?.state === "asked") this.recovered++;
        this.losses.delete(entry);
        this.lastShown.set(entry, step);
      } else if (!this.losses.has(entry) && !isOver) {
        const since = this.lastShown.get(entry) ?? entry.delivery.step - 1;
        const read = screen.describe(entry);
        this.losses.set(entry, {
          entry,
          since,
          step,
          read,
          state: "untold",
          keys: [],
          keeps: 0,
          hiddenWith: hiddenWith(entry, screen),
          isReplayed,
        });
      }
    }
  }

  /** Holds the conflicts that a user has after a sync against what she has lost. */
  tell(user: string, open: readonly Notice[], screen: Screen, step: number): void {
    for (const loss of this.losses.values()) {
      const { entry } = loss;
      if (entry.user === DISPATCHER && loss.state === "untold") this.checkUnowned(loss);
      if (entry.user !== user) continue;
      const own = open.filter(
        (notice) => notice.lost === user && this.ledger.concerns(notice, entry),
      );
      if (loss.state === "untold") this.checkTold(loss, own);
      else if (loss.state === "asked") this.checkKept(loss, own, screen, step);
    }
  }

  keep({ user, side, conflicts, refused }: Keep, away: ReadonlySet<string>): void {
    for (const loss of this.losses.values()) {
      const { entry, keys } = loss;
      const kept = conflicts.filter((c) => c.lost === entry.user && this.ledger.concerns(c, entry));
      // She must be told even if somebody else has kept the winner first.
      if (kept.length === 0 || (loss.state === "untold" && side === "won")) continue;
      const isAsked = loss.state === "told" && user === entry.user && side === "lost";
      const isWhole = keys.every((key) => kept.some((conflict) => conflict.key === key));
      // No item can move between spaces, and the client has told her so.
      const isParted =
        entry.verb === "move-item" &&
        keys.some((key) => refused?.includes(key)) &&
        this.ledger.jobsOf(entry).some((job) => away.has(job) !== away.has(entry.job));
      loss.state =
        isAsked && isWhole && !isParted && !this.hasBeenTouched(loss) ? "asked" : "closed";
    }
    for (const entry of side === "won" ? this.ledger.entries : []) {
      if (entry.user === user && conflicts.some((conflict) => this.isStrayOf(entry, conflict)))
        this.forgone.add(entry);
    }
    // To keep a side of a list may put its items in that side's order.
    for (const entry of this.pairs.keys()) {
      if (this.losses.get(entry)?.state === "asked") continue;
      if (conflicts.some((conflict) => this.ledger.concerns(conflict, entry)))
        this.pairs.set(entry, []);
    }
  }

  dismiss(user: string, conflict: ShownConflict): void {
    if (conflict.lost === user) this.dismissals.push({ conflict });
  }

  restore(step: number): void {
    for (const dismissal of this.dismissals) dismissal.restored ??= step;
    for (const entry of this.ledger.entries) this.replayed.add(entry);
    for (const loss of this.losses.values()) {
      if (loss.state === "untold") loss.isReplayed = true;
      else loss.state = "closed";
    }
  }

  /** To undo a delete ends the loss of what it hid, even if somebody has since replaced or removed that on purpose. */
  private noteReturn(entry: Entry, screen: Screen): void {
    const loss = this.losses.get(entry);
    if (!loss?.hiddenWith) return;
    const now = hiddenWith(entry, screen);
    if (now === loss.hiddenWith || now === "job") return;
    loss.hiddenWith = now;
    if (this.ledger.isReplaced(entry) || this.wentWithItsHolder(entry, screen))
      this.losses.delete(entry);
  }

  /** Reports whether an action should be on show. Its author no longer wants it once she has removed its item. */
  private isWanted(entry: Entry): boolean {
    const isOwnRemoval = (other: Entry) =>
      other.verb === "remove" &&
      other.user === entry.user &&
      mayBeApplied(other) &&
      knew(other, entry);
    if (!isApplied(entry) || entry.incidental || this.ledger.isReplaced(entry)) return false;
    return !this.forgone.has(entry) && !this.ledger.on(entry.item).some(isOwnRemoval);
  }

  /** Reports whether a removal had lost with a conflict, and a later change to its plain list stands in its place. That one is judged instead. */
  private isRepeated(entry: Entry): boolean {
    const loss = this.losses.get(entry);
    if (entry.verb !== "remove" || !loss?.keys.length || loss.state === "asked") return false;
    const isLater = (other: Entry) => isApplied(other) && other.delivery.step > loss.step;
    return isInPlainList(entry) && this.ledger.inTopic(entry).filter(changesList).some(isLater);
  }

  /** Reports whether a conflict told the author of a removal that it had found no item, whose addition was rejected. Its winning side has the item. */
  private isStrayOf(entry: Entry, conflict: ShownConflict): boolean {
    const { verb, user, delivery } = entry;
    if (verb !== "remove" || conflict.lost !== user || conflict.won !== user) return false;
    const notice = this.notices.find((n) => n.user === user && n.key === conflict.key);
    const isRejected = (other: Entry) => other.verb === "add" && !isApplied(other);
    return (
      notice?.step === delivery.step &&
      this.ledger.concerns(conflict, entry) &&
      this.ledger.on(entry.fact).some(isRejected)
    );
  }

  private checkTold(loss: Loss, own: readonly Notice[]): void {
    const { entry } = loss;
    const isAbout = (notice: Notice) =>
      notice.step > loss.since ||
      notice.kind === "delete" ||
      notice.markers.includes(entry.value ?? "") ||
      // Stale lists can undo her work, bring it back and undo it again, while the first conflict still offers it.
      (notice.step >= entry.delivery.step && holds(notice, entry));
    loss.keys = own.filter(isAbout).map((notice) => notice.key);
    loss.state = loss.keys.length > 0 && !loss.isReplayed ? "told" : "closed";
    if (loss.keys.length > 0 || !isApplied(entry) || this.wasDismissed(entry)) return;

    // She does not miss what she has herself replaced or removed meanwhile.
    const ownLater = [
      ...this.ledger.on(entry.item ?? entry.fact),
      ...this.ledger.deletesOver(entry),
    ].filter(
      (other) =>
        other.user === entry.user && mayBeApplied(other) && other.delivery.step > loss.step,
    );
    if (ownLater.some((other) => other.fact === entry.fact || other.value === null)) return;

    const since = loss.isReplayed ? entry.delivery.step - 1 : loss.since;
    const heard = this.notices.filter((n) => n.step > since && this.ledger.concerns(n, entry));
    if (loss.isReplayed && heard.some((notice) => notice.lost === entry.user)) return;
    // A value that lost while it was out of sight is missed only later. She may have dismissed its conflict by then.
    const hadIt = (notice: Notice) =>
      notice.user === entry.user &&
      notice.lost === entry.user &&
      notice.step < loss.step &&
      (holds(notice, entry) || this.isAboutRemoval(notice, loss));
    if (heard.some(hadIt)) return;
    // The conflict that a loss brings is shown to the device whose sync caused it.
    const isKnown = heard.some((notice) => notice.step <= loss.step);
    this.fail(isKnown ? "untold" : "loss", loss, `or else a conflict for ${entry.user}`);
  }

  /** Reports whether an action has only lost again after a restore, in a conflict that its author had dismissed before that. */
  private wasDismissed(entry: Entry): boolean {
    const near = this.ledger.on(entry.item ?? entry.fact).filter(mayBeApplied);
    return this.dismissals.some(
      ({ conflict, restored }) =>
        restored !== undefined &&
        conflict.lost === entry.user &&
        this.ledger.concerns(conflict, entry) &&
        holds(conflict, entry) &&
        near.every(({ delivery }) => delivery.step <= restored),
    );
  }

  /**
   * Reports whether a conflict offers a value in the item with which it went. It is against the item's remover, and its kind
   * depends on the version. If the item's addition was rejected, it is against her own edit.
   */
  private isAboutRemoval({ kind, won, markers }: Notice, { entry, hiddenWith }: Loss): boolean {
    const isByWinner = (other: Entry) => other.user === won && mayBeApplied(other);
    const changes = this.ledger.on(fact.holder(entry.item ?? ""));
    const isRemoved =
      changes.some((other) => other.verb === "remove" && isByWinner(other)) &&
      !this.ledger.deletesOver(entry).some(isByWinner);
    const isStray = kind === "overwrite" && won === entry.user && !changes.some(mayBeApplied);
    return (
      hiddenWith === "item" &&
      markers.includes(entry.item!) &&
      (entry.order !== undefined || !entry.value || [YES, ...markers].includes(entry.value)) &&
      (isRemoved || isStray)
    );
  }

  /** The first values of a job have no author to tell, so it is enough that somebody hears of their loss. */
  private checkUnowned(loss: Loss): void {
    loss.state = "closed";
    const isAbout = (notice: Notice) => this.ledger.concerns(notice, loss.entry);
    if (
      this.notices.some(
        (notice) => (loss.isReplayed || notice.step > loss.since) && isAbout(notice),
      )
    )
      return;
    this.fail("loss", loss, "or else a conflict");
  }

  private checkKept(loss: Loss, own: readonly Notice[], screen: Screen, step: number): void {
    const { entry } = loss;
    loss.keys = own.filter((notice) => notice.step === step).map((notice) => notice.key);
    loss.state = "told";
    if (loss.keys.length > 0 && ++loss.keeps < MOST_KEEPS) return;
    loss.state = "closed";
    const isGone = entry.order
      ? this.showsOrder(entry, screen) === false
      : !this.wentWithItsHolder(entry, screen);
    if (!isGone || !this.isWanted(entry)) return;
    this.report(
      "keep",
      entry,
      step,
      `${meaning(entry)}, since ${entry.user} kept her side`,
      screen.describe(entry),
    );
  }

  /** A `keep` that the rules refuse brings nothing back, and its user knows. */
  refuseKeep(): void {
    for (const loss of this.losses.values()) if (loss.state === "asked") loss.state = "closed";
  }

  private fail(kind: Kind, { entry, step, read }: Loss, otherwise: string): void {
    const removal = (other: Entry) => other.value === null && other.delivery.state === "rejected";
    const wasRemoved =
      !entry.order && read.startsWith("no job") && this.ledger.on(entry.item).some(removal);
    const isEffect = kind === "loss" && (wasRemoved || this.ledger.on(entry.fact).some(removal));
    this.report(
      isEffect ? "rejected-effect" : kind,
      entry,
      step,
      `${meaning(entry)}, ${otherwise}`,
      read,
    );
  }

  /** Reports whether the action's item or job is gone, by the wish of somebody who knew of the action and could see it. */
  private wentWithItsHolder(entry: Entry, screen: Screen): boolean {
    const { item } = entry;
    if (item ? screen.holderOf(item) : screen.hasJob(entry.job)) return false;
    const isWish = (other: Entry) =>
      mayBeApplied(other) &&
      !removesUnshown(other, entry) &&
      (knew(other, entry) || this.ledger.formShowed(other, entry));
    const departures = item ? this.ledger.on(fact.holder(item)) : [];
    return (
      departures.some(
        (other) => isWish(other) && (other.value === null || !screen.hasJob(other.value)),
      ) ||
      this.ledger.deletesOver(entry).some((other) => isWish(other) && !screen.hasJob(other.job))
    );
  }

  /** Reports whether somebody has since worked on the same thing, which a `keep` need not overrule. */
  private hasBeenTouched({ entry, step }: Loss): boolean {
    const list = isInPlainList(entry) ? this.ledger.inTopic(entry).filter(changesList) : [];
    const near = [
      ...this.ledger.on(entry.item ?? entry.fact),
      ...this.ledger.deletesOver(entry),
      ...list,
    ];
    return near.some((other) => mayBeApplied(other) && other.delivery.step > step);
  }

  /** A reordering that has an equal rival is not followed. But it is lost, and its author must be told, if the room that it made for a placement has openly gone. */
  private noteUndoneRoom(placement: Entry, screen: Screen, step: number): void {
    for (const entry of this.ledger.inTopic(placement)) {
      if (entry.verb !== "reorder" || this.losses.has(entry)) continue;
      if (!this.hasUndoneOpenly(placement, entry, screen)) continue;
      const [since, read] = [this.lastShown.get(placement)!, screen.describe(entry)];
      const isReplayed = this.replayed.has(entry);
      this.losses.set(entry, {
        entry,
        since,
        step,
        read,
        state: "untold",
        keys: [],
        keeps: 0,
        isReplayed,
      });
    }
  }

  /** Reports whether the author of a placement has since undone the reordering that had made room for it, and was shown that conflict. */
  private hasUndoneOpenly(entry: Entry, { user, order }: Entry, screen: Screen): boolean {
    const undone = order!.filter(([a, b]) => screen.isBefore(b, a));
    const isAbout = (notice: Notice) =>
      notice.user === entry.user &&
      notice.won === entry.user &&
      notice.lost === user &&
      notice.step > (this.lastShown.get(entry) ?? Infinity) &&
      this.ledger.concerns(notice, entry);
    return undone.some(([a, b]) => liesBetween(entry, a, b)) && this.notices.some(isAbout);
  }

  /** An order is judged only while no reordering has met it unawares, and only among the items that have stayed. */
  private showsOrder(entry: Entry, screen: Screen): boolean | undefined {
    const hasStayed = (item: string) =>
      screen.holderOf(item) === entry.job &&
      !this.ledger.on(item).some((other) => other.verb === "move-item" && mayBeApplied(other));
    const pairs = (this.pairs.get(entry) ?? entry.order!).filter((pair) => pair.every(hasStayed));
    this.pairs.set(entry, pairs);
    const isRival = (other: Entry) =>
      other !== entry &&
      other.verb === "reorder" &&
      other.delivery.state !== "unsent" &&
      (!knew(entry, other) ||
        other.delivery.hasFailed ||
        this.losses.has(other) ||
        (reversesNeighbours(other, entry) &&
          other.order!.every(([a, b]) => screen.isBefore(a, b))));
    // A `keep` that she had not seen reorders too, if it has reversed two of the items by which she placed hers.
    const isReversedByKeep = (other: Entry) =>
      !knew(entry, other) &&
      pairs.some(([first, middle]) =>
        pairs.some(([same, last]) => same === middle && other.delivery.reversed?.(first, last)),
      );
    if (this.ledger.inTopic(entry).some(isReversedByKeep)) return undefined;
    if (pairs.length === 0 || this.ledger.inTopic(entry).some(isRival)) return undefined;
    return pairs.every(([first, second]) => screen.isBefore(first, second));
  }
}

/** Reports whether the lost side of an overwrite has an action's value, has the item that it added, or lacks the one that it removed. */
function holds({ kind, topic, markers }: ShownConflict, entry: Entry): boolean {
  if (kind !== "overwrite") return false;
  if (entry.fact !== fact.holder(entry.item ?? "")) return markers.includes(entry.value ?? "");
  const isOfList = topic === entry.topic && isInPlainList(entry);
  return isOfList && markers.includes(entry.item!) === (entry.value !== null);
}

function hiddenWith(entry: Entry, screen: Screen): Loss["hiddenWith"] {
  if (hasHolder(entry, screen)) return undefined;
  return screen.hasJob(entry.job) ? "item" : "job";
}

function meaning({ fact, value, order }: Entry): string {
  return order ? order.map((pair) => pair.join(" before ")).join(", ") : `${fact} = ${value}`;
}
