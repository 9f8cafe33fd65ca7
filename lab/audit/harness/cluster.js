// Production nodes, with auth, that reach each other and are reached only through proxies.
import { Node } from "../../harness/node.ts";
import { until } from "./basics.js";
import { binary } from "./surface.js";

/** Short enough that the longer faults set replicas moving, where there is a node to take them. */
const DEAD_AFTER = "3s";

export class Cluster {
  nodes = [];
  /** The nodes that stopped with no fault to explain it. */
  crashes = [];

  constructor(dir, { nodes, steer }) {
    Object.assign(this, { dir, steer, size: nodes });
  }

  get urls() {
    return this.nodes.map((node) => node.url);
  }

  async start() {
    while (this.nodes.length < this.size) await this.#addNode(`node-${this.nodes.length}`);
    for (const node of this.nodes) node.start();
    await this.ready();
  }

  async #addNode(name) {
    const node = await Node.create({
      data: `${this.dir}/${name}`,
      proxiesClients: true,
      proxiesPeers: true,
      // `mayStop` is set once its disk is damaged, after which it may stop itself.
      onCrash: () => (node.mayStop ? node.start() : this.crashes.push(name)),
    });
    const flags = [`--dead-after=${DEAD_AFTER}`];
    if (this.steer) flags.push("--steer", `--public-url=${node.url}`);
    const launch = { server: binary, authKey: `${this.dir}/key.pub`, seeds: this.nodes, flags };
    this.nodes.push(Object.assign(node, { name, start: () => node.launch(launch) }));
  }

  get faulted() {
    return this.nodes.filter((node) => node.internalError).map((node) => node.name);
  }

  async ready() {
    for (const node of this.nodes) await until(`${node.name} is ready`, () => node.isReady());
  }

  /** Clients can still reach the node. Its own calls are known by its address in their greeting. */
  cutOff(victim) {
    for (const node of this.nodes) {
      node.peerProxy.faults.loses = (greeting) =>
        node === victim || greeting.includes(victim.address);
    }
  }

  mend() {
    for (const proxy of this.nodes.flatMap((node) => node.proxies)) proxy.mend();
  }

  async stop() {
    await Promise.all(this.nodes.map((node) => node.close()));
  }
}
