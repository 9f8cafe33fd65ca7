// Adds up the judgements of many crews, and says whether the product passed.

import type { Event } from "./history.ts";
import {
  ERRORS,
  GUESSES,
  noActivity,
  NUISANCES,
  NUISANCES_ALLOWED_PER_10_000,
  REMOVALS,
} from "./judge/findings.ts";
import type { Activity, Kind } from "./judge/findings.ts";
import { judge } from "./judge/judge.ts";
import { trace } from "./judge/trace.ts";

export interface Result {
  activity: Activity;
  findings: { kind: Kind; trace: string }[];
}

/** Judges the history of each crew of a season. */
export function judgeSeason(histories: Record<string, Event[]>, season: string): Result {
  const results = Object.entries(histories).map(([crew, history]) => {
    const { activity, findings } = judge(history);
    const where = `season ${season}, crew ${crew}`;
    return {
      activity,
      findings: findings.map((f) => ({ kind: f.kind, trace: trace(f, history, where) })),
    };
  });
  return combine(results);
}

export function combine(results: readonly Result[]): Result {
  const activity = noActivity();
  for (const result of results) {
    for (const name of Object.keys(activity) as (keyof Activity)[])
      activity[name] += result.activity[name];
  }
  return { activity, findings: results.flatMap((result) => result.findings) };
}

const count = ({ findings }: Result, kind: string) =>
  findings.filter((f) => f.kind === kind).length;
const rate = (result: Result, kind: string) =>
  (count(result, kind) * 10_000) / result.activity.saves;

/** Returns the kinds of which there are too many. */
export function failures(result: Result): string[] {
  return [
    ...Object.keys(ERRORS).filter((kind) => count(result, kind) > 0),
    ...Object.keys(NUISANCES).filter((kind) => rate(result, kind) >= NUISANCES_ALLOWED_PER_10_000),
  ];
}

export function summary(result: Result): string {
  const { saves, syncs, rejections, retries, conflicts, recovered } = result.activity;
  const failed = failures(result);
  const row = (label: string, found: string, rate: string, note = "") =>
    `${label.padEnd(52)}${found.padStart(7)}${rate.padStart(18)}${note}`;
  const rows = (kinds: Record<string, string>) =>
    Object.entries(kinds).map(([kind, label]) =>
      row(
        label,
        `${count(result, kind)}`,
        rate(result, kind).toFixed(1),
        failed.includes(kind) ? "  too many" : "",
      ),
    );
  return [
    `${saves} saves, ${syncs} syncs, ${rejections} rejections, ${retries} retries, ${conflicts} conflicts, and ${recovered} lost changes brought back`,
    "",
    row("", "found", "per 10,000 saves"),
    ...rows({ ...ERRORS, ...NUISANCES }),
    "",
    "Apart, for copies of items that have no key:",
    ...rows(GUESSES),
    "",
    "Apart, for removals of items with hidden values:",
    ...rows(REMOVALS),
  ].join("\n");
}
