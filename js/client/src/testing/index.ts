// For an app's own tests, in Node: a real server, and devices on any versions that can lose their network.

import { open, type Database, type Options, type Schema, type SchemaTypes } from "../index.js";
import type { Socket, SocketClass, Untyped } from "../index.js";
import { NodeSocket } from "../node-socket.js";
import { memory } from "../storage/memory.js";
import { runCommand, startDev } from "./binary.js";

export interface TestServerOptions {
  /** A migration file, or a directory of them, to publish at the start. */
  migrations: string;
  /** The spaces that devices follow, unless they are given others. */
  spaces?: readonly string[];
  /** The path of `shapeshift`. The default is $SHAPESHIFT_BIN, or else the one on the PATH. */
  binary?: string;
  /** Further flags for `shapeshift dev`. */
  flags?: string[];
}

export type TestDeviceOptions<C> = Partial<
  Omit<Options<C>, "schema" | "url" | "WebSocket" | "fetch">
>;

/** Starts one node, which takes a fraction of a second. */
export async function startServer(options: TestServerOptions): Promise<TestServer> {
  const { migrations, spaces = [], flags = [] } = options;
  const binary = options.binary ?? process.env.SHAPESHIFT_BIN ?? "shapeshift";
  const { urls, stop } = await startDev(binary, ["--migrations", migrations, ...flags]);
  const [url, tablets] = [urls[0], [] as Tablet[]];
  return {
    url,
    device(schema, options) {
      const tablet = new Tablet({ url, spaces, storage: memory(), ...options });
      tablets.push(tablet);
      return tablet.launch(schema);
    },
    async sync() {
      const online = tablets.filter((tablet) => tablet.online);
      // The first round sends everybody's edits, and the second brings them to everybody.
      for (let round = 0; round < 2; round++)
        await Promise.all(online.map(({ db }) => db?.synced()));
    },
    command: (...args) => runCommand(binary, [...args, "--url", url]),
    async stop() {
      await Promise.all(tablets.map(({ db }) => db?.close()));
      await stop();
    },
  };
}

export interface TestServer {
  readonly url: string;
  /** Launches the app on a new device, which is online. */
  device<C extends SchemaTypes<C> = Untyped>(
    schema: Schema<C>,
    options?: TestDeviceOptions<C>,
  ): Promise<TestDevice<C>>;
  /** Resolves once the devices that are online have all of each other's edits. */
  sync(): Promise<void>;
  /** Runs a command against the server, such as `command("migrate", "publish", file)`. */
  command(...args: string[]): Promise<string>;
  /** Closes the devices, stops the server and deletes its data. */
  stop(): Promise<void>;
}

/** One launch of the app on a device. */
export interface TestDevice<C extends SchemaTypes<C>> {
  readonly db: Database<C>;
  /** Cuts the network. The app is not told, and keeps trying, as it would in a tunnel. */
  goOffline(): void;
  goOnline(): void;
  /** Closes the app, and starts it on the same storage with this schema, which may be another version's. */
  relaunch<Next extends SchemaTypes<Next> = Untyped>(
    schema: Schema<Next>,
  ): Promise<TestDevice<Next>>;
}

/** What outlives a launch: the storage, and whether there is a network. */
class Tablet {
  online = true;
  db?: Database<any>;

  private readonly sockets = new Set<NodeSocket>();

  constructor(private readonly options: Omit<Options<any>, "schema">) {}

  async launch<C extends SchemaTypes<C>>(schema: Schema<C>): Promise<TestDevice<C>> {
    await this.db?.close();
    const connect = (url: string) => this.connect(url);
    const WebSocket = function (url: string) {
      return connect(url);
    } as unknown as SocketClass;
    const db = (this.db = await open({ ...this.options, schema, WebSocket }));
    return {
      db,
      goOffline: () => {
        this.online = false;
        for (const socket of this.sockets) socket.terminate();
      },
      goOnline: () => {
        this.online = true;
        this.db!.reconnect();
      },
      relaunch: (next) => this.launch(next),
    };
  }

  private connect(url: string): Socket {
    if (!this.online) throw new Error("the test has taken this device offline");
    const socket = new NodeSocket(url);
    this.sockets.add(socket.on("close", () => this.sockets.delete(socket)));
    return socket as unknown as Socket;
  }
}
