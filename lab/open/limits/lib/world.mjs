// Real nodes, SDK devices and the product's load generator, as separate processes on loopback. Run from the root of a built checkout.
// PORTS=21000-21999 narrows the ports. KEEP=DIR keeps the logs there. Written by a model.
import { spawn, spawnSync, execFileSync } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import http from "node:http";
import net from "node:net";
import os from "node:os";
import path from "node:path";
import { fileURLToPath, pathToFileURL } from "node:url";

export const BIN = path.resolve("bin/shapeshift"),
  CONTROL = process.env.CONTROL === "1";
export const sleep = (ms) => new Promise((r) => setTimeout(r, ms));
const began = Date.now();
export const say = (...words) =>
  console.log(`[${((Date.now() - began) / 1000).toFixed(1).padStart(5)} s]`, ...words);

/** Plays the script again in a mount namespace of its own, so that its small disks end with it. */
export function ownMounts() {
  if (process.env.LIMITS_OWN_MOUNTS) return;
  const flags = process.getuid() === 0 ? ["-m"] : ["-r", "-m"],
    env = { ...process.env, LIMITS_OWN_MOUNTS: "1" };
  if (spawnSync("unshare", [...flags, "true"]).status !== 0) {
    console.log("could not be played: it needs a mount namespace");
    process.exit(2);
  }
  process.exit(
    spawnSync("unshare", [...flags, process.execPath, ...process.argv.slice(1)], {
      stdio: "inherit",
      env,
    }).status ?? 2,
  );
}
export const dir = fs.mkdtempSync(`${os.tmpdir()}/limits-`);
const children = new Set(),
  mounts = [];
process.on("exit", () => {
  for (const child of children) child.kill("SIGKILL");
  if (children.size) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 500);
  if (process.env.KEEP) {
    fs.mkdirSync(process.env.KEEP, { recursive: true });
    for (const f of fs.readdirSync(dir))
      if (/\.(log|json|pprof|txt|jsonl)$/.test(f))
        fs.copyFileSync(`${dir}/${f}`, `${process.env.KEEP}/${f}`);
  }
  for (const m of mounts) spawnSync("umount", ["-l", m]);
  fs.rmSync(dir, { recursive: true, force: true, maxRetries: 20, retryDelay: 100 });
});
const broke = (e) => {
  console.error(e);
  fs.writeSync(1, `could not be played: ${e?.message}\n`);
  process.exit(2);
};
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(2));
process.on("uncaughtException", broke).on("unhandledRejection", broke);
export const limit = (s) => setTimeout(() => broke(new Error(`not finished in ${s} s`)), s * 1000);
export function finish(well, expected, came) {
  fs.writeSync(1, `${well ? "ok" : "BUG"}: expected ${expected}; came ${came}\n`);
  process.exit(well ? 0 : 1);
}
export function must(ok, what) {
  if (!ok) throw new Error(what);
  return ok;
}
export async function until(ms, test, every = 100) {
  for (const end = Date.now() + ms; ; await sleep(every)) {
    const found = await test();
    if (found || Date.now() > end) return found;
  }
}
export const within = (ms, promise) =>
  Promise.race([promise, new Promise((r) => setTimeout(r, ms, "timeout").unref())]);
export const range = (n) => Array.from({ length: n }, (_, i) => i);
export const quantile = (all, q) =>
  [...all].sort((a, b) => a - b)[Math.min(all.length - 1, Math.floor(all.length * q))];
export function file(name, content) {
  fs.mkdirSync(path.dirname(`${dir}/${name}`), { recursive: true });
  fs.writeFileSync(`${dir}/${name}`, content);
  return `${dir}/${name}`;
}
/** A disk of so many MiB, in memory. Call ownMounts first. */
export function smallDisk(name, megabytes) {
  const at = `${dir}/${name}`;
  fs.mkdirSync(at, { recursive: true });
  execFileSync("mount", ["-t", "tmpfs", "-o", `size=${megabytes}m`, "tmpfs", at]);
  return (mounts.push(at), at);
}
export const freeMiB = (at) => {
  const s = fs.statfsSync(at);
  return Math.round((s.bavail * s.bsize) / 2 ** 20);
};
/** The cores that this process may use. */
export const cores = /Cpus_allowed_list:\s*(.*)/
  .exec(fs.readFileSync("/proc/self/status", "utf8"))[1]
  .split(",")
  .flatMap((part) => {
    const [a, b = a] = part.split("-").map(Number);
    return range(b - a + 1).map((i) => a + i);
  });
export function launch(args, { program = BIN, log, ipc, on, env } = {}) {
  const out = log ? fs.openSync(`${dir}/${log}`, "a") : "pipe",
    line = [...(on?.length ? ["taskset", "-c", on.join()] : []), program, ...args.map(String)];
  const child = spawn(line[0], line.slice(1), {
      env: { ...process.env, ...env },
      stdio: ["ignore", out, out, ...(ipc ? ["ipc"] : [])],
    }),
    run = { child, said: "" };
  if (log) fs.closeSync(out);
  else for (const s of [child.stdout, child.stderr]) s.on("data", (d) => (run.said += d));
  children.add(child);
  run.log = () => (log ? fs.readFileSync(`${dir}/${log}`, "utf8") : run.said);
  run.ended = new Promise((r) =>
    child.on("close", (code, signal) => {
      children.delete(child);
      run.over = true;
      r((run.code = code ?? signal));
    }),
  );
  run.kill = (s = "SIGKILL") => ((run.killed = true), child.kill(s), run.ended);
  return run;
}
const [low, high] = (process.env.PORTS ?? "12000-29999").split("-").map(Number),
  given = new Set();
export async function freePort() {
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
const agent = new http.Agent({ keepAlive: true });
export const call = (url, { body, token, ms = 15000 } = {}) =>
  new Promise((done) => {
    const failed = (e) => done({ status: 0, text: e.code ?? e.message });
    http
      .request(
        url,
        {
          agent,
          method: body === undefined ? "GET" : "POST",
          signal: AbortSignal.timeout(ms),
          headers: token ? { authorization: `Bearer ${token}` } : {},
        },
        (res) => {
          const parts = [];
          res
            .on("data", (d) => parts.push(d))
            .on("error", failed)
            .on("end", () => {
              const bytes = Buffer.concat(parts);
              done({
                status: res.statusCode,
                bytes,
                headers: res.headers,
                get text() {
                  return bytes.toString();
                },
                get json() {
                  try {
                    return JSON.parse(bytes);
                  } catch {
                    return undefined;
                  }
                },
              });
            });
        },
      )
      .on("error", failed)
      .end(body === undefined ? undefined : typeof body === "string" ? body : JSON.stringify(body));
  });
/** The sum of a metric over its labels. */
export const metric = (text, name) =>
  [...`${text}`.matchAll(new RegExp(`^${name}(?:\\{.*\\})? (\\S+)$`, "gm"))].reduce(
    (s, m) => s + Number(m[1]),
    0,
  );
export const sdk = async (root = ".") =>
  Object.assign(
    {},
    ...(await Promise.all(
      ["index.js", "storage/memory.js", "node-socket.js"].map(
        (f) => import(pathToFileURL(path.resolve(root, "js/client/dist", f))),
      ),
    )),
  );

/** Starts a cluster. `on(i)` gives the cores of a node, `disk(i)` the folder of its data, and `flags` may be a function of i too. */
export async function cluster({
  size = 3,
  flags = [],
  program = process.env.SERVER ?? BIN,
  on = () => [],
  disk,
  env,
} = {}) {
  const home = crypto.randomUUID().slice(0, 4),
    key = file(`${home}/x`, "").replace(/x$/, "key"),
    c = { nodes: [], key };
  execFileSync(program, ["token", "keygen", key], { stdio: "pipe" });
  const secret = crypto.createPrivateKey(fs.readFileSync(key)),
    part = (v) => Buffer.from(JSON.stringify(v)).toString("base64url");
  c.token = (sub, claims = { spaces: { write: ["*"] } }) => {
    const now = Math.floor(Date.now() / 1000),
      text = `${part({ alg: "EdDSA", typ: "JWT" })}.${part({ sub, iat: now - 5, exp: now + 7200, ...claims })}`;
    return `${text}.${crypto.sign(null, Buffer.from(text), secret).toString("base64url")}`;
  };
  c.admin = c.token("operator", { scope: "shapeshift:admin" });
  for (let i = 0; i < size; i++) {
    const port = await freePort(),
      n = {
        i,
        url: `http://127.0.0.1:${port}`,
        peer: `127.0.0.1:${await freePort()}`,
        data: `${disk?.(i) ?? `${dir}/${home}`}/n${i}`,
      };
    n.start = (more = []) => {
      const peers =
        size > 1 ? ["--seeds", c.nodes.map((x) => x.peer).join(), "--peer-listen", n.peer] : [];
      const run = (n.run = launch(
        [
          "serve",
          "--found",
          "--data",
          n.data,
          "--listen",
          `127.0.0.1:${port}`,
          "--auth-key",
          `${key}.pub`,
          ...peers,
          ...(typeof flags === "function" ? flags(i) : flags),
          ...more,
        ],
        { program, log: `${home}-n${i}.log`, on: on(i), env },
      ));
      run.ended.then((code) => run.killed || c.onCrash?.(n, code));
    };
    n.log = () => n.run.log();
    n.ready = (ms = 90000) =>
      until(ms, async () => (await call(`${n.url}/readyz`, { ms: 2000 })).status === 200);
    n.ask = (where, body, more) => call(n.url + where, { body, token: c.admin, ...more });
    n.metrics = async (ms = 3000) => {
      const { text } = await n.ask("/metrics", undefined, { ms });
      return (name) =>
        metric(
          text,
          name.startsWith("process_") || name.startsWith("go_") ? name : `shapeshift_${name}`,
        );
    };
    n.MiB = () => {
      try {
        return (
          /VmRSS:\s*(\d+)/.exec(fs.readFileSync(`/proc/${n.run.child.pid}/status`, "utf8"))[1] >> 10
        );
      } catch {
        return 0;
      }
    };
    n.cpu = () => {
      try {
        const f = fs
          .readFileSync(`/proc/${n.run.child.pid}/stat`, "utf8")
          .split(") ")[1]
          .split(" ");
        return (+f[11] + +f[12]) / 100;
      } catch {
        return 0;
      }
    };
    c.nodes.push(n);
  }
  for (const n of c.nodes) n.start();
  for (const n of c.nodes) must(await n.ready(), `a node did not start: ${n.log().slice(-600)}`);
  c.urls = c.nodes.map((n) => n.url);
  c.ask = (...args) => (c.nodes.find((n) => !n.run.over && !n.isPaused) ?? c.nodes[0]).ask(...args);
  c.status = async () => (await c.ask("/v1/admin/cluster")).json;
  c.cli = async (...args) => {
    const r = launch([...args, "--url", c.nodes.find((n) => !n.run.over).url, "--token", c.admin], {
      program,
    });
    await r.ended;
    return { code: r.code, said: r.said.trim() };
  };
  c.publish = async (yaml, version = 1) => {
    const r = await c.cli(
      "migrate",
      "publish",
      file(`${home}/migrations/${String(version).padStart(3, "0")}.yaml`, yaml),
    );
    must(!r.code, r.said);
    c.schemaFile = `${dir}/${home}/v${version}.mjs`;
    execFileSync(
      program,
      [
        "gen",
        "--migrations",
        `${dir}/${home}/migrations`,
        "--version",
        `${version}`,
        "--out",
        c.schemaFile,
      ],
      { stdio: "pipe" },
    );
  };
  const seqs = {};
  /** Sends edits over HTTP, each a list of ops, and repeats the request until it is decided or `patience` is over. */
  c.post = async (
    space,
    edits,
    { writer = "office", token = c.admin, version = 1, patience = 60000, node } = {},
  ) => {
    const first = (seqs[writer + space] ?? 0) + 1,
      body = JSON.stringify({
        version,
        writer,
        edits: edits.map((ops, i) => ({ seq: first + i, ops })),
      });
    for (const end = Date.now() + patience; ; await sleep(200)) {
      const r = await (node ?? c).ask(`/v1/spaces/${space}/edits`, body, {
        token,
        ms: Math.max(end - Date.now(), 1000),
      });
      if (r.status === 200)
        return ((seqs[writer + space] = first + edits.length - 1), r.json.verdicts);
      must([0, 429, 503].includes(r.status), `a write failed: ${r.status} ${r.text}`);
      if (Date.now() > end) return ((c.lastRefusal = `${r.status} ${r.text}`), undefined);
    }
  };
  c.list = async (space, collection, version = 1) => {
    const all = [];
    for (let after = "", tries = 0; after !== null;) {
      const r = await c.ask(
          `/v1/spaces/${space}/records/${collection}?version=${version}&limit=10000${after && `&after=${encodeURIComponent(after)}`}`,
          undefined,
          { ms: 60000 },
        ),
        page = r.json;
      if (r.status !== 200) {
        must(++tries < 30, `a read failed: ${r.status} ${r.text}`);
        await sleep(1000);
        continue;
      }
      all.push(...page.records);
      after = page.next;
    }
    return all;
  };
  c.device = async (user, spaces, more = {}) => {
    const { open, memory, NodeSocket } = await sdk(process.env.SDK_ROOT);
    return open({
      url: c.urls,
      schema: (await import(pathToFileURL(c.schemaFile))).schema,
      spaces,
      token: c.token(user),
      storage: memory(),
      WebSocket: NodeSocket,
      ...more,
    });
  };
  c.fleet = (verb, scenario, { args = [], name = "fleet", on, env } = {}) =>
    launch(
      [
        "fleet",
        verb,
        file(`${name}.yaml`, scenario),
        "--url",
        c.urls.join(),
        "--auth-key",
        key,
        ...(verb === "run" ? ["--report", `${dir}/${name}.json`] : []),
        ...args,
      ],
      { program, log: `${name}.log`, on, env },
    );
  return c;
}
export const create = (collection, id, set, more) => ({
  op: "create",
  collection,
  id,
  set,
  ...more,
});
export const update = (collection, id, set, base) => ({
  op: "update",
  collection,
  id,
  set,
  ...(base && { base }),
});
/** Starts the process in bystanders.mjs. The schema needs `jobs` with a `title`. The result gives the times of the verdicts since it was last called. */
export async function bystanders(c, on) {
  const plan = file(
    "bystanders.json",
    JSON.stringify({
      urls: c.urls,
      schema: c.schemaFile,
      tokens: range(20).map((i) => c.token(`user${i}`, { spaces: { write: [`south-${i}:*`] } })),
    }),
  );
  const run = launch([fileURLToPath(new URL("bystanders.mjs", import.meta.url)), plan], {
    program: process.execPath,
    ipc: true,
    on,
  });
  const heard = () => new Promise((r) => run.child.once("message", r));
  must((await within(60000, heard())) !== "timeout", `the bystanders did not start: ${run.said}`);
  return async () => {
    run.child.send("report");
    const all = await heard(),
      p99 = quantile(all, 0.99);
    return {
      all,
      p99,
      text: `p50 ${quantile(all, 0.5)} ms, p90 ${quantile(all, 0.9)} ms, p99 ${p99} ms of ${all.length} edits`,
    };
  };
}
