// Loads the TypeScript SDK as it is shipped, and chooses the transport of each database that a check opens.

import { createRequire } from "node:module";
import { pathToFileURL } from "node:url";
import { inspect } from "node:util";
import { ROOT } from "../product.js";
import { keepState, TELL_STATE, witnesses } from "../stuck.js";

process.on(TELL_STATE, () => keepState(`the devices of process ${process.pid}`));

/** Requires a package that the SDK depends on. */
export const requireDependency = createRequire(`${ROOT}js/client/`);

/** A WebSocket on a network that refuses every upgrade. */
class RefusedSocket {
  /**
   * @param {string} type
   * @param {() => void} listener
   */
  addEventListener(type, listener) {
    if (type === "error") setTimeout(listener);
  }

  close() {}
}

/**
 * Returns the options of `open` that leave it one transport. LAB_TRANSPORT overrules the check's own choice.
 * @param {boolean} [blocksWebSockets]
 */
function network(blocksWebSockets) {
  const transport = process.env.LAB_TRANSPORT || (blocksWebSockets ? "http" : "");
  if (transport === "") return {};
  if (transport === "http") return { WebSocket: RefusedSocket, fetch };
  // An app that gives a class of socket and no `fetch` never falls back.
  if (transport === "websocket") return { WebSocket: requireDependency("ws") };
  throw new Error(`LAB_TRANSPORT must be websocket or http, and not "${transport}"`);
}

/**
 * Has a database described whenever a wait runs out, for as long as anybody holds it.
 * @param {object} db
 */
function watched(db) {
  /** @type {WeakRef<any>} */
  const held = new WeakRef(db);
  witnesses.add(async () => {
    const { user, status, details, spaces, unsent, pending } = held.deref() ?? {};
    const state = { status, details, spaces, unsent, pending };
    return (
      status &&
      `## The SDK device of ${user}\n${inspect(state, { depth: 5, maxArrayLength: 5, breakLength: Infinity })}`
    );
  });
  return db;
}

/**
 * Returns the exports of the SDK, of its storage in memory and of `modules`. Its `open` also takes `blocksWebSockets`.
 * @param {import("../product.js").Product} product
 * @param {string[]} modules
 */
export async function loadSdk(product, ...modules) {
  const urls = ["index", "storage/memory", ...modules].map((name) =>
    pathToFileURL(`${product.sdk}/${name}.js`),
  );
  const loaded = await Promise.all(urls.map((url) => import(url.href)));
  const sdk = Object.assign({}, ...loaded);
  /** @param {{ blocksWebSockets?: boolean }} options */
  const open = ({ blocksWebSockets, ...options }) =>
    sdk
      .open("WebSocket" in options ? options : { ...network(blocksWebSockets), ...options })
      .then(watched);
  return { ...sdk, open };
}
