import { createHash } from "node:crypto";

/** Returns text that compresses by only a quarter, and is the same for the same seed. */
export function noise(length: number, seed = 0): string {
  const hash = createHash("shake128", { outputLength: length }).update(`${seed}`);
  return hash.digest("base64").slice(0, length);
}
