// What a check can do with a device, whichever client it runs. A device is offline except during `sync`.

import { isDeepStrictEqual } from "node:util";

export type Client = "sdk" | "go" | "kotlin" | "http";

export interface Row {
  id: string;
  [field: string]: any;
}

/** The records of one space, by collection. */
export type Records = Record<string, readonly Row[]>;

/** In an update or a delete, `shown` is the record as `read` gave it, perhaps several syncs ago. */
export type Op =
  | { op: "create"; collection: string; values: Row }
  | { op: "update"; collection: string; shown: Row; change: (draft: Row) => void }
  | { op: "delete"; collection: string; shown: Row };

/**
 * How an app's code hands over an update:
 *
 * - `draft` changes a draft in place. Only the TypeScript SDK has drafts.
 * - `spread` gives the changed fields, in which untouched items are the very objects that were shown.
 * - `copy` gives a JSON copy of the whole record, by id.
 * - `form` gives the record that was shown, and all its values with the changes spread over them.
 * - `json-form` is a form whose record and values have both been through JSON.
 */
export type Style = "draft" | "spread" | "copy" | "form" | "json-form";

export interface Edit {
  key: string;
  /** Its ops as text, by which it can be recognised if a restore has changed its key. */
  ops: string;
}

export interface Rejection extends Edit {
  code: string;
  reason: string;
  reapplied?: boolean;
}

export interface Side {
  subject?: string;
  time?: number | string;
  field?: string;
  value?: unknown;
}

export interface Conflict {
  key: string;
  kind: "overwrite" | "delete";
  collection: string;
  id: string;
  record?: string;
  fields: readonly string[];
  lost: Side;
  won: Side;
  /** Somebody else has kept the winner. */
  settled?: boolean;
}

/** A conflict as the Go client and the HTTP API give it. */
export type JsonConflict = Omit<Conflict, "key"> & Record<"lost" | "won", { deviceTime?: string }>;

export interface DeviceOptions {
  user: string;
  token: string;
  urls: readonly string[];
  spaces: readonly string[];
  app: App;
  /** The SDK must then sync through plain requests. Other clients ignore it. */
  blocksWebSockets?: boolean;
  /** The file of its store. Without one, the SDK and the Go client keep theirs in memory. */
  file?: string;
}

/** One version of an app. */
export interface App {
  version: number;
  collections: readonly string[];
  /** What `shapeshift gen` wrote. */
  schema: unknown;
  /** The folder of migrations from which it was built. */
  migrations: string;
  /** The fields that have `merge: sum`. */
  sums: readonly string[];
}

export interface Device {
  readonly client: Client;
  /** Returns the records of each space. */
  read(): Promise<Record<string, Records>>;
  /** Makes one edit. Returns undefined if nothing was queued, and throws a `Refusal` if the client refuses. */
  save(space: string, ops: readonly Op[], style: Style): Promise<Edit | undefined>;
  /** Connects, sends everything, including what a restore has set aside, catches up and disconnects. */
  sync(): Promise<void>;
  rejected(): Promise<Rejection[]>;
  retry(key: string): Promise<Edit | undefined>;
  dismiss(key: string): Promise<void>;
  conflicts(): Promise<Conflict[]>;
  dismissConflict(key: string): Promise<void>;
  /** Only the TypeScript SDK and Kotlin have it. It may throw a `Refusal`. */
  keep?(key: string, side: "lost" | "won"): Promise<void>;
  /** Relaunches as another version of the app, on the same storage. */
  install(app: App): Promise<void>;
  close(): Promise<void>;
}

/** The client has refused a call, with one of its documented codes. */
export class Refusal extends Error {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

export const jsonCopy = <T>(value: T): T => JSON.parse(JSON.stringify(value));

type Update = Extract<Op, { op: "update" }>;

/** Returns a JSON copy of the record that was shown, with the change made. */
export function changedCopy({ shown, change }: Update): Row {
  const copy = jsonCopy(shown);
  change(copy);
  return copy;
}

/** Returns the fields that an update changes. Their untouched items are those that were shown. */
export function changedFields(update: Update): Record<string, unknown> {
  const fields: Record<string, unknown> = {};
  for (const [name, value] of Object.entries(changedCopy(update))) {
    const before = update.shown[name];
    if (isDeepStrictEqual(value, before)) continue;
    const share = (item: unknown) =>
      before.find((x: unknown) => isDeepStrictEqual(x, item)) ?? item;
    fields[name] = Array.isArray(value) && before ? value.map(share) : value;
  }
  return fields;
}

/** Returns an op as the Go client and the HTTP API take it. */
export function namedOp(op: Op, style: Style): object {
  const { collection } = op;
  const fields = (row: Row) => ({ ...row, id: undefined });
  if (op.op === "create")
    return { op: op.op, collection, id: op.values.id, set: fields(op.values) };
  const base = style.endsWith("form") ? fields(op.shown) : undefined;
  const named = { op: op.op, collection, id: op.shown.id, base };
  if (op.op === "delete") return named;
  const isWhole = style === "copy" || style === "json-form";
  return { ...named, set: isWhole ? fields(changedCopy(op)) : changedFields(op) };
}

/** Gives a conflict a key, made of what does not change while it is open. */
export function keyedConflict(conflict: JsonConflict): Conflict {
  const { kind, id, record, lost, won } = conflict;
  const sides = [lost, won].map((side) => ({ ...side, set: undefined }));
  return {
    ...conflict,
    key: JSON.stringify([kind, record ?? id, sides]),
    lost: { ...lost, time: lost.deviceTime },
    won: { ...won, time: won.deviceTime },
  };
}
