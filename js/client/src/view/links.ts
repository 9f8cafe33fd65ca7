// Which records of one table may belong to which parent.

import { entry, search } from "../base/data.js";
import { hashText } from "../base/hash.js";
import type { Chunk } from "../store/chunk.js";
import { HashIndex } from "../store/hashes.js";
import type { Table } from "../store/table.js";
import { LINK, type Columns } from "./columns.js";

/** An answer has every child, and perhaps other records too: the caller checks each one's link. */
export class Links {
  private hashes = new HashIndex();
  /** The chunks that are in the hash index, and the number that it gives to the first row of each. */
  private chunks: Chunk[] = [];
  private starts: number[] = [];
  private table?: Table;
  /** The links that the device's own edits have written. */
  private readonly edited = new Map<string, Set<string>>();

  constructor(private readonly columns: Columns) {}

  children(parent: string): string[] {
    const edited = this.edited.get(parent);
    const ids = edited ? [...edited] : [];
    const hash = hashText(parent);
    for (let at = this.hashes.find(hash); at; at = this.hashes.find(hash, at)) {
      const number = this.hashes.value(at);
      const i = search(this.starts, (start) => start > number) - 1;
      const chunk = this.chunks[i];
      const row = number - this.starts[i];
      const id = chunk.replaced[row] ? undefined : this.table!.id(chunk, row);
      if (id && !edited?.has(id)) ids.push(id);
    }
    return ids;
  }

  addEdited(id: string, parent: string): void {
    entry(this.edited, parent, () => new Set()).add(id);
  }

  /** Takes in the chunks that are new. It starts again once half of those that it holds are gone. */
  follow(table: Table): void {
    if (table !== this.table || this.chunks.length > 2 * table.chunks.size) {
      this.table = table;
      this.hashes = new HashIndex();
      this.chunks = [];
      this.starts = [];
    }
    const added = table.after(this.chunks.at(-1)?.key ?? "");
    const { hashes } = this;
    hashes.reserve(added.reduce((sum, chunk) => sum + chunk.count, 0));
    for (const chunk of added) {
      const [links] = this.columns.get(chunk, LINK) as number[][];
      this.chunks.push(chunk);
      this.starts.push(hashes.size);
      for (let row = 0; row < chunk.count; row++) hashes.add(links[row], hashes.size);
    }
  }
}
