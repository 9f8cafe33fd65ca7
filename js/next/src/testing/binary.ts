// Running the `shapeshift` command from Node.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

/** Returns what the command prints. */
export async function runCommand(binary: string, args: string[]): Promise<string> {
  return (await promisify(execFile)(binary, args, { maxBuffer: Infinity })).stdout.trim();
}

/** Starts `shapeshift dev` on a free port, in a new directory that `stop` deletes. */
export async function startDev(binary: string, flags: string[]) {
  const dir = mkdtempSync(join(tmpdir(), "shapeshift-cluster-"));
  const args = ["dev", "--port", "0", "--shards", "2", "--dir", dir, "--json", ...flags];
  const child = spawn(binary, args, { stdio: ["ignore", "pipe", "pipe"] });
  let complaints = "";
  child.stderr.on("data", (data) => (complaints += data));
  const exited = once(child, "close").finally(() => rmSync(dir, { recursive: true, force: true }));
  const [line] = await Promise.race([
    once(createInterface(child.stdout), "line"),
    exited.then(() => Promise.reject(new Error(`shapeshift dev ended: ${complaints}`))),
  ]);
  return {
    dir,
    urls: (JSON.parse(line) as { urls: string[] }).urls,
    async stop() {
      child.kill("SIGTERM");
      await exited;
    },
  };
}
