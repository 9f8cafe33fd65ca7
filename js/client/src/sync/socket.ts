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

/** Why a connection ended: a server's Close, or one of three causes of the device's own. After silence, `url` is a node that answered. */
export type Ending = Pick<Close, "cause" | "reason"> &
  Partial<Close> & {
    /** The server said more than Welcome, and the device failed at none of it. */
    useful?: boolean;
    /** It fell silent before it had shown that the link can carry a push in time. */
    mayBeSlow?: boolean;
    /** How long the device stays away first, unless it gets work. A node's idle devices so give way to those for which somebody waits. */
    idleMs?: number;
  };
export const LOST = "lost";
export const SILENT = "silent";
/** A remembered node has refused the device, or has had its time. Its address may belong to another cluster by now, so only the app's own URLs are believed. */
export const DOUBTED = "doubted";
