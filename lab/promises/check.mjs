// Judges a record against the promises. It needs no cluster:
//   tsx lab/promises/check.mjs DIRECTORY/record [--tamper] [--all]
// `--tamper` also spoils the record in many ways, one at a time, and fails unless each is caught.
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import {
  DEVICES,
  SPACES,
  cellsOf,
  follows,
  isPart,
  secret,
  sees,
  translate,
  world,
} from "./model.mjs";

export const load = (dir) =>
  fs
    .readdirSync(dir)
    .flatMap((f) =>
      fs
        .readFileSync(`${dir}/${f}`, "utf8")
        .split("\n")
        .slice(0, -1)
        .map((l) => JSON.parse(l)),
    )
    .sort((a, b) => a.t - b.t);
const canon = (x) =>
  JSON.stringify(x, (_, v) =>
    v && typeof v === "object" && !Array.isArray(v)
      ? Object.fromEntries(Object.entries(v).sort(([a], [b]) => (a < b ? -1 : 1)))
      : v,
  );
const push = (m, k, x) => (m.get(k) ?? m.set(k, []).get(k)).push(x),
  short = (x) => JSON.stringify(x)?.slice(0, 420);
const flat = new WeakMap();
class Floor {
  // For each actor, the highest edit that was known to be decided at each moment. All of its earlier edits must be decided too (P5).
  steps = new Map();
  raise(a, n, t) {
    if (n > (this.steps.get(a)?.at(-1)[1] ?? 0)) push(this.steps, a, [t, n]);
  }
  at(t) {
    const out = {};
    for (const [a, s] of this.steps) {
      let lo = 0,
        hi = s.length;
      while (lo < hi) {
        const m = (lo + hi) >> 1;
        if (s[m][0] < t) lo = m + 1;
        else hi = m;
      }
      if (lo) out[a] = s[lo - 1][1];
    }
    return out;
  }
}

export function check(events, judged = () => true) {
  // `judged` can leave reads out, to save time.
  const kinds = new Map();
  for (const x of events) push(kinds, x.e, x);
  const of = (e) => kinds.get(e) ?? [],
    run = of("run")[0],
    jobs = world(run.seed, run.seconds),
    violations = [],
    seen = new Set(),
    notes = [];
  const stats = {
    edits: 0,
    rejected: 0,
    reads: 0,
    cells: 0,
    conflicts: 0,
    hidden: 0,
    faults: of("fault").length,
    moves: 0,
    late: 0,
    erasures: 0,
    kills: of("killed").length,
    cases: of("case").length,
  };
  const time = (t) => `${((t - run.t) / 1000).toFixed(2)} s`;
  const bad = (promise, kind, detail, key = detail) =>
    seen.has(`${promise}${kind}${key}`) ||
    (seen.add(`${promise}${kind}${key}`), violations.push({ promise, kind, detail }));
  for (const x of of("wrong")) bad(x.promise, x.kind, `${x.detail} at ${time(x.t)}`);
  for (const x of of("crash")) bad("P3", "the SDK threw an error", `${x.a}: ${x.error}`);
  if (of("space").length < SPACES.length || !of("migrations").length)
    bad("-", "the record is incomplete", "");

  // What was written, and what became of it according to its author.
  const edits = new Map(),
    name = (e) => `${e.a}#${e.n} (v${e.v}, to ${e.space} at ${time(e.t)}: ${short(e.writes)})`;
  for (const x of of("edit")) edits.set(`${x.a}#${x.n}`, { ...x, logged: [] });
  for (const x of of("saved")) edits.get(`${x.a}#${x.n}`).saved = x.t;
  for (const x of of("failed")) {
    edits.get(`${x.a}#${x.n}`).failed = x.t;
    if (x.code !== "killed")
      bad(
        "D20",
        `a good write failed with ${x.code}`,
        `${name(edits.get(`${x.a}#${x.n}`))}: ${x.error}`,
      );
  }
  for (const x of of("verdict")) {
    const e = edits.get(`${x.a}#${x.n}`);
    if (!e) bad("P3", "a verdict for an edit that was never made", short(x));
    else if (e.verdict && (e.verdict.status !== x.status || e.verdict.code !== x.code))
      bad("P3", "a verdict changed", `${name(e)}: ${short(e.verdict)}, then ${short(x)}`);
    else e.verdict ??= x;
  }
  const applied = (e) => e.verdict?.status === "applied";
  for (const x of of("launch"))
    if (x.pending.includes(-1) || x.pending.some((n, i) => i && n < x.pending[i - 1]))
      bad("P5", "a queue changed across a relaunch", short(x));
  for (const x of of("repeat"))
    if (
      x.kind === "same"
        ? canon(x.body.verdicts?.[0]) !== canon(x.first)
        : x.status !== 409 || x.body.code !== x.kind || (x.kind === "gap" && x.body.next !== x.next)
    )
      bad(
        { same: "P3", number_used: "D4", gap: "D3" }[x.kind],
        "a repeated number got the wrong answer",
        short(x),
      );

  // Where each job was, and when it was erased.
  const stays = Object.fromEntries(
      Object.values(jobs).map((j) => [
        j.id,
        [{ space: j.space, from: [-Infinity, -Infinity], to: [Infinity, Infinity] }],
      ]),
    ),
    erasures = new Map();
  for (const x of of("erase")) {
    const k = x.child ?? x.job,
      o = erasures.get(k);
    erasures.set(k, {
      t0: Math.min(o?.t0 ?? Infinity, x.t0),
      t: x.ok ? x.t : (o?.t ?? Infinity),
      space: x.space,
    });
    stats.erasures += x.ok;
  }
  const erasure = (job, f) => erasures.get(job) ?? erasures.get(f?.split(":")[1]),
    touched = (e) => e.writes.map(([j, f]) => erasure(j, f)).find(Boolean);
  for (const m of of("move")) {
    const s = stays[m.job];
    if (m.status === 200) {
      stats.moves++;
      s.at(-1).to = [m.t0, m.t];
      s.push({ space: m.to, from: [m.t0, m.t], to: [Infinity, Infinity] });
    } else if (m.doubt && erasures.has(m.job)) {
      s.at(-1).to = [m.t0, Infinity];
      s.push({ space: m.to, from: [m.t0, Infinity], to: [Infinity, Infinity] });
    }
  }
  const maybeIn = (job, space, t0, t) =>
    stays[job].some((s) => s.space === space && s.from[0] <= t && s.to[1] >= t0);
  const surelyIn = (job, space, t0, t) =>
    stays[job].some((s) => s.space === space && s.from[1] <= t0 && s.to[0] >= t);

  // The server's logs are a claim. They must hold each edit once, in its author's order, with its verdict and its version.
  const spaces = new Map(of("space").map((x) => [x.space, x])),
    arrivals = {},
    kept = new Map();
  const editOf = (subject, ops) => {
    const ns = [...JSON.stringify(ops ?? []).matchAll(new RegExp(`${subject}#(\\d+)`, "g"))].map(
      (m) => +m[1],
    );
    return ns.length ? edits.get(`${subject}#${Math.max(...ns)}`) : undefined;
  };
  for (const [space, { log, rejections }] of spaces) {
    const last = {},
      stay = {},
      count = {},
      real = [];
    for (const x of log) {
      for (const op of x.ops)
        if (op.op === "arrive" && op.collection === "jobs") {
          arrivals[op.id] = (arrivals[op.id] ?? 0) + 1;
          stay[op.id] = stays[op.id]
            .map((s, i) => (i && s.space === space ? i : 0))
            .filter(Boolean)[(count[op.id] = (count[op.id] ?? -1) + 1)];
        }
      const e = x.subject && editOf(x.subject, x.rejection?.ops ?? x.ops);
      if (!e) continue;
      if (x.status === "applied") real.push(x.position);
      stats.late += !!x.via;
      e.logged.push({ ...x, space, stay: stay[e.writes[0][0]] ?? 0 });
      if (e.n <= (last[e.a] ?? 0))
        bad(
          "P5",
          "a log has a device's edits out of order",
          `${space} #${x.position} is ${name(e)}, after ${e.a}#${last[e.a]}`,
        );
      if (x.version !== e.v)
        bad(
          "P11",
          "an edit is logged under another version",
          `${name(e)} is logged as v${x.version}`,
        );
      last[e.a] = e.n;
    }
    for (const x of rejections) {
      const e = editOf(x.subject, x.ops);
      if (e) kept.set(e, x);
    }
    const got = of("stream").find((x) => x.space === space)?.positions ?? [],
      has = new Set(got);
    if (got.some((p, i) => i && p <= got[i - 1]))
      bad("D16", "a stream of changes repeated or went back", space);
    if (real.some((p) => !has.has(p)))
      bad(
        "D16",
        "a stream of changes skipped an edit",
        `${space} #${real.filter((p) => !has.has(p)).slice(0, 9)}`,
      );
  }
  for (const j of Object.values(jobs))
    if (!j.doomed && (arrivals[j.id] ?? 0) !== stays[j.id].length - 1)
      bad(
        "D48",
        "a record moved more or less often than was asked",
        `${j.id}: ${arrivals[j.id]} arrivals, ${stays[j.id].length - 1} moves`,
      );
  const actions = of("migrations")[0]?.entries.map((x) => `${x.action} ${x.version}`) ?? [];
  for (const x of of("catalog"))
    if (actions.filter((a) => a === `${x.action} ${x.v}`).length !== 1)
      bad("P11", "a migration is not in the log exactly once", `${x.action} ${x.v}: ${actions}`);

  // Each cell's writes, in the order in which they must take effect. Only `shared` takes its order from the log.
  const history = new Map(),
    fields = new Map(
      Object.keys(jobs).map((id) => [
        id,
        new Set(
          [...Object.keys(jobs[id].first), ...Object.keys(jobs[id].owners), "scan", "risk"].filter(
            (f) => f !== "alive",
          ),
        ),
      ]),
    ),
    byJob = new Map();
  for (const e of edits.values())
    for (const [job, f, value] of e.writes) {
      push(history, `${job}/${f}`, { e, value });
      push(byJob, `${job}/${e.a}`, e);
      if (f !== "alive") fields.get(job).add(f);
    }
  const rank = ({ e }) => (e.logged[0] ? e.logged[0].stay * 1e9 + e.logged[0].position : Infinity);
  for (const [k, h] of history) if (k.endsWith("/shared")) h.sort((x, y) => rank(x) - rank(y) || 0);

  const unmatched = of("space").flatMap((x) => x.rejections);
  for (const e of edits.values()) {
    const [job, f, value] = e.writes.at(-1),
      gone = touched(e),
      v = e.verdict,
      anonymous = f === "alive" || (value === null && e.writes.length === 1);
    if (!e.saved) {
      if (e.logged.length) bad("D20", "an edit that was never saved reached the log", name(e));
      continue;
    }
    stats.edits++;
    if (!v) {
      bad("P3", "an edit never got a verdict", name(e));
      continue;
    }
    if (e.logged.length > 1)
      bad(
        "P3",
        "an edit is in the logs twice",
        `${name(e)}: ${e.logged.map((x) => `${x.space} #${x.position}`)}`,
      );
    if (!e.logged.length && !gone && !anonymous)
      bad(
        v.implied ? "P3" : "P1",
        v.implied
          ? "an edit left its device's queue and is in no log"
          : "an edit with a verdict is in no log",
        name(e),
      );
    if (e.logged[0] && e.logged[0].status !== v.status && !gone)
      bad("P3", "the log and the device have different verdicts", `${name(e)}: ${short(v)}`);
    const refusable = String(value).startsWith("BAD");
    if (applied(e)) {
      if (refusable) bad("D60", "an edit that breaks a rule was applied", name(e));
      if (gone?.t < e.t) bad("D55", "an edit to an erased record was applied", name(e));
      continue;
    }
    stats.rejected++;
    const life = history.get(`${job}/alive`) ?? [],
      birth = f.startsWith("caption:") && history.get(`${job}/${f}`)[0].e;
    const maybeDeleted = life.some(
      (d, i) =>
        !d.value &&
        d.e.t < v.t &&
        !life.slice(i + 1).some((r) => r.value && applied(r.e) && r.e.verdict.t < e.t),
    );
    const unborn = birth && birth !== e && !applied(birth) && !(f in jobs[job].first);
    if (
      !v.reason ||
      !{
        rule_refused: refusable,
        record_erased: gone?.t0 < v.t,
        record_deleted: maybeDeleted && !DEVICES.includes(e.a),
        record_missing: unborn,
      }[v.code]
    )
      bad("P3", `an edit was rejected as ${v.code} with no ground`, `${name(e)}: ${v.reason}`);
    if (!gone && !anonymous && kept.get(e)?.code !== v.code)
      bad("P16", "the server did not keep a rejected edit", `${name(e)}: ${v.code}`);
    // An edit with no values cannot be told from its author's others, so each rejection must also have a kept one to itself.
    const match = unmatched.findIndex((x) => x.subject === e.a && x.code === v.code);
    if (match >= 0) unmatched.splice(match, 1);
    else bad("P16", "the server keeps too few rejected edits", `${name(e)}: ${v.code}`);
    const final = of("final").find((x) => x.a === e.a);
    if (final && !final.rejected.some((x) => x.n === e.n && x.code === v.code))
      bad("P3", "a device did not keep a rejected edit", name(e));
  }

  // Reads. Each cell must show a write that is no older than the last one known to be decided, and that had been made.
  const acked = new Floor(),
    known = new Floor(),
    views = {},
    amend = of("catalog").find((x) => x.action === "amend") ?? { t0: Infinity, t: Infinity },
    finals = [];
  const describe = (job, f) => ({
    f,
    k: `${job}/${f}`,
    h: history.get(`${job}/${f}`) ?? [],
    gone: erasures.get(f.split(":")[1]),
    photo: /^(caption|stars):/.test(f),
  });
  const layout = new Map(
    [...fields].map(([job, fs]) => [job, [...fs].map((f) => describe(job, f))]),
  );
  const firstOf = (job, f) => (f === "alive" ? true : (jobs[job].first[f] ?? null));
  function judge(read, space, records) {
    // Returns the highest edit of each actor that this read shows.
    const { v, t, t0, own, view, who } = read,
      floor = { ...read.floor },
      shows = {};
    const factors = [...(t0 < amend.t ? [100] : []), ...(t > amend.t0 ? [10] : [])],
      when = `${who} at v${v}, ${time(t0)} to ${time(t)}, ${space}`;
    const due = (e, f) => (e.a === own ? e.saved <= t : e.n <= (f[e.a] ?? 0)) && applied(e);
    // A backup can hold an edit that is between two spaces. The restored cluster may decide it before it repeats the later erasures.
    const [erasedFrom, erasedBy] = who === "backup" ? [Infinity, Infinity] : [t0, t];
    const undecided = (e) =>
      who === "backup" && e.verdict?.code === "record_erased" && e.verdict.t > t0;
    const possible = (e) => e.t <= t && (applied(e) || undecided(e) || awaited(e));
    // A wrong final read is never passed over as the repeat of an earlier one.
    const misread = (promise, kind, detail, key) => {
      bad(promise, kind, detail, `${key}${read.final}`);
      if (read.final) bad("P1", "the final state is wrong", detail, key);
    };
    // An old app's pending address shows whole, with the parts that it only carried, until the device has the merged copy.
    const carries = (job, f, got) =>
      byJob
        .get(`${job}/${own}`)
        ?.some((e) => e.carried?.[f] === got && possible(e) && !(e.verdict?.t < t0));
    const awaited = (e) => e.a === own && e.t <= t && !((e.verdict?.t ?? e.failed) < t - 1);
    const complain = (job, f, got, h, lo, raised) => {
      const miss = h[lo]?.e,
        older = h.findLastIndex(
          (x, i) => i < lo && factors.some((k) => translate(f, x.value, x.e.v, v, k) === got),
        ),
        stale = miss && (older >= 0 || got === firstOf(job, f));
      const detail = `${when}: ${job}.${f} is ${short(got)}; it should be ${miss ? `${name(miss)}, ${miss.verdict ? `acknowledged by ${time(miss.verdict.t)}` : "pending"},` : "its first value"} or later`,
        key = `${job}/${f}/${miss?.n}`;
      if (!stale)
        misread(
          f === "depth" ? "P10" : "P2",
          "a read shows a value that it cannot have",
          detail,
          `${key}${got}`,
        );
      else if (miss.a === own) misread("P6", "a device does not read its own edit", detail, key);
      else if (isPart(f))
        misread(
          "P15",
          `somebody else's write undid an acknowledged ${f.startsWith("part:") ? "item of an array" : "part of a split field"}`,
          detail,
          key,
        );
      else if (read.final) bad("P1", "the final state is wrong", detail, key);
      else if (raised) bad("P2", "a device's view went back", detail, key);
      else if (miss.verdict.t < t0)
        bad(
          { feed: "D17", backup: "D76" }[who] ?? "P2",
          "a read misses an edit that was acknowledged before it began",
          detail,
          key,
        );
      else
        bad(
          "P5",
          "a read misses an edit although it, or a later one of its author, has been seen",
          detail,
          key,
        );
    };
    const cell = (job, { f, k, h, gone }, got, second) => {
      if (
        second &&
        f !== "shared" &&
        f !== "count" &&
        !(shows[h[0]?.e.a] > (read.floor[h[0]?.e.a] ?? 0))
      )
        return;
      if (gone?.t0 < erasedBy) {
        if (
          got !== null &&
          gone.t < erasedFrom &&
          !h.some((x) => x.e.a === own && !(x.e.verdict?.t < t0))
        )
          bad(
            "P18",
            "an erased child is shown",
            `${when}: ${k} is ${got}; its erasure in ${gone.space} returned at ${time(gone.t)}; ${name(h[0].e)}`,
            k,
          );
        return;
      }
      if (f === "count") {
        // A device cannot tell whether a copy that came whole has its pending addition. It then keeps its figure, which never falls.
        const sum = (test) => h.reduce((s, x) => s + (test(x.e) ? x.value : 0), 0),
          waits = h.some(({ e }) => e.a === own && e.t <= t && !(e.verdict?.t < t0)),
          lo = Math.max(
            sum((e) => due(e, waits ? read.floor : floor)),
            view?.floors.get(k) ?? 0,
          ),
          hi = sum(possible);
        if (got >= lo && got <= hi)
          view?.floors.set(k, got - sum((e) => awaited(e) && !(e.saved <= t)));
        if (!(got >= lo && got <= hi))
          misread(
            "D43",
            "a sum has lost or repeated an addition",
            `${when}: ${k} is ${got}, and should be from ${lo} to ${hi}`,
            `${k}${own}`,
          );
        return;
      }
      let base = h.length - 1;
      if (f !== "shared")
        for (let a = 0; a <= base;) {
          const m = (a + base) >> 1;
          if (h[m].e.t > t) base = m - 1;
          else a = m + 1;
        }
      while (base >= 0 && !due(h[base].e, floor)) base--;
      const lo = Math.max(base, view?.floors.get(k) ?? -1);
      let i = lo;
      for (; i < h.length; i++)
        if (
          i < 0
            ? factors.some((x) => translate(f, firstOf(job, f), 1, v, x) === got)
            : possible(h[i].e) &&
              factors.some((x) => translate(f, h[i].value, h[i].e.v, v, x) === got)
        )
          break;
      if (i === h.length) {
        // A device's last write lies on top until its verdict, even if the copy already has a later one.
        const mine = h.findLast((x) => x.e.a === own && x.e.saved <= t);
        if (carries(job, f, got) || (mine?.value === got && awaited(mine.e))) return;
        return complain(job, f, got, h, lo, lo > base);
      }
      if (second || i < 0 || !applied(h[i].e) || !(h[i].e.saved <= t)) return;
      // A value that is not unique may be that of a later write, so only the earliest match is taken as known.
      view?.floors.set(k, i);
      if (h[i].e.a !== own && got !== null)
        shows[h[i].e.a] = Math.max(shows[h[i].e.a] ?? 0, h[i].e.n);
    };
    const here = new Map(records.map((r) => [r.id, r]));
    const withheld = (id) =>
      !read.sync ||
      erasures.get(id)?.t0 < t ||
      !surelyIn(id, space, t0, t) ||
      byJob.get(`${id}/${own}`)?.some((e) => e.t <= t && !(e.verdict?.t < t0));
    for (const id of here.keys())
      if (!jobs[id])
        bad(
          "P2",
          id.endsWith(" of ")
            ? "a device shows its own erased child as a record with no values"
            : "a read shows a record that should not be there",
          `${when}: ${id}`,
          id,
        );
    for (const second of read.loose ? [false] : [false, true]) {
      // What one read shows of a space is one moment of its log. So it must show the earlier edits of every author whose later ones it shows.
      if (second) {
        if (!Object.entries(shows).some(([a, n]) => n > (floor[a] ?? 0))) break;
        for (const [a, n] of Object.entries(shows)) floor[a] = Math.max(floor[a] ?? 0, n);
      }
      for (const job of read.only ? [jobs[read.only]] : Object.values(jobs)) {
        const id = job.id,
          rec = here.get(id),
          gone = erasures.get(id);
        if (rec && gone?.t < erasedFrom) {
          bad("P18", "an erased record is shown", `${when}: ${id}`, `${who}${id}`);
          continue;
        }
        if (rec && !maybeIn(id, space, t0, t))
          bad(
            "D48",
            "a record is shown in a space that it is not in",
            `${when}: ${id}`,
            `${who}${id}${space}`,
          );
        if (!rec) {
          // A device may withhold a record that has moved, until a sync that began after the move and after its own edits to it.
          const excused = own && (job.mobile ? withheld(id) : t0 === -Infinity);
          if (excused || gone?.t0 < erasedBy || !surelyIn(id, space, t0, t)) continue;
          if (job.mortal) cell(id, describe(id, "alive"), !!read.deleted, second);
          else if (!read.deleted)
            bad(read.final ? "P1" : "P2", "a record is missing", `${when}: ${id}`, `${who}${id}`);
          continue;
        }
        if (own && gone?.t0 < t) continue; // A device that is catching up reads a log from which this job's values are going.
        if (job.mortal || read.deleted) cell(id, describe(id, "alive"), !read.deleted, second);
        const cells = flat.get(rec) ?? flat.set(rec, cellsOf(v, rec)).get(rec),
          mine = fields.get(id);
        for (const d of layout.get(id))
          if (sees(v, d.f) && (rec.photos || !d.photo)) {
            stats.cells += !second;
            cell(id, d, cells[d.f] ?? null, second);
          }
        for (const f in cells)
          if (!mine.has(f) && (cells[f] !== null || f[0] === "?"))
            bad(
              "P2",
              "a read shows a field that nobody wrote",
              `${when}: ${id}.${f} is ${short(cells[f])}`,
              `${id}${f}`,
            );
      }
    }
    if (read.final && !read.deleted) finals.push({ who, v, space, records });
    return shows;
  }
  for (const x of events) {
    if (x.e === "verdict") {
      acked.raise(x.a, x.n, x.t);
      known.raise(x.a, x.n, x.t);
    } else if (x.e === "launch")
      (views[x.a] ??= { floors: new Map(), sync: -Infinity }).records = new Map();
    else if (x.e === "http" && judged(x)) {
      const copy = x.a === "feed" || x.a === "backup",
        read = {
          ...x,
          who: copy ? x.a : `HTTP${x.node === undefined ? "" : ` from node ${x.node}`}`,
          floor: (copy ? acked : known).at(x.t0),
          loose: x.a === "feed",
        };
      stats.reads++;
      for (const [a, n] of Object.entries(judge(read, x.space, x.records))) known.raise(a, n, x.t);
    } else if (x.e === "read") {
      const view = views[x.a],
        bySpace = new Map(),
        ids = new Set();
      for (const [k, rec] of Object.entries(x.delta)) {
        if (rec) view.records.set(k, rec);
        else view.records.delete(k);
        if (rec?.id.startsWith("orphan "))
          bad("P2", "a device shows a child without its job", `${x.a} at ${time(x.t)}: ${k}`, k);
      }
      for (const [k, rec] of view.records) {
        push(bySpace, k.split("/")[0], rec);
        if (ids.has(rec.id) && jobs[rec.id])
          bad(
            "D51",
            "a device shows two copies of a record",
            `${x.a} at ${time(x.t)}: ${rec.id}`,
            `${x.a}${rec.id}`,
          );
        ids.add(rec.id);
      }
      view.sync = Math.max(view.sync, x.sync ?? -Infinity);
      stats.reads++;
      if (x.v >= 4) stats["reads of children"] = (stats["reads of children"] ?? 0) + 1;
      if (!judged(x)) continue;
      const read = { ...x, t0: view.sync, own: x.a, who: x.a, view, floor: acked.at(view.sync) };
      for (const space of follows(x.a))
        for (const [a, n] of Object.entries(judge(read, space, bySpace.get(space) ?? [])))
          known.raise(a, n, x.t);
    }
  }
  const restored = of("http").filter((x) => x.a === "backup");
  if (restored.length)
    for (const j of Object.values(jobs)) {
      const n = restored.filter((x) => x.records.some((r) => r.id === j.id)).length;
      if (n > 1 || (!n && !j.mortal && !j.doomed))
        bad("D76", "a record is not restored to exactly one space", `${j.id} is in ${n}`);
    }

  // The final reads have each been matched with the one state of the model, which is P8. P7 also covers the order of lists.
  const text = (f) =>
    canon(
      f.records
        .map((r) =>
          f.v < 4 ? r : { ...r, photos: r.photos?.toSorted((a, b) => (a.id < b.id ? -1 : 1)) },
        )
        .sort((a, b) => (a.id < b.id ? -1 : 1)),
    );
  const order = (f) =>
    canon(Object.fromEntries(f.records.map((r) => [r.id, r.parts?.map((p) => p.sku)])));
  for (const f of finals) {
    const same = finals.find((g) => g.v === f.v && g.space === f.space),
      any = finals.find((g) => g.space === f.space);
    if (text(f) !== text(same))
      bad(
        "P7",
        "two final reads of one version differ",
        `${f.who} and ${same.who}, v${f.v}, ${f.space}`,
      );
    if (order(f) !== order(any))
      bad(
        "P8",
        "two versions end with different records or lists",
        `${f.who} at v${f.v} and ${any.who} at v${any.v}, ${f.space}`,
      );
  }
  // A create in the stream of changes leaves out fields that are null, and lists.
  const bare = (r) =>
    canon(
      r && Object.fromEntries(Object.entries(r).filter(([, x]) => x !== null && canon(x) !== "[]")),
    );
  for (const { space, records } of finals.filter((f) => f.v === 2 && f.who === "HTTP")) {
    const copy = of("copy").find((x) => x.space === space)?.records ?? [];
    for (const id of new Set([...records, ...copy].map((r) => r.id))) {
      const [got, want] = [copy, records].map((all) => bare(all.find((r) => r.id === id)));
      if (got !== want)
        bad(
          "D16",
          "a copy that is kept from the changes is wrong",
          `${space} ${id}: ${got}, and not ${want}`,
        );
    }
  }
  for (const a of DEVICES) {
    const f = of("final").find((x) => x.a === a);
    if (!f || f.pending || f.setAside)
      bad(
        "P13",
        "a device ends with edits that it has not delivered",
        `${a}: ${f?.pending} pending, ${f?.setAside} set aside`,
      );
  }
  for (const x of [
    ...of("status").filter((x) => x.status === "upgrade-required"),
    ...of("refused"),
  ])
    if (!of("catalog").some((c) => c.action === "retire" && c.v === x.v && c.t0 < x.t))
      bad("P9", "a supported app was refused", short(x));
  for (const x of of("status"))
    if (["needs-auth", "held", "different-cluster"].includes(x.status))
      bad(
        "D27",
        `a device had the status ${x.status} with no ground`,
        `${x.a} at v${x.v}, ${time(x.t)}`,
      );

  // Conflicts. Only `shared`, `count` and deletes can have any, and for the first two the model gives exactly which.
  const owed = new Map();
  for (const [k, all] of history)
    if (k.endsWith("/shared"))
      all
        .filter((x) => applied(x.e))
        .forEach((x, i, h) => {
          if (i && h[i - 1].e.a !== x.e.a && x.e.shown !== h[i - 1].value)
            owed.set(`${h[i - 1].value}<${x.value}`, {
              job: k.split("/")[0],
              lost: h[i - 1],
              won: x,
            });
        });
  stats.conflicts = owed.size;
  // A device's total is in doubt just if the sum has changed, and the last total before it is a colleague's that it had not seen.
  // Its next total takes over that conflict if it has yet to read it. That is sure while it has not seen the colleague's either.
  const races = new Map();
  for (const [k, all] of history) {
    if (!k.endsWith("/count")) continue;
    let [total, rival, race] = [0];
    for (const { e, value } of all.filter((x) => applied(x.e)).sort((x, y) => rank(x) - rank(y))) {
      const { figure, marks } = e.typed ?? {};
      const missed = (other) => other.a !== e.a && other.n > (marks[other.a] ?? 0);
      if (marks) {
        const own = rival?.a === e.a ? race : undefined;
        race = undefined;
        if (figure - value !== total && rival && (own || missed(rival))) {
          race = { e, rival: own?.rival ?? rival, key: `${k} ${e.a} ${figure}` };
          race.isSure = missed(race.rival);
          races.set(race.key, race);
          if (own) own.next = race;
        }
      }
      [total, rival] = [total + value, e.typed ? e : rival];
    }
  }
  stats.races = races.size;
  const raceOf = ({ id, lost, won }) =>
    lost.position === won.position && `${id}/${lost.field} ${won.subject} ${lost.value}`;
  const holders = [
    { a: "the server", conflicts: of("space").flatMap((x) => x.conflicts) },
    ...of("final"),
  ];
  // A notice has no values, so it stands for the server's conflict between the same two edits, if there is one.
  // It does not name a member of another crew, but any name that it gives must be right.
  const isSide = (told, side) =>
      told.position === side.position && [side.subject, ""].includes(told.subject),
    tellsOf = (x) => (y) =>
      x.kind === y.kind && x.id === y.id && isSide(x.lost, y.lost) && isSide(x.won, y.won),
    withValues = (x) => (x.lost.omitted && holders[0].conflicts.find(tellsOf(x))) || x;
  for (const { a, conflicts } of holders) {
    const has = new Set();
    for (const x of conflicts.map(withValues)) {
      const pair = `${x.lost.value}<${x.won.value}`,
        detail = `${a}: ${short({ id: x.id, fields: x.fields, lost: [x.lost.subject, x.lost.version, x.lost.position], won: [x.won.subject, x.won.version, x.won.position], values: [x.lost.value, x.won.value], work: x.lost.work })}`;
      const key = `${x.id}${x.lost.subject}${x.won.subject}${x.lost.position ?? pair}${x.won.position}`;
      has.add(raceOf(x) || pair);
      if (races.has(raceOf(x))) continue;
      if (x.lost.subject === x.won.subject)
        bad(
          "P12",
          x.kind === "delete"
            ? "a device's delete conflicts with its own edit"
            : "a device's write conflicts with its own",
          detail,
          key,
        );
      else if (x.kind === "delete") {
        if (!jobs[x.id]?.mortal)
          bad("P12", "a delete that hid nobody's work is a conflict", detail, key);
      } else if (x.lost.field === "shared") {
        if (!owed.has(pair))
          bad("P12", "a write that had seen what it replaced is a conflict", detail, key);
      } else
        bad(
          "P12",
          `writes to different ${/parts/.test(x.lost.field) ? "items of an array" : /address|street|city|zip/.test(x.lost.field) ? "parts of a split field" : `cells (${x.lost.field})`} are shown as a conflict`,
          detail,
          key,
        );
    }
    const isTold = (race) => race && (has.has(race.key) || isTold(race.next));
    for (const race of a === "the server" ? races.values() : []) {
      const both = `${name(race.e)} and ${name(race.rival)}`;
      if (race.isSure && !isTold(race)) bad("P12", "two typed totals race with no conflict", both);
      else if (has.has(race.key) && race.next?.isSure && race.next.key !== race.key)
        bad("P12", "a conflict offers a total that its author has corrected", both);
    }
    for (const [pair, o] of owed)
      if (
        !has.has(pair) &&
        (a === "the server" ||
          [o.lost.e, o.won.e].some((e) => e.a === a && follows(a).includes(e.space)))
      )
        bad(
          "P12",
          `an overwrite is not reported by ${a === "the server" ? a : "its device"}`,
          `${a}: ${name(o.won.e)}, which was shown ${o.won.e.shown}${o.won.e.form ? " in a form" : ""}, replaced ${name(o.lost.e)}`,
        );
  }
  for (const [pair, o] of owed)
    if (
      !of("history")
        .find((x) => x.job === o.job)
        ?.values.includes(o.lost.value)
    )
      bad("P12", "an overwritten value is not in its record's history", `${o.job}: ${pair}`);
  for (const e of edits.values()) {
    // An edit that was applied out of sight, below a delete which still stands.
    const job = jobs[e.writes[0][0]],
      last = history.get(`${job.id}/alive`)?.findLast((x) => applied(x.e));
    if (
      !applied(e) ||
      job.mobile ||
      !last ||
      last.value ||
      last.e.a === e.a ||
      !(
        e.logged[0] &&
        spaces
          .get(job.space)
          .log.findLast((x) => x.ops.some((op) => op.op === "delete" && op.id === job.id))
          ?.position < e.logged[0].position
      )
    )
      continue;
    stats.hidden++;
    for (const { a, conflicts } of holders)
      if (
        ["the server", e.a, last.e.a].includes(a) &&
        !conflicts.some((x) => x.kind === "delete" && x.id === job.id && x.lost.subject === e.a)
      )
        bad("P12", "work that a delete hides is not reported", `${a}: ${name(e)}`);
  }

  for (const x of of("file"))
    if (x.status !== 200 || x.hash !== x.ref.split(":")[1])
      bad("P16", "an uploaded file cannot be had", short(x));
  for (const x of of("available"))
    if (x.stuck)
      bad(
        "P14",
        "with one node out, some groups got no verdict for 30 s",
        `${x.stuck} of 16, in ${x.fault} from ${time(x.t0)}`,
      );
  const calm = of("stress").find((x) => x.name === "calm");
  for (const x of of("stress")) {
    notes.push(
      `${x.name}: ${x.edits} ordinary edits, p99 ${x.p99} ms, longest ${x.longest} ms${x.did ? `; the stress did ${x.did}` : ""}`,
    );
    if (x.name === "overload" && !/"downloads":[1-9]/.test(x.did))
      bad("P13", "no device finished a download under overload", short(x));
    if (x.did !== undefined && !/"edits":[1-9]/.test(x.did))
      bad("P14", "none of the edits of a stress got a verdict", short(x));
    if (x.name === "overload" && x.longest > 20000)
      bad("P14", "a shard gave no verdict for 20 s under overload", short(x));
    if (x.name === "megabyte" && x.p99 > 250) {
      if (calm.p99 > 125) notes.push("the machine was too busy to judge P17");
      else
        bad(
          "P17",
          "edits of 1 MB took other groups' ack p99 past 250 ms",
          `${x.p99} ms, against ${calm.p99} ms without them`,
        );
    }
  }
  for (const [id, gone] of erasures)
    if (gone.t < Infinity) {
      const s = secret(run.seed, id);
      for (const x of of("search"))
        if (x.found[s])
          bad(
            "P18",
            `an erased value is in the ${x.where}' files`,
            `${id} (${s}): ${x.found[s].map((f) => f.split("/").slice(-3).join("/"))}`,
          );
      for (const x of of("space"))
        for (const part of ["log", "conflicts", "rejections"])
          if ((x[`${part}Text`] ??= JSON.stringify(x[part])).includes(s))
            bad("P18", `an erased value is in a space's ${part}`, `${id} (${s}) in ${x.space}`);
      for (const x of of("final"))
        if (JSON.stringify(x).includes(s))
          bad(
            "P18",
            "an erased value is in a device's rejected edits or conflicts",
            `${id} (${s}) on ${x.a}`,
          );
    }
  for (const x of of("search"))
    if (!x.found[x.control])
      notes.push(
        `the search of the ${x.where}' files proves little: it did not find a value that was never erased`,
      );
  return { run, violations, stats, notes };
}

export function report({ run, violations, stats, notes }, most = 3) {
  const groups = new Map(),
    counts = {};
  for (const v of violations) {
    push(groups, `${v.promise}: ${v.kind}`, v.detail);
    counts[v.promise] = (counts[v.promise] ?? 0) + 1;
  }
  for (const n of notes) console.log(`note: ${n}`);
  for (const [k, details] of [...groups].sort())
    console.log(
      `VIOLATION ${k} (${details.length})\n${details
        .slice(0, most)
        .map((d) => `    ${d}`)
        .join("\n")}`,
    );
  console.log(
    `${
      violations.length
        ? `FAIL ${Object.entries(counts)
            .sort()
            .map(([p, n]) => `${p}×${n}`)
            .join(" ")}`
        : "PASS"
    }; seed ${run.seed}, ${run.nodes} nodes, ${run.seconds} s: ${Object.entries(stats)
      .map(([k, n]) => `${n} ${k}`)
      .join(", ")}`,
  );
}

// Spoils a copy of the record in one way at a time. Returns how many of them the checker missed.
export function tamper(events, clean) {
  const swap = (test, change) => (all) => {
    const i = all.findLastIndex(test);
    if (i < 0) return;
    const x = { ...structuredClone(all[i]), spoilt: true };
    delete x.logText;
    return all.toSpliced(i, 1, ...(change(x) === null ? [] : [x]));
  };
  const plain = (r) => /^p\d/.test(r?.id),
    mark = (r) => Object.keys(r).find((k) => k.startsWith("mark_") && r[k]),
    entry = (x) =>
      x.log.findLastIndex((l) => l.status === "applied" && plain(l.ops[0]) && l.ops[0].set?.shared);
  const page = (x) =>
      x.e === "http" &&
      x.a === "reader" &&
      !x.deleted &&
      x.records.some((r) => plain(r) && mark(r)),
    space = (x) => x.e === "space" && x.space === SPACES[0],
    final = (x) => x.e === "final" && x.a === "d0";
  const firstPage = (x) =>
      events.find((y) => y.e === "http" && y.a === "reader" && y.space === x.space && y.v === 2),
    erased = events.find((x) => x.e === "erase" && x.ok && !x.child);
  const ownMark = (x) =>
    x.e === "read" && !x.final && Object.values(x.delta).find((r) => plain(r) && r[`mark_${x.a}`]);
  const sawAll = Object.fromEntries(DEVICES.map((a) => [a, Infinity]));
  const cases = [
    [
      "an acknowledged value is missing at the end",
      "P1",
      swap(
        (x) => page(x) && x.final,
        (x) => {
          const r = x.records.find((r) => plain(r) && mark(r));
          r[mark(r)] = null;
        },
      ),
    ],
    [
      "an edit is missing from the log",
      "P1|P3",
      swap(space, (x) => void x.log.splice(entry(x), 1)),
    ],
    [
      "a node answers from old data",
      "P2",
      swap(
        (x) => page(x) && !x.final && x.v === 2 && firstPage(x) !== x,
        (x) => void (x.records = firstPage(x).records),
      ),
    ],
    ["an edit is applied twice", "P3", swap(space, (x) => void x.log.push(x.log[entry(x)]))],
    [
      "a verdict never comes",
      "P3",
      swap(
        (x) => x.e === "verdict" && x.a === "d0",
        () => null,
      ),
    ],
    [
      "a good edit is rejected",
      "P3",
      swap(
        (x) => x.e === "verdict" && x.status === "applied",
        (x) => void Object.assign(x, { status: "rejected", code: "invalid", reason: "no" }),
      ),
    ],
    [
      "a hidden field is lost",
      "P1",
      swap(
        (x) => page(x) && x.final && x.v === 2 && x.records.some((r) => r.priority !== 3),
        (x) => x.records.forEach((r) => (r.priority = 3)),
      ),
    ],
    [
      "two edits change places",
      "P5",
      swap(space, (x) => void x.log.unshift(...x.log.splice(entry(x), 1))),
    ],
    [
      "a device does not show its own edit",
      "P6",
      swap(ownMark, (x) => void (ownMark(x)[`mark_${x.a}`] = null)),
    ],
    [
      "one reader has a list in another order",
      "P7",
      swap(
        (x) => page(x) && x.final && x.v === 2,
        (x) => x.records.forEach((r) => r.parts.reverse()),
      ),
    ],
    [
      "a supported app is refused",
      "P9",
      swap(
        (x) => x.e === "status" && x.v === 2,
        (x) => void (x.status = "upgrade-required"),
      ),
    ],
    [
      "the wrong lens is used after its amendment",
      "P10",
      swap(
        (x) => page(x) && x.final && x.v === 7,
        (x) => x.records.forEach((r) => (r.mm *= 10)),
      ),
    ],
    [
      "an edit has another version in the log",
      "P11",
      swap(space, (x) => void x.log[entry(x)].version++),
    ],
    ["a device is not told of conflicts", "P12", swap(final, (x) => void (x.conflicts = []))],
    [
      "nobody is told of work that a delete hides",
      "P12",
      (all) =>
        clean.stats.hidden &&
        all.map((x) =>
          x.conflicts ? { ...x, conflicts: x.conflicts.filter((c) => c.kind !== "delete") } : x,
        ),
    ],
    [
      "a device shows a child without its parent",
      "P2",
      swap(
        (x) => x.e === "read" && x.a === "d0",
        (x) => void (x.delta[`${SPACES[0]}/orphan`] = { id: "orphan m0-p of m0" }),
      ),
    ],
    [
      "a shard stays down",
      "P14",
      swap(
        (x) => x.e === "available",
        (x) => void (x.stuck = 4),
      ),
    ],
    [
      "a part of an address is undone",
      "P15",
      swap(
        (x) => page(x) && x.final && x.v === 7 && x.records.some((r) => plain(r) && r.city !== "c"),
        (x) => x.records.filter(plain).forEach((r) => (r.city = "c")),
      ),
    ],
    [
      "a copy keeps a record that has gone",
      "D16",
      swap(
        (x) => x.e === "copy",
        (x) => void x.records.push({ id: "gone" }),
      ),
    ],
    [
      "nothing is downloaded",
      "P13",
      swap(
        (x) => x.e === "stress" && x.name === "overload",
        (x) => void (x.did = x.did.replace(/"downloads":\d+/, '"downloads":0')),
      ),
    ],
    ["rejected edits are not kept", "P16", swap(space, (x) => void (x.rejections = []))],
    [
      "an erased value stays in a log",
      "P18",
      swap(space, (x) => void (x.log[0].note = secret(clean.run.seed, erased?.job))),
    ],
    [
      "a total that had missed nothing is in doubt",
      "P12",
      (all) =>
        clean.stats.races &&
        all.map((x) => (x.typed ? { ...x, typed: { ...x.typed, marks: sawAll } } : x)),
    ],
    [
      "two totals race with no conflict",
      "P12",
      (all) =>
        clean.stats.races &&
        all.map((x) =>
          x.conflicts
            ? { ...x, conflicts: x.conflicts.filter((c) => c.lost.field !== "count") }
            : x,
        ),
    ],
    [
      "a sum counts an addition twice",
      "D43",
      swap(
        (x) => page(x) && x.final,
        (x) => void x.records.find(plain).count++,
      ),
    ],
  ];
  const judged = (x) => x.final || x.spoilt,
    before = new Set([...clean.violations, ...check(events, judged).violations].map(canon));
  let missed = 0;
  for (const [what, promise, spoil] of cases) {
    const spoilt = spoil(events),
      found =
        spoilt &&
        check(spoilt, judged).violations.find(
          (v) => !before.has(canon(v)) && promise.split("|").includes(v.promise),
        );
    missed += !!spoilt && !found;
    console.log(
      `tampering: ${what}: ${!spoilt ? "this record has nothing to spoil" : found ? `caught as ${found.promise}, ${found.kind}` : "MISSED"}`,
    );
  }
  return missed;
}

if (fs.realpathSync(process.argv[1]) === fileURLToPath(import.meta.url)) {
  const events = load(process.argv[2]),
    result = check(events),
    missed = process.argv.includes("--tamper") ? tamper(events, result) : 0;
  report(result, process.argv.includes("--all") ? Infinity : 3);
  process.exitCode = result.violations.length || missed ? 1 : 0;
}
