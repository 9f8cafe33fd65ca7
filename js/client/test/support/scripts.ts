// The scripts that Go makes from the stories.

import { execFileSync } from "node:child_process";
import { ROOT } from "./schemas.js";

/** Frames become arrays of bytes, which any engine can read from JSON. */
const withFrames = (_key, step) =>
  step?.do && step.log
    ? { ...step, log: step.log.map((frame) => [...Buffer.from(frame, "base64")]) }
    : step;

/** Returns the stories or, with flags, random histories. */
export function scripts(...flags) {
  const args = ["run", "./model/story/storytest/scripts", ...flags];
  const lines = execFileSync("go", args, { cwd: ROOT, encoding: "utf8", maxBuffer: 1 << 29 });
  return lines
    .trimEnd()
    .split("\n")
    .map((line) => JSON.parse(line, withFrames));
}
