// An app may put back an item that it has removed, as a copy that the SDK cannot recognise. That may as well be a new item with the
// same texts, so it gets none of the old one's hidden values. The write instead lists the old one as a guess, which is a conflict
// if it is still removed and has any.

import { entry } from "../base/data.js";
import type { Key, SlotWrite } from "../lens/index.js";
import { baseOf } from "../replica/lay.js";
import { latelyApplied } from "../store/history.js";
import type { SpaceView } from "../view/space-view.js";
import { goneAndFresh, itemsIn, type Worded } from "./carry.js";

/** How many of the device's last ops on a record are searched for a removal. */
const MAX_EARLIER_OPS = 64;

const removals = new WeakMap<SlotWrite, ReadonlyMap<string, Worded>>();

const nameOf = ({ holder, texts }: Worded) => `${holder}\n${texts}`;

/** Returns a write that also doubts the earlier removals which it may undo. */
export function withDoubtedRemovals(
  view: SpaceView,
  { table, id }: Key,
  write: SlotWrite,
): SlotWrite {
  const node = view.lenses.reader.nodes.get(write.slot);
  if (!node?.hasIds || node.route.length === 0 || !write.base) return write;
  const { type } = node.def;
  const [, fresh] = goneAndFresh(type, write);
  write.returned?.forEach((item) => fresh.delete(item));
  const wanted = new Set([...fresh.values()].filter(({ texts }) => texts).map(nameOf));
  if (wanted.size === 0) return write;
  const earlier = [
    ...latelyApplied(view.rows, view.name).filter((op) => op.table === table && op.id === id),
    ...Array.from(view.replica.pending.in(table).get(id) ?? [], ({ op }) => op),
  ];
  const [met, doubted] = [new Set(write.returned), [] as string[]];
  for (const { writes } of earlier.slice(-MAX_EARLIER_OPS).reverse()) {
    const former = writes.find(({ slot }) => slot === write.slot);
    if (!former) continue;
    former.guessed?.forEach((item) => met.add(item));
    for (const [item, was] of entry(removals, former, () => goneAndFresh(type, former)[0])) {
      if (!met.has(item) && wanted.has(nameOf(was)) && !itemsIn(type, baseOf(write)).has(item))
        doubted.push(item);
      met.add(item);
    }
  }
  return doubted.length > 0 ? { ...write, guessed: [...(write.guessed ?? []), ...doubted] } : write;
}
