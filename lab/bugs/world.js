// A real node and real devices, for the tests beside this file.
import assert from "node:assert";
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath, pathToFileURL } from "node:url";
import { discardUnlessFailed } from "../harness/evidence.js";
import { open } from "../../js/client/dist/index.js";
import { NodeSocket } from "../../js/client/dist/node-socket.js";
import { memory } from "../../js/client/dist/storage/memory.js";

const BIN = fileURLToPath(new URL("../../bin/shapeshift", import.meta.url));
export const SPACE = "g:s";
const BLOCKED = "h:blocked";
/** Enough of a log to hold the start of a crash's stack traces. */
const LOG_END = 100_000;
const worlds = new Set();

export const show = (value) => JSON.stringify(value);

/** Declares a test, whose worlds are stopped when it ends. */
export function story(name, play) {
  test(name, { timeout: 120_000 }, (t) => {
    t.after(() => Promise.all([...worlds].map((world) => world.stop())));
    return play(t);
  });
}

/** Declares a test of an open bug. It fails unless one of its assertions does, with a message that matches `symptom`. */
export function knownBug(name, symptom, play) {
  story(name, async (t) => {
    await assert.rejects(() => play(t), { code: "ERR_ASSERTION", message: symptom });
    t.todo("this bug is still open");
  });
}

export class World {
  dir = fs.mkdtempSync(join(tmpdir(), "shapeshift-bug-"));
  files = join(this.dir, "migrations");
  devices = [];
  seqs = new Map();

  /** Starts one node, and publishes a version for each list of steps. With `auth` it asks for tokens, and an admin's is the default. */
  static async start(versions, { auth, settings = [] } = {}) {
    const world = new World();
    world.settings = settings;
    if (auth) {
      world.key = join(world.dir, "key");
      world.run("token", "keygen", world.key);
      world.admin = world.token("ops", "--admin");
    }
    fs.mkdirSync(world.files);
    await world.serve();
    worlds.add(world);
    for (const [i, steps] of versions.entries()) world.publish(i + 1, steps);
    return world;
  }

  async serve(binary = BIN, ...more) {
    // A story that has timed out may still be playing, and nothing would stop another node.
    if (this.isStopped) throw new Error("the story has ended");
    const flags = ["--port", 0, "--shards", 2, "--json", "--watch=false", ...more];
    if (this.key) flags.push("--auth-key", `${this.key}.pub`);
    const complaints = fs.openSync(join(this.dir, "dev.log"), "a");
    this.node = spawn(
      binary,
      ["dev", ...flags, "--dir", join(this.dir, "cluster"), "--", ...this.settings],
      {
        stdio: ["ignore", "pipe", complaints],
      },
    );
    fs.closeSync(complaints);
    this.ended = once(this.node, "exit");
    const lines = createInterface(this.node.stdout);
    const [line] = await Promise.race([once(lines, "line"), once(lines, "close")]);
    if (!line) throw new Error(`the node has not started${this.lastWords()}`);
    [this.url] = JSON.parse(line).urls;
  }

  /** Returns the ends of the logs. A node that was killed has given no reason in its own. */
  lastWords() {
    return ["dev.log", "cluster/node-0.log"]
      .filter((name) => fs.existsSync(join(this.dir, name)))
      .map((name) => `\n${name}:\n${fs.readFileSync(join(this.dir, name), "utf8").slice(-LOG_END)}`)
      .join("");
  }

  /** It takes the place of any earlier backup. */
  backup() {
    fs.rmSync(join(this.dir, "backup"), { recursive: true, force: true });
    this.cli("backup", join(this.dir, "backup"));
  }

  /** Puts a new cluster in the place of this one, restores the backup into it, and points the devices at it. Returns what the command said. */
  async restore() {
    this.node.kill();
    await this.ended;
    fs.rmSync(join(this.dir, "cluster"), { recursive: true });
    await this.serve();
    const args = ["restore", join(this.dir, "backup"), "--keep-tokens", ...this.address()];
    const { status, stdout, stderr } = spawnSync(BIN, args, { encoding: "utf8" });
    assert.equal(status, 0, stderr);
    for (const device of this.devices) {
      device.options.url = this.url;
      await device.launch();
    }
    return stdout + stderr;
  }

  run(...args) {
    return execFileSync(BIN, args.map(String), { encoding: "utf8", stdio: "pipe" }).trim();
  }

  cli(...args) {
    try {
      return this.run(...args, ...this.address());
    } catch (cause) {
      if (!cause.stderr?.includes("no answer from")) throw cause;
      throw new Error(`${cause.stderr}${this.lastWords()}`, { cause });
    }
  }

  address() {
    return ["--url", this.url, ...(this.admin ? ["--token", this.admin] : [])];
  }

  /** Amends a version, and asks again for as long as the command says that its repairs are going on. */
  amend(version, steps) {
    const [file, deadline] = [this.write(version, steps), Date.now() + 120_000];
    while (this.cli("migrate", "amend", file).includes("still being repaired"))
      if (Date.now() > deadline) throw new Error("the repairs do not end");
  }

  token(subject, ...grants) {
    return this.run("token", "--key", this.key, "--subject", subject, ...grants);
  }

  /** Writes a version's file. Each step is a line of YAML, or an object. */
  write(version, steps) {
    const file = join(this.files, `${version}.yaml`);
    const lines = [steps]
      .flat()
      .map((step) => `  - ${typeof step === "string" ? step : show(step)}\n`);
    fs.writeFileSync(file, `version: ${version}\nsteps:\n${lines.join("")}`);
    return file;
  }

  publish(version, steps) {
    return this.cli("migrate", "publish", this.write(version, steps));
  }

  publishRules(version, ...rules) {
    const file = join(this.dir, "rules.yaml");
    fs.writeFileSync(file, show({ version, rules }));
    this.cli("rules", "publish", file);
  }

  async schema(version) {
    const out = join(this.dir, `v${version}.mjs`);
    if (!fs.existsSync(out))
      this.run("gen", "--migrations", this.files, "--version", version, "--out", out);
    return (await import(pathToFileURL(out))).schema;
  }

  /** Returns the answer to a request about the space, or nothing for a 404. */
  async http(path, body, { space = SPACE, token = this.admin } = {}) {
    const reply = await fetch(`${this.url}/v1/spaces/${space}/${path}`, {
      headers: token ? { authorization: `Bearer ${token}` } : {},
      ...(body && { method: "POST", body: show(body) }),
    });
    const answer = await reply.json();
    return reply.status === 404 ? undefined : answer;
  }

  quarantine(space, quarantined) {
    return fetch(`${this.url}/v1/admin/spaces/${space}/quarantine`, {
      method: "POST",
      headers: this.admin ? { authorization: `Bearer ${this.admin}` } : {},
      body: show({ quarantined }),
    });
  }

  get(version, collection, id) {
    return this.http(`records/${collection}/${encodeURIComponent(id)}?version=${version}`);
  }

  async list(version, collection) {
    return (await this.http(`records/${collection}?version=${version}`)).records;
  }

  async conflicts(version) {
    const all = [];
    for (let after = ""; after !== null;) {
      const page = await this.http(
        `conflicts?version=${version}${after && `&after=${encodeURIComponent(after)}`}`,
      );
      all.push(...page.conflicts);
      after = page.next;
    }
    return all;
  }

  /** Makes one edit over HTTP, and returns its verdict. */
  async post(version, ops, { writer = "office", space, token, ...more } = {}) {
    const seq = (this.seqs.get(writer) ?? 0) + 1;
    this.seqs.set(writer, seq);
    const answer = await this.http(
      "edits",
      {
        version,
        writer,
        edits: [{ seq, ops: [ops].flat(), ...more }],
      },
      { space, token },
    );
    return answer.verdicts[0];
  }

  /** Starts a device, and lets it sync. */
  async device(version, spaces = [SPACE], token = undefined) {
    const schema = await this.schema(version);
    const device = new Device(this, { url: this.url, schema, spaces, token, storage: memory() });
    await device.launch();
    this.devices.push(device);
    await device.sync();
    return device;
  }

  /** Brings every device online, and waits until each has everybody's edits. */
  async settle() {
    for (const device of [...this.devices, ...this.devices]) await device.sync();
  }

  /** Resolves once something holds. The test's own limit ends the wait. */
  async until(holds) {
    while (worlds.has(this) && !(await holds())) await setTimeout(10);
  }

  async stop() {
    if (!worlds.delete(this)) return;
    this.isStopped = true;
    await Promise.all(this.devices.map((device) => device.db.close()));
    this.node.kill();
    await this.ended;
    discardUnlessFailed(this.dir);
  }
}

class Device {
  online = true;
  sockets = new Set();

  constructor(world, options) {
    this.world = world;
    this.options = options;
  }

  /** Closes the app if it runs, and starts it on the same storage, perhaps as another version. */
  async launch(schema = this.options.schema) {
    this.options.schema = schema;
    await this.db?.close();
    this.db = await open({ ...this.options, WebSocket: this.socketClass() });
  }

  socketClass() {
    const connect = (url) => {
      if (!this.online) throw new Error("offline");
      const socket = new NodeSocket(url);
      this.sockets.add(socket.on("close", () => this.sockets.delete(socket)));
      return socket;
    };
    return function WebSocket(url) {
      return connect(url);
    };
  }

  /** The device's view of the space. */
  get s() {
    return this.db.space(SPACE);
  }

  transact(write) {
    return this.db.transact(SPACE, (s) => void write(s));
  }

  /** Makes an edit that is rejected for as long as there is no job called "missing". */
  doomed(write) {
    return this.transact((s) => [write(s), s.jobs.delete("missing")]);
  }

  /** Keeps the device's later edits pending even while it is online, behind one to a quarantined space. */
  async block() {
    await this.world.post(
      1,
      { op: "create", collection: "jobs", id: "b" },
      { space: BLOCKED, writer: randomUUID() },
    );
    await this.world.quarantine(BLOCKED, true);
    await this.db.space(BLOCKED).jobs.create({});
  }

  unblock() {
    return this.world.quarantine(BLOCKED, false);
  }

  /** Waits until a blocked device has read all of the space's log. */
  async catchUp() {
    const id = randomUUID();
    await this.world.post(1, { op: "create", collection: "jobs", id }, { writer: id });
    this.on();
    await this.world.until(() => this.s.jobs.get(id));
  }

  off() {
    this.online = false;
    for (const socket of this.sockets) socket.terminate();
    return this;
  }

  on() {
    if (this.online) return;
    this.online = true;
    this.db.reconnect();
  }

  async sync() {
    this.on();
    await this.db.synced();
  }
}
