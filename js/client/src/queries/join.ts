// Puts beside each record of a result the records to which it refers. Each is looked up by its id, so the cost does not
// depend on the size of either collection.

import { places, type Host, type Place } from "../api/collection.js";
import { isPlain, unlessSame, valueAt } from "../base/data.js";
import { invalid } from "../base/errors.js";
import type { Fields } from "../lens/index.js";
import { lazyArray } from "../view/lazy.js";
import { Plan } from "../view/query.js";
import { MAX_EAGER_DOCUMENTS } from "../view/result.js";
import { kindAt } from "./aggregate.js";

/** Has the record under `record`, and each that it refers to under the name that the app chose. */
type Pair = Record<string, Fields | undefined>;

interface Reference {
  alias: string;
  /** The path of the field that has the id, split at its dots. */
  keys: string[];
  target: Place;
}

/** The last pair that was made of each record. Two queries that ask the same thus get the same objects. */
const lastPairs = new WeakMap<Fields, Pair>();

export class Join {
  private readonly references: Reference[];
  /** The records from which `pairs` were made. It is undefined once one that they refer to may have changed. */
  private records?: readonly Fields[];
  private pairs: readonly Pair[] = Object.freeze([]);
  /** For each reference, the ids that have been looked up. */
  private wanted: Set<string>[] = [];

  constructor(
    private readonly place: Place & Host,
    given: unknown,
  ) {
    if (!isPlain(given)) throw invalid('"with" takes an object: { asset: [assets, "asset_id"] }');
    this.references = Object.entries(given).map(([alias, to]) => referenceOf(place, alias, to));
  }

  /** Follows the collections that are referred to. Returns a way to stop. */
  observe(): () => void {
    const stops = this.references.map(({ target: { view, name } }, i) =>
      view.observe(view.shape(name)!, (id) => {
        if (id === undefined || this.wanted[i]?.has(id)) this.records = undefined;
      }),
    );
    return () => stops.forEach((stop) => stop());
  }

  /** Returns the same array until its contents change. */
  read(records: readonly Fields[]): readonly Pair[] {
    this.refresh();
    if (records === this.records) return this.pairs;
    this.records = undefined; // so that if the storage throws, the next read starts afresh
    this.wanted = this.references.map(() => new Set());
    // A list as long as the last may have the same contents, and only its pairs can tell.
    const isMuchWork = records.length > this.pairs.length + MAX_EAGER_DOCUMENTS;
    this.pairs = isMuchWork ? this.defer(records) : this.pairAll(records);
    this.records = records;
    return this.pairs;
  }

  private refresh(): void {
    for (const { target } of this.references) target.view.refresh();
  }

  private pairAll(records: readonly Fields[]): readonly Pair[] {
    const before = new Map(this.pairs.map((pair) => [pair.record, pair]));
    const pairs = records.map((record) => this.pair(record, before.get(record)));
    return unlessSame(pairs, this.pairs);
  }

  /** Makes each pair when the app reads it, or else in the background. Nothing changes until all are made. */
  private defer(records: readonly Fields[]): readonly Pair[] {
    const made = new Array<Pair>(records.length);
    const get = (i: number) => (made[i] ??= this.pair(records[i]));
    this.place.view.rows.deferred.add(
      (function* () {
        for (let i = 0; i < records.length; i++) yield void get(i);
      })(),
    );
    return lazyArray(records.length, get);
  }

  private pair(record: Fields, before?: Pair): Pair {
    const pair: Pair = { record };
    this.references.forEach(({ alias, keys, target: { view, name } }, i) => {
      const id = valueAt(record, keys) as string | null;
      if (id) this.wanted[i].add(id);
      pair[alias] = id ? view.read(view.shape(name)!, id)?.fields : undefined;
    });
    const same = [before, lastPairs.get(record)].find((known) => known && isSame(known, pair));
    lastPairs.set(record, same ?? Object.freeze(pair));
    return same ?? pair;
  }
}

function isSame(a: Pair, b: Pair): boolean {
  const names = Object.keys(a);
  return (
    names.length === Object.keys(b).length &&
    names.every((name) => name in b && a[name] === b[name])
  );
}

function referenceOf({ view, name, store }: Place & Host, alias: string, to: unknown): Reference {
  if (alias === "record" || alias === "__proto__")
    throw invalid(`"${alias}" cannot be a name in "with"`);
  const [collection, path] = Array.isArray(to) && to.length === 2 ? to : [];
  const target = places.get(collection);
  if (!target || typeof path !== "string")
    throw invalid(
      `"${alias}" needs a collection of \`db.space()\` and a field: [assets, "asset_id"]`,
    );
  if (target.store !== store) throw invalid(`"${alias}" is a collection of another database`);
  const shape = view.shape(name)!;
  void new Plan(shape, { orderBy: { [path]: "asc" } }); // it refuses a field that the version lacks
  if (!["string", "enum"].includes(kindAt(shape, path)))
    throw invalid(`"${path}" is not text, so it cannot hold an id`);
  target.view.recall.queried.add(target.name);
  return { alias, keys: path.split("."), target };
}
