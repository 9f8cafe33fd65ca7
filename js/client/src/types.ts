// The types that an app sees. docs/sdk.md explains them.

import type { Code, ConflictSide, Untranslated } from "./lens/index.js";
import type { Storage } from "./storage/storage.js";
import type { SocketClass } from "./sync/connection.js";
import type { TokenSource } from "./sync/credentials.js";

export type Json = null | boolean | number | string | Json[] | { [key: string]: Json };

/** The types of one collection: as it is read, as it is created, and as it is edited. */
export interface CollectionTypes {
  record: { id: string };
  input: object;
  draft: object;
}

export type SchemaTypes<C> = { [Name in keyof C]: CollectionTypes };

/** For code that works with any schema. */
export type Untyped = Record<string, { record: any; input: any; draft: Record<string, any> }>;

/** What `shapeshift gen` writes: one version, and the migrations that lead to it. */
export interface Schema<C = Untyped> {
  readonly version: number;
  readonly versions: readonly unknown[];
  /** Never set. It carries the types. */
  readonly collections?: C;
}

export interface Options<C> {
  schema: Schema<C>;
  storage: Storage;
  /** The http(s) base URL of a node, or of several. Without one the database stays offline. */
  url?: string | readonly string[];
  /** The spaces to follow, each named `group:name`. */
  spaces?: readonly string[];
  token?: TokenSource;
  /** The `sub` of the token. On a shared device, give it if `token` cannot answer offline. */
  user?: string;
  /** If false, the database stays offline until `connect`. */
  connect?: boolean;
  /** Lets the server send the device to a node that holds this space, saving a hop. */
  home?: string;
  /** Bounds the files that the device keeps although the server has them. The default is 256 MiB. */
  fileCacheBytes?: number;
  WebSocket?: SocketClass;
  /** Gets what the app's listeners and queries throw. The default is `console.error`. */
  onError?: (error: unknown) => void;
}

export type Status =
  | "offline"
  | "connecting"
  | "syncing"
  | "synced"
  | "needs-auth"
  | "held"
  | "withdrawn"
  | "upgrade-required"
  | "different-cluster";

/** How far a long transfer has got. The totals are estimates, and may change. */
export interface Transfer {
  /** A record of a snapshot counts as one edit. */
  readonly edits: { readonly done: number; readonly total: number };
  /** As they cross the link, which is compressed. */
  readonly bytes: { readonly done: number; readonly total: number };
}

export interface Details {
  /** Why there is no connection, or why the app is held. */
  readonly reason?: string;
  /** Records of the snapshots that are on their way. The total is an estimate. */
  readonly progress?: { readonly received: number; readonly total: number };
  /** Set while a backlog or a large edit is on its way, through any number of connections. */
  readonly sending?: Transfer;
  /** Set while the device is being sent more than a kilobyte or so that it had missed. */
  readonly receiving?: Transfer;
  /** The followed spaces that the token may not read, with the reasons. */
  readonly denied: Readonly<Record<string, string>>;
  /** The app's version has been rolled back. It syncs until it is retired. */
  readonly withdrawn: boolean;
  /** How often this device has found the cluster restored from a backup, or adopted another. */
  readonly restores: number;
  readonly storage?: StorageProblem;
}

/** Something wrong with the device's storage, for the app to show. */
export interface StorageProblem {
  readonly kind: "full" | "failed" | "damaged";
  readonly message: string;
}

export type RejectionCode = Code;

export type Verdict =
  | { readonly status: "applied" }
  | { readonly status: "rejected"; readonly code: RejectionCode; readonly reason: string };

/** An edit that is safe on the device. */
export interface Edit {
  /** Never rejects. If the database is closed first, look in `pending` at the next launch. */
  readonly verdict: Promise<Verdict>;
}

export interface RecordEdit extends Edit {
  /** Of the record. */
  readonly id: string;
}

/** An op in the words of some version, as the HTTP API has them. */
export interface NamedOp {
  readonly op: "create" | "update" | "delete" | "restore";
  readonly collection: string;
  readonly id: string;
  readonly parent?: string;
  readonly position?: string;
  readonly set?: { readonly [field: string]: Json };
}

export interface EditInfo {
  /** Unique on this device, for good. */
  readonly key: string;
  readonly space: string;
  /** That wrote it, which may not be this app's. */
  readonly version: number;
  /** When it was made, in Unix milliseconds by the device's clock. */
  readonly time: number;
  /** In the words of the version that wrote it. */
  readonly ops: readonly NamedOp[];
  /** Returns what it sets in this app's words, leaving out what this version cannot see. */
  translate(): NamedOp[];
}

export interface PendingEdit extends EditInfo, Edit {
  /** The catalog, as far as the device has it, lacks the version that wrote this edit. */
  readonly unpublished: boolean;
  /** Moves an unpublished edit to `db.setAside`, where it holds up no other. */
  setAside(): Promise<void>;
}

/** An edit that is kept on the device, but is neither shown nor sent. */
export interface SetAsideEdit extends EditInfo {
  readonly reason: SetAsideReason;
  dismiss(): Promise<void>;
  /** Makes it pending again. */
  resend(): Promise<Edit>;
}

/** Its version was not published, or the cluster was restored from a backup that lacks it. */
export type SetAsideReason = "unpublished" | "restored";

export interface RejectedEdit extends EditInfo {
  readonly code: RejectionCode;
  readonly reason: string;
  dismiss(): Promise<void>;
  /** Queues it again, as it was written, behind all other edits. */
  retry(): Promise<Edit>;
}

/** Two edits collided, because one author had not seen the other's, and this device made one of them. */
export interface Conflict {
  readonly key: string;
  readonly space: string;
  /** Whether one write overwrote another, or `won` deleted a record that `lost` had worked on. */
  readonly kind: "overwrite" | "delete";
  readonly collection: string;
  readonly id: string;
  /** The id of the stored record, if the collection is made from others. For an item, it is that of the record which holds it. */
  readonly record?: string;
  /** The fields of this version that both writes set, or that `lost` set in the deleted record. */
  readonly fields: readonly string[];
  /** What became of this device's edit. */
  readonly outcome: "won" | "lost";
  readonly lost: ConflictSide;
  readonly won: ConflictSide;
  /** For a delete: what `lost` wrote, in the words of its own version. */
  readonly work?: readonly NamedOp[];
  /** For a delete: it came first, so `lost` was rejected. */
  readonly rejected?: boolean;
  /**
   * Makes one side stand, and dismisses the conflict. To keep what lost to a delete restores the
   * record, and makes again every edit that the delete caused to be rejected.
   */
  keep(side: "lost" | "won"): Promise<Edit>;
  dismiss(): Promise<void>;
}

type Scalar = string | number | boolean | null | undefined;

/** Records are frozen. */
export type Frozen<T> = T extends Scalar ? T : { readonly [K in keyof T]: Frozen<T[K]> };

/** Some of the fields of a record. Objects are merged; arrays and lists are given whole. */
export type Patch<T> = T extends Scalar | readonly unknown[] ? T : { [K in keyof T]?: Patch<T[K]> };

/** The dotted paths of a record's fields. They stop at arrays, lists and JSON. */
export type Path<R> = {
  [K in keyof R & string]: string extends keyof R
    ? string
    : Json extends R[K]
      ? K
      : R[K] extends Scalar | readonly unknown[]
        ? K
        : `${K}.${Path<R[K]>}`;
}[keyof R & string];

type At<R, P> = P extends keyof R
  ? R[P]
  : P extends `${infer K extends keyof R & string}.${infer Rest}`
    ? At<R[K], Rest>
    : never;

/** All that are given must hold. A null is neither above nor below anything. */
export interface Comparison<V> {
  eq?: V;
  ne?: V;
  in?: readonly V[];
  gt?: NonNullable<V>;
  gte?: NonNullable<V>;
  lt?: NonNullable<V>;
  lte?: NonNullable<V>;
}

export type Order<R> = Path<R> | `-${Path<R>}` | { [P in Path<R>]?: "asc" | "desc" };

export interface Query<R> {
  /** A function must depend on nothing but its record. */
  where?: { [P in Path<R>]?: At<R, P> | Comparison<At<R, P>> } | ((record: Frozen<R>) => boolean);
  /** Nulls come first, and ties go by id. */
  orderBy?: Order<R> | readonly Order<R>[];
  limit?: number;
  /** How many records to skip. */
  offset?: number;
  /** Only the records that come after this one in the order. It need not exist any more. */
  after?: Frozen<R>;
  /** Only the children of this record, in a collection that has a parent. */
  parent?: string;
  /** Only the records that are deleted, or whose parent is, as they would be if they were restored. */
  deleted?: boolean;
}

export type Change<T extends CollectionTypes> = ((draft: T["draft"]) => void) | Patch<T["draft"]>;

/** All or some of a record's fields. They may be parts of the frozen record that was shown. */
export type FormValues<T extends CollectionTypes> = Frozen<Patch<T["draft"]>> & { id?: string };

export interface Reads<T extends CollectionTypes> {
  get(id: string): Frozen<T["record"]> | undefined;
  list(query?: Query<T["record"]>): readonly Frozen<T["record"]>[];
  /** Returns how many records `list` would, without making them. */
  count(query?: Query<T["record"]>): number;
  /** Returns the fields that show null because a lens failed, with the values as written. */
  untranslated(id: string): readonly Untranslated[];
}

/** Each write shows at once, and resolves when it is safe on the device. */
export interface Collection<T extends CollectionTypes = Untyped[string]> extends Reads<T> {
  /** Calls the listener now and after each change to the result. Returns a way to stop. */
  watch(
    query: Query<T["record"]>,
    listener: (records: readonly Frozen<T["record"]>[]) => void,
  ): () => void;
  watchCount(query: Query<T["record"]>, listener: (count: number) => void): () => void;
  watchOne(id: string, listener: (record: Frozen<T["record"]> | undefined) => void): () => void;
  create(fields: T["input"]): Promise<RecordEdit>;
  update(id: string, change: Change<T>): Promise<RecordEdit>;
  /** Saves a form: writes only the values that differ from the record that the form showed. */
  update(shown: Frozen<T["record"]>, values: FormValues<T>): Promise<RecordEdit>;
  delete(id: string): Promise<RecordEdit>;
  restore(id: string): Promise<RecordEdit>;
  /** Moves a record to another space, with its children. It waits for a connection, and is not queued as an edit is. */
  move(id: string, to: string): Promise<void>;
}

/** A collection within `transact`, where each write is part of one edit. */
export interface CollectionWriter<T extends CollectionTypes = Untyped[string]> extends Reads<T> {
  /** Returns the id. */
  create(fields: T["input"]): string;
  update(id: string, change: Change<T>): void;
  update(shown: Frozen<T["record"]>, values: FormValues<T>): void;
  delete(id: string): void;
  restore(id: string): void;
}

export type Space<C extends SchemaTypes<C>> = { readonly [N in keyof C]: Collection<C[N]> };

export type SpaceWriter<C extends SchemaTypes<C>> = {
  readonly [N in keyof C]: CollectionWriter<C[N]>;
};
