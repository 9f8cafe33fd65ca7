// Real nodes, started with `shapeshift dev`.

import { mkdtempSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { runCommand, startDev } from "../../src/testing/binary.js";
import { BINARY } from "./schemas.js";

export const shapeshift = (...args: string[]) => runCommand(BINARY, args);

export type Cluster = Awaited<ReturnType<typeof startCluster>>;

export async function startCluster(...flags: string[]) {
  const { EVIDENCE_DIR } = process.env; // see evidence.ts
  const kept = EVIDENCE_DIR && mkdtempSync(join(EVIDENCE_DIR, "cluster-"));
  const started = await startDev(BINARY, kept ? ["--dir", kept, ...flags] : flags);
  const { urls, stop } = started;
  const dir = kept || started.dir;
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
    stop,
  };
}
