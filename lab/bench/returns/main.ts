// Plays shapes of a tablet's return, and compares each with the plain return of as many edits. See README.md.

import fs from "node:fs";
import os from "node:os";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { start } from "../../harness/process.ts";
import { findProduct } from "../../harness/product.js";
import { Cluster, type Setup } from "./cluster.ts";
import type { Progress, Timing } from "./player.ts";
import { PLAIN, SHAPES } from "./shapes.ts";
import type { Play } from "./story.ts";
import type { Shape } from "./work.ts";

/** A shape that takes this many times as long as the plain return is a cliff. */
const LIMIT = 3;
const USUAL_EDITS = 2000;
/** How long a play's set-up may take, and its check. */
const UNTIMED_MS = 180_000;
const PLAYER = fileURLToPath(new URL("player.ts", import.meta.url));

const { values: flags, positionals: names } = parseArgs({
  allowPositionals: true,
  options: {
    list: { type: "boolean" },
    seed: { type: "string", default: "1" },
    scale: { type: "string", default: "1" },
    cap: { type: "string", default: "60" },
    "device-rtt": { type: "string", default: "60" },
    "peer-rtt": { type: "string", default: "2" },
    profile: { type: "string" },
    "profile-nodes": { type: "string", default: "0" },
  },
});

interface Result
  extends Partial<Timing>, Partial<ReturnType<Cluster["meter"]>> {
  ms: number;
  end: "checked" | "stopped at the cap" | "not played";
  wrong: string[];
}

const product = findProduct();
const trips = {
  deviceMs: Number(flags["device-rtt"]),
  peerMs: Number(flags["peer-rtt"]),
};
const root = fs.mkdtempSync(`${os.tmpdir()}/returns-`);
process.on("exit", () =>
  fs.rmSync(root, { recursive: true, force: true, maxRetries: 20 }),
);
for (const signal of ["SIGINT", "SIGTERM"])
  process.on(signal, () => process.exit(2));
let plays = 0;
let common: Cluster | undefined;

async function playOn(
  cluster: Cluster,
  shape: Shape,
  edits: number,
): Promise<Result> {
  const [{ access }, tag] = [cluster, `p${plays++}`];
  const play: Play = {
    product,
    access,
    shape: shape.name,
    edits,
    seed: flags.seed,
    tag,
  };
  if (flags.profile && chosen.includes(shape))
    play.profiles = {
      dir: flags.profile,
      nodeSeconds: Number(flags["profile-nodes"]),
    };
  const args = [...process.execArgv, PLAYER, JSON.stringify(play)];
  const player = start(process.execPath, args, { channel: "ipc" });

  const result: Result = { ms: NaN, end: "not played", wrong: [] };
  let before = cluster.meter();
  let timer: NodeJS.Timeout | undefined;
  const allow = (ms: number, otherwise?: Partial<Result>) => {
    clearTimeout(timer);
    timer = setTimeout(
      () => (Object.assign(result, otherwise), player.end()),
      ms,
    );
  };
  allow(UNTIMED_MS);
  player.on("message", (progress: Progress) => {
    if (progress.stage === "began") {
      before = cluster.meter();
      const ms = 1000 * Number(flags.cap);
      allow(ms, { ms, end: "stopped at the cap" });
    } else if (progress.stage === "ended") {
      const now = cluster.meter();
      for (const key of ["serversMs", "up", "down"] as const)
        result[key] = now[key] - before[key];
      Object.assign(result, progress.timing);
      allow(UNTIMED_MS);
    } else Object.assign(result, { end: "checked", wrong: progress.wrong });
    player.send({});
  });
  await player.done;
  clearTimeout(timer);
  fs.rmSync(`${access.dir}/${tag}`, { recursive: true, force: true });
  return result;
}

/** Starts a cluster, and warms it with a short return. */
async function warmCluster(setup?: Setup): Promise<Cluster> {
  const cluster = await Cluster.start(
    product,
    `${root}/c${plays++}`,
    trips,
    setup,
  );
  await playOn(cluster, PLAIN, 100);
  return cluster;
}

async function measure(shape: Shape, edits: number): Promise<Result> {
  const cluster = shape.setup
    ? await warmCluster(shape.setup)
    : (common ??= await warmCluster());
  const result = await playOn(cluster, shape, edits);
  // A node goes on deciding the pushes of a tablet that was stopped, which would slow the next shape.
  if (shape.setup || result.end !== "checked") {
    await cluster.stop();
    if (cluster === common) common = undefined;
  }
  return result;
}

const best = (results: Result[]) =>
  results.reduce((a, b) => (b.ms < a.ms ? b : a));
const COLUMNS =
  "edits,synced,plain,ratio,dev CPU,srv CPU,block,writing,kB up,down".split(
    ",",
  );
const row = (name: string, cells: string[]) =>
  name.padEnd(26) + cells.map((cell) => cell.padStart(8)).join("");
let hasFailed = false;

/** Prints a shape's row, and returns its ratio. */
function report(
  shape: Shape,
  edits: number,
  tries: Result[],
  plain = best(tries),
): number {
  const {
    ms,
    deviceMs,
    serversMs,
    blockMs,
    writingMs,
    up = NaN,
    down = NaN,
  } = best(tries);
  const ratio = ms / plain.ms;
  const show = (figure = NaN, digits = 0) =>
    isNaN(figure) ? "-" : figure.toFixed(digits);
  const costs = [
    deviceMs,
    serversMs,
    blockMs,
    writingMs,
    up / 1000,
    down / 1000,
  ];
  const cells = [show(edits), show(ms), show(plain.ms), show(ratio, 1)];
  const faults = [
    ...(ratio > LIMIT ? ["CLIFF"] : []),
    ...tries.filter(({ end }) => end !== "checked").map(({ end }) => end),
    ...tries.flatMap(({ wrong }) =>
      wrong.map((answer) => `\n    WRONG: ${answer}`),
    ),
  ];
  hasFailed ||= faults.length > 0;
  const all =
    tries.length > 1
      ? [`best of ${tries.map((one) => show(one.ms)).join("/")}`]
      : [];
  console.log(
    row(shape.name, [...cells, ...costs.map((cost) => show(cost))]),
    ...all,
    ...faults,
  );
  return ratio;
}

const plains = new Map<number, Result[]>();

/** Returns the best of the last three plain returns. A machine's speed drifts, so callers ask for another now and then. */
async function plainReturn(
  edits: number,
  playsAgain: boolean,
): Promise<Result> {
  let results = plains.get(edits);
  if (!results) {
    plains.set(
      edits,
      (results = [await measure(PLAIN, edits), await measure(PLAIN, edits)]),
    );
    report(PLAIN, edits, results);
  } else if (playsAgain) {
    const result = await measure(PLAIN, edits);
    results.push(result);
    if (result.end !== "checked" || result.wrong.length > 0)
      report(PLAIN, edits, [result]);
  }
  return best(results.slice(-3));
}

function choose(name: string): Shape[] {
  const found = SHAPES.filter((shape) =>
    name.endsWith("*")
      ? shape.name.startsWith(name.slice(0, -1))
      : shape.name === name,
  );
  if (found.length === 0)
    throw new Error(`there is no shape ${name}: see --list`);
  return found;
}

const chosen = names.length
  ? names.flatMap(choose)
  : SHAPES.filter((shape) => shape !== PLAIN && !shape.isExtra);

if (flags.list) {
  for (const { name, isExtra, about } of SHAPES)
    console.log(name.padEnd(26) + (isExtra ? "(only by name) " : "") + about);
  process.exit(0);
}

console.log(row("shape", COLUMNS));
const ratios: number[] = [];
for (const shape of chosen) {
  const edits = Math.round((shape.edits ?? USUAL_EDITS) * Number(flags.scale));
  let plain = await plainReturn(edits, ratios.length % 6 === 5);
  const tries = [await measure(shape, edits)];
  // A result that is only just over the limit may be noise, so that shape gets two more tries.
  const isJustOver = ({ ms }: Result) =>
    ms > LIMIT * plain.ms && ms < 1.6 * LIMIT * plain.ms;
  while (tries.length < 3 && isJustOver(best(tries))) {
    plain = await plainReturn(edits, tries.length === 1);
    tries.push(await measure(shape, edits));
  }
  ratios.push(report(shape, edits, tries, plain));
}
const mean = Math.exp(
  ratios.reduce((sum, ratio) => sum + Math.log(ratio), 0) / ratios.length,
);
const worst = Math.max(...ratios).toFixed(1);
console.log(
  `Worst ratio ${worst}, geometric mean ${mean.toFixed(2)}, of ${ratios.length} shapes.`,
);
await common?.stop();
process.exit(hasFailed ? 1 : 0);
