// The types of sums and joins. docs/reference/sdk.md explains them.

import type { At, Frozen, Path, Query } from "../view/types.js";

/** The paths of a record whose values are of some type, or null. */
type PathTo<R, V> = string extends keyof R
  ? string
  : { [P in Path<R>]: NonNullable<At<R, P>> extends V ? P : never }[Path<R>];

export type GroupPath<R> = PathTo<R, string | number | boolean>;
/** A decimal is text. */
export type SumPath<R> = PathTo<R, number | string>;

export interface Aggregation<
  R,
  By extends string = GroupPath<R>,
  Summed extends string = SumPath<R>,
> extends Pick<Query<R>, "where" | "parent" | "deleted"> {
  /** Without it, all the records are one group. */
  by?: By | readonly By[];
  sum?: Summed | readonly Summed[];
}

type ValueAt<R, P> = string extends keyof R ? any : At<R, P>;

/** The records that have the same values of the fields in `by`. */
export interface Group<R, By extends string = never, Summed extends string = never> {
  readonly by: { readonly [P in By]: ValueAt<R, P> };
  readonly count: number;
  /** A null adds nothing. */
  readonly sum: { readonly [P in Summed]: NonNullable<ValueAt<R, P>> };
}

/** By a name of the app's choice, a collection, and the field that holds the id of one of its records. */
export type References<R> = {
  readonly [name: string]: readonly [{ get(id: string): unknown }, PathTo<R, string>];
};

export interface JoinQuery<R, With extends References<R> = References<R>> extends Query<R> {
  with: With;
}

/** A record, and those to which it refers. One that is missing or deleted is undefined. */
export type Joined<R, With extends References<R>> = { readonly record: Frozen<R> } & {
  readonly [Name in keyof With]: ReturnType<With[Name][0]["get"]>;
};
