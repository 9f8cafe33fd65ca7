// Does what docs/tutorial.md tells its reader to do.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer, type AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { expect, onTestFinished } from "vitest";
import { PATIENCE } from "./tablet";

const REPOSITORY = join(import.meta.dirname, "../..");

/** A fenced block, with the file name in bold before it, if there is one. */
const BLOCK = /(?:^\*\*(?<file>\S+)\*\*\n\n)?^```(?<info>.+)\n(?<body>[^]*?)^```$/gm;

/** Starts in an empty folder. The page is changed in one way: its two ports become free ones. */
export async function startReading() {
  const [server, vite] = await freePorts(2);
  const page = readFileSync(join(REPOSITORY, "docs/tutorial.md"), "utf8");
  const text = page.replaceAll("7400", server).replaceAll("5173", vite);
  const unread = text.split(/^## /m).filter((section) => section.includes("```"));
  const folder = mkdtempSync(join(tmpdir(), "shapeshift-tutorial-"));
  onTestFinished(() => rmSync(folder, { recursive: true }));
  const env = {
    ...process.env,
    NODE_ENV: undefined,
    FORCE_COLOR: "0",
    SHAPESHIFT: REPOSITORY,
    SHAPESHIFT_URL: `http://127.0.0.1:${server}`,
    npm_config_prefer_offline: "true",
    npm_config_audit: "false",
  };

  /** Runs commands to their end. Only `make` runs in the clone. */
  async function run(commands: string): Promise<string> {
    const cwd = commands.startsWith("make ") ? REPOSITORY : folder;
    const done = promisify(execFile)("bash", ["-ec", commands], { cwd, env });
    return (await done.catch((e) => expect.fail(e.message + e.stdout))).stdout;
  }

  /** Leaves a command running until the test ends, and waits for its port to answer. */
  async function leaveRunning(command: string): Promise<void> {
    const child = spawn("bash", ["-c", command], { cwd: folder, env, detached: true });
    const closed = once(child, "close");
    child.stdout.resume();
    child.stderr.pipe(process.stderr);
    onTestFinished(async () => {
      process.kill(-child.pid!);
      await closed;
    });
    const port = command.match(/--port (\d+)/)![1];
    await expect.poll(() => fetch(`http://localhost:${port}`), PATIENCE).toBeDefined();
  }

  /** Carries out the next section. Returns its links, and what its last commands printed. */
  async function follow(heading: string) {
    const section = unread.shift()!;
    expect(section.split("\n")[0]).toBe(heading);
    let printed = "";
    for (const { groups } of section.matchAll(BLOCK)) {
      const { file, info, body } = groups!;
      if (file) writeFileSync(join(folder, file), body);
      else if (info === "sh") printed = await run(body);
      else if (info.endsWith("-terminal")) await leaveRunning(body);
      else expect([info, printed]).toEqual(["text", body]);
    }
    return { printed, links: [...section.matchAll(/<(http:\S+)>/g)].map(([, link]) => link) };
  }

  return { follow, unread };
}

async function freePorts(count: number): Promise<string[]> {
  const servers = Array.from({ length: count }, () => createServer().listen(0));
  await Promise.all(servers.map((server) => once(server, "listening")));
  const ports = servers.map((server) => String((server.address() as AddressInfo).port));
  await Promise.all(servers.map((server) => once(server.close(), "close")));
  return ports;
}
