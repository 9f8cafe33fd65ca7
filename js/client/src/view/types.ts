// The types of what an app reads. docs/reference/sdk.md explains them.

import type { Fields, Untranslated, Write } from "../lens/index.js";

export type Json = null | boolean | number | string | Json[] | { [key: string]: Json };

/** The types of one collection: as it is read, as it is created, and as it is edited. */
export interface CollectionTypes {
  record: { id: string };
  input: object;
  draft: object;
}

/** For code that works with any schema. */
export type Untyped = Record<string, { record: any; input: any; draft: Record<string, any> }>;

/** An op in the words of some version, as the HTTP API has them. */
export interface NamedOp {
  readonly op: "create" | "update" | "delete" | "restore";
  readonly collection: string;
  readonly id: string;
  readonly parent?: string;
  readonly position?: string;
  /** The space to which a queued move takes the record. */
  readonly to?: string;
  readonly set?: { readonly [field: string]: Json };
}

export type Scalar = string | number | boolean | null | undefined;

/** Records are frozen. */
export type Frozen<T> = T extends Scalar ? T : { readonly [K in keyof T]: Frozen<T[K]> };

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

export type At<R, P> = P extends keyof R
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
  /** A part of a text, whatever its case and accents, or exactly one of an array's items. */
  contains?: V extends string ? string : V extends readonly (infer Item)[] ? Item : never;
}

type Conditions<R> = { [P in Path<R>]?: At<R, P> | Comparison<At<R, P>> };

/** All that are given must hold, and at least one of those under `or`. */
export type Where<R> =
  "or" extends Path<R> ? Conditions<R> : Conditions<R> & { or?: readonly Where<R>[] };

export type Order<R> = Path<R> | `-${Path<R>}` | { [P in Path<R>]?: "asc" | "desc" };

export interface Query<R> {
  /** A function must depend on nothing but its record. */
  where?: Where<R> | ((record: Frozen<R>) => boolean);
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

export interface Reads<T extends CollectionTypes> {
  get(id: string): Frozen<T["record"]> | undefined;
  list(query?: Query<T["record"]>): readonly Frozen<T["record"]>[];
  /** Returns how many records `list` would, without making them. */
  count(query?: Query<T["record"]>): number;
  /** Returns the fields that show null because a lens failed, with the values as written. */
  untranslated(id: string): readonly Untranslated[];
}

/** One write of a conflict. `set` is what the contested fields would read if it were kept now. */
export interface ConflictSide extends Write {
  set: Fields;
  /** It has values which are not given, as when the device had to guess at an item. `value` and `set` are then empty. */
  omitted?: boolean;
}
