// Builds a Kotlin app outside the checkout, from the example's pom.xml and the artifact that `make kotlin` has installed.

import { execFile } from "node:child_process";
import fs from "node:fs";
import { promisify } from "node:util";
import { command, ROOT, type Product } from "../harness/product.js";

export const run = promisify(execFile);

export interface Generated {
  migrations: string;
  version: number;
  /** The Kotlin package that gets its types, or "". */
  into: string;
}

/** Returns the arguments with which `java` finds the app's classes. */
export async function buildApp(product: Product, dir: string, sources: string[], schemas: Generated[]): Promise<string[]> {
  const code = `${dir}/src/main/kotlin`;
  fs.cpSync(`${ROOT}kotlin/example/pom.xml`, `${dir}/pom.xml`);
  for (const folder of sources) fs.cpSync(folder, code, { recursive: true });
  for (const { migrations, version, into } of schemas) {
    const out = `${code}/${into}/Schema.kt`;
    await command(product, "gen", "--migrations", migrations, `--version=${version}`, "--out", out);
  }
  await run("mvn", ["--batch-mode", "--quiet", "compile"], { cwd: dir }).catch((error) => {
    throw new Error(`the app does not build:\n${error.stdout}`);
  });
  return ["-cp", `${dir}/target/classes:${dir}/target/dependency/*`];
}
