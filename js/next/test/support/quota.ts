import type { Storage } from "../../src/index.js";
import { memory } from "../../src/storage/memory.js";
import type { RowValue } from "../../src/storage/storage.js";

const sizeOf = (value?: RowValue) =>
  !value ? 0 : ArrayBuffer.isView(value) ? value.byteLength : JSON.stringify(value).length;

/**
 * Returns a storage with a limit that works as Chromium's does. A commit must fit beside all that is stored,
 * even what it deletes, and each writes the revision. Only `discard`, and the deletion of a file's part, always succeed.
 */
export function quota(limit: number) {
  const [rows, parts, sizes] = [memory(), new Map<string, Uint8Array>(), new Map<string, number>()];
  const discarded = new Set<string>();
  const admit = (bytes: number) => {
    if (storage.used + bytes > storage.limit) throw new DOMException("", "QuotaExceededError");
  };
  const storage = {
    limit,
    get used() {
      let used = 0;
      for (const size of sizes.values()) used += size;
      for (const part of parts.values()) used += part.length;
      return used;
    },
    async open(): ReturnType<Storage["open"]> {
      const inner = await rows.open();
      return {
        ...inner,
        async load() {
          const { revision, rows } = await inner.load();
          return { revision, rows: rows.filter(([b, key]) => !discarded.has(`${b} ${key}`)) };
        },
        async commit(expected, writes) {
          admit(writes.reduce((sum, [, , value]) => sum + sizeOf(value), 1));
          const found = await inner.commit(expected, writes);
          for (const [bucket, key, value] of found === expected ? writes : []) {
            sizes.set(`${bucket} ${key}`, sizeOf(value));
            discarded.delete(`${bucket} ${key}`);
          }
          return found;
        },
        async discard(doomed, expected) {
          const { revision } = await inner.load();
          if (revision !== expected) return revision;
          for (const [bucket, key] of doomed) {
            sizes.delete(`${bucket} ${key}`);
            discarded.add(`${bucket} ${key}`);
          }
          return expected;
        },
        files: {
          get: async (key) => parts.get(key),
          async put(key, part) {
            if (!part) return void parts.delete(key);
            admit(part.length);
            parts.set(key, part);
          },
        },
      };
    },
  };
  return storage;
}
