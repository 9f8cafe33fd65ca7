// A process that holds devices. It takes one command on each line, and writes one reply for each, in any order.

import fs from "node:fs";
import { createInterface } from "node:readline";
import { start, type Child } from "../process.ts";
import { Refusal } from "./device.ts";

type Reply = { id: number; answer: any; error?: string; code?: string };

/** The process ended before it had answered. */
export class HostEnded extends Error {}

export class DeviceHost {
  readonly process: Child;
  private readonly waiting = new Map<number, (reply?: Reply) => void>();
  private calls = 0;
  private hasEnded = false;

  constructor(
    file: string,
    args: string[] = [],
    private readonly log?: string,
    env?: NodeJS.ProcessEnv,
  ) {
    this.process = start(file, args, { log, env, channel: "pipes", holdsDevices: true });
    const lines = createInterface(this.process.stdout!);
    lines.on("line", (line) => {
      const reply: Reply = JSON.parse(line);
      this.waiting.get(reply.id)!(reply);
    });
    lines.on("close", () => {
      this.hasEnded = true;
      for (const resolve of this.waiting.values()) resolve();
    });
  }

  async call<T>(command: { do: string; [argument: string]: unknown }): Promise<T> {
    const id = this.calls++;
    this.process.stdin!.write(`${JSON.stringify({ ...command, id })}\n`);
    const reply = await new Promise<Reply | void>((resolve) =>
      this.hasEnded ? resolve() : this.waiting.set(id, resolve),
    );
    this.waiting.delete(id);
    if (!reply) {
      const status = await this.process.done;
      const lastWords = this.log ? fs.readFileSync(this.log, "utf8").slice(-1500) : "";
      const name = this.log ? `the device of ${this.log}` : "a device";
      throw new HostEnded(`${name} exited with ${status} in "${command.do}"\n${lastWords}`);
    }
    const { answer, error, code } = reply;
    if (error) throw code ? new Refusal(code, error) : new Error(error);
    return answer;
  }

  /** The process ends when its input does. */
  close(): void {
    this.process.stdin!.end();
  }
}
