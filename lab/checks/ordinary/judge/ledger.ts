// Everything that a crew has meant so far, and who knew of what.

import { fact, type Action, type Save, type ShownConflict } from "../history.ts";

/** A save and what became of it. */
export interface Delivery {
  save: Save;
  /** It is `uncertain` if it may rightly have had an effect or none, as when a restore has lost an HTTP edit. */
  state: "unsent" | "applied" | "rejected" | "uncertain";
  /** The step of the sync that last brought it to the server. */
  step: number;
  /** The step of its author's last sync before the save. A form that she had opened earlier showed less. */
  synced?: number;
  /** It has been rejected or lost at some time, so its author may have built on something that was not there. */
  hasFailed: boolean;
  /** The code with which the server last rejected it. */
  rejectedAs?: string;
  /** For a `keep`: reports whether it has put the second of two items before the first. */
  reversed?(first: string, second: string): boolean;
  entries: Entry[];
}

export interface Entry extends Action {
  delivery: Delivery;
  user: string;
  /** Rises with each action of the crew. */
  number: number;
}

export const isApplied = ({ delivery }: Entry) => delivery.state === "applied";
export const mayBeApplied = (entry: Entry) =>
  isApplied(entry) || entry.delivery.state === "uncertain";
export const changesList = (entry: Entry) =>
  entry.order !== undefined || entry.fact === fact.holder(entry.item ?? "");
export const isInPlainList = ({ delivery, topic }: Entry) =>
  delivery.save.plain?.some((list) => list === topic) === true;

/** Reports whether the author of `later` had made `earlier` herself, or had been sent it before she acted. */
export function knew(later: Entry, earlier: Entry): boolean {
  if (later.user === earlier.user) return earlier.number < later.number;
  return mayBeApplied(earlier) && earlier.delivery.step <= later.delivery.save.seen;
}

/** Reports whether an action removes the item of a photo, in a version that cannot show that. */
export const removesUnshown = ({ verb, item, delivery }: Entry, photo: Entry) =>
  verb === "remove" &&
  delivery.save.blind === true &&
  photo.verb === "photo" &&
  photo.item === item;

export const areUnaware = (a: Entry, b: Entry) => a.user !== b.user && !knew(a, b) && !knew(b, a);

/** Reports whether an action put its item right after one, and right before another. */
export function liesBetween({ item, order }: Action, first: string, last: string): boolean {
  const wants = (a?: string, b?: string) => !!order?.some(([x, y]) => x === a && y === b);
  return wants(first, item) && wants(item, last);
}

/** Reports whether an order has reversed the two items between which an action put its own. No place is between them then. */
export function reversesNeighbours({ order }: Action, placed: Action): boolean {
  return !!order?.some(([last, first]) => liesBetween(placed, first, last));
}

export class Ledger {
  readonly entries: Entry[] = [];
  readonly deliveries: Delivery[] = [];
  /** For each job, the step after which its permit last changed. */
  readonly permits = new Map<string, number>();
  private readonly index = new Map<string, Entry[]>();
  private readonly wordings = new Map<string | null, string>();

  add(save: Save): Delivery {
    const delivery: Delivery = {
      save,
      state: "unsent",
      step: Infinity,
      hasFailed: false,
      entries: [],
    };
    for (const action of save.actions) {
      const entry = { ...action, delivery, user: save.user, number: this.entries.length };
      this.entries.push(entry);
      delivery.entries.push(entry);
      for (const key of [entry.fact, entry.item, `${entry.job} ${entry.topic}`]) {
        if (key) this.index.set(key, [...this.on(key), entry]);
      }
      if (entry.item && entry.fact === fact.ofItem(entry.item, "text"))
        this.wordings.set(entry.value, entry.item);
    }
    this.deliveries.push(delivery);
    return delivery;
  }

  delivery(save: number | undefined): Delivery | undefined {
    return this.deliveries.find((delivery) => delivery.save.id === save);
  }

  /** Returns the actions on a fact or on an item. */
  on(name: string | undefined): Entry[] {
    return this.index.get(name ?? "") ?? [];
  }

  inTopic({ job, topic }: Pick<Action, "job" | "topic">): Entry[] {
    return this.on(`${job} ${topic}`);
  }

  /** Returns the item for which a wording was meant. */
  itemOf(wording: string | null): string | undefined {
    return this.wordings.get(wording);
  }

  /** Returns the action's job, and every job to which somebody has given its item. */
  jobsOf({ job, item }: Action): string[] {
    const holders = item ? this.on(fact.holder(item)) : [];
    return [job, ...holders.flatMap(({ value }) => value ?? [])];
  }

  /** Returns the deletes of those jobs. */
  deletesOver(action: Action): Entry[] {
    const all = this.jobsOf(action).flatMap((job) => this.on(fact.exists(job)));
    return all.filter((entry) => entry.value === null && mayBeApplied(entry));
  }

  /** Reports whether an action deletes a job whose permit its author had not seen change. */
  hidesPermit({ verb, job, delivery }: Entry): boolean {
    return verb === "delete" && delivery.save.seen <= (this.permits.get(job) ?? -1);
  }

  /** Reports whether somebody has changed the fact on purpose, knowing of this action. */
  isReplaced(entry: Entry): boolean {
    const writes = this.on(entry.fact).filter(mayBeApplied);
    // A `keep` puts a value back. Somebody who still had that value on show knew of it all along.
    const hadOnShow = (other: Entry) => {
      if (entry.verb !== "keep" || !entry.value || other.delivery.step <= entry.delivery.step)
        return false;
      return this.valueKnownTo(other, entry.fact) === entry.value;
    };
    return writes.some((other) => knew(other, entry) || hadOnShow(other));
  }

  /** Reports whether an old form showed the very value of an action, which had reached its device before the form was saved. */
  formShowed(later: Entry, entry: Entry): boolean {
    if (!entry.value || entry.delivery.step > (later.delivery.synced ?? -1)) return false;
    return this.valueKnownTo(later, entry.fact) === entry.value;
  }

  private valueKnownTo(entry: Entry, name: string) {
    const known = this.on(name).filter((write) => mayBeApplied(write) && knew(entry, write));
    return known.sort((a, b) => a.delivery.step - b.delivery.step).at(-1)?.value;
  }

  /** Reports whether a conflict names the job and the field of an action. */
  concerns({ kind, job, topic }: ShownConflict, action: Action): boolean {
    if (job && !this.jobsOf(action).includes(job)) return false;
    // A conflict over the delete of a job is about all of it, whichever field it names.
    return (
      !topic || topic === action.topic || (kind === "delete" && this.deletesOver(action).length > 0)
    );
  }
}
