// As much of spec/protocol.md as it takes to tell frames apart, and to send a device's again.
import { once } from "node:events";
import { inflateRawSync } from "node:zlib";
import { WebSocket } from "./sdk.js";

export const KINDS = {
  hello: 1,
  follow: 2,
  push: 4,
  ping: 32,
  pong: 33,
  begin: 34,
  part: 35,
  welcome: 65,
  snapshot: 68,
  caughtUp: 69,
  verdicts: 70,
  close: 74,
};

/** Takes numbers and strings off the front of some bytes. */
export function reader(bytes) {
  let at = 0;
  const number = () => {
    let n = 0;
    for (let weight = 1, more = true; more; weight *= 128) {
      more = bytes[at] >= 128;
      n += (bytes[at++] % 128) * weight;
    }
    return n;
  };
  const string = (length = number()) => bytes.subarray(at, (at += length));
  return { number, string, at: () => at };
}

export function numberBytes(n) {
  return n < 128
    ? Buffer.of(n)
    : Buffer.concat([Buffer.of(128 + (n % 128)), numberBytes(Math.floor(n / 128))]);
}

export function frameOf(kind, fields) {
  return Buffer.concat([Buffer.of(kind), numberBytes(fields.length), fields]);
}

/** Each frame has its `bytes`, and `fields`, which is a view of their end. Parts are left as they are. */
export function framesOf(message) {
  const frames = [];
  for (const r = reader(message); r.at() < message.length;) {
    const [start, kind, fields] = [r.at(), r.number(), r.string()];
    frames.push({ kind, fields, bytes: message.subarray(start, r.at()) });
  }
  return frames;
}

/** Returns a `framesOf` for one device's messages in one direction, which gives a frame in place of its last part. */
export function joiner() {
  const held = new Map();
  let current;
  return (message) =>
    framesOf(Buffer.from(message)).flatMap((frame) => {
      if (frame.kind === KINDS.begin) {
        const r = reader(frame.fields);
        const [name, size, offset] = [r.string().toString("hex"), r.number(), r.number()];
        current = { name, size, offset };
        if (!held.has(name)) held.set(name, Buffer.alloc(size));
      } else if (frame.kind === KINDS.part) {
        current.offset += frame.fields.copy(held.get(current.name), current.offset);
      } else {
        return [frame];
      }
      return current.offset < current.size ? [] : framesOf(held.get(current.name));
    });
}

/** Returns how many runs the fields of a Verdicts have outcomes for. */
export function outcomesIn(fields) {
  const r = reader(fields);
  const packed = r.number() !== 0 && r.number();
  return reader(packed ? inflateRawSync(r.string()) : r.string()).number();
}

/** A socket class for the SDK, and the frames that were sent through it. */
export function tap() {
  const [sent, join] = [[], joiner()];
  class Socket extends WebSocket {
    send(message) {
      sent.push(...join(message));
      super.send(message);
    }
  }
  const sentOf = (kind) => sent.filter((frame) => frame.kind === kind).map(({ bytes }) => bytes);
  return { Socket, sentOf };
}

/** A socket with no SDK behind it. It answers each Ping that it reads, and emits each frame as "frame KIND". */
export async function bareSocket(t, url, options) {
  const socket = new WebSocket(`${url.replace("http", "ws")}/v1/sync`, options);
  t.after(() => socket.terminate());
  const [join, began] = [joiner(), Date.now()];
  const receive = (message) => {
    for (const { kind, fields } of join(message)) {
      if (kind === KINDS.ping) socket.send(frameOf(KINDS.pong, numberBytes(Date.now() - began)));
      socket.emit(`frame ${kind}`, fields);
    }
  };
  // A node that turns devices away says so with the upgrade, before the caller can listen.
  let early = [];
  socket.on("message", (message) => (early ? early.push(message) : receive(message)));
  await once(socket, "open");
  setImmediate(() => {
    early.forEach(receive);
    early = undefined;
  });
  return socket;
}
