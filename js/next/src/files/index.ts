// What a database has for files. The SDK's main entry points add it, and `/core` leaves it out.
//
// It is imported statically. A browser never repeats a failed `import()`, and a tablet may be underground
// by the time that its user takes the first photo.

import { FILES, UPLOADS } from "../store/layout.js";
import type { Store } from "../store/store.js";
import { Copies } from "./copies.js";
import { FileService } from "./service.js";
import type { FileKeeper, Files, Host } from "./types.js";

/** A database that has no files does no work for them. */
export function keepFiles(host: Host): FileKeeper {
  let started: FileService | undefined;
  const service = () => (started ??= new FileService(host));
  const needed = () => host.store.rows.all(UPLOADS).size + host.store.rows.all(FILES).size > 0;
  host.store.emptyCache = async () => void (needed() && (await service().tidy(true)));
  const call =
    (name: Exclude<keyof Files, "watch">) =>
    async (...args: unknown[]) =>
      (service()[name] as (...args: unknown[]) => never)(...args);
  return {
    files: {
      add: call("add"),
      get: call("get"),
      bytes: call("bytes"),
      prefetch: call("prefetch"),
      uploads: call("uploads"),
      uploaded: call("uploaded"),
      discard: call("discard"),
      watch(ref, listener) {
        let stop: (() => void) | undefined;
        let stopped = false;
        Promise.resolve()
          .then(() => stopped || (stop = service().watch(ref, listener)))
          .catch(host.options.onError ?? console.error);
        return () => ((stopped = true), stop?.());
      },
    },
    update: () => void (started ? started.update() : needed() && service()),
    tidy: async () => void (needed() && (await service().tidy())),
  };
}

keepFiles.emptyCache = (store: Store) => new Copies(store, () => "").tidy(0);
