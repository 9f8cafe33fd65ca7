import { loadSdk, requireDependency } from "../../harness/devices/load-sdk.js";
import { findProduct } from "../../harness/product.js";

export const { open, sqlite } = await loadSdk(findProduct(), "storage/sqlite");
/** What the SDK connects with under Node 20, for probes that come between it and its socket. */
export const WebSocket = requireDependency("ws");
