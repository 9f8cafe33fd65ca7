// The SDK's size, and how soon a device has its first query's answer. Run with: npm run bench

import { build } from "esbuild";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { copyFileSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { gzipSync } from "node:zlib";
import { open } from "../src/index.js";
import { sqlite } from "../src/storage/sqlite.js";
import { startCluster } from "../test/support/cluster.js";
import { fernhollow, MIGRATIONS } from "../test/support/schemas.js";
import type { Probe } from "./probe.js";

const RECORDS = 5000;
const PENDING = 2000;
const RUNS = 7;
/** Each photo is a record too, so PHOTOS=2 makes three times as many. */
const PHOTOS = Number(process.env.PHOTOS ?? 0);
const SPACE = "north:crew-12";

const dir = mkdtempSync(join(tmpdir(), "shapeshift-bench-"));
const device = join(dir, "device.db");
const probe = join(import.meta.dirname, "../node_modules/.cache/probe.mjs");

/** About 500 bytes as JSON. */
function inspection(i: number) {
  return {
    id: `inspection-${i}`,
    title: `Valve ${randomBytes(4).toString("hex")}`,
    address: `${i} Fernhollow Road, Leeds, LS${i % 30}`,
    status: ["open", "in progress", "done"][i % 3],
    notes: randomBytes(200).toString("base64"),
    inspector: `tech-${i % 10}`,
    pressure_psi: 30 + Math.random(),
    depth_cm: i % 200,
    location: `53.${i},-1.${i}`,
    photos: Array.from({ length: PHOTOS }, (_, n) => ({ url: `${i}-${n}.jpg`, caption: "Before" })),
  };
}

/** Leaves a device at version 1 with every record, and with edits pending. */
async function prepare(url: string): Promise<void> {
  const db = await open({ url, schema: fernhollow(1), storage: sqlite(device), spaces: [SPACE] });
  const { inspections } = db.space(SPACE);
  await Promise.all(Array.from({ length: RECORDS }, (_, i) => inspections.create(inspection(i))));
  await db.synced();
  db.disconnect();
  const start = performance.now();
  for (let i = 0; i < PENDING; i++) {
    await inspections.update(`inspection-${(i * 7) % RECORDS}`, (draft) => {
      draft[i % 3 === 0 ? "address" : "notes"] = `${i} High St, York, YO1`;
    });
  }
  console.log(
    `one edit, saved on SQLite: ${((performance.now() - start) / PENDING).toFixed(2)} ms`,
  );
  await db.close();
}

function measure(name: string, version: number, options: () => Partial<Probe>): void {
  const schemaFile = join(dir, "schema.json");
  writeFileSync(schemaFile, JSON.stringify(fernhollow(version)));
  const times = Array.from({ length: RUNS }, () => {
    const task: Probe = { schemaFile, space: SPACE, records: RECORDS, pending: 0, ...options() };
    const printed = execFileSync(process.execPath, [probe, JSON.stringify(task)]);
    return Math.round(Number(printed));
  }).sort((a, b) => a - b);
  console.log(`${name}: median ${times[RUNS >> 1]} ms, all ${times.join(" ")}`);
}

async function measureSize(): Promise<void> {
  const entryPoints = [join(import.meta.dirname, "../src/core.ts")];
  const result = await build({
    entryPoints,
    bundle: true,
    minify: true,
    write: false,
    format: "esm",
  });
  const { contents } = result.outputFiles[0];
  console.log(`core: ${contents.length} bytes minified, ${gzipSync(contents).length} gzipped`);
}

function offlineCopy(): Partial<Probe> {
  const file = join(dir, "copy.db");
  copyFileSync(device, file);
  return { file, pending: PENDING };
}

const { url, stop } = await startCluster("--migrations", MIGRATIONS);
try {
  await measureSize();
  const entryPoints = [join(import.meta.dirname, "probe.ts")];
  await build({ entryPoints, outfile: probe, bundle: true, packages: "external", format: "esm" });
  await prepare(url);
  const newFile = () => join(dir, `${randomBytes(4).toString("hex")}.db`);
  measure("first download, in memory, at version 1", 1, () => ({ url }));
  measure("first download, in memory, at version 5", 5, () => ({ url }));
  measure("first download, on SQLite, at version 5", 5, () => ({ url, file: newFile() }));
  measure("cold open at version 1", 1, offlineCopy);
  measure("offline upgrade from version 1 to 5", 5, offlineCopy);
} finally {
  await stop();
  rmSync(dir, { recursive: true });
}
