// One WebSocket from start to end: it gives a session its socket, its clock and its disk.

import { messageOf } from "../errors.js";
import type { Store } from "../store/store.js";
import { decodeFrames, encodeFrames, PATH } from "../wire/frames.js";
import type { Close, DeviceFrame, ServerFrame } from "../wire/frames.js";
import { batchLength, type Session, type Want } from "./session.js";

/** The part of the standard WebSocket that is used. */
export interface Socket {
  binaryType: string;
  addEventListener(type: "open" | "close" | "error", listener: () => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
  send(data: Uint8Array<ArrayBuffer>): void;
  close(): void;
}

export type SocketClass = new (url: string) => Socket;

/** Time is counted in ticks, so that neither a wrong clock nor a sleeping tablet can upset it. */
const TICK_MS = 500;
const IDLE_PING_MS = 30_000;
const WAITING_PING_MS = 2000;
/** A push of up to this size does not hold up a Ping, even on a slow link. */
const SMALL_PUSH_BYTES = 2 << 10;
/** The least wait after Verdicts that have decided nothing. */
const MIN_PAUSE_MS = 50;
/** A token is renewed when this much of its life has passed. */
const RENEW_FRACTION = 0.7;
/** How soon a renewal that has brought no Welcome is tried again. */
const RENEW_AGAIN_MS = 5000;
/** A socket cannot be told to wait, so one that is this far ahead of the disk is dropped. */
const MAX_INBOX_BYTES = 128 << 20;

/** Why a connection ended: a server's Close, or one of two causes of the device's own. */
export type Ending = Pick<Close, "cause" | "reason"> & Partial<Close>;
export const LOST = "lost";
export const SILENT = "silent";

export interface ConnectionOptions {
  WebSocket: SocketClass;
  /** The base URL of a node. */
  url: string;
  hello: DeviceFrame;
  /** How long the socket may take to open, or a Ping to bring anything. */
  patienceMs: number;
  /** The same, for a Ping that can be behind nothing but a small push. */
  shortPatienceMs: number;
  wants(): ReadonlyMap<string, Want>;
  /** Returns a new token for the same user. */
  renew(): Promise<string>;
  onProgress(): void;
}

export class Connection {
  readonly ended: Promise<Ending>;

  private readonly socket: Socket;
  private readonly ticker = setInterval(() => this.tick(), TICK_MS);
  private resolve!: (ending: Ending) => void;
  private state: "opening" | "open" | "ended" = "opening";
  private pause?: ReturnType<typeof setTimeout>;

  private readonly inbox: ServerFrame[] = [];
  /** The size of each message in the inbox, under its last frame. */
  private readonly sizes = new Map<ServerFrame, number>();
  private inboxBytes = 0;
  private draining?: Promise<void>;

  private sinceSentMs = 0;
  private sinceHeardMs = 0;
  /** Undefined unless the socket is opening, or a Ping has brought nothing yet. */
  private unansweredMs?: number = 0;
  private renewInMs = Infinity;
  private lastPushBytes = 0;

  constructor(
    private readonly store: Store,
    private readonly session: Session,
    private readonly options: ConnectionOptions,
  ) {
    this.ended = new Promise((resolve) => (this.resolve = resolve));
    try {
      const url = options.url.replace(/^http/i, "ws").replace(/\/+$/, "") + PATH;
      this.socket = new options.WebSocket(url);
    } catch (error) {
      clearInterval(this.ticker);
      throw error;
    }
    this.socket.binaryType = "arraybuffer";
    this.socket.addEventListener("open", () => this.opened());
    this.socket.addEventListener("message", ({ data }) => this.receive(data as ArrayBuffer));
    // Frames that came first are still handled, since a Close may be among them.
    const lost = async () => {
      await this.draining;
      this.end({ cause: LOST, reason: `there is no connection to ${options.url}` });
    };
    this.socket.addEventListener("close", lost);
    this.socket.addEventListener("error", lost);
  }

  /** Sends whatever the store and the tabs now call for. */
  flush(): void {
    if (this.state === "open")
      this.attempt(() => this.send(this.session.plan(this.options.wants())));
  }

  end(ending: Ending): void {
    if (this.state === "ended") return;
    this.state = "ended";
    clearInterval(this.ticker);
    clearTimeout(this.pause);
    this.socket.close();
    this.resolve(ending);
  }

  private opened(): void {
    if (this.state === "ended") return;
    this.state = "open";
    this.unansweredMs = undefined;
    // Hello goes alone: in one message with a backlog, it might never cross a slow link in time.
    this.attempt(() => this.send([this.options.hello]));
    this.flush();
  }

  private send(frames: DeviceFrame[]): void {
    if (frames.length === 0 || this.state !== "open") return;
    this.sinceSentMs = 0;
    const message = encodeFrames(frames) as Uint8Array<ArrayBuffer>;
    if (frames.some((frame) => frame.kind === "push")) this.lastPushBytes = message.length;
    this.socket.send(message);
  }

  private receive(message: ArrayBuffer): void {
    if (this.state !== "open") return;
    this.sinceHeardMs = 0;
    this.unansweredMs = undefined;
    this.attempt(() => {
      const frames = decodeFrames(new Uint8Array(message));
      if (frames.length === 0) return;
      for (const frame of frames) this.inbox.push(frame);
      this.sizes.set(frames.at(-1)!, message.byteLength);
      this.inboxBytes += message.byteLength;
      if (this.inboxBytes > MAX_INBOX_BYTES) throw new Error("the storage cannot keep up");
      this.draining ??= this.drain();
    });
  }

  private async drain(): Promise<void> {
    try {
      do {
        const batch = this.inbox.splice(0, batchLength(this.inbox));
        await this.store.transact(
          (tx) => this.state === "open" && this.session.record(tx, batch),
          () => this.state === "open" && batch.forEach((frame) => this.note(frame)),
        );
        this.flush();
        if (this.state === "open") this.options.onProgress();
      } while (this.inbox.length > 0 && this.state === "open");
    } catch (error) {
      this.fail(error);
    }
    this.draining = undefined;
  }

  private note(frame: ServerFrame): void {
    this.inboxBytes -= this.sizes.get(frame) ?? 0;
    this.sizes.delete(frame);
    this.session.note(frame);
    if (frame.kind === "close") this.end(frame);
    if (frame.kind === "welcome") this.renewInMs = frame.expiresIn * RENEW_FRACTION || Infinity;
    if (frame.kind === "verdicts" && this.session.paused) {
      const resume = () => {
        this.session.paused = false;
        this.flush();
      };
      this.pause = setTimeout(resume, Math.max(frame.wait, MIN_PAUSE_MS));
    }
  }

  private get patienceMs(): number {
    const { waiting, catchingUp } = this.session;
    const light = waiting && !catchingUp && this.lastPushBytes <= SMALL_PUSH_BYTES;
    return light ? this.options.shortPatienceMs : this.options.patienceMs;
  }

  private tick(): void {
    this.sinceSentMs += TICK_MS;
    this.sinceHeardMs = this.session.waiting ? this.sinceHeardMs + TICK_MS : 0;
    if (this.unansweredMs !== undefined) {
      this.unansweredMs += TICK_MS;
      if (this.unansweredMs < this.patienceMs) return;
      return this.end({ cause: SILENT, reason: `${this.options.url} does not answer` });
    }
    if (this.sinceSentMs >= IDLE_PING_MS || this.sinceHeardMs >= WAITING_PING_MS) {
      this.unansweredMs = 0;
      this.attempt(() => this.send([{ kind: "ping" }]));
    }
    if ((this.renewInMs -= TICK_MS) <= 0) {
      this.renewInMs = RENEW_AGAIN_MS;
      // If no token comes in time, the server closes with needs_auth, and the app hears of that.
      this.options
        .renew()
        .then((token) => this.send([{ kind: "token", token }]))
        .catch(() => {});
    }
  }

  private attempt(action: () => void): void {
    try {
      action();
    } catch (error) {
      this.fail(error);
    }
  }

  /** Whatever went wrong, a new connection starts again from what is in the store. */
  private fail(error: unknown): void {
    this.end({ cause: LOST, reason: messageOf(error) });
  }
}
