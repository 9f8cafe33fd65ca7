// A storage that starts a new SQLite file, with what is left of the old one, whichever call finds the damage.

import { messageOf, ShapeshiftError } from "../base/errors.js";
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
      /** What a read has found. It cannot wait for a new file, so the next call makes one. */
      let damage: unknown;
      let onRebuilt = () => {};
      const attempt = async <T>(use: (storage: OpenStorage) => Promise<T>) => {
        try {
          if (damage) throw damage;
          return await use((storage ??= await connect(revision)));
        } catch (error) {
          if (!isCorrupt(error)) throw error;
          const old = storage;
          storage = damage = undefined;
          await old?.close();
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
      const read = (bucket: string, key: string) => {
        if (!storage) throw new ShapeshiftError("storage", "the storage is being repaired");
        try {
          return storage.read!(bucket, key);
        } catch (error) {
          if (isCorrupt(error)) damage = error;
          throw error;
        }
      };
      return {
        read: (await call(async (opened) => opened.read)) && read,
        sweep: () => inTurn(async () => storage?.sweep!()),
        load: (onDemand) =>
          call(async (storage) => {
            const loaded = await storage.load(onDemand);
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
