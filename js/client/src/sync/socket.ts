// What a connection needs of a WebSocket, and how one can end.

import type { Close } from "../wire/frames.js";

/** The part of the standard WebSocket that is used. */
export interface Socket {
  binaryType: string;
  addEventListener(type: "open" | "close" | "error", listener: () => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
  send(data: Uint8Array<ArrayBuffer>): void;
  close(): void;
}

export type SocketClass = new (url: string) => Socket;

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
