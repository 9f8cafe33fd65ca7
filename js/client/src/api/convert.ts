// Opening a store of release 0.1. The code that converts it is fetched only now, since most launches have no use for it.

import { isFull, messageOf, ShapeshiftError } from "../base/errors.js";
import type { Bundle } from "../lens/index.js";
import { isOfRelease01 } from "../store/layout.js";
import type { Store } from "../store/store.js";

export async function convert(store: Store, bundle: Bundle): Promise<void> {
  try {
    const { upgrade } = await import("../upgrade/index.js");
    // Another tab may get there first.
    const attempt = (frugal: boolean) =>
      store.transact((tx) => isOfRelease01(tx) && upgrade(tx, bundle, frugal));
    await attempt(false).catch((error) => {
      if (!isFull(error)) throw error;
      return attempt(true);
    });
  } catch (cause) {
    const problem = `the storage is of release 0.1, and could not be converted: ${messageOf(cause)}`;
    const code = cause instanceof ShapeshiftError ? cause.code : "storage";
    throw new ShapeshiftError(code, `${problem}. Nothing in it has been lost`, { cause });
  }
}
