// Loads the TypeScript SDK as it is shipped, and chooses the transport of each database that a check opens.

import { createRequire } from "node:module";
import { pathToFileURL } from "node:url";
import { ROOT, type Product } from "../product.ts";

/** Requires a package that the SDK depends on. */
export const requireDependency = createRequire(`${ROOT}js/client/`);

/** A WebSocket on a network that refuses every upgrade. */
class RefusedSocket {
  addEventListener(type: string, listener: () => void) {
    if (type === "error") setTimeout(listener);
  }

  close() {}
}

/** Returns the options of `open` that leave it one transport. LAB_TRANSPORT overrules the check's own choice. */
function network(blocksWebSockets?: boolean): object {
  const transport = process.env.LAB_TRANSPORT || (blocksWebSockets ? "http" : "");
  if (transport === "") return {};
  if (transport === "http") return { WebSocket: RefusedSocket, fetch };
  // An app that gives a class of socket and no `fetch` never falls back.
  if (transport === "websocket") return { WebSocket: requireDependency("ws") };
  throw new Error(`LAB_TRANSPORT must be websocket or http, and not "${transport}"`);
}

/** Returns the exports of the SDK, of its storage in memory and of `modules`. Its `open` also takes `blocksWebSockets`. */
export async function loadSdk(product: Product, ...modules: string[]) {
  const load = (name: string) => import(pathToFileURL(`${product.sdk}/${name}.js`).href);
  const loaded = await Promise.all(["index", "storage/memory", ...modules].map(load));
  const sdk = Object.assign({}, ...loaded);
  const open = ({ blocksWebSockets, ...options }: { blocksWebSockets?: boolean }) =>
    sdk.open("WebSocket" in options ? options : { ...network(blocksWebSockets), ...options });
  return { ...sdk, open };
}
