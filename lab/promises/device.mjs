// One launch of one device: the real SDK on SQLite. It writes each thing that it does and sees to its record before going on,
// so the record is whole when the process is killed.
import crypto from "node:crypto";
import fs from "node:fs";
import { pathToFileURL } from "node:url";
import { now, rng, sdk, sleep } from "./lib.mjs";
import { cellsOf, changes, choose, follows, world } from "./model.mjs";

const o = JSON.parse(process.argv[2]),
  { a, v, seed } = o,
  state = o.state,
  r = rng(`${seed}/${a}/${o.launch}`),
  jobs = world(seed, o.seconds),
  spaces = follows(a);
const file = `${o.dir}/record/${a}.ndjson`,
  past = fs.existsSync(file) ? fs.readFileSync(file, "utf8") : "";
if (past && !past.endsWith("\n"))
  fs.truncateSync(file, Buffer.byteLength(past.slice(0, past.lastIndexOf("\n") + 1)));
const fd = fs.openSync(file, "a"),
  log = (e, x) => fs.writeSync(fd, JSON.stringify({ e, a, t: now(), ...x }) + "\n");
const tell = (m) => process.send(m, () => {});
for (const e of ["uncaughtException", "unhandledRejection"])
  process.on(e, (x) => (log("crash", { error: String(x?.stack ?? x) }), process.exit(3)));
process.on("disconnect", () => process.exit(0));

let n = 0,
  doubtful;
const keys = new Map(),
  undecided = new Set();
for (const line of past.split("\n").slice(0, -1)) {
  if (line.startsWith('{"e":"read"')) continue;
  const x = JSON.parse(line);
  if (x.e === "edit") n = doubtful = x.n;
  if (x.e === "saved") {
    keys.set(x.key, x.n);
    undecided.add(x.n);
  }
  if (x.e === "saved" || x.e === "failed") doubtful = undefined;
  if (x.e === "verdict") undecided.delete(x.n);
}
const { open, sqlite } = await sdk(),
  { schema } = await import(pathToFileURL(`${o.dir}/v${v}.mjs`));
const db = await open({
  url: o.urls,
  schema,
  storage: sqlite(`${o.dir}/devices/${a}.db`),
  spaces,
  token: o.token,
  connect: false,
  // A third of all launches are on a network that refuses WebSockets.
  blocksWebSockets: rng(`${seed}/network/${a}/${o.launch}`)() < 1 / 3,
  onError: (e) => log("crash", { error: String(e?.stack ?? e) }),
});
const await_ = (n, verdict) => verdict.then((x) => log("verdict", { n, ...x }));
const newKey = () => db.pending.findLast((p) => !keys.has(p.key))?.key;
// An edit that the last launch was killed in the middle of is either in the queue or was never saved.
if (doubtful) {
  const key = newKey();
  if (key === undefined) log("failed", { n: doubtful, code: "killed" });
  else {
    keys.set(key, doubtful);
    log("saved", { n: doubtful, key });
  }
}
log("launch", { v, pending: db.pending.map((p) => keys.get(p.key) ?? -1) });
for (const p of db.pending) {
  undecided.delete(keys.get(p.key));
  await_(keys.get(p.key), p.verdict);
}
for (const x of db.rejected)
  if (undecided.delete(keys.get(x.key)))
    log("verdict", { n: keys.get(x.key), status: "rejected", code: x.code, reason: x.reason });
for (const n of undecided) log("verdict", { n, status: "applied", implied: true }); // It has left the queue, and is not rejected.

let status;
const last = new Map();
db.subscribe(() => {
  if (db.status !== status) {
    log("status", { v, status: (status = db.status) });
    tell({ status });
  }
});
// The device's store will have changed by the end of the run, so each launch copies it at the first such read.
function keepEvidence(space, orphans) {
  const [store, copy] = [`${o.dir}/devices/${a}.db`, `${o.dir}/evidence-${a}-${o.launch}.db`];
  if (fs.existsSync(copy)) return;
  for (const end of ["", "-wal"])
    if (fs.existsSync(store + end)) fs.copyFileSync(store + end, copy + end);
  log("evidence", { v, space, orphans, copy });
}
function shown(space) {
  const s = db.space(space),
    list = s.jobs.list();
  if (v < 4) return list;
  const photos = s.photos.list(),
    orphans = photos.filter((p) => !list.some((j) => j.id === p.job));
  if (orphans.length > 0) keepEvidence(space, orphans);
  return [
    ...list.map((j) => ({
      ...j,
      photos: photos.filter((p) => p.job === j.id).map(({ job: _job, ...p }) => p),
    })),
    ...orphans.map((p) => ({ id: `orphan ${p.id} of ${p.job}` })),
  ];
}
function read(more) {
  // Only the records that have changed since this launch's last read are written out.
  const delta = {},
    gone = new Set(last.keys());
  for (const space of spaces)
    for (const rec of shown(space)) {
      const k = `${space}/${rec.id}`,
        text = JSON.stringify(rec);
      gone.delete(k);
      if (last.get(k) !== text) {
        last.set(k, text);
        delta[k] = rec;
      }
    }
  for (const k of gone) {
    last.delete(k);
    delta[k] = null;
  }
  log("read", { v, delta, ...more });
}

// The number of each actor's last marked edit that a record shows.
const marksOf = (rec) =>
  Object.fromEntries(
    Object.entries(rec)
      .filter(([f, mark]) => f.startsWith("mark_") && mark)
      .map(([f, mark]) => [f.slice("mark_".length), Number(mark.split("#")[1])]),
  );

const forms = new Map(); // These are older copies of records, as a form that has been open for a while shows them.
async function write(hot) {
  const space = hot ? jobs[hot].space : r.pick(spaces),
    s = db.space(space),
    all = shown(space);
  const still = r() < (db.pending.length > 30 ? 0.85 : 0.5); // Late edits are slow, so a device with a long queue makes fewer.
  const dead = s.jobs.list({ deleted: true }).find((j) => jobs[j.id]?.owners.alive === a);
  let rec = hot
      ? all.find((j) => j.id === hot)
      : r.pick(all.filter((j) => jobs[j.id] && !jobs[j.id].mobile === still)),
    sets,
    form;
  if (dead && !hot && r() < 0.15) {
    rec = dead;
    sets = { alive: true };
  }
  if (!rec) return;
  const job = jobs[rec.id];
  if (!sets) {
    if (!hot && !forms.has(rec.id) && r() < 0.1)
      return void forms.set(rec.id, { space, rec: s.jobs.get(rec.id) });
    sets = choose({ a, n: n + 1, v, job, rec, r, seed, arrays: state.arrays });
    if (!sets) return;
    if (
      forms.get(rec.id)?.space === space &&
      !Object.keys(sets).some((f) => f.includes(":") || f === "alive" || f === "status")
    )
      rec = form = forms.get(rec.id).rec;
  }
  if ("scan" in sets) {
    sets.scan = await db.files.add(crypto.randomBytes(r.int(100, 60000)), { type: "image/jpeg" });
    if (!s.jobs.get(rec.id)) return;
  }
  const writes = Object.entries(sets).map(([f, x]) => [rec.id, f, x]),
    photo = writes.find(([, f]) => /^(caption|stars):/.test(f)),
    patch = changes(v, rec, sets);
  // A note is sometimes written to a second job in the same edit, which must then be applied or refused as a whole.
  const second =
    sets.note &&
    !form &&
    job.merges &&
    !job.mobile &&
    all.find((j) => j !== rec && jobs[j.id]?.merges && !jobs[j.id].mobile);
  if (second) writes.unshift([second.id, `mark_${a}`, `${a}#${n + 1}`]);
  if (second && sets.note.startsWith("BAD"))
    writes[0][1] = jobs[second.id].owners.fax === a && v < 3 ? "fax" : undefined;
  const extra = second && writes[0][1] ? writes[0] : void (second && writes.shift());
  for (const [id] of writes) forms.delete(id);
  log("edit", {
    n: ++n,
    v,
    space,
    writes,
    ...("shared" in sets && { shown: rec.shared }),
    ...("count" in sets && { typed: { figure: patch.count, marks: marksOf(rec) } }),
    ...(form && { form: true }),
    ...(patch.address && { carried: cellsOf(v, { address: patch.address }) }),
  });
  try {
    const done = await (form
      ? s.jobs.update(form, { ...form, ...patch })
      : db.transact(space, (tx) => {
          if ("alive" in sets)
            return void (sets.alive ? tx.jobs.restore(rec.id) : tx.jobs.delete(rec.id));
          if (extra) tx.jobs.update(extra[0], { [extra[1]]: extra[2] });
          if (photo) {
            const [field, id] = photo[1].split(":"),
              x = photo[2],
              has = rec.photos.some((p) => p.id === id);
            if (v >= 4) {
              if (x === null) tx.photos.delete(id);
              else {
                if (has) tx.photos.update(id, { [field]: x });
                else tx.photos.create({ id, job: rec.id, url: "u", caption: x });
              }
            } else
              tx.jobs.update(
                rec.id,
                ({ photos }) =>
                  void (x === null
                    ? photos.splice(
                        photos.findIndex((p) => p.id === id),
                        1,
                      )
                    : has
                      ? (photos.find((p) => p.id === id)[field] = x)
                      : photos.push({ id, url: "u", caption: x })),
              );
          }
          if (Object.keys(patch).length)
            tx.jobs.update(rec.id, (draft) => void Object.assign(draft, patch));
        }));
    const key = newKey();
    keys.set(key, n);
    log("saved", { n, key });
    await_(n, done.verdict);
    if (job.nursery && photo) tell({ child: photo[1].slice(8), job: rec.id, space });
  } catch (e) {
    log("failed", { n, code: e.code ?? "thrown", error: String(e.stack ?? e) });
  }
  if (r() < 0.1) read();
}

const obey = () => (state.online ? db.connect() : db.disconnect());
let writing = Promise.resolve();
process.on("message", async (m) => {
  if (m.state) {
    Object.assign(state, m.state);
    if ("online" in m.state) obey();
  }
  if (m.drain) {
    await writing;
    await db.synced();
    await db.files
      .uploaded()
      .catch((e) => log("crash", { error: `uploaded(): ${e.code} ${e.message}` }));
    tell({ drained: true });
  }
  if (m.finish) {
    const sync = now();
    await db.synced();
    read({ sync, final: true });
    log("final", {
      v,
      pending: db.pending.length,
      setAside: db.setAside.length,
      rejected: db.rejected.map((x) => ({ n: keys.get(x.key), code: x.code, ops: x.ops })),
      conflicts: db.conflicts.map(
        ({ space, kind, collection, id, fields, lost, won, outcome, rejected }) => ({
          space,
          kind,
          collection,
          id,
          fields,
          lost,
          won,
          outcome,
          rejected,
        }),
      ),
    });
    tell({ finished: true });
  }
});
read();
obey();
tell({ up: true });
setInterval(read, 500);
setInterval(() => state.online && db.status === "offline" && db.connect(), 1500); // An app does this when the network changes.
(async () => {
  for (;;) {
    const sync = now();
    try {
      await db.synced();
      read({ sync });
    } catch (e) {
      return log("refused", { v, code: e.code });
    }
    await sleep(r.int(200, 1500));
  }
})();
for (;;) {
  const hot = state.storm && Object.values(jobs[state.storm].owners).includes(a) && state.storm;
  if (state.writing && (hot || a[0] !== "h")) await (writing = write(hot));
  await sleep(
    hot
      ? hot === "hot-array"
        ? r.int(40, 200)
        : r.int(2, 12)
      : state.backlog
        ? 3
        : r.int(10, db.pending.length > 60 ? 600 : 150),
  );
}
