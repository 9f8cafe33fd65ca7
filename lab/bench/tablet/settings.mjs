// The benchmark's options and its scratch folder, and the processes that end with it.

import fs from "node:fs";
import { createRequire } from "node:module";
import os from "node:os";
import path from "node:path";
import { parseArgs } from "node:util";

const defaults = {
  clients: "sqlite,indexeddb",
  cases: "5000/2000/2000,50000/2000/20000,50000/20000/20000",
  slowdown: "1,4",
  rounds: "1",
  limit: "120",
  steps: "all",
  edits: "unqueried",
  sdk: "js/client/dist",
  compare: "",
  "device-cores": "",
  "server-cores": "",
  profile: "",
  "profile-step": "return",
  json: "",
  seed: "1",
  flags: "",
};
export const { values: options } = parseArgs({
  options: Object.fromEntries(
    Object.entries(defaults).map(([name, value]) => [
      name,
      { type: "string", default: value },
    ]),
  ),
});

export const HERE = import.meta.dirname;
export const BINARY =
  process.env.SHAPESHIFT_BIN ?? path.resolve("bin/shapeshift");
export const MIGRATIONS = "examples/fernhollow/migrations";
export const SPACE = "north:crew-12";
export const PEERS = path.join(HERE, "peers");

export const require = createRequire(path.resolve("js/client/package.json"));
export const peer = (name) => path.join(PEERS, "node_modules", name);
export const times = (count, make) =>
  Array.from({ length: count }, (_, i) => make(i));

export const dir = fs.mkdtempSync(path.join(os.tmpdir(), "tablets-"));
export const children = new Set();

process.on("exit", () => {
  for (const child of children) child.kill("SIGKILL");
  fs.rmSync(dir, { recursive: true, force: true, maxRetries: 9 });
});
for (const signal of ["SIGINT", "SIGTERM"])
  process.on(signal, () => process.exit(2));
