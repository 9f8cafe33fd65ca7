// The hook for text search. It is apart from the others, so that an app which does not search does not carry that code.

import type { Collection, CollectionTypes, Frozen } from "@shapeshift-sync/client";
import { watchSearch, type SearchQuery } from "@shapeshift-sync/client/search";
import { useEffect, useState } from "react";

export interface SearchResult<R> {
  records: readonly Frozen<R>[];
  /** The search has no result yet. Meanwhile `records` are those of the one before, so that a list does not flicker as the user types. */
  searching: boolean;
}

const NONE: readonly never[] = Object.freeze([]);

/** Searches a collection, and keeps the result up to date. It takes a query as `useQuery` does. */
export function useSearch<T extends CollectionTypes>(
  collection: Collection<T>,
  text: string,
  query: SearchQuery<T["record"]> = {},
): SearchResult<T["record"]> {
  const filter = typeof query.where === "function" ? query.where : undefined;
  const key = JSON.stringify([text, query]);
  const [found, setFound] = useState({
    collection,
    filter,
    key: "",
    records: NONE as readonly Frozen<T["record"]>[],
  });
  useEffect(
    () =>
      watchSearch(collection, text, query, (records) =>
        setFound({ collection, filter, key, records }),
      ),
    // oxlint-disable-next-line react-hooks/exhaustive-deps -- the filter and the key are the text and the query
    [collection, filter, key],
  );
  if (found.collection !== collection) return { records: NONE, searching: true };
  return { records: found.records, searching: found.key !== key || found.filter !== filter };
}
