// The harness's nodes as the promise check uses them: partitions that hold bytes, calls that outlast faults, and stories.
import crypto from "node:crypto";
import fs from "node:fs";
import { DeviceHost } from "../harness/devices/host.ts";
import { Node } from "../harness/node.ts";
import { findProduct } from "../harness/product.js";
import { BIN, now, request, sh, sleep, unsure, until, within } from "./lib.mjs";

export const startGoDevice = (log) => new DeviceHost(findProduct().goDevice, [], log);
// The Go device gives an edit's ops as text.
export const withOps = (edit) => ({ ...edit, ops: JSON.parse(edit.ops) });

// The first internal error in the log of each node that has been started, if the log is still there.
const everyNode = [];
export const internalErrors = () =>
  everyNode.flatMap(({ log, internalError }) =>
    internalError ? [`${log}: ${internalError.slice(0, 1500)}`] : [],
  );

export class Cluster {
  nodes = [];
  cuts = new Set(); // A cut "a>b" holds the bytes from a to b; "c" is any client.
  static async found(w, n, flags = []) {
    const c = Object.assign(new Cluster(), { w, flags, dir: fs.mkdtempSync(`${w.dir}/cluster-`) });
    for (let i = 0; i < n; i++) await c.add();
    if (n > 1) c.seeds = [...c.nodes];
    c.nodes.forEach((x) => c.start(x));
    if (!(await c.settled(60000))) throw new Error("the cluster did not form");
    return c;
  }
  // Adds a node, and does not start it.
  async add() {
    const i = this.nodes.length,
      x = await Node.create({
        data: `${this.dir}/n${i}`,
        proxiesClients: true,
        proxiesPeers: true,
        refusesWhenDown: true,
        onCrash: (code) => this.onDeath?.(x, code),
      }),
      isCut = (from, isAnswer) => this.cuts.has(isAnswer ? `${i}>${from}` : `${from}>${i}`);
    x.proxy.faults.holds = (_, isAnswer) => isCut("c", isAnswer);
    x.peerProxy.faults.holds = (greeting, isAnswer) =>
      isCut(this.nodes.find((o) => o !== x && greeting.includes(o.address))?.i, isAnswer);
    this.nodes.push(Object.assign(x, { i }));
    everyNode.push(x);
    return x;
  }
  cut(...keys) {
    keys.forEach((k) => this.cuts.add(k));
  }
  isolate(x, ways = "io") {
    for (const o of this.nodes)
      if (o !== x) {
        if (ways.includes("i")) this.cut(`${o.i}>${x.i}`);
        if (ways.includes("o")) this.cut(`${x.i}>${o.i}`);
      }
  }
  heal() {
    this.cuts.clear();
    for (const proxy of this.nodes.flatMap((x) => x.proxies)) proxy.release();
  }
  start(x) {
    x.launch({
      server: this.w.server ?? BIN,
      authKey: `${this.w.dir}/key.pub`,
      seeds: this.seeds,
      flags: [...this.flags, ...(this.w.flags ?? [])],
    });
    x.started = now();
  }
  stop(x, signal) {
    return x.stop(signal);
  }
  destroy() {
    return Promise.all(this.nodes.map((x) => this.stop(x)));
  }
  get up() {
    return this.nodes.filter((x) => x.isRunning);
  }
  get urls() {
    return this.nodes.map((x) => x.url);
  }
  settled = (ms) =>
    until(ms, async () => {
      for (const x of this.up) if (!(await x.isReady())) return false;
      const s = (this.status =
        this.up[0] &&
        (await request(`${this.up[0].direct}/v1/admin/cluster`, { token: this.w.admin, ms: 3000 }))
          .body);
      return (
        s?.settled &&
        this.up.every(
          (x) => !this.seeds || s.nodes.some((o) => o.address === x.address && o.live),
        ) &&
        [s.directory, ...s.placement].every(
          (p) => p.leader && p.replicas.every((r) => r.current && r.voter),
        )
      );
    });
  // Repeats a request until some node gives a definite answer. `doubt` says that an earlier try may have had an effect.
  async call(path, body, { token = this.w.admin, patience = 240000, ms = 4000, raw } = {}) {
    for (
      let i = crypto.randomInt(60), end = now() + patience, doubt = false;
      ;
      i++, await sleep(100)
    ) {
      const t0 = now(),
        r = await request(this.nodes[i % this.nodes.length].url + path, { token, body, ms, raw });
      if (!unsure(r) || now() > end) return Object.assign(r, { doubt: doubt || unsure(r), t0 });
      doubt ||= r.body.detail !== "ECONNREFUSED";
    }
  }
  async must(path, body, o) {
    const r = await this.call(path, body, { ms: 35000, ...o });
    if (r.status !== 200) throw new Error(`${path}: ${r.status} ${JSON.stringify(r.body)}`);
    return r.body;
  }
  publish(...vs) {
    return this.must("/v1/admin/catalog/publish", {
      files: vs.map((v) => ({ name: `${v}.yaml`, source: this.w.migrations[v] })),
    });
  }
  async all(space, path, key) {
    for (let out = [], next; ;) {
      const b = await this.must(
        `/v1/spaces/${space}/${path}${path.includes("?") ? "&" : "?"}limit=10000${next ? `&after=${encodeURIComponent(next)}` : ""}`,
      );
      out = out.concat(b[key]);
      if (!(next = b.next)) return out;
    }
  }
  cli(...a) {
    return sh(BIN, ...a, "--url", this.up.map((x) => x.direct).join(), "--token", this.w.admin);
  }
}

// Runs the stories that the command line names, or else all, and exits. Each is given a space of its own.
export async function tell(stories, { ms = 150000, after } = {}) {
  const wanted = process.argv.slice(2),
    broken = [];
  let ran = 0;
  for (const [name, story] of Object.entries(stories))
    if (!wanted.length || name.split(" ").some((d) => wanted.includes(d))) {
      try {
        ran++;
        if (!(await within(ms, story(`${name.split(" ")[0]}:x`))))
          throw new Error("it did not finish");
        console.log(`held    ${name}`);
      } catch (e) {
        broken.push(name);
        const own = (line) => !/^ +at /.test(line) || line.includes(process.argv[1]);
        console.log(`BROKEN  ${name}: ${e.stack.split("\n").filter(own).join("\n")}`);
      }
      await after?.();
    }
  for (const line of internalErrors()) {
    broken.push("D68");
    console.log(`BROKEN  D68: a node met an internal error: ${line}`);
  }
  console.log(broken.length ? `FAIL: ${broken.join("; ")}` : `PASS: ${ran} stories`);
  process.exit(broken.length ? 1 : 0);
}
