// The envelope of everything that is compressed. It is plain JavaScript, because Hermes has neither
// WebAssembly nor DecompressionStream.

import { Deflate, inflateSync } from "fflate";
import { decompress } from "fzstd";
import { ProtocolError, Writer, type Reader } from "./codec.js";

const PLAIN = 0;
const DEFLATE = 1;
/** Only a server packs with this one. */
const ZSTD = 2;

/** The least that is worth trying to compress. A single live edit is usually smaller. */
const MIN_PACK_BYTES = 160;

export interface Packed {
  codec: number;
  /** Of the data once it is unpacked. */
  size: number;
  data: Uint8Array;
}

/**
 * Compresses data, unless that would not make it smaller. If it is made of sections that are unlike
 * each other, and end at these offsets, each gets a Huffman table of its own.
 */
export function pack(data: Uint8Array, ends: readonly number[] = []): Packed {
  const size = data.length;
  const deflated = size < MIN_PACK_BYTES ? data : compressor.deflate(sections(data, ends));
  return deflated.length < size
    ? { codec: DEFLATE, size, data: deflated }
    : { codec: PLAIN, size, data };
}

/** Node has a much quicker one, which its entry point puts here. */
export const compressor = { deflate };

/** Returns the sections that are worth a table of their own. */
function sections(data: Uint8Array, ends: readonly number[]): Uint8Array[] {
  const all: Uint8Array[] = [];
  let start = 0;
  for (const end of ends)
    if (end - start >= MIN_PACK_BYTES && data.length - end >= MIN_PACK_BYTES)
      all.push(data.subarray(start, (start = end)));
  return [...all, data.subarray(start)];
}

function deflate(parts: Uint8Array[]): Uint8Array {
  const out = new Writer();
  // A stream would otherwise clear a hash table of two megabytes, however little it is given.
  const stream = new Deflate({ mem: 3 }, (chunk) => void out.raw(chunk));
  parts.forEach((part, i) => {
    const isLast = i === parts.length - 1;
    stream.push(part, isLast);
    if (!isLast) stream.flush();
  });
  return out.finish();
}

/** Throws if the data has more than `limit` bytes, or is not what it claims. */
export function unpack({ codec, size, data }: Packed, limit: number): Uint8Array {
  if (size > limit) throw new ProtocolError(`${size} packed bytes are over the limit of ${limit}`);
  if (codec === PLAIN) return data;
  if (codec > ZSTD) throw new ProtocolError(`no codec has number ${codec}`);
  // What a device has deflated goes into a buffer that never grows. Its
  // spare byte shows up data that is larger than it claims.
  const unpacked =
    codec === ZSTD ? decompress(data) : inflateSync(data, { out: new Uint8Array(size + 1) });
  if (unpacked.length === size) return unpacked;
  throw new ProtocolError("packed bytes do not unpack to their stated size");
}

export function writePacked(w: Writer, { codec, size, data }: Packed): Writer {
  return (codec === PLAIN ? w.number(codec) : w.number(codec).number(size)).bytes(data);
}

/** The data is a view of the reader's, not a copy. */
export function readPacked(r: Reader): Packed {
  const codec = r.number();
  if (codec !== PLAIN) return { codec, size: r.number(), data: r.bytes() };
  const data = r.bytes();
  return { codec, size: data.length, data };
}
