// Lets TanStack DB query a collection, for joins, aggregates and search.

import type { CollectionConfig } from "@tanstack/db";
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
      await Promise.all(mutations.map(({ modified }) => collection.create(modified)));
    },
    async onUpdate({ transaction: { mutations } }) {
      const save = ({ original, changes }: (typeof mutations)[number]) =>
        collection.update(original as Frozen<Item>, changes as FormValues<T>);
      await Promise.all(mutations.map(save));
    },
    async onDelete({ transaction: { mutations } }) {
      await Promise.all(mutations.map(({ key }) => collection.delete(key)));
    },
  };
}
