// What the scripts share. Run them from the root of a built checkout. Everything listens on loopback. Written by a model.
import { spawn } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import net from "node:net";
import os from "node:os";
import path from "node:path";
import { pathToFileURL } from "node:url";

export const NEW = process.cwd(),
  OLD = process.env.SHAPESHIFT_03,
  CONTROL = process.env.CONTROL === "1";
export const sleep = (ms) => new Promise((r) => setTimeout(r, ms));
export const dir = fs.mkdtempSync(`${os.tmpdir()}/shapeshift-operators-`);
const children = new Set(),
  began = Date.now();
process.on("exit", () => {
  for (const child of children) child.kill("SIGKILL");
  if (children.size) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 400);
  if (process.env.KEEP !== "1")
    fs.rmSync(dir, { recursive: true, force: true, maxRetries: 9, retryDelay: 100 });
});
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(2));
const broke = (e) => (
  console.error(e),
  console.log(`could not be played: ${e?.message}`),
  process.exit(2)
);
process.on("uncaughtException", broke).on("unhandledRejection", broke);
setTimeout(() => broke(new Error("out of time")), Number(process.env.LIMIT_S ?? 170) * 1000);

export const say = (...texts) =>
  console.log(
    `[${((Date.now() - began) / 1000).toFixed(1)}]`,
    texts
      .map((t) => (typeof t === "string" ? t : JSON.stringify(t)))
      .join(" ")
      .replaceAll(dir, ""),
  );
/** Prints the last line, and exits with 1 while the bug is there. */
export function finish(well, line) {
  fs.writeSync(1, `${well ? "ok" : "BUG"}: ${line.replace(/\s+/g, " ").replaceAll(dir, "")}\n`);
  process.exit(well ? 0 : 1);
}
export function must(what, ok) {
  if (!ok) throw new Error(what);
  return ok;
}
export async function until(ms, test, every = 50) {
  for (const end = Date.now() + ms; ; await sleep(every)) {
    const found = await test();
    if (found || Date.now() > end) return found;
  }
}
export function file(name, content) {
  fs.mkdirSync(path.dirname(`${dir}/${name}`), { recursive: true });
  fs.writeFileSync(`${dir}/${name}`, content);
  return `${dir}/${name}`;
}
export const filesUnder = (top) =>
  fs
    .readdirSync(top, { recursive: true })
    .map((name) => `${top}/${name}`)
    .filter((name) => fs.statSync(name, { throwIfNoEntry: false })?.isFile());
export function launchOf(release, ...args) {
  const child = spawn(`${release}/bin/shapeshift`, args.map(String), {
      stdio: ["ignore", "pipe", "pipe"],
      env: { ...process.env, TMPDIR: dir },
    }),
    run = { child, said: "", out: "" };
  child.stdout.on("data", (d) => (run.out += d));
  for (const stream of [child.stdout, child.stderr])
    stream.on("data", (d) => (run.said = (run.said + d).slice(-60000)));
  children.add(child);
  run.ended = new Promise((r) =>
    child.on(
      "close",
      (code) => (
        children.delete(child),
        r(Object.assign(run, { over: true, code, ok: code === 0, out: run.out.trim() }))
      ),
    ),
  );
  run.kill = (signal = "SIGKILL") => ((run.wasKilled = true), child.kill(signal), run.ended);
  return run;
}
export const launch = (...args) => launchOf(NEW, ...args);
export const cli = (...args) => launch(...args).ended;
export async function sure(running) {
  const run = await running;
  must(run.said, run.ok);
  return run;
}
const taken = new Set();
export async function freePort() {
  for (;;) {
    const port = crypto.randomInt(
      Number(process.env.PORT_FROM ?? 23000),
      Number(process.env.PORT_TO ?? 24000),
    );
    if (
      !taken.has(port) &&
      taken.add(port) &&
      (await new Promise((r) => {
        const s = net
          .createServer()
          .on("error", () => r(false))
          .listen(port, "127.0.0.1", () => s.close(() => r(true)));
      }))
    )
      return port;
  }
}

let key;
export const admin = { token: undefined };
export const token = async (subject, ...grants) =>
  (await sure(cli("token", "--key", key, "--subject", subject, ...grants))).out;
/** Makes every later cluster ask for tokens. */
export async function withAuth() {
  await sure(cli("token", "keygen", (key = `${dir}/key`)));
  admin.token = await token("ops", "--admin");
}
export async function call(url, body, bearer = admin.token, ms = 25000) {
  try {
    const reply = await fetch(url, {
      method: body === undefined ? "GET" : "POST",
      headers: bearer ? { authorization: `Bearer ${bearer}` } : {},
      body: Buffer.isBuffer(body) ? body : JSON.stringify(body),
      signal: AbortSignal.timeout(ms),
    });
    const bytes = Buffer.from(await reply.arrayBuffer()),
      text = bytes.toString();
    return {
      status: reply.status,
      headers: reply.headers,
      bytes,
      text,
      get json() {
        return JSON.parse(text);
      },
    };
  } catch (e) {
    return { status: 0, text: e.cause?.code ?? e.message };
  }
}
export const lines = (text) =>
  text
    .split("\n")
    .filter((l) => l.trim())
    .map((l) => JSON.parse(l));

/** Starts an empty cluster. `flags` may be a function of a node's index. */
export async function cluster(
  name,
  {
    size = 1,
    shards = 2,
    flags = [],
    ports = [],
    release = NEW,
    files = size > 1 ? `${dir}/${name}-files` : undefined,
  } = {},
) {
  const peers = [],
    nodes = [];
  while (size > 1 && peers.length < size) peers.push(`127.0.0.1:${await freePort()}`);
  if (files) fs.mkdirSync(files, { recursive: true });
  const c = { name, nodes, files, release };
  c.add = async (i = nodes.length) => {
    const port = ports[i] ?? (await freePort()),
      n = {
        i,
        port,
        release: c.release,
        files,
        url: `http://127.0.0.1:${port}`,
        data: `${dir}/${name}/node${i}`,
        peer: peers[i] ?? `127.0.0.1:${await freePort()}`,
        runs: [],
      };
    n.start = (release = n.release) => {
      n.run = launchOf(
        (n.release = release),
        "serve",
        "--data",
        n.data,
        "--listen",
        `127.0.0.1:${port}`,
        "--shards",
        shards,
        ...(key ? ["--auth-key", `${key}.pub`] : ["--no-auth"]),
        ...(size > 1 ? ["--seeds", peers.join(), "--peer-listen", n.peer] : []),
        ...(n.files ? ["--files", n.files] : []),
        ...(typeof flags === "function" ? flags(i) : flags),
      );
      return (n.runs.push(n.run), n);
    };
    n.ready = async (ms = 75_000) => {
      let last;
      if (
        !(await until(
          ms,
          async () => n.run.over || (last = await call(`${n.url}/readyz`)).status === 200,
        )) ||
        n.run.over
      )
        throw new Error(`a node did not start: ${last?.text} ${n.run.said.slice(-3000)}`);
    };
    return (nodes.push(n), n.start());
  };
  for (let i = 0; i < size; i++) await c.add();
  for (const n of nodes) await n.ready();
  Object.assign(c, {
    url: nodes[0].url,
    urls: nodes.map((n) => n.url).join(),
    ports: nodes.map((n) => n.port),
  });
  c.launch = (...args) =>
    launchOf(
      c.release,
      ...args,
      ...(args.includes("--url") ? [] : ["--url", c.urls]),
      ...(admin.token && !args.includes("--token") ? ["--token", admin.token] : []),
    );
  c.cli = (...args) => c.launch(...args).ended;
  c.publish = (version, steps, ...more) =>
    sure(
      c.cli(
        "migrate",
        "publish",
        file(`migrations/00${version}.yaml`, `version: ${version}\nsteps:\n${steps}`),
        ...more,
      ),
    );
  c.rules = (text) => sure(c.cli("rules", "publish", file("rules.yaml", text)));
  c.status = async () =>
    JSON.parse((await sure(c.cli("cluster", "status", "--json", "--shards"))).out);
  c.edit = async (space, ops, { version = 1, bearer, url = c.url } = {}) => {
    const body = { version, writer: crypto.randomUUID(), edits: [{ seq: 1, ops: [ops].flat() }] };
    let reply;
    await until(
      30_000,
      async () =>
        ![0, 429, 503].includes(
          (reply = await call(`${url}/v1/spaces/${space}/edits`, body, bearer)).status,
        ),
      300,
    );
    return must(reply.text, reply.status === 200) && reply.json.verdicts[0];
  };
  c.apply = async (...args) => {
    const verdict = await c.edit(...args);
    must(JSON.stringify(verdict), verdict.status === "applied");
  };
  c.create = (space, id, set, how) =>
    c.apply(space, { op: "create", collection: "jobs", id, set }, how);
  c.update = (space, id, set, how) =>
    c.apply(space, { op: "update", collection: "jobs", id, set }, how);
  c.get = (space, id, { version = 1, bearer, collection = "jobs", url = c.url } = {}) =>
    call(
      `${url}/v1/spaces/${space}/records/${collection}/${id}?version=${version}`,
      undefined,
      bearer,
    );
  c.export = async (version = 1) => lines((await sure(c.cli("export", "--version", version))).out);
  c.kill = () => Promise.all(nodes.map((n) => n.run.kill()));
  c.destroy = async () => {
    await c.kill();
    fs.rmSync(`${dir}/${name}`, { recursive: true });
  };
  return c;
}

/** Opens a device, which is offline except during its own `sync`, or once the script connects it. */
export async function device(
  url,
  { version = 1, release = NEW, store, migrations = `${dir}/migrations`, ...options } = {},
) {
  const sdk = (module) => import(pathToFileURL(`${release}/js/client/dist/${module}.js`)),
    out = `${dir}/schema-${crypto.randomUUID()}.mjs`;
  await sure(
    launchOf(release, "gen", "--migrations", migrations, "--version", version, "--out", out).ended,
  );
  const [{ schema }, { open }] = await Promise.all([import(pathToFileURL(out)), sdk("index")]);
  const storage =
    options.storage ??
    (store
      ? (await sdk("storage/sqlite")).sqlite(`${dir}/${store}`)
      : (await sdk("storage/memory")).memory());
  const db = await open({ url, schema, connect: false, ...options, storage });
  const synced = (ms = 20_000) => Promise.race([db.synced().then(() => true), sleep(ms)]);
  const sync = async (ms) => {
    db.connect();
    const done = await synced(ms);
    return (db.disconnect(), !!done);
  };
  return { db, storage, jobs: (space) => db.space(space).jobs, sync, synced };
}
