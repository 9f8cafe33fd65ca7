// One run: load, faults and migrations on a real cluster, and then the check of what was recorded.

import { once } from "node:events";
import fs from "node:fs";
import { parseArgs } from "node:util";
import { start } from "../../harness/process.ts";
import { Proxy } from "../../harness/proxy.ts";
import { report } from "./lib/check.js";
import { Cluster, MIGRATIONS } from "./lib/cluster.js";
import { deviceFaults, nodeFaults } from "./lib/faults.js";
import { holds } from "./lib/search.js";
import { Office } from "./lib/sink.js";
import { dice, HERE, now, range, recorder, sha256, sleep, within } from "./lib/util.js";
import * as workload from "./lib/workload.js";

const { DEVICES, FIRST_VALUES, firstSpace, plain, SECRET, SPACES, stampIn, TICKETS, WRITERS } =
  workload;

const { values: options } = parseArgs({
  options: {
    seed: { type: "string", default: "1" },
    nodes: { type: "string", default: "3" },
    seconds: { type: "string", default: "120" },
    grow: { type: "boolean" }, // begin as a single node
    trim: { type: "boolean" }, // keep so little log that devices need downloads
    steer: { type: "boolean" },
    erase: { type: "boolean" }, // also create, move and erase tickets that devices write to
    sink: { type: "boolean" }, // keep PostgreSQL tables at two versions
    calm: { type: "boolean" }, // no faults
    keep: { type: "boolean" }, // keep the directory of a run that passes
    check: { type: "string" }, // only check the recording in this directory
  },
});
if (options.check) process.exit(report(options.check) ? 0 : 1);

const { seed } = options;
const duration = options.seconds * 1000;
const flags = ["--shards", "3", "--dead-after", "4s"];
if (options.trim) flags.push("--log-bytes", "65536");
if (options.steer) flags.push("--steer");
const cluster = await Cluster.create({ size: Number(options.nodes), alone: options.grow, flags });
const { admin, dir } = cluster;
console.log(`${process.argv.slice(2).join(" ")} in ${dir}`);
fs.mkdirSync(`${dir}/events`);
const record = recorder(`${dir}/events/run.ndjson`);
record("options", options);
const office = options.sink && (await Office.create(cluster));
const SINKS = [2, 4];

/** The processes that make the load. */
const fleet = {
  told: { newest: 2, erase: options.erase },
  workers: new Set(),
  devices: range(DEVICES).map((w) => ({ w, version: w < 4 ? 1 : 2, launch: 0 })),

  spawn(script, settings) {
    const all = { dir, seed, urls: cluster.urls, ...this.told, ...settings };
    const child = start(process.execPath, [`${HERE}lib/${script}.js`, JSON.stringify(all)], {
      channel: "ipc",
      holdsDevices: script === "device",
    });
    child.drained = Promise.race([once(child, "message"), child.done]);
    this.workers.add(child);
    child.on("exit", (code) => {
      this.workers.delete(child);
      if (code) record("error", { error: `${script} ${settings?.w} exited with ${code}` });
    });
    return child;
  },

  tell(message) {
    Object.assign(this.told, message);
    this.workers.forEach((child) => child.send(message));
  },

  async relaunch(device, meanwhile) {
    device.child?.kill("SIGKILL");
    await device.child?.done;
    meanwhile?.();
    const { w, version, urls = cluster.urls, spaces } = device;
    fs.mkdirSync(`${dir}/device-${w}`, { recursive: true });
    const settings = { w, version, urls, spaces, launch: ++device.launch, pauseMs: 60 };
    device.child = this.spawn("device", settings);
  },
};

async function prepare() {
  await Promise.all(range(5).map((i) => cluster.generate(i + 1)));
  await cluster.must("migrate", "publish", `${MIGRATIONS}/001.yaml`, `${MIGRATIONS}/002.yaml`);
  await cluster.must("rules", "publish", `${HERE}rules.yaml`);
  for (const id of TICKETS) {
    const create = { op: "create", collection: "tickets", id, set: FIRST_VALUES };
    await admin.edit(firstSpace(id), 1, create);
  }
  // P13: every connection of these devices is cut after a few tens of kilobytes.
  const random = dice(`${seed}/links`);
  const allowance = () => 20_000 + random.below(60_000);
  const links = await Promise.all(
    cluster.nodes.map(({ port }) => Proxy.start(port, { allowance })),
  );
  for (const w of [3, 7]) fleet.devices[w].urls = links.map((l) => `http://127.0.0.1:${l.port}`);
}

async function ship(began) {
  const amended = `${dir}/004.yaml`;
  const wrong = fs.readFileSync(`${MIGRATIONS}/004.yaml`, "utf8");
  fs.writeFileSync(amended, wrong.replaceAll("100 }", "10 }"));
  const steps = [
    [0.1, ["publish", `${MIGRATIONS}/003.yaml`], { newest: 3 }],
    [0.2, ["publish", `${MIGRATIONS}/004.yaml`], { newest: 4, mergeParts: true }],
    [0.4, ["publish", `${MIGRATIONS}/005.yaml`], { newest: 5 }],
    [0.55, ["amend", amended]],
    [0.7, ["rollback", "5"]],
    [0.8, ["retire", "1"]],
  ];
  for (const [share, command, news = {}] of steps) {
    await sleep(Math.max(0, began + share * duration - now()));
    const asked = now();
    await cluster.must("migrate", ...command);
    record("shipped", { command: command[0], began: asked });
    fleet.tell(news);
  }
}

async function grow() {
  await sleep(duration / 8);
  const began = now();
  await cluster.nodes[0].stop();
  cluster.alone = false;
  cluster.nodes.forEach((node) => cluster.start(node));
  await cluster.settled();
  record("fault", { name: "grow", began });
}

/** Deals the faults like cards, so that each comes once before any comes twice. */
async function inflict(faults, random, until, between) {
  for (let deck = []; now() < until && !options.calm; await between()) {
    if (deck.length === 0) deck = Object.keys(faults);
    const [name] = deck.splice(random.below(deck.length), 1);
    const began = now();
    await faults[name]();
    record("fault", { name, began });
  }
}

async function breakNodes(until) {
  if (options.grow) await grow();
  const random = dice(`${seed}/nodes`);
  await inflict(nodeFaults(cluster, random), random, until, async () => {
    await cluster.ready();
    await sleep(random.below(3000));
  });
}

function breakDevices(until) {
  const random = dice(`${seed}/devices`);
  const faults = deviceFaults(fleet, cluster, random, { restores: !options.trim, record });
  return inflict(faults, random, until, () => sleep(1500));
}

async function breakSinks(until) {
  if (!office) return;
  const random = dice(`${seed}/sinks`);
  async function restart(version) {
    if (version > fleet.told.newest) return;
    const code = await office.restartSink(version);
    if (code) record("error", { error: `the sink at v${version} stopped with ${code}` });
  }
  await restart(2);
  const faults = {
    "kill-sinks": () => Promise.all(SINKS.map(restart)),
    async "crash-postgres"() {
      await office.stopDatabase();
      office.startDatabase();
    },
  };
  await inflict(faults, random, until, () => sleep(random.below(10_000)));
}

async function recordSink(version) {
  await office.caughtUp(version);
  const steps = version < 3 ? [] : office.query(`SELECT * FROM v${version}.steps`);
  const views = office.tickets(version).map(({ space, id, ...row }) => {
    const own = row.steps ?? steps.filter((step) => step.ticket_id === id && step.space === space);
    return { space, id, view: plain(version, row, own) };
  });
  const count = (space) => `SELECT count(*) FROM v${version}.pings WHERE space = '${space}'`;
  const pings = SPACES.map((space) => office.query(count(space))[0].count);
  record("sink", { version, spaces: SPACES, views, pings });
}

async function drain() {
  await cluster.settled();
  for (const device of fleet.devices.filter(({ version }) => version === 1)) {
    device.version = 3;
    await fleet.relaunch(device);
  }
  fleet.tell({ stop: true });
  const drained = [...fleet.workers].map((child) => child.drained);
  await within(180_000, "the devices' edits and files", Promise.all(drained));
  for (const space of SPACES) {
    const path = `/v1/spaces/${space}/records/tickets?version=2&deleted=true`;
    for (const { id } of await admin.all(path, "records")) {
      await admin.edit(space, 2, { op: "restore", collection: "tickets", id });
    }
  }
  fleet.tell({ finish: true });
  await fleet.relaunch({ w: WRITERS, version: 4, launch: 0, spaces: SPACES });
  const gone = [...fleet.workers].map((child) => child.done);
  await within(180_000, "the devices' last sync", Promise.all(gone));
}

/** A move copies its files within about half a minute, so this waits for up to a minute in all. */
async function recordFiles(space, holder, deadline) {
  for (const ref of new Set(JSON.stringify(holder).match(/sha256:[0-9a-f]{64}/g))) {
    const get = () => admin.call(`/v1/spaces/${space}/files/${ref.slice(7)}`);
    let answer = await get();
    for (; answer.status === 404 && now() < deadline; answer = await get()) await sleep(1000);
    record("file", { space, ref, status: answer.status, hash: sha256(answer.bytes) });
  }
}

async function recordServer(space, deadline) {
  const all = (path, key) => admin.all(`/v1/spaces/${space}/${path}`, key);
  const records = (name, v) => all(`records/${name}?version=${v}&retired=true`, "records");
  for (const version of [1, 2, 3, 4, 5]) {
    const steps = version < 3 ? [] : await records("steps", version);
    const tickets = await records("tickets", version);
    for (const ticket of tickets) {
      const own = ticket.steps ?? steps.filter((step) => step.ticket_id === ticket.id);
      record("state", { space, version, id: ticket.id, view: plain(version, ticket, own) });
    }
    if (version === 2) await recordFiles(space, tickets, deadline);
  }
  const rejections = await all("rejections", "rejections");
  await recordFiles(space, rejections, deadline);
  const log = await all("log?bases=true", "edits");
  const conflicts = await all("conflicts?version=2", "conflicts");
  const lists = { log, conflicts, rejections };
  record("space", {
    space,
    holdsSecret: Object.keys(lists).filter((name) => JSON.stringify(lists[name]).includes(SECRET)),
    pings: (await records("pings", 2)).length,
    conflicts,
    rejections: rejections.map(({ ops, ...rest }) => ({ ...rest, stamp: stampIn(ops) })),
    log: log.flatMap(({ ops, position, version, subject, time }) =>
      stampIn(ops) ? [{ stamp: stampIn(ops), position, version, subject, time }] : [],
    ),
  });
}

try {
  await prepare();
  const began = now();
  fleet.spawn("callers");
  await Promise.all(fleet.devices.map((device) => fleet.relaunch(device)));
  const until = began + duration;
  await Promise.all([
    ship(began),
    breakNodes(until),
    breakDevices(until),
    breakSinks(until),
    sleep(duration),
  ]);
  await drain();
  const deadline = now() + 60_000;
  await Promise.all(SPACES.map((space) => recordServer(space, deadline)));
  if (office) for (const version of SINKS) await recordSink(version);
  for (const { w } of fleet.devices) {
    const read = (name) => fs.readFileSync(`${dir}/device-${w}/${name}`);
    const holdsSecret = fs
      .readdirSync(`${dir}/device-${w}`)
      .filter((name) => holds(read(name), SECRET));
    record("storage", { w, holdsSecret });
  }
  record("complete");
} catch (error) {
  record("error", { error: error.stack });
  console.log((await cluster.run("cluster", "status")).out);
}
cluster.crashes.forEach((crash) => record("crash", crash));
cluster.faulted.forEach((node) => record("crash", { node, contained: true }));
fleet.workers.forEach((child) => child.kill("SIGKILL"));
if (office) await office.close();
await cluster.close({ keep: true });
const passed = report(dir);
if (passed && !options.keep) fs.rmSync(dir, { recursive: true, force: true });
process.exit(passed ? 0 : 1);
