// A search of raw bytes that sees into compressed data. It knows nothing of keys, tables or logs, so it also
// finds what a store has deleted and not yet overwritten.

import { inflateRawSync } from "node:zlib";
import { requireDependency } from "../../../harness/devices/load-sdk.js";

const { decompress } = requireDependency("fzstd");

const [DEFLATE, ZSTD] = [1, 2];
const ZSTD_MAGIC = 0xfd2fb528;
const MAX_UNPACKED = 64 << 20;

/** Returns the varint at an offset, and the offset after it. */
function varint(bytes, at) {
  for (let n = 0, i = 0; i < 4 && at + i < bytes.length; i++) {
    n += (bytes[at + i] & 127) << (7 * i);
    if (bytes[at + i] < 128) return [n, at + i + 1];
  }
  return [0, at];
}

/** All that is compressed begins with its codec, its unpacked size and its packed size. */
function unpackAt(bytes, at) {
  const [size, next] = varint(bytes, at + 1);
  const [length, start] = varint(bytes, next);
  if (length < 4 || length >= size || size > MAX_UNPACKED || start + length > bytes.length) return;
  const data = bytes.subarray(start, start + length);
  try {
    if (bytes[at] === DEFLATE) return inflateRawSync(data, { maxOutputLength: size });
    if (data.readUInt32LE() === ZSTD_MAGIC) return Buffer.from(decompress(data));
  } catch {
    // It only looked like a header.
  }
}

/** Ranges over some bytes, and over whatever is compressed at any offset of them, to any depth. */
export function* layersOf(bytes) {
  yield bytes;
  for (let at = 0; at < bytes.length; at++) {
    const inner = (bytes[at] === DEFLATE || bytes[at] === ZSTD) && unpackAt(bytes, at);
    if (inner) yield* layersOf(inner);
  }
}

export function holds(bytes, text) {
  for (const layer of layersOf(bytes)) if (layer.includes(text)) return true;
  return false;
}
