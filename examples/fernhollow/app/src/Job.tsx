// Names the inspection that a card is about.

import type { NamedOp } from "@shapeshift-sync/client";
import { useQuery, useRecord, useSpace } from "@shapeshift-sync/react";

/** One that has left the tablet has only its id. */
export function Job({ space, id }: { space: string; id: string }) {
  const { inspections } = useSpace(space);
  const live = useRecord(inspections, id);
  const [deleted] = useQuery(inspections, { where: { id }, deleted: true });
  return <cite>{String((live ?? deleted)?.title ?? `Inspection ${id}`)}</cite>;
}

/** An op on a photo names its inspection only if it adds the photo. */
export function JobOf({ edit }: { edit: { space: string; ops: readonly NamedOp[] } }) {
  const [id] = edit.ops.flatMap((op) =>
    op.collection === "inspections" ? op.id : (op.parent ?? []),
  );
  return id && <Job space={edit.space} id={id} />;
}
