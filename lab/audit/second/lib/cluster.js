import { execFile } from "node:child_process";
import { generateKeyPairSync } from "node:crypto";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { promisify } from "node:util";
import { discardUnlessFailed } from "../../../harness/evidence.js";
import { Node } from "../../../harness/node.ts";
import { findProduct } from "../../../harness/product.js";
import { Caller } from "./http.js";
import { HERE, now, sleep, tokenFor } from "./util.js";

export const BIN = findProduct().server;
export const MIGRATIONS = `${HERE}migrations`;

// Child processes are killed at an exit, which a signal would skip.
process.on("SIGTERM", () => process.exit(1));
process.on("SIGINT", () => process.exit(1));

/** Real nodes, each a process, whose traffic with each other passes through proxies. */
export class Cluster {
  nodes = [];
  /** Nodes that stopped without being told to. */
  crashes = [];

  static async create({ size = 3, flags = [], alone = size === 1, dir } = {}) {
    const cluster = Object.assign(new Cluster(), { flags, alone });
    cluster.dir = dir ?? fs.mkdtempSync(`${tmpdir()}/audit-second-`);
    fs.mkdirSync(`${cluster.dir}/files`, { recursive: true });
    const { privateKey, publicKey } = generateKeyPairSync("ed25519");
    fs.writeFileSync(`${cluster.dir}/key`, privateKey.export({ type: "pkcs8", format: "pem" }));
    fs.writeFileSync(`${cluster.dir}/key.pub`, publicKey.export({ type: "spki", format: "pem" }));
    for (let i = 0; i < size; i++) await cluster.#addNode(i);
    cluster.urls = cluster.nodes.map((node) => node.url);
    cluster.admin = new Caller(cluster.urls, cluster.token("ops", { scope: "shapeshift:admin" }));
    (alone ? cluster.nodes.slice(0, 1) : cluster.nodes).forEach((node) => cluster.start(node));
    await cluster.ready();
    return cluster;
  }

  async #addNode(index) {
    const node = await Node.create({
      data: `${this.dir}/node-${index}`,
      proxiesPeers: true,
      onCrash: (status) => this.crashes.push({ node: index, status, at: now() }),
    });
    // A node names itself in its first bytes, so its own calls can be cut off too.
    node.peerProxy.faults.loses = (greeting) =>
      node.cutOff || this.nodes.some((other) => other.cutOff && greeting.includes(other.address));
    this.nodes.push(Object.assign(node, { index }));
  }

  token(sub, claims) {
    return tokenFor(this.dir, sub, claims);
  }

  caller(sub, write, claims) {
    return new Caller(this.urls, this.token(sub, { spaces: { write }, ...claims }), sub);
  }

  start(node) {
    node.launch({
      server: BIN,
      authKey: `${this.dir}/key.pub`,
      seeds: this.alone ? undefined : this.nodes,
      flags: ["--files", `${this.dir}/files`, ...this.flags],
      env: { GOMAXPROCS: "2", ...process.env },
    });
  }

  get faulted() {
    return this.nodes.filter((node) => node.internalError).map((node) => node.index);
  }

  async #until(what, test) {
    for (const deadline = now() + 120_000; !(await test()); await sleep(200)) {
      if (now() > deadline) throw new Error(`the cluster was not ${what} in 120 s: ${this.dir}`);
    }
  }

  /** Waits until every running node is ready. */
  async ready() {
    for (const node of this.nodes) {
      await this.#until("ready", () => !node.isRunning || node.isReady());
    }
  }

  /** Waits until every replica is rebuilt, after which another disk may be lost. */
  async settled() {
    await this.ready();
    await this.#until("settled", async () => {
      const { out } = await this.run("cluster", "status");
      return /\bsettled\b/.test(out) && !/not settled|attention/.test(out);
    });
  }

  /** The environment in which a command acts as an admin of this cluster. */
  get env() {
    const urls = this.nodes.filter((node) => node.isRunning).map((node) => node.url);
    return { ...process.env, SHAPESHIFT_URL: urls.join(","), SHAPESHIFT_TOKEN: this.admin.token };
  }

  async run(...args) {
    const options = { env: this.env, timeout: 120_000, maxBuffer: 1 << 28 };
    const result = await promisify(execFile)(BIN, args, options).catch((error) => error);
    return { ok: !(result instanceof Error), out: result.stdout + result.stderr };
  }

  /** Runs a command again until it succeeds, which the documents say is safe. */
  async must(...args) {
    for (const deadline = now() + 120_000; ; await sleep(500)) {
      const { ok, out } = await this.run(...args);
      if (ok) return out;
      if (now() > deadline) throw new Error(`${args.join(" ")}: ${out}`);
    }
  }

  /** Generates a version's schema, and returns the module's path. */
  async generate(version, migrations = MIGRATIONS) {
    const out = `${this.dir}/schema-${version}.mjs`;
    await this.must("gen", "--migrations", migrations, "--version", `${version}`, "--out", out);
    return out;
  }

  /** The most memory that any running node has held, in MiB. */
  peakMemory() {
    const peak = ({ process: child, isRunning }) =>
      isRunning ? /VmHWM:\s*(\d+)/.exec(fs.readFileSync(`/proc/${child.pid}/status`))[1] >> 10 : 0;
    return Math.max(...this.nodes.map(peak));
  }

  async close({ keep = false } = {}) {
    await Promise.all(this.nodes.map((node) => node.close()));
    if (!keep) discardUnlessFailed(this.dir);
  }
}
