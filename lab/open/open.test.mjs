// Plays the script of each open bug. Every test here is expected to fail, and none fails the run by passing, since many depend on timing.

import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { availableParallelism } from "node:os";
import { describe, test } from "node:test";
import { fileURLToPath } from "node:url";

Error.stackTraceLimit = 0; // a script's last line says what went wrong

const HERE = fileURLToPath(new URL(".", import.meta.url));
const LIMIT_MS = Number(process.env.LIMIT_S ?? 180) * 1000;
/** Those in `limits` and `replays` take minutes, and those in `oldest` need more releases, so they are played only if they are named. */
const WANTED = new RegExp(process.env.SCRIPTS || "^(?!limits/|replays/|oldest/)");

const scripts = fs
  .readdirSync(HERE, { recursive: true })
  .filter((path) => /^[^/]+\/[^/]+\.mjs$/.test(path) && WANTED.test(path));

/** Where that is allowed, each script has a loopback of its own, so that no two clusters meet. */
const alone = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"];
const canIsolate = spawnSync(alone[0], [...alone.slice(1), "true"]).status === 0;

async function play(script) {
  const [program, ...args] = [...(canIsolate ? alone : []), process.execPath, HERE + script];
  const child = spawn(program, args, { detached: true, stdio: ["ignore", "pipe", "pipe"] });
  let said = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (data) => (said += data));
  const timer = setTimeout(() => child.kill("SIGKILL"), LIMIT_MS);
  const [code] = await once(child, "exit");
  clearTimeout(timer);
  spawnSync("sh", ["-c", `kill -9 -${child.pid}`]); // any nodes that it has left
  for (const stream of [child.stdout, child.stderr]) stream.destroy();
  return { code, lastLine: said.trimEnd().split("\n").at(-1) };
}

const concurrency = canIsolate && !process.env.SCRIPTS ? Math.ceil(availableParallelism() / 2) : 1;

describe("open bugs", { concurrency }, () => {
  for (const script of scripts)
    test(script, { todo: "this bug is still open" }, async () => {
      const { code, lastLine } = await play(script);
      if (code !== 0)
        throw new Error(code === 1 ? lastLine : `it could not be played: ${lastLine}`);
    });
});
