// Devices that run the Go client. One process, built from ../godevice, holds any number of them.

import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import type { Product } from "../product.ts";
import { nudging } from "../wait.ts";
import { keyedConflict, namedOp, Refusal } from "./device.ts";
import type { App, Device, DeviceOptions, Edit, JsonConflict, Op } from "./device.ts";
import type { Records, Rejection, Style } from "./device.ts";

type Reply = { id: number; answer: any; error?: string; code?: string };

export class GoProcess {
  private readonly child;
  private readonly waiting = new Map<number, (reply: Reply) => void>();
  private calls = 0;

  constructor(product: Product) {
    this.child = spawn(product.goDevice, { stdio: ["pipe", "pipe", "inherit"] });
    createInterface(this.child.stdout).on("line", (line) => {
      const reply: Reply = JSON.parse(line);
      this.waiting.get(reply.id)!(reply);
    });
    this.child.on("exit", (code, signal) => {
      const error = `the Go devices exited with ${code ?? signal}`;
      for (const [id, resolve] of this.waiting) resolve({ id, answer: null, error });
    });
  }

  async call<T>(command: object): Promise<T> {
    const id = this.calls++;
    this.child.stdin.write(`${JSON.stringify({ ...command, id })}\n`);
    const { answer, error, code } = await new Promise<Reply>((resolve) =>
      this.waiting.set(id, resolve),
    );
    this.waiting.delete(id);
    if (error) throw code ? new Refusal(code, error) : new Error(error);
    return answer;
  }

  /** The process ends when its input does. */
  close(): void {
    this.child.stdin.end();
  }
}

export class GoDevice implements Device {
  readonly client = "go";
  private app!: App;

  private constructor(
    private readonly host: GoProcess,
    private readonly options: DeviceOptions,
  ) {}

  static async open(host: GoProcess, options: DeviceOptions): Promise<Device> {
    const device = new GoDevice(host, options);
    await device.install(options.app);
    return device;
  }

  async install(app: App) {
    const [{ urls, spaces, token }, { migrations, version }] = [this.options, app];
    await this.call("open", { urls, spaces, token, migrations, version });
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
    const index = (await this.conflicts()).findIndex((conflict) => conflict.key === key);
    if (index >= 0) await this.call("dismiss-conflict", { index });
  }

  close() {
    return this.call<void>("close");
  }

  private call<T>(verb: string, args: object = {}): Promise<T> {
    return this.host.call({ do: verb, user: this.options.user, ...args });
  }
}
