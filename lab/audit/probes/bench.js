// A `shapeshift dev` cluster of one test's own, and short ways to talk to it.
import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { discardUnlessFailed } from "../../harness/evidence.js";
import { freePorts } from "../../harness/ports.ts";
import { start } from "../../harness/process.ts";
import { until } from "../harness/basics.js";
import { open, sqlite } from "../harness/sdk.js";
import { binary, call, cli, inRepository, mustRun } from "../harness/surface.js";

export const MUSEUM = inRepository("lab/audit/museum");
export const SPACE = "north:crew-12";

export const create = (collection, id, set, parent) => ({
  op: "create",
  collection,
  id,
  set,
  parent,
});
export const update = (collection, id, set) => ({ op: "update", collection, id, set });

export class Bench {
  dir = mkdtempSync(`${tmpdir()}/shapeshift-probe-`);
  #processes = [];
  #devices = [];
  #writers = 0;
  #launches = 0;

  static async start(t, { migrations, nodes = 1, flags = [] } = {}) {
    const bench = new Bench();
    t.after(() => bench.#close());
    bench.migrations = migrations;
    bench.port = await freePorts(nodes);
    bench.urls = Array.from({ length: nodes }, (_, i) => `http://127.0.0.1:${bench.port + i}`);
    bench.url = bench.urls[0];
    const published = migrations ? ["--migrations", migrations] : [];
    bench.flags = ["--nodes", nodes, "--port", bench.port, ...published, ...flags];
    await bench.dev();
    return bench;
  }

  /** Starts the nodes that are not running, and does not wait for them. */
  launch(...flags) {
    const args = ["dev", "--dir", `${this.dir}/cluster`, ...flags, ...this.flags].map(String);
    this.process = start(binary, args, { stdio: ["ignore", "ignore", "inherit"] });
    this.#processes.push(this.process);
  }

  async dev() {
    this.launch();
    for (const url of this.urls) {
      await until(`${url} is ready`, async () => (await call(`${url}/readyz`)).status === 200);
    }
  }

  async stop() {
    for (const child of this.#processes.splice(0)) await child.end("SIGTERM");
  }

  async #close() {
    await Promise.all(this.#devices.map((db) => db.close()));
    await this.stop();
    discardUnlessFailed(this.dir);
  }

  file(name, text) {
    mkdirSync(`${this.dir}/files`, { recursive: true });
    writeFileSync(`${this.dir}/files/${name}`, text);
    return `${this.dir}/files/${name}`;
  }

  cli(...args) {
    return cli(args, { SHAPESHIFT_URL: this.url });
  }

  must(...args) {
    return mustRun(args, { SHAPESHIFT_URL: this.url });
  }

  publishRules(version, ...rules) {
    return this.must(
      "rules",
      "publish",
      this.file("rules.yaml", JSON.stringify({ version, rules })),
    );
  }

  get(path, options) {
    return call(`${this.url}/v1/spaces/${SPACE}/${path}`, options);
  }

  post(body, options) {
    return this.get("edits", { body, ...options });
  }

  /** Sends one edit as a new writer, and returns its verdict. */
  async attempt(version, ...ops) {
    const writer = `writer-${++this.#writers}`;
    const { status, body } = await this.post({ version, writer, edits: [{ seq: 1, ops }] });
    assert.equal(status, 200, JSON.stringify(body));
    return body.verdicts[0];
  }

  async write(version, ...ops) {
    assert.deepEqual(await this.attempt(version, ...ops), { seq: 1, status: "applied" });
  }

  async read(version, collection, id) {
    const path = `records/${collection}/${encodeURIComponent(id)}?version=${version}`;
    const { status, body } = await this.get(path);
    assert.equal(status, 200, `${path}: ${JSON.stringify(body)}`);
    return body;
  }

  /** Launches an app. Launches with one name share a storage. */
  async device(name, version, options) {
    const out = `${this.dir}/schema-${version}-${++this.#launches}.mjs`;
    await mustRun(["gen", "--migrations", this.migrations, "--version", version, "--out", out]);
    const { schema } = await import(out);
    const storage = sqlite(`${this.dir}/${name}.db`);
    const db = await open({ url: this.url, schema, storage, spaces: [SPACE], ...options });
    this.#devices.push(db);
    return db;
  }
}

/** Asserts that `record` has these fields, whatever others it has. */
export function assertShows(record, fields, message) {
  const shown = Object.fromEntries(Object.keys(fields).map((name) => [name, record?.[name]]));
  assert.deepEqual(shown, fields, message && `${message}: ${JSON.stringify(record)}`);
}

export function assertProblem({ status, headers, body }, wanted, code) {
  assert.equal(status, wanted, JSON.stringify(body));
  assert.match(headers.get("content-type"), /^application\/problem\+json/);
  assert.equal(body.status, wanted);
  assert.ok(body.type && body.title && body.detail);
  if (code) assert.equal(body.code, code);
}
