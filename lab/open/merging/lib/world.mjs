// One real node, and real devices of the TypeScript SDK, for the scripts in the folder above. Written by a model.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { pathToFileURL } from "node:url";

export const SPACE = "g:s";
export const CONTROL = process.env.CONTROL === "1";
export const show = (value) => JSON.stringify(value);
export const json = (value) =>
  value === undefined ? undefined : JSON.parse(JSON.stringify(value));
export const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
const worlds = new Set();

/** With PORTS=10000-10999 the node listens in that range. Otherwise the system chooses. */
async function freePort() {
  const [low, high] = (process.env.PORTS ?? "0-0").split("-").map(Number);
  for (;;) {
    const server = net.createServer();
    const wanted = low + Math.floor(Math.random() * (high - low));
    const free = await new Promise((done) =>
      server.once("error", () => done(false)).listen(wanted, "127.0.0.1", () => done(true)),
    );
    if (!free) continue;
    const { port } = server.address();
    return new Promise((done) => server.close(() => done(port)));
  }
}

export class World {
  dir = fs.mkdtempSync(join(tmpdir(), "shapeshift-merging-"));
  files = join(this.dir, "migrations");
  devices = [];
  seqs = new Map();
  tokens = new Map();
  schemas = new Map();

  /** Starts a node, and publishes a version for each list of steps. `root` is the built checkout whose programs are used. */
  static async start(
    versions,
    { root = process.env.ROOT ?? process.cwd(), sdkRoot = root, flags = [] } = {},
  ) {
    const w = Object.assign(new World(), { root, sdkRoot, flags });
    worlds.add(w);
    fs.mkdirSync(w.files);
    w.key = join(w.dir, "key");
    w.run("token", "keygen", w.key);
    w.admin = w.run("token", "--key", w.key, "--subject", "office", "--admin");
    w.port = await freePort();
    w.url = `http://127.0.0.1:${w.port}`;
    await w.up();
    for (const [i, steps] of versions.entries()) w.publish(i + 1, steps);
    return w;
  }
  async up() {
    const flags = [
      "--listen",
      `127.0.0.1:${this.port}`,
      "--shards",
      process.env.SHARDS ?? 1,
      "--auth-key",
      `${this.key}.pub`,
      "--data",
      join(this.dir, "data"),
      ...this.flags,
    ];
    const log = fs.openSync(join(this.dir, "node.log"), "a");
    this.node = spawn(join(this.root, "bin/shapeshift"), ["serve", ...flags.map(String)], {
      stdio: ["ignore", log, log],
    });
    fs.closeSync(log);
    this.ended = once(this.node, "exit");
    for (let i = 0; i < 1500; i++) {
      if (this.node.exitCode !== null) break;
      if (
        await fetch(`${this.url}/readyz`, { headers: { connection: "close" } }).then(
          (r) => r.ok,
          () => false,
        )
      )
        return;
      await sleep(20);
    }
    throw new Error(`the node did not start: ${this.log().slice(-600)}`);
  }
  log() {
    return fs.readFileSync(join(this.dir, "node.log"), "utf8");
  }
  /** Restarts the node, perhaps as another release. */
  async restart(root = this.root, signal = "SIGTERM") {
    this.node.kill(signal);
    await this.ended;
    this.root = root;
    await this.up();
  }
  run(...args) {
    return execFileSync(join(this.root, "bin/shapeshift"), args.map(String), {
      encoding: "utf8",
      stdio: "pipe",
    }).trim();
  }
  cli(...args) {
    return this.run(...args, "--url", this.url, "--token", this.admin);
  }
  write(version, steps, parent) {
    const file = join(this.files, `${version}.yaml`);
    fs.writeFileSync(
      file,
      `version: ${version}\n${parent ? `parent: ${parent}\n` : ""}steps:\n${[steps]
        .flat()
        .map((step) => `  - ${step}\n`)
        .join("")}`,
    );
    return file;
  }
  publish(version, steps, parent) {
    return this.cli(
      "migrate",
      "publish",
      this.write(version, steps, parent),
      ...(this.publishFlags ?? []),
    );
  }
  amend(version, steps, parent) {
    return this.cli("migrate", "amend", this.write(version, steps, parent));
  }
  /** Amends, and reports whether the command failed and named a record, which tells the operator to check that. */
  amendOrList(version, steps, id) {
    try {
      console.log(this.amend(version, steps));
      return false;
    } catch (error) {
      if (!`${error.stdout}${error.stderr}`.includes(id)) throw error;
      return true;
    }
  }
  rules(version, ...rules) {
    const file = join(this.dir, "rules.yaml");
    fs.writeFileSync(file, show({ version, rules }));
    return this.cli("rules", "publish", file);
  }
  /** The schema that an app of this version was built with. */
  schema(version) {
    if (!this.schemas.has(version)) {
      const out = join(this.dir, `v${version}.mjs`);
      execFileSync(
        join(this.sdkRoot, "bin/shapeshift"),
        ["gen", "--migrations", this.files, "--version", String(version), "--out", out],
        { stdio: "pipe" },
      );
      this.schemas.set(
        version,
        import(pathToFileURL(out)).then((module) => module.schema),
      );
    }
    return this.schemas.get(version);
  }
  async http(path, body, space = SPACE) {
    const reply = await fetch(`${this.url}/v1/spaces/${space}/${path}`, {
      headers: { authorization: `Bearer ${this.admin}`, connection: "close" },
      ...(body && { method: "POST", body: show(body) }),
    });
    const answer = await reply.json();
    return reply.status === 404 ? undefined : answer;
  }
  async get(version, collection, id, space) {
    const answer = await this.http(
      `records/${collection}/${encodeURIComponent(id)}?version=${version}`,
      undefined,
      space,
    );
    return answer?.record ?? answer;
  }
  async conflicts(version, space) {
    return (await this.http(`conflicts?version=${version}`, undefined, space)).conflicts;
  }
  async post(version, ops, writer = "office") {
    const seq = (this.seqs.get(writer) ?? 0) + 1;
    this.seqs.set(writer, seq);
    const answer = await this.http("edits", {
      version,
      writer,
      edits: [{ seq, ops: [ops].flat() }],
    });
    if (!answer.verdicts) throw new Error(show(answer));
    return answer.verdicts[0];
  }
  async create(version, collection, id, set) {
    const verdict = await this.post(version, { op: "create", collection, id, set });
    if (verdict.status !== "applied") throw new Error(show(verdict));
  }
  token(user) {
    if (!this.tokens.has(user))
      this.tokens.set(
        user,
        this.run("token", "--key", this.key, "--subject", user, "--write", "g:*"),
      );
    return this.tokens.get(user);
  }
  /** Starts the device of a user, and lets it sync. */
  async device(user, version, { space = SPACE, inMemory = false } = {}) {
    const device = new Device(this, user, version, space, inMemory);
    await device.launch();
    this.devices.push(device);
    await device.sync();
    return device;
  }
  async settle() {
    for (const device of [...this.devices, ...this.devices]) await device.sync();
  }
  async stop() {
    if (!worlds.delete(this)) return;
    this.node?.kill("SIGKILL");
    await Promise.allSettled(this.devices.map((device) => device.db.close()));
    await this.ended;
    fs.rmSync(this.dir, { recursive: true, force: true });
  }
}

let stores = 0;

/** A device is offline, except while `sync` runs or after `db.connect()`. */
class Device {
  constructor(world, user, version, space, inMemory) {
    Object.assign(this, {
      world,
      user,
      version,
      space,
      inMemory,
      file: join(world.dir, `${user}-${stores++}.db`),
    });
  }
  /** Closes the app if it runs, and opens it on the same storage, perhaps as another version. */
  async launch(version = this.version) {
    const { world } = this;
    const sdk = (file) => import(pathToFileURL(join(world.sdkRoot, "js/client/dist", file)));
    const [{ open }, { NodeSocket }] = await Promise.all([sdk("index.js"), sdk("node-socket.js")]);
    this.version = version;
    await this.db?.close();
    const storage = this.inMemory
      ? (this.memory ??= (await sdk("storage/memory.js")).memory())
      : (await sdk("storage/sqlite.js")).sqlite(this.file);
    const schema = await world.schema(version);
    this.db = await open({
      url: world.url,
      schema,
      spaces: [this.space].flat(),
      token: world.token(this.user),
      storage,
      connect: false,
      WebSocket: NodeSocket,
    });
  }
  get s() {
    const all = [this.space].flat().map((name) => this.db.space(name)); // of several, the one that has the job "j"
    return (all.length > 1 && all.find((space) => space.jobs.get("j"))) || all[0];
  }
  /** What the device lists as conflicts and as rejected edits. */
  get told() {
    return [
      ...this.db.conflicts.map(
        (c) =>
          `${c.kind} ${c.outcome}: ${show(c.lost.value)} by ${c.lost.subject} / ${show(c.won.value)} by ${c.won.subject}`,
      ),
      ...this.db.rejected.map((e) => `rejected ${e.code}: ${e.reason}`),
    ];
  }
  async sync() {
    this.db.connect();
    await this.db.synced();
    this.db.disconnect();
  }
}

export const stopAll = () => Promise.allSettled([...worlds].map((world) => world.stop()));

/** Plays a story, which returns { ok, expected, came }. It exits 0 if ok, 1 if not, and 2 if it could not be played. */
export async function play(story) {
  const fail = async (error) => {
    await stopAll();
    console.log(`could not be played: ${error?.stderr ?? ""}${error?.stack ?? error}`);
    process.exit(2);
  };
  process.on("uncaughtException", fail).on("unhandledRejection", fail);
  setTimeout(() => fail("it took over 100 s"), 100_000);
  try {
    const { ok, expected, came } = await story();
    await stopAll();
    console.log(`${ok ? "PASS" : "FAIL"}: expected ${expected}; came ${came}`);
    process.exit(ok ? 0 : 1);
  } catch (error) {
    await fail(error);
  }
}
