// The users of a story, whichever client their apps have. Each is offline except while it syncs.
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { join } from "node:path";
import { fileURLToPath, pathToFileURL } from "node:url";
import { register } from "../../../js/node_modules/tsx/dist/esm/api/index.mjs";

const ROOT = fileURLToPath(new URL("../../..", import.meta.url));
const typeScript = register({ namespace: "twins" });
const { namedOp } = await typeScript.import("../../harness/devices/device.ts", import.meta.url);
const { DeviceHost } = await typeScript.import("../../harness/devices/host.ts", import.meta.url);

const load = (...path) => import(pathToFileURL(join(...path)));

/**
 * @typedef {object} App
 * @property {number} version
 * @property {string[]} spaces
 * @property {string[]} collections
 * @property {string} token
 */

export class SdkUser {
  /** @param {App} app */
  static async start(world, app) {
    const device = (await world.device(app.version, app.spaces, app.token)).off();
    world.devices.splice(world.devices.indexOf(device), 1);
    return Object.assign(new SdkUser(), { world, app, device });
  }

  get db() {
    return this.device.db;
  }

  read(space) {
    return Object.fromEntries(
      this.app.collections.map((name) => [name, this.db.space(space)[name].list()]),
    );
  }

  async save(space, { op, collection, values, shown, change }) {
    const rows = this.db.space(space)[collection];
    if (op === "update") await rows.update(shown.id, (draft) => void change(draft));
    else await (op === "create" ? rows.create(values) : rows.delete(shown.id));
  }

  sync() {
    return this.device.sync().then(() => this.device.off());
  }

  /** Stays connected, but hears nothing more. Returns a function that hangs up. */
  async deafen() {
    await this.device.sync();
    for (const socket of this.device.sockets) socket.pause();
    return () => this.device.off();
  }

  setToken(token) {
    return this.db.setToken(token);
  }

  rejected() {
    return this.db.rejected;
  }

  relaunch(options = {}) {
    Object.assign(this.device.options, { url: this.world.url }, options);
    return this.device.launch();
  }

  close() {
    return this.db.close();
  }
}

/** A user of this release's SDK who only increments the sum, as every write to one did in release 0.1. */
export class IncrementingUser extends SdkUser {
  /** @param {App} app */
  static async start(world, app) {
    return Object.assign(new IncrementingUser(), await SdkUser.start(world, app));
  }

  async save(space, op) {
    if (op.op !== "update" || op.collection !== "jobs") return super.save(space, op);
    let added = 0;
    const change = (draft) => {
      const { used } = draft;
      op.change(draft);
      [added, draft.used] = [draft.used - used, used];
    };
    await super.save(space, { ...op, change });
    if (added) await this.db.space(space).jobs.increment(op.shown.id, "used", added);
  }

  /** Returns the same user, who now types figures. */
  async upgraded() {
    await this.relaunch();
    return Object.assign(new SdkUser(), this);
  }
}

/** A user of the SDK of release 0.1, whose built checkout is `world.release`. */
export class OldUser extends SdkUser {
  /** @param {App} app */
  static async start(world, app) {
    const { release, dir, files, url } = world;
    const [out, file] = [join(dir, `old-${app.version}.mjs`), join(dir, `${randomUUID()}.db`)];
    const gen = ["gen", "--migrations", files, "--version", app.version, "--out", out];
    if (!fs.existsSync(out)) execFileSync(join(release, "bin/shapeshift"), gen, { stdio: "pipe" });
    const { schema } = await load(out);
    const { open } = await load(release, "js/client/dist/index.js");
    const { sqlite } = await load(release, "js/client/dist/storage/sqlite.js");
    const db = await open({
      url,
      schema,
      storage: sqlite(file),
      spaces: app.spaces,
      token: app.token,
      connect: false,
    });
    const user = Object.assign(new OldUser(), { world, app, file, device: { db } });
    await user.sync();
    return user;
  }

  async sync() {
    this.db.connect();
    await this.db.synced();
    this.db.disconnect();
  }

  /** Returns the same user with this release's SDK. */
  async upgraded() {
    await this.close();
    const user = await SdkUser.start(this.world, this.app);
    const { sqlite } = await load(ROOT, "js/client/dist/storage/sqlite.js");
    await user.relaunch({ storage: sqlite(this.file) });
    return user;
  }
}

/** Starts the process that holds a world's Go devices. */
export function startGoHost(world) {
  const binary = join(world.dir, "godevice");
  execFileSync("go", ["build", "-o", binary, "./lab/harness/godevice"], { cwd: ROOT });
  return new DeviceHost(binary, [], `${binary}.log`);
}

/** The Go client saves a list entry by entry, and has no way to read their positions. So its additions all come last. */
function opsOnEntries(job, wanted) {
  const on = (op, id, set) => ({
    op,
    collection: "jobs.items",
    id,
    set,
    ...(op === "create" && { parent: job.id }),
  });
  const changes = wanted.flatMap(({ id, name, note }) => {
    const shown = job.items.find((item) => item.id === id);
    if (!shown) return on("create", id, { name });
    return shown.note === note ? [] : on("update", id, { note });
  });
  const removed = job.items.filter(({ id }) => !wanted.some((item) => item.id === id));
  return [...changes, ...removed.map(({ id }) => on("delete", id))];
}

export class GoUser {
  name = randomUUID();

  /** @param {App} app */
  static async start(world, app) {
    const user = Object.assign(new GoUser(), { world, app });
    await user.relaunch();
    await user.sync();
    return user;
  }

  call(verb, more = {}) {
    return this.world.goHost.call({ do: verb, user: this.name, ...this.app, ...more });
  }

  async read(space) {
    return (await this.call("read", { spaces: [space] }))[space];
  }

  save(space, op) {
    const named = namedOp(op, "spread");
    const { items, ...set } = named.set ?? {};
    const ops =
      items && this.world.kind !== "array"
        ? [{ ...named, set }, ...opsOnEntries(op.shown, items)]
        : [named];
    return this.call("save", { space, ops });
  }

  sync() {
    return this.call("sync");
  }

  async deafen() {
    const [links, { hostname, port }] = [[], new URL(this.world.url)];
    const relay = net.createServer((device) => {
      const node = net.connect(port, hostname);
      for (const end of [device, node]) end.setNoDelay().on("error", () => {});
      links.push([device.pipe(node), node.pipe(device)]);
    });
    await once(relay.listen(0, "127.0.0.1").unref(), "listening");
    await this.relaunch(`http://127.0.0.1:${relay.address().port}`);
    await this.call("catch-up");
    for (const [node, device] of links) node.unpipe(device);
    return async () => {
      await this.relaunch();
      for (const end of links.flat()) end.destroy();
      relay.close();
    };
  }

  setToken(token) {
    this.app = { ...this.app, token };
    return this.relaunch();
  }

  rejected() {
    return this.call("rejected");
  }

  relaunch(url = this.world.url) {
    return this.call("open", { urls: [url], migrations: this.world.files });
  }

  close() {
    return this.call("close");
  }
}
