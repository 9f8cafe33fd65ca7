// The record of one crew: what each person meant, and what each was shown. The workload writes it,
// and the judge reads nothing else.

/** The arrays of a job. Only `parts` has a key. */
export const LISTS = ["parts", "checks", "steps"] as const;
export type List = (typeof LISTS)[number];

/** A field of a job as people think of it, whatever a version calls it. `job` is the job's existence. */
export type Topic = List | "status" | "address" | "contact" | "notes" | "hours" | "tags" | "job";

/** How often the workload tries each kind of action. */
export const VERBS = {
  status: 6,
  close: 3,
  address: 9,
  contact: 2,
  note: 10,
  hours: 6,
  tag: 4,
  untag: 2,
  tick: 14,
  remark: 9,
  reword: 6,
  photo: 5,
  add: 9,
  remove: 5,
  reorder: 4,
  "move-item": 2,
  delete: 0.3,
};
export type Verb = keyof typeof VERBS;

/**
 * Each addition to a job's hours is a different power of this number, so the total shows which of them
 * counted, and whether one counted twice or was subtracted.
 */
export const HOURS_BASE = 4;
export const HOURS_DIGITS = 24;

/** The value of a fact that is only true or not, such as that a job has a tag. */
export const YES = "yes";

/** The user who creates the jobs. She has no device, so she cannot be told of a conflict. */
export const DISPATCHER = "dispatcher";

/** The names of facts. A fact is the smallest thing that somebody can mean to change. */
export const fact = {
  /** Its value is a marker. */
  field: (job: string, field: string) => `${job}.${field}`,
  /** A word of the notes, a tag or a digit of the hours. */
  member: (job: string, topic: Topic, member: string | number) => `${job}.${topic}.${member}`,
  exists: (job: string) => `${job}.exists`,
  /** Its value is the job that has the item. */
  holder: (item: string) => `${item}.holder`,
  ofItem: (item: string, field: string) => `${item}.${field}`,
  /** Where the action with this marker put an item. */
  place: (marker: string) => `${marker}.place`,
};

/** One thing that a user meant: that a fact should have a value. Null means gone. */
export interface Action {
  /** `keep` stands for what the settling of a conflict changed. */
  verb: Verb | "keep";
  job: string;
  topic: Topic;
  /** An item is named by the marker of the action that added it. */
  item?: string;
  fact: string;
  value: string | null;
  /** For a place: pairs of items of which the first was meant to come before the second. */
  order?: [string, string][];
  /** For a `keep`: the change came with the side that was kept, but was not that side's own work. */
  incidental?: boolean;
}

export interface Save {
  type: "save";
  id: number;
  user: string;
  /** The client, version and style, for traces. */
  how: string;
  /** The step of the sync that gave the user the screen on which she acted. */
  seen: number;
  actions: Action[];
  /** It could not be told from a stale copy of the whole record. */
  whole?: boolean;
  /** It calls its change to the hours an increment, and so does not merely type a total. */
  increments?: boolean;
  /** Its version cannot show photos. */
  blind?: boolean;
  /** The lists that were one value when it was made, since no version had extracted them. */
  plain?: List[];
  /** The items that the product has to guess, because a copy with no key changed their wording. */
  guessed?: string[];
  /** The client keeps no copy of it, so a restore may lose it. */
  unrepeatable?: boolean;
  /** The client refused it at once, so it was never sent. */
  refused?: { code: string; reason: string };
}

export interface ShownItem {
  /** The key, if its list has one. */
  code?: string;
  /** Its fields, as markers or YES. A version that cannot see a field leaves it out. */
  fields: Record<string, string | null>;
}

export interface ShownJob {
  id: string;
  permit: boolean;
  /** The marker in each of status, street, city, postcode and contact. */
  fields: Record<string, string | null>;
  notes: string[];
  tags: string[];
  hours: number;
  lists: Record<List, ShownItem[]>;
}

export interface ShownConflict {
  /** It is unique on one device. */
  key: string;
  kind: "overwrite" | "delete";
  /** These two are missing if the conflict does not say. */
  job?: string;
  topic?: Topic;
  lost?: string;
  won?: string;
  /** Somebody else has kept the winner, so it can only be dismissed. */
  settled?: boolean;
  /** The times of the two sides, which tell it from other conflicts between these users. */
  times: string;
  /** The markers in the value that lost. */
  markers: string[];
}

/** A device has sent all its edits and caught up. Only one device of a crew syncs at a time. */
export interface Sync {
  type: "sync";
  user: string;
  /** Counts the crew's syncs, from 1. */
  step: number;
  /** The rejections that are new. One that is not of a save is of a `keep`. */
  rejected: { save?: number; code: string; reason: string }[];
  jobs: ShownJob[];
  conflicts: ShownConflict[];
  /** The cluster has been restored, and some devices have yet to send their edits again. */
  recovering?: boolean;
}

/** A user who has just synced keeps one side of some conflicts. Her next sync follows at once. */
export interface Keep {
  type: "keep";
  user: string;
  side: "lost" | "won";
  conflicts: ShownConflict[];
  /** The keys of those whose `keep` the client refused at once, with a reason. */
  refused?: string[];
}

/** A user has synced after her status was overwritten, and its conflict was then taken out of her space. */
export interface Absence {
  type: "absence";
  user: string;
  cause: "the winner kept his side" | "the job moved";
  isTold: boolean;
}

export type Event =
  | Absence
  | Save
  | Sync
  | Keep
  | { type: "retry"; user: string; save: number }
  /** A user hides a conflict on her device. That outlasts a restore. */
  | { type: "dismiss"; user: string; conflict: ShownConflict }
  | { type: "move-job"; job: string; refusal?: string }
  /** The dispatcher has granted or withdrawn a permit. */
  | { type: "permit"; job: string }
  /** Something that only appears in traces: those with its job and its user, if it names them. */
  | { type: "notice"; text: string; job?: string; user?: string }
  | { type: "backup" }
  | { type: "restore" };
