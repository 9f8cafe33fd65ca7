// The SDK as it is built and shipped, not its sources.
export { open } from "../../js/client/dist/index.js";
export { sqlite } from "../../js/client/dist/storage/sqlite.js";
