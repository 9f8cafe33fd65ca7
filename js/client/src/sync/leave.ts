// Leaving a node, once the app's URLs have not spoken for it for too long.

import { DOUBTED, socketUrl, type SocketClass } from "./socket.js";

/** Even a URL that the device has dialled itself may come to name another cluster. A connection lasts up to half as long again as this. */
export const MIN_STAY_MS = 70 * 60_000;
const RETRY_MS = 60_000;

/** The little that this needs of a connection. */
interface Connection {
  readonly ended: Promise<unknown>;
  end(ending: { cause: typeof DOUBTED; reason: string }): void;
}

/** Ends a connection once one of the app's own URLs opens. While none does, its node is the best that there is. */
export async function leave(
  connection: Connection,
  WebSocket: SocketClass,
  urls: readonly string[],
) {
  for (let turn = 0, hasEnded = false; !hasEnded; turn++) {
    const socket = new WebSocket(socketUrl(urls[turn % urls.length]));
    socket.addEventListener("error", () => {});
    socket.addEventListener("open", () =>
      connection.end({ cause: DOUBTED, reason: "it is time to come in by the app's URLs again" }),
    );
    hasEnded = await new Promise((resolve) => {
      const timer = setTimeout(resolve, RETRY_MS, false);
      void connection.ended.then(() => {
        clearTimeout(timer);
        resolve(true);
      });
    });
    socket.close();
  }
}
