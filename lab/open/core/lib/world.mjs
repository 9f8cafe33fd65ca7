// Real nodes as separate processes, with proxies on every link. Run from the root of a built checkout.
// Everything listens on loopback. PORTS=21000-21999 narrows the ports, and KEEP=1 keeps the folder.
import { spawn, execFileSync } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import http from "node:http";
import net from "node:net";
import os from "node:os";
import path from "node:path";
import { pathToFileURL } from "node:url";

export const BIN = path.resolve("bin/shapeshift"),
  CONTROL = process.env.CONTROL === "1";
export const sleep = (ms) => new Promise((r) => setTimeout(r, ms)),
  show = (v) => JSON.stringify(v);
export const dir = fs.mkdtempSync(`${os.tmpdir()}/history-`);
export const options = { keep: !!process.env.KEEP };
const children = new Set();
process.on("exit", () => {
  for (const child of children) child.kill("SIGKILL");
  if (children.size) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 300);
  if (!options.keep)
    fs.rmSync(dir, { recursive: true, force: true, maxRetries: 9, retryDelay: 100 });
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
export async function until(ms, test) {
  for (const end = Date.now() + ms; ; await sleep(100)) {
    const found = await test();
    if (found || Date.now() > end) return found;
  }
}
export const within = (ms, promise) =>
  Promise.race([promise, new Promise((r) => setTimeout(r, ms, "timeout").unref())]);
export function file(name, content) {
  fs.mkdirSync(path.dirname(`${dir}/${name}`), { recursive: true });
  fs.writeFileSync(`${dir}/${name}`, content);
  return `${dir}/${name}`;
}
export function launch(args, { program = BIN, log, ipc } = {}) {
  const out = log ? fs.openSync(`${dir}/${log}`, "a") : "pipe";
  const child = spawn(program, args.map(String), {
      stdio: ["ignore", out, out, ...(ipc ? ["ipc"] : [])],
    }),
    run = { child, said: "" };
  if (log) fs.closeSync(out);
  else for (const s of [child.stdout, child.stderr]) s.on("data", (d) => (run.said += d));
  children.add(child);
  run.ended = new Promise((r) =>
    child.on("close", (code) => {
      children.delete(child);
      run.over = true;
      r((run.code = code));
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
              const text = Buffer.concat(parts).toString();
              let json;
              try {
                json = JSON.parse(text);
              } catch {}
              done({
                status: res.statusCode,
                text,
                json,
                headers: res.headers,
                get bytes() {
                  return Buffer.concat(parts);
                },
                get lines() {
                  return text
                    .split("\n")
                    .filter((l) => l.trim())
                    .map((l) => JSON.parse(l));
                },
              });
            });
        },
      )
      .on("error", failed)
      .end(body === undefined ? undefined : show(body));
  });
/** A TCP proxy. `stalled(pair, "up" | "down")` holds back the bytes of one direction, as a dead link does. Call `sweep` when its answer changes. */
export async function proxy(to, stalled = () => false, who = () => undefined) {
  const p = { port: await freePort(), pairs: new Set(), delay: 0, cuts: 0 };
  const server = net.createServer((a) => {
    const b = net.connect(to, "127.0.0.1"),
      pair = {
        flush: [],
        end() {
          a.destroy();
          b.destroy();
          p.pairs.delete(pair);
        },
      };
    p.pairs.add(pair);
    a.once("data", (hello) => (pair.who = who(hello)));
    if (p.life) {
      setTimeout(pair.end, p.life());
      p.cuts++;
    }
    for (const [from, into, way] of [
      [a, b, "up"],
      [b, a, "down"],
    ]) {
      const queue = [];
      const flush = () => {
        while (queue.length && !stalled(pair, way) && queue[0][0] <= Date.now()) {
          const d = queue.shift()[1];
          if (d) into.write(d);
          else {
            into.end();
            setTimeout(pair.end, 200);
          }
        }
      };
      const push = (d) => {
        queue.push([Date.now() + p.delay, d]);
        if (p.delay) setTimeout(flush, p.delay + 2);
        else flush();
      };
      pair.flush.push(flush);
      from
        .setNoDelay(true)
        .on("data", push)
        .on("error", () => {})
        .on("close", () => push(null));
    }
  });
  p.open = () => server.listening || server.listen(p.port, "127.0.0.1");
  p.shut = () => server.listening && server.close();
  p.sweep = () => {
    for (const pair of p.pairs) pair.flush.forEach((f) => f());
  };
  p.reset = () => {
    for (const pair of p.pairs) pair.end();
  };
  return (p.open(), p);
}
/** Which of this script's own nodes has dialled one of its proxies. A node's first message has its own address. */
const dialler = (nodes, hello) => nodes.findIndex((n) => hello.includes(n.peer));
/** Starts a cluster. `c.cut((from, to) => bool)` stalls the bytes between nodes, and `c.cut()` heals. Clients reach node n at `n.url`, through `n.front`. */
export async function cluster({ size = 3, flags = [], program = BIN } = {}) {
  const home = crypto.randomUUID().slice(0, 4),
    key = file(`${home}/x`, "").replace(/x$/, "key"),
    c = { nodes: [], dead: () => false, program, dials: { known: 0, unknown: 0 } };
  const run = (...args) =>
    execFileSync(program, args.map(String), { encoding: "utf8", stdio: "pipe" }).trim();
  run("token", "keygen", key);
  c.token = (subject, ...args) =>
    run("token", "--key", key, "--subject", subject, ...(args.length ? args : ["--write", "*"]));
  c.admin = c.token("operator", "--admin");
  c.make = async () => {
    const i = c.nodes.length,
      n = {
        i,
        port: await freePort(),
        inner: await freePort(),
        data: `${dir}/${home}/n${i}`,
        mute: {},
        program: c.program,
      };
    // With TMPFS=600m, under `unshare -m`, each node has a small disk of its own.
    if (process.env.TMPFS && size > 1) {
      const disk = (n.disk = `${dir}/${home}/disk${i}`);
      fs.mkdirSync(disk);
      execFileSync("mount", ["-t", "tmpfs", "-o", `size=${process.env.TMPFS}`, "tmpfs", disk]);
      n.data = `${disk}/n`;
      fs.writeFileSync(`${disk}/mounted`, "");
      process.prependListener("exit", () => execFileSync("umount", ["-l", disk]));
    }
    n.back = await proxy(
      n.inner,
      (pair, way) => (way === "up" ? c.dead(pair.who, i) : c.dead(i, pair.who)),
      (hello) => {
        const from = dialler(c.nodes, hello);
        return (c.dials[from < 0 ? "unknown" : "known"]++, from);
      },
    );
    n.front = await proxy(n.port, (_, way) => n.mute[way]);
    Object.assign(n, {
      url: `http://127.0.0.1:${n.front.port}`,
      direct: `http://127.0.0.1:${n.port}`,
      peer: `127.0.0.1:${n.back.port}`,
      log: () => fs.readFileSync(`${dir}/${home}-n${i}.log`, "utf8"),
    });
    n.start = () => {
      const peers =
        size > 1
          ? [
              "--seeds",
              c.nodes
                .slice(0, size)
                .map((x) => x.peer)
                .join(),
              "--advertise",
              n.peer,
              "--peer-listen",
              `127.0.0.1:${n.inner}`,
            ]
          : [];
      const run = (n.run = launch(
        [
          "serve",
          "--data",
          n.data,
          "--listen",
          `127.0.0.1:${n.port}`,
          "--public-url",
          n.url,
          "--auth-key",
          `${key}.pub`,
          ...peers,
          ...flags,
        ],
        { program: n.program, log: `${home}-n${i}.log` },
      ));
      n.back.open();
      run.child.on("exit", (code) => {
        n.back.shut();
        if (!run.killed) c.onCrash?.(n, code);
      });
    };
    n.ready = (ms = 60000) =>
      until(ms, async () => (await call(`${n.direct}/readyz`, { ms: 2000 })).status === 200);
    n.ask = (where, body, more) => call(n.direct + where, { body, token: c.admin, ...more });
    return (c.nodes.push(n), n);
  };
  for (let i = 0; i < size; i++) await c.make();
  for (const n of c.nodes) n.start();
  for (const n of c.nodes) must(await n.ready(), `a node did not start: ${n.log().slice(-600)}`);
  c.cut = (dead = () => false) => {
    c.dead = dead;
    for (const n of c.nodes) n.back.sweep();
  };
  c.ask = (...args) => c.nodes.find((n) => !n.run.over).ask(...args);
  c.cli = async (...args) => {
    const up = c.nodes.filter((n) => !n.run.over),
      r = launch(
        [
          ...args,
          "--url",
          (up[crypto.randomInt(up.length || 1)] ?? c.nodes[0]).direct,
          "--token",
          c.admin,
        ],
        { program: c.nodes[crypto.randomInt(c.nodes.length)].program },
      );
    await r.ended;
    return { code: r.code, said: r.said.trim() };
  };
  c.write = (version, yaml) =>
    file(
      `${home}/migrations/${String(version).padStart(3, "0")}.yaml`,
      Array.isArray(yaml)
        ? `version: ${version}\nsteps:\n${yaml.map((s) => `  - ${s}\n`).join("")}`
        : yaml,
    );
  c.publish = async (version, yaml) => {
    const r = await c.cli("migrate", "publish", c.write(version, yaml));
    must(!r.code, r.said);
  };
  c.migrations = `${dir}/${home}/migrations`;
  c.gen = (version, by = BIN) => {
    const out = `${dir}/${home}/v${version}${by === BIN ? "" : "-old"}.mjs`;
    if (!fs.existsSync(out))
      execFileSync(
        by,
        ["gen", "--migrations", c.migrations, "--version", `${version}`, "--out", out],
        { stdio: "pipe" },
      );
    return out;
  };
  const seqs = {};
  c.post = async (space, version, ops, { writer = "office", token = c.admin, ...more } = {}) => {
    const body = {
      version,
      writer,
      edits: [
        {
          seq: (seqs[writer + space] = (seqs[writer + space] ?? 0) + 1),
          ...(ops && { ops: [ops].flat() }),
          ...more,
        },
      ],
    };
    for (let i = 0; ; i++, await sleep(300)) {
      const r = await c.ask(`/v1/spaces/${space}/edits`, body, { token });
      if (r.status === 200) return r.json.verdicts[0];
      must([0, 429, 503].includes(r.status) && i < 5, `a write failed: ${r.status} ${r.text}`);
    }
  };
  c.get = async (space, version, collection, id) =>
    (await c.ask(`/v1/spaces/${space}/records/${collection}/${id}?version=${version}`)).json;
  c.move = async (space, version, collection, id, to, more) => {
    const r = await c.ask(
      `/v1/spaces/${space}/records/${collection}/${id}/move?version=${version}`,
      { to, ...more },
    );
    must(r.status === 200, `a move failed: ${r.text}`);
  };
  /** A device of the TypeScript SDK on SQLite. It is offline except in `sync`, or after `db.connect()`. */
  c.device = async (user, version, spaces, more = {}) => {
    const sdk = (f) => import(pathToFileURL(path.resolve("js/client/dist", f))),
      token = c.token(user),
      d = { file: `${dir}/${home}/${user}-${crypto.randomUUID().slice(0, 4)}.db` };
    const [{ open }, { sqlite }, { NodeSocket }] = await Promise.all([
      sdk("index.js"),
      sdk("storage/sqlite.js"),
      sdk("node-socket.js"),
    ]);
    d.launch = async (v = version, follow = spaces) => {
      await d.db?.close();
      d.db = await open({
        url: c.nodes.map((n) => n.url),
        schema: (await import(pathToFileURL(c.gen((version = v))))).schema,
        spaces: (spaces = follow),
        token,
        storage: sqlite(d.file),
        connect: false,
        WebSocket: NodeSocket,
        ...more,
      });
    };
    d.sync = async (ms = 30000) => {
      d.db.connect();
      const r = await within(ms, d.db.synced());
      d.db.disconnect();
      return r !== "timeout";
    };
    await d.launch();
    return (must(await d.sync(), "a new device did not sync"), d);
  };
  return c;
}
export const create = (collection, id, set, more) => ({
    op: "create",
    collection,
    id,
    set,
    ...more,
  }),
  update = (collection, id, set, base) => ({
    op: "update",
    collection,
    id,
    set,
    ...(base && { base }),
  });
/** By its hash, each of these groups is on the shard of its index in a cluster of eight. */
export const GROUPS = ["east", "hills", "depot", "north", "west", "yard", "g4", "south"];
/** Waits until every replica votes and is current. Returns the nodes of the directory, and those of each shard. */
export async function placement(c) {
  const nodesOf = (g) => g.replicas.map((r) => c.nodes.find((n) => n.peer === r.address));
  return must(
    await until(60000, async () => {
      const x = await c.cli("cluster", "status", "--shards", "--json"),
        s = !x.code && JSON.parse(x.said);
      return (
        s &&
        [s.directory, ...s.placement].every(
          (g) =>
            g.leader && g.replicas.length === 3 && g.replicas.every((r) => r.voter && r.current),
        ) && { directory: nodesOf(s.directory), shards: s.placement.map(nodesOf) }
      );
    }),
    "the cluster did not settle",
  );
}
