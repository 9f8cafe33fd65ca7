// The main job on a real device store: how long a technician waits, and for how long the screen
// freezes. Run it with `make bench-tablet`. lab/bench/README.md explains the figures.

import { launchProfile } from "@shapeshift-sync/browser";
import { build } from "esbuild";
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { availableParallelism, tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { parseArgs, promisify } from "node:util";
import { runOnHermes } from "../../test/engines/hermes.js";
import { startCluster } from "../../test/support/cluster.js";
import { fernhollow, MIGRATIONS } from "../../test/support/schemas.js";
import type { Outcome, Task } from "./app.js";

const { values: options } = parseArgs({
  options: {
    records: { type: "string", default: "50000" },
    photos: { type: "string", default: "0" },
    pending: { type: "string", default: "2000" },
    missed: { type: "string", default: "20000" },
    storage: { type: "string", default: "indexeddb,sqlite" },
    slowdown: { type: "string", default: "1,4" },
    /** For the server. With --flags=--log-bytes=65536, the tablet returns past the end of its log. */
    flags: { type: "string", multiple: true, default: [] },
    /** A built SDK. With SHAPESHIFT_BIN, it lets this script measure another checkout. */
    sdk: { type: "string", default: join(import.meta.dirname, "../../dist") },
  },
});
const [records, photos, edits, missed] = [
  options.records,
  options.photos,
  options.pending,
  options.missed,
].map(Number);
const sdk = (file: string) => resolve(options.sdk, file);
const SPACE = "north:crew-12";
const dir = mkdtempSync(join(tmpdir(), "shapeshift-bench-"));

/** Launches the app afresh for each task, on one storage. */
type Tablet = (task: Task) => Promise<Outcome>;

async function bundle(platform: "browser" | "node" | "neutral", contents: string): Promise<string> {
  const outfile = join(dir, `${platform}.mjs`);
  const main = sdk(platform === "node" ? "index.js" : "browser.js");
  const external = platform === "node";
  await build({
    stdin: { contents, resolveDir: import.meta.dirname },
    plugins: [
      {
        name: "sdk",
        setup: (b) =>
          b.onResolve({ filter: /src\/browser\.js$/ }, () => ({ path: main, external })),
      },
    ],
    external: external ? [sdk("storage/sqlite.js")] : [],
    bundle: true,
    format: external ? "esm" : "iife",
    target: "es2022",
    outfile,
  });
  return outfile;
}

const script = await bundle(
  "browser",
  `import { run } from "./app.ts";
   import { indexeddb } from "${sdk("storage/indexeddb.js")}";
   globalThis.run = (task) => run(task, indexeddb());`,
);
const site = createServer((request, response) => {
  const isScript = request.url === "/app.js";
  response.setHeader("content-type", isScript ? "text/javascript" : "text/html");
  response.end(isScript ? readFileSync(script) : '<script type="module" src="/app.js"></script>');
});
await once(site.listen(0, "127.0.0.1"), "listening");

/** Chromium slows only the page's own thread, and not IndexedDB's process. */
function inChromium(slowdown: number): Tablet {
  const profile = mkdtempSync(join(dir, "profile-"));
  return async (task) => {
    const browser = await launchProfile(profile);
    try {
      const page = await browser.newPage();
      await page.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}`);
      const devtools = await browser.newCDPSession(page);
      await devtools.send("Emulation.setCPUThrottlingRate", { rate: slowdown });
      return await page.evaluate(`run(${JSON.stringify(task)})`);
    } finally {
      await browser.close();
    }
  };
}

const program = await bundle(
  "node",
  `import { run } from "./app.ts";
   import { sqlite } from "${sdk("storage/sqlite.js")}";
   console.log(JSON.stringify(await run(JSON.parse(process.argv[2]), sqlite(process.argv[3]))));`,
);

/** To be slowed, the whole process, compiler and collector included, shares one core with busy loops. */
function inNode(slowdown: number): Tablet {
  const file = join(mkdtempSync(join(dir, "sqlite-")), "tablet.db");
  const pin = slowdown > 1 ? ["taskset", "-c", `${availableParallelism() - 1}`] : ["env"];
  return async (task) => {
    const spin = () => spawn("timeout", ["600", ...pin, "sh", "-c", "while :; do :; done"]);
    const loops = Array.from({ length: slowdown - 1 }, spin);
    try {
      const command = [...pin.slice(1), process.execPath, program, JSON.stringify(task), file];
      return JSON.parse((await promisify(execFile)(pin[0], command)).stdout);
    } finally {
      for (const loop of loops) loop.kill();
    }
  };
}

/** Everything crosses a pipe as text, so only the query's time means anything here. */
function inHermes(): Tablet {
  const files = mkdtempSync(join(dir, "hermes-"));
  const main = `import { storage, tell } from "../../test/engines/hermes-guest.ts";
    import { run } from "./app.ts";
    globalThis.main = (task) => run(task, storage("tablet")).then((outcome) => tell("done", [outcome]));`;
  return async (task) =>
    runOnHermes(readFileSync(await bundle("neutral", main), "utf8"), task, files);
}

const TABLETS: Record<string, (slowdown: number) => Tablet> = {
  indexeddb: inChromium,
  sqlite: inNode,
  hermes: inHermes,
};

const cluster = await startCluster("--migrations", MIGRATIONS, "--", ...options.flags);
const { open } = await import(sdk("index.js"));
const { memory } = await import(sdk("storage/memory.js"));
/** The rest of the crew. It follows nothing, so as not to share the tablet's work. */
const crew = await open({ url: cluster.url, schema: fernhollow(1), storage: memory() });
/** What the server should hold: each record's title and status. */
const truth = new Map<string, { title: string; status: string }>();

async function write(
  count: number,
  make: (i: number) => { id: string; title: string; status: string },
) {
  const { inspections } = crew.space(SPACE);
  for (let from = 0; from < count; from += 1000) {
    const batch = Array.from({ length: Math.min(1000, count - from) }, (_, i) => make(from + i));
    for (const { id, title, status } of batch) truth.set(id, { title, status });
    await Promise.all(batch.map((record) => inspections.create(record))); // or updates a live one
    await crew.synced();
  }
}

const words = readFileSync(join(import.meta.dirname, "../../LICENSE"), "utf8").match(/[a-z]{3,}/g)!;
const sentence = (count: number) =>
  Array.from({ length: count }, () => words[randomInt(words.length)]).join(" ");
const heading = () => ({
  title: `Valve ${randomBytes(6).toString("hex")}`,
  status: ["open", "done"][randomInt(2)],
});

/** About 500 bytes as JSON, without its photos. */
const inspection = (i: number) => ({
  id: `job-${i}`,
  ...heading(),
  address: `${randomInt(999)} ${sentence(1)} Road, Leeds, LS${randomInt(30)}`,
  notes: sentence(randomInt(10, 70)),
  inspector: `tech-${randomInt(14)}`,
  pressure_psi: 30 + Math.random(),
  depth_cm: randomInt(200),
  location: `53.${randomInt(1e6)},-1.${randomInt(1e6)}`,
  photos: Array.from({ length: photos }, (_, n) => ({
    url: `${i}-${n}.jpg`,
    caption: sentence(3),
  })),
});

async function measure(
  name: string,
  tablet: Tablet,
  action: Task["action"],
  version: number,
  pending: number,
  all = false,
) {
  const outcome = await tablet({
    action,
    all,
    schema: fernhollow(version),
    url: cluster.url,
    records,
    edits,
  });
  const shown = [...truth.values()].filter(({ status }) => all || status === "open");
  assert.deepEqual(
    outcome.screen,
    shown
      .map(({ title }) => title)
      .sort()
      .slice(0, 50),
  );
  assert.equal(outcome.pending, pending);
  const [ms, query, block] = [outcome.ms, outcome.queryMs, outcome.blockMs].map(Math.round);
  if (name) console.log(`  ${name}: ${ms} ms, query ${query}, block ${block}`);
}

try {
  await write(records, inspection);
  for (const storage of options.storage.split(",")) {
    for (const slowdown of options.slowdown.split(",").map(Number)) {
      console.log(`${storage}, slowed ${slowdown} times`);
      const tablet = TABLETS[storage](slowdown);
      await measure("download", tablet, "sync", 3, 0);
      await measure("download, watching all", TABLETS[storage](slowdown), "sync", 3, 0, true);
      await measure("cold open", tablet, "open", 3, 0);
      await measure("open and list all", tablet, "open", 3, 0, true);
      await measure("open, list all and read each", tablet, "read", 3, 0, true);
      await measure("", tablet, "edit", 3, edits);
      await measure("open with backlog", tablet, "open", 3, edits);
      await measure("open after upgrade", tablet, "open", 5, edits);
      await write(missed, () => ({ id: `job-${randomInt(records)}`, ...heading() }));
      await measure("return", tablet, "sync", 5, 0);
    }
  }
} finally {
  await crew.close();
  await cluster.stop();
  site.close();
  rmSync(dir, { recursive: true });
}
