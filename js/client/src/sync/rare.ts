// What most launches have no use for. A bundler makes a chunk of this file, which on-demand.ts fetches.

export { changeEpoch } from "../store/restore.js";
export { leave } from "./leave.js";
export { askToMove } from "./moves.js";
export { Relay } from "./relay.js";
export { retryAllowed } from "./retries.js";
