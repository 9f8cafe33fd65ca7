import { randomInt } from "node:crypto";
import net from "node:net";

// The default range is below the ports that the kernel hands out, so that none is taken while its node is down.
const [LOWEST, HIGHEST] = (process.env.AUDIT_PORTS ?? "10000-30000").split("-").map(Number);

const isFree = (port) =>
  new Promise((resolve) => {
    const server = net.createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });

/** The first of `count` free ports in a row. */
export async function freePorts(count) {
  for (;;) {
    const first = randomInt(LOWEST, HIGHEST - count);
    const free = await Promise.all(Array.from({ length: count }, (_, i) => isFree(first + i)));
    if (free.every(Boolean)) return first;
  }
}
