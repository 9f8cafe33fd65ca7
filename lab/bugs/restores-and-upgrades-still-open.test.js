// Open bugs of devices' edits across a restore or the upgrade, and of reverts. docs/known-issues.md describes them.
// Those of the upgrade are skipped unless SHAPESHIFT_OLD names a built checkout of release 0.1.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import fs from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath, pathToFileURL } from "node:url";
import { knownBug, show, SPACE, World } from "./world.js";

const OLD = process.env.SHAPESHIFT_OLD;
const NEW = fileURLToPath(new URL("../..", import.meta.url));
const OTHER = "h:other";
const JOBS = `{create: jobs, fields: {title: string, status: string, checks: {type: array, of: {text: string}}, visits: {type: list, of: {who: string}}}}`;
const REVERT = ["revert", "--subject", "", "--writer", "script", "--since", "2020-01-01T00:00:00Z"];
const VISITS = [{ who: "Al" }, { who: "Bo" }];

const job = (op, set, id = "j") => ({ op, collection: "jobs", id, set });
const rule = (allow) => ({ name: "gate", collection: "jobs", on: "update", allow });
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

function knownBugOfUpgrade(name, symptom, play) {
  if (!OLD) return test.skip(name);
  knownBug(name, symptom, async () => {
    const w = await World.start([]);
    const releases = new Releases(w);
    await releases.startEmpty(OLD);
    releases.cli("migrate", "publish", w.write(1, JOBS));
    await play(w, releases);
  });
}

knownBugOfUpgrade(
  "an edit that release 0.1 held and applied outlives a restore",
  /gone untold/,
  async (w, releases) => {
    const title = async () => (await w.get(1, "jobs", "j")).title;
    await w.post(1, job("create", { title: "Pump" }));
    releases.cli("backup", releases.backup);
    releases.publishRules(rule("int(after.title) > 0"));
    await releases.launch(async (db, jobs) => {
      await jobs.update("j", { title: "Leaks" });
      await db.synced();
      assert.equal(db.rejected[0].code, "rule_undecided");
      releases.publishRules();
      await w.until(async () => (await title()) === "Leaks" && db.rejected.length === 0);
      await db.synced();
    });
    await releases.restoreWith(NEW);
    await releases.launch(async (db) => {
      const isTold = db.rejected.length + db.setAside.length > 0;
      assert.ok(isTold || (await title()) === "Leaks", "her edit is gone untold");
    });
  },
);

knownBugOfUpgrade(
  "what a restore of release 0.1 undid stays undone",
  /deleted again/,
  async (w, releases) => {
    await w.post(1, job("create", {}));
    releases.cli("backup", releases.backup);
    await releases.launch((db, jobs) => jobs.delete("j").then(() => db.synced()));
    await releases.restoreWith(OLD);
    await releases.upgrade();
    assert.ok(await w.get(1, "jobs", "j"));
    await releases.launch();
    assert.ok(await w.get(1, "jobs", "j"), "the job is deleted again");
  },
);

knownBugOfUpgrade(
  "an entry from release 0.1 stays last in a job that has moved",
  /out of order/,
  async (w, releases) => {
    await w.post(1, job("create", { visits: VISITS }));
    await releases.launch(async (db, jobs) => {
      db.disconnect();
      await jobs.update("j", ({ visits }) => void visits.push({ who: "Cy" }));
    });
    // The new space's log must be the longer one.
    for (let i = 0; i < 20; i++)
      await w.post(1, job("create", {}, `k${i}`), { space: OTHER, writer: "other" });
    await w.http("records/jobs/j/move?version=1", { to: OTHER });
    await releases.upgrade();
    await releases.launch();
    const { visits } = await w.http("records/jobs/j?version=1", undefined, { space: OTHER });
    assert.equal(visits.length, 3);
    assert.equal(visits.at(-1).who, "Cy", "the visits are out of order");
  },
);

knownBugOfUpgrade(
  "a removal from release 0.1 follows its job with no conflict",
  /needless conflict/,
  async (w, releases) => {
    await w.post(1, job("create", { visits: VISITS }));
    await releases.launch(async (db, jobs) => {
      db.disconnect();
      await jobs.update("j", ({ visits }) => void visits.pop());
    });
    await w.http("records/jobs/j/move?version=1", { to: OTHER });
    await releases.upgrade();
    await releases.launch();
    const { conflicts } = await w.http("conflicts?version=1", undefined, { space: OTHER });
    assert.equal(conflicts.length, 0, "there is a needless conflict");
  },
);

knownBugOfUpgrade(
  "a revert undoes a recent edit of release 0.1",
  /no_history/,
  async (w, releases) => {
    await w.post(1, job("create", { title: "Pump" }));
    await w.post(1, job("update", { title: "Damage" }), { writer: "script" });
    await releases.upgrade();
    const { stdout } = spawnSync(releases.bin, [...REVERT, "--json", "--url", w.url]);
    assert.equal((await w.get(1, "jobs", "j")).title, "Pump", `the damage stays: ${stdout}`);
  },
);
