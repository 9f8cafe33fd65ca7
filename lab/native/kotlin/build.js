// Builds a Kotlin app outside the checkout, from the example's pom.xml and the artifact that `make kotlin` has installed.

import { execFile } from "node:child_process";
import fs from "node:fs";
import { promisify } from "node:util";
import { ROOT } from "../../harness/product.js";

export const run = promisify(execFile);

/**
 * Returns the arguments with which `java` finds the app's classes.
 * @param {string} server The `shapeshift` binary.
 * @param {string} dir
 * @param {string[]} sources Folders.
 * @param {{ migrations: string, version: number, into: string }[]} schemas Each goes into a Kotlin package, or "".
 * @param {string[]} jars Other libraries that it needs.
 */
export async function buildApp(server, dir, sources, schemas, jars = []) {
  const code = `${dir}/src/main/kotlin`;
  const pom = fs.readFileSync(`${ROOT}kotlin/example/pom.xml`, "utf8");
  const others = jars.map(
    (jar, i) =>
      `<dependency><groupId>local</groupId><artifactId>jar${i}</artifactId><version>1</version><scope>system</scope><systemPath>${jar}</systemPath></dependency>`,
  );
  fs.mkdirSync(dir, { recursive: true });
  fs.writeFileSync(
    `${dir}/pom.xml`,
    pom.replace("</dependencies>", `${others.join("")}</dependencies>`),
  );
  for (const folder of sources) fs.cpSync(folder, code, { recursive: true });
  for (const { migrations, version, into } of schemas) {
    const out = `${code}/${into}/Schema.kt`;
    await run(server, [
      "gen",
      "--migrations",
      migrations,
      `--version=${version}`,
      "--out",
      out,
    ]);
  }
  await run("mvn", ["--batch-mode", "--quiet", "compile"], { cwd: dir }).catch(
    (error) => {
      throw new Error(`the app does not build:\n${error.stdout}`);
    },
  );
  return ["-cp", `${dir}/target/classes:${dir}/target/dependency/*`];
}
