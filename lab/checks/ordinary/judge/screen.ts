// The facts that one device showed after a sync.

import { fact, HOURS_BASE, HOURS_DIGITS, LISTS, YES } from "../history.ts";
import type { Action, List, ShownItem, ShownJob, Topic } from "../history.ts";
import type { Ledger } from "./ledger.ts";

export type Shown = Omit<Action, "verb">;

export class Screen {
  /** The facts that have a value. */
  readonly facts = new Map<string, Shown>();
  /** The facts that it showed more than once. */
  readonly doubles: Shown[] = [];
  /** The facts of its items that this version cannot see are in neither this set nor `facts`. */
  private readonly empty = new Set<string>();
  private readonly places = new Map<string, number>();

  constructor(jobs: readonly ShownJob[], ledger: Ledger) {
    for (const job of jobs) {
      if (!this.show(job.id, "job", fact.exists(job.id), YES)) continue;
      for (const [field, marker] of Object.entries(job.fields)) {
        const topic = field === "status" || field === "contact" ? field : "address";
        this.show(job.id, topic, fact.field(job.id, field), marker);
      }
      for (const topic of ["notes", "tags"] as const) {
        for (const marker of job[topic])
          this.show(job.id, topic, fact.member(job.id, topic, marker), YES);
      }
      this.showHours(job);
      for (const list of LISTS) {
        for (const item of job.lists[list]) {
          const name = item.code ?? ledger.itemOf(item.fields.text) ?? "an item that nobody added";
          this.showItem(job.id, list, name, item);
        }
      }
    }
  }

  value(name: string): string | null {
    return this.facts.get(name)?.value ?? null;
  }

  hasJob(job: string): boolean {
    return this.facts.has(fact.exists(job));
  }

  holderOf(item: string): string | null {
    return this.value(fact.holder(item));
  }

  /** Reports whether it shows what an action meant, or returns undefined if its version cannot tell. */
  shows({ item, fact: name, value }: Shown): boolean | undefined {
    const isHidden = item && this.holderOf(item) && !this.facts.has(name) && !this.empty.has(name);
    return isHidden ? undefined : this.value(name) === value;
  }

  isBefore(first: string, second: string): boolean {
    return this.places.get(first)! < this.places.get(second)!;
  }

  /** Says what it shows in the place of an action. */
  describe({ job, topic, item, fact: name, order }: Shown): string {
    if (order) {
      const items = [...this.places.keys()].map((item) => this.facts.get(fact.holder(item))!);
      return items
        .flatMap((shown) => (shown.job === job && shown.topic === topic ? shown.item : []))
        .join(" ");
    }
    if (item && !this.holderOf(item)) return `no job has ${item}`;
    return item || this.hasJob(job) ? `${name} = ${this.value(name)}` : `there is no ${job}`;
  }

  private showItem(job: string, list: List, item: string, { fields }: ShownItem): void {
    if (!this.show(job, list, fact.holder(item), job, item)) return;
    this.places.set(item, this.places.size);
    for (const [field, value] of Object.entries(fields))
      this.show(job, list, fact.ofItem(item, field), value, item);
  }

  /** A digit is 1 for an addition that counts once, 2 if it counts twice, and -1 if it was subtracted. */
  private showHours({ id, hours }: ShownJob): void {
    for (let place = 0, rest = hours; rest !== 0 && place <= HOURS_DIGITS; place++) {
      const digit = ((((rest + 1) % HOURS_BASE) + HOURS_BASE) % HOURS_BASE) - 1;
      rest = (rest - digit) / HOURS_BASE;
      const name = fact.member(id, "hours", place);
      if (digit < 0) this.show(id, "hours", name, "subtracted");
      for (let i = 0; i < digit; i++) this.show(id, "hours", name, YES);
    }
  }

  /** Returns false if the fact has been shown already. */
  private show(
    job: string,
    topic: Topic,
    name: string,
    value: string | null,
    item?: string,
  ): boolean {
    const shown = { job, topic, item, fact: name, value };
    const isDouble = this.facts.has(name);
    if (isDouble) this.doubles.push(shown);
    else if (value === null) this.empty.add(name);
    else this.facts.set(name, shown);
    return !isDouble;
  }
}
