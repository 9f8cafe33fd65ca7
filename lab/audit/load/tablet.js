import { fork } from "node:child_process";
import { cpSync, mkdirSync, renameSync, rmSync } from "node:fs";
import { until } from "../harness/basics.js";
import { recorder } from "./recorder.js";

/** A device's storage, and the app that is running on it. */
export class Tablet {
  hasCopy = false;
  #launches = 0;
  #app;

  constructor(world, name, version, spaces) {
    Object.assign(this, { world, name, version, spaces });
    this.storage = `${world.dir}/${name}`;
    this.record = recorder(world.dir, name);
    mkdirSync(this.storage);
  }

  #launch(mode) {
    const { name, version, spaces } = this;
    const { dir, seed, cluster } = this.world;
    const launch = `${name}.${++this.#launches}`;
    const home = cluster.steer ? spaces[0] : undefined;
    const { urls } = cluster;
    const options = { dir, seed, urls, name, launch, version, spaces, home, ...mode };
    // It needs no loader for TypeScript, which would slow each launch.
    const child = fork(new URL("device.js", import.meta.url), [JSON.stringify(options)], {
      execArgv: [],
    });
    const app = { child, said: new Set(), ended: false };
    child.on("message", (message) => app.said.add(message));
    child.on("exit", (code) => {
      app.ended = true;
      if (code) this.record("trouble", { detail: `the app exited with ${code}` });
    });
    return (this.#app = app);
  }

  /** Starts editing, and waits until the app says `news`. */
  async start(news = "open", mode = {}) {
    const app = this.#launch(mode);
    await until(`${this.name} says "${news}"`, () => app.said.has(news) || app.ended);
  }

  async drain(last = false) {
    const app = this.#launch({ drain: true, last });
    await until(`${this.name} has synced`, () => app.ended);
  }

  async kill() {
    const app = this.#app;
    if (!app?.child.kill("SIGKILL")) return;
    await until(`${this.name} is dead`, () => app.ended);
    this.record("kill");
  }

  /** Backs the storage up or, if there is a backup, puts it back. The app must be dead. */
  copyOrRestore() {
    if (this.hasCopy) {
      rmSync(this.storage, { recursive: true });
      renameSync(`${this.storage}.copy`, this.storage);
    } else {
      cpSync(this.storage, `${this.storage}.copy`, { recursive: true });
    }
    this.record(this.hasCopy ? "restore" : "copy");
    this.hasCopy = !this.hasCopy;
  }
}
