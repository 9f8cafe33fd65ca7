import type { Collection, CollectionTypes, Frozen } from "@shapeshift-sync/client";
import { useRecord } from "@shapeshift-sync/react";
import type { Shown } from "../drafts";

/**
 * Returns a record, and `field(name)`, which ties an input to one of its fields. A name that the
 * version lacks, or an input of the wrong type, does not compile.
 */
export function useForm<T extends CollectionTypes>(collection: Collection<T>, id: string) {
  type Record = Frozen<T["record"]>;
  const record = useRecord(collection, id)!;
  const field = <K extends keyof Record>(name: K) => ({
    shown: record as Record & Shown,
    value: record[name],
    toValues: (value: Record[K] | null) => ({ [name]: value }),
  });
  return { record, field };
}
