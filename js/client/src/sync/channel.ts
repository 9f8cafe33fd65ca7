// The framing of one connection, with no socket, clock or disk. It lies under the session, which
// sees only whole frames. Towards the server, it cuts pushes into parts and keeps within the
// window. From the server, it joins parts, and expands short changes and echoes into full changes.

import { ProtocolError, Writer } from "../wire/codec.js";
import { CHANGE, decodeFrames, splitFrames } from "../wire/decode.js";
import { encodeFrames } from "../wire/encode.js";
import { REMEMBERED_CHANGES } from "../wire/frames.js";
import type { Change, DeviceFrame, Hello, Pace, ServerFrame } from "../wire/frames.js";
import { Brevity } from "./brevity.js";
import type { Inbox } from "./inbox.js";
import type { Pushes } from "./push.js";
import { Window } from "./window.js";

export class Channel {
  /** Told how long each Pong took. */
  onMeasure: (ms: number) => void = () => {};
  /** What the node has last asked for, in milliseconds. */
  pace: Omit<Pace, "kind"> = { quiet: 0, spread: 0 };

  readonly window = new Window();
  /** Small frames, which go in the next message whatever the window says. */
  private due: DeviceFrame[] = [];
  private welcome = { subject: "", node: 0, epoch: 0 };
  /** The ring that a short change refers to. */
  private readonly changes: Change[] = [];
  private remembered = 0;

  constructor(
    private readonly hello: Hello,
    private readonly pushes: Pushes,
    private readonly inbox: Inbox,
    private readonly brevity = new Brevity(),
  ) {
    pushes.reconnect();
    this.window.brief = brevity.brief;
  }

  /** Reports whether a Ping has no Pong. */
  get pinged(): boolean {
    return this.window.pings > 0;
  }

  /** Returns the first message. It has only what the server must know before it sends anything. */
  open(now: number, report: DeviceFrame[] = []): Uint8Array {
    const { hello, brevity, inbox } = this;
    // The server reads nothing past a Kept if it refuses the device.
    const frames = [...brevity.greeting(hello), ...report, ...inbox.reconnect(brevity.brief)];
    return this.seal(new Writer().raw(encodeFrames(frames)), now);
  }

  /** Returns a message with only a Ping. */
  ping(now: number): Uint8Array {
    return this.seal(new Writer(), now, true);
  }

  /** Yields the messages that may go now: these frames, and then as much of the queue as there is room for. */
  *messages(frames: readonly DeviceFrame[], now: () => number): Iterable<Uint8Array> {
    const { window, pushes, inbox } = this;
    let message = new Writer().raw(encodeFrames([...this.due, ...pushes.drops(), ...frames]));
    this.due = [];
    while (window.open) {
      if (message.size >= window.cut) {
        yield this.seal(message, now());
        message = new Writer();
      } else if (!pushes.write(message, window, inbox)) {
        break;
      }
    }
    if (message.size > 0) yield this.seal(message, now());
  }

  /** Returns the frames of a message that are for the session. */
  receive(message: Uint8Array, now: number): ServerFrame[] {
    return splitFrames(message).flatMap((bytes) => {
      const frames = decodeFrames(bytes);
      if (bytes[0] === CHANGE) {
        const header = { ...(frames[0] as Change), edits: [], results: [] };
        this.changes[this.remembered++ % REMEMBERED_CHANGES] = header;
      }
      return frames.flatMap((frame) => this.handle(frame, now));
    });
  }

  private handle(frame: ServerFrame, now: number): ServerFrame | ServerFrame[] {
    const { inbox, pushes, welcome } = this;
    switch (frame.kind) {
      case "begin":
      case "part": {
        const whole = frame.kind === "begin" ? inbox.begin(frame) : inbox.part(frame.data);
        return whole ? decodeFrames(whole).flatMap((joined) => this.handle(joined, now)) : [];
      }
      case "shortChange": {
        const { index, position, time, seq, edits, results } = frame;
        if (!this.changes[index]) throw new ProtocolError("a short change refers to no change");
        return { ...this.changes[index], position, time, seq, edits, results, skipped: 0, via: "" };
      }
      case "echo":
        return inbox.echoed(frame, welcome, this.hello.author) ?? frame;
      case "ping":
        this.due.push({ kind: "pong", at: Math.floor(now) });
        return [];
      case "pong": {
        const took = this.window.pong(frame.at, now);
        if (took === undefined) throw new ProtocolError("a Pong answers no Ping");
        this.onMeasure(took);
        pushes.acknowledged(welcome.node);
        return [];
      }
      case "pace":
        this.pace = frame;
        return [];
      case "holding":
        pushes.holding(frame.name, frame.bytes, welcome.node);
        return [];
      case "welcome":
        this.welcome = frame;
        pushes.welcomed(frame.can);
    }
    return frame;
  }

  private seal(message: Writer, now: number, mustPing = false): Uint8Array {
    if (this.window.seal(message.size, now, mustPing))
      message.raw(encodeFrames([{ kind: "ping" }]));
    return message.finish();
  }
}
