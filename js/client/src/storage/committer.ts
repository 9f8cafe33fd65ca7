// A transaction on which `commit()` is not called stays open until its page has heard of every request. A page that
// stops then holds up all the others. Where `commit()` cannot be trusted, a worker therefore makes the requests. It
// goes on while its page stands still.

/** A call on an object store. A range is given by its two ends. */
export type Request = [store: string, method: "add" | "put" | "delete", ...args: unknown[]];

export interface Committer {
  /** Makes the requests in one transaction. It rejects with the error that aborted that. */
  run(requests: Request[]): Promise<void>;
  close(): void;
}

/** This is text, so that no bundler rewrites it. */
const WORKER = `
let db;
onmessage = ({ data: [id, name, version, stores, requests] }) => {
  const end = (error) => postMessage(error ? [id, error.message, error.name] : [id]);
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
    tx = db.transaction(stores, "readwrite", { durability: "strict" });
    for (const [store, method, a, b] of requests)
      tx.objectStore(store)[method](method === "delete" && b ? IDBKeyRange.bound(a, b) : a, b);
    tx.oncomplete = () => end();
    tx.onabort = () => end(tx.error ?? new Error("the transaction was aborted"));
  } catch (error) {
    tx?.abort();
    end(error);
  }
};`;

/** Returns nothing if the page may not start a worker, as under some content security policies. */
export async function startCommitter(name: string, version: number, stores: string[]) {
  let worker: Worker | undefined;
  const waiting = new Map<number, (error?: Error) => void>();
  let lastId = 0;
  const run = (requests?: Request[]) =>
    new Promise<void>((resolve, reject) => {
      worker!.postMessage([++lastId, name, version, stores, requests]);
      waiting.set(lastId, (error) => (error ? reject(error) : resolve()));
    });
  const end = (id: number, error?: Error) => {
    waiting.get(id)?.(error);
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
    worker.onmessage = ({ data: [id, message, name] }) =>
      end(id, name && new DOMException(message, name));
    worker.onerror = close;
    await run();
    return { run, close } as Committer;
  } catch {
    return void close();
  } finally {
    if (url) URL.revokeObjectURL(url);
  }
}
