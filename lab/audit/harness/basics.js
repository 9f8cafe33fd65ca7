import { randomFillSync } from "node:crypto";
import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { stuck } from "../../harness/stuck.js";

const POLL_MS = 50;
/** How long anything may take that is promised to happen in the end. */
export const PATIENCE_MS = 90_000;

/** Microseconds on a clock that every process of this machine shares, and that never goes back. */
export const now = () => Number(process.hrtime.bigint() / 1000n);

/** Random choices that depend only on `seed`. */
export function random(seed) {
  let drawn = 0;
  const unit = () =>
    createHash("md5").update(`${seed}/${drawn++}`).digest().readUInt32LE() / 2 ** 32;
  const below = (limit) => Math.floor(unit() * limit);
  return { below, chance: (p) => unit() < p, pick: (items) => items[below(items.length)] };
}

/** Returns the first truthy answer of `ask`. */
export async function until(what, ask) {
  const deadline = Date.now() + PATIENCE_MS;
  while (Date.now() < deadline) {
    const answer = await ask();
    if (answer) return answer;
    await sleep(POLL_MS);
  }
  throw await stuck(`gave up waiting until ${what}`);
}

export const getPath = (object, path) => path.split(".").reduce((at, key) => at?.[key], object);

export function setPath(object, path, value) {
  const keys = path.split(".");
  const last = keys.pop();
  keys.reduce((at, key) => (at[key] ??= {}), object)[last] = value;
}

export const parseLines = (text) =>
  text
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));

/** Returns new text of exactly so many bytes of UTF-8. They are so evenly spread that it does not compress. */
export function noise(bytes) {
  const [text, dice] = [Buffer.alloc(bytes), randomFillSync(new Uint32Array(bytes))];
  for (let at = 0; at < bytes;) {
    const [kind, n] = [bytes - at < 3 ? 0 : dice[at] % 65, dice[at] >>> 8];
    const code = kind < 40 ? 32 + (n % 95) : kind < 56 ? 0x80 + (n % 0x780) : 0x1000 + (n % 0xc000);
    at += text.write(String.fromCharCode(code), at);
  }
  return text.toString();
}
