import { execFile, spawn } from "node:child_process";
import { createPrivateKey, generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { promisify } from "node:util";
import { freePorts } from "../../harness/ports.js";
import { Caller } from "./http.js";
import { relay } from "./relay.js";
import { HERE, now, ROOT, sleep } from "./util.js";

export const BIN = `${ROOT}/bin/shapeshift`;
export const MIGRATIONS = `${HERE}migrations`;

const children = new Set();
process.on("exit", () => children.forEach((child) => child.kill("SIGKILL")));
process.on("SIGTERM", () => process.exit(1));
process.on("SIGINT", () => process.exit(1));

/** Makes sure that a child process does not outlive this one. */
export function owned(child) {
  children.add(child);
  child.gone = once(child, "exit").then(() => children.delete(child));
  return child;
}

/** Signs a token with the key in a run's directory. */
export function signToken(dir, sub, claims) {
  const iat = Math.floor(Date.now() / 1000);
  const body = [
    { alg: "EdDSA", typ: "JWT" },
    { sub, iat, exp: iat + 3600, ...claims },
  ]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  const key = createPrivateKey(fs.readFileSync(`${dir}/key`));
  return `${body}.${sign(null, Buffer.from(body), key).toString("base64url")}`;
}

export const freePort = () => freePorts(1);

/** Real nodes, each a process, whose traffic with each other passes through relays. */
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
    const node = { index, port: await freePort(), peerPort: await freePort() };
    // A node names itself in its first bytes, so its own calls can be cut off too.
    const blocked = (opening) =>
      node.cutOff || this.nodes.some((other) => other.cutOff && opening.includes(other.address));
    node.relay = await relay(node.peerPort, { blocked });
    node.address = `127.0.0.1:${node.relay.port}`;
    node.url = `http://127.0.0.1:${node.port}`;
    node.data = `${this.dir}/node-${index}`;
    this.nodes.push(node);
  }

  token(sub, claims) {
    return signToken(this.dir, sub, claims);
  }

  caller(sub, write, claims) {
    return new Caller(this.urls, this.token(sub, { spaces: { write }, ...claims }), sub);
  }

  start(node) {
    const args = ["serve", "--data", node.data, "--listen", `127.0.0.1:${node.port}`];
    args.push("--auth-key", `${this.dir}/key.pub`, "--files", `${this.dir}/files`, ...this.flags);
    if (!this.alone) {
      args.push("--peer-listen", `127.0.0.1:${node.peerPort}`, "--advertise", node.address);
      args.push("--seeds", this.nodes.map((each) => each.address).join(","));
    }
    const log = fs.openSync(`${node.data}.log`, "a");
    const env = { GOMAXPROCS: "2", ...process.env };
    const child = owned(spawn(BIN, args, { stdio: ["ignore", log, log], env }));
    fs.closeSync(log);
    node.process = child;
    child.on("exit", (code, signal) => {
      if (node.process !== child) return;
      node.process = undefined;
      this.crashes.push({ node: node.index, code, signal, at: now() });
    });
  }

  async stop(node, signal = "SIGKILL") {
    const child = node.process;
    node.process = undefined;
    child?.kill(signal);
    await child?.gone;
  }

  /** The nodes that have lived through a bug of their own, which is as bad as a crash. */
  get faulted() {
    const bug = /a panic was contained|the server has met an internal error/;
    const hasFaulted = (log) => fs.existsSync(log) && bug.test(fs.readFileSync(log, "utf8"));
    return this.nodes.filter((node) => hasFaulted(`${node.data}.log`)).map((node) => node.index);
  }

  async #until(what, test) {
    for (const deadline = now() + 120_000; !(await test()); await sleep(200)) {
      if (now() > deadline) throw new Error(`the cluster was not ${what} in 120 s: ${this.dir}`);
    }
  }

  /** Waits until every running node is ready. */
  async ready() {
    for (const node of this.nodes) {
      const isReady = async () =>
        !node.process || (await this.admin.once("/readyz", undefined, node)).status === 200;
      await this.#until("ready", isReady);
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
    const urls = this.nodes.filter((node) => node.process).map((node) => node.url);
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
    const peak = ({ process: child }) =>
      child ? /VmHWM:\s*(\d+)/.exec(fs.readFileSync(`/proc/${child.pid}/status`))[1] >> 10 : 0;
    return Math.max(...this.nodes.map(peak));
  }

  async close({ keep = false } = {}) {
    await Promise.all(this.nodes.map((node) => this.stop(node)));
    this.nodes.forEach((node) => node.relay.close());
    if (!keep) fs.rmSync(this.dir, { recursive: true, force: true });
  }
}
