// Text search. Nothing in the core depends on it, so an app that does not search does not carry it.

import { places } from "../api/collection.js";
import type { Collection, CollectionTypes, Frozen } from "../api/types.js";
import { invalid } from "../base/errors.js";
import { Search, type SearchQuery } from "./search.js";

export type { SearchQuery };

type Found<T extends CollectionTypes> = readonly Frozen<T["record"]>[];

/** Finds the records in which each word of `text` begins a word, whatever the case and accents. It gives way to the screen as it works. */
export async function search<T extends CollectionTypes>(
  collection: Collection<T>,
  text: string,
  query: SearchQuery<T["record"]> = {},
): Promise<Found<T>> {
  const work = new Search(placeOf(collection), text, query);
  let found: unknown;
  await work.find((records) => (found = records)).finally(() => work.stop());
  return found as Found<T>;
}

/** Calls the listener once the search has its result, and whenever that changes. Returns a way to stop. */
export function watchSearch<T extends CollectionTypes>(
  collection: Collection<T>,
  text: string,
  query: SearchQuery<T["record"]>,
  listener: (records: Found<T>) => void,
): () => void {
  const place = placeOf(collection);
  const { view, queries, closed } = place;
  const work = new Search(place, text, query);
  let last: readonly unknown[] | undefined;
  const answer = (records: readonly unknown[]) => {
    const isSame = records.length === last?.length && records.every((r, i) => r === last![i]);
    if (!isSame) listener((last = records) as Found<T>);
  };
  const report = (error: unknown) => closed() || queries.onError(error);

  // One run follows another, and all the changes that come meanwhile share the next.
  let turn: Promise<unknown> = Promise.resolve();
  let isQueued = false;
  const run = () => {
    isQueued = false;
    return work.find(answer).catch(report);
  };
  let { user } = view.replica;
  const enqueue = () => {
    // Another user's records must leave the screen at once.
    if (user !== view.replica.user) answer(Object.freeze([]));
    ({ user } = view.replica);
    if (!isQueued) turn = turn.then(run, run);
    isQueued = true;
  };
  const revision = () => {
    view.refresh();
    return work.revision;
  };
  return queries.watch(revision, enqueue, () => work.stop());
}

/** Does ahead of time what the first search of these fields would wait for: it loads their index, or builds it. */
export async function prepareSearch<T extends CollectionTypes>(
  collection: Collection<T>,
  { fields }: Pick<SearchQuery<T["record"]>, "fields"> = {},
): Promise<void> {
  const work = new Search(placeOf(collection), "", { fields });
  await work.prepare().finally(() => work.stop());
}

function placeOf(collection: object) {
  const place = places.get(collection);
  if (!place) throw invalid("a search needs a collection of `db.space()`");
  return place;
}
