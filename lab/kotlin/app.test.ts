// The Kotlin library as an app's developer meets it: the packaged artifact, generated types and real nodes.

import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { after, before, test, type TestContext } from "node:test";
import { Cluster } from "../harness/cluster.ts";
import { start } from "../harness/process.ts";
import { findProduct, ROOT } from "../harness/product.js";
import { buildApp, run } from "./app.js";

const product = findProduct();
const top = fs.mkdtempSync(`${tmpdir()}/kotlin-`);
const [EXAMPLE, STORIES] = [
  `${ROOT}kotlin/example`,
  `${ROOT}lab/kotlin/stories`,
];
const [FERNHOLLOW, TYPES] = [`${top}/fernhollow`, `${STORIES}/types.yaml`];
const FIRST = `${FERNHOLLOW}/001-initial.yaml`;
let classPath: string[];

before(async () => {
  fs.cpSync(`${ROOT}examples/fernhollow/migrations`, FERNHOLLOW, {
    recursive: true,
  });
  fs.writeFileSync(
    FIRST,
    fs.readFileSync(FIRST, "utf8").replace("url: string", "file: file"),
  );
  classPath = await buildApp(
    product.server,
    `${top}/app`,
    [`${EXAMPLE}/src/main/kotlin`, STORIES],
    [
      { migrations: `${EXAMPLE}/migrations`, version: 1, into: "" },
      { migrations: FERNHOLLOW, version: 1, into: "v1" },
      { migrations: FERNHOLLOW, version: 5, into: "v5" },
      { migrations: TYPES, version: 1, into: "types" },
    ],
  );
});

after(() => fs.rmSync(top, { recursive: true }));

async function world(t: TestContext, migrations: string) {
  const dir = fs.mkdtempSync(`${top}/world-`);
  const cluster = await Cluster.start({ product, dir, nodes: 1 });
  t.after(() => cluster.close());
  await cluster.command("migrate", "publish", migrations);
  const args = (...main: string[]) => [
    ...classPath,
    ...main,
    cluster.urls[0],
    cluster.token("ana", ["north:crew"]),
  ];
  const java = async (...main: string[]) =>
    (await run("java", args(...main), { cwd: dir })).stdout;
  return {
    cluster,
    dir,
    args,
    java,
    play: (story: string) => java("stories.StoriesKt", story),
  };
}

test("an app edits offline at version 1 with a photo, is killed, reopens at version 5 and syncs", async (t) => {
  const { cluster, dir, args, play } = await world(t, FIRST);
  await play("download");
  const app = start("java", args("stories.StoriesKt", "edit-offline"), {
    cwd: dir,
    channel: "pipes",
  });
  assert.match(
    `${await Promise.race([once(app.stdout!, "data"), app.done])}`,
    /^saved/,
  );
  assert.equal(await app.end(), "SIGKILL");
  await cluster.command("migrate", "publish", FERNHOLLOW);
  await play("reopen");
});

test("a source of tokens that fails is asked again", async (t) => {
  await (await world(t, FIRST)).play("failing-tokens");
});

test("the library's calls", async (t) => {
  const { play } = await world(t, TYPES);
  const stories = {
    types:
      "every type comes back as it was written, and an unchanged form writes nothing",
    queries: "queries and flows",
    forms: "a stale form merges, and its conflict can be settled",
    mistakes: "mistakes and calls after close are errors",
  };
  for (const [story, title] of Object.entries(stories))
    await t.test(title, async () => void (await play(story)));
});

test("the guide's program runs", async (t) => {
  const { java } = await world(t, `${EXAMPLE}/migrations`);
  assert.equal(
    await java("MainKt"),
    "Check the pump: DONE\nSynced, with the photo: true\n",
  );
  const program = fs
    .readFileSync(`${EXAMPLE}/src/main/kotlin/Main.kt`, "utf8")
    .replaceAll("\n    ", "\n");
  const blocks = [
    ...fs
      .readFileSync(`${ROOT}docs/kotlin.md`, "utf8")
      .matchAll(/```kotlin\n(.*?)```/gs),
  ];
  assert.ok(blocks.length > 0);
  for (const [, code] of blocks)
    assert.ok(program.includes(code), `the program lacks:\n${code}`);
});
