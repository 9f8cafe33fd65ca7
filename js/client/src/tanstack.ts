// Lets TanStack DB query a collection, for joins, aggregates and search.

import type { CollectionConfig } from "@tanstack/db";
import { places } from "./api/collection.js";
import { put, valueAt } from "./base/data.js";
import { detach } from "./edit/draft.js";
import type { Fields } from "./lens/index.js";
import type { Collection, CollectionTypes, FormValues, Frozen, Query } from "./api/types.js";

/**
 * Returns options for TanStack DB's `createCollection`. That collection mirrors the records that
 * match the query, pending edits included. Each of its writes is an ordinary edit, and counts as
 * persisted once it is safe on the device.
 */
export function shapeshiftCollectionOptions<T extends CollectionTypes>(
  collection: Collection<T>,
  query: Query<T["record"]> = {},
): CollectionConfig<T["record"], string> & { schema?: never } {
  type Item = T["record"];
  return {
    getKey: ({ id }) => id,
    sync: {
      rowUpdateMode: "full",
      sync({ begin, write, commit, markReady }) {
        let mirrored = new Map<string, Item>();
        const stop = collection.watch(query, (records) => {
          const current = new Map(
            (records as readonly Item[]).map((record) => [record.id, record]),
          );
          begin();
          for (const [key, value] of current) {
            const before = mirrored.get(key);
            if (before !== value) write({ type: before ? "update" : "insert", value });
          }
          for (const key of mirrored.keys()) if (!current.has(key)) write({ type: "delete", key });
          mirrored = current;
          void commit();
        });
        markReady();
        return stop;
      },
    },
    async onInsert({ transaction: { mutations } }) {
      await Promise.all(
        mutations.map(({ modified }) => collection.create(ownFields(modified) as T["input"])),
      );
    },
    async onUpdate({ transaction: { mutations } }) {
      const save = ({ original, changes }: (typeof mutations)[number]) =>
        collection.update(
          original as Frozen<Item>,
          withCleared(collection, changes) as FormValues<T>,
        );
      await Promise.all(mutations.map(save));
    },
    async onDelete({ transaction: { mutations } }) {
      await Promise.all(mutations.map(({ key }) => collection.delete(key)));
    },
  };
}

/** TanStack DB gives each row members of its own, whose names start with a dollar. */
const ownFields = (row: object) =>
  Object.fromEntries(Object.entries(row).filter(([name]) => !name.startsWith("$")));

/** As in the SDK's own drafts, a field that has been deleted or set to undefined goes back to its default, or to null. */
function withCleared(collection: object, changes: object): Fields {
  const values = detach(changes) as Fields;
  const { view, name } = places.get(collection) ?? {};
  const { fields = [], lists = [] } = view?.shape(name!) ?? {};
  for (const field of [...fields, ...lists])
    if (field.keys[0] in changes && valueAt(values, field.keys) === undefined)
      put(values, field.keys, ("def" in field ? field.def.default : null) ?? null);
  return values;
}
