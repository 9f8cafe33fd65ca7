// One launch of one device, with the real SDK on SQLite. It records each step before it takes the next.
// With `dieAt`, it sends itself SIGKILL after that many SQL statements, which is mostly inside a transaction.
import fs from "node:fs";
import { pathToFileURL } from "node:url";
import { requireDependency } from "../../harness/devices/load-sdk.js";
import { now, rng, sdk, sleep } from "../lib.mjs";
import { choose, collections, judge, newJob, SECOND_INITIAL, SPACES } from "./model.mjs";

const o = JSON.parse(process.argv[2]),
  { a, v, state } = o,
  r = rng(`${o.seed}/${a}/${o.launch}`),
  fd = fs.openSync(`${o.dir}/record/${a}.ndjson`, "a"),
  log = (e, x) => fs.writeSync(fd, `\n${JSON.stringify({ e, a, v, t: now(), ...x })}`),
  crash = (x) => log("crash", { error: String(x?.stack ?? x) });
for (const e of ["uncaughtException", "unhandledRejection"])
  process.on(e, (x) => (crash(x), process.exit(3)));
process.on("disconnect", () => process.exit(0));

const Database = requireDependency("better-sqlite3"),
  statement = Object.getPrototypeOf(new Database(":memory:").prepare("select 1")),
  { run } = statement;
let statements = 0;
statement.run = function (...args) {
  const result = run.apply(this, args);
  if (++statements === o.dieAt && state.mortal) {
    log("dies", { inTransaction: this.database.inTransaction });
    process.kill(process.pid, "SIGKILL");
  }
  return result;
};

const { open, sqlite } = await sdk(),
  { schema } = await import(pathToFileURL(`${o.dir}/v${v}.mjs`)),
  db = await open({
    url: o.urls,
    schema,
    storage: sqlite(`${o.dir}/devices/${a}.db`),
    spaces: SPACES,
    token: o.token,
    connect: false,
    onError: crash,
  });
const keyOf = (edit) => edit.ops.find((op) => op.collection === "marks")?.id,
  // An edit that only creates a lost customer goes just ahead of a retry that changes that customer. It has no mark.
  isAheadOfRetry = (edit, next) =>
    edit.ops.length > 0 &&
    edit.ops.every(
      (op) =>
        op.op === "create" &&
        op.collection.split(".")[0] === "customers" &&
        Object.keys(op.set ?? {}).length === 0 &&
        next?.space === edit.space &&
        next.ops.some((x) => x.collection === op.collection && x.id === op.id),
    ),
  views = () =>
    Object.fromEntries(
      SPACES.map((space) => [
        space,
        Object.fromEntries(collections(v).map((c) => [c, db.space(space)[c].list()])),
      ]),
    ),
  queues = () => ({
    pending: pendingSaves().map(keyOf),
    setAside: db.setAside.map(keyOf),
    rejected: db.rejected.map((x) => [keyOf(x), x.code]),
    restores: db.details.restores,
    unmarked: [...pendingSaves(), ...db.setAside, ...db.rejected].find((edit) => !keyOf(edit)),
  });
// A restore makes such a create pending again, but not a retry that was rejected. So each launch knows those that were seen ahead of one.
const aheadFile = `${o.dir}/devices/${a}.ahead`,
  ahead = new Set(fs.readFileSync(aheadFile, { encoding: "utf8", flag: "a+" }).split("\n"));
function pendingSaves() {
  return db.pending.filter((edit, i, all) => {
    if (!ahead.has(edit.key) && isAheadOfRetry(edit, all[i + 1])) {
      fs.appendFileSync(aheadFile, `\n${edit.key}`);
      ahead.add(edit.key);
    }
    return !ahead.has(edit.key);
  });
}
// Whole views would fill the disk, so the device judges each at once, and records only the result and its own marks.
function read(more) {
  const all = Object.entries(views());
  log("read", {
    ...queues(),
    ...more,
    marks: all.flatMap(([, x]) => x.marks.map((m) => m.id).filter((id) => id.startsWith(`${a}-`))),
    wrongs: all.flatMap(([space, x]) => judge(v, x).map((wrong) => [...wrong, space])),
  });
}

// It creates a job for the office to move. Once it shows that job in another space, it gives the id to a new one.
const madeHere = new Map();
function ownJob(space, key) {
  const create = (id, initial) => ({
      op: "create",
      c: "jobs",
      id,
      initial,
      values: newJob(v, initial),
    }),
    hasLeft = (id) => SPACES.some((x) => db.space(x).jobs.get(id)) && !db.space(space).jobs.get(id),
    id = madeHere.get(space);
  if (id && hasLeft(id)) {
    madeHere.delete(space);
    return create(id, SECOND_INITIAL + r.int(0, 90));
  }
  if (id || r() > 0.1) return;
  madeHere.set(space, `mobile_${key}`);
  return create(`mobile_${key}`, r.int(10, 90));
}

let n = o.launch * 10000;
async function write() {
  const space = r.pick(SPACES),
    key = `${a}-${++n}`,
    tick = Math.floor((now() - o.began) / 1200),
    chosen =
      (o.ownJobs && ownJob(space, key)) || choose({ a, key, v, s: db.space(space), r, tick });
  if (!chosen) return;
  const { values, ...what } = chosen;
  log("edit", { key, space, ...chosen });
  try {
    const { verdict } = await db.transact(space, (tx) => {
      if (what.op === "create") tx[what.c].create({ id: what.id, ...values });
      else tx[what.c][what.op](what.id, values);
      const job = what.c === "jobs" ? what.id : null;
      tx.marks.create({ id: key, job, what: JSON.stringify({ ...what, v }) });
    });
    log("saved", { key });
    verdict.then((x) => log("verdict", { key, ...x }));
  } catch (e) {
    log("failed", { key, code: e.code, error: e.message });
  }
}

// Retries what was rejected because a restore had lost its record, and each delete of a customer that had come into use.
async function repeat() {
  for (const edit of db.rejected.filter((x) =>
    ["record_missing", "record_in_use"].includes(x.code),
  )) {
    const saw =
      edit.code === "record_in_use" &&
      db
        .space(edit.space)
        .marks.list()
        .map((x) => x.id);
    log("retry", { keys: [keyOf(edit)], saw });
    await edit.retry().catch((e) => log("unretried", { key: keyOf(edit), code: e.code }));
    pendingSaves();
  }
}

const obey = () => (state.online ? db.connect() : db.disconnect());
let busy;
process.on("message", async (m) => {
  Object.assign(state, m.state);
  obey();
  if (!m.ask) return;
  await busy;
  await db.synced();
  if (m.ask === "repeat") await repeat().then(() => db.synced());
  else log("final", { ...queues(), views: views() });
  process.send(m.ask);
});
read({ launch: o.launch });
obey();
process.send("up");
setInterval(() => state.online && db.status === "offline" && db.connect(), 1000);
setInterval(read, 900);
(async () => {
  for (; ; await sleep(1000)) {
    const since = now();
    await db.synced();
    log("synced", { since });
  }
})();
for (;;) {
  if (state.writing)
    await (busy =
      r() < 0.02 ? repeat() : Promise.all(Array.from({ length: r() < 0.1 ? 6 : 1 }, write)));
  await sleep(r.int(20, 200));
}
