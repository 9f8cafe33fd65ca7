// The two clients, as the law drives them. Each keeps its storage from one launch to the next, whoever signs in.

import { createRequire } from "node:module";
import { Refusal, type Records, type Rejection, type Row } from "../../harness/devices/device.ts";
import type { DeviceHost } from "../../harness/devices/host.ts";
import { ROOT } from "../../harness/product.js";
import { nudging } from "../../harness/wait.ts";

export interface App {
  version: number;
  collections: string[];
  /** What `shapeshift gen` wrote, and the folder from which it did. */
  schema: unknown;
  migrations: string;
}

export interface Launch {
  app: App;
  user: string;
  token: string;
  urls: string[];
  spaces: string[];
}

/** An op as the Go client takes it. With `base` it saves a form, and with `to` it is a move. */
export interface Op {
  op: "create" | "update" | "delete" | "restore";
  collection: string;
  id: string;
  set?: Record<string, unknown>;
  base?: Row;
  increment?: Record<string, number>;
  to?: string;
}

export type Rejected = Omit<Rejection, "key">;

export interface Client {
  launch(launch: Launch): Promise<void>;
  read(space: string): Promise<Records>;
  /** Throws a `Refusal` if the client refuses the edit. */
  save(space: string, op: Op): Promise<void>;
  connect(): Promise<void>;
  disconnect(): Promise<void>;
  /** Stays connected afterwards. */
  sync(): Promise<void>;
  rejected(): Promise<Rejected[]>;
  /** Returns the open conflicts as text. */
  conflicts(): Promise<string>;
  close(): Promise<void>;
}

const WebSocket = createRequire(`${ROOT}js/client/`)("ws");

/** The SDK is chosen at run time, so it has no types here. */
export class SdkClient implements Client {
  db: any;
  private readonly memory: unknown;
  private app!: App;

  constructor(
    private readonly sdk: any,
    private readonly file?: string,
  ) {
    this.memory = sdk.memory();
  }

  async launch({ app, urls: url, ...rest }: Launch) {
    await this.db?.close();
    const storage = this.file ? this.sdk.sqlite(this.file) : this.memory;
    // With a socket of its own it never falls back to requests, which the tap could not read.
    const options = { schema: app.schema, storage, url, WebSocket, connect: false };
    [this.db, this.app] = [await this.sdk.open({ ...options, ...rest }), app];
  }

  async read(space: string) {
    const collections = this.db.space(space);
    return Object.fromEntries(this.app.collections.map((c) => [c, collections[c].list()]));
  }

  async save(space: string, { op, collection, id, set, base, increment = {}, to }: Op) {
    try {
      if (to) return void (await this.db.space(space)[collection].queueMove(id, to, { set }));
      await this.db.transact(space, ({ [collection]: records }: any) => {
        if (op === "create") records.create({ ...set, id });
        else if (op === "update") records.update(base ?? id, set);
        else records[op](id);
        for (const [field, by] of Object.entries(increment)) records.increment(id, field, by);
      });
    } catch (error: any) {
      throw error instanceof this.sdk.ShapeshiftError
        ? new Refusal(error.code, error.message)
        : error;
    }
  }

  async connect() {
    this.db.connect();
  }

  async disconnect() {
    this.db.disconnect();
  }

  async sync() {
    const { db } = this;
    db.connect();
    const what = () => `${db.user} to sync: ${db.status}, ${db.details.reason}`;
    await nudging(what, db.synced(), () => db.status === "offline" && db.connect());
  }

  async rejected() {
    return this.db.rejected.map(({ ops, code, reason, reapplied }: any) => {
      return { ops: JSON.stringify(ops), code, reason, reapplied };
    });
  }

  async conflicts() {
    return JSON.stringify(this.db.conflicts);
  }

  async close() {
    await this.db?.close();
  }
}

export class GoClient implements Client {
  private app!: App;

  constructor(
    private readonly host: DeviceHost,
    private readonly name: string,
    private readonly file?: string,
  ) {}

  async launch({ app, user, ...rest }: Launch) {
    await this.call("open", {
      ...rest,
      as: user,
      file: this.file,
      migrations: app.migrations,
      version: app.version,
    });
    this.app = app;
  }

  async read(space: string) {
    const { collections } = this.app;
    return (await this.call<Record<string, Records>>("read", { spaces: [space], collections }))[
      space
    ];
  }

  async save(space: string, { to, base, ...op }: Op) {
    const ops = [{ ...op, base: base && { ...base, id: undefined } }];
    await this.call(to ? "move" : "save", { space, ops, to });
  }

  connect() {
    return this.call<void>("connect");
  }

  disconnect() {
    return this.call<void>("disconnect");
  }

  async sync() {
    await nudging(
      () => `${this.name} to sync`,
      this.call("sync"),
      () => {},
    );
    await this.catchUp();
  }

  /** Unlike `sync`, it keeps the present connection. */
  async catchUp() {
    await nudging(
      () => `${this.name} to catch up`,
      this.call("catch-up"),
      () => {},
    );
  }

  rejected() {
    return this.call<Rejection[]>("rejected");
  }

  async conflicts() {
    return JSON.stringify(await this.call("conflicts"));
  }

  close() {
    return this.call<void>("close");
  }

  private call<T>(verb: string, args: object = {}): Promise<T> {
    return this.host.call({ do: verb, user: this.name, ...args });
  }
}
