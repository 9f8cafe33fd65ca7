// Which documents have read which other records. Most read only their items and their parents, which
// the view can work out. One with a formula over other records, or a reference that cascades, may have
// read anything, so it is read through a source that takes notes.

import { entry } from "../base/data.js";
import type { Shape, Slot, Source, StoredRecord } from "../lens/index.js";

export class Readers {
  /** By table and id, or by link and parent: the ids of the documents in each collection. */
  private readonly notes = new Map<string, Map<string, Set<string>>>();

  /** Returns a source through which to read one document. */
  watching(source: Source, { name }: Shape, id: string): Source {
    const note = (slot: Slot, key: string) => {
      const byName = entry(this.notes, `${slot} ${key}`, () => new Map());
      entry(byName, name, () => new Set()).add(id);
    };
    return {
      record(table, other) {
        note(table, other);
        return source.record(table, other);
      },
      children(table, link, parent) {
        const children = source.children(table, link, parent);
        note(link, parent);
        for (const child of children) note(table, child.id);
        return children;
      },
    };
  }

  /** Visits, and forgets, the documents that read a record or the children that it is now among. */
  changed(table: Slot, id: string, after: StoredRecord, visit: (name: string, id: string) => void) {
    if (this.notes.size === 0) return;
    const links = after.cells.filter(({ value }) => typeof value === "string");
    for (const key of [`${table} ${id}`, ...links.map(({ slot, value }) => `${slot} ${value}`)]) {
      const byName = this.notes.get(key) ?? [];
      this.notes.delete(key);
      for (const [name, ids] of byName) for (const reader of ids) visit(name, reader);
    }
  }

  clear(): void {
    this.notes.clear();
  }
}
