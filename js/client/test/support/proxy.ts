// Load balancers that let no WebSocket through. They buffer both ways, and give each request to the next node.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer, request, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { onTestFinished, vi } from "vitest";
import { WebSocketServer } from "ws";
import { scratchDir } from "./device.js";

/** Returns the URL of one that refuses upgrades: nginx if PROXY says so, and otherwise a mock. */
export const blockingProxy = (urls: string[]) =>
  process.env.PROXY === "nginx" ? nginx(urls) : mockProxy(urls);

export interface Mischief {
  upgrades?: "refuses" | "never answers" | "allows and then ignores";
  /** Is asked about each answer. If it says yes, the device gets a 502 in its place. */
  losesAnswer?(): boolean;
}

export async function mockProxy(urls: string[], mischief: Mischief = {}): Promise<string> {
  const { upgrades = "refuses", losesAnswer } = mischief;
  let turn = 0;
  const server = createServer(async (from, to) => {
    try {
      const [{ method, headers }, body] = [from, await buffer(from)];
      const answer = await new Promise<IncomingMessage>((resolve, reject) => {
        const passed = request(urls[turn++ % urls.length] + from.url, { method, headers }, resolve);
        to.on("close", () => passed.destroy());
        passed.on("error", reject).end(body);
      });
      const bytes = await buffer(answer);
      if (losesAnswer?.()) throw new Error("the answer is lost");
      to.writeHead(answer.statusCode!, answer.headers).end(bytes);
    } catch {
      to.writeHead(502).end();
    }
  });
  server.on("upgrade", (from, socket, head) => {
    socket.on("error", () => {});
    if (upgrades === "refuses") socket.end("HTTP/1.1 403 Forbidden\r\n\r\n");
    else if (upgrades === "never answers") socket.resume().on("end", () => socket.destroy());
    else new WebSocketServer({ noServer: true }).handleUpgrade(from, socket, head, () => {});
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function nginx(urls: string[]): Promise<string> {
  const [dir, spare] = [scratchDir(), createServer()];
  await once(spare.listen(0, "127.0.0.1"), "listening");
  const address = `127.0.0.1:${(spare.address() as AddressInfo).port}`;
  await once(spare.close(), "close");
  const folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
  writeFileSync(
    join(dir, "config"),
    `daemon off; master_process off; pid pid; events {}
    http {
      access_log off; ${folders.map((name) => `${name}_temp_path ${name};`).join(" ")}
      upstream nodes { ${urls.map((url) => `server ${new URL(url).host};`).join(" ")} }
      server {
        listen ${address};
        if ($http_upgrade) { return 403; }
        location / { proxy_pass http://nodes; proxy_set_header Host $http_host; }
      }
    }`,
  );
  const child = spawn("nginx", ["-p", dir, "-c", "config", "-e", "errors"], { stdio: "inherit" });
  const exited = once(child, "exit");
  onTestFinished(async () => void (child.kill("SIGKILL"), await exited));
  await vi.waitFor(() => fetch(`http://${address}/healthz`), { timeout: 60_000 });
  return `http://${address}`;
}
