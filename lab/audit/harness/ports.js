import { randomInt } from "node:crypto";
import dgram from "node:dgram";
import net from "node:net";

// The default range is below the ports that the kernel hands out, so that none is taken while its node is down.
const [LOWEST, HIGHEST] = (process.env.AUDIT_PORTS ?? "10000-30000").split("-").map(Number);

/** Keeps other audits off a TCP port until this process ends, by holding the UDP port with its number. */
const reserve = (port) =>
  new Promise((resolve) => {
    const socket = dgram.createSocket("udp4").unref();
    socket.on("error", () => socket.close(() => resolve(false)));
    socket.bind(port, "127.0.0.1", () => resolve(true));
  });

const isFree = (port) =>
  new Promise((resolve) => {
    const server = net.createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });

/** The first of `count` free ports in a row. */
export async function freePorts(count) {
  for (;;) {
    const first = randomInt(LOWEST, HIGHEST - count);
    let port = first;
    while (port < first + count && (await reserve(port)) && (await isFree(port))) port++;
    if (port === first + count) return first;
  }
}
