// The stories that Kotlin and Swift both play, as an app's developer meets them: a built package, generated types and real nodes.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { before, test, type TestContext } from "node:test";
import { promisify } from "node:util";
import { discardUnlessFailed } from "../harness/evidence.js";
import { Cluster } from "../harness/cluster.ts";
import { start } from "../harness/process.ts";
import { findProduct, ROOT } from "../harness/product.js";

/** One build of an app, with the types of one version. */
export type Build = "example" | "v1" | "v5" | "types";

export type Schemas = Record<Build, { migrations: string; version: number }>;

/** Returns the command that launches a build. */
export type Launcher = (build: Build) => string[];

export interface Language {
  name: "kotlin" | "swift";
  /** The guide's program, without the indentation that the guide leaves out. */
  program: string;
  /** The titles of the stories that only this language has. */
  calls?: Record<string, string>;
  /** Builds the apps in a folder outside the checkout. */
  build(server: string, dir: string, schemas: Schemas): Promise<Launcher>;
}

const CALLS = {
  types:
    "every type comes back as it was written, and an unchanged form writes nothing",
  queries: "queries, and watches",
  forms: "a stale form merges, and its conflict can be settled",
  users: "a user's unsent work and files wait for her on a shared tablet",
  mistakes: "mistakes and calls after close are errors",
};

export function playStories(language: Language): void {
  const product = findProduct();
  const top = fs.mkdtempSync(`${tmpdir()}/${language.name}-`);
  const fernhollow = `${top}/fernhollow`;
  const first = `${fernhollow}/001-initial.yaml`;
  const schemas: Schemas = {
    example: {
      migrations: `${ROOT}${language.name}/example/migrations`,
      version: 1,
    },
    v1: { migrations: fernhollow, version: 1 },
    v5: { migrations: fernhollow, version: 5 },
    types: { migrations: `${ROOT}lab/native/types.yaml`, version: 1 },
  };
  let launcher: Launcher;

  before(async () => {
    fs.cpSync(`${ROOT}examples/fernhollow/migrations`, fernhollow, {
      recursive: true,
    });
    fs.writeFileSync(
      first,
      fs.readFileSync(first, "utf8").replace("url: string", "file: file"),
    );
    launcher = await language.build(product.server, `${top}/app`, schemas);
  });

  discardUnlessFailed(top);

  async function world(t: TestContext, migrations: string) {
    const cwd = fs.mkdtempSync(`${top}/world-`);
    const cluster = await Cluster.start({ product, dir: cwd, nodes: 1 });
    t.after(() => cluster.close());
    await cluster.command("migrate", "publish", migrations);
    const command = (build: Build, ...story: string[]): [string, string[]] => {
      const [file, ...args] = launcher(build);
      return [
        file,
        [
          ...args,
          ...story,
          cluster.urls[0],
          cluster.token("ana", ["north:crew"]),
        ],
      ];
    };
    const play = async (build: Build, ...story: string[]) =>
      (
        await promisify(execFile)(...command(build, ...story), {
          cwd,
          timeout: 300_000,
        })
      ).stdout;
    return { cluster, cwd, command, play };
  }

  test("an app edits offline at version 1 with a photo, is killed, reopens at version 5 and syncs", async (t) => {
    const { cluster, cwd, command, play } = await world(t, first);
    await play("v1", "download");
    const app = start(...command("v1", "edit-offline"), {
      cwd,
      channel: "pipes",
    });
    assert.match(
      `${await Promise.race([once(app.stdout!, "data"), app.done])}`,
      /^saved/,
    );
    assert.equal(await app.end(), "SIGKILL");
    await cluster.command("migrate", "publish", fernhollow);
    await play("v5", "reopen");
  });

  test("a source of tokens that fails is asked again", async (t) => {
    await (await world(t, first)).play("v1", "failing-tokens");
  });

  test("the library's calls", async (t) => {
    const { play } = await world(t, schemas.types.migrations);
    for (const [story, title] of Object.entries({
      ...CALLS,
      ...language.calls,
    })) {
      await t.test(title, async () => void (await play("types", story)));
    }
  });

  test("the guide's program runs", async (t) => {
    const { play } = await world(t, schemas.example.migrations);
    assert.match(
      await play("example"),
      /^Check the pump: (DONE|done)\nSynced, with the photo: true\n$/,
    );
    const guide = fs.readFileSync(`${ROOT}docs/${language.name}.md`, "utf8");
    const blocks = [...guide.matchAll(/```\w+\n(.*?)```/gs)];
    assert.ok(blocks.length > 0);
    for (const [, code] of blocks)
      assert.ok(language.program.includes(code), `the program lacks:\n${code}`);
  });
}
