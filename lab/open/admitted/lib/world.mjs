// What the scripts share: real nodes that check tokens, and real devices of the TypeScript SDK on SQLite.
// Run the scripts from the root of a built checkout. Everything listens on loopback. PORTS=22000-22999 sets a range.
import { spawn } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import net from "node:net";
import os from "node:os";
import path from "node:path";
import { pathToFileURL } from "node:url";

export const BIN = `${process.cwd()}/bin/shapeshift`,
  A = "north:a",
  B = "south:b";
export const CONTROL = process.env.CONTROL === "1";
export const sleep = (ms) => new Promise((r) => setTimeout(r, ms));
export const show = (value) => JSON.stringify(value);
export const dir = fs.mkdtempSync(`${os.tmpdir()}/shapeshift-admitted-`);
fs.chmodSync(dir, 0o755);
const children = new Map();
process.on("exit", () => {
  for (const [child, signal] of children) child.kill(signal);
  if (children.size) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 400);
  fs.rmSync(dir, { recursive: true, force: true, maxRetries: 9, retryDelay: 100 });
});
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(2));
const broke = (e) => {
  try {
    console.error(e);
    fs.writeSync(1, `could not be played: ${e?.message}\n`);
  } finally {
    process.exit(2);
  }
};
process.on("uncaughtException", broke).on("unhandledRejection", broke);
setTimeout(() => broke(new Error("not finished in 170 s")), 170_000);

/** Prints the last line, and exits with 1 while the bug is there. */
export function finish(isWell, expected, came) {
  fs.writeSync(
    1,
    `${isWell ? "ok" : "BUG"}: expected ${expected}; came ${came.replace(/\s+/g, " ").replaceAll(dir, "")}\n`,
  );
  process.exit(isWell ? 0 : 1);
}
/** Throws unless a step that only sets the scene went as it should. */
export function must(ok, what) {
  if (!ok) throw new Error(typeof what === "string" ? what : show(what));
  return ok;
}
export const fine = (r) => (must(r.status === 200 || r.ok === true, r), r);
/** Runs a write of the SDK, and returns the code with which the SDK refused it, if it did. */
export async function refusal(write) {
  try {
    await write();
  } catch (e) {
    if (e?.name === "ShapeshiftError") return e.code;
    throw e;
  }
}
export async function until(ms, test) {
  for (const end = Date.now() + ms; ; await sleep(80)) {
    const found = await test();
    if (found || Date.now() > end) return found;
  }
}
export function file(name, content) {
  fs.mkdirSync(path.dirname(`${dir}/${name}`), { recursive: true });
  fs.writeFileSync(`${dir}/${name}`, content);
  return `${dir}/${name}`;
}
export function launch(args, { program = BIN, signal = "SIGKILL", ...options } = {}) {
  const child = spawn(program, args.map(String), { stdio: ["ignore", "pipe", "pipe"], ...options }),
    run = { child, said: "", out: "" };
  for (const stream of [child.stdout, child.stderr])
    stream.on("data", (d) => (run.said = (run.said + d).slice(-100000)));
  child.stdout.on("data", (d) => (run.out = (run.out + d).slice(-1000000)));
  children.set(child, signal);
  run.ended = new Promise((r) =>
    child.on("close", (code) => {
      children.delete(child);
      run.over = true;
      r((run.code = code));
    }),
  );
  run.kill = (s = signal) => (child.kill(s), run.ended);
  return run;
}
export async function command(args, program) {
  const run = launch(args, { program });
  await run.ended;
  return { ok: run.code === 0, out: run.out, said: run.said.trim() };
}
const given = new Set();
export async function freePort() {
  const [low, high] = (process.env.PORTS ?? "12000-29999").split("-").map(Number);
  for (;;) {
    const port = crypto.randomInt(low, high + 1);
    if (
      !given.has(port) &&
      (await new Promise((r) => {
        const s = net
          .createServer()
          .on("error", () => r(false))
          .listen(port, "127.0.0.1", () => s.close(() => r(true)));
      }))
    )
      return (given.add(port), port);
  }
}
/** A TCP proxy, which stands for a name in DNS: `point` gives it another target. With `room`, each connection breaks after bringing so many bytes. */
export async function proxy(to) {
  const port = await freePort(),
    open = new Set(),
    p = { url: `http://127.0.0.1:${port}`, to, room: Infinity, open };
  p.point = (target) => {
    p.to = target;
    for (const s of open) s.destroy();
  };
  await new Promise((done) =>
    net
      .createServer((near) => {
        const far = net.connect(p.to, "127.0.0.1");
        let room = p.room;
        open.add(near.setNoDelay());
        near.on("error", () => {}).on("close", () => (open.delete(near), far.destroy()));
        far
          .setNoDelay()
          .on("error", () => {})
          .on("close", () => near.end());
        near.pipe(far).on("data", (data) => {
          near.write(data.subarray(0, Math.min(room, data.length)));
          if ((room -= data.length) <= 0) far.destroy();
        });
      })
      .listen(port, "127.0.0.1", done),
  );
  return p;
}
const pair = crypto.generateKeyPairSync("ed25519");
export const keyFile = file("key.pub", pair.publicKey.export({ type: "spki", format: "pem" }));
/** Signs a token. `spaces` is a list of spaces that it may write to, or the whole claim. */
export function token(sub, spaces = [A], more = {}) {
  const part = (o) => Buffer.from(show(o)).toString("base64url"),
    iat = Math.floor(Date.now() / 1000);
  const signed = `${part({ alg: "EdDSA", typ: "JWT" })}.${part({ sub, iat, exp: iat + 3600, spaces: Array.isArray(spaces) ? { write: spaces } : spaces, ...more })}`;
  return `${signed}.${crypto.sign(null, Buffer.from(signed), pair.privateKey).toString("base64url")}`;
}
export const admin = token("office", [], { scope: "shapeshift:admin" });
export const scoped = (sub, spaces = [A]) => token(sub, { write_part: spaces });
export const sdk = (module) => import(pathToFileURL(`js/client/dist/${module}.js`));
export const create = (collection, id, set, more) => ({
  op: "create",
  collection,
  id,
  set,
  ...more,
});
export const update = (collection, id, set, more) => ({
  op: "update",
  collection,
  id,
  set,
  ...more,
});

/** Starts a node, and publishes one version for each list of steps. With `isIdle` it only prepares one. */
export async function start(versions, { shards = 2, flags = [], program = BIN, isIdle } = {}) {
  const name = crypto.randomUUID().slice(0, 8),
    port = await freePort(),
    url = `http://127.0.0.1:${port}`,
    folder = `${dir}/${name}/migrations`;
  const n = { url, port, folder, flags, devices: [] },
    schemas = {},
    seqs = {};
  let published = 0,
    lives = 0;
  const cli = (...args) => command(args, program);
  n.call = async (route, body, who = admin) => {
    try {
      const reply = await fetch(url + route, {
          method: body ? "POST" : "GET",
          headers: { authorization: `Bearer ${who}` },
          body: Buffer.isBuffer(body) ? body : show(body),
        }),
        text = await reply.text();
      return {
        status: reply.status,
        text,
        headers: reply.headers,
        json: reply.headers.get("content-type")?.match(/[/+]json/) ? JSON.parse(text) : undefined,
      };
    } catch (e) {
      return { status: 0, text: e.cause?.code ?? e.message };
    }
  };
  n.serve = async () => {
    n.run = launch(
      [
        "serve",
        "--data",
        n.data,
        "--listen",
        `127.0.0.1:${port}`,
        "--shards",
        shards,
        "--auth-key",
        keyFile,
        ...n.flags,
      ],
      { program },
    );
    must(
      (await until(50_000, async () => n.run.over || (await n.call("/readyz")).status === 200)) &&
        !n.run.over,
      `the node did not start: ${n.run.said}`,
    );
  };
  /** Founds a cluster on a new data directory. */
  n.found = async () => {
    n.data = `${dir}/${name}/data${++lives}`;
    fine(await cli("cluster", "found", "--data", n.data));
    await n.serve();
  };
  n.kill = () => n.run.kill();
  n.cli = (...args) => cli(...args, "--url", url, "--token", admin);
  n.backup = async () => {
    const to = `${dir}/${name}/backups/${crypto.randomUUID()}`;
    return (fine(await n.cli("backup", to)), to);
  };
  /** Replaces the cluster by a new one at the same URL, and restores a backup there as the guide says, with `--since`. */
  n.restore = async (backup) => {
    const old = n.data;
    await n.kill();
    await n.found();
    return n.cli("restore", backup, "--since", old);
  };
  n.migration = (version, steps) =>
    file(
      `${name}/migrations/00${version}.yaml`,
      `version: ${version}\nsteps:\n${[steps]
        .flat()
        .map((s) => `  - ${s}\n`)
        .join("")}`,
    );
  n.publish = async (steps) =>
    fine(await n.cli("migrate", "publish", n.migration(++published, steps)));
  n.amend = (version, steps) => n.cli("migrate", "amend", n.migration(version, steps));
  n.rules = (content) => n.cli("rules", "publish", file(`${name}/rules.yaml`, show(content)));
  /** Sends one edit over HTTP, and returns its verdict. */
  n.tryEdit = async (version, ops, space = A, { writer = "office", who, ...more } = {}) => {
    const seq = (seqs[writer + space] = (seqs[writer + space] ?? 0) + 1);
    return fine(
      await n.call(
        `/v1/spaces/${space}/edits`,
        { version, writer, edits: [{ seq, ops: [ops].flat(), ...more }] },
        who,
      ),
    ).json.verdicts[0];
  };
  n.edit = async (...args) => {
    const verdict = await n.tryEdit(...args);
    must(verdict.status === "applied", verdict);
  };
  n.get = (what, version, space = A, who) =>
    n.call(
      `/v1/spaces/${space}/${what}${what.includes("?") ? "&" : "?"}version=${version}`,
      undefined,
      who,
    );
  n.record = async (collection, id, version = 1, space = A) => {
    const r = await n.get(`records/${collection}/${encodeURIComponent(id)}`, version, space);
    return r.status === 404 ? undefined : fine(r).json;
  };
  n.records = async (collection, version = 1, space = A) =>
    fine(await n.get(`records/${collection}`, version, space)).json.records;
  n.conflicts = async (version = 1, space = A) =>
    fine(await n.get("conflicts", version, space)).json.conflicts;
  n.rejections = async (space = A) =>
    fine(await n.call(`/v1/spaces/${space}/rejections`)).json.rejections;
  n.move = async (record, version, from, to) =>
    fine(await n.call(`/v1/spaces/${from}/records/${record}/move?version=${version}`, { to }));
  n.schema = (version) => {
    const out = `${dir}/${name}/v${version}.mjs`;
    return (schemas[version] ??= cli(
      "gen",
      "--migrations",
      folder,
      "--out",
      out,
      "--version",
      version,
    )
      .then(fine)
      .then(() => import(pathToFileURL(out)))
      .then((m) => m.schema));
  };
  /** Opens a user's device, and lets it sync. It is offline except during `sync`, or after `db.connect()`. */
  n.device = async (user, version = 1, spaces = [A], options = {}) => {
    const [schema, { open }, { sqlite }] = await Promise.all([
      n.schema(version),
      sdk("index"),
      sdk("storage/sqlite"),
    ]);
    const store = `${dir}/${name}/${user}-${crypto.randomUUID()}.db`;
    const d = {
      token: token(user, spaces),
      get s() {
        return d.db.space(spaces[0]);
      },
      get told() {
        return d.db.conflicts.length + d.db.rejected.length;
      },
    };
    d.launch = async (more) => {
      await d.db?.close();
      d.db = await open({
        url,
        schema,
        storage: sqlite(store),
        token: d.token,
        spaces,
        connect: false,
        ...options,
        ...more,
      });
    };
    d.trySync = async (ms = 40_000) => (
      d.db.connect(),
      Promise.race([d.db.synced().then(() => true), sleep(ms)])
    );
    d.sync = async () => {
      must(
        await d.trySync(),
        `${user}'s device did not sync: ${d.db.status} ${show(d.db.details)}`,
      );
      d.db.disconnect();
    };
    await d.launch();
    await d.sync();
    return (n.devices.push(d), d);
  };
  /** Lets every device sync twice, in the order in which they were opened. */
  n.settle = async () => {
    for (const device of [...n.devices, ...n.devices]) await device.sync();
  };
  if (isIdle) return n;
  await n.found();
  for (const steps of versions) await n.publish(steps);
  return n;
}

/** Starts a cluster of one shard. Each node's public URL is a proxy, its `name`. */
export async function cluster(versions, count = 3) {
  const nodes = [],
    peers = [];
  for (let i = 0; i < count; i++) {
    nodes.push(await start([], { shards: 1, isIdle: true }));
    peers.push(`127.0.0.1:${await freePort()}`);
  }
  for (const [i, n] of nodes.entries()) {
    n.name = await proxy(n.port);
    n.peer = peers[i];
    n.flags = [
      "--seeds",
      peers.join(),
      "--advertise",
      peers[i],
      "--peer-listen",
      peers[i],
      "--peer-insecure",
      "--public-url",
      n.name.url,
      "--files",
      `${dir}/files-${nodes[0].port}`,
    ];
  }
  await Promise.all(nodes.map((n) => n.found()));
  for (const steps of versions) await nodes[0].publish(steps);
  return nodes;
}
/** Opens a device whose app names one node, and waits until the cluster has redirected it to another. */
export async function redirected(nodes, user) {
  for (const own of nodes) {
    const device = await nodes[0].device(user, 1, [A], { url: own.name.url, home: A });
    device.db.connect();
    const other = await until(16_000, () => nodes.find((n) => n !== own && n.name.open.size));
    if (other) return (await sleep(1500), await device.db.synced(), { device, own, other });
    await device.db.close();
  }
  throw new Error("no device was redirected");
}
