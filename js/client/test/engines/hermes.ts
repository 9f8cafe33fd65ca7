// Runs a script on Hermes. Its command line has no I/O but a REPL, so Node types each event into that.

import Database from "better-sqlite3";
import { spawn } from "node:child_process";
import { createRequire } from "node:module";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { NodeSocket } from "../../src/node-socket.js";

/** Hermes and Babel come from the Expo example, which `make test-native` installs. */
const expo = createRequire(join(import.meta.dirname, "../../../../examples/expo/package.json"));

/** Compiles a script as Metro does for this generation of Hermes. */
function lower(script: string): string {
  const preset = [
    expo.resolve("babel-preset-expo"),
    { enableBabelRuntime: false, unstable_transformProfile: "hermes-v0" },
  ];
  const options = {
    presets: [preset],
    filename: "bundle.js",
    sourceType: "script",
    compact: true,
    babelrc: false,
  };
  return expo("@babel/core").transformSync(script, options).code;
}

/** The REPL reads ASCII. */
const literal = (value: unknown) =>
  JSON.stringify(value ?? null).replace(
    /[\x7f-\uffff]/g,
    (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`,
  );

const pack = (value: unknown) =>
  Buffer.isBuffer(value) ? { latin1: value.toString("latin1") } : value;
const unpack = (value: any) =>
  value?.latin1 === undefined ? value : Buffer.from(value.latin1, "latin1");

/** Calls the script's global `main` with the input, and resolves with what it tells "done". Databases go in `dir`. */
export function runOnHermes<T>(script: string, input: unknown, dir: string): Promise<T> {
  const folder = process.platform === "darwin" ? "osx-bin" : "linux64-bin";
  const hermes = spawn(expo.resolve(`hermes-engine-cli/${folder}/hermes`), [
    "-w",
    "-optimized-eval",
  ]);
  const type = (line: string) => hermes.stdin.writable && hermes.stdin.write(`${line}\n`);
  const answer = (id: number, value?: unknown) =>
    type(`answer(${id}, JSON.parse(${literal(JSON.stringify(value ?? null))}))`);
  const open = new Map<number, any>();

  const calls: Record<string, (id: number, ...args: any[]) => unknown> = {
    wait: (id, ms) => setTimeout(() => answer(id), ms).unref(),
    connect(id, url) {
      const socket = new NodeSocket(url);
      for (const event of ["open", "message", "close", "error"]) {
        socket.on(event, (data) => answer(id, [event, event === "message" ? pack(data) : null]));
      }
      open.set(id, socket);
    },
    async fetch(id, url, method, headers, body) {
      open.set(id, new AbortController());
      try {
        const response = await fetch(url, { method, headers, body, signal: open.get(id).signal });
        const bytes = pack(Buffer.from(await response.arrayBuffer()));
        const type = response.headers.get("Content-Type");
        answer(id, { value: { status: response.status, type, bytes } });
      } catch (error) {
        answer(id, { error: `${error}` });
      }
    },
    abort: (_, request) => open.get(request).abort(),
    send: (_, socket, data) => open.get(socket).send(data),
    close(id, handle) {
      open.get(handle).close();
      if (open.get(handle) instanceof Database) answer(id, {});
    },
    openDatabase(id, name) {
      open.set(id, new Database(join(dir, `${name}.db`)));
      answer(id, { value: id });
    },
    query(id, db, source, ...parameters) {
      try {
        const statement = open.get(db).prepare(source);
        const rows = statement.reader ? statement.all(parameters) : (statement.run(parameters), []);
        answer(id, {
          value: rows.map((row: any) => ({ ...row, value: pack(row.value), part: pack(row.part) })),
        });
      } catch (error) {
        answer(id, { error: `${error}` });
      }
    },
  };

  return new Promise<T>((resolve, reject) => {
    calls.done = (_, result) => resolve(result);
    hermes.on("error", reject).on("exit", () => reject(new Error("Hermes has ended")));
    hermes.stdin.on("error", reject);
    hermes.stderr.on("data", (data) => reject(new Error(`${data}`)));
    createInterface(hermes.stdout).on("line", (line) => {
      if (/^(>> )?(Uncaught|\w*Error)/.test(line)) reject(new Error(line));
      if (!line.startsWith("@")) return;
      const [call, id, ...args] = JSON.parse(line.slice(1));
      calls[call](id, ...args.map(unpack));
    });
    type(`void (0, eval)(${literal(lower(script))})`);
    type(`void main(JSON.parse(${literal(JSON.stringify(input))}))`);
  }).finally(() => hermes.kill());
}
