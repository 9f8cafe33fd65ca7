/**
 * A multimap from 32-bit hashes to numbers, in typed arrays. A Map would need a string for each key,
 * and to make 150,000 of those takes longer than all the rest of opening a store.
 */
export class HashIndex {
  /** For each bucket, its newest entry. Entries count from 1, so that 0 means none. */
  private heads = new Int32Array(0);
  /** Three words for each entry: its hash, its value, and the entry before it in its bucket. */
  private entries = new Int32Array(3);
  size = 0;

  /** Makes room for this many more entries, so that adding them moves nothing. */
  reserve(more: number): void {
    let capacity = this.heads.length;
    if (this.size + more <= capacity) return;
    for (capacity ||= 16; capacity < this.size + more;) capacity *= 2;
    const { entries, size } = this;
    this.heads = new Int32Array(capacity);
    this.entries = new Int32Array(3 * (capacity + 1));
    this.size = 0;
    for (let at = 3; at <= 3 * size; at += 3) this.add(entries[at], entries[at + 1]);
  }

  /** There must be room. */
  add(hash: number, value: number): void {
    const { heads, entries } = this;
    const bucket = (hash ^ (hash >>> 16)) & (heads.length - 1);
    const at = 3 * ++this.size;
    entries[at] = hash;
    entries[at + 1] = value;
    entries[at + 2] = heads[bucket];
    heads[bucket] = this.size;
  }

  /** Returns the newest entry with a hash, or the next after a given one, or 0. */
  find(hash: number, after = 0): number {
    const { heads, entries } = this;
    if (this.size === 0) return 0;
    let entry = after ? entries[3 * after + 2] : heads[(hash ^ (hash >>> 16)) & (heads.length - 1)];
    while (entry && entries[3 * entry] !== hash) entry = entries[3 * entry + 2];
    return entry;
  }

  value(entry: number): number {
    return this.entries[3 * entry + 1];
  }

  setValue(entry: number, value: number): void {
    this.entries[3 * entry + 1] = value;
  }
}
