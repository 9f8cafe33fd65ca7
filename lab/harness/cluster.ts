// Starts real nodes on loopback, and stops, kills, pauses and replaces them.

import { spawn, type ChildProcess } from "node:child_process";
import { createPrivateKey, sign, type KeyObject } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import { createServer, type AddressInfo } from "node:net";
import { send } from "./api.ts";
import { command, type Product } from "./product.ts";
import { Proxy } from "./proxy.ts";
import { until } from "./wait.ts";

export interface ClusterOptions {
  product: Product;
  /** An existing folder for the key, the nodes' data and their logs. */
  dir: string;
  nodes: number;
  /** The nodes take two ports each, from this one on. By default they are picked at random. */
  firstPort?: number;
}

export interface Node {
  readonly port: number;
  readonly peerPort: number;
  readonly log: string;
  /** Leads to `port`, for clients that are to have a bad link. */
  readonly proxy: Proxy;
  process?: ChildProcess;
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

  private constructor(private readonly options: ClusterOptions) {
    this.crashed = new Promise((_, reject) => (this.reportCrash = reject));
    process.on("exit", () => this.nodes.forEach((node) => node.process?.kill("SIGKILL")));
  }

  static async start(options: ClusterOptions): Promise<Cluster> {
    const { product, dir, nodes, firstPort } = options;
    const cluster = new Cluster(options);
    const key = `${dir}/key`;
    await command(product, "token", "keygen", key);
    cluster.key = createPrivateKey(fs.readFileSync(key));
    const token = await command(product, "token", "--key", key, "--subject", "admin", "--admin");
    cluster.adminToken = token.trim();

    const ports = await (firstPort
      ? reservePorts(2 * nodes, firstPort)
      : reserveAnyPorts(2 * nodes));
    for (let i = 0; i < nodes; i++) {
      const [port, peerPort] = ports.numbers.slice(2 * i);
      const proxy = await Proxy.start(port);
      cluster.nodes.push({ port, peerPort, proxy, log: `${dir}/node-${i}.log` });
    }
    await ports.release();
    await cluster.startAll();
    return cluster;
  }

  get urls(): string[] {
    return this.nodes.map(urlOf);
  }

  get proxyUrls(): string[] {
    return this.nodes.map((node) => node.proxy.url);
  }

  /** Signs a token that may write to these spaces, as an identity provider would. */
  token(sub: string, write: readonly string[]): string {
    const iat = Math.floor(Date.now() / 1000);
    const claims = JSON.stringify({ sub, iat, exp: iat + 86_400, spaces: { write } });
    const signed = `${this.adminToken.split(".")[0]}.${Buffer.from(claims).toString("base64url")}`;
    return `${signed}.${sign(null, Buffer.from(signed), this.key).toString("base64url")}`;
  }

  /** Runs a `shapeshift` command against the cluster, as an admin. */
  command(...args: string[]): Promise<string> {
    const target = ["--url", this.urls.join(), "--token", this.adminToken];
    return command(this.options.product, ...args, ...target);
  }

  /** Starts a node on the disk that it had, and waits until it is ready. */
  async startNode(node: Node): Promise<void> {
    const { product, dir } = this.options;
    const peer = ({ peerPort }: Node) => `127.0.0.1:${peerPort}`;
    const args = [
      "serve",
      `--data=${dir}/data-${this.generation}-${node.port}`,
      `--listen=127.0.0.1:${node.port}`,
      `--auth-key=${dir}/key.pub`,
      "--steer=false",
    ];
    if (this.nodes.length > 1) {
      args.push(`--seeds=${this.nodes.map(peer).join()}`, `--peer-listen=${peer(node)}`);
    }
    const log = fs.openSync(node.log, "a");
    const child = spawn(product.server, args, { stdio: ["ignore", log, log] });
    fs.closeSync(log);
    node.process = child;
    child.on("exit", (code, signal) => {
      if (node.process !== child) return;
      const lastWords = fs.readFileSync(node.log, "utf8").slice(-2000);
      this.reportCrash(new Error(`a node exited with ${code ?? signal}:\n${lastWords}`));
    });
    const ready = until(`the node of ${node.log} to be ready`, async () => {
      return (await send(`${urlOf(node)}/readyz`))?.status === 200 || undefined;
    });
    await Promise.race([ready, this.crashed]);
  }

  async stopNode(node: Node, signal: "SIGKILL" | "SIGTERM"): Promise<void> {
    const child = node.process;
    node.process = undefined;
    if (child?.kill(signal)) await once(child, "exit");
  }

  /** Freezes a node while `meanwhile` runs. */
  async pauseNode(node: Node, meanwhile: () => Promise<unknown>): Promise<void> {
    node.process?.kill("SIGSTOP");
    await meanwhile();
    node.process?.kill("SIGCONT");
  }

  /** Replaces the cluster with an empty one at the same addresses. */
  async wipe(): Promise<void> {
    await this.killAll();
    this.generation++;
    await this.startAll();
  }

  async close(): Promise<void> {
    await this.killAll();
    for (const node of this.nodes) node.proxy.close();
  }

  private async startAll(): Promise<void> {
    await Promise.all(this.nodes.map((node) => this.startNode(node)));
  }

  private async killAll(): Promise<void> {
    await Promise.all(this.nodes.map((node) => this.stopNode(node, "SIGKILL")));
  }
}

const urlOf = (node: Node) => `http://127.0.0.1:${node.port}`;

/** Stays below the ports that the kernel hands out, one of which could be taken while its node is down. */
async function reserveAnyPorts(count: number) {
  const [lowest, range, tries] = [29_000, 3_700, 10];
  for (let i = 1; ; i++) {
    try {
      return await reservePorts(count, lowest + Math.floor(Math.random() * range));
    } catch (error) {
      if (i === tries) throw error;
    }
  }
}

/** Holds free ports until `release`, so that nothing else is given them meanwhile. */
async function reservePorts(count: number, first: number) {
  const servers = Array.from({ length: count }, (_, i) =>
    createServer()
      .unref()
      .listen(first + i, "127.0.0.1"),
  );
  await Promise.all(servers.map((server) => once(server, "listening")));
  return {
    numbers: servers.map((server) => (server.address() as AddressInfo).port),
    release: () => Promise.all(servers.map((server) => once(server.close(), "close"))),
  };
}
