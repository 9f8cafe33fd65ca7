// What each user may read and should hold, worked out in plain code from what an admin reads. It shares nothing with the server's scopes.

import { isDeepStrictEqual } from "node:util";
import type { Records, Row } from "../../harness/devices/device.ts";
import type { Names, Policy } from "./schemas.ts";
import type { Sighting } from "./tap.ts";

/** The claims of a token. */
export interface Claims {
  sub: string;
  role: "technician" | "contractor" | "supervisor";
  crews: string[];
  areas: string[];
  company?: string;
  /** It may read and write the whole space. */
  isWhole?: boolean;
}

/** The record to which a value was written. That of a photo is its job. */
export interface Owner {
  kind: "jobs" | "notes" | "assets" | "secrets";
  id: string;
  isPrice?: boolean;
}

/** Records by kind and id, deleted or not, as the rules' version shows them. */
export type State = ReadonlyMap<string, Row>;

export const LONG_AGO = "2001-01-01T00:00:00Z";

const keyOf = (kind: string, id: string) => `${kind} ${id}`;
const kindOf = (collection: string, { notes }: Names) =>
  collection === notes ? "notes" : collection;

export function stateOf(lists: Records[], names: Names): State {
  const entries = lists.flatMap((records) => Object.entries(records));
  return new Map(
    entries.flatMap(([name, rows]) => rows.map((row) => [keyOf(kindOf(name, names), row.id), row])),
  );
}

export class Judge {
  constructor(private readonly policy: Policy) {}

  /** Returns the job of a record, which may be itself. */
  jobOf(state: State, { kind, id }: Owner): Row | undefined {
    const row = state.get(keyOf(kind, id));
    return kind === "jobs"
      ? row
      : kind === "notes"
        ? state.get(keyOf("jobs", row?.job))
        : undefined;
  }

  get labelFields(): string[] {
    const { byCrew, byContractor, version } = this.policy;
    const { assignee, crew } = version.names;
    return [assignee, ...(byCrew ? [crew] : []), ...(byContractor ? ["contractor"] : [])];
  }

  labelsOf(job: Row | undefined): string[] {
    const { byCrew, byContractor, version } = this.policy;
    const { assignee, crew } = version.names;
    const labels = [job?.[assignee] ?? []].flat().map((name) => `user ${name}`);
    if (byCrew && job?.[crew]) labels.push(`crew ${job[crew].toLowerCase()}`);
    if (byContractor && job?.contractor) labels.push(`company ${job.contractor}`);
    return labels;
  }

  mayRead(state: State, owner: Owner, { sub, crews, company, areas }: Claims): boolean {
    if (owner.kind === "assets") return areas.includes(state.get(keyOf("assets", owner.id))?.area);
    const own = [`user ${sub}`, `company ${company}`, ...crews.map((crew) => `crew ${crew}`)];
    return this.labelsOf(this.jobOf(state, owner)).some((label) => own.includes(label));
  }

  /** P19: returns what a device should show, given all that its version shows. */
  expected(state: State, whole: Records, names: Names, claims: Claims): Records {
    if (claims.isWhole) return whole;
    const holds = (collection: string, row: Row) => {
      const kind = kindOf(collection, names);
      const owner = (
        kind === "photos" ? { kind: "jobs", id: row.job } : { kind, id: row.id }
      ) as Owner;
      const closed = this.jobOf(state, owner)?.closed_at;
      const isOld = this.policy.dropsClosed && closed && Date.parse(closed) <= Date.parse(LONG_AGO);
      return this.mayRead(state, owner, claims) && !isOld;
    };
    const hidden = claims.role === "supervisor" ? [] : [names.price, ...names.derived];
    const blank = Object.fromEntries(hidden.map((name) => [name, null]));
    const part = Object.entries(whole).map(([collection, rows]) => [
      collection,
      rows
        .filter((row) => holds(collection, row))
        .map((row) => (collection === "jobs" ? { ...row, ...blank } : row)),
    ]);
    return Object.fromEntries(part);
  }
}

/** Returns the first way in which a screen is not as expected, if it has any. */
export function difference(shown: Records, expected: Records): string | undefined {
  for (const [collection, rows] of Object.entries(expected)) {
    for (const id of new Set([...rows, ...shown[collection]].map((row) => row.id))) {
      const [got, want] = [shown[collection], rows].map((all) => all.find((row) => row.id === id));
      if (!isDeepStrictEqual(got && JSON.parse(JSON.stringify(got)), want))
        return `${collection} ${id} is ${JSON.stringify(got)}, and should be ${JSON.stringify(want)}`;
    }
  }
}

/** A line of a space's change feed. */
export interface Line {
  position: number;
  subject?: string;
  ops: { op: string; collection: string; id: string; set?: Row }[];
  stale?: { collection: string; id?: string }[];
  movedTo?: string;
  movedFrom?: string;
}

/** The states through which a space has gone since some position. */
export class Timeline {
  readonly steps: { position: number; state: State; line?: Line }[];
  /** The feed says nothing of what is written to a record while it is deleted, so these have no sure labels. */
  readonly unsure = new Set<string>();

  constructor(first: State, position: number, deleted: State, lines: Line[], names: Names) {
    this.steps = [{ position, state: first }];
    for (const key of deleted.keys()) this.unsure.add(key);
    for (const line of lines) {
      const state = new Map(this.steps.at(-1)!.state);
      for (const { op, collection, id, set } of line.ops) {
        const key = keyOf(kindOf(collection, names), id);
        if (line.movedTo) state.delete(key);
        else if (op === "delete") this.unsure.add(key);
        else if (op === "create" || state.has(key))
          state.set(key, { ...state.get(key), ...set, id });
      }
      this.steps.push({ position: line.position, state, line });
    }
  }

  at(position: number): State {
    return (this.steps.findLast((step) => step.position <= position) ?? this.steps[0]).state;
  }

  isUnsure(state: State, { kind, id }: Owner): boolean {
    const row = state.get(keyOf(kind, id));
    return (
      this.unsure.has(keyOf(kind, id)) ||
      (kind === "notes" && this.unsure.has(keyOf("jobs", row?.job)))
    );
  }
}

/** P20: returns what is wrong with some bytes that were sent for a part of a space. */
export function leakIn(
  { frame, position, values }: Sighting,
  claims: Claims,
  owners: ReadonlyMap<string, Owner>,
  mayRead: (owner: Owner, position: number) => boolean,
): string | undefined {
  if (frame === "an edit as it was written" || frame === "echo")
    return `${claims.sub} was sent ${frame}`;
  for (const value of values) {
    const owner = owners.get(value);
    const what = `${claims.sub} was sent ${value} of ${owner?.kind} ${owner?.id} in a ${frame} at ${position}`;
    if (owner?.isPrice && claims.role !== "supervisor") return `${what}, which is a price`;
    if (!owner || position === undefined || !mayRead(owner, position)) return what;
  }
}
