// Devices with pending edits live through backups and restores, while nodes fail and the devices are killed as they write.
import fs from "node:fs";
import { parseArgs } from "node:util";
import { start } from "../../harness/process.ts";
import { stuck } from "../../harness/stuck.js";
import { Cluster, internalErrors } from "../cluster.mjs";
import { now, rng, sleep, within, workspace } from "../lib.mjs";
import { check, load, report } from "./check.mjs";
import {
  collections,
  DEVICES,
  GO_DEVICES,
  HTTP_WRITERS,
  isOwnJob,
  MIGRATIONS,
  newJob,
  SECOND_INITIAL,
  SPACES,
  VERSIONS,
} from "./model.mjs";
import { tamper } from "./tamper.mjs";
import { goDevice, httpWriter } from "./writers.mjs";

const { values: opt } = parseArgs({
  options: {
    seed: { type: "string", default: "1" },
    nodes: { type: "string", default: "3" },
    rounds: { type: "string", default: "3" },
    skip: { type: "string", default: "" }, // Any of restores, faults, kills, moves, namesakes, own, go and http.
    keep: { type: "boolean" },
    tamper: { type: "boolean" },
  },
});
const has = (what) => !opt.skip.split(",").includes(what),
  r = rng(opt.seed),
  w = await workspace(MIGRATIONS),
  began = now();
w.keep = opt.keep;
process.on("uncaughtException", (e) => (console.error(e), process.exit(2)));
for (const d of ["record", "devices"]) fs.mkdirSync(`${w.dir}/${d}`);
const log = (e, x) =>
  fs.appendFileSync(`${w.dir}/record/run.ndjson`, `${JSON.stringify({ e, t: now(), ...x })}\n`);
function say(e, name = "") {
  log(e, { name });
  console.log(`${((now() - began) / 1000).toFixed(1).padStart(6)} s  ${e} ${name}`);
}

const c = await Cluster.found(w, Number(opt.nodes), ["--shards", "4"]);
c.onDeath = (x, code) => log("wrong", { wrong: ["D68", "a node exited", `${x.log}: ${code}`] });
await c.publish(...VERSIONS);
for (const [i, space] of SPACES.entries()) {
  const ops = ["j0", "j1", `mobile${i}`].map((id) => ({
    op: "create",
    collection: "jobs",
    id,
    set: newJob(1, 44),
  }));
  await c.must(`/v1/spaces/${space}/edits`, {
    version: 1,
    writer: "office",
    edits: [{ seq: 1, ops }],
  });
}

// Each launch is of any version. The last device stays offline from its first sync to the end.
let running = true;
function device(a, state) {
  const d = { a, state, launch: 0, r: rng(`${opt.seed}/${a}`) };
  d.tell = (change, ask) => d.p.send({ state: Object.assign(state, change), ask }, () => {});
  // A launch that began as mortal can die before it reads that it no longer is. The next one is then asked.
  const answered = async (ask) => {
    for (;;) {
      const { p, up } = d,
        died = p.done.then(() => false);
      if (!(await Promise.race([up, died]))) continue;
      const answer = new Promise((done) => p.once("message", done));
      d.tell({}, ask);
      if (await Promise.race([answer, died])) return;
    }
  };
  d.ask = async (ask) => {
    if (!(await within(120000, answered(ask)))) throw await stuck(`${a} did not finish "${ask}"`);
  };
  d.start = () => {
    const o = { a, state, began, seed: opt.seed, dir: w.dir, urls: c.urls, token: w.token(a) };
    Object.assign(o, { launch: ++d.launch, v: d.r.pick(VERSIONS), dieAt: d.r.int(1, 1500) });
    o.ownJobs = has("moves") && has("own");
    d.p = start(process.execPath, [`${import.meta.dirname}/device.mjs`, JSON.stringify(o)], {
      log: `${w.dir}/${a}.log`,
      channel: "ipc",
      holdsDevices: true,
    });
    d.up = new Promise((done) => d.p.once("message", done));
    d.p.done.then(d.start);
  };
  d.start();
  return d;
}
const devices = DEVICES.map((a) => device(a, { online: true }));
await Promise.all(devices.map((d) => d.ask("repeat")));
const lives = devices.map(async (d) => {
  const away = d === devices.at(-1);
  d.tell({ writing: true, mortal: has("kills") });
  for (await sleep(3000); running; await sleep(d.r.int(500, 4000))) {
    d.tell({ online: !away && d.r() < 0.7 });
    if (has("kills") && d.r() < 0.2) await d.p.end();
  }
});
const setting = { w, c, began, seed: opt.seed, kills: has("kills"), running: () => running },
  others = [
    ...(has("go") ? GO_DEVICES : []).map((a) => goDevice(a, setting)),
    ...(has("http") ? HTTP_WRITERS : []).map((a) => httpWriter(a, setting)),
  ];
const moves = (async () => {
  for (const m = rng(`${opt.seed}/moves`); has("moves"); await sleep(400)) {
    if (!running) return;
    const [from, to] = m.shuffle(SPACES),
      path = `/v1/spaces/${from}/records/jobs/mobile${m.int(0, 2)}/move?version=1`,
      { status } = await c.call(path, { to }, { patience: 0 });
    if (status === 200) log("moved", { path, to });
  }
})();
// A job moves, and another with its id is created in a third space. Each then tries to go where the other has been, which only a restore allows.
const namesakes = (async () => {
  const m = rng(`${opt.seed}/namesakes`),
    nap = () => sleep(m.int(300, 1500));
  for (let n = 1; has("moves") && has("namesakes") && running; n++) {
    const [home, second, third] = m.shuffle(SPACES),
      id = `mobile-${n}`,
      call = (path, body) =>
        c
          .call(path, body, { patience: 0 })
          .then((x) => (log("office", { path, body, answer: x.body }), x.body)),
      move = (from, to) => call(`/v1/spaces/${from}/records/jobs/${id}/move?version=1`, { to }),
      create = (space, initial) =>
        call(`/v1/spaces/${space}/edits`, {
          version: 1,
          writer: `office-${initial}`,
          edits: [
            {
              seq: 1,
              ops: [{ op: "create", collection: "jobs", id, set: newJob(1, initial) }],
            },
          ],
        });
    await create(home, 100 + 2 * n).then(nap);
    await move(home, second);
    await create(third, 101 + 2 * n).then(nap);
    await move(third, second);
    if (m() < 0.3) await move(second, third).then(() => move(second, home));
  }
})();
// Each job that a device has made for the purpose is moved once, and its author then tries to give its id to another.
const ownMoves = (async () => {
  const m = rng(`${opt.seed}/own`),
    moved = new Set(),
    call = (path, body) => c.call(path, body, { patience: 0 });
  for (; has("moves") && has("own") && running; await sleep(200)) {
    const [from, to] = m.shuffle(SPACES),
      jobs = `/v1/spaces/${from}/records/jobs`,
      { body } = await call(`${jobs}?version=1&limit=10000`);
    for (const { id, initial } of body?.records ?? []) {
      if (!isOwnJob(id) || initial >= SECOND_INITIAL || moved.has(id)) continue;
      const path = `${jobs}/${id}/move?version=1`;
      if ((await call(path, { to })).status !== 200) continue;
      moved.add(id);
      log("moved", { path, to });
    }
  }
})();

const one = () => r.pick(c.nodes),
  hold = () => sleep(r.int(500, 3000));
async function restart(nodes, meanwhile) {
  await Promise.all(nodes.map((x) => c.stop(x)));
  await meanwhile();
  nodes.forEach((x) => c.start(x));
}
const empty = (nodes) =>
  restart(nodes, () => nodes.forEach((x) => fs.rmSync(x.data, { recursive: true })));
const faults = {
  "kill-one": () => restart([one()], hold),
  "kill-all": () => restart(c.nodes, hold),
  async "pause-one"() {
    const x = one();
    x.process.kill("SIGSTOP");
    await hold();
    x.process.kill("SIGCONT");
  },
  async "cut-off"() {
    c.isolate(one(), r.pick(["i", "o", "io"]));
    await hold();
    c.heal();
  },
  async "lose-answers"() {
    const x = one();
    c.cut(`${x.i}>c`);
    await hold();
    await restart([x], () => c.heal());
  },
  "empty-disk": () => empty([one()]),
  split: () =>
    c.call(
      "/v1/admin/cluster/split",
      { shard: r.pick(c.status.placement).shard },
      { patience: 3000 },
    ),
};
async function settle() {
  if (!(await c.settled(120000))) throw new Error("the cluster did not settle");
}
async function fault(names = Object.keys(faults)) {
  if (!has("faults")) return hold();
  const name = r.pick(names);
  say("fault", name);
  await faults[name]();
  await settle();
}
// Runs a command beside a fault, and once more if the fault has stopped it, as the documents say to.
async function beside(names, ...command) {
  const first = sleep(r.int(0, 300))
    .then(() => c.cli(...command))
    .then(
      () => undefined,
      (e) => e.message,
    );
  await sleep(r.int(100, 400)).then(() => fault(names));
  const error = await first;
  if (!error) return;
  log("interrupted", { command, error });
  await c.cli(...command).catch((e) => {
    if (!/already/.test(e.message)) throw e;
  });
}

// A restore goes back to the last backup, or to one from which that descends.
const backups = [];
for (let round = 0; round < Number(opt.rounds); round++) {
  await fault();
  await hold();
  say("backup", `backup-${round}`);
  backups.push(`${w.dir}/backup-${round}`);
  await beside(undefined, "backup", backups.at(-1));
  await hold();
  await fault();
  if (!has("restores")) continue;
  if (backups.length > 1 && r() < 0.3) backups.pop();
  c.cut(`${one().i}>c`); // Some verdicts are on their way when the cluster is lost.
  await sleep(r.int(200, 1200));
  say("wipe", backups.at(-1).split("/").at(-1));
  await empty(c.nodes);
  log("emptied");
  c.heal();
  await settle();
  log("founded");
  await beside(
    ["kill-one", "kill-all", "pause-one", "cut-off"],
    "restore",
    backups.at(-1),
    "--keep-tokens",
  );
  say("restored");
  await sleep(r.int(500, 6000));
}
running = false;
await Promise.all([...lives, moves, namesakes, ownMoves, ...others.map((x) => x.done)]);
for (const d of devices) d.tell({ writing: false, mortal: false, online: true });
await sleep(2000);
for (const d of devices) await d.up.then(() => d.tell({}));
for (let pass = 0; pass < 4; pass++) await Promise.all(devices.map((d) => d.ask("repeat")));
// The last retries may have brought back records that held edits await. The server releases those at its next poll, which comes each second.
for (let known, released; known === undefined || released !== known;) {
  if ((known = released) !== undefined) await sleep(3000);
  const kept = await Promise.all(SPACES.map((space) => c.all(space, "rejections", "rejections")));
  released = kept.flat().filter((x) => x.reapplied).length;
  say("released", released);
}
devices.push(...["new1", "new2"].map((a) => device(a, { online: true })));
await Promise.all([...devices.map((d) => d.ask("final")), ...others.map((x) => x.final?.())]);

const views = {},
  conflicts = [];
for (const space of SPACES) {
  conflicts.push(...(await c.all(space, "conflicts?version=2", "conflicts")));
  for (const v of VERSIONS)
    for (const name of collections(v))
      ((views[v] ??= {})[space] ??= {})[name] = await c.all(
        space,
        `records/${name}?version=${v}`,
        "records",
      );
}
if (opt.keep)
  for (const space of SPACES)
    fs.writeFileSync(`${w.dir}/${space}.log`, await c.cli("log", space, "--json", "--bases"));
log("server", { views, conflicts });
for (const line of internalErrors()) log("wrong", { wrong: ["D68", "an internal error", line] });
const record = load(`${w.dir}/record`),
  result = check(record),
  missed = opt.tamper ? tamper(record, result) : 0;
if (missed) console.log(`FAIL: the checker missed ${missed} spoiled records`);
process.exit(report(result) || missed ? 1 : 0);
