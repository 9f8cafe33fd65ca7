import { openDB, unwrap, type IDBPDatabase } from "idb";
import { startCommitter, type Request } from "./committer.js";
import { compacting } from "./compaction.js";
import { UNREADABLE } from "./storage.js";
import type { OpenStorage, Row, RowWrite, Storage, Tabs } from "./storage.js";

const STORES = ["rows", "revision"];
/** Transactions on this store run beside those on the others, so a photo never holds up an edit. */
const FILES = "files";
/**
 * It does not change with the app or its schema. A tab that has version 1 open adds no guards when it commits, so
 * another could commit over its writes. It closes the database when this version is opened.
 */
const VERSION = 2;
const BLOCK_REVISIONS = 256;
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
      const db = await openDB(name, VERSION, {
        upgrade(created, from) {
          if (from === 0) [...STORES, FILES].forEach((store) => created.createObjectStore(store));
        },
        blocking: () => (db.close(), lose()),
        terminated: lose,
      });
      // Unless asked, a browser that is short of space may evict a site, pending edits and all.
      globalThis.navigator?.storage?.persist?.().catch(() => {});
      const channel = globalThis.navigator?.locks && new BroadcastChannel(`shapeshift ${name}`);
      const mayHurry = await abortsAfterCommit(db);
      const committer = mayHurry ? undefined : await startCommitter(name, VERSION, STORES);
      const run = committer?.run ?? ((requests: Request[]) => runHere(db, requests, mayHurry));
      const withRoom = compacting(name);
      void lost.then(() => channel?.close());
      return {
        lost,
        load: () => load(db),
        commit: (expected, writes) => withRoom(() => commit(db, expected, writes, run)),
        discard: (rows) =>
          withRoom(async () => {
            const tx = db.transaction("rows", "readwrite");
            for (const [bucket, key] of rows) unwrap(tx.store).delete([bucket, key]);
            tx.commit?.();
            await tx.done;
          }),
        async close() {
          channel?.close();
          committer?.close();
          db.close();
        },
        files: {
          get: (key) => db.get(FILES, key),
          put: (key, part) =>
            withRoom(async () => {
              const tx = db.transaction(FILES, "readwrite", { durability: "strict" });
              await Promise.all([part ? tx.store.put(part, key) : tx.store.delete(key), tx.done]);
            }),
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

/**
 * It makes all its requests at once. If it first waited to read the revision, a page that stopped meanwhile, as
 * for `confirm()`, would keep every other tab from the rows. So the browser checks the revision itself: each
 * commit adds a key that says that `expected` is past, and fails if that is there. When a block of
 * revisions is complete, one key takes the place of all of theirs.
 */
async function commit(
  db: IDBPDatabase,
  expected: number,
  writes: readonly RowWrite[],
  run: (requests: Request[]) => Promise<void>,
) {
  const block = ["block", Math.floor(expected / BLOCK_REVISIONS)];
  const isLast = (expected + 1) % BLOCK_REVISIONS === 0;
  const requests: Request[] = [
    ["revision", "add", 0, block],
    ["revision", "add", 0, ["past", expected]],
    isLast ? ["revision", "delete", ["past"], ["past", expected]] : ["revision", "delete", block],
    ["revision", "put", expected + 1, 0],
  ];
  for (const row of writes) {
    const key = [row[0], row[1]];
    requests.push(row[2] ? ["rows", "put", row, key] : ["rows", "delete", key]);
  }
  try {
    await run(requests);
    return expected;
  } catch (error) {
    if ((error as Error)?.name !== "ConstraintError") throw error;
    return db.get("revision", 0) as Promise<number>;
  }
}

async function runHere(db: IDBPDatabase, requests: Request[], mayHurry: boolean): Promise<void> {
  const tx = db.transaction(STORES, "readwrite", { durability: "strict" });
  const stores = Object.fromEntries(STORES.map((name) => [name, unwrap(tx.objectStore(name))]));
  // A request fails before its transaction says why.
  let failed: DOMException | null | undefined;
  const note = ({ target }: Event) => (failed ??= (target as IDBRequest).error);
  unwrap(tx).addEventListener("error", note, true);
  try {
    for (const [name, method, a, b] of requests) {
      if (method !== "delete") stores[name][method](a, b as IDBValidKey);
      else stores[name].delete(b ? IDBKeyRange.bound(a, b) : (a as IDBValidKey));
    }
    if (mayHurry) tx.commit(); // or else it waits until the page has heard of every request
  } catch (error) {
    // A request that throws, unlike one that fails, would let those before it commit.
    tx.abort();
    await tx.done.catch(() => {});
    throw error;
  }
  await tx.done.catch((error) => {
    throw failed && failed.name !== "AbortError" ? failed : (tx.error ?? error);
  });
}

/** Reports whether a request that fails still aborts its transaction once `commit()` has been called. In Firefox it does not. */
async function abortsAfterCommit(db: IDBPDatabase): Promise<boolean> {
  const tx = db.transaction("revision", "readwrite");
  const store = unwrap(tx.store);
  store.put(0, "probe");
  store.add(0, "probe").onerror = (event) => event.stopPropagation();
  store.delete("probe");
  tx.commit?.();
  const failure = await tx.done.then(
    () => undefined,
    () => tx.error?.name,
  );
  return !!tx.commit && failure === "ConstraintError";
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
