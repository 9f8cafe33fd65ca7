// Production nodes, with auth, that reach each other and are reached only through our proxies.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync, readFileSync } from "node:fs";
import { until } from "./basics.js";
import { freePorts } from "./ports.js";
import { Proxy } from "./proxy.js";
import { binary, call } from "./surface.js";

const READY_CALL_MS = 1000;
/** Short enough that the longer faults set replicas moving, where there is a node to take them. */
const DEAD_AFTER = "3s";
const CONTAINED_BUG = /a panic was contained|the server has met an internal error/;

class Node {
  front = new Proxy();
  peer = new Proxy();
  /** Set once its disk is damaged, after which it may stop itself. */
  mayStop = false;
  #process;

  constructor(cluster, index) {
    this.cluster = cluster;
    this.name = `node-${index}`;
    this.data = `${cluster.dir}/${this.name}`;
  }

  get url() {
    return `http://${this.front.address}`;
  }

  async start() {
    const { dir, nodes, steer } = this.cluster;
    this.front.target = await freePorts(2);
    this.peer.target = this.front.target + 1;
    const flags = {
      data: this.data,
      listen: `127.0.0.1:${this.front.target}`,
      "peer-listen": `127.0.0.1:${this.peer.target}`,
      advertise: this.peer.address,
      seeds: nodes.map((node) => node.peer.address).join(),
      "auth-key": `${dir}/key.pub`,
      "dead-after": DEAD_AFTER,
      ...(steer && { steer, "public-url": this.url }),
    };
    const args = Object.entries(flags).map(([name, value]) => `--${name}=${value}`);
    const log = openSync(`${this.data}.log`, "a");
    const child = spawn(binary, ["serve", ...args], { stdio: ["ignore", log, log] });
    closeSync(log);
    this.#process = child;
    child.on("exit", () => {
      if (this.#process !== child) return;
      this.#process = undefined;
      if (this.mayStop) void this.start();
      else this.cluster.crashes.push(this.name);
    });
  }

  signal(name) {
    this.#process?.kill(name);
  }

  async stop(signal = "SIGKILL") {
    const child = this.#process;
    this.#process = undefined;
    if (child?.kill(signal)) await once(child, "exit");
  }

  async isReady() {
    return (await call(`${this.url}/readyz`, { timeout: READY_CALL_MS })).status === 200;
  }
}

export class Cluster {
  /** The nodes that stopped with no fault to explain it. */
  crashes = [];

  constructor(dir, { nodes, steer }) {
    Object.assign(this, { dir, steer });
    this.nodes = Array.from({ length: nodes }, (_, index) => new Node(this, index));
    this.proxies = this.nodes.flatMap((node) => [node.front, node.peer]);
  }

  get urls() {
    return this.nodes.map((node) => node.url);
  }

  async start() {
    await Promise.all(this.proxies.map((proxy) => proxy.listen()));
    await Promise.all(this.nodes.map((node) => node.start()));
    await this.ready();
  }

  /** The nodes that have lived through a bug of their own, which is as bad as a crash. */
  get faulted() {
    const hasFaulted = ({ data }) => CONTAINED_BUG.test(readFileSync(`${data}.log`, "utf8"));
    return this.nodes.filter(hasFaulted).map((node) => node.name);
  }

  async ready() {
    for (const node of this.nodes) await until(`${node.name} is ready`, () => node.isReady());
  }

  /** Clients can still reach the node. Its own calls are known by its address in their greeting. */
  cutOff(victim) {
    for (const node of this.nodes) {
      node.peer.loses = (greeting) => node === victim || greeting.includes(victim.peer.address);
    }
  }

  mend() {
    for (const proxy of this.proxies) proxy.mend();
  }

  async stop() {
    await Promise.all(this.nodes.map((node) => node.stop()));
    for (const proxy of this.proxies) proxy.close();
  }
}
