import { openDB, unwrap, type IDBPDatabase } from "idb";
import { UNREADABLE } from "./storage.js";
import type { OpenStorage, Row, RowWrite, Storage, Tabs } from "./storage.js";

const STORES = ["rows", "revision"];
/** Transactions on this store run beside those on the others, so a photo never holds up an edit. */
const FILES = "files";
// All the answers that are ready are decoded on the main thread in one go, so they must be few and small.
const ROWS_PER_READ = 32;
const READS_IN_FLIGHT = 4;

/**
 * Keeps data in the IndexedDB database of this name. Its tabs share one connection where the
 * browser has Web Locks, which need a secure context; elsewhere each tab connects by itself.
 */
export function indexeddb(name = "shapeshift"): Storage {
  return {
    async open(): Promise<OpenStorage> {
      let lose!: () => void;
      const lost = new Promise<void>((resolve) => (lose = resolve));
      // The version never changes, so a new tab never has to wait for old ones to close.
      const db = await openDB(name, 1, {
        upgrade: (created) =>
          [...STORES, FILES].forEach((store) => created.createObjectStore(store)),
        blocking: () => (db.close(), lose()),
        terminated: lose,
      });
      // Unless asked, a browser that is short of space may evict a site, pending edits and all.
      globalThis.navigator?.storage?.persist?.().catch(() => {});
      const channel = globalThis.navigator?.locks && new BroadcastChannel(`shapeshift ${name}`);
      void lost.then(() => channel?.close());
      return {
        lost,
        load: () => load(db),
        commit: (expected, writes) => commit(db, expected, writes),
        async close() {
          channel?.close();
          db.close();
        },
        files: {
          get: (key) => db.get(FILES, key),
          async put(key, part) {
            const tx = db.transaction(FILES, "readwrite", { durability: "strict" });
            await Promise.all([part ? tx.store.put(part, key) : tx.store.delete(key), tx.done]);
          },
        },
        tabs: channel ? browserTabs(channel) : undefined,
      };
    },
  };
}

async function load(db: IDBPDatabase, careful = false): Promise<{ revision: number; rows: Row[] }> {
  const tx = db.transaction(STORES);
  const store = unwrap(tx.objectStore("rows"));
  const read = async () => {
    const keys = (await tx.objectStore("rows").getAllKeys()) as [string, string][];
    const step = careful ? 1 : ROWS_PER_READ;
    const parts: Promise<unknown[]>[] = [];
    for (let i = 0; i < keys.length; i += step) {
      parts.push(readRows(store, keys[i], step));
      await parts.at(-READS_IN_FLIGHT);
    }
    const values = (await Promise.all(parts)).flat();
    if (values.length < keys.length) return undefined;
    return keys.map(([bucket, key], i): Row => {
      const value = (values[i] as Row | undefined)?.[2];
      return [bucket, key, typeof value === "object" && value ? value : UNREADABLE];
    });
  };
  const [revision = 0, rows] = await Promise.all([
    tx.objectStore("revision").get(0),
    read(),
    tx.done,
  ]);
  return rows ? { revision, rows } : load(db, true);
}

/** A browser keeps large values in files of their own. If one is lost, this gives a single null. */
function readRows(store: IDBObjectStore, from: IDBValidKey, count: number): Promise<unknown[]> {
  return new Promise((resolve, reject) => {
    const request = store.getAll(IDBKeyRange.lowerBound(from), count);
    request.onsuccess = () => resolve(request.result);
    request.onerror = (event) => {
      // Other errors may pass, and the row would be deleted for nothing.
      if (!["NotReadableError", "NotFoundError"].includes(request.error!.name))
        return reject(request.error);
      event.preventDefault(); // or the transaction would abort
      event.stopPropagation();
      resolve([null]);
    };
  });
}

async function commit(db: IDBPDatabase, expected: number, writes: readonly RowWrite[]) {
  const tx = db.transaction(STORES, "readwrite", { durability: "strict" });
  const write = async () => {
    const found: number = (await tx.objectStore("revision").get(0)) ?? 0;
    if (found !== expected) return found;
    const rows = tx.objectStore("rows");
    const requests: Promise<unknown>[] = [];
    try {
      for (const row of writes) {
        const key = [row[0], row[1]];
        requests.push(row[2] ? rows.put(row, key) : rows.delete(key));
      }
      requests.push(tx.objectStore("revision").put(found + 1, 0));
    } catch (error) {
      // A request that throws, unlike one that fails, would let those before it commit.
      tx.abort();
      requests.unshift(Promise.reject(error));
    }
    await Promise.all(requests);
    return found;
  };
  return (await Promise.all([write(), tx.done]))[0];
}

function browserTabs(channel: BroadcastChannel): Tabs {
  return {
    withLock: async (name, work, signal) =>
      navigator.locks.request(`${channel.name} ${name}`, { signal }, work),
    post(message) {
      try {
        channel.postMessage(message);
      } catch (error) {
        if ((error as Error).name !== "InvalidStateError") throw error; // or else it has been closed
      }
    },
    listen: (listener) => channel.addEventListener("message", (event) => listener(event.data)),
  };
}
