// Starts real nodes on loopback, and stops, kills, pauses and replaces them.

import { createPrivateKey, type KeyObject } from "node:crypto";
import fs from "node:fs";
import { Node } from "./node.ts";
import { command, type Product } from "./product.js";
import { signToken } from "./token.js";
import { until } from "./wait.ts";

export interface ClusterOptions {
  product: Product;
  /** An existing folder for the key, the nodes' data and their logs. */
  dir: string;
  nodes: number;
  /** The nodes take two ports each, from this one on. By default they are picked at random. */
  firstPort?: number;
  /** What the nodes have in their environment besides. */
  env?: NodeJS.ProcessEnv;
  /** The check keeps the cluster in `Turmoil`, and its devices' stores on disk. Nodes reach each other through proxies. */
  isHarsh?: boolean;
  /** The release that the nodes run until each is upgraded. */
  previous?: Product;
}

export class Cluster {
  readonly nodes: Node[] = [];
  adminToken = "";
  /** Rejects if a node exits unasked. */
  readonly crashed: Promise<never>;

  private reportCrash!: (error: Error) => void;
  private key!: KeyObject;
  /** Counts the times that every node was given an empty disk. */
  private generation = 0;
  private readonly upgraded = new Set<Node>();

  private constructor(private readonly options: ClusterOptions) {
    this.crashed = new Promise((_, reject) => (this.reportCrash = reject));
  }

  static async start(options: ClusterOptions): Promise<Cluster> {
    const { product, dir, nodes, firstPort, isHarsh: proxiesPeers } = options;
    const cluster = new Cluster(options);
    const key = `${dir}/key`;
    await command(product, "token", "keygen", key);
    cluster.key = createPrivateKey(fs.readFileSync(key));
    const token = await command(product, "token", "--key", key, "--subject", "admin", "--admin");
    cluster.adminToken = token.trim();

    for (let i = 0; i < nodes; i++) {
      const log = `${dir}/node-${i}.log`;
      const onCrash = (status: number | string) => {
        const lastWords = fs.readFileSync(log, "utf8").slice(-2000);
        cluster.reportCrash(new Error(`a node exited with ${status}:\n${lastWords}`));
      };
      const port = firstPort ? firstPort + 2 * i : undefined;
      const data = cluster.diskOf(i);
      cluster.nodes.push(await Node.create({ data, log, port, proxiesPeers, onCrash }));
    }
    await cluster.startAll();
    return cluster;
  }

  get urls(): string[] {
    return this.nodes.map((node) => node.url);
  }

  get proxyUrls(): string[] {
    return this.nodes.map((node) => node.proxy.url);
  }

  /** The nodes that still run the previous release. */
  get outdated(): Node[] {
    return this.options.previous ? this.nodes.filter((node) => !this.upgraded.has(node)) : [];
  }

  /** Signs a token that may write to these spaces, as an identity provider would. */
  token(sub: string, write: readonly string[]): string {
    return this.sign({ sub, spaces: { write } });
  }

  sign(claims: object): string {
    const iat = Math.floor(Date.now() / 1000);
    return signToken(this.key, { ...claims, iat, exp: iat + 86_400 });
  }

  /** Runs a `shapeshift` command against the cluster, as an admin. */
  command(...args: string[]): Promise<string> {
    const target = ["--url", this.urls.join(), "--token", this.adminToken];
    return command(this.options.product, ...args, ...target);
  }

  /** Starts a node on the disk that it had, and waits until it is ready. */
  async startNode(node: Node): Promise<void> {
    const { product, previous, dir, env } = this.options;
    const seeds = this.nodes.length > 1 ? this.nodes : undefined;
    node.launch({
      server: (this.outdated.includes(node) ? previous! : product).server,
      authKey: `${dir}/key.pub`,
      seeds,
      flags: ["--steer=false"],
      env,
    });
    const ready = until(`the node of ${node.log} to be ready`, async () => {
      return (await node.isReady()) || undefined;
    });
    await Promise.race([ready, this.crashed]);
  }

  async upgradeNode(node: Node): Promise<void> {
    await node.stop("SIGTERM");
    this.upgraded.add(node);
    await this.startNode(node);
  }

  /** Freezes a node while `meanwhile` runs. */
  async pauseNode(node: Node, meanwhile: () => Promise<unknown>): Promise<void> {
    node.signal("SIGSTOP");
    await meanwhile();
    node.signal("SIGCONT");
  }

  /** Replaces the cluster with an empty one at the same addresses. */
  async wipe(): Promise<void> {
    await this.killAll();
    this.generation++;
    this.nodes.forEach((node, i) => (node.data = this.diskOf(i)));
    await this.startAll();
  }

  async close(): Promise<void> {
    await Promise.all(this.nodes.map((node) => node.close()));
  }

  private diskOf(index: number): string {
    return `${this.options.dir}/data-${this.generation}-${index}`;
  }

  private async startAll(): Promise<void> {
    await Promise.all(this.nodes.map((node) => this.startNode(node)));
  }

  private async killAll(): Promise<void> {
    await Promise.all(this.nodes.map((node) => node.stop()));
  }
}
