// Builds the package into dist/, or into the folder that is given.

import { execFileSync } from "node:child_process";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { join, relative, resolve } from "node:path";
import { exportedConstants, inlineConstants } from "./constants.js";
import { declareAsConstants } from "./expressions.js";
import { renameMembers, shortMemberNames } from "./member-names.js";
import { shortenPrivateNames } from "./private-names.js";

/** The files whose classes apps see as they are, and not through an interface. */
const PUBLIC_CLASSES = /src\/(api\/database|base\/errors|storage\/sql|testing\/index)\.ts$/;

const DECLARATIONS = /\.d\.[cm]?ts$/;

const root = join(import.meta.dirname, "..");
const [src, dist] = [join(root, "src"), resolve(process.argv[2] ?? join(root, "dist"))];

const tsc = join(createRequire(import.meta.url).resolve("typescript/package.json"), "../bin/tsc");
const flags = ["-p", join(root, "tsconfig.build.json"), "--outDir", dist];
execFileSync(process.execPath, [tsc, ...flags], { stdio: "inherit" });

const read = (file: string) => readFileSync(file, "utf8");
const inputs = execFileSync(process.execPath, [tsc, ...flags, "--listFilesOnly"], {
  encoding: "utf8",
})
  .trim()
  .split(/\r?\n/);
const sources = inputs.filter((file) => !DECLARATIONS.test(file));
const output = (file: string, ending = "js") =>
  join(dist, relative(src, file).replace(/ts$/, ending));
const reserved = [
  ...inputs.filter((file) => DECLARATIONS.test(file)),
  ...sources.filter((file) => PUBLIC_CLASSES.test(file)).map((file) => output(file, "d.ts")),
];
const compiled = sources.map((file) => shortenPrivateNames(read(file), read(output(file))));
const members = shortMemberNames(sources.map(read), reserved.map(read), compiled.join("\n"));
const constants = exportedConstants(sources.map((file) => read(output(file))));

for (const [i, file] of sources.entries()) {
  const code = renameMembers(compiled[i], members);
  writeFileSync(output(file), declareAsConstants(inlineConstants(code, constants)));
}
for (const file of ["upgrade/frozen.js", "upgrade/frozen.d.ts"])
  copyFileSync(join(src, file), join(dist, file));
