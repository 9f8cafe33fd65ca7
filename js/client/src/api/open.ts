import { checkSpace } from "./collection.js";
import { convert } from "./convert.js";
import { Database } from "./database.js";
import { invalid, isFull } from "../base/errors.js";
import type { KeepFiles } from "../files/types.js";
import type { Bundle } from "../lens/index.js";
import { Pace } from "../base/pace.js";
import { randomName } from "../base/random.js";
import { keep } from "../store/copies.js";
import {
  bundleKey,
  BUNDLES,
  checkFormat,
  DEVICE,
  initialize,
  isOfRelease01,
  SPACES,
  raiseFormat,
} from "../store/layout.js";
import { repair } from "../store/repair.js";
import { withRoom } from "../store/room.js";
import type { Transaction } from "../store/rows.js";
import { Store } from "../store/store.js";
import { Credentials } from "../sync/credentials.js";
import type { QuickLaunch } from "./quick-launch.js";
import type { Options, SchemaTypes, Untyped } from "./types.js";

/** How long `open` waits for a token callback to say who the user is. */
const IDENTIFY_TIMEOUT_MS = 1000;

/** Opens a device's data. It needs no network, and connects in the background. */
export const open = <C extends SchemaTypes<C> = Untyped>(options: Options<C>) => openWith(options);

export async function openWith<C extends SchemaTypes<C>>(
  options: Options<C>,
  keepFiles?: KeepFiles,
  quickLaunch?: QuickLaunch,
): Promise<Database<C>> {
  const { version, versions } = (options.schema ?? {}) as Bundle;
  const own = versions?.find((v) => v.number === version);
  if (!own) throw invalid("`schema` must be the one that `shapeshift gen` wrote");
  if (!options.storage?.open) throw invalid("`storage` must be sqlite(), indexeddb() or the like");
  const { spaces = [], token, user } = options;
  spaces.forEach(checkSpace);
  const urls = [options.url ?? []].flat();
  const badUrl = urls.find((url) => !/^(http|ws)s?:\/\/./i.test(url));
  if (badUrl !== undefined) throw invalid(`"${badUrl}" is not an http or https URL`);

  const store = await Store.open(options.storage, quickLaunch?.load);
  try {
    if (isOfRelease01(store.rows)) await convert(store, { version, versions });
    checkFormat(store.rows);
    if (keepFiles) store.emptyCache = () => keepFiles.emptyCache(store);
    const write = <T>(step: (tx: Transaction) => T) => withRoom(store, () => store.transact(step));
    if (store.mayNeedRepair && (await write((tx) => repair(tx, randomName()))))
      store.repaired = true;
    const credentials = new Credentials(store, token, user);
    const identified = typeof token === "function" ? identify(credentials) : undefined;
    if (user === undefined) await identified?.soon;
    // All that a new version adds to a store is its bundle. Nothing that is there is touched.
    // If even that does not fit, the pending edits must still get out.
    const unlessFull = (error: unknown) => {
      if (!isFull(error) || !store.rows.get(DEVICE, "")) throw error;
    };
    await write((tx) => {
      initialize(tx, randomName());
      tx.put(BUNDLES, bundleKey(version, own.fingerprint), { version, versions });
      for (const space of spaces) keep(tx, space);
      raiseFormat(tx);
    }).catch(unlessFull);
    await credentials.signIn().catch(unlessFull);
    await loadTables(store);
    // A token that comes late may be newer than that of the tab which has the connection.
    const signIn = () => credentials.signIn();
    identified?.ever.then(signIn, signIn).catch(() => {});
    const db = new Database(store, credentials, options, keepFiles, quickLaunch);
    if (urls.length > 0 && options.connect !== false) db.connect();
    await Database.prepare(db);
    return db;
  } catch (error) {
    await store.close();
    throw error;
  }
}

/** Builds the tables' hash indexes a slice at a time, since showing the pending edits needs them. */
async function loadTables({ rows }: Store): Promise<void> {
  const pace = new Pace();
  for (const space of rows.all(SPACES).keys()) {
    const copy = rows.copy(space);
    for (let next; (next = copy.unloaded()[0]);) {
      const start = performance.now();
      copy.load(next.table);
      await pace.spend(start);
    }
  }
}

/** While a callback is slow, the device is nobody's. One that fails, as it may offline, leaves the last user in place. */
function identify(credentials: Credentials) {
  const ever = credentials.token();
  const soon = new Promise<void>((resolve) => {
    const done = () => {
      clearTimeout(timer);
      resolve();
    };
    const timer = setTimeout(done, IDENTIFY_TIMEOUT_MS);
    ever.then(done, done);
  });
  return { soon, ever };
}
