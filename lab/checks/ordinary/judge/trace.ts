// Tells the story of a finding: the actions on its item or field, in the order in which things happened.

import type { Action, Event, Save, ShownConflict, Sync } from "../history.ts";
import { ERRORS, GUESSES, NUISANCES, REMOVALS, type Finding } from "./findings.ts";

/** A trace has every line about the finding's items, and this many of the last lines about their field. */
const RECENT = 14;
const NAMES = { ...ERRORS, ...NUISANCES, ...GUESSES, ...REMOVALS };

export function trace(finding: Finding, history: readonly Event[], where: string): string {
  const { kind, job, topic, step, expected, read } = finding;
  // A rejected value may have come with a save of the whole job that meant another field.
  const story = new Story(kind === "rejected-effect" ? { ...finding, topic: undefined } : finding);
  for (const event of history) story.take(event);
  const lines = story.lines
    .map(({ text, isOfItem }, i, all) => (isOfItem || i >= all.length - RECENT ? text : "..."))
    .filter((text, i, all) => text !== all[i - 1]);
  return [
    `${NAMES[kind]}: ${where}, ${job}${topic ? `.${topic}` : ""}`,
    ...lines.map((line) => `  ${line}`),
    `  expected: ${expected}`,
    `  read at step ${step}: ${read}`,
  ].join("\n");
}

class Story {
  readonly lines: { text: string; isOfItem: boolean }[] = [];
  private readonly saves = new Map<number, Save>();
  private unsent: Save[] = [];
  private readonly told = new Set<string>();
  /** Those who have a save in the story, and have not synced since the finding. They may yet be told. */
  private readonly awaited = new Set<string>();
  private isPast = false;

  constructor(private readonly finding: Finding) {}

  take(event: Event): void {
    if (event.type === "sync") return this.sync(event);
    // The client's own refusal of a save comes after the sync by which its finding is dated.
    if (event.type === "save" && (!this.isPast || event.refused)) return this.save(event);
    if (this.isPast) return;
    const { job } = this.finding;
    if (event.type === "retry" && this.saves.has(event.save)) {
      const save = this.saves.get(event.save)!;
      this.unsent.push(save);
      this.say(`${event.user} retries #${save.id}`, [save]);
    } else if (event.type === "keep" && event.conflicts.some(this.isNear)) {
      this.say(`${event.user} keeps "${event.side}" where ${this.sides(event.conflicts)}`);
    } else if (event.type === "dismiss" && this.isNear(event.conflict)) {
      this.say(`${event.user} dismisses that ${this.sides([event.conflict])}`);
    } else if (event.type === "move-job" && event.job === job && !event.refusal) {
      this.say(`${job} moves to the other space`);
    } else if (event.type === "permit" && event.job === job) {
      this.say(`the permit of ${job} changes`);
    } else if (event.type === "notice" && (event.job ?? job) === job) {
      if (!event.user || this.unsent.some(({ user }) => user === event.user)) this.say(event.text);
    } else if (event.type === "backup" || event.type === "restore") {
      this.say(event.type);
    }
  }

  private isOfItem = ({ item }: Action) => this.finding.items.includes(item ?? "");

  private isNear = ({ job, topic, kind }: { job?: string; topic?: string; kind?: string }) =>
    job === this.finding.job &&
    (kind === "delete" ||
      !this.finding.topic ||
      [this.finding.topic, "job", undefined].includes(topic));

  private say(text: string, saves: readonly Save[] = []): void {
    this.lines.push({ text, isOfItem: saves.some((save) => save.actions.some(this.isOfItem)) });
  }

  private sides(conflicts: readonly ShownConflict[]): string {
    const all = conflicts
      .filter(this.isNear)
      .map(
        ({ kind, lost, won }) => `${lost} lost to ${won}${kind === "delete" ? "'s delete" : ""}`,
      );
    return [...new Set(all)].join(", and ");
  }

  private save(save: Save): void {
    const { id, user, how, seen, actions, refused } = save;
    const matters = (action: Action) => this.isNear(action) || this.isOfItem(action);
    if (!actions.some(matters) || (this.finding.user ?? user) !== user) return;
    const said = actions
      .filter((action) => matters(action) || action.verb === "close")
      .flatMap(describe);
    if (refused) said.push(`refused as ${refused.code}`);
    else this.unsent.push(save);
    this.saves.set(id, save);
    this.awaited.add(user);
    this.say(`#${id} ${user} (${how}, saw step ${seen}): ${said.join("; ")}`, [save]);
  }

  private sync({ user, step, rejected, conflicts }: Sync): void {
    if (this.isPast && !this.awaited.has(user)) return;
    this.isPast = step >= this.finding.step;
    if (this.isPast) this.awaited.delete(user);

    const sent = this.unsent.filter((save) => save.user === user);
    this.unsent = this.unsent.filter((save) => save.user !== user);
    const news = sent.length > 0 ? [`sends ${sent.map(({ id }) => `#${id}`).join(", ")}`] : [];
    for (const { save, code } of rejected) {
      if (this.saves.has(save!)) news.push(`#${save} is rejected as ${code}`);
    }
    const told = this.sides(conflicts.filter(({ key }) => !this.told.has(user + key)));
    for (const { key } of conflicts) this.told.add(user + key);
    if (told) news.push(`is told that ${told}`);
    if (news.length > 0 || step === this.finding.step)
      this.say(`step ${step}: ${user} ${news.join("; ") || "syncs"}`, sent);
  }
}

function describe({ verb, item, fact, value, order }: Action): string[] {
  if (order)
    return order.length > 0 ? [`puts ${order.map((pair) => pair.join("<")).join(" ")}`] : [];
  if (verb === "add") return item && value !== item ? [`add ${item} to ${value}`] : [];
  if (verb === "remove" || verb === "tick") return [`${verb} ${item}`];
  return [`${verb} ${item ?? fact} = ${value}`];
}
