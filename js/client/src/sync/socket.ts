// What a connection needs of a WebSocket, and how one can end.

import { PATH, type Close } from "../wire/frames.js";

/** The part of the standard WebSocket that is used. */
export interface Socket {
  binaryType: string;
  /** Set, once it is open, if it is made of requests. */
  batched?: boolean;
  addEventListener(type: "open" | "close" | "error", listener: () => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
  send(data: Uint8Array<ArrayBuffer>): void;
  close(): void;
}

export type SocketClass = new (url: string) => Socket;

/** Returns the URL of a node's WebSocket, given its base URL. */
export const socketUrl = (url: string) => url.replace(/^http/i, "ws").replace(/\/+$/, "") + PATH;

/** A socket to another node, which is opened only to tell a silent node from a slow link. */
export class LinkCheck {
  private openedAt = Infinity;
  private readonly socket: Socket;

  constructor(WebSocket: SocketClass, url: string) {
    this.socket = new WebSocket(socketUrl(url));
    this.socket.addEventListener("error", () => {}); // it then proves nothing
    this.socket.addEventListener("open", () => {
      this.openedAt = performance.now();
      this.stop();
    });
  }

  /** Reports whether the socket opened at least so long ago. */
  hasPassed(ms: number): boolean {
    return performance.now() - this.openedAt >= ms;
  }

  stop(): void {
    this.socket.close();
  }
}

/** Why a connection ended: a server's Close, or one of two causes of the device's own. */
export type Ending = Pick<Close, "cause" | "reason"> &
  Partial<Close> & {
    /** The server said more than Welcome, and the device failed at none of it. */
    useful?: boolean;
    /** It fell silent before it had shown that the link can carry a push in time. */
    mayBeSlow?: boolean;
  };
export const LOST = "lost";
export const SILENT = "silent";
