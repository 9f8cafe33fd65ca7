// The package for Node: the core, with the WebSocket that Node 20 lacks.

import { WebSocket } from "ws";
import { open as openCore, type Socket } from "./core.js";

export * from "./core.js";

class NodeSocket extends WebSocket {
  /** A polite close would keep the process alive for 30 s when the other end is out of reach. */
  override close(): void {
    super.close();
    this.terminate();
  }
}

/** Opens a device's data. It needs no network, and connects in the background. */
export const open: typeof openCore = (options) => {
  const socket = NodeSocket as unknown as new (url: string) => Socket;
  return openCore({ ...options, WebSocket: options.WebSocket ?? socket });
};
