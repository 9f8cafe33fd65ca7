// What browsers and Node have, and React Native's engine, Hermes, may lack. An app needs no polyfills.

const encoder = typeof TextEncoder === "undefined" ? undefined : new TextEncoder();
const decoder =
  typeof TextDecoder === "undefined" ? undefined : new TextDecoder("utf-8", { ignoreBOM: true });

/** How many arguments a call can safely be given. */
const MAX_ARGUMENTS = 4096;

// Without those two, `escape` and `unescape` do the work in native code: both they and the URI
// functions write bytes as %XX, but they take each byte for a character and the others for UTF-8.

export function encodeUtf8(text: string): Uint8Array {
  if (encoder) return encoder.encode(text);
  const characters = unescape(encodeURIComponent(text));
  const bytes = new Uint8Array(characters.length);
  for (let i = 0; i < bytes.length; i++) bytes[i] = characters.charCodeAt(i);
  return bytes;
}

export function decodeUtf8(bytes: Uint8Array): string {
  if (decoder) return decoder.decode(bytes);
  let characters = "";
  for (let at = 0; at < bytes.length; at += MAX_ARGUMENTS) {
    characters += String.fromCharCode.apply(null, bytes.subarray(at, at + MAX_ARGUMENTS) as never);
  }
  return /[\x80-\xff]/.test(characters) ? decodeURIComponent(escape(characters)) : characters;
}

/** Math.random will not do: two tablets that drew the same id would lose each other's edits. */
export function randomBytes(count: number): Uint8Array<ArrayBuffer> {
  const bytes = new Uint8Array(count);
  if (typeof globalThis.crypto?.getRandomValues === "function")
    return crypto.getRandomValues(bytes);
  const { expo } = globalThis as { expo?: { uuidv4?(): string } };
  if (!expo?.uuidv4) {
    throw new Error(
      'there is no source of random numbers: import "react-native-get-random-values"',
    );
  }
  // The first 8 and the last 12 digits of a version 4 UUID are wholly random.
  let digits = "";
  while (digits.length < 2 * count) digits += expo.uuidv4().replace(/-.*-/, "");
  return bytes.map((_, i) => parseInt(digits.slice(2 * i, 2 * i + 2), 16));
}
