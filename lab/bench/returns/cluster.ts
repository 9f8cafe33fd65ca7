// Three real nodes on loopback, with a delay between them and a longer one in front of them.

import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import { connect, createServer, type AddressInfo, type Server } from "node:net";
import { Node } from "../../harness/node.ts";
import {
  command,
  generateSchema,
  type Product,
} from "../../harness/product.js";
import { Proxy } from "../../harness/proxy.ts";
import { signToken } from "../../harness/token.js";
import { until } from "../../harness/wait.ts";
import { MIGRATIONS } from "./schema.ts";

/** How a cluster differs from the common one. */
export interface Setup {
  migrations?: string[];
  rules?: string;
  flags?: string[];
}

export interface RoundTrips {
  deviceMs: number;
  peerMs: number;
}

/** What a shape's process needs to reach the cluster. */
export interface Access {
  dir: string;
  /** The nodes, with no delay. */
  urls: string[];
  /** The first node as a tablet reaches it, and the same through a network that refuses WebSockets. */
  far: string;
  farWithoutSockets: string;
  /** The private key for tokens, and an admin's token. */
  key: string;
  admin: string;
}

export const SHARDS = 16;

/** Signs a token that lasts for any run. */
export function sign(key: string, sub: string, claims: object): string {
  const iat = Math.floor(Date.now() / 1000) - 5;
  return signToken(key, { sub, iat, exp: iat + 7200, ...claims });
}

/** Returns the CPU time of a process in milliseconds. */
export function cpuOf(pid: number): number {
  const fields = fs
    .readFileSync(`/proc/${pid}/stat`, "utf8")
    .split(") ")[1]
    .split(" ");
  return 10 * (Number(fields[11]) + Number(fields[12]));
}

/** Passes on every connection but those that ask for a WebSocket. */
async function refuseWebSockets(target: number): Promise<Server> {
  const server = createServer({ noDelay: true }, (caller) => {
    caller.on("error", () => {});
    caller.once("data", (first) => {
      if (/upgrade: websocket/i.test(first.toString("latin1", 0, 1000)))
        return void caller.end(
          "HTTP/1.1 403 Forbidden\r\ncontent-length: 0\r\n\r\n",
        );
      const callee = connect({
        host: "127.0.0.1",
        port: target,
        noDelay: true,
      });
      callee.on("error", () => caller.destroy()).write(first);
      caller.pipe(callee).pipe(caller);
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server;
}

const delay = (roundTripMs: number) => ({ bytesPerMs: Infinity, roundTripMs });

export class Cluster {
  private constructor(
    readonly access: Access,
    private readonly nodes: Node[],
    private readonly links: Proxy[],
    private readonly filter: Server,
  ) {}

  static async start(
    product: Product,
    dir: string,
    trips: RoundTrips,
    setup: Setup = {},
  ) {
    const { migrations = MIGRATIONS, rules, flags = [] } = setup;
    const { privateKey: key, publicKey } = generateKeyPairSync("ed25519", {
      privateKeyEncoding: { type: "pkcs8", format: "pem" },
      publicKeyEncoding: { type: "spki", format: "pem" },
    });
    for (const folder of ["migrations", "files"])
      fs.mkdirSync(`${dir}/${folder}`, { recursive: true });
    fs.writeFileSync(`${dir}/key`, key);
    fs.writeFileSync(`${dir}/key.pub`, publicKey);
    migrations.forEach((text, i) =>
      fs.writeFileSync(`${dir}/migrations/00${i + 1}.yaml`, text),
    );

    const nodes: Node[] = [];
    for (const name of ["a", "b", "c"]) {
      const onCrash = (status: number | string) => {
        const lastWords = fs
          .readFileSync(`${dir}/${name}.log`, "utf8")
          .slice(-2000);
        throw new Error(`a node exited with ${status}:\n${lastWords}`);
      };
      const proxiesPeers = trips.peerMs > 0;
      const node = await Node.create({
        data: `${dir}/${name}`,
        proxiesPeers,
        onCrash,
      });
      node.peerProxy.faults.pace = delay(trips.peerMs);
      nodes.push(node);
    }
    for (const node of nodes) {
      node.launch({
        server: product.server,
        authKey: `${dir}/key.pub`,
        seeds: nodes,
        flags: [
          "--found",
          "--files",
          `${dir}/files`,
          `--shards=${SHARDS}`,
          ...flags,
        ],
      });
    }
    for (const node of nodes)
      await until(
        "a node to be ready",
        async () => (await node.isReady()) || undefined,
      );

    const admin = sign(key, "office", { scope: "shapeshift:admin" });
    const target = ["--url", nodes[0].direct, "--token", admin];
    await command(
      product,
      "migrate",
      "publish",
      `${dir}/migrations`,
      "--allow-loss",
      ...target,
    );
    if (rules) {
      fs.writeFileSync(`${dir}/rules.yaml`, rules);
      await command(
        product,
        "rules",
        "publish",
        `${dir}/rules.yaml`,
        ...target,
      );
    }
    await Promise.all(
      migrations.map((_, i) =>
        generateSchema(product, `${dir}/migrations`, i + 1, dir),
      ),
    );

    const filter = await refuseWebSockets(nodes[0].port);
    const links = await Promise.all(
      [nodes[0].port, (filter.address() as AddressInfo).port].map((port) =>
        Proxy.start(port, { pace: delay(trips.deviceMs) }),
      ),
    );
    const [far, farWithoutSockets] = links.map((link) => link.url);
    const urls = nodes.map((node) => node.direct);
    return new Cluster(
      { dir, urls, far, farWithoutSockets, key, admin },
      nodes,
      links,
      filter,
    );
  }

  /** Returns the nodes' CPU time so far, and the bytes that tablets have sent and received. */
  meter(): { serversMs: number; up: number; down: number } {
    const sum = (parts: number[]) => parts.reduce((a, b) => a + b);
    return {
      serversMs: sum(this.nodes.map((node) => cpuOf(node.process!.pid!))),
      up: sum(this.links.map((link) => link.taken.up)),
      down: sum(this.links.map((link) => link.taken.down)),
    };
  }

  async stop(): Promise<void> {
    await Promise.all(this.nodes.map((node) => node.close()));
    for (const link of this.links) link.close();
    this.filter.close();
    fs.rmSync(this.access.dir, { recursive: true, force: true });
  }
}
