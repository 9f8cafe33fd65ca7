// Real nodes, started with `shapeshift dev`.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { BINARY } from "./schemas.js";

export async function shapeshift(...args: string[]): Promise<string> {
  return (await promisify(execFile)(BINARY, args, { maxBuffer: Infinity })).stdout.trim();
}

export type Cluster = Awaited<ReturnType<typeof startCluster>>;

export async function startCluster(...flags: string[]) {
  const dir = mkdtempSync(join(tmpdir(), "shapeshift-cluster-"));
  const args = ["dev", "--port", "0", "--shards", "2", "--dir", dir, "--json", ...flags];
  const child = spawn(BINARY, args, { stdio: ["ignore", "pipe", "pipe"] });
  let complaints = "";
  child.stderr.on("data", (data) => (complaints += data));
  const exited = once(child, "exit");
  const [line] = await Promise.race([
    once(createInterface(child.stdout), "line"),
    exited.then(() => Promise.reject(new Error(`shapeshift dev ended: ${complaints}`))),
  ]);
  const { urls } = JSON.parse(line) as { urls: string[] };
  const url = urls[0];
  return {
    url,
    urls,
    migrate: (...rest: string[]) => shapeshift("migrate", ...rest, "--url", url),
    kill(node: number) {
      process.kill(Number(readFileSync(join(dir, `node-${node}.pid`), "utf8")), "SIGKILL");
    },
    /** Returns every inspection as the server translates it. */
    async records(space: string, version: number, at = url): Promise<unknown[]> {
      const records = [];
      const base = `${at}/v1/spaces/${space}/records/inspections?version=${version}`;
      for (let after: string | undefined = ""; typeof after === "string";) {
        const answer: Response = await fetch(after ? `${base}&after=${after}` : base);
        if (!answer.ok) throw new Error(await answer.text());
        const page = await answer.json();
        records.push(...page.records);
        after = page.next;
      }
      return records;
    },
    /** Returns the space's edits as they were written. */
    async log(space: string, at = url): Promise<{ version: number; ops: { id: string }[] }[]> {
      const lines = (await shapeshift("log", space, "--json", "--url", at)).split("\n");
      return lines.map((each) => JSON.parse(each)).filter((entry) => entry.ops?.length > 0);
    },
    async stop() {
      child.kill("SIGTERM");
      await exited;
      rmSync(dir, { recursive: true, force: true });
    },
  };
}
