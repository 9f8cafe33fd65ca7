// Reads every byte that nodes send to one tablet, unpacks it, and finds the values in it.

import { readEdits } from "../../../js/client/src/wire/batch.js";
import { Reader } from "../../../js/client/src/wire/codec.js";
import { decodeFrames, splitFrames } from "../../../js/client/src/wire/decode.js";
import { readPacked, unpack } from "../../../js/client/src/wire/packed.js";
import { decodePage, unpackSegment } from "../../../js/client/src/wire/pages.js";

/** Each text that a history writes has a number of its own, between letters that no lens changes. */
export const valueOf = (number: number) => `QZ${number}ZQ`;
export const valuesIn = (text: string): string[] => text.match(/QZ\d+ZQ/g) ?? [];

/** Some bytes that were sent. `position` is that of the log which they claim to show, if they claim any. */
export interface Sighting {
  frame: string;
  position?: number;
  values: string[];
  /** How many bytes the frame took, if it came by itself. */
  bytes: number;
}

const SEGMENT = 80;
/** The fields that come before the edits in each kind of change: texts and numbers. */
const HEADS = { change: "tnnnnnttnnn", shortChange: "nnnn" };
const MOST_BYTES = 1 << 26;

const latin1 = (bytes: Uint8Array) => Buffer.from(bytes).toString("latin1");
const unpacked = (r: Reader) => latin1(unpack(readPacked(r), MOST_BYTES));

/** Returns all the text and bytes that something decoded has. */
function textOf(decoded: unknown): string {
  if (decoded instanceof Uint8Array) return latin1(decoded);
  const isObject = typeof decoded === "object" && decoded !== null;
  return isObject ? Object.values(decoded).map(textOf).join(" ") : String(decoded);
}

export class Tap {
  /** The frames that come in parts, by name. A later connection may go on with one. */
  private readonly unfinished = new Map<string, Buffer>();

  /** Returns what takes the bytes of a new connection. */
  connection(see: (sighting: Sighting) => void): (data: Buffer) => void {
    const parts = { name: "", offset: 0 };
    let buffer: Buffer = Buffer.alloc(0);
    let state: "handshake" | "socket" | "answer" = "handshake";
    let message: Buffer[] = [];
    const take = (frame: Uint8Array): void => {
      const [decoded] = decodeFrames(frame);
      if (decoded?.kind === "begin") {
        Object.assign(parts, { name: decoded.name, offset: decoded.offset });
        if (!this.unfinished.has(parts.name))
          this.unfinished.set(parts.name, Buffer.alloc(decoded.size));
      } else if (decoded?.kind === "part") {
        const whole = this.unfinished.get(parts.name)!;
        whole.set(decoded.data, parts.offset);
        if ((parts.offset += decoded.data.length) === whole.length)
          splitFrames(whole).forEach(take);
      } else {
        for (const each of sightingsIn(frame)) see(each);
      }
    };
    return (data) => {
      buffer = Buffer.concat([buffer, data]);
      if (state === "handshake" && buffer.includes("\r\n\r\n")) {
        state = buffer.subarray(9, 12).toString() === "101" ? "socket" : "answer";
        buffer = buffer.subarray(buffer.indexOf("\r\n\r\n") + 4);
      }
      if (state === "answer") see({ frame: "answer", values: valuesIn(latin1(buffer)), bytes: 0 });
      for (let next; state === "socket" && (next = socketFrame(buffer)); buffer = next.rest) {
        if (next.isControl)
          see({ frame: "control", values: valuesIn(latin1(next.data)), bytes: 0 });
        else message.push(next.data);
        if (next.isControl || !next.isLast) continue;
        splitFrames(Buffer.concat(message)).forEach(take);
        message = [];
      }
    };
  }
}

/** Cuts one frame of RFC 6455 from the front of a server's bytes, if they have a whole one. */
function socketFrame(bytes: Buffer) {
  const short = bytes[1] & 0x7f;
  const start = short === 127 ? 10 : short === 126 ? 4 : 2;
  if (bytes.length < start) return undefined;
  const length = start === 2 ? short : bytes.readUIntBE(start === 4 ? 2 : 4, start === 4 ? 2 : 6);
  if (bytes.length < start + length) return undefined;
  const [data, rest] = [bytes.subarray(start, start + length), bytes.subarray(start + length)];
  return { data, rest, isLast: bytes[0] >= 0x80, isControl: (bytes[0] & 0x0f) >= 8 };
}

/** Reads some texts and numbers, and returns their bytes as text. */
function skip(r: Reader, types: string): string {
  const start = r.position;
  for (const type of types) void (type === "t" ? r.bytes() : r.number());
  return latin1(r.since(start));
}

/**
 * Looks at every byte of a frame, so a field that no decoder knows cannot hide a value. What is packed is looked at only as it unpacks,
 * since packing can join the ends of two values into a third.
 */
function* sightingsIn(frame: Uint8Array, bytes = frame.length): Iterable<Sighting> {
  const outer = new Reader(frame);
  const [kind, r] = [outer.number(), new Reader(outer.bytes())];
  const [decoded] = decodeFrames(frame);
  if (kind === SEGMENT) {
    for (const each of splitFrames(unpackSegment(r.rest()))) yield* sightingsIn(each);
  } else if (decoded?.kind === "change" || decoded?.kind === "shortChange") {
    const text = [
      skip(r, HEADS[decoded.kind]),
      textOf(readEdits(r)),
      unpacked(r),
      latin1(r.rest()),
    ];
    const isWritten = "author" in decoded && decoded.author;
    const name = isWritten ? "an edit as it was written" : "change";
    yield { frame: name, position: decoded.position, values: valuesIn(text.join(" ")), bytes };
  } else if (decoded?.kind === "snapshot") {
    const head = skip(r, "tnnn");
    skip(r, "tnnt"); // the page and the log
    const [middle, conflicts, rest] = [skip(r, "nnt"), unpacked(r), latin1(r.rest())];
    const page = decoded.pageBytes > 0 ? decodePage(decoded.page) : undefined;
    const values = valuesIn((page ? latin1(unpack(page.records, MOST_BYTES)) : "") + conflicts);
    yield { frame: "download", position: page?.asOf ?? decoded.cursor, values, bytes };
    for (const each of splitFrames(decoded.log)) yield* sightingsIn(each, 0);
    yield { frame: "the rest of a download", values: valuesIn(head + middle + rest), bytes: 0 };
  } else {
    const values = valuesIn(latin1(frame) + textOf(decoded));
    yield { frame: decoded?.kind ?? `kind ${kind}`, values, bytes };
  }
}
