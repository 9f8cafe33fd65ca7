// Records what clients send and get back while nodes fail under load, and then has check.mjs judge the record.
//   tsx lab/promises/run.mjs --seed N --seconds N --nodes 3|5 [--faults a,b] [--skip load,backup,disks] [--hardware] [--keep] [--tamper]
// Run it from the root of a built checkout. It exits 1 on any violation, and 2 if it could not finish.
import crypto from "node:crypto";
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { start } from "../harness/process.ts";
import { Proxy } from "../harness/proxy.ts";
import { stuck } from "../harness/stuck.js";
import { check, load, report, tamper } from "./check.mjs";
import { hardwareFaults, rig, setClock } from "./hardware.mjs";
import { Cluster, internalErrors } from "./cluster.mjs";
import { now, request, rng, search, sh, sleep, stream, unsure, until, workspace } from "./lib.mjs";
import {
  AMENDED,
  CREWS,
  DEVICES,
  MIGRATIONS,
  RULES,
  SPACES,
  WRITERS,
  changes,
  choose,
  firstRecord,
  secret,
  world,
} from "./model.mjs";
import { rejections } from "./rejections.mjs";

const text = (d) => ({ type: "string", default: d });
const { values: opt } = parseArgs({
  options: {
    seed: text("1"),
    seconds: text("120"),
    nodes: text("3"),
    faults: text(""),
    skip: text(""),
    hardware: { type: "boolean" },
    keep: { type: "boolean" },
    tamper: { type: "boolean" },
  },
});
const seed = +opt.seed,
  seconds = +opt.seconds,
  skip = opt.skip.split(","),
  here = (f) => fileURLToPath(new URL(f, import.meta.url)),
  ERASE_WITHIN = 60;
const w = await workspace(MIGRATIONS),
  jobs = world(seed, seconds),
  began = now();
for (const d of ["record", "devices", "files"]) fs.mkdirSync(`${w.dir}/${d}`);
const fd = fs.openSync(`${w.dir}/record/main.ndjson`, "a"),
  log = (e, x) => fs.writeSync(fd, JSON.stringify({ e, t: now(), ...x }) + "\n");
const say = (s) => console.error(`${((now() - began) / 1000).toFixed(1).padStart(6)} s  ${s}`),
  wrong = (promise, kind, detail) => log("wrong", { promise, kind, detail });
for (const e of ["uncaughtException", "unhandledRejection"])
  process.on(e, (x) => {
    console.error(x);
    w.keep = true;
    console.log(`INCOMPLETE seed ${seed}: ${x.message}`);
    process.exit(2);
  });
log("run", { seed, seconds, nodes: +opt.nodes });

if (opt.hardware) rig(w);
const c = await Cluster.found(w, +opt.nodes, [
  "--shards",
  "4",
  "--dead-after",
  "8s",
  "--erase-within",
  `${ERASE_WITHIN}s`,
  "--files",
  `${w.dir}/files`,
]);
c.onDeath = (x, code) => (
  wrong(
    "D68",
    "a node stopped by itself",
    `node ${x.i} exited with ${code}: ${fs.readFileSync(x.log, "utf8").slice(-1500)}`,
  ),
  setTimeout(() => x.process.gone && c.start(x), 500)
);
await c.publish(1, 2);
await c.must("/v1/admin/rules/publish", { file: { name: "rules.yaml", source: RULES } });
for (const space of SPACES)
  await c.must(`/v1/spaces/${space}/edits`, {
    version: 1,
    writer: "first",
    edits: [
      {
        seq: 1,
        ops: Object.values(jobs)
          .filter((j) => j.space === space)
          .map((j) => ({ op: "create", collection: "jobs", id: j.id, set: firstRecord(j) })),
      },
    ],
  });
const published = [1, 2],
  retiring = new Set(),
  retired = new Set(),
  live = () => published.filter((v) => !retiring.has(v));
let running = true,
  end = now() + seconds * 1000 + 3000;
const nap = (ms) => until(ms, () => !running, 50),
  at = (share) => nap(end - (1 - share) * seconds * 1000 - now());

// Devices. One of them reaches the nodes only through links that break several times a second.
const brief = await Promise.all(
  c.nodes.map(async (x) => {
    const lifeMs = () => crypto.randomInt(250, 900);
    return (await Proxy.start(x.proxy.port, { lifeMs })).url;
  }),
);
function device(a, v, state) {
  const d = { a, v, launch: 0, state: { online: true, ...state }, r: rng(`${seed}/life/${a}`) };
  d.set = (s) => (Object.assign(d.state, s), d.p.connected && d.p.send({ state: s }, () => {}));
  d.ask = (m, answer, ms) => (
    (d.heard[answer] = false),
    d.p.send(m, () => {}),
    until(ms, () => d.heard[answer])
  );
  d.start = async () => {
    const p = (d.p = start(
      process.execPath,
      [
        here("device.mjs"),
        JSON.stringify({
          a,
          v: d.v,
          seed,
          seconds,
          launch: ++d.launch,
          dir: w.dir,
          state: d.state,
          token: w.token(a),
          urls: d.r.shuffle(a === "d5" ? brief : c.urls),
        }),
      ],
      { log: `${w.dir}/${a}.log`, channel: "ipc", holdsDevices: true },
    ));
    const heard = (d.heard = {});
    p.on("message", (m) => (m.child ? eraseChild(m) : Object.assign(heard, m)));
    p.done.then(
      (code) =>
        p.meant ||
        wrong(
          "P3",
          "a device's process ended by itself",
          `${a} ${code} ${fs.readFileSync(`${w.dir}/${a}.log`, "utf8").slice(-800)}`,
        ),
    );
    if (!(await until(60000, () => heard.up || p.gone))) wrong("D19", "open did not finish", a);
    d.set(d.state);
  };
  d.relaunch = async (v = d.v) => {
    await d.p.end();
    log("killed", { a });
    d.v = v;
    await d.start();
  };
  // An app on a retired version must be told so. It is started once more as it is, and only then upgraded.
  d.upgrade = async () => {
    if (!retired.has(d.v)) return;
    d.set({ online: true });
    if (!(await until(120000, () => d.heard.status === "upgrade-required")))
      wrong(
        "P9",
        "a retired app was not told to upgrade",
        `${a} on version ${d.v} is ${d.heard.status}`,
      );
    await nap(1000);
    await d.relaunch();
    await nap(1000);
    await d.relaunch(d.r.pick(live()));
  };
  return d;
}
const devices = DEVICES.map((a, i) => device(a, [1, 1, 1, 2, 2, 2, 1, 2, 1, 1, 2][i])),
  tellAll = (s) => devices.forEach((d) => d.set(s));
await Promise.all(devices.map((d) => d.start()));
await until(30000, () => devices.every((d) => d.heard.status === "synced"));
end = now() + seconds * 1000;
tellAll({ writing: true });
async function life(d) {
  if (d.a === "d6") {
    // This one is underground from before the first migration until after its version is retired.
    d.set({ online: false });
    for (const share of [0.2, 0.4]) {
      d.set({ backlog: true });
      await nap(4000);
      d.set({ backlog: false });
      await at(share);
      await d.relaunch();
    }
    await until(seconds * 1000, () => retired.has(1) || !running);
  }
  while (running) {
    await nap(d.r.int(2000, d.a[0] === "h" ? 30000 : 9000));
    await d.upgrade();
    const x = d.r(),
      other = () =>
        (["d0", "h0", "h1"].includes(d.a) && !retiring.has(1)) || d.r() < 0.3
          ? d.v
          : d.r.pick([live().at(-1), d.r.pick(live())]);
    if (x < 0.3) await d.relaunch(other());
    else if (x < 0.7) {
      d.set({ online: false });
      await nap(d.r.int(500, 4000));
      if (x < 0.55) {
        await d.relaunch(other());
        await nap(d.r.int(500, 3000));
      }
      d.set({ online: true });
    }
  }
}
async function storms() {
  // The owners of a hot record's parts write to it as fast as they can.
  const r = rng(`${seed}/storms`);
  for (let i = 0; running; i++) {
    await nap(r.int(4000, 9000));
    tellAll({ storm: i % 2 && published.includes(3) ? "hot-array" : "hot-address" });
    await nap(2500);
    tellAll({ storm: null });
  }
}

// HTTP clients.
const odd = (what, r) =>
  wrong(
    "D18",
    "an answer that is neither right nor a delay",
    `${what}: ${r.status} ${JSON.stringify(r.body).slice(0, 300)}`,
  );
const refusedRightly = (r, v) => r.status === 426 && retiring.has(v);
function client(a) {
  const token = w.token(a),
    seqs = {},
    sent = [],
    where = {},
    me = { n: 0, r: rng(`${seed}/${a}`) };
  me.read = async (job, v) => {
    const space = where[job.id] ?? job.space,
      r = await c.call(`/v1/spaces/${space}/records/jobs/${job.id}?version=${v}`, undefined, {
        token,
      });
    if (r.status === 200 || r.status === 404)
      log("http", {
        a,
        v,
        t0: r.t0,
        space,
        only: job.id,
        records: r.status === 200 ? [r.body] : [],
      });
    else if (!refusedRightly(r, v)) odd("a read", r);
    if (r.body.movedTo) where[job.id] = r.body.movedTo;
    return r.status === 200 && { job, v, space, rec: r.body, seen: r.headers["shapeshift-cursor"] };
  };
  me.post = async (space, edit) => {
    for (;;) {
      const version = live().at(-1),
        r = await c.call(
          `/v1/spaces/${space}/edits`,
          { version, writer: a, edits: [edit] },
          { token },
        );
      if (!refusedRightly(r, version)) return r;
    }
  };
  me.write = async ({ job, v, space, rec, seen }, sets) => {
    const set = changes(v, rec, sets),
      ops = [],
      n = ++me.n;
    for (const [f, x] of Object.entries(sets))
      if (/^(caption|stars):/.test(f)) {
        const [field, id] = f.split(":"),
          base = { collection: "jobs.photos", id };
        ops.push(
          x === null
            ? { op: "delete", ...base }
            : rec.photos.some((p) => p.id === id)
              ? { op: "update", ...base, set: { [field]: x } }
              : { op: "create", ...base, parent: job.id, set: { url: "u", caption: x } },
        );
      }
    if (Object.keys(set).length)
      ops.push({
        op: "update",
        collection: "jobs",
        id: job.id,
        set,
        base: Object.fromEntries(Object.keys(set).map((k) => [k, rec[k]])),
      });
    const edit = { seq: (seqs[space] = (seqs[space] ?? 0) + 1), version: v, seen, ops };
    log("edit", {
      a,
      n,
      v,
      space,
      writes: Object.entries(sets).map(([f, x]) => [job.id, f, x]),
      ...("shared" in sets && { shown: rec.shared }),
    });
    log("saved", { a, n });
    const r = await me.post(space, edit);
    if (r.status !== 200) return odd(`edit ${a}#${n}`, r);
    log("verdict", { a, n, ...r.body.verdicts[0] });
    if (!job.doomed && !job.nursery) sent.push({ space, edit, verdict: r.body.verdicts[0] });
  };
  me.repeat = async () => {
    // An old number must get its first verdict, a reused one must be noticed, and so must a gap.
    const old = me.r.pick(sent),
      x = me.r();
    if (!old) return;
    const other = [{ op: "create", collection: "jobs", id: "never", set: {} }];
    const r = await me.post(
      old.space,
      x < 0.6
        ? old.edit
        : { ...old.edit, ops: other, seq: x < 0.8 ? old.edit.seq : seqs[old.space] + 1e6 },
    );
    log("repeat", {
      a,
      kind: x < 0.6 ? "same" : x < 0.8 ? "number_used" : "gap",
      first: old.verdict,
      next: seqs[old.space] + 1,
      status: r.status,
      body: r.body,
    });
  };
  return me;
}
async function writer(a) {
  const me = client(a),
    { r } = me,
    mine = Object.values(jobs).filter((j) => !j.hot && !j.id.startsWith("turn"));
  while (running) {
    const job = r.pick(mine),
      v = r.pick([live()[0], r.pick(live())]),
      got = await me.read(job, v);
    await sleep(r.int(0, 80));
    const sets =
      got &&
      choose({
        a,
        n: me.n + 1,
        v,
        job,
        rec: got.rec,
        r,
        seed,
        arrays: published.includes(3),
        http: true,
      });
    if (sets) await me.write(got, sets);
    if (r() < 0.1) await me.repeat();
  }
}
// An old app and a newer one take turns at different parts of one value. Each has missed the other's last write, and nothing more.
async function turns() {
  const [t0, t1] = [client("t0"), client("t1")];
  for (const [id, rounds] of [
    ["turn-address", 45],
    ["turn-array", 45],
  ]) {
    await until(seconds * 1000, () => id === "turn-address" || published.includes(3) || !running);
    const step = async (me, a, v, i) => ({
      got: await me.read(jobs[id], v),
      sets: {
        [id === "turn-address" ? (v === 1 ? "street" : "zip") : `part:k${(2 * i + v - 1) % 50}`]:
          `${a}#${me.n + 1}`,
      },
    });
    let next = await step(t0, "t0", 1, 0);
    for (let i = 0; i < rounds && running && next.got; i++) {
      const theirs = await step(t1, "t1", 2, i);
      await t0.write(next.got, next.sets);
      next = await step(t0, "t0", 1, i + 1);
      await t1.write(theirs.got, theirs.sets);
    }
  }
}
async function reader(i) {
  // It asks any node, even one that is cut off or has just come back.
  const r = rng(`${seed}/reader/${i}`),
    token = w.token("reader");
  for (; running; await sleep(r.int(40, 200))) {
    const space = r.pick(SPACES),
      v = r.pick(live()),
      x = r.pick(c.nodes),
      t0 = now(),
      res = await request(`${x.url}/v1/spaces/${space}/records/jobs?version=${v}`, {
        token,
        ms: r.pick([1000, 1000, 6000]),
      });
    if (res.status === 200)
      log("http", { a: "reader", v, t0, space, node: x.i, records: res.body.records });
    else if (!unsure(res) && !refusedRightly(res, v)) odd("a page", res);
  }
}
let following = true;
async function follower(space) {
  const r = rng(`${seed}/follow/${space}`),
    token = w.token("reader"),
    positions = [];
  let after, broken;
  const told = new Set();
  // The news of an amendment is no edit. It may share the last line's position, once for each revision of the catalog.
  const isNews = (x) =>
    x.position === positions.at(-1) &&
    x.cursor !== after &&
    !x.author &&
    !x.ops.length &&
    x.stale?.length > 0 &&
    x.stale.every(({ id }) => id === undefined) &&
    !told.has(x.revision);
  async function once(more) {
    broken = false;
    const t0 = now(),
      status = await stream(
        `${r.pick(c.nodes).url}/v1/spaces/${space}/changes?version=2${after ? `&after=${after}` : ""}${more}`,
        { token, ms: more ? 30000 : 4000, onBreak: () => (broken = true) },
        (x) => (isNews(x) ? told.add(x.revision) : positions.push(x.position), (after = x.cursor)),
      );
    log("followed", { space, t0, last: !!more, status, broken, through: positions.at(-1) });
    return status;
  }
  while (following) {
    const status = await once("");
    if (status !== 200) await sleep(200);
    if (![0, 200, 429, 503].includes(status)) odd("a stream of changes", { status, body: after });
  }
  // 429 and 503 are delays, and so is an answer that is broken off. Any other answer must bring all the rest.
  await until(
    30000,
    async () => ![429, 503].includes(await once("&follow=false")) && !broken,
    1000,
  );
  log("stream", { space, positions });
}
let reshaped = 0; // This counts amendments and rollbacks, which change views without any edit.
async function copier(space) {
  // It keeps a copy from the stream of changes, as docs/reference/http.md says to, and compares it with the records at the end.
  const r = rng(`${seed}/copy/${space}`),
    token = w.token("reader"),
    path = `/v1/spaces/${space}/records/jobs`,
    stale = new Set();
  let copy, after, shape;
  async function readAll() {
    const res = await c.call(`${path}?version=2`, undefined, { token });
    copy = new Map(res.body.records.map((x) => [x.id, x]));
    return res.headers["shapeshift-cursor"];
  }
  function apply(x) {
    for (const { op, collection, id, set } of x.ops)
      if (collection !== "jobs") continue;
      else if (op === "delete") copy.delete(id);
      else if (op === "create" || copy.has(id)) copy.set(id, { id, ...copy.get(id), ...set });
    for (const s of x.stale ?? []) if (s.collection === "jobs") stale.add(s.id);
    after = x.cursor;
  }
  for (let level = false; !level;) {
    const last = !following;
    if (shape !== reshaped) {
      shape = reshaped;
      after = await readAll();
    }
    let broken = false;
    const status = await stream(
      `${r.pick(c.nodes).url}/v1/spaces/${space}/changes?version=2&after=${after}&follow=${!last}`,
      { token, ms: last ? 30000 : 2000, onBreak: () => (broken = true) },
      apply,
    );
    if (status !== 200) await sleep(200);
    if (![0, 200, 429, 503].includes(status))
      return odd("a stream of changes", { status, body: after });
    if (stale.has(undefined)) await readAll();
    else
      for (const id of stale) {
        const res = await c.call(`${path}/${id}?version=2`, undefined, { token });
        if (res.status === 200) copy.set(id, res.body);
        else copy.delete(id);
      }
    stale.clear();
    level = last && status === 200 && !broken;
  }
  log("copy", { space, records: [...copy.values()] });
}
async function feeder() {
  // It keeps a copy from the feed of all spaces, as the PostgreSQL sink does.
  await until(seconds * 1000 + 240000, () => published.includes(5));
  const r = rng(`${seed}/feed`),
    cursors = {},
    copy = Object.fromEntries(SPACES.map((s) => [s, { jobs: new Map(), photos: new Map() }]));
  let lastAt = 0;
  const once = (final) =>
    stream(
      `${r.pick(c.nodes).url}/v1/admin/feed`,
      {
        token: w.admin,
        ms: final ? 30000 : 5000,
        body: { version: 5, spaces: SPACES, cursors, once: final },
      },
      (x) => {
        for (const ch of x.changes ?? []) {
          const m = copy[x.space][ch.collection];
          if (!m) continue;
          if (ch.range)
            for (const id of Array.from(m.keys()))
              if (id > ch.range.after && (ch.range.through === null || id <= ch.range.through))
                m.delete(id);
          for (const id of ch.removed ?? []) m.delete(id);
          for (const rec of ch.records ?? []) m.set(rec.id, rec);
        }
        if (x.cursor) cursors[x.space] = x.cursor;
        // `asOf` is by a node's clock, so it says nothing while those may be wrong.
        if (x.progress?.asOf && (final || (!opt.hardware && now() - lastAt > 1000)))
          for (const space of ((lastAt = now()), SPACES))
            log("http", {
              a: "feed",
              v: 5,
              t0: now() - (Date.now() - Date.parse(x.progress.asOf)) - 20,
              space,
              final,
              records: withPhotos(
                [...copy[space].jobs.values()],
                [...copy[space].photos.values()],
                final,
              ),
            });
      },
    );
  while (following) if ((await once(false)) !== 200) await sleep(200);
  await once(true);
}
const withPhotos = (list, photos, join = true) =>
  !join
    ? list
    : [
        ...list.map((j) => ({
          ...j,
          photos: photos.filter((p) => p.job === j.id).map(({ job: _job, ...p }) => p),
        })),
        ...photos
          .filter((p) => !list.some((j) => j.id === p.job))
          .map((p) => ({ id: `orphan ${p.id} of ${p.job}` })),
      ];

// Moves and erasures.
const places = Object.fromEntries(Object.values(jobs).map((j) => [j.id, [j.space]])),
  errands = [],
  erased = new Map();
async function mover(job) {
  const r = rng(`${seed}/move/${job.id}`),
    token = w.token("dispatcher"),
    banned = {};
  for (;;) {
    await nap(job.nursery ? r.int(100, 900) : r.int(300, 8000));
    if (!running || erased.has(job.id)) return;
    // A request that got no answer may still be carried out, so the record keeps away from the space that it named.
    const from = places[job.id].at(-1),
      to = r.pick(CREWS.filter((s) => s !== from && !(banned[s] > now()))),
      t0 = now();
    if (!to) continue;
    const res = await c.call(
      `/v1/spaces/${from}/records/jobs/${job.id}/move?version=2`,
      { to },
      { token },
    );
    if (res.doubt) banned[from] = now() + 60000;
    log("move", {
      job: job.id,
      from,
      to,
      t0,
      status: res.status,
      doubt: res.doubt,
      body: res.body,
    });
    if (res.status === 200) places[job.id].push(to);
    else if (res.status === 409)
      return wrong(
        "D48",
        "a move was refused with no ground",
        `${job.id} from ${from} to ${to}: ${res.body.code}`,
      );
    else if (res.status !== 404 || !(job.mortal || job.doomed)) odd(`a move of ${job.id}`, res);
  }
}
async function erase(collection, id, job, space) {
  const t0 = now(),
    res = await c.call(`/v1/spaces/${space}/records/${collection}/${id}/erase?version=2`, {
      now: true,
    });
  if (res.status === 200 || res.doubt)
    log("erase", {
      job,
      child: id === job ? undefined : id,
      space,
      t0,
      ok: res.status === 200,
      body: res.body,
    });
  if (res.status === 200) erased.set(id, secret(seed, id));
  else if (res.status !== 404) odd(`the erasure of ${id}`, res);
  return res.status === 200;
}
async function eraser() {
  const r = rng(`${seed}/erase`),
    doomed = Object.values(jobs)
      .filter((j) => j.doomed)
      .slice(1); // The first is spared, to show that the search can find a value.
  for (const [i, job] of doomed.entries()) {
    await at(0.1 + (0.8 * i) / doomed.length);
    errands.push(
      erase("jobs", job.id, job.id, r.pick(places[job.id])).then(
        (ok) => ok || wrong("D54", "an erasure did not find its record", job.id),
      ),
    );
  }
}
function eraseChild({ child, job }) {
  // It is asked for, in spaces that the parent has been in, while the edit that creates the child may still be on its way.
  const r = rng(`${seed}/${child}`);
  if (r() < 0.7)
    errands.push(
      (async () => {
        for (
          const stop = now() + 8000;
          now() < stop &&
          running &&
          !(await erase("jobs.photos", child, job, r.pick(places[job].slice(-4))));
        )
          await sleep(r.int(10, 150));
      })(),
    );
}
async function catalog() {
  const step = async (share, action, v, call) => {
    await at(share);
    const t0 = now();
    if (action === "retire") retiring.add(v);
    await call();
    if (action === "amend" || action === "rollback") reshaped++;
    log("catalog", { action, v, t0 });
    say(`${action} ${v}`);
  };
  const publish = (share, v) =>
    step(share, "publish", v, () => c.publish(v)).then(() => published.push(v));
  const retire = (share, v) =>
    step(share, "retire", v, () => c.must("/v1/admin/catalog/retire", { version: v })).then(() =>
      retired.add(v),
    );
  await publish(0.05, 3);
  tellAll({ arrays: true });
  await publish(0.15, 4);
  await publish(0.25, 5);
  await publish(0.35, 6);
  await step(0.5, "amend", 5, () =>
    c.must("/v1/admin/catalog/amend", { file: { name: "5.yaml", source: AMENDED } }),
  );
  await step(0.58, "rollback", 6, () => c.must("/v1/admin/catalog/rollback", { version: 6 }));
  await publish(0.62, 7);
  await retire(0.7, 1);
  await retire(0.85, 3);
}
let backedUp;
async function backup() {
  for (await at(0.75); !backedUp && !skip.includes("backup"); await sleep(500)) {
    const t0 = now();
    await c.cli("backup", `${w.dir}/backup`).then(
      () => (backedUp = { t0, t: now() }),
      () => {},
    );
  }
}

// Faults. Writers to sixteen further groups, and so to every shard, show whether verdicts still come.
const probes = Array.from({ length: 16 }, () => ({ acked: 0 }));
async function probe(p, g) {
  const token = w.token(`probe${g}`);
  for (let seq = 1; running; seq++, await sleep(250)) {
    const res = await c.call(
      `/v1/spaces/probe${g}:x/edits`,
      {
        version: 2,
        writer: "p",
        edits: [
          { seq, ops: [{ op: "create", collection: "loads", id: "p", set: { text: `${seq}` } }] },
        ],
      },
      { token, ms: 1000 },
    );
    if (res.body.verdicts?.[0].status === "applied") p.acked = seq;
    else return odd("a probe", res);
  }
}
async function served(fault) {
  const before = probes.map((p) => p.acked),
    t0 = now(),
    stuck = () => probes.filter((p, i) => p.acked < before[i] + 2).length;
  await until(30000, () => !stuck() || !running);
  if (running) log("available", { fault, t0, stuck: stuck() });
}
async function faults() {
  const r = rng(`${seed}/faults`),
    one = () => r.pick(c.nodes),
    others = (x) => r.shuffle(c.nodes.filter((o) => o !== x)),
    hold = () => sleep(r.int(500, 3500));
  const copyDisk = async (x) => {
    x.process.kill("SIGSTOP");
    await sleep(200);
    await sh("cp", "-a", x.data, `${x.data}.old`);
    x.process.kill("SIGCONT");
    await sleep(r.int(1500, 4000));
  };
  const oldDisk = (x) => {
    fs.rmSync(x.data, { recursive: true });
    fs.renameSync(`${x.data}.old`, x.data);
  };
  const kinds = {
    async "kill-one"(name) {
      const x = one();
      await c.stop(x);
      await served(name);
      await (r() < 0.4 ? sleep(10000) : hold());
      c.start(x);
    },
    async "kill-all"() {
      await c.destroy();
      await sleep(r.int(0, 1000));
      for (const x of r.shuffle(c.nodes)) {
        c.start(x);
        await sleep(r.int(0, 500));
      }
    },
    async "pause-one"(name) {
      const x = one();
      x.process.kill("SIGSTOP");
      await served(name);
      await hold();
      x.process.kill("SIGCONT");
    },
    async "pause-most"() {
      const xs = others(one());
      xs.forEach((x) => x.process.kill("SIGSTOP"));
      await hold();
      for (const x of xs) {
        x.process.kill("SIGCONT");
        await sleep(r.int(0, 500));
      }
    },
    async "cut-off"(name) {
      c.isolate(one());
      await served(name);
      await hold();
      c.heal();
    },
    async "cut-one-way"(name) {
      c.isolate(one(), r.pick(["i", "o"]));
      await served(name);
      await hold();
      c.heal();
    },
    async "cut-one-link"(name) {
      const [a, b] = r.shuffle(c.nodes);
      c.cut(`${a.i}>${b.i}`, `${b.i}>${a.i}`);
      await served(name);
      await hold();
      c.heal();
    },
    async "kill-two"() {
      const xs = r.shuffle(c.nodes).slice(0, 2);
      await Promise.all(xs.map((x) => c.stop(x)));
      await hold();
      xs.forEach((x) => c.start(x));
    },
    async "split-with-one-dead"(name) {
      const x = one(),
        { shard } = r.pick(c.status.placement);
      await c.stop(x);
      if (c.status.placement.length < 10)
        await c.call("/v1/admin/cluster/split", { shard }, { patience: 3000 });
      await served(name);
      c.start(x);
    },
    async "lose-answers"() {
      const x = one();
      c.cut(`${x.i}>c`);
      await hold();
      await c.stop(x);
      c.heal();
      c.start(x);
    },
    async "restart-with-one-dead"(name) {
      const x = one();
      await c.stop(x);
      await sleep(5500);
      for (const o of others(x).slice(0, 2)) {
        await c.stop(o, r.pick(["SIGTERM", "SIGKILL"]));
        c.start(o);
        await served(name);
        await until(20000, () => o.isReady());
        await sleep(1000);
      }
      c.start(x);
    },
    async "empty-disk"() {
      const x = one();
      await c.stop(x);
      fs.rmSync(x.data, { recursive: true });
      c.start(x);
    },
    async "old-disk"() {
      const x = one();
      await copyDisk(x);
      await c.stop(x);
      oldDisk(x);
      c.start(x);
    },
    async "old-disk-worst"() {
      // C lags, A and B acknowledge, A dies, and B comes back with a disk from before.
      const b = one(),
        [a, lagging] = others(b);
      await copyDisk(b);
      c.isolate(lagging);
      await sleep(r.int(1500, 3500));
      await Promise.all([c.stop(a), c.stop(b)]);
      oldDisk(b);
      c.start(b);
      c.heal();
      await sleep(3000);
      c.start(a);
    },
    async split() {
      if (c.status.placement.length < 10)
        await c.call("/v1/admin/cluster/split", { shard: r.pick(c.status.placement).shard });
      await sleep(r.int(0, 600));
      if (r() < 0.7) {
        const x = one();
        await c.stop(x);
        await sleep(r.int(0, 1500));
        c.start(x);
      }
    },
  };
  const hardware = opt.hardware && hardwareFaults(c, r, served),
    names = opt.faults
      ? opt.faults.split(",").filter((k) => k !== "none")
      : [...Object.keys(hardware || kinds), "split"];
  Object.assign(kinds, hardware);
  for (let queue = []; now() < end && names.length; await sleep(r.int(300, 1500))) {
    const name = (queue = queue.length ? queue : r.shuffle(names)).pop(),
      t0 = now();
    say(name);
    await kinds[name](name);
    log("fault", { name, t0 });
    if (!(await c.settled(120000)))
      return wrong(
        "D68",
        "the cluster did not recover within two minutes",
        `after ${name}: ${JSON.stringify(c.status)}`,
      );
  }
}

const background = [...SPACES.map(follower), ...SPACES.map(copier), feeder()];
const work = [
  ...devices.map(life),
  storms(),
  ...WRITERS.map(writer),
  turns(),
  reader(0),
  reader(1),
  reader(2),
  ...Object.values(jobs)
    .filter((j) => j.mobile)
    .map(mover),
  eraser(),
  catalog(),
  backup(),
  ...probes.map(probe),
  ...[0, 1].map((lane) => rejections({ c, w, log, seed, lane, running: () => running })),
];
await faults();
await at(1);
if (opt.hardware) for (const x of c.nodes) setClock(x, 0);
running = false;
tellAll({ writing: false, storm: null });
await Promise.all(work);
await Promise.all(errands);

async function unfinished(d) {
  const { message } = await stuck(`${d.a} is ${d.heard.status}`);
  wrong("P13", "a device did not finish syncing", message);
}

say("edits have stopped, and every device reconnects");
await Promise.all(
  devices.map(async (d) => {
    await d.upgrade();
    d.set({ online: true });
    if (!(await d.ask({ drain: true }, "drained", 240000))) await unfinished(d);
  }),
);
const fresh = live().map((v) => device(`new${v}`, v));
await Promise.all(fresh.map((d) => d.start()));
await Promise.all(
  [...devices, ...fresh].map(
    async (d) => (await d.ask({ finish: true }, "finished", 120000)) || unfinished(d),
  ),
);
following = false;
await Promise.all(background);
async function everything(cluster, more, versions) {
  for (const space of SPACES)
    for (const v of versions)
      for (const deleted of more.final ? [false, true] : [false]) {
        const t0 = now(),
          page = (name) =>
            cluster.all(
              space,
              `records/${name}?version=${v}&retired=true&deleted=${deleted}`,
              "records",
            ),
          list = await page("jobs");
        log("http", {
          v,
          t0,
          space,
          deleted,
          records: v < 4 || deleted ? list : withPhotos(list, await page("photos")),
          ...more,
        });
      }
}
await everything(c, { a: "reader", final: true }, published);
let listed = "";
for (const space of SPACES) {
  const x = {
    space,
    log: await c.all(space, "log", "edits"),
    conflicts: await c.all(space, "conflicts?version=2", "conflicts"),
    rejections: await c.all(space, "rejections", "rejections"),
  };
  log("space", x);
  listed += JSON.stringify(x);
}
for (const j of Object.values(jobs).filter((j) => j.merges)) {
  const space = places[j.id].at(-1),
    get = (path, raw) => c.call(`/v1/spaces/${space}/${path}`, undefined, { raw }),
    ref = (await get(`records/jobs/${j.id}?version=2`)).body.scan;
  let res;
  if (ref) {
    await until(
      45000,
      async () => (res = await get(`files/${ref.split(":")[1]}`, true)).status === 200,
      500,
    );
    log("file", {
      job: j.id,
      ref,
      status: res.status,
      hash: crypto.createHash("sha256").update(res.body).digest("hex"),
    });
  }
  log("history", {
    job: j.id,
    space,
    values: [
      ...new Set(
        (await c.all(space, `records/jobs/${j.id}/history?version=2`, "conflicts"))
          .filter(Boolean)
          .map((x) => x.lost.field === "shared" && x.lost.value),
      ),
    ],
  });
}
log("migrations", {
  entries: (await c.cli("log", SPACES[0], "--json"))
    .trim()
    .split("\n")
    .map((l) => JSON.parse(l))
    .filter((x) => x.type === "migration"),
});
if (backedUp) {
  const other = await Cluster.found(w, 1, ["--shards", "3"]);
  // A move that the backup caught half way is finished by the new cluster. A first pass over the spaces waits for that.
  await other
    .cli("restore", `${w.dir}/backup`)
    .then(async () => {
      for (const s of [...SPACES, ...SPACES])
        await other.all(s, "records/jobs?version=2", "records");
    })
    .then(
      () => everything(other, { a: "backup", ...backedUp }, [2]),
      (e) => wrong("D77", "a backup could not be restored", e.message),
    );
  await other.destroy();
  for (const line of internalErrors()) wrong("D68", "a node met an internal error", line);
  fs.rmSync(other.dir, { recursive: true });
}

// The devices' files are searched as they lie, with the apps still running, and the nodes' once the time for an erasure is up.
const control = secret(seed, "e0"),
  secrets = [control, ...erased.values()],
  lastErasure = now();
await sleep(2000);
log("search", { where: "devices", control, found: search(`${w.dir}/devices`, secrets) });
await Promise.all([...devices, ...fresh].map((d) => d.p.end()));
if (!skip.includes("load")) {
  say("overload, and edits of 1 MB");
  const { stress } = await import("./load.mjs");
  await stress({ c, w, log, say });
}
if (!skip.includes("disks")) {
  say("searching the nodes' files");
  let found; // The documents also allow a node five minutes after it starts. A value that a space still lists is not waited for.
  await until(
    Math.max(lastErasure + ERASE_WITHIN * 1000, ...c.nodes.map((x) => x.started + 300000)) -
      now() +
      15000,
    () =>
      Object.keys((found = c.nodes.reduce((f, x) => search(x.data, secrets, f), {}))).every(
        (s) => s === control || listed.includes(s),
      ),
    5000,
  );
  log("search", { where: "nodes", control, found });
}
await c.destroy();
for (const line of internalErrors()) wrong("D68", "a node met an internal error", line);

const events = load(`${w.dir}/record`),
  result = check(events);
const missed = opt.tamper ? tamper(events, result) : 0;
w.keep = opt.keep || result.violations.length > 0;
report(result);
process.exit(result.violations.length || missed ? 1 : 0);
