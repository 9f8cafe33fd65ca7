// The lab's link, between a device and real nodes.

import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { onTestFinished } from "vitest";
import { BINARY } from "./schemas.js";

/** Returns a URL whose connections go to each of the nodes in turn, through one link. */
export async function through(link: string, urls: string[]) {
  const to = urls.map((url) => new URL(url).host).join();
  const child = spawn(BINARY, ["fleet", "link", "--to", to, link]);
  onTestFinished(() => void child.stdin.end());
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  const next = async () => JSON.parse((await lines.next()).value)[0];
  return {
    url: `http://${await next()}`,
    traffic(): Promise<{ sent: number; received: number; connections: number }> {
      child.stdin.write("\n");
      return next();
    },
  };
}
