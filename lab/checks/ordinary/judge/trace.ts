// Tells the story of a finding: the actions on its item or field, in the order in which things happened.

import type { Action, Event, Save, ShownConflict, Sync } from "../history.ts";
import { ERRORS, GUESSES, NUISANCES, type Finding } from "./findings.ts";

const LONGEST = 24;
const NAMES = { ...ERRORS, ...NUISANCES, ...GUESSES };

export function trace(finding: Finding, history: readonly Event[], where: string): string {
  const { kind, job, topic, step, expected, read } = finding;
  const lines = story(finding, history);
  const shown = lines.length > LONGEST ? ["...", ...lines.slice(-LONGEST)] : lines;
  return [
    `${NAMES[kind]}: ${where}, ${job}${topic ? `.${topic}` : ""}`,
    ...shown.map((line) => `  ${line}`),
    `  expected: ${expected}`,
    `  read at step ${step}: ${read}`,
  ].join("\n");
}

function story(
  { job, topic, items, user: author, step }: Finding,
  history: readonly Event[],
): string[] {
  const isNear = (x: { job?: string; topic?: string; kind?: string }) =>
    x.job === job &&
    (!topic || !x.topic || x.topic === topic || x.topic === "job" || x.kind === "delete");
  const matters = (action: Action) => isNear(action) || items.includes(action.item ?? "");
  const lines: string[] = [];
  const unsent = new Map<string, number[]>();
  const told = new Set<string>();
  const saves = new Set<number>();
  const queue = (user: string, save: number) =>
    unsent.set(user, [...(unsent.get(user) ?? []), save]);
  /** Those who have a save in the story, and have not synced since the finding's step. */
  const waited = new Set<string>();

  function sync({ user, step: now, rejected, conflicts }: Sync): void {
    const sent = unsent.get(user)?.splice(0) ?? [];
    const news = sent.length > 0 ? [`sends #${sent.join(", #")}`] : [];
    for (const { save, code } of rejected)
      if (saves.has(save!)) news.push(`#${save} is rejected as ${code}`);
    for (const conflict of conflicts.filter(isNear)) {
      if (!told.has(user + conflict.key)) news.push(`is told that ${sides(conflict)}`);
      told.add(user + conflict.key);
    }
    const isLate = now > step && !waited.has(user);
    if (now >= step) waited.delete(user);
    if (!isLate && (news.length > 0 || now === step))
      lines.push(`step ${now}: ${user} ${news.join("; ") || "syncs"}`);
  }

  let isPast = false;
  for (const event of history) {
    if (event.type === "sync") {
      sync(event);
      isPast = event.step >= step;
    } else if (event.type === "save" && event.actions.some(matters)) {
      if ((isPast && !event.refused) || (author && event.user !== author)) continue;
      lines.push(describeSave(event, matters));
      saves.add(event.id);
      waited.add(event.user);
      if (!event.refused) queue(event.user, event.id);
    } else if (isPast) {
      continue;
    } else if (event.type === "retry" && saves.has(event.save)) {
      lines.push(`${event.user} retries #${event.save}`);
      queue(event.user, event.save);
    } else if (event.type === "keep" && event.conflicts.some(isNear)) {
      lines.push(
        `${event.user} keeps "${event.side}" where ${event.conflicts.filter(isNear).map(sides).join(", and ")}`,
      );
    } else if (event.type === "move-job" && event.job === job) {
      lines.push(`${job} moves to the other space`);
    } else if (event.type === "notice") {
      const isOfStory =
        (event.job ?? job) === job && (!event.user || unsent.get(event.user)?.length);
      if (isOfStory) lines.push(event.text);
    } else if (event.type === "backup" || event.type === "restore") {
      lines.push(event.type);
    }
  }
  return lines;
}

const sides = ({ kind, lost, won }: ShownConflict) =>
  `${lost} lost to ${won}${kind === "delete" ? "'s delete" : ""}`;

function describeSave(
  { id, user, how, seen, actions, refused }: Save,
  matters: (action: Action) => boolean,
): string {
  const said = actions
    .filter((action) => matters(action) || action.verb === "close")
    .flatMap(describeAction);
  return `#${id} ${user} (${how}, saw step ${seen}): ${said.join("; ")}${refused ? `; refused as ${refused.code}` : ""}`;
}

function describeAction({ verb, item, fact, value, order }: Action): string[] {
  if (order)
    return order.length > 0 ? [`puts ${order.map((pair) => pair.join("<")).join(" ")}`] : [];
  if (verb === "add" && !item) return [];
  if (verb === "add") return value === item ? [] : [`add ${item} to ${value}`];
  if (verb === "remove" || verb === "tick") return [`${verb} ${item}`];
  return [`${verb} ${item ?? fact} = ${value}`];
}
