// Bytes are their base 64 text, in an expression as in a field, so they need no kind of their own.

import { asInt, asList, asNumber, asString, BAD_SYNTAX, need, OUT_OF_RANGE } from "./run.js";

const ALPHABET = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

/** Reports whether text is base 64 in its one canonical form, with padding and no stray bits. */
export function validBytes(text: string): boolean {
  const body = text.replace(/([AQgw])==$|([AEIMQUYcgkosw048])=$/, "");
  return text.length % 4 === 0 && !/[^A-Za-z0-9+/]/.test(body);
}

function decode(value: unknown): number[] {
  const text = asString(value);
  need(validBytes(text), BAD_SYNTAX);
  const bytes: number[] = [];
  for (let i = 0, bits = 0; i < text.length && text[i] !== "="; i++) {
    bits = (bits << 6) | ALPHABET.indexOf(text[i]);
    if (i % 4 > 0) bytes.push((bits >> (6 - 2 * (i % 4))) & 255);
  }
  return bytes;
}

function encode(bytes: ArrayLike<number>): string {
  let text = "";
  for (let i = 0; i < bytes.length; i += 3) {
    const bits = (bytes[i] << 16) | (bytes[i + 1] << 8) | bytes[i + 2];
    for (let j = 0; j < 4; j++) {
      text += i + j > bytes.length ? "=" : ALPHABET[(bits >> (18 - 6 * j)) & 63];
    }
  }
  return text;
}

export const toHex = (bytes: unknown): string =>
  decode(bytes)
    .map((byte) => byte.toString(16).padStart(2, "0"))
    .join("");

export function fromHex(value: unknown): string {
  const text = asString(value);
  need(text.length % 2 === 0 && !/[^0-9a-f]/i.test(text), BAD_SYNTAX);
  return encode((text.match(/../g) ?? []).map((digits) => parseInt(digits, 16)));
}

// The functions for URIs do UTF-8 strictly, and unlike TextDecoder every runtime has them.

export const utf8 = (text: string): number[] =>
  (encodeURIComponent(text).match(/%..|./g) ?? []).map((unit) =>
    unit.length > 1 ? parseInt(unit.slice(1), 16) : unit.charCodeAt(0),
  );

export const toUtf8 = (text: unknown): string => encode(utf8(asString(text)));

export function fromUtf8(bytes: unknown): string {
  const escaped = toHex(bytes).replace(/../g, "%$&");
  try {
    return decodeURIComponent(escaped);
  } catch {
    throw BAD_SYNTAX;
  }
}

/** How one number is laid out in bytes, such as "u8" or "f16le". */
function packing(value: unknown) {
  const name = asString(value);
  need(/^([ui]8|([uif](16|32)|f64)[lb]e)$/.test(name), BAD_SYNTAX);
  const bits = parseInt(name.slice(1));
  const half = name.startsWith("f16");
  const type = `${{ u: "Uint", i: "Int", f: half ? "Uint" : "Float" }[name[0]]}${bits}` as "Int32";
  return { type, half, whole: name[0] !== "f", size: bits / 8, little: name.endsWith("le") };
}

const MAX_SINGLE = 3.4028234663852886e38;

export function pack(list: unknown, name: unknown): string {
  const numbers = asList(list);
  const { type, half, whole, size, little } = packing(name);
  const view = new DataView(new ArrayBuffer(numbers.length * size));
  numbers.forEach((item, i) => {
    const x = (whole ? asInt(item) : asNumber(item)) + 0; // never -0
    view[`set${type}`](i * size, half ? toHalf(x) : x, little);
    const fits = whole ? view[`get${type}`](i * size, little) === x : Math.abs(x) <= MAX_SINGLE;
    need(fits || size === 8, OUT_OF_RANGE);
  });
  return encode(new Uint8Array(view.buffer));
}

export function unpack(bytes: unknown, name: unknown): number[] {
  const { type, half, size, little } = packing(name);
  const view = new DataView(new Uint8Array(decode(bytes)).buffer);
  need(view.byteLength % size === 0, OUT_OF_RANGE);
  return Array.from({ length: view.byteLength / size }, (_, i) => {
    const x = view[`get${type}`](i * size, little);
    need(Number.isFinite(x), OUT_OF_RANGE);
    return half ? fromHalf(x) : x;
  });
}

// IEEE 754 half precision has a sign, 5 bits of exponent and 10 of fraction.
const MAX_HALF = 65504;
const HALF_SIGN = 1 << 15;
const HALF_FRACTION = 1 << 10;
const HALF_UNITS = 1 << 24;

/** Counts x in units of the last place, doubling the unit until the count fits. */
function toHalf(x: number): number {
  need(Math.abs(x) <= MAX_HALF, OUT_OF_RANGE);
  let bits = x < 0 ? HALF_SIGN : 0;
  let units = Math.abs(x) * HALF_UNITS;
  for (; units >= 2 * HALF_FRACTION; units /= 2) bits += HALF_FRACTION;
  return bits + (units % 2 === 0.5 ? Math.floor(units) : Math.round(units)); // ties to even
}

function fromHalf(bits: number): number {
  const exponent = (bits % HALF_SIGN) >> 10;
  const fraction = bits % HALF_FRACTION;
  const x = (exponent ? (fraction + HALF_FRACTION) * (1 << (exponent - 1)) : fraction) / HALF_UNITS;
  need(x <= MAX_HALF, OUT_OF_RANGE);
  return bits < HALF_SIGN ? x : -x;
}
