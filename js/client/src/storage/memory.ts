import { entry } from "../base/data.js";
import type { OpenStorage, Row, Storage, Tabs } from "./storage.js";

type Listener = (message: unknown) => void;

/**
 * Keeps data for as long as the returned object lives. To open it again is to relaunch the app,
 * and to have it open twice at once is to have two tabs.
 */
export function memory(): Storage {
  const rows = new Map<string, Row>();
  const inboxes = new Set<Listener[]>();
  const withLock = locks();
  let revision = 0;
  return {
    async open(): Promise<OpenStorage> {
      const inbox: Listener[] = [];
      inboxes.add(inbox);
      const post = (message: unknown) => {
        for (const other of inboxes) {
          if (other === inbox) continue;
          queueMicrotask(() => other.forEach((listener) => listener(message)));
        }
      };
      return {
        load: async () => ({
          revision,
          rows: [...rows.values()].sort((a, b) => (a[1] < b[1] ? -1 : 1)),
        }),
        revision: async () => revision,
        async commit(expected, writes) {
          if (expected !== revision) return revision;
          for (const [bucket, key, value] of writes) {
            const name = `${bucket}\n${key}`;
            if (value) rows.set(name, [bucket, key, value]);
            else rows.delete(name);
          }
          return revision++;
        },
        close: async () => void inboxes.delete(inbox),
        tabs: { withLock, post, listen: (listener) => inbox.push(listener) },
      };
    },
  };
}

function locks(): Tabs["withLock"] {
  /** For each lock, its holder and then those who wait. */
  const queues = new Map<string, (() => void)[]>();
  return async (name, work, signal) => {
    const queue = entry(queues, name, () => []);
    let wake!: () => void;
    const turn = new Promise<void>((resolve) => queue.push((wake = resolve)));
    signal?.addEventListener("abort", wake);
    try {
      if (queue[0] !== wake && !signal?.aborted) await turn;
      if (signal?.aborted) throw signal.reason;
      return await work();
    } finally {
      signal?.removeEventListener("abort", wake);
      queue.splice(queue.indexOf(wake), 1);
      if (queue.length > 0) queue[0]();
      else queues.delete(name);
    }
  };
}
