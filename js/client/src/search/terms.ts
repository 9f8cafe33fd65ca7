// The inverted index of one chunk: its terms in order, each with the rows that have it.
//
// It has the form of a chunk itself, which gives it checksums. Each entry is a block of terms, and is named by the last of them.

import { search } from "../base/data.js";
import { encodeChunk, type Chunk, type NamedBytes } from "../store/chunk.js";
import { Reader, Writer } from "../wire/codec.js";

const TERMS_PER_BLOCK = 8;

/** The rows of each term must ascend. */
export function encodeTerms(rowsByTerm: Map<string, number[]>): Uint8Array {
  const terms = [...rowsByTerm.keys()].sort();
  const [block, gaps] = [new Writer(), new Writer()];
  const blocks: NamedBytes[] = [];
  terms.forEach((term, i) => {
    gaps.clear();
    rowsByTerm.get(term)!.forEach((row, j, rows) => gaps.number(j > 0 ? row - rows[j - 1] : row));
    block.text(term).bytes(gaps.finish());
    if ((i + 1) % TERMS_PER_BLOCK !== 0 && i + 1 < terms.length) return;
    blocks.push([term, block.finish()]);
    block.clear();
  });
  return encodeChunk(0, blocks);
}

/** Marks, among so many rows, those in which each word begins a term. It returns nothing if there are none. */
export function findRows(index: Chunk, count: number, words: string[]): Uint8Array | undefined {
  let marks: Uint8Array | undefined;
  for (const word of words) {
    const before = marks;
    marks = undefined;
    for (const gaps of termsFrom(index, word)) {
      for (let row = 0; gaps.more;) {
        row += gaps.number();
        if (!before || before[row]) (marks ??= new Uint8Array(count))[row] = 1;
      }
    }
    if (!marks) break;
  }
  return marks;
}

/** Returns a reader of the rows of each term that begins with a word. */
function termsFrom(index: Chunk, word: string): Reader[] {
  const found: Reader[] = [];
  const first = search({ length: index.count }, (_, block) => index.id(block)! >= word);
  for (let block = first; block < index.count; block++) {
    for (const r = new Reader(index.body(block)); r.more;) {
      const term = r.text();
      if (term < word) r.skipText();
      else if (term.startsWith(word)) found.push(new Reader(r.bytes()));
      else return found;
    }
  }
  return found;
}
