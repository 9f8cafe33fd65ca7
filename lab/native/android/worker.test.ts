import assert from "node:assert/strict";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { discardUnlessFailed } from "../../harness/evidence.js";
import { Cluster } from "../../harness/cluster.ts";
import { findProduct, ROOT } from "../../harness/product.js";
import { buildApp, run } from "../kotlin/build.js";

const HERE = `${ROOT}lab/native/android`;
const MIGRATIONS = `${ROOT}kotlin/example/migrations`;

/** Puts the libraries of pom.xml in a folder, and returns their jars. An Android archive has its jar inside. */
async function fetchJars(dir: string): Promise<string[]> {
  await run("mvn", [
    "--batch-mode",
    `--file=${HERE}`,
    "dependency:copy-dependencies",
    `-DoutputDirectory=${dir}`,
  ]);
  const jars = [];
  for (const name of fs.readdirSync(dir)) {
    const file = `${dir}/${name}`;
    if (name.endsWith(".aar")) {
      await run("jar", ["xf", file, "classes.jar"], { cwd: dir });
      fs.renameSync(`${dir}/classes.jar`, `${file}.jar`);
    }
    jars.push(name.endsWith(".aar") ? `${file}.jar` : file);
  }
  return jars;
}

test("under Robolectric, the example's worker sends an edit and its photo", async (t) => {
  const product = findProduct();
  const dir = fs.mkdtempSync(`${tmpdir()}/android-`);
  const cluster = await Cluster.start({ product, dir, nodes: 1 });
  t.after(async () => {
    await cluster.close();
    discardUnlessFailed(dir);
  });
  await cluster.command("migrate", "publish", MIGRATIONS);
  const classPath = await buildApp(
    product.server,
    `${dir}/app`,
    [
      `${ROOT}kotlin/android/src/main/kotlin`,
      `${ROOT}kotlin/android/example`,
      `${HERE}/app`,
    ],
    [{ migrations: MIGRATIONS, version: 1, into: "jobs" }],
    await fetchJars(`${dir}/jars`),
  );
  const { stdout } = await run("java", [
    ...classPath,
    `-Djava.io.tmpdir=${dir}`,
    "-Drobolectric.offline=true",
    "-Drobolectric.usePreinstrumentedJars=false",
    `-Drobolectric.dependency.dir=${dir}/jars`,
    `-Durl=${cluster.urls[0]}`,
    `-Dtoken=${cluster.token("ana", ["north:crew"])}`,
    "org.junit.runner.JUnitCore",
    "jobs.WorkerTest",
  ]).catch((error) => assert.fail(`${error.stdout}${error.stderr}`));
  assert.match(stdout, /OK \(1 test\)/);
});
