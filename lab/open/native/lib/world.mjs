// What the scripts share: a node, its commands and its HTTP API. Run them from the root of a built checkout.
// Everything listens on loopback. PORTS=low-high narrows the ports that are used.
import { execFileSync, spawn } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import net from "node:net";
import os from "node:os";
import path from "node:path";

export const ROOT = process.cwd(),
  BIN = `${ROOT}/bin/shapeshift`,
  CONTROL = process.env.CONTROL === "1";
export const dir = fs.mkdtempSync(path.join(os.tmpdir(), "native-"));
export const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
export const show = (v) => JSON.stringify(v);
const running = new Set(),
  undo = [];
export const atExit = (f) => undo.push(f);
process.on("exit", () => {
  for (const child of running) child.kill("SIGKILL");
  if (running.size) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 400);
  for (const f of undo)
    try {
      f();
    } catch {}
  fs.rmSync(dir, { recursive: true, force: true, maxRetries: 5 });
});
function giveUp(problem) {
  console.error(problem);
  fs.writeSync(1, `could not be played: ${problem?.message ?? problem}\n`);
  process.exit(2);
}
process
  .on("uncaughtException", giveUp)
  .on("unhandledRejection", giveUp)
  .on("SIGINT", giveUp)
  .on("SIGTERM", giveUp);
export const deadline = (seconds) =>
  setTimeout(() => giveUp(new Error(`not finished in ${seconds} s`)), seconds * 1000);
export function need(holds, what) {
  if (!holds) throw new Error(what);
  return holds;
}
export function end(isRight, line) {
  fs.writeSync(1, `${isRight ? "ok" : "BUG"}: ${line.replaceAll(dir, "").replaceAll("\n", " ")}\n`);
  process.exit(isRight ? 0 : 1);
}
export async function until(ms, test) {
  for (const last = Date.now() + ms; ; await sleep(100)) {
    const found = await test();
    if (found || Date.now() > last) return found;
  }
}
export function put(name, content) {
  fs.mkdirSync(path.dirname(`${dir}/${name}`), { recursive: true });
  fs.writeFileSync(`${dir}/${name}`, content);
  return `${dir}/${name}`;
}
/** Starts a program. `out` and `err` grow with what it prints, unless `raw` is set. */
export function start(program, args, { raw, ...options } = {}) {
  const child = spawn(program, args.map(String), options),
    p = { child, out: "", err: "" };
  running.add(child);
  child.stdin.on("error", () => {});
  if (!raw) child.stdout.on("data", (d) => (p.out += d));
  child.stderr.on("data", (d) => (p.err = (p.err + d).slice(-100000)));
  p.ended = new Promise((done) =>
    child.on("close", (code) => {
      running.delete(child);
      p.isOver = true;
      p.code = code;
      done(p);
    }),
  );
  p.kill = (signal = "SIGKILL") => (child.kill(signal), p.ended);
  return p;
}
export async function run(program, args, options) {
  const p = await start(program, args, options).ended;
  need(
    p.code === 0,
    `${path.basename(program)} ${args.join(" ")} ended with ${p.code}: ${(p.out + p.err).slice(-3000)}`,
  );
  return p.out.trim();
}
const [low, high] = (process.env.PORTS ?? "20000-29999").split("-").map(Number);
export async function freePort() {
  for (;;) {
    const port = crypto.randomInt(low, high + 1),
      probe = net.createServer();
    if (
      await new Promise((done) =>
        probe
          .on("error", () => done(false))
          .listen(port, "127.0.0.1", () => probe.close(() => done(true))),
      )
    )
      return port;
  }
}
/** Writes each text as one version, and returns their folder. */
export function migrations(texts, name = crypto.randomUUID().slice(0, 8)) {
  return texts.map((text, i) =>
    path.dirname(put(`${name}/${String(i + 1).padStart(3, "0")}.yaml`, text)),
  )[0];
}

/** Starts one node, with the first `published` of some migrations. */
export async function node(texts, { auth = false, flags = [], published = texts.length } = {}) {
  const port = await freePort(),
    home = `${dir}/node-${port}`,
    n = {
      port,
      url: `http://127.0.0.1:${port}`,
      migrations: migrations(texts),
      version: published,
    };
  const first = migrations(texts.slice(0, published));
  fs.mkdirSync(home);
  n.token = (subject, ...rest) => run(BIN, ["token", "--subject", subject, ...rest], { cwd: home });
  if (auth) {
    await run(BIN, ["token", "keygen"], { cwd: home });
    n.admin = await n.token("ops", "--admin");
  }
  const trust = auth
    ? ["--auth-key", `${home}/${fs.readdirSync(home).find((name) => name.includes("pub"))}`]
    : ["--no-auth"];
  n.http = async (
    route,
    body,
    { token = n.admin, method = body === undefined ? "GET" : "POST" } = {},
  ) => {
    try {
      const reply = await fetch(n.url + route, {
        method,
        body: show(body),
        headers: token ? { authorization: `Bearer ${token}` } : {},
        signal: AbortSignal.timeout(30000),
      });
      const bytes = Buffer.from(await reply.arrayBuffer());
      return {
        status: reply.status,
        bytes,
        get text() {
          return bytes.toString();
        },
        get json() {
          return JSON.parse(bytes);
        },
      };
    } catch (problem) {
      return { status: 0, text: problem.message };
    }
  };
  n.start = async () => {
    n.process = start(BIN, [
      "serve",
      ...trust,
      "--data",
      `${home}/data`,
      "--listen",
      `127.0.0.1:${port}`,
      "--migrations",
      first,
      ...flags,
    ]);
    need(
      (await until(
        40000,
        async () => n.process.isOver || (await n.http("/readyz")).status === 200,
      )) && !n.process.isOver,
      `the node did not start: ${n.process.err.slice(-1500)}`,
    );
  };
  n.command = (...args) =>
    run(BIN, args, {
      cwd: home,
      env: { ...process.env, SHAPESHIFT_URL: n.url, SHAPESHIFT_TOKEN: n.admin ?? "" },
    });
  n.gen = async (out, version = n.version) => (
    fs.mkdirSync(path.dirname(`${dir}/${out}`), { recursive: true }),
    await run(BIN, [
      "gen",
      "--migrations",
      n.migrations,
      "--version",
      version,
      "--out",
      `${dir}/${out}`,
    ]),
    `${dir}/${out}`
  );
  /** The office makes one edit over HTTP. `write` insists that it is applied. */
  n.tryWrite = async (space, ops, version = n.version) => {
    const reply = await n.http(`/v1/spaces/${space}/edits`, {
      version,
      writer: crypto.randomUUID(),
      edits: [{ seq: 1, ops }],
    });
    return reply.status === 200
      ? reply.json.verdicts[0]
      : { status: "rejected", reason: `${reply.status} ${reply.text}` };
  };
  n.write = async (...args) => {
    const verdict = await n.tryWrite(...args);
    need(verdict.status !== "rejected", `the office's edit failed: ${show(verdict)}`);
    return verdict;
  };
  n.all = async (space, collection, version = n.version) => {
    const all = [];
    for (let after = ""; after != null;) {
      const reply = await n.http(
        `/v1/spaces/${space}/records/${collection}?version=${version}&limit=5000${after && `&after=${encodeURIComponent(after)}`}`,
      );
      need(reply.status === 200, `a read failed: ${reply.status} ${reply.text}`);
      const page = reply.json;
      all.push(...page.records);
      after = page.next;
    }
    return all;
  };
  n.get = async (space, collection, id, version) =>
    (await n.all(space, collection, version)).find((r) => r.id === id);
  n.conflicts = async (space, version = n.version) =>
    (await n.http(`/v1/spaces/${space}/conflicts?version=${version}`)).json.conflicts;
  n.file = (space, ref) => n.http(`/v1/spaces/${space}/files/${ref.split(":")[1]}`);
  await n.start();
  return n;
}
export const create = (collection, id, set) => ({ op: "create", collection, id, set });
export const update = (collection, id, set, base) => ({ op: "update", collection, id, set, base });

/** Mounts a small disk of its own, which needs the right to mount a tmpfs. */
export async function smallDisk(megabytes) {
  const disk = `${dir}/disk`;
  fs.mkdirSync(disk);
  await run("mount", ["-t", "tmpfs", "-o", `size=${megabytes}m`, "tmpfs", disk]);
  atExit(() => execFileSync("umount", ["-l", disk]));
  return {
    path: disk,
    free: () => {
      const s = fs.statfsSync(disk);
      return s.bavail * s.bsize;
    },
  };
}
