// Runs inside Hermes, and gives it what React Native would: timers, a WebSocket, fetch and expo-sqlite. Each
// is a message to Node (hermes.ts). As on React Native, there is no TextDecoder and no `crypto`.

import { expoSqlite } from "../../src/storage/expo-sqlite.js";

declare function print(line: string): void;
const global = globalThis as any;

const handlers = new Map<number, (value: any) => void>();
let lastId = 0;

/** Bytes cross in both directions as { latin1: text }. */
const pack = (value: unknown) => (value instanceof Uint8Array ? { latin1: latin1(value) } : value);
const unpack = (value: any) => (value?.latin1 === undefined ? value : fromLatin1(value.latin1));

function latin1(bytes: Uint8Array): string {
  let text = "";
  for (let at = 0; at < bytes.length; at += 4096) {
    text += String.fromCharCode.apply(null, bytes.subarray(at, at + 4096) as never);
  }
  return text;
}

function fromLatin1(text: string): Uint8Array {
  const bytes = new Uint8Array(text.length);
  for (let i = 0; i < text.length; i++) bytes[i] = text.charCodeAt(i);
  return bytes;
}

export function tell(call: string, args: unknown[], handler?: (value: any) => void): number {
  if (handler) handlers.set(++lastId, handler);
  print(`\n@${JSON.stringify([call, lastId, ...args.map(pack)])}`);
  return lastId;
}

global.answer = (id: number, value: unknown) => void handlers.get(id)?.(value);

global.setTimeout = (run: () => void, ms = 0) => {
  const id = tell("wait", [ms], () => handlers.delete(id) && run());
  return id;
};
global.setInterval = (run: () => void, ms: number) => {
  const id = tell("wait", [ms], () => {
    print(`\n@${JSON.stringify(["wait", id, ms])}`);
    run();
  });
  return id;
};
global.clearTimeout = global.clearInterval = (id: number) => handlers.delete(id);
global.queueMicrotask = (run: () => void) => Promise.resolve().then(run);
global.performance = { now: Date.now };
global.console = { error: (error: unknown) => print(`${error}`) };

const digits = (count: number) =>
  Array.from({ length: count }, () => Math.floor(Math.random() * 16).toString(16)).join("");
global.expo = { uuidv4: () => [8, 4, 4, 4, 12].map(digits).join("-") };

// Every React Native since 0.72 has this, but the last Hermes for a command line is older.
global.Array.prototype.at ??= function (this: unknown[], i: number) {
  return this[i < 0 ? this.length + i : i];
};

class Events {
  private readonly listeners: [string, (event: unknown) => void][] = [];

  addEventListener(type: string, listener: (event: unknown) => void): void {
    this.listeners.push([type, listener]);
  }

  removeEventListener(_: string, listener: unknown): void {
    const at = this.listeners.findIndex(([, each]) => each === listener);
    if (at >= 0) this.listeners.splice(at, 1);
  }

  emit(type: string, data?: unknown): void {
    for (const [wanted, listener] of this.listeners.slice())
      if (wanted === type) listener({ data });
  }
}

/** Like React Native's, its signal has no `reason`. */
global.AbortController = class {
  readonly signal = Object.assign(new Events(), { aborted: false });

  abort(): void {
    if (this.signal.aborted) return;
    this.signal.aborted = true;
    this.signal.emit("abort");
  }
};

global.WebSocket = class extends Events {
  private readonly id: number;

  constructor(url: string) {
    super();
    this.id = tell("connect", [url], ([type, data]) => this.emit(type, unpack(data)?.buffer));
  }

  send(data: Uint8Array): void {
    tell("send", [this.id, data]);
  }

  close(): void {
    tell("close", [this.id]);
  }
};

function ask(call: string, args: unknown[]): Promise<any> {
  return new Promise((resolve, reject) => {
    const id = tell(call, args, ({ value, error }) => {
      handlers.delete(id);
      if (error) reject(new Error(error));
      else resolve(value);
    });
  });
}

/** Like React Native's, it has no streams, and refuses a body that has no type. */
global.fetch = async (url: string, { method, headers, body, signal }: any) => {
  if (!headers["Content-Type"]) throw new TypeError("Network request failed");
  const answer = ask("fetch", [url, method, headers, body]);
  const id = lastId;
  signal.addEventListener("abort", () => tell("abort", [id]));
  const { status, type, bytes } = await answer;
  return { status, headers: { get: () => type }, arrayBuffer: async () => unpack(bytes).buffer };
};

export const storage = (name: string) =>
  expoSqlite(async () => {
    const db = await ask("openDatabase", [name]);
    return {
      async getAllAsync(source, parameters) {
        const rows: { value?: unknown; part?: unknown }[] = await ask("query", [
          db,
          source,
          ...parameters,
        ]);
        return rows.map((row) => ({ ...row, value: unpack(row.value), part: unpack(row.part) }));
      },
      closeAsync: () => ask("close", [db]),
    };
  });
