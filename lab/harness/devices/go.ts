// Devices that run the Go client. One process, built from ../godevice, holds any number of them.

import { nudging } from "../wait.ts";
import { keyedConflict, namedOp } from "./device.ts";
import type { App, Client, Device, DeviceOptions, Edit, JsonConflict, Op } from "./device.ts";
import type { Records, Rejection, Style } from "./device.ts";
import type { DeviceHost } from "./host.ts";

export class GoDevice implements Device {
  readonly client: Client = "go";
  protected app!: App;

  protected constructor(
    private readonly host: DeviceHost,
    protected readonly options: DeviceOptions,
  ) {}

  static async open(host: DeviceHost, options: DeviceOptions): Promise<Device> {
    const device = new this(host, options);
    await device.install(options.app);
    return device;
  }

  async install(app: App) {
    const [{ urls, spaces, token, file }, { migrations, version }] = [this.options, app];
    await this.call("open", { urls, spaces, token, file, migrations, version });
    this.app = app;
  }

  read() {
    const [{ spaces }, { collections }] = [this.options, this.app];
    return this.call<Record<string, Records>>("read", { spaces, collections });
  }

  save(space: string, ops: readonly Op[], style: Style) {
    return this.call<Edit | undefined>("save", { space, ops: ops.map((op) => namedOp(op, style)) });
  }

  async sync() {
    await nudging(
      () => `${this.options.user} to sync`,
      this.call("sync"),
      () => {},
    );
  }

  rejected() {
    return this.call<Rejection[]>("rejected");
  }

  retry(key: string) {
    return this.call<Edit | undefined>("retry", { key });
  }

  dismiss(key: string) {
    return this.call<void>("dismiss", { key });
  }

  async conflicts() {
    return (await this.call<JsonConflict[]>("conflicts")).map(keyedConflict);
  }

  async dismissConflict(key: string) {
    await this.withConflict(key, "dismiss-conflict");
  }

  close() {
    return this.call<void>("close");
  }

  protected async withConflict(key: string, verb: string, args: object = {}) {
    const index = (await this.conflicts()).findIndex((conflict) => conflict.key === key);
    if (index >= 0) await this.call(verb, { index, ...args });
  }

  protected call<T>(verb: string, args: object = {}): Promise<T> {
    return this.host.call({ do: verb, user: this.options.user, ...args });
  }
}
