// React bindings. Each hook renders again only when what it returns has changed.

import type { Collection, CollectionTypes, Database, Frozen, Query } from "@shapeshift-sync/client";
import type { Aggregation, Group, GroupPath, SumPath } from "@shapeshift-sync/client";
import type { Joined, JoinQuery, References } from "@shapeshift-sync/client";
import type { FileStatus, SchemaTypes, Space, Untyped } from "@shapeshift-sync/client";
import { createContext, createElement, useContext, useEffect, useMemo, useState } from "react";
import { useSyncExternalStore } from "react";
import type { ReactElement, ReactNode } from "react";
import { keepingCaret, whileComposing } from "./caret.js";

const Context = createContext<Database<any> | undefined>(undefined);

/** Gives the hooks below it a database. Opening and closing it is up to the app. */
export function ShapeshiftProvider(props: {
  db: Database<any>;
  children?: ReactNode;
}): ReactElement {
  useEffect(() => whileComposing(() => props.db.steady()), [props.db]);
  return createElement(Context.Provider, { value: props.db }, props.children);
}

/** For types, pass the `Collections` that `shapeshift gen` wrote. */
export function useDatabase<C extends SchemaTypes<C> = Untyped>(): Database<C> {
  const db = useContext(Context);
  if (!db) throw new Error("a Shapeshift hook needs a <ShapeshiftProvider> above it");
  return db;
}

/** Returns the collections of a space. It does not follow the space. */
export function useSpace<C extends SchemaTypes<C> = Untyped>(name: string): Space<C> {
  return useDatabase<C>().space(name);
}

/** The query may be written inline. A `where` function should keep its identity between renders. */
export function useQuery<T extends CollectionTypes, With extends References<T["record"]>>(
  collection: Collection<T>,
  query: JoinQuery<T["record"], With>,
): readonly Joined<T["record"], With>[];
export function useQuery<T extends CollectionTypes>(
  collection: Collection<T>,
  query?: Query<T["record"]>,
): readonly Frozen<T["record"]>[];
export function useQuery(collection: Collection, query: Query<any> = {}): readonly unknown[] {
  const result = useForQuery(collection, query, liveResult);
  return useSyncExternalStore(result.subscribe, result.read, result.read);
}

/** The longest result that is compared with the one on screen, in records. */
const MAX_COMPARED = 2048;

function liveResult<T extends CollectionTypes>(
  collection: Collection<T>,
  query: Query<T["record"]>,
) {
  let records = collection.list(query);
  return {
    read: () => records,
    subscribe: (onChange: () => void) =>
      collection.watch(query, (next) => {
        // The first call usually repeats what was rendered, and a new array would render it again.
        // But to compare two long results would make all of their records at once.
        const comparable = next.length === records.length && next.length <= MAX_COMPARED;
        if (comparable && next.every((r, i) => r === records[i])) return;
        records = next;
        keepingCaret(onChange);
      }),
  };
}

/** Returns how many records match. It takes a query as `useQuery` does. */
export function useCount<T extends CollectionTypes>(
  collection: Collection<T>,
  query: Query<T["record"]> = {},
): number {
  const { subscribe, read } = useForQuery(collection, query, liveCount);
  return useSyncExternalStore(subscribe, read, read);
}

function liveCount<T extends CollectionTypes>(
  collection: Collection<T>,
  query: Query<T["record"]>,
) {
  let count = collection.count(query);
  return {
    read: () => count,
    subscribe: (onChange: () => void) =>
      collection.watchCount(query, (next) => {
        count = next;
        onChange();
      }),
  };
}

/** Returns the count and the sums of each group. What to count may be written inline, as for `useQuery`. */
export function useAggregate<
  T extends CollectionTypes,
  By extends GroupPath<T["record"]> = never,
  Summed extends SumPath<T["record"]> = never,
>(
  collection: Collection<T>,
  aggregation: Aggregation<T["record"], By, Summed> = {},
): readonly Group<T["record"], By, Summed>[] {
  const { subscribe, read } = useForQuery(collection, aggregation, () => {
    let groups = collection.aggregate(aggregation);
    let isFirst = true;
    const take = (onChange: () => void) => (next: typeof groups) => {
      // The first call usually repeats what was rendered, and a new array would render it again.
      const isSame = isFirst && JSON.stringify(next) === JSON.stringify(groups);
      isFirst = false;
      if (isSame) return;
      groups = next;
      onChange();
    };
    return {
      read: () => groups,
      subscribe(onChange: () => void) {
        isFirst = true;
        return collection.watchAggregate(aggregation, take(onChange));
      },
    };
  });
  return useSyncExternalStore(subscribe, read, read);
}

/** Tells apart the collections that a query joins, which JSON cannot. */
const collectionNumbers = new WeakMap<object, number>();
let collectionsSeen = 0;

function withNumbers(_: string, value: any): unknown {
  if (typeof value?.watchOne !== "function") return value;
  if (!collectionNumbers.has(value)) collectionNumbers.set(value, ++collectionsSeen);
  return collectionNumbers.get(value);
}

/** Makes something anew only when the collection, or what the query says, has changed. */
function useForQuery<T extends CollectionTypes, Made>(
  collection: Collection<T>,
  query: Query<T["record"]>,
  make: (collection: Collection<T>, query: Query<T["record"]>) => Made,
): Made {
  const filter = typeof query.where === "function" ? query.where : undefined;
  const key = JSON.stringify(query, withNumbers);
  // oxlint-disable-next-line react-hooks/exhaustive-deps -- the filter and the key are the query
  return useMemo(() => make(collection, query), [collection, filter, key]);
}

/** Returns undefined if the record is missing or deleted, or if there is no id. */
export function useRecord<T extends CollectionTypes>(
  collection: Collection<T>,
  id: string | undefined,
): Frozen<T["record"]> | undefined {
  const subscribe = useMemo(
    () => (onChange: () => void) => collection.watchOne(id ?? "", () => keepingCaret(onChange)),
    [collection, id],
  );
  const read = () => collection.get(id ?? "");
  return useSyncExternalStore(subscribe, read, read);
}

/** A file as `useFile` gives it. It is empty while there is no reference. */
export interface ShownFile extends Partial<FileStatus> {
  blob?: Blob;
  /** For an `img` or a link. It lasts until the reference changes or the component goes. */
  url?: string;
  /** Why the file cannot be shown, if waiting will not help. */
  failure?: unknown;
}

const NO_FILE: ShownFile = {};

/** Gets a file, and waits for it through any time offline, and for as long as it has not arrived. */
export function useFile(ref: string | null | undefined, space?: string): ShownFile {
  const [{ files }, user] = [useDatabase(), useProperty("user")];
  const key = `${ref} ${user}`;
  const [shown, setShown] = useState({ key, file: NO_FILE });
  useEffect(() => {
    if (!ref) return undefined;
    const leaving = new AbortController();
    let [status, content] = [NO_FILE, NO_FILE];
    const show = () => setShown({ key, file: { ...status, ...content } });
    const stop = files.watch(ref, (next) => ((status = next), show()));
    const settle = (result: () => ShownFile) => {
      if (leaving.signal.aborted) return;
      content = result();
      show();
    };
    files.get(ref, { space, timeoutMs: Infinity, signal: leaving.signal }).then(
      (blob) => settle(() => ({ blob, url: URL.createObjectURL(blob) })),
      (failure) => settle(() => ({ failure })),
    );
    return () => {
      leaving.abort();
      stop();
      if (content.url) URL.revokeObjectURL(content.url);
      setShown({ key, file: NO_FILE });
    };
  }, [files, ref, space, key]);
  return shown.key === key ? shown.file : NO_FILE;
}

function useProperty<K extends keyof Database>(name: K): Database[K] {
  const db = useDatabase();
  const read = () => db[name];
  return useSyncExternalStore(db.subscribe, read, read);
}

export const useStatus = () => useProperty("status");
export const useDetails = () => useProperty("details");
export const usePending = () => useProperty("pending");
export const useRejected = () => useProperty("rejected");
export const useSetAside = () => useProperty("setAside");
export const useUnsent = () => useProperty("unsent");
export const useConflicts = () => useProperty("conflicts");
