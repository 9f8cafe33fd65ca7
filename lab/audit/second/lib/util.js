import { createHash, createPrivateKey } from "node:crypto";
import { existsSync, openSync, readFileSync, writeSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { signToken } from "../../../harness/token.js";

export { setTimeout as sleep } from "node:timers/promises";
import { inTime } from "../../../harness/stuck.js";

export const HERE = fileURLToPath(new URL("..", import.meta.url));

/** Milliseconds on a clock that every process of the machine shares. */
export const now = () => Number(process.hrtime.bigint() / 1000n) / 1000;

export const sha256 = (bytes) => createHash("sha256").update(bytes).digest("hex");

export const range = (length) => Array.from({ length }, (_, i) => i);

/** Random choices that depend only on the seed. */
export function dice(seed) {
  let count = 0;
  const next = () => parseInt(sha256(`${seed}/${count++}`).slice(0, 12), 16) / 2 ** 48;
  const below = (n) => Math.floor(next() * n);
  return { below, chance: (p) => next() < p, pick: (list) => list[below(list.length)] };
}

/** Returns a function that appends an event to a file. The event survives a kill of the process. */
export function recorder(path) {
  const file = openSync(path, "a");
  return (type, event) => writeSync(file, `${JSON.stringify({ type, at: now(), ...event })}\n`);
}

export const jsonLines = (text) =>
  text
    .split("\n")
    .filter((line) => line.endsWith("}"))
    .map((line) => JSON.parse(line));

export const readEvents = (path) => (existsSync(path) ? jsonLines(readFileSync(path, "utf8")) : []);

/** Waits for a promise, and fails with the name of what was awaited if that takes too long. */
export const within = (ms, what, promise) =>
  inTime(ms, () => `timed out after ${ms} ms: ${what}`, promise);

/** Signs a token with the key in a run's directory. */
export function tokenFor(dir, sub, claims) {
  const iat = Math.floor(Date.now() / 1000);
  const key = createPrivateKey(readFileSync(`${dir}/key`));
  return signToken(key, { sub, iat, exp: iat + 3600, ...claims });
}
