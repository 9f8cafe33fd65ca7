// What the scripts share: real nodes as separate processes, tokens, and devices of the SDK. Written by a model.
// Run from the root of a built checkout. Everything listens on loopback. PORTS=24000-24999 narrows the ports, and KEEP=1 keeps the folder.
import { spawn } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import net from "node:net";
import os from "node:os";
import path from "node:path";
import { pathToFileURL } from "node:url";

export const BIN = path.resolve("bin/shapeshift"),
  CONTROL = process.env.CONTROL === "1",
  S = "north:depot";
export const sleep = (ms) => new Promise((r) => setTimeout(r, ms)),
  show = (v) => JSON.stringify(v);
export const dir = fs.mkdtempSync(`${os.tmpdir()}/scopes-`);
const children = new Set();
process.on("exit", () => {
  for (const child of children) child.kill("SIGKILL");
  if (children.size) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 300);
  if (!process.env.KEEP)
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
export function finish(isWell, expected, came) {
  fs.writeSync(1, `${isWell ? "ok" : "BUG"}: expected ${expected}; came ${came}\n`);
  process.exit(isWell ? 0 : 1);
}
export function must(ok, what) {
  if (!ok) throw new Error(typeof what === "string" ? what : show(what));
  return ok;
}
export async function until(ms, test) {
  for (const end = Date.now() + ms; ; await sleep(50)) {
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
export function launch(program, args, options = {}) {
  const child = spawn(program, args.map(String), { stdio: ["pipe", "pipe", "pipe"], ...options }),
    run = { child, said: "" };
  for (const s of [child.stdout, child.stderr])
    s.on("data", (d) => (run.said = (run.said + d).slice(-200000)));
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
export const run = async (...args) => {
  const r = launch(BIN, args);
  await r.ended;
  return { ok: !r.code, said: r.said.trim() };
};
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

const pair = crypto.generateKeyPairSync("ed25519"),
  keyFile = file("key.pub", pair.publicKey.export({ type: "spki", format: "pem" }));
/** Signs a token, as the app's identity service would. By default it holds a part of the depot. */
export function token(sub, claims = {}) {
  const part = (o) => Buffer.from(show(o)).toString("base64url"),
    iat = Math.floor(Date.now() / 1000);
  const signed = `${part({ alg: "EdDSA", typ: "JWT" })}.${part({ sub, iat, exp: iat + 7200, spaces: { write_part: [S] }, ...claims })}`;
  return `${signed}.${crypto.sign(null, Buffer.from(signed), pair.privateKey).toString("base64url")}`;
}
export const whole = (sub, claims) => token(sub, { spaces: { write: ["*"] }, ...claims });
export const admin = token("operator", { spaces: {}, scope: "shapeshift:admin" });
export const sdk = (module) => import(pathToFileURL(path.resolve(`js/client/dist/${module}.js`)));
export const create = (collection, id, set) => ({ op: "create", collection, id, set }),
  update = (collection, id, set) => ({ op: "update", collection, id, set });
export const remove = (collection, id) => ({ op: "delete", collection, id });

/** A link to a port. While `budget` is a number, each new connection is cut once it has carried so many bytes to the device. */
export async function link(to) {
  const p = {
    port: await freePort(),
    budget: undefined,
    cuts: 0,
    down: 0,
    isOff: false,
    pairs: new Set(),
  };
  net
    .createServer((a) => {
      if (p.isOff) return a.destroy();
      const b = net.connect(to, "127.0.0.1"),
        end = () => (a.destroy(), b.destroy(), p.pairs.delete(end));
      let left = (typeof p.budget === "function" ? p.budget() : p.budget) ?? Infinity;
      p.pairs.add(end);
      a.setNoDelay(true)
        .on("data", (d) => b.write(d))
        .on("error", end)
        .on("close", end);
      b.setNoDelay(true)
        .on("error", end)
        .on("close", () => a.end())
        .on("data", (d) => {
          if (left <= 0) return;
          p.down += Math.min(d.length, left);
          a.write(d.subarray(0, left));
          if ((left -= d.length) <= 0) {
            p.cuts++;
            p.onCut?.();
            setTimeout(end, p.linger ?? 30);
          }
        });
    })
    .listen(p.port, "127.0.0.1");
  return Object.assign(p, {
    url: `http://127.0.0.1:${p.port}`,
    reset: () => [...p.pairs].forEach((end) => end()),
  });
}

/** Starts a cluster that checks tokens, and publishes some migrations, each given as the YAML of its steps. */
export async function cluster(migrations, { size = 1, flags = [], env } = {}) {
  const home = crypto.randomUUID().slice(0, 6),
    c = { nodes: [], versions: 0, folder: `${dir}/${home}/migrations` },
    seqs = {};
  for (let i = 0; i < size; i++)
    c.nodes.push({
      port: await freePort(),
      peer: `127.0.0.1:${await freePort()}`,
      data: `${dir}/${home}/n${i}`,
    });
  for (const n of c.nodes) {
    n.url = `http://127.0.0.1:${n.port}`;
    const peers =
      size > 1
        ? [
            "--seeds",
            c.nodes.map((x) => x.peer).join(),
            "--advertise",
            n.peer,
            "--peer-listen",
            n.peer,
          ]
        : [];
    n.start = (...more) => {
      const r = (n.run = launch(
        BIN,
        [
          "serve",
          "--data",
          n.data,
          "--listen",
          `127.0.0.1:${n.port}`,
          "--auth-key",
          keyFile,
          ...peers,
          ...flags,
          ...more,
        ],
        { env: { ...process.env, ...env } },
      ));
      r.ended.then(() => r.killed || c.onCrash?.(r.said));
    };
    n.ready = () =>
      until(40000, async () => (await fetch(`${n.url}/readyz`).catch(() => ({}))).status === 200);
    n.start();
  }
  for (const n of c.nodes) must(await n.ready(), `a node did not start: ${n.run.said.slice(-600)}`);
  const up = () => c.nodes.find((n) => !n.run.over && !n.isPaused) ?? c.nodes[0];
  c.call = async (route, who = admin, body, node = up()) => {
    try {
      const reply = await fetch(node.url + route, {
        method: body === undefined ? "GET" : "POST",
        headers: { authorization: `Bearer ${who}` },
        body: show(body),
        signal: AbortSignal.timeout(20000),
      });
      const text = await reply.text();
      let json;
      try {
        json = JSON.parse(text);
      } catch {}
      return { status: reply.status, text, json, headers: reply.headers };
    } catch (e) {
      return { status: 0, text: e.cause?.code ?? e.message };
    }
  };
  c.cli = (...args) => run(...args, "--url", up().url, "--token", admin);
  c.write = (yaml, version = ++c.versions) =>
    file(
      `${home}/migrations/${String(version).padStart(3, "0")}.yaml`,
      `version: ${version}\n${/^(steps|parent):/.test(yaml) ? "" : "steps:\n"}${yaml}\n`,
    );
  c.tryPublish = (yaml, ...more) => c.cli("migrate", "publish", c.write(yaml), ...more);
  c.publish = async (yaml, ...more) => {
    const r = await c.tryPublish(yaml, ...more);
    return (must(r.ok, r.said), r.said);
  };
  c.tryRules = (version, yaml) =>
    c.cli("rules", "publish", file(`${home}/rules.yaml`, `version: ${version}\n${yaml}\n`));
  c.rules = async (version, yaml) => {
    const r = await c.tryRules(version, yaml);
    return (must(r.ok, r.said), r.said);
  };
  /** The office writes over HTTP. It returns the verdict of one edit. */
  c.tryPost = async (version, ops, { space = S, who = "office", more } = {}) => {
    const body = {
      version,
      writer: who,
      edits: [
        {
          seq: (seqs[who + space] = (seqs[who + space] ?? 0) + 1),
          ...(ops && { ops: [ops].flat() }),
          ...more,
        },
      ],
    };
    for (let i = 0; ; i++, await sleep(300)) {
      const r = await c.call(`/v1/spaces/${space}/edits`, whole(who, { role: "supervisor" }), body);
      if (r.status === 200) return r.json.verdicts[0];
      must([0, 429, 503].includes(r.status) && i < 60, `a write failed: ${r.status} ${r.text}`);
    }
  };
  c.post = async (...args) => {
    const v = await c.tryPost(...args);
    return (must(v.status === "applied", v), v);
  };
  c.get = async (version, collection, id, who = admin, space = S) => {
    const r = await c.call(
      `/v1/spaces/${space}/records/${collection}/${encodeURIComponent(id)}?version=${version}`,
      who,
    );
    return r.status === 200 ? r.json : undefined;
  };
  const schemas = {};
  c.schemaFile = async (version) => {
    const out = `${dir}/${home}/v${version}.mjs`;
    if (!fs.existsSync(out)) {
      const r = await run("gen", "--migrations", c.folder, "--version", version, "--out", out);
      must(r.ok, r.said);
    }
    return out;
  };
  c.schema = (version) =>
    (schemas[version] ??= c
      .schemaFile(version)
      .then((out) => import(pathToFileURL(out)))
      .then((m) => m.schema));
  /** A device of the SDK on SQLite. It is offline except during `sync`, or after `db.connect()`. */
  c.device = async (who, version, { spaces = [S], synced = true, inMemory, ...more } = {}) => {
    const [{ open }, { sqlite }, { memory }, { NodeSocket }] = await Promise.all(
      ["index", "storage/sqlite", "storage/memory", "node-socket"].map(sdk),
    );
    const d = {
      file: `${dir}/${home}/${crypto.randomUUID().slice(0, 8)}.db`,
      version,
      token: who,
      get s() {
        return d.db.space(spaces[0]);
      },
    };
    d.launch = async (v = d.version, t = d.token) => {
      await d.db?.close();
      d.db = await open({
        url: c.nodes.map((n) => n.url),
        schema: await c.schema((d.version = v)),
        spaces,
        token: (d.token = t),
        storage: inMemory ? memory() : sqlite(d.file),
        connect: false,
        WebSocket: NodeSocket,
        ...more,
      });
    };
    d.trySync = async (ms = 30000) => {
      d.db.connect();
      const r = await within(ms, d.db.synced());
      d.db.disconnect();
      return r !== "timeout";
    };
    d.sync = async (ms) =>
      must(await d.trySync(ms), `a device did not sync: ${d.db.status} ${show(d.db.details)}`);
    d.signIn = async (t) => {
      await d.db.signOut();
      d.db.setToken((d.token = t));
      await sleep(50);
    };
    await d.launch();
    if (synced) await d.sync();
    return d;
  };
  for (const yaml of migrations) await c.publish(yaml);
  return c;
}
export const BY_ASSIGNEE =
  "scopes:\n  - {collection: jobs, match: [{record: assignee, token: auth.sub}]}\n";

/** A device of the Go client, in bin/lab-godevice. `ask` sends it one command. */
export async function goDevice(
  c,
  who,
  version,
  { spaces = [S], urls = c.nodes.map((n) => n.url) } = {},
) {
  const { child } = launch(path.resolve("bin/lab-godevice"), []),
    waiting = new Map(),
    d = { file: `${dir}/${crypto.randomUUID().slice(0, 8)}.go.db`, version, token: who };
  let text = "",
    last = 0;
  child.stdout.on("data", (more) => {
    const lines = (text += more).split("\n");
    text = lines.pop();
    for (const line of lines) {
      const r = JSON.parse(line);
      waiting.get(r.id)(r);
    }
  });
  d.tryAsk = (Do, more) =>
    new Promise(
      (r) => (
        waiting.set(++last, r),
        child.stdin.write(
          `${show({ ID: last, User: "d", Do, Spaces: spaces, Space: spaces[0], ...more })}\n`,
        )
      ),
    );
  d.ask = async (...args) => {
    const r = await d.tryAsk(...args);
    return (must(!r.error, `Go: ${r.error}`), r.answer);
  };
  d.launch = (v = d.version, t = d.token) =>
    d.ask("open", {
      File: d.file,
      Migrations: c.folder,
      Version: (d.version = v),
      URLs: urls,
      Token: (d.token = t),
      As: JSON.parse(Buffer.from(t.split(".")[1], "base64url")).sub,
    });
  d.sync = async (ms = 30000) =>
    must((await within(ms, d.ask("sync"))) !== "timeout", "a Go device did not sync");
  d.list = async (collection, space = spaces[0]) =>
    (await d.ask("read", { Collections: [collection] }))[space][collection];
  return (await d.launch(), await d.sync(), d);
}
