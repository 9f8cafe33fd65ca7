// Drives the checkout in the current directory through its public interfaces: commands, HTTP, the SDK and the Go client.
import { execFileSync, spawn, spawnSync } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import { createRequire } from "node:module";
import net from "node:net";
import os from "node:os";
import path from "node:path";
import { fileURLToPath, pathToFileURL } from "node:url";

export const near = (name) => fileURLToPath(new URL(name, import.meta.url));
export const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
export const sha256 = (bytes) =>
  crypto.createHash("sha256").update(bytes).digest("hex");
export const BIN = process.env.SHAPESHIFT_BIN ?? path.resolve("bin/shapeshift");

const running = new Set(),
  scratches = [];
process.on("exit", (code) => {
  for (const child of running) child.kill("SIGKILL");
  if (code) console.log(`keeping ${scratches.filter(fs.existsSync)}`);
  else if (!process.argv.includes("--keep"))
    for (const dir of scratches)
      fs.rmSync(dir, { recursive: true, force: true, maxRetries: 9 });
});
for (const signal of ["SIGINT", "SIGTERM"])
  process.on(signal, () => process.exit(2));

export function scratch() {
  scratches.push(fs.mkdtempSync(path.join(os.tmpdir(), "released-")));
  if (process.argv.includes("--keep"))
    console.log(`keeping ${scratches.at(-1)}`);
  return scratches.at(-1);
}

export function within(what, promise, seconds = 60) {
  let timer;
  const late = new Promise(
    (_, fail) =>
      (timer = setTimeout(
        () => fail(new Error(`${what}: not done in ${seconds} s`)),
        seconds * 1000,
      )),
  );
  return Promise.race([promise, late]).finally(() => clearTimeout(timer));
}

export async function until(what, test, seconds = 60) {
  for (
    const end = performance.now() + seconds * 1000;
    !(await test());
    await sleep(100)
  )
    if (performance.now() > end)
      throw new Error(`${what}: not within ${seconds} s`);
}

/** A photo's stand-in: `size` bytes that depend only on the name, and compress well. */
export const picture = (name, size = 3000) =>
  new Uint8Array(
    Buffer.alloc(
      size,
      crypto.createHash("sha512").update(name).digest().subarray(0, 61),
    ),
  );

const bind = (port) =>
  new Promise((done) => {
    const server = net
      .createServer((socket) => socket.destroy())
      .on("error", () => done(null));
    server.listen(port, "127.0.0.1", () => done(server));
  });
const isFree = async (port) => {
  const server = await bind(port);
  return server ? new Promise((done) => server.close(() => done(true))) : false;
};

/** A node is known by its address, so a fixture has fixed ports. The first is a lock, which makes a second run wait. */
export async function takePorts(first) {
  await until(
    `port ${first}, which another run holds`,
    async () => (await bind(first))?.unref(),
    900,
  );
  for (let port = first + 1; port <= first + 6; port++)
    await until(`port ${port}, which is in use`, () => isFree(port), 15);
}

const resolve = createRequire(path.resolve("js/client/package.json")).resolve;
export const sdk = (part = "") =>
  import(pathToFileURL(resolve(`@shapeshift-sync/client${part}`)));

let goDevice;
function buildGoDevice() {
  const out = path.join(scratch(), "godevice");
  execFileSync("go", ["build", "-o", out, near("godevice.go")], {
    stdio: "pipe",
  });
  return out;
}

/** A story's servers and devices, with their files under `dir`. */
export class World {
  /** The binary that commands and nodes run. */
  bin = BIN;
  nodes = [];
  tokens = new Map();

  constructor(story, dir, notes = { sent: {}, files: {}, cursors: {} }) {
    Object.assign(this, {
      story,
      dir,
      notes,
      key: path.join(scratch(), "key"),
    });
    this.offline("token", "keygen", this.key); // each run has its own key and tokens, so none expires
  }

  at = (...names) => path.join(this.dir, ...names);

  // Commands

  offline(...args) {
    const env = Object.fromEntries(
      Object.entries(process.env).filter(
        ([name]) => !name.startsWith("SHAPESHIFT_"),
      ),
    );
    const run = spawnSync(this.bin, args.map(String), {
      encoding: "utf8",
      env,
      maxBuffer: 1 << 28,
      timeout: 120_000,
    });
    if (run.status !== 0)
      throw new Error(
        `shapeshift ${args.slice(0, 2).join(" ")}: ${run.error ?? run.stderr + run.stdout}`,
      );
    return run.stdout.trim();
  }

  command = (...args) =>
    this.offline(...args, "--url", this.url, "--token", this.token());

  /** The flags with which a restore keeps tokens, as release 0.1 always did. */
  tokenFlags = () =>
    this.offline("restore", "--help").match(/--keep-tokens/) ?? [];

  /** Writes a file for a command, and returns its path. */
  text(name, content) {
    fs.mkdirSync(path.dirname(this.at(name)), { recursive: true });
    fs.writeFileSync(this.at(name), content);
    return this.at(name);
  }

  token(subject = "office") {
    const rights =
      subject === "office"
        ? ["--admin"]
        : [
            "--write",
            "*",
            ...(this.story.claims[subject] ?? []).flatMap((claim) => [
              "--claim",
              claim,
            ]),
          ];
    if (!this.tokens.has(subject))
      this.tokens.set(
        subject,
        this.offline(
          "token",
          "--key",
          this.key,
          "--subject",
          subject,
          ...rights,
        ),
      );
    return this.tokens.get(subject);
  }

  /** A token from 2020, which lasts until 2200. Every revocation of its subject covers it. */
  oldToken(sub) {
    const part = (value) =>
      Buffer.from(JSON.stringify(value)).toString("base64url");
    const signed = `${this.token().split(".")[0]}.${part({ sub, iat: 1577836800, exp: 7258118400, spaces: { read: ["*"] } })}`;
    return `${signed}.${crypto.sign(null, Buffer.from(signed), fs.readFileSync(this.key, "utf8")).toString("base64url")}`;
  }

  // Servers

  /** Starts one node on each directory: a cluster if there are three. */
  async start(dirs, ...flags) {
    const first = this.story.port,
      peers = dirs.map((_, i) => `127.0.0.1:${first + 4 + i}`);
    this.nodes = dirs.map((dir, i) => {
      const cluster =
        dirs.length > 1
          ? [
              "--seeds",
              peers.join(),
              "--peer-listen",
              peers[i],
              "--advertise",
              peers[i],
              "--files",
              this.at("cluster/files"),
            ]
          : [];
      const args = [
        "serve",
        "--data",
        this.at(dir),
        "--listen",
        `127.0.0.1:${first + 1 + i}`,
        "--auth-key",
        `${this.key}.pub`,
        "--auth-max-lifetime",
        "0",
        ...cluster,
        ...flags,
      ];
      const child = spawn(this.bin, args.map(String), {
          stdio: ["ignore", "ignore", "pipe"],
        }),
        node = { child, url: `http://127.0.0.1:${first + 1 + i}`, said: "" };
      child.stderr.on(
        "data",
        (data) => (node.said = (node.said + data).slice(-1500)),
      );
      node.ended = new Promise((done) => child.on("close", done)).then(() =>
        running.delete(child),
      );
      running.add(child);
      return node;
    });
    this.url = this.nodes[0].url;
    for (const node of this.nodes)
      await until(`${node.url}/readyz`, async () => {
        const dead = this.nodes.find(({ child }) => !running.has(child));
        if (dead) throw new Error(`a node has stopped: ${dead.said}`);
        // Node's first fetch never settles if its connection is closed at once, as by a node that refuses to start.
        return within("an answer", fetch(`${node.url}/readyz`), 5).then(
          async (reply) => (await reply.text(), reply.ok),
          () => false,
        );
      });
  }

  async stop(signals = []) {
    this.nodes.forEach(({ child }, i) => child.kill(signals[i] ?? "SIGTERM"));
    await within(
      "stopping the nodes",
      Promise.all(this.nodes.map((node) => node.ended)),
    );
    this.nodes = [];
  }

  // HTTP

  async http(route, { body, as, token = this.token(as), url = this.url } = {}) {
    for (let tries = 1; ; tries++, await sleep(250)) {
      const init = {
        method: body ? "POST" : "GET",
        headers: { authorization: `Bearer ${token}`, connection: "close" },
        signal: AbortSignal.timeout(60_000),
      };
      const reply = await fetch(`${url}/v1/${route}`, {
        ...init,
        body: body instanceof Uint8Array ? body : JSON.stringify(body),
      });
      const bytes = Buffer.from(await reply.arrayBuffer());
      if ([429, 503].includes(reply.status) && tries < 80) continue;
      return {
        status: reply.status,
        bytes,
        cursor: reply.headers.get("shapeshift-cursor"),
        get json() {
          return JSON.parse(bytes);
        },
      };
    }
  }

  async must(route, options) {
    const reply = await this.http(route, options);
    if (reply.status !== 200)
      throw new Error(`${route}: ${reply.status} ${reply.bytes}`);
    return reply.json;
  }

  /** Every page of a list. `more` names other lists or maps of a page that are wanted too. */
  async pages(route, list, { more = {}, ...options } = {}) {
    const all = [];
    for (let next; next !== null;) {
      const page = await this.must(
        `${route}${route.includes("?") ? "&" : "?"}limit=700${next ? `&after=${encodeURIComponent(next)}` : ""}`,
        options,
      );
      all.push(...page[list]);
      for (const name in more) if (page[name]) more[name].push(page[name]);
      next = page.next ?? null;
    }
    return all;
  }

  /** Sends each op, or list of ops, as one edit of an HTTP writer. Returns "applied" or a code for each. */
  async send(as, space, version, edits, { seen } = {}) {
    const writer = `${as}-desk`,
      last = this.notes.sent[`${space} ${as}`]?.edits.at(-1).seq ?? 0;
    seen ??= (
      await this.http(
        `spaces/${space}/records/${this.story.collections[version][0]}?version=${version}&limit=1`,
      )
    ).cursor;
    const body = {
      version,
      writer,
      edits: edits.map((ops, i) => ({
        seq: last + i + 1,
        seen,
        ops: [ops].flat(),
      })),
    };
    const { verdicts } = await this.must(`spaces/${space}/edits`, { body, as });
    this.notes.sent[`${space} ${as}`] = {
      ...body,
      edits: body.edits.slice(-1),
    };
    return verdicts.map((verdict) => verdict.code ?? verdict.status);
  }

  async write(...args) {
    const bad = (await this.send(...args)).find(
      (verdict) => verdict !== "applied",
    );
    if (bad)
      throw new Error(
        `an edit got ${bad}: ${JSON.stringify(args).slice(0, 300)}`,
      );
  }

  // Devices

  /** Opens one of the story's devices, offline. `schemas` is the folder of generated schemas that its app was built with. */
  async open(name, { schemas = "schemas", ...changes } = {}) {
    const {
      file = `${name}.db`,
      user = name,
      version,
      spaces,
      key,
    } = { ...this.story.devices[name], ...changes };
    const [{ open }, { sqlite }, { memory }, { encrypted }] = await Promise.all(
      ["", "/sqlite", "/memory", "/encrypted"].map(sdk),
    );
    const { schema } = await import(
      pathToFileURL(this.at(schemas, `v${version}.mjs`))
    );
    const plain = file === null ? memory() : sqlite(this.at("devices", file));
    const storage = key
      ? encrypted(
          plain,
          new Uint8Array(crypto.createHash("sha256").update(key).digest()),
        )
      : plain;
    return within(
      `opening ${name}`,
      open({
        url: this.url,
        schema,
        storage,
        spaces,
        user,
        token: this.token(user),
        connect: false,
      }),
    );
  }

  async sync(db, { files = true } = {}) {
    db.connect();
    try {
      await within("synced()", db.synced());
      if (files) await within("files.uploaded()", db.files.uploaded());
    } catch (error) {
      throw new Error(
        `${error.message}; ${db.user}'s device is ${db.status}, ${JSON.stringify(db.details)}`,
      );
    }
    db.disconnect();
  }

  /** One launch of an app: opens a device, runs `body`, and closes it. */
  async launch(name, body, changes) {
    const db = await this.open(name, changes);
    try {
      return await body(db);
    } finally {
      await within(`closing ${name}`, db.close());
    }
  }

  /** The same, with a sync before `body` and another after it. */
  online = (name, body = () => {}, changes) =>
    this.launch(
      name,
      async (db) => {
        await this.sync(db);
        const result = await body(db);
        await this.sync(db);
        return result;
      },
      changes,
    );

  /** Adds a file on a device, and notes it for the checker. */
  async photo(db, name, size) {
    return (this.notes.files[name] = await db.files.add(picture(name, size), {
      type: "image/jpeg",
    }));
  }

  /** One launch of the Go device, which makes `edits`, syncs if asked to, and returns what it shows. */
  go({ edits = [], sync = false, ...more } = {}) {
    const { user, version, spaces } = this.story.goDevice;
    const order = {
      file: this.at("devices", "go.db"),
      migrations: this.at("migrations"),
      url: this.url,
      token: this.token(user),
      version,
      spaces,
      collections: this.story.collections[version],
      edits,
      sync,
      ...more,
    };
    return JSON.parse(
      execFileSync((goDevice ??= buildGoDevice()), {
        input: JSON.stringify(order),
        stdio: "pipe",
        maxBuffer: 1 << 28,
        timeout: 90_000,
      }),
    );
  }
}
