// Makes up one save: what the user means by it, and the ops with which her version of the app says so.

import type { Op, Row } from "../../../harness/devices/device.ts";
import type { Random } from "../../../harness/random.ts";
import { fact, HOURS_BASE, HOURS_DIGITS, YES } from "../history.ts";
import type { Action, List, Topic, Verb } from "../history.ts";
import { ADDRESS_PARTS, markerIn, type Page } from "./screen.ts";

const WORDS = ["Valve", "Seal", "Meter", "Flue", "Pump", "Vent", "Gauge", "Filter"];
const LONGEST_LIST = 9;

/** Hands out a crew's markers, and remembers which item each wording was meant for. */
export class Markers {
  private count = 0;
  private readonly items = new Map<string | null, string>();
  private readonly digits = new Map<string, number>();

  next(): string {
    return `k${++this.count}`;
  }

  /** Returns the marker of a new wording. */
  wording(item?: string): string {
    const marker = this.next();
    this.items.set(marker, item ?? marker);
    return marker;
  }

  itemOf(row: Row): string {
    return row.code ?? this.items.get(markerIn(row.text));
  }

  /** Returns a digit of a job's hours that no addition has used, if one is left. */
  digit(job: string): number | undefined {
    const digit = this.digits.get(job) ?? 0;
    this.digits.set(job, digit + 1);
    return digit < HOURS_DIGITS ? digit : undefined;
  }
}

export interface Setting {
  random: Random;
  markers: Markers;
  page: Page;
  /** The other jobs of the page's space to which an item may be moved. */
  neighbours: Page[];
  lists: readonly List[];
  /** Some version has split the address. Until then it is one value, which people retype whole. */
  addressHasParts: boolean;
  /** The page may be out of date, and the client cannot say so when it creates, deletes or ranks a record. */
  onlyFieldsOfRows: boolean;
  /** A rank is an index into the list as it is now, which an HTTP writer does not know. */
  knowsRanks: boolean;
}

/** Each method that is named by a verb adds one action, or does nothing if that is not possible. */
export class Composer implements Record<Verb, () => void> {
  readonly actions: Action[] = [];
  private readonly changes: ((job: Row) => void)[] = [];
  private readonly rowOps: Op[] = [];
  /** The items as they stand after the actions so far. */
  private readonly items: Record<List, Row[]>;
  private readonly job: Row;
  private readonly random: Random;
  private readonly markers: Markers;
  /** It takes no further action. */
  private isFull = false;

  constructor(private readonly setting: Setting) {
    const { parts, checks, steps } = setting.page.items;
    this.items = { parts: [...parts], checks: [...checks], steps: [...steps] };
    [this.job, this.random, this.markers] = [setting.page.job, setting.random, setting.markers];
  }

  try(verb: Verb): void {
    if (!this.isFull) this[verb]();
  }

  get ops(): Op[] {
    if (this.changes.length === 0) return this.rowOps;
    const change = (job: Row) => this.changes.forEach((change) => change(job));
    return [{ op: "update", collection: "jobs", shown: this.job, change }, ...this.rowOps];
  }

  /** Returns the items of a list that a copy of it cannot name by their wording. */
  unnamed(list: List): string[] {
    const actions = this.actions.filter((a) => a.topic === list && this.isArray(list));
    const items = (verb: Verb) => actions.filter((a) => a.verb === verb).map((a) => a.item!);
    const [added, removed, reworded] = [items("add"), items("remove"), items("reword")];
    const isClear = reworded.length === 0 && (added.length === 0 || removed.length === 0);
    return isClear ? [] : [...new Set([...added, ...removed, ...reworded])];
  }

  status(verb: "status" | "close" = "status"): void {
    const marker = this.setField(verb, "status", "status");
    if (marker)
      this.changes.push(
        (job) => (job.status = `${verb === "close" ? "closed" : "open"} ${marker}`),
      );
  }

  /** The rules refuse it unless the job has a permit. */
  close(): void {
    this.status("close");
  }

  address(): void {
    for (const part of this.setting.addressHasParts
      ? [this.random.pick(ADDRESS_PARTS)]
      : ADDRESS_PARTS) {
      const marker = this.setField("address", "address", part);
      if (!marker) continue;
      this.changes.push((job) => {
        const text = `${part} ${marker}`;
        if (part in job) job[part] = text;
        else
          job.address = job.address.split(", ").with(ADDRESS_PARTS.indexOf(part), text).join(", ");
      });
    }
  }

  contact(): void {
    const marker = this.setField("contact", "contact", "contact");
    if (!marker) return;
    const [person, phone] = [`Pat ${marker}`, `phone ${marker}`];
    const values = "contact" in this.job ? { contact: `${person} / ${phone}` } : { person, phone };
    this.changes.push((job) => Object.assign(job, values));
  }

  note(): void {
    const [marker, field] = [this.markers.next(), "diary" in this.job ? "diary" : "notes"];
    this.setMember("note", "notes", marker, YES);
    this.changes.push((job) => (job[field] += ` ${marker}`));
  }

  hours(): void {
    const digit = this.markers.digit(this.job.id);
    if (digit === undefined) return;
    this.setMember("hours", "hours", digit, YES);
    this.changes.push((job) => (job.hours += HOURS_BASE ** digit));
  }

  tag(): void {
    const marker = this.markers.next();
    this.setMember("tag", "tags", marker, YES);
    this.changes.push((job) => job.tags.push(marker));
  }

  untag(): void {
    const tag: string | undefined = this.random.pick(this.job.tags);
    if (!tag || this.sets(fact.member(this.job.id, "tags", tag))) return;
    this.setMember("untag", "tags", tag, null);
    this.changes.push((job) => (job.tags = job.tags.filter((other: string) => other !== tag)));
  }

  tick(): void {
    const target = this.pickItem((row) => !row.done);
    if (target) this.setOfItem("tick", target, "done", YES, true);
  }

  remark(field: "remark" | "photo" = "remark"): void {
    // People often tick an item and remark on it at once.
    const ticked = this.actions.findLast((action) => action.verb === "tick")?.item;
    const target = this.pickItem((row) => field in row, ticked);
    if (!target || this.sets(fact.ofItem(target.item, field))) return;
    const marker = this.markers.next();
    this.setOfItem(field, target, field, marker, `${field} ${marker}`);
  }

  photo(): void {
    this.remark("photo");
  }

  reword(): void {
    const target = this.pickItem();
    if (!target) return;
    const word = this.random.chance(0.6) ? target.row.text.split(" ")[0] : this.random.pick(WORDS);
    const marker = this.markers.wording(target.item);
    this.setOfItem("reword", target, "text", marker, `${word} ${marker}`);
  }

  add(): void {
    const list = this.random.pick(this.setting.lists);
    if (!list || !this.mayRearrange(list) || this.items[list].length >= LONGEST_LIST) return;
    const items = this.items[list];
    const isPlaced = this.isArray(list) || this.setting.knowsRanks;
    const index =
      isPlaced && this.random.chance(0.35) ? this.random.below(items.length) : items.length;
    const { item, values, actions } = newItem(this.setting, this.job.id, list);
    this.actions.push(...actions);
    items.splice(index, 0, values as Row);
    if (isPlaced) this.place("add", list, index, index - 1, index + 1);
    if (this.isArray(list))
      return void this.changes.push((job) => job[list].splice(index, 0, { ...values }));
    const rank = isPlaced && index < items.length - 1 ? { rank: index } : {};
    const row = { ...values, ...rank, id: `item-${item}`, job_id: this.job.id };
    this.finishWith({ op: "create", collection: list, values: row });
  }

  remove(): void {
    const target = this.pickItem((_, list) => this.mayRearrange(list));
    if (!target) return;
    const { list, index, row, item } = target;
    this.mean("remove", list, fact.holder(item), null, item);
    this.items[list].splice(index, 1);
    if (this.isArray(list)) this.changes.push((job) => job[list].splice(index, 1));
    else this.finishWith({ op: "delete", collection: list, shown: row });
  }

  reorder(): void {
    const mayRank = (list: List) => this.isArray(list) || this.setting.knowsRanks;
    const target = this.pickItem((_, list) => this.mayRearrange(list) && mayRank(list));
    if (!target) return;
    const { list, index, row } = target;
    const to = this.random.below(this.items[list].length);
    if (to === index || this.actions.some((a) => a.topic === list && a.verb === "reorder")) return;
    const move = (items: unknown[]) => items.splice(to, 0, ...items.splice(index, 1));
    move(this.items[list]);
    this.place("reorder", list, to, Math.min(index, to), Math.max(index, to));
    if (this.isArray(list)) this.changes.push((job) => move(job[list]));
    else
      this.finishWith({
        op: "update",
        collection: list,
        shown: row,
        change: (row) => (row.rank = to),
      });
  }

  "move-item"(): void {
    const target = this.pickItem((_, list) => !this.isArray(list) && this.mayRearrange(list));
    const to = this.random.pick(this.setting.neighbours)?.job.id;
    if (!target || !to || this.actions.length > 0) return;
    const { list, row, item } = target;
    this.mean("move-item", list, fact.holder(item), to, item);
    this.finishWith({
      op: "update",
      collection: list,
      shown: row,
      change: (row) => (row.job_id = to),
    });
  }

  delete(): void {
    if (this.actions.length > 0 || this.setting.onlyFieldsOfRows) return;
    this.mean("delete", "job", fact.exists(this.job.id), null);
    this.finishWith({ op: "delete", collection: "jobs", shown: this.job });
  }

  private isArray(list: List): boolean {
    return list in this.job;
  }

  private mayRearrange(list: List): boolean {
    return this.isArray(list) || !this.setting.onlyFieldsOfRows;
  }

  private finishWith(op: Op): void {
    this.rowOps.push(op);
    this.isFull = true;
  }

  private sets(name: string): boolean {
    return this.actions.some((action) => action.fact === name);
  }

  private mean(
    verb: Verb,
    topic: Topic,
    fact: string,
    value: string | null,
    item?: string,
  ): Action {
    const action = { verb, job: this.job.id, topic, item, fact, value };
    this.actions.push(action);
    return action;
  }

  /** Returns the marker to write, unless this save has written the field already. */
  private setField(verb: Verb, topic: Topic, field: string): string | undefined {
    const name = fact.field(this.job.id, field);
    return this.sets(name) ? undefined : this.mean(verb, topic, name, this.markers.next()).value!;
  }

  private setMember(verb: Verb, topic: Topic, member: string | number, value: string | null): void {
    this.mean(verb, topic, fact.member(this.job.id, topic, member), value);
  }

  /** Picks the preferred item, or else one that this save has not touched. */
  private pickItem(
    fits = (_row: Row, _list: List) => true,
    preferred?: string,
  ): Target | undefined {
    const all = this.setting.lists.flatMap((list) =>
      this.items[list].map((row, index) => ({ list, index, row, item: this.markers.itemOf(row) })),
    );
    const usable = all.filter(({ row, list, item }) => {
      const isDoubled = all.filter((other) => other.item === item).length > 1;
      return item && !isDoubled && fits(row, list);
    });
    const untouched = usable.filter(
      ({ item }) => !this.actions.some((action) => action.item === item),
    );
    return usable.find(({ item }) => item === preferred) ?? this.random.pick(untouched);
  }

  private setOfItem(
    verb: Verb,
    target: Target,
    field: string,
    marker: string,
    value: unknown,
  ): void {
    const { list, index, row, item } = target;
    this.mean(verb, list, fact.ofItem(item, field), marker, item);
    if (this.isArray(list))
      return void this.changes.push((job) => (job[list][index][field] = value));
    const earlier = this.rowOps.find((op) => op.op === "update" && op.shown === row);
    const change = earlier?.op === "update" ? earlier.change : undefined;
    if (earlier) this.rowOps.splice(this.rowOps.indexOf(earlier), 1);
    const both = (draft: Row) => void (change?.(draft), (draft[field] = value));
    this.rowOps.push({ op: "update", collection: list, shown: row, change: both });
  }

  /** Notes that the item at `index` was meant to stand as it does among those from `first` to `last`. */
  private place(verb: Verb, list: List, index: number, first: number, last: number): void {
    const names = this.items[list].map((row) => this.markers.itemOf(row));
    const item = names[index];
    const order = names.flatMap((other, i): [string, string][] => {
      if (i < first || i > last || i === index) return [];
      return [i < index ? [other, item] : [item, other]];
    });
    this.mean(verb, list, fact.place(this.markers.next()), YES, item).order = order;
  }
}

interface Target {
  list: List;
  index: number;
  row: Row;
  item: string;
}

export function newItem(
  { random, markers }: Pick<Setting, "random" | "markers">,
  job: string,
  topic: List,
) {
  const item = markers.wording();
  const key = topic === "parts" ? { code: item } : {};
  const values: object = { ...key, text: `${random.pick(WORDS)} ${item}`, done: false };
  const actions: Action[] = [
    { verb: "add", job, topic, item, fact: fact.holder(item), value: job },
    { verb: "add", job, topic, item, fact: fact.ofItem(item, "text"), value: item },
  ];
  return { item, values, actions };
}
