// The three things that every frame is made of: numbers, strings and values. The Go package wire
// is the other end.

import { define } from "../base/data.js";
import { decodeUtf8, encodeUtf8 } from "../base/platform.js";
import type { Value } from "../expr/index.js";

/** Bytes or frames that break the protocol. */
export class ProtocolError extends Error {
  override name = "ProtocolError";
}

/** The tags of values. */
const NULL = 0;
const FALSE = 1;
const TRUE = 2;
const UINT = 3;
const NEGATIVE = 4;
const FLOAT = 5;
const STRING = 6;
export const ARRAY = 7;
const OBJECT = 8;

/** How many arrays and objects may enclose a value. */
const MAX_DEPTH = 32;
/** Up to this many bytes, a loop decodes ASCII faster than a call to TextDecoder. */
const SHORT_TEXT_BYTES = 64;
/** Up to this many, a loop copies bytes faster than a view of them can be made. */
const SHORT_COPY_BYTES = 96;
/** Beyond this many characters, a call to TextEncoder is faster than a loop. */
const LONG_TEXT = 1024;
/** Room for a short text of each length, so that it becomes a string in one step. */
const shortTexts = Array.from({ length: SHORT_TEXT_BYTES + 1 }, (_, n) => Array<number>(n).fill(0));

/** Most details are empty, and to make a view takes as long as to read ten numbers. */
const NO_BYTES = new Uint8Array();

const float = new DataView(new ArrayBuffer(8));
const floatBytes = new Uint8Array(float.buffer);

/**
 * Stands for a fraction, a text, an array or an object that has not been decoded. Installing the log only copies values from
 * one record's bytes to the next, and most are soon replaced, so it holds them in this form.
 */
class Encoded {
  constructor(
    readonly source: Uint8Array,
    readonly start: number,
    readonly end: number,
  ) {}
}

/** Returns a value that a lazy reader gave, in its ordinary form. */
export const decoded = (v: Value): Value =>
  v instanceof Encoded ? new Reader(v.source, v.start).value() : v;

/** Takes things off the front of some bytes, and throws ProtocolError if they are not there. */
export class Reader {
  constructor(
    private readonly data: Uint8Array,
    private at = 0,
    /** Its values are only for a `Writer`, or for `decoded`. */
    private readonly lazy = false,
  ) {}

  /** How far into the data it is. */
  get position(): number {
    return this.at;
  }

  /** Returns a view of what has been read since an earlier position. */
  since(start: number): Uint8Array {
    return this.data.subarray(start, this.at);
  }

  /** Returns a view of all that is left. */
  rest(): Uint8Array {
    return this.bytes(this.data.length - this.at);
  }

  /** The byte that will be read next. */
  get next(): number {
    return this.data[this.at];
  }

  get more(): boolean {
    return this.at < this.data.length;
  }

  /** Throws if any bytes are left. */
  done(): void {
    if (this.more) throw new ProtocolError("bytes are left over");
  }

  number(): number {
    const { data, at } = this;
    if (data[at] < 128) return data[this.at++];
    if (data[at + 1] < 128) {
      this.at += 2; // as most slots take
      return (data[at] & 127) | (data[at + 1] << 7);
    }
    let n = 0;
    for (let scale = 1; this.at < data.length && scale < 2 ** 56; scale *= 128) {
      const byte = data[this.at++];
      n += (byte & 127) * scale;
      if (byte < 128 && n <= Number.MAX_SAFE_INTEGER) return n;
    }
    throw new ProtocolError("a number is cut short or too large");
  }

  flag(): boolean {
    return this.number() === 1;
  }

  /** Returns a view of the data, not a copy. */
  bytes(length = this.count()): Uint8Array {
    if (length > this.data.length - this.at) throw new ProtocolError("the data is cut short");
    if (length === 0) return NO_BYTES;
    return this.data.subarray(this.at, (this.at += length));
  }

  text(): string {
    const length = this.count();
    if (length <= SHORT_TEXT_BYTES) {
      const { data, at } = this;
      const codes = shortTexts[length];
      let bits = 0;
      for (let i = 0; i < length; i++) bits |= codes[i] = data[at + i];
      if (bits < 128) {
        this.at += length;
        return String.fromCharCode(...codes);
      }
    }
    return decodeUtf8(this.bytes(length));
  }

  /** Reads bytes that need not be UTF-8, as one character each. */
  opaque(): string {
    return Array.from(this.bytes(), (byte) => String.fromCharCode(byte)).join("");
  }

  list<T>(item: (r: Reader) => T): T[] {
    const items: T[] = [];
    for (let n = this.count(); n > 0; n--) items.push(item(this));
    return items;
  }

  /** Calls `read` with each field of some details. What it leaves unread is from a later release. */
  details(read: (tag: number, field: Reader) => unknown): void {
    this.fields(this.bytes(), read);
  }

  /** The same, for details that have been taken already. */
  fields(details: Uint8Array, read: (tag: number, field: Reader) => unknown): void {
    if (details.length === 0) return;
    for (const all = new Reader(details); all.more;)
      read(all.number(), new Reader(all.bytes(), 0, this.lazy));
  }

  /** Returns all that is left, as text. */
  restAsText(): string {
    return decodeUtf8(this.rest());
  }

  value(depth = 0): Value {
    if (this.lazy && this.data[this.at] >= FLOAT) {
      const start = this.at;
      this.skipValue();
      return new Encoded(this.data, start, this.at) as never;
    }
    if (depth > MAX_DEPTH) throw new ProtocolError("a value is nested too deep");
    const tag = this.number();
    switch (tag) {
      case NULL:
        return null;
      case FALSE:
      case TRUE:
        return tag === TRUE;
      case UINT:
        return this.number();
      case NEGATIVE:
        return -this.number();
      case FLOAT:
        floatBytes.set(this.bytes(8));
        return float.getFloat64(0, true);
      case STRING:
        return this.text();
      case ARRAY: {
        const items: Value[] = [];
        for (let n = this.count(); n > 0; n--) items.push(this.value(depth + 1));
        return items;
      }
      case OBJECT: {
        const object: Record<string, Value> = {};
        for (let n = this.count(); n > 0; n--) define(object, this.text(), this.value(depth + 1));
        return object;
      }
    }
    throw new ProtocolError(`no value has tag ${tag}`);
  }

  skipText(): void {
    const length = this.count();
    this.at += length;
  }

  skipValue(depth = 0): void {
    if (depth > MAX_DEPTH) throw new ProtocolError("a value is nested too deep");
    const tag = this.number();
    if (tag === STRING) this.skipText();
    else if (tag === UINT || tag === NEGATIVE) this.number();
    else if (tag === FLOAT) this.bytes(8);
    else if (tag > OBJECT) throw new ProtocolError(`no value has tag ${tag}`);
    else if (tag >= ARRAY) {
      for (let n = this.count(); n > 0; n--) {
        if (tag === OBJECT) this.skipText();
        this.skipValue(depth + 1);
      }
    }
  }

  /** Each item takes at least a byte, so a count cannot cause more work than its sender did. */
  private count(): number {
    const n = this.number();
    if (n > this.data.length - this.at) throw new ProtocolError("a count is too large");
    return n;
  }
}

const POOL_BYTES = 64 << 10;
let pool = new Uint8Array();
let pooled = 0;

/** Builds up bytes. */
export class Writer {
  private data: Uint8Array;
  private length = 0;

  constructor(capacity = 64) {
    this.data = new Uint8Array(capacity);
  }

  /** How many bytes have been written. */
  get size(): number {
    return this.length;
  }

  /** Starts again, in the same buffer. */
  clear(): this {
    this.length = 0;
    return this;
  }

  /** Returns a copy of what has been written. */
  finish(): Uint8Array {
    return this.data.slice(0, this.length);
  }

  /** The same, but the copy shares its buffer with others, which is far quicker. It must not be stored or kept for long. */
  lend(): Uint8Array {
    const { length } = this;
    if (length > pool.length - pooled) [pool, pooled] = [new Uint8Array(POOL_BYTES + length), 0];
    pool.set(this.data.subarray(0, length), pooled);
    return pool.subarray(pooled, (pooled += length));
  }

  number(n: number): this {
    if (this.length + 8 > this.data.length) this.reserve(8);
    const { data } = this;
    let at = this.length;
    for (; n > 0x7fffffff; n = Math.floor(n / 128)) data[at++] = n | 128;
    for (; n >= 128; n >>= 7) data[at++] = n | 128;
    data[at] = n;
    this.length = at + 1;
    return this;
  }

  flag(set: boolean): this {
    return this.number(set ? 1 : 0);
  }

  bytes(bytes: Uint8Array): this {
    this.number(bytes.length);
    return this.raw(bytes);
  }

  text(text: string): this {
    if (text.length > LONG_TEXT) return this.bytes(encodeUtf8(text));
    const start = this.length;
    this.number(text.length).reserve(text.length);
    const { data, length } = this;
    for (let i = 0; i < text.length; i++) {
      const code = text.charCodeAt(i);
      if (code >= 128) {
        this.length = start;
        return this.bytes(encodeUtf8(text));
      }
      data[length + i] = code;
    }
    this.length += text.length;
    return this;
  }

  opaque(characters: string): this {
    return this.bytes(Uint8Array.from(characters, (character) => character.charCodeAt(0)));
  }

  list<T>(items: readonly T[], write: (w: Writer, item: T) => unknown): this {
    this.number(items.length);
    for (const item of items) write(this, item);
    return this;
  }

  /** Writes, as one string, whatever `write` does. */
  sized(write: () => unknown): this {
    const start = this.number(0).length;
    write();
    const size = this.length - start;
    if (size < 128) this.data[start - 1] = size;
    else {
      const content = this.data.slice(start, this.length);
      this.length = start - 1;
      this.bytes(content);
    }
    return this;
  }

  /** Writes one field of some details. */
  field(tag: number, write: () => unknown): this {
    return this.number(tag).sized(write);
  }

  value(v: Value): this {
    if (v instanceof Encoded) return this.copy(v.source, v.start, v.end);
    if (v === null) return this.number(NULL);
    if (typeof v === "boolean") return this.number(v ? TRUE : FALSE);
    if (typeof v === "string") return this.number(STRING).text(v);
    if (Array.isArray(v)) return this.number(ARRAY).list(v, (w, item) => w.value(item));
    if (typeof v === "object") {
      const keys = Object.keys(v);
      if (keys.some((key, i) => i > 0 && key < keys[i - 1])) keys.sort();
      this.number(OBJECT).number(keys.length);
      for (const key of keys) this.text(key).value((v as Record<string, Value>)[key]);
      return this;
    }
    if (Number.isSafeInteger(v)) return this.number(v < 0 ? NEGATIVE : UINT).number(Math.abs(v));
    float.setFloat64(0, v, true);
    this.number(FLOAT);
    return this.raw(floatBytes);
  }

  raw(bytes: Uint8Array): this {
    this.reserve(bytes.length);
    this.data.set(bytes, this.length);
    this.length += bytes.length;
    return this;
  }

  /** Writes a part of some bytes. */
  copy(source: Uint8Array, start: number, end: number): this {
    if (end - start > SHORT_COPY_BYTES) return this.raw(source.subarray(start, end));
    this.reserve(end - start);
    const { data } = this;
    let at = this.length;
    while (start < end) data[at++] = source[start++];
    this.length = at;
    return this;
  }

  private reserve(bytes: number): void {
    if (this.length + bytes <= this.data.length) return;
    const grown = new Uint8Array(2 * (this.length + bytes));
    grown.set(this.data);
    this.data = grown;
  }
}
