// Child processes that do not outlive this one.

import { spawn, type ChildProcess, type SpawnOptions, type StdioOptions } from "node:child_process";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { TELL_STATE, witnesses } from "./stuck.js";

export interface Child extends ChildProcess {
  /** Gives the exit code, or else the signal. */
  done: Promise<number | string>;
  gone?: boolean;
  /** Its exit was asked for, or a fault explains it. */
  meant?: boolean;
  end(signal?: NodeJS.Signals): Promise<unknown>;
}

export interface StartOptions extends SpawnOptions {
  /** The file to which its output is appended. By default that goes to this process's stderr. */
  log?: string;
  /** How to talk to it: through its input and output, or by Node's messages. */
  channel?: "pipes" | "ipc";
  /** It runs the Go device, or calls `loadSdk`, so it can be asked for the state of its devices. */
  holdsDevices?: boolean;
}

/** How long a process is given to write that state. */
const TELLING_MS = 1000;

const children = new Set<Child>();
process.on("exit", () => children.forEach((child) => child.kill("SIGKILL")));

export function start(file: string, args: string[], options: StartOptions = {}): Child {
  const { log, channel, holdsDevices, ...rest } = options;
  const out = log ? fs.openSync(log, "a") : process.stderr.fd;
  const stdio: StdioOptions = channel === "pipes" ? ["pipe", "pipe", out] : ["ignore", out, out];
  if (channel === "ipc") stdio.push("ipc");
  const child = spawn(file, args, { stdio, ...rest }) as Child;
  if (log) fs.closeSync(out);
  // A message or a line may be sent to a process that has just died. Its exit reports that.
  child.on("error", () => {}).stdin?.on("error", () => {});
  if (child.pid === undefined) throw new Error(`${file} could not be started`);

  children.add(child);
  const witness = () => (child.kill(TELL_STATE), sleep(TELLING_MS, undefined));
  if (holdsDevices) witnesses.add(witness);
  child.done = new Promise((resolve) =>
    child.on("exit", (code, signal) => {
      children.delete(child);
      witnesses.delete(witness);
      child.gone = true;
      resolve(code ?? signal!);
    }),
  );
  child.end = (signal = "SIGKILL") => {
    child.meant = true;
    child.kill(signal);
    return child.done;
  };
  return child;
}
