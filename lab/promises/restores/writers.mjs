// The authors who do not use the TypeScript SDK: devices with the Go client, and HTTP writers. They make the same edits as
// device.mjs and record them alike, but never retry. An HTTP writer does not send again what a restore has lost.
import fs from "node:fs";
import { HostEnded } from "../../harness/devices/host.ts";
import { stuck } from "../../harness/stuck.js";
import { startGoDevice, withOps } from "../cluster.mjs";
import { now, rng, sleep, within } from "../lib.mjs";
import { choose, collections, judge, SPACES, VERSIONS } from "./model.mjs";

// Turns a chosen edit into ops. An update may not hold a whole list, so it writes the one item.
function opsOf(v, key, { values, ...what }) {
  const { op, c: collection, id, list, item } = what,
    job = collection === "jobs" ? id : null,
    set = { job, what: JSON.stringify({ ...what, ...(list && { passed: [] }), v }) },
    mark = { op: "create", collection: "marks", id: key, set };
  if (list !== "visits") return [{ op, collection, id, set: values }, mark];
  const path = `jobs.${list}`;
  return [
    item === key
      ? { op: "create", collection: path, id: key, parent: id, set: { name: key, state: key } }
      : {
          op: "update",
          collection: path,
          id: values[list].find((x) => x.name === item).id,
          set: { state: key },
        },
    mark,
  ];
}

function author(a, { w, seed, began }) {
  const r = rng(`${seed}/${a}`),
    me = { r, v: r.pick(VERSIONS) };
  let n = 0;
  me.log = (e, x) =>
    fs.appendFileSync(
      `${w.dir}/record/${a}.ndjson`,
      `${JSON.stringify({ e, a, v: me.v, t: now(), ...x })}\n`,
    );
  // Chooses an edit from what a space showed, and records it.
  me.choose = (space, view) => {
    const key = `${a}-${++n}`,
      tick = Math.floor((now() - began) / 1200),
      reader = (list) => ({ list: () => list, get: (id) => list.find((x) => x.id === id) }),
      s = Object.fromEntries(Object.entries(view).map(([c, list]) => [c, reader(list)])),
      chosen = choose({ a, key, v: me.v, s, r, tick });
    if (!chosen) return {};
    me.log("edit", { key, space, ...chosen });
    return { key, ops: opsOf(me.v, key, chosen) };
  };
  me.marks = (views) =>
    Object.values(views).flatMap((x) =>
      x.marks.map((m) => m.id).filter((id) => id.startsWith(`${a}-`)),
    );
  return me;
}

// It goes on and off line, is killed at any moment, and comes back on any version.
export function goDevice(a, setting) {
  const { w, c, kills, running } = setting,
    me = author(a, setting),
    { r, log } = me,
    keyOf = (ops) => ops.find((op) => op.collection === "marks").id,
    refused = new Set();
  let host,
    online = true;
  async function ask(what, more) {
    const reply = host.call({ do: what, ...more }).then(
      (answer) => ({ answer }),
      (e) => {
        if (!(e instanceof HostEnded)) return { error: e.message, code: e.code };
        if (!host.process.meant) throw e;
        return { killed: true };
      },
    );
    if (!(await within(120000, reply))) throw await stuck(`${a} did not finish "${what}"`);
    return reply;
  }
  async function launch() {
    await host?.process.end();
    host = startGoDevice(`${w.dir}/${a}.log`);
    const { error } = await ask("open", {
      version: (me.v = r.pick(VERSIONS)),
      migrations: `${w.dir}/m`,
      file: `${w.dir}/devices/${a}.db`,
      token: w.token(a),
      urls: r.shuffle(c.urls),
      spaces: SPACES,
    });
    if (error) throw new Error(`${a} did not open: ${error}`);
    await read({ launch: true });
    if (online) await ask("connect");
  }
  async function look() {
    const since = now(),
      { answer } = await ask("view", { spaces: SPACES, collections: collections(me.v) });
    if (!answer) return;
    const rejected = answer.rejected.map(withOps);
    for (const { ops, code, reason } of rejected)
      if (refused.size < refused.add(keyOf(ops)).size)
        log("verdict", { key: keyOf(ops), status: "rejected", code, reason });
    return {
      since,
      views: answer.records,
      pending: answer.pending.map((x) => keyOf(withOps(x).ops)),
      setAside: [],
      rejected: rejected.map((x) => [keyOf(x.ops), x.code]),
    };
  }
  async function read(more) {
    const { views, ...queues } = (await look()) ?? {};
    if (!views) return;
    const wrongs = SPACES.flatMap((space) => judge(me.v, views[space]).map((x) => [...x, space]));
    log("read", { ...queues, ...more, marks: me.marks(views), wrongs });
    return views;
  }
  // The client takes an op's base from what it shows, so nothing may arrive between the read and the write.
  async function write() {
    await ask("disconnect");
    const views = await read();
    for (const space of views ? r.shuffle(SPACES).slice(0, r.int(1, 3)) : []) {
      const { key, ops } = me.choose(space, views[space]);
      if (!key) continue;
      const asked = ask("save", { space, ops });
      if (kills && r() < 0.02) await sleep(r.int(0, 3)).then(() => host.process.end());
      const { error, code, killed } = await asked;
      if (error) log("failed", { key, code, error });
      else if (!killed) log("saved", { key });
      if (host.process.gone) return launch();
    }
    if (online) await ask("connect");
  }
  const sync = async () => {
    const since = now(),
      { error } = await ask("catch-up");
    if (error) throw new Error(`${a} did not sync: ${error}`);
    log("synced", { since });
  };
  async function live() {
    await launch();
    await sync();
    while (running()) {
      if (r() < 0.12) online = r() < 0.7;
      await write();
      await sleep(r.int(0, 400));
      if (online && r() < 0.05) await sync();
      if (r() < 0.3) await read();
      if (kills && r() < 0.04) await launch();
    }
    await sync();
  }
  return {
    done: live(),
    final: () =>
      sync()
        .then(look)
        .then((x) => log("final", x)),
  };
}

// It writes from a read that may be from before a restore, with a base and mostly with a cursor.
// It sends an edit again until it has a verdict, and goes on from the number that a gap names.
export function httpWriter(a, setting) {
  const { w, c, running } = setting,
    me = author(a, setting),
    { r, log } = me,
    token = w.token(a),
    next = Object.fromEntries(SPACES.map((space) => [space, 1])),
    rejected = [];
  // The reads are not of one moment unless their cursors are equal. The first cursor claims no more than was seen.
  async function read(space) {
    const view = {},
      cursors = [];
    for (const name of collections(me.v)) {
      const path = `/v1/spaces/${space}/records/${name}?version=${me.v}&limit=10000`,
        { status, body, headers } = await c.call(path, undefined, { token });
      // A cluster that waits for a restore has no version yet.
      if (status === 400 && /version/.test(body.detail)) return sleep(100).then(() => read(space));
      if (status !== 200) throw new Error(`${path}: ${status} ${JSON.stringify(body)}`);
      view[name] = body.records;
      cursors.push(headers["shapeshift-cursor"]);
    }
    return { space, view, seen: cursors[0], whole: new Set(cursors).size === 1 };
  }
  async function post(space, edit) {
    for (;;) {
      const sent = { version: me.v, writer: a, edits: [{ seq: next[space], ...edit }] },
        { status, body } = await c.call(`/v1/spaces/${space}/edits`, sent, { token });
      if (status === 200) return (next[space]++, body.verdicts[0]);
      if (body.code === "gap") {
        log("gap", { space, sent: next[space], next: body.next });
        next[space] = body.next;
      } else if (status === 400 && /version/.test(body.detail)) await sleep(100);
      else throw new Error(`${JSON.stringify(sent)}: ${status} ${JSON.stringify(body)}`);
    }
  }
  async function write({ space, view, seen }) {
    const { key, ops } = me.choose(space, view);
    if (!key) return;
    const [op] = ops,
      [name, list] = op.collection.split("."),
      shown = view[name].flatMap((x) => (list ? x[list] : x)).find((x) => x.id === op.id);
    if (op.op === "update")
      op.base = Object.fromEntries(Object.keys(op.set).map((f) => [f, shown[f]]));
    // Without a cursor, an edit is for whichever record a restore has left with the id.
    const cites = r() < 0.8 || [op.id, op.parent].some((id) => /^mobile[-_]/.test(id)),
      { status, code, reason } = await post(space, { ops, ...(cites && { seen }) });
    log("saved", { key, applied: status === "applied" });
    log("verdict", { key, status, code, reason });
    if (status !== "applied") rejected.push([key, code]);
  }
  const queues = { pending: [], setAside: [], rejected };
  async function live() {
    while (running()) {
      if (r() < 0.1) me.v = r.pick(VERSIONS);
      const reads = await Promise.all(SPACES.map(read)),
        wrongs = reads.flatMap((x) =>
          x.whole ? judge(me.v, x.view).map((y) => [...y, x.space]) : [],
        );
      log("read", { ...queues, marks: me.marks(reads.map((x) => x.view)), wrongs });
      await sleep(r() < 0.1 ? r.int(500, 3000) : r.int(0, 200));
      await Promise.all(reads.map(write));
    }
  }
  return { done: live(), final: () => log("final", queues) };
}
