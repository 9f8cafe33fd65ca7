// A device that runs the TypeScript SDK, in this process.

import { nudging } from "../wait.ts";
import { changedCopy, changedFields, jsonCopy, Refusal } from "./device.ts";
import type { App, Conflict, Device, DeviceOptions, Edit, Op, Row, Style } from "./device.ts";

// The SDK is chosen at run time, so these types repeat the little of it that the driver uses.

interface Sdk {
  open(options: object): Promise<Database>;
  memory(): unknown;
  sqlite(file: string): unknown;
  ShapeshiftError: new () => Error & { code: string };
}

interface Collection {
  list(): readonly Row[];
  create(values: Row): unknown;
  update(target: string | Row, change: object | ((draft: Row) => void)): unknown;
  delete(id: string): unknown;
  increment?(id: string, field: string, by: number): unknown;
}

interface Listed {
  key: string;
  dismiss(): Promise<void>;
}

interface Database {
  status: string;
  details: { reason?: string };
  pending: { key: string; ops: unknown }[];
  rejected: (Listed & {
    ops: unknown;
    code: string;
    reason: string;
    reapplied?: boolean;
    retry(): Promise<unknown>;
  })[];
  setAside: unknown[];
  conflicts: (Listed & Conflict & { keep(side: string): Promise<unknown> })[];
  space(name: string): Record<string, Collection>;
  transact(
    space: string,
    write: (collections: Record<string, Collection>) => void,
  ): Promise<unknown>;
  connect(): void;
  disconnect(): void;
  synced(): Promise<void>;
  resend(): Promise<unknown>;
  close(): Promise<void>;
}

export class SdkDevice implements Device {
  readonly client = "sdk";
  private readonly memory: unknown;
  private db!: Database;
  private app!: App;

  private constructor(
    private readonly sdk: Sdk,
    private readonly options: DeviceOptions,
  ) {
    this.memory = sdk.memory();
  }

  static async open(sdk: Sdk, options: DeviceOptions): Promise<Device> {
    const device = new SdkDevice(sdk, options);
    await device.install(options.app);
    return device;
  }

  async install(app: App) {
    await this.db?.close();
    const { urls: url, spaces, token, user, blocksWebSockets, file } = this.options;
    const [schema, storage] = [app.schema, file ? this.sdk.sqlite(file) : this.memory];
    const options = { schema, storage, url, spaces, token, user, connect: false };
    this.db = await this.sdk.open({ ...options, blocksWebSockets });
    this.app = app;
  }

  async read() {
    const records = (space: string) =>
      Object.fromEntries(this.app.collections.map((c) => [c, this.db.space(space)[c].list()]));
    return Object.fromEntries(this.options.spaces.map((space) => [space, records(space)]));
  }

  save(space: string, ops: readonly Op[], style: Style) {
    return this.queued(() => {
      if (ops.length === 1) return this.write(this.db.space(space), ops[0], style);
      return this.db.transact(space, (collections) => {
        for (const op of ops) this.write(collections, op, style);
      });
    });
  }

  async sync() {
    const { db } = this;
    const what = () => `${this.options.user} to sync: ${db.status}, ${db.details.reason}`;
    do {
      if (db.setAside.length > 0) await db.resend();
      db.connect();
      await nudging(what, db.synced(), () => db.status === "offline" && db.connect());
    } while (db.setAside.length > 0);
    db.disconnect();
  }

  async rejected() {
    return this.db.rejected.map((edit) => ({
      ...named(edit),
      code: edit.code,
      reason: edit.reason,
      ...(edit.reapplied && { reapplied: true }),
    }));
  }

  retry(key: string) {
    return this.queued(() => find(this.db.rejected, key)?.retry());
  }

  async dismiss(key: string) {
    await find(this.db.rejected, key)?.dismiss();
  }

  async conflicts() {
    return this.db.conflicts;
  }

  async dismissConflict(key: string) {
    await find(this.db.conflicts, key)?.dismiss();
  }

  async keep(key: string, side: "lost" | "won") {
    await this.queued(() => find(this.db.conflicts, key)?.keep(side));
  }

  close() {
    return this.db.close();
  }

  /** Makes a call, and returns the last edit that it queued. */
  private async queued(call: () => unknown): Promise<Edit | undefined> {
    const before = new Set(this.db.pending.map((edit) => edit.key));
    try {
      await call();
    } catch (error) {
      throw error instanceof this.sdk.ShapeshiftError
        ? new Refusal(error.code, error.message)
        : error;
    }
    const last = this.db.pending.findLast((edit) => !before.has(edit.key));
    return last && named(last);
  }

  private write(collections: Record<string, Collection>, op: Op, style: Style): unknown {
    const collection = collections[op.collection];
    if (op.op === "create") return collection.create(op.values);
    const { shown } = op;
    if (op.op === "delete") return collection.delete(shown.id);
    switch (style) {
      case "draft": {
        const [only, ...others] = collection.increment ? Object.entries(changedFields(op)) : [];
        if (!only || others.length > 0 || !this.app.sums.includes(only[0])) {
          return collection.update(shown.id, op.change);
        }
        return collection.increment!(shown.id, only[0], Number(only[1]) - shown[only[0]]);
      }
      case "spread":
        return collection.update(shown.id, changedFields(op));
      case "copy":
        return collection.update(shown.id, changedCopy(op));
      case "form":
        return collection.update(shown, { ...shown, ...changedFields(op) });
      case "json-form":
        return collection.update(jsonCopy(shown), changedCopy(op));
    }
  }
}

const find = <T extends Listed>(list: T[], key: string) => list.find((item) => item.key === key);

function named({ key, ops }: { key: string; ops: unknown }): Edit {
  return { key, ops: JSON.stringify(ops) };
}
