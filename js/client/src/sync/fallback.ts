// Chooses between a WebSocket and ordinary requests, for each connection. Its users see only a socket.
//
// A network blocks WebSockets by refusing the upgrade, by never answering it, or by allowing it and then carrying
// nothing. An outage can look like any of these, so a device that has fallen back keeps trying to return.

import { entry } from "../base/data.js";
import { PATH } from "../wire/frames.js";
import { PollingSocket, type Fetch } from "./polling.js";
import { SocketEvents } from "./socket-events.js";
import type { Socket, SocketClass } from "./socket.js";

/** How long a WebSocket has to open before requests race it. */
const HEAD_START_MS = 2500;
/** A brief connection can need two tries to bring anything: see brevity.ts. */
const MAX_SILENCE = 3;
const RETURN_EVERY_MS = 60_000;

/** How connections have fared. There is one for edits and one for files, since a proxy may allow upgrades for only one path. */
interface History {
  /** The last WebSocket brought a message. */
  worked?: boolean;
  /** Counts the WebSockets in a row that opened and brought nothing. One that the device gave up on counts twice, as that takes long. */
  silence: number;
  /** A connection that is open, and made of requests. */
  polling?: Socket;
}

/** An app's own class of socket may add headers or pin a certificate, so it falls back only to a `fetch` that the app gives too. */
export function socketsFor(options: { WebSocket?: SocketClass; fetch?: Fetch }): SocketClass {
  if (options.WebSocket && !options.fetch) return options.WebSocket;
  const WebSocket: SocketClass = options.WebSocket ?? globalThis.WebSocket;
  const histories = new Map<boolean, History>();
  const historyOf = (url: string) =>
    entry(histories, url.includes(PATH), (): History => ({ silence: 0 }));

  return class extends SocketEvents {
    batched = false;

    /** Those that are racing to open, and then the one that won. */
    private sockets: Socket[] = [];
    private hasSent = false;
    private mayPoll = true;
    /** It is made of requests because WebSockets were silent. If it brings nothing either, one WebSocket is tried next. */
    private isOnTrial = false;
    private timer?: ReturnType<typeof setTimeout>;
    private probe?: Socket;
    private readonly history;

    constructor(private readonly url: string) {
      super();
      const history = (this.history = historyOf(url));
      if (history.silence >= MAX_SILENCE) {
        this.isOnTrial = true;
        this.poll().addEventListener("message", () => {
          this.isOnTrial = false;
          history.silence = MAX_SILENCE;
        });
      } else if (!WebSocket || historyOf(PATH).polling) {
        this.poll();
      } else {
        const socket = this.race(new WebSocket(url));
        socket.addEventListener("message", () => this.noteWorked());
        this.timer = setTimeout(() => this.fallBack(), HEAD_START_MS);
      }
    }

    send(data: Uint8Array<ArrayBuffer>): void {
      if (!this.hasSent && !this.batched) this.history.silence++;
      this.hasSent = true;
      this.sockets[0]?.send(data);
    }

    close(): void {
      const { history } = this;
      if (history.polling === this) history.polling = undefined;
      else if (this.hasSent && history.silence > 0) history.silence++;
      if (this.isOnTrial) history.silence = Math.min(history.silence, MAX_SILENCE - 1);
      this.hasSent = this.isOnTrial = false;
      this.probe?.close();
      this.keep();
    }

    /** Closes all but these. */
    private keep(...kept: Socket[]): void {
      const { sockets } = this;
      this.sockets = kept;
      this.mayPoll = false;
      clearTimeout(this.timer);
      for (const socket of sockets) if (!kept.includes(socket)) socket.close();
    }

    private noteWorked(): void {
      Object.assign(this.history, { worked: true, silence: 0 });
    }

    private fallBack(): void {
      if (!this.mayPoll) return;
      // The first failure after a WebSocket that worked is more likely a node's than the network's.
      if (this.history.worked) this.history.worked = false;
      else this.poll();
    }

    private poll(): Socket {
      this.mayPoll = false;
      const socket = new PollingSocket(this.url.replace(/^ws/i, "http"), options.fetch ?? fetch);
      return this.race(socket, () => {
        this.history.polling = this;
        this.batched = true;
        if (WebSocket) this.tryToReturn();
      });
    }

    private race(socket: Socket, onWin = () => {}): Socket {
      const on = (type: string, listener: (data: unknown) => void) =>
        socket.addEventListener(type as "message", (event) => {
          if (this.sockets.includes(socket)) listener(event?.data);
        });
      const lose = () => {
        this.sockets = this.sockets.filter((other) => other !== socket);
        this.hasSent = false;
        socket.close();
        this.fallBack();
        if (this.sockets.length === 0) this.emit("close");
      };
      this.sockets.push(socket);
      socket.binaryType = "arraybuffer";
      on("open", () => {
        this.keep(socket);
        onWin();
        this.emit("open");
      });
      on("message", (data) => this.emit("message", data));
      on("close", lose);
      on("error", lose);
      return socket;
    }

    /** Ends the connection once a WebSocket works, so that the next is one. A node answers an empty message with a Close. */
    private tryToReturn(): void {
      this.timer = setTimeout(() => {
        this.tryToReturn();
        this.probe?.close();
        const probe = (this.probe = new WebSocket(this.url));
        probe.addEventListener("error", () => {});
        probe.addEventListener("open", () => probe.send(new Uint8Array()));
        probe.addEventListener("message", () => {
          this.close();
          this.noteWorked();
          this.emit("close");
        });
      }, RETURN_EVERY_MS);
    }
  };
}
