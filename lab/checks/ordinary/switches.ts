// The parts of a run that `--without` can leave out.

import { LISTS, VERBS, type Verb } from "./history.ts";

export const CLIENTS = ["sdk", "go", "kotlin", "http"] as const;
export const STYLES = ["draft", "spread", "copy", "form", "json-form"] as const;

export const SWITCHES = {
  clients: CLIENTS,
  actions: Object.keys(VERBS) as Verb[],
  lists: LISTS,
  styles: STYLES,
  habits: ["offline", "stale-forms", "retries", "keeps", "upgrades", "job-moves", "polling"],
  events: ["migrations", "amendments", "rollbacks", "restores", "node-faults", "bad-links"],
} as const;

export type Switch = (typeof SWITCHES)[keyof typeof SWITCHES][number];

/** Says whether a part of the run is on. */
export type IsOn = (part: Switch) => boolean;

export function switches(without: readonly string[]): IsOn {
  const known: readonly string[] = Object.values(SWITCHES).flat();
  const unknown = without.filter((name) => !known.includes(name));
  if (unknown.length > 0) {
    throw new Error(`cannot leave out ${unknown.join(", ")}. The parts are: ${known.join(", ")}`);
  }
  const isOn = (part: Switch) => !without.includes(part);
  for (const group of ["clients", "styles"] as const) {
    if (!SWITCHES[group].some(isOn)) throw new Error(`a run needs one of the ${group}`);
  }
  if (!(["status", "address", "contact", "note", "tag"] as const).some(isOn)) {
    throw new Error(
      "a run needs one of status, address, contact, note and tag, which never run out",
    );
  }
  return isOn;
}
