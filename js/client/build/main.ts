// Builds the package into dist/, or into the folder that is given.

import { execFileSync } from "node:child_process";
import { copyFileSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { join, resolve } from "node:path";
import { shortenPrivateNames } from "./private-names.js";

const root = join(import.meta.dirname, "..");
const [src, dist] = [join(root, "src"), resolve(process.argv[2] ?? join(root, "dist"))];

const tsc = join(createRequire(import.meta.url).resolve("typescript/package.json"), "../bin/tsc");
const flags = ["-p", join(root, "tsconfig.build.json"), "--outDir", dist];
execFileSync(process.execPath, [tsc, ...flags], { stdio: "inherit" });

for (const file of readdirSync(src, { recursive: true, encoding: "utf8" })) {
  if (/\.(js|d\.ts)$/.test(file)) {
    copyFileSync(join(src, file), join(dist, file));
  } else if (file.endsWith(".ts")) {
    const compiled = join(dist, file.replace(/ts$/, "js"));
    const source = readFileSync(join(src, file), "utf8");
    writeFileSync(compiled, shortenPrivateNames(source, readFileSync(compiled, "utf8")));
  }
}
