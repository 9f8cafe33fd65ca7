// What an app gets: a core that a browser can load, and types that catch mistakes.

import { build } from "esbuild";
import { execFileSync, spawnSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { basename, join } from "node:path";
import { gzipSync } from "node:zlib";
import { expect, test } from "vitest";
import { shapeshift } from "./support/cluster.js";
import { scratchDir } from "./support/device.js";
import { MIGRATIONS } from "./support/schemas.js";

const CORE = join(import.meta.dirname, "../src/core.ts");
/** The target is 90,000, which the core misses. This only keeps it from growing unnoticed. */
const MAX_GZIPPED_BYTES = 134_500;

/** Only an app that finds a store of release 0.1 loads this. */
const CONVERTER = "../upgrade/index.js";

test("the core bundles for a browser, within its size", async () => {
  const options = { bundle: true, minify: true, write: false, format: "esm" } as const;
  const dist = scratchDir();
  execFileSync(process.execPath, ["--import", "tsx", join(CORE, "../../build/main.ts"), dist]);
  writeFileSync(join(dist, "package.json"), readFileSync(join(CORE, "../../package.json")));
  const { outputFiles, metafile } = await build({
    entryPoints: [join(dist, "core.js")],
    nodePaths: [join(CORE, "../../../node_modules")],
    metafile: true,
    external: [CONVERTER],
    ...options,
  });
  const unexpected = Object.keys(metafile.inputs).filter((path) =>
    /node_modules\/(?!fflate|fzstd|fractional-indexing)/.test(path),
  );
  expect(unexpected).toEqual([]);
  expect(gzipSync(outputFiles[0].contents).length).toBeLessThan(MAX_GZIPPED_BYTES);
});

test("a browser needs to fetch no more code, not even for files, unless it has a store to convert", async () => {
  const { exports } = createRequire(CORE)("../package.json");
  const entryPoints = [join(CORE, "..", basename(exports["."].browser, ".js") + ".ts")];
  const options = { bundle: true, splitting: true, write: false, format: "esm" } as const;
  const { outputFiles } = await build({
    entryPoints,
    outdir: scratchDir(),
    external: [CONVERTER],
    ...options,
  });
  expect(outputFiles.map(({ text }) => text.includes("/v1/files"))).toEqual([true]);
  expect(outputFiles[0].text.match(/.{8}\.\.\/upgrade\/.*/g)).toEqual([`import("${CONVERTER}");`]);
  // A browser may never repeat an import that has failed, so no other may stand between an edit and the server.
  expect(outputFiles[0].text.match(/\bimport\(".*"\)/g)).toEqual([`import("${CONVERTER}")`]);
});

const APP = `
import { open, type Storage } from "@shapeshift-sync/client";
import { schema } from "./schema.js";
declare const storage: Storage;
const db = await open({ schema, storage });
const { inspections, photos } = db.space("north:crew-12");
await inspections.create({ title: "Valve", site: { city: "Leeds" } });
await inspections.update("a", (draft) => void (draft.status = "escalated"));
await inspections.update("a", { site: { city: "York" }, inspectors: ["Ana"] });
await db.transact("a:b", (tx) => tx.photos.create({ inspection_id: tx.inspections.create({ title: "" }) }));
photos.watch({ parent: "a", orderBy: ["-taken_at", { url: "asc" }] }, (rows) => rows[0].url?.length);
inspections.list({ where: { "site.city": "York", priority: { gte: 2 } }, orderBy: "site.street" });
inspections.list({ where: (record) => record.title > "M" });
inspections.list({ where: { or: [{ title: { contains: "a" } }, { inspectors: { contains: "Ana" } }] } });
const [group] = inspections.aggregate({ by: ["status", "site.city"], sum: "priority" });
group.sum.priority.toFixed(group.count) + group.by["site.city"]?.length;
photos.watch({ with: { of: [inspections, "inspection_id"] } }, ([row]) => row.record.url + "" + row.of?.title.length);
// @ts-expect-error: it was not asked for
group.sum.pressure_kpa;
// @ts-expect-error: an array makes no group
inspections.aggregate({ by: "inspectors" });
// @ts-expect-error: it may be missing
photos.list({ with: { of: [inspections, "inspection_id"] } })[0].of.title;
// @ts-expect-error: a number holds no id
inspections.list({ with: { photo: [photos, "priority"] } });
// @ts-expect-error: a number contains nothing
inspections.list({ where: { or: [{ priority: { contains: 1 } }] } });
// @ts-expect-error: title is required
await inspections.create({});
// @ts-expect-error: version 5 has no address
await inspections.update("a", (draft) => void (draft.address = ""));
// @ts-expect-error: no such status
await inspections.update("a", { status: "closed" });
// @ts-expect-error: nor in a query
inspections.list({ where: { status: "closed" } });
// @ts-expect-error: no such field
inspections.list({ orderBy: "city" });
// @ts-expect-error: records are read-only
inspections.get("a")!.site.city = "York";
// @ts-expect-error: no such collection
db.space("a:b").notes;
`;

test("a wrong field or enum value fails to compile", async () => {
  const dir = scratchDir();
  await shapeshift("gen", "--migrations", MIGRATIONS, "--out", join(dir, "schema.ts"));
  writeFileSync(join(dir, "app.ts"), APP);
  const paths = { "@shapeshift-sync/client": [CORE] };
  const compilerOptions = { strict: true, noEmit: true, module: "preserve", types: [], paths };
  writeFileSync(join(dir, "tsconfig.json"), JSON.stringify({ compilerOptions }));
  const tsc = join(createRequire(CORE).resolve("typescript/package.json"), "../bin/tsc");
  const run = spawnSync(process.execPath, [tsc, "-p", dir], { encoding: "utf8" });
  expect([run.stdout + run.stderr, run.status]).toEqual(["", 0]);
});

test("sqlite() without its driver says what to install", async () => {
  const outfile = join(scratchDir(), "sqlite.mjs");
  const entryPoints = [join(CORE, "../storage/sqlite.ts")];
  await build({ entryPoints, outfile, bundle: true, format: "esm", packages: "external" });
  const app = `(await import(${JSON.stringify(outfile)})).sqlite("app.db").open()`;
  const run = spawnSync(process.execPath, ["--input-type=module", "-e", app], { encoding: "utf8" });
  expect(run.stderr).toContain("npm install better-sqlite3@12");
});
