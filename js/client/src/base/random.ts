// Ids that no two devices, launches or restored backups may share.

import { randomBytes } from "./platform.js";

/** Returns a number from 1 to 2^53 - 2. The next is the launch under which the server applies held edits. */
export function randomNumber(): number {
  const [high, low] = new Uint32Array(randomBytes(8).buffer);
  return ((high >>> 11) * 2 ** 32 + low) % Number.MAX_SAFE_INTEGER || 1;
}

/** Returns about 70 random bits, as 14 letters and digits. */
export function randomName(): string {
  const half = () => (randomNumber() % 36 ** 7).toString(36).padStart(7, "0");
  return half() + half();
}

/** Ids start with the time only so that, sorted, they are roughly in order of creation. */
export function newId(): string {
  return Math.max(Date.now(), 0).toString(36).padStart(9, "0") + randomName();
}
