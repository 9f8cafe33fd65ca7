// The package for Node: that for browsers, with the WebSocket that Node 20 lacks, and with its own compressor.

import { scheduler } from "./base/pace.js";
import { open as openAnywhere, type Socket } from "./browser.js";
import { deflate } from "./node-deflate.js";
import { NodeSocket } from "./node-socket.js";
import { compressor } from "./wire/packed.js";

export * from "./browser.js";

/** Opens a device's data. It needs no network, and connects in the background. */
export const open: typeof openAnywhere = (options) => {
  compressor.deflate = deflate;
  scheduler.later = (run) => setImmediate(run);
  if (options.WebSocket) return openAnywhere(options);
  const WebSocket = NodeSocket as unknown as new (url: string) => Socket;
  return openAnywhere({ ...options, WebSocket, fetch: options.fetch ?? fetch });
};
