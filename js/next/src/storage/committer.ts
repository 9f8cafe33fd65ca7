// A transaction on which `commit()` is not called stays open until its page has heard of every request. A page that
// stops then holds up all the others. Where `commit()` cannot be trusted, a worker therefore makes the requests. It
// goes on while its page stands still.

/**
 * A call on an object store. `add` and `put` take a value and a key. `expect` takes a key and a number, and aborts the
 * transaction if another is stored there. The others take a key, or the two ends of a range.
 */
export type Request = [store: string, method: Method, ...args: unknown[]];
type Method = "add" | "put" | "delete" | "expect" | "get" | "getAll" | "getAllKeys";

/** Makes requests in one transaction, and returns their results. It rejects with the error that aborted that. */
export type Run = (requests: Request[]) => Promise<any[]>;

export interface Committer {
  run: Run;
  close(): void;
}

/** Returns the stores and the mode of the transaction that some requests need. */
export const scopeOf = (requests: Request[]): [string[], IDBTransactionMode] => [
  [...new Set(requests.map(([store]) => store))],
  requests[0][1].startsWith("get") ? "readonly" : "readwrite",
];

/** This is text, so that no bundler rewrites it. */
const WORKER = `
let db;
onmessage = ({ data: [id, name, version, requests, stores, mode] }) => {
  const end = (error, results) => postMessage(error ? [id, error.message, error.name] : [id, results]);
  let tx;
  try {
    if (!requests) {
      const opening = indexedDB.open(name, version);
      opening.onupgradeneeded = () => opening.transaction.abort();
      opening.onerror = () => end(opening.error);
      opening.onsuccess = () => {
        (db = opening.result).onversionchange = () => db.close();
        end();
      };
      return;
    }
    do tx = db.transaction(stores, mode, { durability: "strict" });
    while (tx.mode === "cleanup");
    const made = requests.map(([name, method, a, b]) => {
      const store = tx.objectStore(name);
      if (method === "add" || method === "put") return store[method](a, b);
      if (method !== "expect") return store[method](b ? IDBKeyRange.bound(a, b) : a);
      store.get(a).onsuccess = ({ target }) => (target.result ?? 0) === b || tx.abort();
    });
    tx.oncomplete = () => end(null, mode === "readonly" ? made.map(({ result }) => result) : []);
    tx.onabort = () => end(tx.error ?? new Error("the transaction was aborted"));
  } catch (error) {
    tx?.abort();
    end(error);
  }
};`;

/** Returns nothing if the page may not start a worker, as under some content security policies. */
export async function startCommitter(name: string, version: number) {
  let worker: Worker | undefined;
  const waiting = new Map<number, (outcome: unknown[] | Error) => void>();
  let lastId = 0;
  const run = (requests?: Request[]) =>
    new Promise((resolve, reject) => {
      worker!.postMessage([
        ++lastId,
        name,
        version,
        requests,
        ...(requests ? scopeOf(requests) : []),
      ]);
      waiting.set(lastId, (outcome) => (outcome instanceof Error ? reject : resolve)(outcome));
    });
  const end = (id: number, outcome: unknown[] | Error) => {
    waiting.get(id)?.(outcome);
    waiting.delete(id);
  };
  const close = () => {
    worker?.terminate();
    worker = undefined;
    for (const id of waiting.keys()) end(id, new Error("its worker has ended"));
  };
  let url = "";
  try {
    url = URL.createObjectURL(new Blob([WORKER], { type: "text/javascript" }));
    worker = new Worker(url);
    worker.onmessage = ({ data: [id, answer, name] }) =>
      end(id, name ? new DOMException(answer, name) : answer);
    worker.onerror = close;
    await run();
    return { run, close } as Committer;
  } catch {
    return void close();
  } finally {
    if (url) URL.revokeObjectURL(url);
  }
}
