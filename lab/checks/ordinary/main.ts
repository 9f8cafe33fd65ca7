// The check of ordinary use. `make ordinary` runs it, and lab/testing.md describes it.

import { fork } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { availableParallelism, tmpdir } from "node:os";
import { parseArgs } from "node:util";
import { findProduct, productIn } from "../../harness/product.js";
import { ERRORS, NUISANCES } from "./judge/findings.ts";
import { combine, failures, judgeSeason, summary, type Result } from "./report.ts";
import type { Season } from "./season.ts";
import { SWITCHES, switches } from "./switches.ts";

const SAVES_PER_SEASON = 5000;

const USAGE = `Usage: make ordinary [SEED=1] [SAVES=10000] [NODES=3] [FLAGS='...']

  --seed TEXT         what the workload's choices follow from
  --saves N           how many saves to make. Each ${SAVES_PER_SEASON} are a season, on a cluster of their own
  --nodes N           the size of each cluster
  --parallel N        how many seasons run at once (default: one for every two cores)
  --without A,B       parts to leave out, of those below
  --harsh             nodes fail all the time and in every way, and devices keep their stores on disk
  --previous DIR      a built checkout of the previous release, with which nodes and devices begin. It implies --harsh
  --server FILE       the shapeshift binary (SHAPESHIFT_BIN)
  --sdk DIR           the built TypeScript SDK (SHAPESHIFT_SDK)
  --go-device FILE    the binary built from lab/harness/godevice (SHAPESHIFT_GO_DEVICE)
  --first-port N      nodes listen from this port on (default: wherever the kernel chooses)
  --traces N          how many findings of each kind to print (default 3)
  --out DIR           where to keep every trace, and the history and logs of each season with a finding
  --judge FILE        judge a season's histories.json again, and run nothing

${Object.entries(SWITCHES)
  .map(([group, parts]) => `  ${group.padEnd(9)} ${parts.join(" ")}`)
  .join("\n")}`;

const text = { type: "string" } as const;
const { values: flags } = parseArgs({
  options: {
    seed: { ...text, default: "1" },
    saves: { ...text, default: "10000" },
    nodes: { ...text, default: "3" },
    parallel: { ...text, default: `${Math.ceil(availableParallelism() / 2)}` },
    without: { ...text, multiple: true, default: [] },
    harsh: { type: "boolean" },
    previous: text,
    server: text,
    sdk: text,
    "go-device": text,
    "first-port": text,
    traces: { ...text, default: "3" },
    out: text,
    judge: text,
    help: { type: "boolean" },
  },
});

function number(name: "saves" | "nodes" | "parallel" | "first-port" | "traces", least = 1): number {
  const value = Number(flags[name]);
  if (Number.isInteger(value) && value >= least) return value;
  throw new Error(`--${name} needs a whole number of at least ${least}, and not "${flags[name]}"`);
}

/** Returns undefined if the season could not be played to its end. Its process has then said why. */
async function playApart(season: Season): Promise<Result | undefined> {
  let result: Result | undefined;
  const worker = fork(new URL("worker.ts", import.meta.url), [JSON.stringify(season)]);
  await once(
    worker.on("message", (message: Result) => (result = message)),
    "close",
  );
  for (const name of fs.existsSync(season.dir) ? fs.readdirSync(season.dir) : []) {
    const isEvidence = result?.findings.length !== 0 && /\.(log|json)$/.test(name);
    if (!isEvidence) fs.rmSync(`${season.dir}/${name}`, { recursive: true, maxRetries: 5 });
  }
  return result;
}

async function playAll(out: string): Promise<(Result | undefined)[]> {
  const [saves, nodes] = [number("saves"), number("nodes")];
  const without = flags.without.flatMap((list) => list.split(","));
  switches(without);
  const product = findProduct({
    server: flags.server,
    sdk: flags.sdk,
    goDevice: flags["go-device"],
  });
  const previous = flags.previous === undefined ? undefined : productIn(flags.previous);
  const seasons = Math.ceil(saves / SAVES_PER_SEASON);
  const results: (Result | undefined)[] = [];
  let next = 0;
  const lanes = Array.from({ length: number("parallel") }, async (_, lane) => {
    const firstPort = flags["first-port"] ? number("first-port") + 2 * nodes * lane : undefined;
    while (next < seasons) {
      const [seed, began] = [`${flags.seed}.${++next}`, Date.now()];
      const dir = `${out}/season-${seed}`;
      const result = await playApart({
        product,
        dir,
        seed,
        saves: Math.ceil(saves / seasons),
        nodes,
        without,
        firstPort,
        previous,
        isHarsh: flags.harsh || previous !== undefined,
      });
      const outcome = result ? `${result.findings.length} findings` : "did not finish";
      console.error(`season ${seed}: ${outcome}, ${Math.round((Date.now() - began) / 1000)} s`);
      results.push(result);
    }
  });
  await Promise.all(lanes);
  return results;
}

async function main(): Promise<boolean> {
  const traces = number("traces", 0);
  const out = flags.out ?? fs.mkdtempSync(`${tmpdir()}/ordinary-`);
  fs.mkdirSync(out, { recursive: true });
  const results = flags.judge
    ? [judgeSeason(JSON.parse(fs.readFileSync(flags.judge, "utf8")), flags.judge)]
    : await playAll(out);
  const finished = results.filter((result) => result !== undefined);
  const result = combine(finished);

  for (const kind of new Set(result.findings.map(({ kind }) => kind))) {
    const all = result.findings
      .filter((finding) => finding.kind === kind)
      .map(({ trace }) => `${trace}\n`);
    fs.writeFileSync(`${out}/${kind}.txt`, all.join("\n"));
    if (kind in ERRORS || kind in NUISANCES)
      for (const trace of all.slice(0, traces)) console.log(trace);
  }
  console.log(`The traces, histories and logs are in ${out}\n`);
  if (finished.length > 0) console.log(summary(result));
  const unfinished = results.length - finished.length;
  if (unfinished > 0) console.log(`${unfinished} of ${results.length} seasons did not finish`);
  const hasPassed = unfinished === 0 && failures(result).length === 0;
  console.log(hasPassed ? "\nPASS" : "\nFAIL");
  return hasPassed;
}

try {
  if (flags.help) console.log(USAGE);
  else process.exitCode = (await main()) ? 0 : 1;
} catch (error) {
  console.error(error instanceof Error ? error.message : error);
  process.exitCode = 2;
}
