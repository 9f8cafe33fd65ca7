// A storage that starts a new SQLite file, with what is left of the old one, whichever call finds the damage.

import { messageOf } from "../base/errors.js";
import type { OpenStorage, Storage } from "./storage.js";

/** Some drivers give SQLite's code, and others only its words. */
const isCorrupt = (error: unknown) =>
  /^SQLITE_(CORRUPT|NOTADB)/.test((error as { code: string })?.code) ||
  /disk image is malformed|malformed database schema|file is not a database/.test(messageOf(error));

/** `replace` is called with the file closed. The new file must go on from the revision that both are given. */
export function recovering(
  connect: (revision: number) => Promise<OpenStorage>,
  replace: (revision: number) => Promise<void>,
): Storage {
  return {
    async open() {
      let storage: OpenStorage | undefined;
      let revision = 1;
      let onRebuilt = () => {};
      const attempt = async <T>(use: (storage: OpenStorage) => Promise<T>) => {
        try {
          return await use((storage ??= await connect(revision)));
        } catch (error) {
          if (!isCorrupt(error)) throw error;
          await storage?.close();
          storage = undefined;
          await replace(revision);
          onRebuilt();
          return use((storage = await connect(revision)));
        }
      };
      // Calls take turns, so that none uses a file that another is replacing.
      let last: Promise<unknown> = Promise.resolve();
      const inTurn = <T>(task: () => Promise<T>) => {
        const result = last.then(task);
        last = result.catch(() => {});
        return result;
      };
      const call = <T>(use: (storage: OpenStorage) => Promise<T>) => inTurn(() => attempt(use));
      await call(async () => {});
      return {
        load: () =>
          call(async (storage) => {
            const loaded = await storage.load();
            revision = loaded.revision;
            return loaded;
          }),
        commit: (expected, writes, erases) =>
          inTurn(async () => {
            revision = expected;
            const found = await attempt((storage) => storage.commit(expected, writes, erases));
            revision = found === expected ? found + 1 : found;
            return found;
          }),
        onRebuilt: (listener) => void (onRebuilt = listener),
        close: () => inTurn(async () => storage?.close()),
        files: {
          get: (key) => call((storage) => storage.files!.get(key)),
          put: (key, part) => call((storage) => storage.files!.put(key, part)),
        },
      };
    },
  };
}
