// Launches one real node on loopback, behind proxies.

import fs from "node:fs";
import { send } from "./api.ts";
import { freePorts, reservePorts } from "./ports.ts";
import { start, type Child } from "./process.ts";
import { Proxy } from "./proxy.ts";
import { witnesses } from "./stuck.js";
import { signToken } from "./token.js";

export interface NodeOptions {
  data: string;
  /** By default it is beside the data. */
  log?: string;
  /** It takes this port and the next. By default they are picked at random. */
  port?: number;
  /** Its `url` leads through `proxy`. */
  proxiesClients?: boolean;
  /** Other nodes reach it through `peerProxy`. */
  proxiesPeers?: boolean;
  /** While it is down, its proxies refuse connections. By default they accept them and hang up. */
  refusesWhenDown?: boolean;
  /** Is called if it exits unasked. */
  onCrash(status: number | string): void;
}

export interface Launch {
  /** The binary. */
  server: string;
  /** The file of the public key for tokens. The private one is beside it, without ".pub". */
  authKey: string;
  /** All the nodes of its cluster, unless it runs alone. */
  seeds?: readonly Node[];
  flags: readonly string[];
  env?: NodeJS.ProcessEnv;
}

const INTERNAL_ERROR = /(a panic was contained|the server has met an internal error).*/;
const READY_CALL_MS = 1000;
const STACKS_CALL_MS = 5000;

export class Node {
  data: string;
  readonly log: string;
  /** The last one that was started. It may be gone. */
  process?: Child;

  private constructor(
    private readonly options: NodeOptions,
    readonly port: number,
    readonly proxy: Proxy,
    readonly peerProxy: Proxy,
  ) {
    this.data = options.data;
    this.log = options.log ?? `${options.data}.log`;
  }

  /** Finds its ports, and does not start it. */
  static async create(options: NodeOptions): Promise<Node> {
    const port = options.port ?? (await freePorts(2));
    if (options.port && !(await reservePorts(port, 2)))
      throw new Error(`port ${port} or ${port + 1} is in use`);
    const proxyTo = async (target: number) =>
      Proxy.start(target, {}, options.refusesWhenDown ? await freePorts() : 0);
    return new Node(options, port, await proxyTo(port), await proxyTo(port + 1));
  }

  /** Its URL, with no proxy between. */
  get direct(): string {
    return `http://127.0.0.1:${this.port}`;
  }

  get url(): string {
    return this.options.proxiesClients ? this.proxy.url : this.direct;
  }

  /** What other nodes dial, and what it calls itself in its greeting. */
  get address(): string {
    return `127.0.0.1:${this.options.proxiesPeers ? this.peerProxy.port : this.port + 1}`;
  }

  get proxies(): Proxy[] {
    return [this.proxy, this.peerProxy];
  }

  get isRunning(): boolean {
    return this.process !== undefined && !this.process.gone;
  }

  /** The first line of its log that tells of a bug which it lived through. That is as bad as a crash. */
  get internalError(): string | undefined {
    if (fs.existsSync(this.log)) return INTERNAL_ERROR.exec(fs.readFileSync(this.log, "utf8"))?.[0];
  }

  /** Starts it on the disk that it has, and does not wait. */
  launch({ server, authKey, seeds, flags, env }: Launch): void {
    const { refusesWhenDown, onCrash } = this.options;
    const args = ["serve", "--data", this.data, "--listen", `127.0.0.1:${this.port}`];
    args.push("--auth-key", authKey);
    if (seeds) {
      args.push("--seeds", seeds.map((node) => node.address).join());
      args.push("--peer-listen", `127.0.0.1:${this.port + 1}`, "--advertise", this.address);
    }
    for (const proxy of this.proxies) proxy.accept();
    const child = (this.process = start(server, [...args, ...flags], { log: this.log, env }));
    const witness = async () => `## The node of ${this.log}\n${await this.stacks(authKey)}`;
    witnesses.add(witness);
    child.on("exit", (code, signal) => {
      witnesses.delete(witness);
      if (refusesWhenDown) for (const proxy of this.proxies) proxy.refuse();
      if (!child.meant) onCrash(code ?? signal!);
    });
  }

  async isReady(): Promise<boolean> {
    return (await send(`${this.direct}/readyz`, "", undefined, READY_CALL_MS))?.status === 200;
  }

  signal(signal: "SIGSTOP" | "SIGCONT"): void {
    this.process?.kill(signal);
  }

  async stop(signal: "SIGKILL" | "SIGTERM" = "SIGKILL"): Promise<unknown> {
    return this.process?.end(signal);
  }

  async close(): Promise<void> {
    await this.stop();
    for (const proxy of this.proxies) proxy.close();
  }

  private async stacks(authKey: string): Promise<string> {
    const [key, iat] = [
      fs.readFileSync(authKey.replace(/\.pub$/, "")),
      Math.floor(Date.now() / 1000),
    ];
    const token = signToken(key, {
      sub: "harness",
      iat,
      exp: iat + 600,
      scope: "shapeshift:admin",
    });
    const url = `${this.direct}/debug/pprof/goroutine?debug=2`;
    return (await send(url, token, undefined, STACKS_CALL_MS))?.body ?? "It does not answer.";
  }
}
