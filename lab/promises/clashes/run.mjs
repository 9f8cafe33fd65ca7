// Records people who fight over the same fields while power, disks and clocks fail, and then has check.mjs judge the record.
//   tsx lab/promises/clashes/run.mjs --seed N --seconds N --nodes 1|3|5 [--faults a,b|none] [--kinds a,b] [--steps N] [--episode N]
//     [--skip hostile,sink,moves,rejections,holds] [--keep] [--tamper]
// Run it from the root of a built checkout. It exits 1 on any violation, and 2 if it could not finish.
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { DeviceHost, HostEnded } from "../../harness/devices/host.ts";
import { stuck } from "../../harness/stuck.js";
import { report } from "../check.mjs";
import { DAY, hardwareFaults, rig, setClock } from "../hardware.mjs";
import { Cluster, startGoDevice, internalErrors, withOps } from "../cluster.mjs";
import { now, rng, sleep, until, within, workspace } from "../lib.mjs";
import { postgres } from "../postgres.mjs";
import { check, load, tamper } from "./check.mjs";
import { hostileEdit } from "./hostile.mjs";
import {
  ACTORS,
  FIRST,
  KINDS,
  MIGRATIONS,
  VERSIONS,
  collections,
  firstTools,
  fourth,
  jobsOf,
  rules,
  viewOf,
} from "./model.mjs";

const text = (d) => ({ type: "string", default: d });
const { values: opt } = parseArgs({
  options: {
    seed: text("1"),
    seconds: text("100"),
    nodes: text("3"),
    faults: text(""),
    kinds: text(Object.keys(KINDS).join()),
    steps: text("30"),
    episode: text(""),
    skip: text(""),
    keep: { type: "boolean" },
    tamper: { type: "boolean" },
  },
});
const seed = +opt.seed,
  has = (part) => !opt.skip.split(",").includes(part),
  began = now(),
  w = await workspace(MIGRATIONS),
  fd = fs.openSync(`${w.dir}/record.ndjson`, "a"),
  log = (e, x) => fs.writeSync(fd, JSON.stringify({ e, t: now(), ...x }) + "\n"),
  say = (s) => console.error(`${((now() - began) / 1000).toFixed(1).padStart(6)} s  ${s}`),
  wrong = (promise, kind, detail) => log("wrong", { promise, kind, detail });
for (const e of ["uncaughtException", "unhandledRejection"])
  process.on(e, (x) => {
    console.error(x);
    w.keep = true;
    console.log(`INCOMPLETE seed ${seed}: ${x.message}`);
    process.exit(2);
  });
log("run", { seed, seconds: +opt.seconds, nodes: +opt.nodes });

rig(w);
const c = await Cluster.found(w, +opt.nodes, ["--shards", "4", "--dead-after", "8s"]);
c.onDeath = (x, code) => {
  wrong(
    "D68",
    "a node stopped by itself",
    `node ${x.i} exited with ${code}: ${fs.readFileSync(x.log, "utf8").slice(-1500)}`,
  );
  setTimeout(() => x.process.gone && c.start(x), 500);
};
const publishRules = (mended) =>
  c.must("/v1/admin/rules/publish", { file: { name: "rules.yaml", source: rules(mended) } });
const amend = (unit) =>
  c.must("/v1/admin/catalog/amend", { file: { name: "4.yaml", source: fourth(unit) } });
await c.publish(...VERSIONS);
await publishRules(false);
let running = true;
const nap = (ms) => until(ms, () => !running, 50);

// An HTTP writer. It sends an edit again until it has a verdict.
function writer(name, token) {
  const seqs = {};
  return async (space, { version, ...edit }) => {
    const seq = (seqs[space] ?? 0) + 1,
      body = { version, writer: name, edits: [{ seq, ...edit }] },
      r = await c.call(`/v1/spaces/${space}/edits`, body, { token });
    if (r.status !== 200) {
      wrong(
        "D18",
        "an edit got no verdict",
        `${JSON.stringify(body).slice(0, 600)}: ${r.status} ${JSON.stringify(r.body)}`,
      );
      return {};
    }
    seqs[space] = seq;
    return r.body.verdicts[0];
  };
}
const listAll = async (space, v) =>
  Object.fromEntries(
    await Promise.all(
      collections(v).map(async (name) => [
        name,
        await c.all(space, `records/${name}?version=${v}`, "records"),
      ]),
    ),
  );

// A device is a process that does as it is told.
function device(a, lane) {
  const name = `${a}-${lane.i}`,
    r = rng(`${seed}/${name}`),
    d = { a, form: a[0] === "t" };
  let host;
  d.ask = async (what, more) => {
    const answer = host.call({ do: what, ...more }).catch((e) => {
      if (e instanceof HostEnded) throw e;
      throw Object.assign(new Error(`${name} failed in ${what}: ${e.message}`), { refused: true });
    });
    if (!(await within(240000, answer))) throw await stuck(`P13: ${name} did not finish ${what}`);
    return (await answer) ?? [];
  };
  d.open = async (v, kill) => {
    if (!host || kill) {
      await host?.process.end();
      const log = `${w.dir}/${name}.log`,
        script = fileURLToPath(new URL("device.mjs", import.meta.url));
      host = a[0] === "g" ? startGoDevice(log) : new DeviceHost(process.execPath, [script], log);
    }
    await d.ask("open", {
      version: (d.v = v),
      migrations: `${w.dir}/m`,
      schema: `${w.dir}/v${v}.mjs`,
      file: `${w.dir}/${name}.db`,
      token: w.token(name),
      urls: r.shuffle(c.urls),
      spaces: lane.spaces,
      skew: r.pick([0, 0, -400, 400]) * DAY * 1000,
    });
  };
  // Returns the jobs whose ids have the prefix, and their children.
  d.list = async (space, prefix) => {
    const shown = await d.ask("read", { spaces: [space], collections: collections(d.v) }),
      matches = (x) => (x.job ?? x.id).startsWith(prefix);
    return Object.fromEntries(
      Object.entries(shown[space]).map(([name, all]) => [name, all.filter(matches)]),
    );
  };
  d.look = async (episode) => {
    for (const space of lane.spaces) {
      const view = viewOf(d.v, episode, await d.list(space, episode.id));
      if (view) return { space, view };
    }
  };
  d.sync = async () => {
    await d.ask("catch-up");
    await d.ask("disconnect");
  };
  d.edit = ({ space, form }, ops) => d.ask(form ? "saveForm" : "save", { space, ops });
  d.rejected = async () => (await d.ask("rejected")).map(withOps);
  return d;
}
// The HTTP client writes from its last read, which may be long out of date.
function caller(a, lane) {
  const token = w.token(`${a}-${lane.i}`),
    post = writer(a, token),
    rejected = [],
    d = { a, http: true };
  let last;
  d.open = (v) => ((d.v = v), (last = undefined));
  d.sync = () => (last = undefined);
  d.look = async (episode) => {
    if (last?.episode === episode) return last;
    // The job's own page comes first, so that its cursor claims no more than was seen.
    const space = episode.space,
      get = (path) =>
        c.call(`/v1/spaces/${space}/records/${path}version=${d.v}`, undefined, { token }),
      search = `?search=${episode.id}&`,
      page = await get(`jobs${search}`),
      tools =
        d.v >= 3 && episode.kind === "tools" ? (await get(`tools${search}`)).body.records : [],
      view = viewOf(d.v, episode, { jobs: page.body.records, tools });
    return (last = view && {
      episode,
      space,
      view,
      lists: { jobs: page.body.records, tools },
      seen: page.headers["shapeshift-cursor"],
    });
  };
  d.edit = async ({ space, lists, seen }, ops) => {
    last = undefined;
    const base = (op) =>
        Object.fromEntries(
          Object.keys(op.set).map((f) => [f, lists[op.collection].find((x) => x.id === op.id)[f]]),
        ),
      verdict = await post(space, {
        version: d.v,
        seen,
        ops: ops.map((op) => ({ ...op, base: base(op) })),
      });
    if (verdict.status !== "applied") rejected.push({ ...verdict, ops });
  };
  d.rejected = () => rejected;
  return d;
}

/** Says whether the kept edit that the refusal of a move names is one to the job. */
async function hasHeld(space, job, { detail }) {
  const position = Number(detail.match(/position (\d+)/)?.[1]);
  if (!position) return false;
  const [kept] = (await c.must(`/v1/spaces/${space}/rejections?after=${position - 1}&limit=1`))
    .rejections;
  return kept?.position === position && JSON.stringify(kept.ops).includes(job);
}

// Plays one episode. Its steps depend only on the seed and its number, so it can be played again by itself.
async function play(lane, number) {
  const r = rng(`${seed}/episode/${number}`),
    kind = r.pick(opt.kinds.split(",")),
    episode = { id: `e${number}.`, kind, space: lane.spaces[0] },
    { id } = episode,
    jobs = jobsOf(episode),
    [job] = jobs,
    cast = r.shuffle(lane.actors).slice(0, r.int(2, 4)),
    rejections = r() < 0.4 && has("rejections"),
    deletes = r() < 0.15 && has("rejections"),
    holds = r() < 0.2 && has("holds") && !["tags", "tools"].includes(kind),
    moves = r() < 0.25 && has("moves") && kind !== "tools",
    note = (e, x) => log(e, { id, ...x }),
    office = (op) =>
      lane.office(episode.space, { version: 1, ops: [{ op, collection: "jobs", id: job }] }),
    forms = new Map(),
    acts = new Map();
  let n = 0,
    deleted = false;
  note("episode", { kind, lane: lane.i });
  await lane.office(episode.space, {
    version: 1,
    ops: jobs.map((x) => ({
      op: "create",
      collection: "jobs",
      id: x,
      set: { ...FIRST, ...(x === job && { tools: firstTools(id) }) },
    })),
  });
  lane.victim = job;
  for (const d of cast) await d.open(r.pick([1, 1, 2, 3, 4]));
  await Promise.all(cast.map((d) => d.sync()));

  async function edit(d, r) {
    const seen = forms.get(d) ?? (await d.look(episode)),
      { a, v } = d;
    forms.delete(d);
    const change =
      seen && KINDS[kind]({ v, view: seen.view, r, token: `${a}w${n + 1}`, job, jobs });
    if (!change || (seen.form && change.ops)) return;
    const fate = rejections && r() < 0.25 ? "BAD" : holds && r() < 0.3 ? "HELD" : "",
      set = { ...change.set, [`mark_${a}`]: `${++n} ${id}${fate}` };
    try {
      await d.edit(seen, [
        { op: "update", collection: "jobs", id: job, set },
        ...(change.ops ?? []),
      ]);
    } catch (e) {
      // A form's job may have been deleted or moved since it was opened.
      if (!e.refused) throw e;
      if (!seen.form)
        wrong(
          "D20",
          "a device refused an ordinary edit",
          `${id} ${kind}: ${e.message.slice(0, 300)}`,
        );
      return;
    }
    const after = d.http || seen.form ? undefined : (await d.look(episode))?.view;
    acts.set(n, change.act);
    note("edit", { a, v, n, fate, form: seen.form, act: change.act, before: seen.view, after });
  }
  async function sync(d) {
    note("syncing", { a: d.a });
    await d.sync();
    note("synced", { a: d.a, v: d.v, view: (await d.look(episode))?.view });
  }
  // An admin applies a rejected addition again, and its author may retry it too. It must then count once.
  async function repeat(d, mark, code) {
    const { add, remove } = acts.get(parseInt(mark)),
      touched = [...acts.values()].some((x) => x.remove === add || x.item === add);
    if (!add || remove || touched) return;
    const retry = () =>
      d.form &&
      code === "record_deleted" &&
      !/BAD|HELD/.test(mark) &&
      d.ask("retry", { mark }).then(d.sync);
    if (r() < 0.3) await retry();
    for (const space of lane.spaces)
      for (const { position, ops } of await c.all(space, "rejections", "rejections"))
        if (ops?.[0].set?.[`mark_${d.a}`] === mark) {
          const res = await c.call(`/v1/admin/spaces/${space}/rejections/${position}/apply`, {});
          if (res.status !== 200)
            wrong(
              "D15",
              "a rejected edit could not be applied again",
              `${mark}: ${JSON.stringify(res.body)}`,
            );
        }
    if (r() < 0.3) await retry();
    note("repeated", { a: d.a, n: parseInt(mark) });
  }
  const steps = {
    edit,
    sync,
    // The connection lasts so briefly that verdicts and changes are lost on their way.
    async flash(d, r) {
      if (d.http) return;
      await d.ask("connect");
      await sleep(r.int(2, 40));
      const kill = r() < 0.2;
      await (kill ? d.open(d.v, true) : d.ask("disconnect"));
      if (kill) forms.delete(d);
      await sleep(30);
      note("step", { what: `${d.a} connects briefly${kill ? ", and is killed" : ""}` });
    },
    async upgrade(d, r) {
      forms.delete(d);
      await d.open(r.pick(VERSIONS));
      note("step", { what: `${d.a} opens version ${d.v}` });
    },
    async form(d) {
      const seen = d.form && (await d.look(episode));
      if (!seen) return;
      await d.ask("openForm", { space: seen.space, job });
      forms.set(d, { ...seen, form: true });
      note("step", { what: `${d.a} opens a form` });
    },
    async move() {
      if (!moves || deleted) return;
      const to = lane.spaces.find((s) => s !== episode.space),
        res = await c.call(
          `/v1/spaces/${episode.space}/records/jobs/${job}/move?version=1`,
          { to },
          { ms: 60000 },
        );
      if (res.body?.code === "rule_undecided" && (await hasHeld(episode.space, job, res.body)))
        return note("step", { what: "the job stays, since an edit to it is held" });
      if (res.status !== 200)
        return wrong("D48", "a move was refused", `${id} ${JSON.stringify(res.body)}`);
      episode.space = to;
      note("step", { what: "the job moves" });
    },
    async delete() {
      if (!deletes) return;
      deleted = !deleted;
      await office(deleted ? "delete" : "restore");
      note("step", { what: `the job is ${deleted ? "deleted" : "restored"}`, deleted: true });
    },
  };
  const weights = { edit: 12, sync: 6, flash: 1, upgrade: 1, form: 1, move: 2, delete: 2 },
    choices = Object.entries(weights).flatMap(([step, weight]) => Array(weight).fill(step));
  for (let i = 0, length = r.int(4, +opt.steps); i < length; i++)
    await steps[r.pick(choices)](r.pick(cast), rng(`${seed}/episode/${number}/${i}`));
  if (deleted) await steps.delete();
  for (const d of r.shuffle(cast)) await sync(d);
  for (const d of cast)
    for (const { code, reason, ops } of await d.rejected()) {
      const mark = ops.find((op) => op.set?.[`mark_${d.a}`]?.includes(` ${id}`))?.set[
        `mark_${d.a}`
      ];
      if (!mark) continue;
      note("rejected", { a: d.a, n: parseInt(mark), code, reason });
      if (code !== "rule_undecided" && r() < 0.5) await repeat(d, mark, code);
    }
  // A new app's job must stay as that app showed it, whichever lens is in force later.
  const creator = cast.find((d) => !d.http && d.v === 4);
  if (creator) {
    const made = { id: `${id}new.` };
    await creator.edit({ space: lane.spaces[0] }, [
      { op: "create", collection: "jobs", id: `${made.id}a`, set: {} },
    ]);
    log("created", { id: made.id, unit: (await creator.look(made)).view.unit });
    await creator.sync();
  }
}
const lanes = Array.from({ length: opt.episode ? 1 : 4 }, (_, i) => {
  const lane = {
    i,
    spaces: [`g${i}:crew`, `h${i}:crew`],
    office: writer("office", w.token("office")),
  };
  lane.actors = ACTORS.map((a) => (a === "h" ? caller : device)(a, lane));
  return lane;
});
const SPACES = lanes.flatMap((lane) => lane.spaces);
let episodes = 0;
async function perform(lane) {
  if (opt.episode) return play(lane, +opt.episode);
  while (running) await play(lane, ++episodes);
}
async function hostile() {
  const r = rng(`${seed}/hostile`),
    post = writer("evil", w.token("evil"));
  for (; running && has("hostile"); await sleep(r.int(0, 40))) {
    const lane = r.pick(lanes),
      space = r.pick(lane.spaces),
      edit = hostileEdit(r, lane.victim);
    log("hostile", { space, edit, verdict: await post(space, edit) });
  }
}
// Held edits are let through every few seconds, and version 4 is amended.
async function catalog() {
  const r = rng(`${seed}/catalog`);
  while (!(await nap(r.int(1000, 5000)))) {
    await publishRules(true);
    await nap(r.int(0, 1500));
    await publishRules(false);
    await amend(r.pick(["ft", "m", "yd"]));
  }
}
const pg = has("sink") && (await postgres(w)),
  sinks = new Map(pg ? [1, 4].map((v) => [v, pg.sink(c, v)]) : []);
async function restartSink(v) {
  if (sinks.get(v).gone)
    wrong(
      "D79",
      "a sink stopped by itself",
      fs.readFileSync(`${w.dir}/sink-v${v}.log`, "utf8").slice(-800),
    );
  await sinks.get(v).end();
  sinks.set(v, pg.sink(c, v));
}
async function sinkFaults() {
  const r = rng(`${seed}/sink`);
  while (pg && !(await nap(r.int(2000, 8000))))
    if (r() < 0.7) await restartSink(r.pick([...sinks.keys()]));
    else await pg.crash().then(pg.start);
}

// Faults. Writers to sixteen further groups, and so to every shard, show whether verdicts still come.
const probes = Array.from({ length: 16 }, (_, g) => ({ space: `probe${g}:x`, acked: 0 }));
async function probe(p) {
  const post = writer("probe", w.token(p.space));
  for (; running; await sleep(250)) {
    const op = p.acked
      ? { op: "update", set: { units: p.acked + 1 }, base: { units: p.acked } }
      : { op: "create", set: { units: 1 } };
    await post(p.space, { version: 1, ops: [{ collection: "jobs", id: "p", ...op }] });
    p.acked++;
  }
}
async function served(fault) {
  const before = probes.map((p) => p.acked),
    stuck = () => probes.filter((p, i) => p.acked < before[i] + 2).length;
  if (!(await until(30000, () => !stuck() || !running)))
    wrong("P14", "some groups got no verdict for 30 s", `${stuck()} of 16, during ${fault}`);
}
async function faults(end) {
  const r = rng(`${seed}/faults`),
    kinds = {
      ...hardwareFaults(c, r, served),
      async "cut-off"(name) {
        c.isolate(r.pick(c.nodes));
        await served(name);
        c.heal();
      },
      async "empty-disk"() {
        const x = r.pick(c.nodes);
        await c.stop(x);
        fs.rmSync(x.data, { recursive: true });
        c.start(x);
      },
      async split() {
        if (c.status.placement.length < 10)
          await c.call("/v1/admin/cluster/split", { shard: r.pick(c.status.placement).shard });
      },
    },
    names = opt.faults ? opt.faults.split(",").filter((k) => k !== "none") : Object.keys(kinds);
  for (let queue = []; now() < end && names.length; await sleep(r.int(1000, 3500))) {
    const name = (queue = queue.length ? queue : r.shuffle(names)).pop();
    say(name);
    await kinds[name](name);
    log("fault", { name });
    if (!(await c.settled(120000)))
      return wrong(
        "D68",
        "the cluster did not recover within two minutes",
        `after ${name}: ${JSON.stringify(c.status)}`,
      );
  }
  await sleep(Math.max(0, end - now()));
}

const work = Promise.all([
  ...lanes.map(perform),
  ...(opt.episode ? [] : [hostile(), catalog(), sinkFaults(), ...probes.map(probe)]),
]);
if (!opt.episode) await faults(now() + opt.seconds * 1000);
running = false;
await work;

say("edits have stopped, and the rules are mended");
await amend("ft");
await publishRules(true);
const held = async () =>
  Object.entries((await c.must("/v1/admin/rules")).held).filter(([, n]) => n);
if (!(await until(30000, async () => !(await held()).length, 500)))
  wrong(
    "D62",
    "an edit is still held 30 s after the rules were mended",
    JSON.stringify((await held())[0]),
  );
for (const p of probes)
  log("probe", {
    acked: p.acked,
    units: (await c.call(`/v1/spaces/${p.space}/records/jobs/p?version=1`)).body.units ?? 0,
  });
await Promise.all(
  lanes.map(async (lane) => {
    for (const space of lane.spaces) {
      for (const v of VERSIONS) log("final", { space, v, lists: await listAll(space, v) });
      log("listed", {
        space,
        conflicts: await c.all(space, "conflicts?version=2", "conflicts"),
        rejections: (await c.all(space, "rejections", "rejections")).filter(
          (x) => x.subject !== "evil",
        ),
      });
    }
    for (const d of lane.actors.filter((d) => !d.http)) {
      await d.open(2);
      await d.sync();
      log("told", { a: d.a, lane: lane.i, conflicts: await d.ask("conflicts") });
      for (const v of VERSIONS) {
        await d.open(v);
        for (const space of lane.spaces)
          log("final", { a: d.a, space, v, lists: await d.list(space, "") });
      }
    }
  }),
);
if (pg) {
  // `as_of` is by a node's clock.
  for (const x of c.nodes) setClock(x, 0);
  await sleep(100);
  const since = new Date().toISOString();
  for (const v of sinks.keys()) {
    const level = () =>
      pg.sql(`SELECT as_of BETWEEN '${since}' AND now() FROM v${v}._shapeshift`).then(
        (s) => s[0] === "t",
        () => false,
      );
    if (!(await until(60000, level, 500)))
      wrong(
        "D79",
        "a sink did not catch up",
        `version ${v}, ${await pg.sql(`SELECT as_of FROM v${v}._shapeshift`)}: ${fs.readFileSync(`${w.dir}/sink-v${v}.log`, "utf8").slice(-800)}`,
      );
    for (const name of collections(v))
      log("table", {
        v,
        name,
        rows: (await pg.rows(`v${v}.${name}`)).filter((x) => SPACES.includes(x.space)),
      });
  }
  await pg.crash();
}
await c.destroy();
for (const line of internalErrors()) wrong("D68", "a node met an internal error", line);

const events = load(`${w.dir}/record.ndjson`),
  result = check(events),
  // One episode has too little to spoil.
  missed = opt.tamper && !opt.episode ? tamper(events, result) : 0;
w.keep = opt.keep;
report(result);
process.exit(result.violations.length || missed ? 1 : 0);
