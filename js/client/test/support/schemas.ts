// Schemas as `shapeshift gen` writes them. The binary comes from `make build`.

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { entry } from "../../src/base/data.js";
import type { Bundle } from "../../src/lens/index.js";

export const ROOT = join(import.meta.dirname, "../../../..");

export const BINARY = process.env.SHAPESHIFT_BIN ?? join(ROOT, "bin/shapeshift");
export const MIGRATIONS = join(ROOT, "examples/fernhollow/migrations");
export const INCIDENT = join(ROOT, "examples/fernhollow/incident");

const generated = new Map<string, Bundle>();

export function generate(version: number, ...sources: string[]): Bundle {
  return entry(generated, `${version} ${sources}`, () => {
    const dir = mkdtempSync(join(tmpdir(), "shapeshift-gen-"));
    const out = join(dir, "schema.mjs");
    const from = sources.flatMap((source) => ["--migrations", source]);
    execFileSync(BINARY, ["gen", ...from, "--version", String(version), "--out", out]);
    const source = readFileSync(out, "utf8");
    rmSync(dir, { recursive: true });
    return new Function(source.replace("export const schema =", "return"))();
  });
}

/** Versions 1 to 5, and the bad version 6. */
export const fernhollow = (version: number) =>
  generate(version, MIGRATIONS, join(INCIDENT, "006-bad.yaml"));

export const jobs = (version: number) =>
  generate(version, join(import.meta.dirname, "../migrations"));

/** Returns the last version of some migrations, each given as its steps. */
export function inline(...migrations: string[]): Bundle {
  const dir = mkdtempSync(join(tmpdir(), "shapeshift-migrations-"));
  migrations.forEach((steps, i) =>
    writeFileSync(join(dir, `00${i + 1}.yaml`), `{version: ${i + 1}, steps: [${steps}]}`),
  );
  try {
    return generate(migrations.length, dir);
  } finally {
    rmSync(dir, { recursive: true });
  }
}
