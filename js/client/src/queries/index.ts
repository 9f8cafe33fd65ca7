// Sums, joins and the look-up. The package's main entry adds them to each collection, and /core does without them.

import { places, type PlainCollection } from "../api/collection.js";
import { Database } from "../api/database.js";
import type { Collection, Query, SchemaTypes } from "../api/types.js";
import type { Fields } from "../lens/index.js";
import { lookUp } from "../sync/look-up.js";
import { Aggregate } from "./aggregate.js";
import { Join } from "./join.js";

type Joining = Query<any> & { with?: unknown };

/** Adds sums, joins and the look-up to each collection that a database gives from now on. */
export function withQueries<C extends SchemaTypes<C>>(db: Database<C>): Database<C> {
  const plainSpace = db.space.bind(db);
  const extended = new WeakSet<object>();
  db.space = (name) => {
    const space = plainSpace(name);
    if (extended.has(space)) return space;
    for (const collection of Object.values<PlainCollection>(space))
      Object.assign(collection, queriesOf(collection), {
        async lookUp(id: string) {
          const { view, name: table } = places.get(collection)!;
          return lookUp(
            Database.callerOf(db),
            [name, "records", table, id],
            view.lenses.fingerprint,
          );
        },
      });
    extended.add(space);
    return space;
  };
  return db;
}

function queriesOf(collection: PlainCollection): Partial<Collection> {
  const [place, plain] = [places.get(collection)!, { ...collection }];
  const { view, name, queries } = place;
  const alone = (query: Joining = {}) => ({ ...query, with: undefined });
  const current = (aggregate: Aggregate) => {
    view.refresh();
    return aggregate.read() as never;
  };
  return {
    aggregate: (aggregation = {}) => current(new Aggregate(view, name, aggregation as object)),
    watchAggregate(aggregation, listener) {
      const aggregate = new Aggregate(view, name, aggregation as object);
      const stop = view.observe(view.shape(name)!, aggregate.expire);
      return queries.watch(() => current(aggregate), listener, stop);
    },
    count: (query) => plain.count(alone(query)),
    watchCount: (query, listener) => plain.watchCount(alone(query), listener),
    list(query?: Joining) {
      if (query?.with === undefined) return plain.list(query);
      return new Join(place, query.with).read(plain.list(alone(query))) as never;
    },
    watch(query: Joining, listener: (records: never) => void) {
      if (query.with === undefined) return plain.watch(query, listener as never);
      const join = new Join(place, query.with);
      let records: readonly Fields[];
      // Listeners are called in the order in which they began, so the records are up to date when they are joined.
      const stopRecords = plain.watch(alone(query), (latest) => (records = latest));
      const stopReferences = join.observe();
      const stop = () => (stopRecords(), stopReferences());
      return queries.watch(() => join.read(records) as never, listener, stop);
    },
  };
}
