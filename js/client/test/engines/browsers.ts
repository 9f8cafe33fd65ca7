// Runs a program in a browser that no driver controls.

import { build } from "esbuild";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { onTestFinished } from "vitest";
import { scratchDir } from "../support/device.js";
import type { Input, Report } from "./program.js";

export async function bundle(contents: string): Promise<string> {
  const stdin = { contents, resolveDir: import.meta.dirname };
  const options = { bundle: true, write: false, target: "es2022", logLevel: "error" } as const;
  return (await build({ stdin, ...options })).outputFiles[0].text;
}

const PROGRAM = `
  import { indexeddb } from "../../src/storage/indexeddb.js";
  import { run } from "./program.js";
  fetch("/input").then((answer) => answer.json()).then((input) => run(input, indexeddb))
    .catch((error) => ({ failures: [String(error)] }))
    .then((report) => fetch("/report", { method: "POST", body: JSON.stringify(report) }));`;

/** The page posts its report, so the browser needs no driver. */
export async function inBrowser(
  input: Input | null,
  visit: (url: string) => Promise<unknown>,
  program = PROGRAM,
): Promise<Report> {
  const script = await bundle(program);
  const files: Record<string, string> = {
    "/": '<!doctype html><meta charset="utf-8"><script src="/program.js"></script>',
    "/program.js": script,
    "/input": JSON.stringify(input),
  };
  const site = createServer().listen(0, "127.0.0.1");
  onTestFinished(() => void site.close());
  await once(site, "listening");
  return new Promise((resolve, reject) => {
    site.on("request", async (request, response) => {
      if (request.url === "/report") resolve((await json(request)) as Report);
      response.setHeader("content-type", request.url === "/" ? "text/html" : "text/javascript");
      response.end(files[request.url!]);
    });
    visit(`http://127.0.0.1:${(site.address() as AddressInfo).port}/`).catch(reject);
  });
}

/** Starts a browser with a home of its own, and ends all its processes after the test. */
export async function start(command: string, ...args: string[]): Promise<never> {
  const env = { ...process.env, HOME: scratchDir() };
  const child = spawn(command, args, { env, detached: true, stdio: "ignore" });
  const exited = once(child, "exit");
  onTestFinished(async () => {
    process.kill(-child.pid!, "SIGKILL");
    await exited;
  });
  throw new Error(`${command} has ended with ${await exited}`);
}

export function miniBrowser(): string {
  const lib = `/usr/lib/${process.arch === "arm64" ? "aarch64" : "x86_64"}-linux-gnu`;
  return join(
    lib,
    readdirSync(lib).find((name) => name.startsWith("webkit2gtk-"))!,
    "MiniBrowser",
  );
}
