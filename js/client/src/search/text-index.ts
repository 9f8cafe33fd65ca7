// The index of some fields' words, over all the chunks of a table.
//
// Like the columns (view/columns.ts), it is a cache of chunks that never change, and its rows lie beside theirs. So
// it is encrypted as they are, and whatever deletes them deletes it: compaction, erasure, leaving a space or a full disk.

import { entry } from "../base/data.js";
import { Chunk, SMALL_CHUNK_BYTES } from "../store/chunk.js";
import { chunks, indexes } from "../store/layout.js";
import type { Transaction } from "../store/rows.js";
import type { Store } from "../store/store.js";
import { SHOWN, type Columns } from "../view/columns.js";
import type { SpaceView } from "../view/space-view.js";
import type { TextField } from "./fields.js";
import { encodeTerms } from "./terms.js";
import { eachTerm, WORDS_FORMAT } from "./words.js";

const INDEXES_PER_COMMIT = 32;
/** Follows the chunk's key in that of its index. */
const MARK = " words ";

/** An amendment replaces the columns, and these go with them. */
const kept = new WeakMap<Columns, Map<string, TextIndex>>();

export function textIndex(store: Store, view: SpaceView, columns: Columns, fields: TextField[]) {
  const all = entry(kept, columns, () => new Map());
  return entry(all, namesOf(fields), () => new TextIndex(store, view, columns, fields));
}

const namesOf = (fields: TextField[]) => fields.map(({ path }) => path).join();

export class TextIndex {
  private readonly loaded = new WeakMap<Chunk, Chunk>();
  private readonly unsaved: [chunk: string, index: Uint8Array][] = [];
  private readonly space: string;
  /** An index whose key lacks this was made by other lenses, or by another SDK. */
  private readonly maker: string;

  constructor(
    private readonly store: Store,
    view: SpaceView,
    private readonly columns: Columns,
    private readonly fields: TextField[],
  ) {
    this.space = view.name;
    this.maker = `${MARK}${WORDS_FORMAT} ${view.lenses.signature} `;
  }

  /** Returns a chunk's index. One that is missing or damaged is built anew. */
  of(chunk: Chunk): Chunk {
    return entry(this.loaded, chunk, () => {
      const bytes = this.store.rows.read(indexes(this.space), this.keyFor(chunk.key));
      const saved = bytes && Chunk.read("", bytes);
      if (saved?.isSound()) return saved;
      const built = this.build(chunk);
      if (chunk.size >= SMALL_CHUNK_BYTES) this.unsaved.push([chunk.key, built]);
      if (this.unsaved.length >= INDEXES_PER_COMMIT) this.save();
      return Chunk.read("", built)!;
    });
  }

  /** If this fails, as when the storage is full, the next launch builds the indexes again. */
  save(): void {
    const batch = this.unsaved.splice(0);
    const bucket = indexes(this.space);
    const write = (tx: Transaction) => {
      for (const [key] of tx.all(bucket))
        if (key.includes(MARK) && !key.includes(this.maker)) tx.delete(bucket, key);
      // A chunk that has gone meanwhile may have held something that is now erased.
      for (const [chunk, index] of batch)
        if (tx.get(chunks(this.space), chunk)) tx.put(bucket, this.keyFor(chunk), index);
    };
    if (batch.length > 0) this.store.grow(write).catch(() => {});
  }

  private keyFor(chunk: string): string {
    return chunk + this.maker + namesOf(this.fields) + this.columns.suffix;
  }

  private build(chunk: Chunk): Uint8Array {
    const { fields } = this;
    const [shown, ...values] = this.columns.values(chunk, [
      SHOWN,
      ...fields.map(({ path }) => path),
    ]);
    const rowsByTerm = new Map<string, number[]>();
    shown.forEach((isShown, row) => {
      if (!isShown) return;
      const add = (term: string) => {
        const rows = rowsByTerm.get(term);
        if (!rows) rowsByTerm.set(term, [row]);
        else if (rows[rows.length - 1] !== row) rows.push(row);
      };
      fields.forEach(({ texts }, i) =>
        texts(values[i][row]).forEach((text) => eachTerm(text, add)),
      );
    });
    return encodeTerms(rowsByTerm);
  }
}
