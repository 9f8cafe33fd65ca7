// Writes short histories for the tests of the judge.

import assert from "node:assert/strict";
import { DISPATCHER, fact, YES } from "./history.ts";
import type { Action, Event, Save, ShownConflict, ShownItem, ShownJob, Sync } from "./history.ts";
import { judge } from "./judge/judge.ts";

export const job = "job1";
export const status = (value: string, verb: "status" | "close" = "status"): Action => ({
  verb,
  job,
  topic: "status",
  fact: fact.field(job, "status"),
  value,
});
export const note = (word: string): Action => ({
  verb: "note",
  job,
  topic: "notes",
  fact: fact.member(job, "notes", word),
  value: YES,
});
export const hours = (digit: number): Action => ({
  verb: "hours",
  job,
  topic: "hours",
  fact: fact.member(job, "hours", digit),
  value: YES,
});
export const onItem = (
  verb: Action["verb"],
  item: string,
  field: string,
  value: string | null,
): Action => ({ verb, job, topic: "checks", item, fact: fact.ofItem(item, field), value });
export const add = (item: string) => [
  onItem("add", item, "holder", job),
  onItem("add", item, "text", item),
];
export const tick = (item: string) => onItem("tick", item, "done", YES);
export const remove = (item: string) => onItem("remove", item, "holder", null);
export const deleteJob: Action = {
  verb: "delete",
  job,
  topic: "job",
  fact: fact.exists(job),
  value: null,
};

export const item = (text: string, fields = {}): ShownItem => ({
  fields: { text, done: null, remark: null, ...fields },
});
export const ticked = (text: string) => item(text, { done: YES });

export const conflict = (
  lost: string,
  won: string,
  topic: ShownConflict["topic"],
  more = {},
): ShownConflict => {
  return {
    key: `${lost} ${won}`,
    kind: "overwrite",
    job,
    topic,
    lost,
    won,
    times: "",
    markers: [],
    ...more,
  };
};

export type Changes = Partial<Pick<ShownJob, "notes" | "hours" | "permit">> & {
  status?: string;
  checks?: ShownItem[];
  deleted?: boolean;
};

/** Starts with one job, whose status is k1 and whose checklist has k2 and k3. Ana, Bo and Cy have all seen it. */
export class Story {
  history: Event[] = [];
  private server: Changes = {};
  private seen = new Map<string, number>();
  private steps = 0;
  private saves = 0;

  constructor() {
    this.save(DISPATCHER, [
      { ...deleteJob, verb: "add", value: YES },
      status("k1"),
      ...add("k2"),
      ...add("k3"),
    ]);
    for (const user of ["ana", "bo", "cy"]) this.sync(user);
  }

  save(user: string, actions: Action[], more: Partial<Save> = {}) {
    this.history.push({
      type: "save",
      id: this.saves++,
      user,
      how: "test",
      seen: this.seen.get(user) ?? 0,
      actions,
      ...more,
    });
    return this;
  }

  /** The job changes as `changes` says, and the user is shown it. */
  sync(user: string, changes: Changes = {}, more: Partial<Sync> = {}) {
    const {
      status = "k1",
      checks = [item("k2"), item("k3")],
      deleted,
      ...rest
    } = Object.assign(this.server, changes);
    const shown = {
      id: job,
      permit: false,
      notes: [],
      tags: [],
      hours: 0,
      ...rest,
      fields: { status },
      lists: { parts: [], steps: [], checks },
    };
    this.seen.set(user, ++this.steps);
    this.history.push({
      type: "sync",
      user,
      step: this.steps,
      rejected: [],
      conflicts: [],
      jobs: deleted ? [] : [shown],
      ...more,
    });
    return this;
  }

  add(event: Event) {
    this.history.push(event);
    return this;
  }

  finds(...kinds: string[]) {
    assert.deepEqual(
      judge(this.history).findings.map((finding) => finding.kind),
      kinds,
    );
  }
}

export const told = (...conflicts: ShownConflict[]) => ({ conflicts });
