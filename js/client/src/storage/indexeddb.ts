import { openDB, unwrap, wrap, type IDBPDatabase } from "idb";
import { ShapeshiftError } from "../base/errors.js";
import { scopeOf, startCommitter, type Request, type Run } from "./committer.js";
import { compacting } from "./compaction.js";
import { cut, join, type Key, type Stored } from "./pieces.js";
import { CHUNKS_PREFIX, QUEUE_BUCKET } from "./storage.js";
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
/** So many edits count as one row, since most are far smaller than a chunk. */
const EDITS_PER_ROW = 8;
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
      const committer = mayHurry ? undefined : await startCommitter(name, VERSION);
      const run = committer?.run ?? ((requests: Request[]) => runHere(db, requests, mayHurry));
      // Chromium says when it has lost a file, so it needs no pieces. Once a store has some, every write must look for them.
      let usesPieces = !mayHurry;
      const requestsFor = (writes: readonly RowWrite[]) =>
        withRanges(writes, usesPieces ? inPieces : asOne);
      const withRoom = compacting(name);
      void lost.then(() => channel?.close());
      return {
        lost,
        revision: () => readRevision(run),
        load: () => load(run, () => (usesPieces = true)),
        commit: (expected, writes) => withRoom(() => commit(expected, requestsFor(writes), run)),
        discard: (rows, expected) =>
          withRoom(() =>
            discard(
              requestsFor(rows.map(([bucket, key]) => [bucket, key, undefined])),
              expected,
              run,
            ),
          ),
        async close() {
          channel?.close();
          committer?.close();
          db.close();
        },
        files: {
          get: async (key) => (await run([[FILES, "get", key]]))[0],
          put: (key, part) =>
            withRoom(
              async () =>
                void (await run([part ? [FILES, "put", part, key] : [FILES, "delete", key]])),
            ),
        },
        tabs: channel ? browserTabs(channel) : undefined,
      };
    },
  };
}

const readRevision = async (run: Run): Promise<number> =>
  (await run([["revision", "get", 0]]))[0] ?? 0;

/**
 * It reads a few rows at a time, which leaves time for the screen. Each read is a transaction of its own, so that a page
 * which stops holds up no other. If another tab writes meanwhile, it reads all at once.
 */
async function load(run: Run, onPieces: () => void): Promise<{ revision: number; rows: Row[] }> {
  const getRevision: Request = ["revision", "get", 0];
  const getKeys: Request = ["rows", "getAllKeys"];
  let [revision, keys] = await run([getRevision, getKeys]);
  const parts: Promise<unknown[]>[] = [];
  for (let i = 0; i < keys.length;) {
    const many = ROWS_PER_READ * EDITS_PER_ROW;
    const areEdits = [keys[i], keys[i + many - 1]].every((key) => key?.[0] === QUEUE_BUCKET);
    parts.push(readRows(run, keys.slice(i, (i += areEdits ? many : ROWS_PER_READ))));
    parts.at(-1)!.catch(() => {}); // it is awaited later
    await parts.at(-READS_IN_FLIGHT);
  }
  let values = (await Promise.all(parts)).flat();
  if (values.length !== keys.length || (await run([getRevision]))[0] !== revision) {
    try {
      [revision, keys, values] = await run([getRevision, getKeys, ["rows", "getAll"]]);
    } catch (error) {
      if (isLostFile(error) || (isUnknown(error) && values.includes(null)))
        return load(run, onPieces);
      throw error;
    }
  }
  if (keys.some((key: Key) => key.length > 2)) onPieces();
  return { revision: revision ?? 0, rows: join(keys, values as (Stored | null)[]) };
}

/** A browser keeps large values in files of their own. Other errors may pass, and the row would be deleted for nothing. */
const isLostFile = (error: unknown) =>
  ["NotReadableError", "NotFoundError"].includes((error as Error)?.name);
/** Firefox says no more than this of a lost file, which a row of release 0.1 can have. It may also pass, so only records, which the server has, are given up for it. */
const isUnknown = (error: unknown) => (error as Error)?.name === "UnknownError";

const MAY_BE_DAMAGED =
  "the browser cannot read a row of the store, which may be damaged: open it again, since that can pass";

/** It gives null for a row whose file is lost. To read that aborts a transaction, so its neighbours each get their own. */
async function readRows(run: Run, keys: Key[]): Promise<unknown[]> {
  try {
    return (await run([["rows", "getAll", keys[0], keys.at(-1)]]))[0];
  } catch (error) {
    const hasRecords = keys.some(([bucket]) => bucket.startsWith(CHUNKS_PREFIX));
    if (isUnknown(error) && !hasRecords)
      throw new ShapeshiftError("storage", MAY_BE_DAMAGED, { cause: error });
    if (!isLostFile(error) && !isUnknown(error)) throw error;
    if (keys.length === 1) return [null];
    return (await Promise.all(keys.map((key) => readRows(run, [key])))).flat();
  }
}

/** Each request is slow, so edits that follow each other in the queue are deleted with one. No other key lies between theirs. */
function withRanges(writes: readonly RowWrite[], each: (write: RowWrite) => Request[]): Request[] {
  const requests: Request[] = [];
  let run: { request: Request; last: number } | undefined;
  for (const write of writes) {
    const [bucket, key, value] = write;
    if (value || bucket !== QUEUE_BUCKET || !/^\d{16}$/.test(key)) {
      requests.push(...each(write));
      run = undefined;
      continue;
    }
    const request: Request =
      run?.last === Number(key) - 1 ? run.request : ["rows", "delete", [bucket, key]];
    if (request !== run?.request) requests.push(request);
    request[3] = [bucket, key, Infinity];
    run = { request, last: Number(key) };
  }
  return requests;
}

function asOne(row: RowWrite): Request[] {
  const key = [row[0], row[1]];
  return [row[2] ? ["rows", "put", row, key] : ["rows", "delete", key]];
}

function inPieces([bucket, key, value]: RowWrite): Request[] {
  const pieces = value ? cut([bucket, key, value]) : [];
  return [
    ["rows", "delete", [bucket, key], [bucket, key, Infinity]],
    ...pieces.map((piece): Request => ["rows", "put", ...piece]),
  ];
}

/**
 * It makes all its requests at once. If it first waited to read the revision, a page that stopped meanwhile, as
 * for `confirm()`, would keep every other tab from the rows. So the browser checks the revision itself: each
 * commit adds a key that says that `expected` is past, and fails if that is there. When a block of
 * revisions is complete, one key takes the place of all of theirs.
 */
async function commit(expected: number, writes: Request[], run: Run) {
  const block = ["block", Math.floor(expected / BLOCK_REVISIONS)];
  const isLast = (expected + 1) % BLOCK_REVISIONS === 0;
  const requests: Request[] = [
    ["revision", "add", 0, block],
    ["revision", "add", 0, ["past", expected]],
    isLast ? ["revision", "delete", ["past"], ["past", expected]] : ["revision", "delete", block],
    ["revision", "put", expected + 1, 0],
  ];
  try {
    await run(requests.concat(writes));
    return expected;
  } catch (error) {
    if ((error as Error)?.name !== "ConstraintError") throw error;
    return readRevision(run);
  }
}

/** It cannot have the browser check the revision as a commit does, since that takes a write. */
async function discard(deletes: Request[], expected: number, run: Run) {
  try {
    await run([["revision", "expect", 0, expected], ...deletes]);
    return expected;
  } catch (error) {
    const found = await readRevision(run);
    if (found === expected) throw error;
    return found;
  }
}

async function runHere(db: IDBPDatabase, requests: Request[], mayHurry: boolean) {
  const [names, mode] = scopeOf(requests);
  const begin = () => db.transaction(names, mode, { durability: "strict" });
  let tx = begin();
  // After the quota has refused one, Firefox makes the next a "cleanup", which can only delete.
  if (tx.mode !== mode) tx = begin();
  const stores = Object.fromEntries(names.map((name) => [name, unwrap(tx).objectStore(name)]));
  let made: IDBRequest[];
  // A request fails before its transaction says why.
  let failed: DOMException | null | undefined;
  const note = ({ target }: Event) => (failed ??= (target as IDBRequest).error);
  unwrap(tx).addEventListener("error", note, true);
  try {
    made = requests.map(([name, method, a, b]) => {
      const store = stores[name];
      if (method === "add" || method === "put") return store[method](a, b as IDBValidKey);
      if (method !== "expect")
        return store[method](b ? IDBKeyRange.bound(a, b) : (a as IDBValidKey));
      const read = store.get(a as IDBValidKey);
      read.onsuccess = () => (read.result ?? 0) === b || tx.abort();
      mayHurry = false;
      return read;
    });
    if (mayHurry) tx.commit(); // or else it waits until the page has heard of every request
  } catch (error) {
    // A request that throws, unlike one that fails, would let those before it commit.
    tx.abort();
    await tx.done.catch(() => {});
    throw error;
  }
  if (mode === "readonly") {
    tx.done.catch(() => {}); // in Chromium it can end before a large value has been read
    return Promise.all(made.map((request) => wrap(request)));
  }
  await tx.done.catch((error) => {
    throw failed && failed.name !== "AbortError" ? failed : (tx.error ?? error);
  });
  return [];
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
