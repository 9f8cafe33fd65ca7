// A move to another space as an edit: the ops that set any fields, and then one that asks for the move.

import { invalid } from "../base/errors.js";
import type { Shape } from "../lens/index.js";
import type { SpaceView } from "../view/space-view.js";
import { RecordWriter, type Write } from "./writer.js";

/** Reports whether each of a collection's records is stored by itself. Only the server can tell what it means to move any other. */
export const canQueueMoves = (shape: Shape) => !shape.sources && !shape.part;

export function transfer(
  view: SpaceView,
  shape: Shape,
  write: Write,
  id: string,
  { to, cutOff, set }: { to: string; cutOff?: boolean; set?: unknown },
): void {
  if (!canQueueMoves(shape))
    throw invalid(`${shape.name} is made from other records, so its moves cannot be queued`);
  view.refresh();
  const writer = new RecordWriter(view, shape, write);
  writer.present(id);
  const earlier = [...(view.replica.pending.in(shape.slot).get(id) ?? [])];
  const after = [...new Set(earlier.flatMap(({ op }) => op.transfer?.to ?? []))];
  if (to === view.name && after.length === 0)
    throw invalid("the record would move to the space that it is in");
  if (set) writer.update(id, set);
  write([{ shape, id, writes: [], transfer: { to, cutOff, after } }]);
}
