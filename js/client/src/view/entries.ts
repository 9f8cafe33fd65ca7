// The entries of long lists, kept in order, so that a change to one need not find and sort them all again.

import { search } from "../base/data.js";
import { entriesOf, inListOrder, text } from "../lens/index.js";
import type { Child, ListEntry, Shape, Source } from "../lens/index.js";

/** A shorter list is read again quickly, and is not worth the memory. */
const MIN_ENTRIES = 16;

export class Entries {
  readonly byParent = new Map<string, ListEntry[]>();

  /** What an entry shows must not depend on other records. */
  of(shape: Shape, parent: string, source: Source): ListEntry[] {
    const entries = this.byParent.get(parent) ?? entriesOf(shape, parent, source);
    if (entries.length >= MIN_ENTRIES) this.byParent.set(parent, entries);
    return entries;
  }

  /** Takes in a record that has changed. `former` is the parent in whose list it was last read. */
  replace(shape: Shape, child: Child, former: string, source: Source): void {
    const old = this.byParent.get(former) ?? [];
    const index = old.findIndex(({ id }) => id === child.id);
    if (index >= 0) old.splice(index, 1);
    const parent = text(child.record, shape.link!.slot);
    const entries = this.byParent.get(parent);
    const alone: Source = { record: (...key) => source.record(...key), children: () => [child] };
    const added = entries && entriesOf(shape, parent, alone)[0];
    if (added)
      entries.splice(
        search(entries, (each) => inListOrder(each, added) > 0),
        0,
        added,
      );
  }
}
