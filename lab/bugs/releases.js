// Stories that begin in release 0.1. They are skipped unless SHAPESHIFT_OLD names a built checkout of it.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath, pathToFileURL } from "node:url";
import { show, SPACE, story, World } from "./world.js";

export const OLD = process.env.SHAPESHIFT_OLD;
export const NEW = fileURLToPath(new URL("../..", import.meta.url));

export const job = (op, set, id = "j") => ({ op, collection: "jobs", id, set });
const load = (...path) => import(pathToFileURL(join(...path)));

/** A world that begins in release 0.1, with one device on SQLite. */
class Releases {
  constructor(w) {
    this.w = w;
    this.cluster = join(w.dir, "cluster");
    this.backup = join(w.dir, "backup");
  }

  get bin() {
    return join(this.release, "bin/shapeshift");
  }

  cli(...args) {
    execFileSync(this.bin, [...args, "--url", this.w.url], { stdio: "pipe" });
  }

  publishRules(...rules) {
    const file = join(this.w.dir, "rules.yaml");
    fs.writeFileSync(file, show({ version: 1, rules }));
    this.cli("rules", "publish", file);
  }

  async restart(release, meanwhile) {
    this.w.node.kill();
    await this.w.ended;
    meanwhile();
    this.release = release;
    await this.w.serve(this.bin);
  }

  startEmpty(release) {
    return this.restart(release, () => fs.rmSync(this.cluster, { recursive: true }));
  }

  async restoreWith(release) {
    await this.startEmpty(release);
    this.cli("restore", this.backup);
  }

  upgrade() {
    const data = fs.readdirSync(this.cluster).find((name) => name.startsWith("node"));
    return this.restart(NEW, () => this.w.run("upgrade", join(this.cluster, data)));
  }

  /** Launches the app on the SDK of the running release, lets it sync and be used, and closes it. */
  async launch(use = () => {}) {
    const out = join(this.w.dir, this.release === OLD ? "old.mjs" : "new.mjs");
    execFileSync(this.bin, ["gen", "--migrations", this.w.files, "--out", out], { stdio: "pipe" });
    const { schema } = await load(out);
    const { open } = await load(this.release, "js/client/dist/index.js");
    const { sqlite } = await load(this.release, "js/client/dist/storage/sqlite.js");
    const storage = sqlite(join(this.w.dir, "ana.db"));
    const db = await open({ url: this.w.url, schema, storage, spaces: [SPACE] });
    try {
      await db.synced();
      await use(db, db.space(SPACE).jobs);
    } finally {
      await db.close();
    }
  }
}

/** Declares a test in a world whose jobs have some fields. Its name must mention release 0.1, by which `make test-upgrade` finds it. */
export function storyOfUpgrade(name, fields, play) {
  if (!OLD) return test.skip(name);
  story(name, async () => {
    const w = await World.start([]);
    const releases = new Releases(w);
    await releases.startEmpty(OLD);
    releases.cli("migrate", "publish", w.write(1, `{create: jobs, fields: ${fields}}`));
    await play(w, releases);
  });
}
