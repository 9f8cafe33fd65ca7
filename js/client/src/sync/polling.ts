// A WebSocket made of ordinary requests: one at a time sends, while another waits to receive. Their bodies are
// the bytes that the socket would carry. Nothing is streamed, since proxies buffer and so does React Native's fetch.

import { Pace } from "../base/pace.js";
import { decodeUtf8, encodeUtf8 } from "../base/platform.js";
import { Writer } from "../wire/codec.js";
import { SocketEvents } from "./socket-events.js";
import type { Socket } from "./socket.js";

export type Fetch = (url: string, request: RequestInit) => Promise<Response>;

const MAX_REQUEST_BYTES = 128 << 10;
/** A request names its offset, so it is safe to repeat. A load balancer may give the next try to a healthier node. */
const TRIES = 3;
const CLOSE_TIMEOUT_MS = 1000;
const TYPE = "application/octet-stream";
/** The first byte of a frame that is a whole binary message (RFC 6455). The only other that a node sends is its close. */
const BINARY = 0x82;

export class PollingSocket extends SocketEvents implements Socket {
  private name = "";
  private readonly unsent: Uint8Array[] = [];
  private sending?: Promise<void>;
  private sent = 0;
  private closed = false;
  private aborted = false;
  /** Each has its own, since Node's fetch leaves a listener on every signal that it is given. */
  private readonly requests = new Set<AbortController>();

  constructor(
    private readonly url: string,
    private readonly fetch: Fetch,
  ) {
    super();
    this.receiveAll().then(this.fail, this.fail);
  }

  send(data: Uint8Array): void {
    // A frame from a client must have a mask. This one is zeros, since no proxy can take a body for a request.
    const { length } = data;
    const low = [length >> 8, length];
    const size =
      length < 126
        ? [128 + length]
        : length < 1 << 16
          ? [254, ...low]
          : [255, 0, 0, 0, 0, length >> 24, length >> 16, ...low];
    this.unsent.push(new Uint8Array([BINARY, ...size, 0, 0, 0, 0]), data);
    if (!this.closed) this.sending ??= this.sendAll().catch(this.fail);
  }

  /** As on a WebSocket, what has been sent goes first, such as the device's last report. */
  close(): void {
    if (this.closed) return;
    this.closed = true;
    const abort = () => {
      clearTimeout(timer);
      this.aborted = true;
      this.requests.forEach((request) => request.abort());
    };
    const timer = setTimeout(abort, CLOSE_TIMEOUT_MS);
    if (!this.name) return abort();
    // If this fails, the node notices the silence.
    Promise.resolve(this.sending)
      .then(() => this.post(`close ${this.name} 0`))
      .then(abort, abort);
  }

  private readonly fail = () => {
    if (this.closed) return;
    this.close();
    this.emit("close");
  };

  private async sendAll(): Promise<void> {
    await Promise.resolve(); // so that the messages of one turn share a request
    while (this.unsent.length > 0) {
      const bytes = join(this.unsent.splice(0));
      for (let at = 0; at < bytes.length; at += MAX_REQUEST_BYTES) {
        const data = bytes.subarray(at, at + MAX_REQUEST_BYTES);
        await this.post(`send ${this.name} ${this.sent}`, data);
        this.sent += data.length;
      }
    }
    this.sending = undefined;
  }

  private async receiveAll(): Promise<void> {
    this.name = decodeUtf8(await this.post("open"));
    this.emit("open");
    const pace = new Pace();
    for (let received = 0, bytes: Uint8Array = new Uint8Array(); !this.closed;) {
      const more = await this.post(`receive ${this.name} ${received}`);
      received += more.length;
      bytes = join([bytes, more]);
      while (bytes.length > 1) {
        if (bytes[0] !== BINARY || this.closed) return;
        const start = bytes[1] < 126 ? 2 : bytes[1] === 126 ? 4 : 10;
        const size = bytes.subarray(start === 2 ? 1 : 2, start);
        const end = start + size.reduce((sum, byte) => 256 * sum + byte, 0);
        if (end > bytes.length) break;
        const began = performance.now();
        this.emit("message", bytes.slice(start, end).buffer);
        bytes = bytes.subarray(end);
        await pace.spend(began);
      }
    }
  }

  private async post(line: string, ...data: Uint8Array[]): Promise<Uint8Array> {
    const { url, fetch } = this; // a browser's fetch may not be called as a method
    const body = join([encodeUtf8(`${line}\n`), ...data]) as Uint8Array<ArrayBuffer>;
    const headers = { "Content-Type": TYPE };
    for (let tries = this.name ? TRIES : 1; tries > 0 && !this.aborted; tries--) {
      const request = new AbortController();
      this.requests.add(request);
      try {
        const answer = await fetch(url, { method: "POST", headers, body, signal: request.signal });
        const bytes = new Uint8Array(await answer.arrayBuffer());
        // A captive portal answers 200 too, with a page.
        if (answer.status === 200 && answer.headers.get("Content-Type")?.startsWith(TYPE))
          return bytes;
        if (answer.status < 500) break;
      } catch {
        // The next try may get through.
      } finally {
        this.requests.delete(request);
      }
    }
    throw new Error("a request has failed");
  }
}

const join = (parts: Uint8Array[]) => parts.reduce((w, part) => w.raw(part), new Writer()).finish();
