// Ports that stay free while their node is down.

import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { createServer } from "node:net";

// The default range is below the ports that the kernel hands out, and those that `shapeshift dev` picks.
const RANGE = process.env.LAB_PORTS ?? "19000-19999";
const TRIES = 5000;

/** Keeps other checks off a TCP port until this process ends, by holding the UDP port with its number. */
const lock = (port: number) =>
  new Promise<boolean>((resolve) => {
    const socket = createSocket("udp4").unref();
    socket.on("error", () => socket.close(() => resolve(false)));
    socket.bind(port, "127.0.0.1", () => resolve(true));
  });

const isFree = (port: number) =>
  new Promise<boolean>((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });

/** Reserves `count` ports from `first` on, and reports whether all were free. */
export async function reservePorts(first: number, count: number): Promise<boolean> {
  for (let port = first; port < first + count; port++) {
    if (!(await lock(port)) || !(await isFree(port))) return false;
  }
  return true;
}

/** Reserves `count` free ports in a row, and returns the first. */
export async function freePorts(count = 1): Promise<number> {
  const [lowest, highest] = RANGE.split("-").map(Number);
  for (let i = 0; i < TRIES; i++) {
    const first = randomInt(lowest, highest - count + 2);
    if (await reservePorts(first, count)) return first;
  }
  throw new Error(`too few of the ports ${RANGE} are free: set LAB_PORTS to another range`);
}
