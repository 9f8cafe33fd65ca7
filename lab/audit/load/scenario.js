// One run: clients work without a break, while each change to the catalog races a fault.
import { readFileSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { now, parseLines, random, until } from "../harness/basics.js";
import { Cluster } from "../harness/cluster.js";
import { call, cli, inRepository, mint, mustRun } from "../harness/surface.js";
import { DOOM, liftMarks } from "../oracle/model.js";
import { VERSIONS, collectionsAt } from "../oracle/museum.js";
import { FAULTS } from "./faults.js";
import { Office } from "./office.js";
import { recorder } from "./recorder.js";
import { Tablet } from "./tablet.js";
import { testimony } from "./witness.js";

/** Longer than a message takes between two nodes. */
const IN_FLIGHT_MS = 200;
const SUPPORTED = VERSIONS.slice(1);
const CHANGES = [
  "publish 3",
  "publish 4",
  "publish 5",
  "amend 5",
  "rollback 5",
  "publish 6",
  "retire 1",
];
const museum = (version) => inRepository(`lab/audit/museum/${version}.yaml`);

export class Scenario {
  busy = true;
  over = false;
  tablets = [];
  #published = 0;
  #retired = false;

  constructor(dir, seed, plan) {
    Object.assign(this, { dir, seed, plan });
    this.cluster = new Cluster(dir, plan);
    this.record = recorder(dir, "operator");
    this.spaces = Array.from({ length: plan.spaces }, (_, i) => `gallery-${i}:floor`);
  }

  anyVersion(rng) {
    return 2 + rng.below(this.#published - 1);
  }

  async run() {
    try {
      await this.#prepare();
      const streams = this.spaces.map((space) => new Office(this, `stream-${space}`, space, 2));
      await Promise.all([this.#work(), ...streams.map((stream) => stream.follow())]);
      await this.#readLast();
      for (const name of this.cluster.crashes)
        this.record("trouble", { detail: `${name} crashed` });
      for (const name of this.cluster.faulted)
        this.record("trouble", { detail: `${name} met an internal error` });
    } finally {
      this.busy = false;
      await Promise.all([this.cluster.stop(), ...this.tablets.map((tablet) => tablet.kill())]);
    }
  }

  async #prepare() {
    const { dir, cluster, spaces, plan } = this;
    await mustRun(["token", "keygen", `${dir}/key`]);
    this.token = mint(readFileSync(`${dir}/key`), { sub: "office", scope: "shapeshift:admin" });
    // Apps are built with the mistake in them, and must take the amendment from the cluster.
    writeFileSync(`${dir}/5.yaml`, readFileSync(museum(5), "utf8").replaceAll("10.0", "100.0"));
    const sources = VERSIONS.flatMap((version) => ["--migrations", this.#firstFile(version)]);
    for (const version of VERSIONS) {
      await mustRun([
        "gen",
        ...sources,
        "--version",
        version,
        "--out",
        `${dir}/schema-${version}.mjs`,
      ]);
    }
    await cluster.start();
    this.env = { SHAPESHIFT_URL: cluster.urls.join(), SHAPESHIFT_TOKEN: this.token };
    const rules = [{ name: "doom", collection: "exhibits", valid: `!title.endsWith("${DOOM}")` }];
    writeFileSync(`${dir}/rules.yaml`, JSON.stringify({ version: 2, rules }));
    for (const name of ["publish 1", "publish 2", "rules 2"]) await this.#change(name);

    this.offices = spaces.map((space, i) => new Office(this, `office-${i}`, space, 1 + (i % 2)));
    await Promise.all(this.offices.map((office) => office.stock()));
    for (let i = 0; i < plan.devices; i++) {
      const followed = [spaces[i % spaces.length], spaces[(i + 1) % spaces.length]];
      this.tablets.push(new Tablet(this, `tablet-${i}`, 1 + (i % 2), followed));
    }
    await Promise.all(this.tablets.map((tablet) => tablet.drain()));
  }

  #firstFile(version) {
    return version === 5 ? `${this.dir}/5.yaml` : museum(version);
  }

  /** Runs the command until it succeeds, which the documents say is safe. */
  async #change(name) {
    const since = now();
    const [action, number] = name.split(" ");
    const version = Number(number);
    const subject =
      { publish: this.#firstFile(version), amend: museum(version) }[action] ?? version;
    // The museum's lenses are meant to fail on some real values.
    const flags = action === "publish" ? ["--allow-loss"] : [];
    const command =
      action === "rules"
        ? ["rules", "publish", `${this.dir}/rules.yaml`]
        : ["migrate", action, subject, ...flags];
    await until(`${name} succeeds`, async () => (await cli(command, this.env)).ok);
    this.record("catalog", { name, since });
    if (action === "publish") this.#published = version;
    if (action === "retire") this.#retired = true;
  }

  async #work() {
    const [hermit, ...others] = this.tablets;
    await Promise.all([hermit.start("open", { hermit: true }), ...others.map((t) => t.start())]);
    await Promise.all([
      this.#trouble().then(() => this.#bringBack(hermit)),
      this.#churn(others),
      ...this.offices.map((office) => office.work()),
    ]);
    await Promise.all(this.tablets.map((tablet) => tablet.kill()));
    for (const tablet of this.tablets) tablet.version = Math.max(2, tablet.version);
    await Promise.all(this.tablets.map((tablet) => tablet.drain()));
    this.over = true;
  }

  async #trouble() {
    const { cluster, plan } = this;
    const rng = random(`${this.seed}/faults`);
    const hold = () => sleep(plan.holdMs / 2 + rng.below(plan.holdMs));
    const ask = async ({ url }) => {
      await sleep(IN_FLIGHT_MS);
      const path = `v1/spaces/${this.spaces[0]}/records/exhibits?version=2`;
      return (await call(`${url}/${path}`, { token: this.token, timeout: IN_FLIGHT_MS })).status;
    };
    const faults = plan.faults.map((name) => [rng.below(1000), name]).sort((a, b) => a[0] - b[0]);
    // Damage may come to light at any later time, so no other disk is touched after it.
    const names = [...faults.map(([, name]) => name), ...plan.lastFaults];
    const share = (i) => Math.floor((i * CHANGES.length) / names.length);
    for (const [i, name] of names.entries()) {
      const node = rng.pick(cluster.nodes);
      const lead = rng.below(200);
      this.record("fault", { name, node: node.name });
      const fault = sleep(lead).then(() => FAULTS[name]({ cluster, node, rng, hold, ask }));
      const changes = async () => {
        for (const change of CHANGES.slice(share(i), share(i + 1))) await this.#change(change);
      };
      await Promise.all([fault, changes()]);
      await cluster.ready();
      await sleep(plan.calmMs);
    }
  }

  /** The hermit has been offline on version 1 throughout. It is refused twice, and then upgraded. */
  async #bringBack(hermit) {
    for (let launch = 0; launch < 2; launch++) {
      await hermit.kill();
      await hermit.start("shut out");
    }
    hermit.version = VERSIONS.at(-1);
    this.busy = false;
  }

  /** Kills apps, and starts them on any version, even one that is yet to be published. */
  async #churn(tablets) {
    const rng = random(`${this.seed}/devices`);
    while (this.busy) {
      await sleep(rng.below(this.plan.holdMs));
      const tablet = rng.pick(tablets);
      await tablet.kill();
      if (rng.chance(0.4)) tablet.copyOrRestore();
      const newest = Math.min(this.#published + 1, VERSIONS.at(-1));
      const oldest = this.#retired ? 2 : 1;
      tablet.version = rng.chance(0.4) ? newest : oldest + rng.below(newest - oldest + 1);
      await tablet.start();
    }
  }

  async #readLast() {
    const { spaces } = this;
    this.tablets.push(...SUPPORTED.map((v) => new Tablet(this, `new-tablet-${v}`, v, spaces)));
    await Promise.all(this.tablets.map((tablet) => tablet.drain(true)));
    for (const space of spaces) {
      for (const v of SUPPORTED) await new Office(this, "office-last", space, v).read(true);
      const { entries, conflicts, migrations } = await testimony(this, space);
      this.record("log", { space, entries, conflicts });
      this.record("migrations", { names: migrations });
      await this.#exportRetired(space, entries.at(-1).position);
    }
  }

  async #exportRetired(space, position) {
    const rows = parseLines(await mustRun(["export", space, "--version", 1], this.env));
    const recordsOf = (name) =>
      rows.filter((row) => row.collection === name).map((row) => row.record);
    const view = liftMarks(
      1,
      Object.fromEntries(collectionsAt(1).map((name) => [name, recordsOf(name)])),
    );
    recorder(this.dir, "export")("read", { space, version: 1, position, view });
  }
}
