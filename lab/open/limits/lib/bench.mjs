import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";

/**
 * Runs lab/bench/node, with all of its nodes on the first core that this process may use.
 * @param {string[]} args
 */
export function benchOnOneCore(...args) {
  const [, core] = /Cpus_allowed_list:\s*(\d+)/.exec(fs.readFileSync("/proc/self/status", "utf8"));
  const dir = fs.mkdtempSync(path.join(tmpdir(), "one-core-"));
  const binary = path.join(dir, "shapeshift");
  const script = `#!/bin/sh\nexec taskset -c ${core} "${path.resolve("bin/shapeshift")}" "$@"\n`;
  fs.writeFileSync(binary, script, { mode: 0o755 });
  const { stdout, stderr, status } = spawnSync(
    "go",
    ["run", "./lab/bench/node", "-binary", binary, "-cores", "1", ...args],
    { encoding: "utf8", env: { ...process.env, TMPDIR: dir } },
  );
  fs.rmSync(dir, { recursive: true });
  return { said: stderr + stdout, status };
}

/**
 * Ends a script with the code that lab/open/README.md describes.
 * @param {string} said
 * @param {{ wasPlayed: boolean, isWell: boolean, outcome: string }} result
 */
export function conclude(said, { wasPlayed, isWell, outcome }) {
  if (!wasPlayed) {
    console.log(`could not be played: ${said.slice(-600)}`);
    process.exit(2);
  }
  console.log(`${isWell ? "ok" : "BUG"}: ${outcome}`);
  process.exit(isWell ? 0 : 1);
}
