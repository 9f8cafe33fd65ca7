// Promised (docs/upgrading.md): a pending change whose item a colleague has removed becomes a conflict.
//
// It must not land on an item that was added before or after the upgrade, and that shares one value with the removed one.
// SHAPESHIFT_OLD must name a built checkout of release 0.1.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath, pathToFileURL } from "node:url";
import { discardUnlessFailed } from "../harness/evidence.js";
import { SPACE, story, World } from "./world.js";

const OLD = process.env.SHAPESHIFT_OLD;
const NEW = fileURLToPath(new URL("../..", import.meta.url));
const NAME = "an edit from release 0.1 to a removed item spares a newer one";
const FAN = { name: "Fan", room: "Attic" };
const VALVE = { name: "Valve", room: "Cellar" };
const PUMP = { name: "Pump", room: "Cellar" };

const load = (...path) => import(pathToFileURL(join(...path)));
const save = (w, op, checks) => w.post(1, { op, collection: "jobs", id: "j", set: { checks } });

/** Runs a release on the world's data, with Ana's device, which is offline at first. */
async function inRelease(w, release, play) {
  const bin = join(release, "bin/shapeshift");
  const out = join(w.dir, release === OLD ? "old.mjs" : "new.mjs");
  execFileSync(bin, ["gen", "--migrations", w.files, "--out", out], { stdio: "pipe" });
  const { schema } = await load(out);
  const { open } = await load(release, "js/client/dist/index.js");
  const { sqlite } = await load(release, "js/client/dist/storage/sqlite.js");
  const flags = ["--port", 0, "--shards", 2, "--json", "--watch=false", "--migrations", w.files];
  const node = spawn(bin, ["dev", ...flags, "--dir", join(w.dir, "cluster")], {
    stdio: ["ignore", "pipe", "ignore"],
  });
  const ended = once(node, "exit");
  let db;
  try {
    const [line] = await once(createInterface(node.stdout), "line");
    [w.url] = JSON.parse(line).urls;
    const storage = sqlite(join(w.dir, "ana.db"));
    db = await open({ url: w.url, schema, storage, spaces: [SPACE], connect: false });
    await play(db);
  } finally {
    await db?.close();
    node.kill();
    await ended;
  }
}

async function playIn(w, when) {
  fs.mkdirSync(w.files);
  w.write(
    1,
    `{create: jobs, fields: {checks: {type: array, of: {name: string, room: string, result: string}}}}`,
  );
  await inRelease(w, OLD, async (ana) => {
    await save(w, "create", [FAN, VALVE]);
    ana.connect();
    await ana.synced();
    ana.disconnect();
    await ana.space(SPACE).jobs.update("j", { checks: [FAN, { ...VALVE, result: "leaks" }] });
    await save(w, "update", [FAN]);
    if (when === "before") await save(w, "update", [FAN, PUMP]);
  });
  const [data] = fs.readdirSync(join(w.dir, "cluster")).filter((name) => name.startsWith("node"));
  w.run("upgrade", join(w.dir, "cluster", data));
  await inRelease(w, NEW, async (ana) => {
    if (when === "after") await save(w, "update", [PUMP, FAN]);
    ana.connect();
    await ana.synced();
    const pump = (await w.get(1, "jobs", "j")).checks.find(({ name }) => name === "Pump");
    assert.ok(
      !pump.result || ana.conflicts.length > 0,
      "the pump has her result, with no conflict",
    );
  });
}

for (const when of ["before", "after"]) {
  const name = `${NAME} from ${when} the upgrade`;
  if (!OLD) test.skip(name);
  else
    story(name, () => {
      const w = new World();
      return playIn(w, when).finally(() => discardUnlessFailed(w.dir));
    });
}
