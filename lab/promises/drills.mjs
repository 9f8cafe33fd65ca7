// Stories that each need a cluster of their own, with faulty nodes or with PostgreSQL. Each is named by its number in PROMISES.md.
//   tsx lab/promises/drills.mjs [D66 D75 ...]
import assert from "node:assert/strict";
import crypto from "node:crypto";
import fs from "node:fs";
import { createInterface } from "node:readline";
import { freePorts } from "../harness/ports.ts";
import { start } from "../harness/process.ts";
import { Proxy } from "../harness/proxy.ts";
import { DAY, filesOf, flipBit, impose, rig, setClock } from "./hardware.mjs";
import { Cluster, tell } from "./cluster.mjs";
import { BIN, request, rng, sdk, sh, sleep, unsure, until, within, workspace } from "./lib.mjs";
import { postgres } from "./postgres.mjs";

const lens = (factor) =>
  `version: 3\nsteps:\n- {convert: jobs.cm, to: {mm: number}, up: cm * ${factor}.0, down: mm / ${factor}.0}\n`;
const w = await workspace([
  undefined, // Versions begin at 1.
  `version: 1\nsteps:\n- create: jobs\n  fields: {note: string, lead: string, cm: number, scan: file, sketch: file, count: {type: int, merge: sum}}\n- {create: visits, fields: {job: string, who: string}}\n`,
  `version: 2\nsteps:\n- remove: jobs.sketch\n- {rename: jobs.note, to: remark}\n- {wrap: jobs.lead, into: crew}\n- {embed: visits, into: jobs.visits, parent: job}\n`,
  lens(100), // This is wrong until it is amended.
]);
rig(w);
const { open, memory } = await sdk(),
  same = assert.deepEqual,
  soon = async (what, f, ms = 30000) => assert.ok(await until(ms, f, 250), what),
  endings = [];

async function found(n, flags = []) {
  const c = await Cluster.found(w, n, ["--shards", "2", ...flags]),
    seqs = {};
  endings.push(() => c.destroy().then(() => fs.rmSync(c.dir, { recursive: true })));
  await c.publish(1, 2);
  // Each edit is a list of ops, on the job "j" unless they say otherwise.
  c.body = (S, edits, { version = 1, writer = "w" } = {}) => ({
    version,
    writer,
    edits: edits.map((ops) => ({
      seq: (seqs[S + writer] = (seqs[S + writer] ?? 0) + 1),
      ops: [ops].flat().map((op) => ({ collection: "jobs", id: "j", ...op })),
    })),
  });
  c.post = async (S, edits, o) =>
    (await c.must(`/v1/spaces/${S}/edits`, c.body(S, edits, o), o)).verdicts;
  c.get = async (S, id = "j", v = 1) =>
    (await c.call(`/v1/spaces/${S}/records/jobs/${id}?version=${v}`)).body;
  c.app = async (user, S, { v = 1, ...o } = {}) => {
    const db = await open({
      url: c.urls,
      schema: await w.schema(v),
      storage: memory(),
      spaces: [S],
      token: w.token(user),
      ...o,
    });
    endings.unshift(() => db.close());
    return db;
  };
  c.amend = (factor) =>
    c.must("/v1/admin/catalog/amend", { file: { name: "3.yaml", source: lens(factor) } });
  return c;
}
// A node that cannot read the revocations takes only a token that is newer than its start.
function renewToken() {
  w.admin = w.token("ops", [], { scope: "shapeshift:admin", iat: Math.floor(Date.now() / 1000) });
}
const times = (n, f) => Array.from({ length: n }, (_, i) => f(i));
const create = (id, set = {}) => ({ op: "create", id, set });

const stories = {
  async D10(S) {
    const c = await found(1),
      ids = [...times(40, (i) => `j${i}`), "é", "a b", "a&b=c", "a+b", "%41", "😀", "\uffe0"],
      page = (after, more = "") =>
        c.must(
          `/v1/spaces/${S}/records/jobs?version=2&limit=3${more}${after ? `&after=${encodeURIComponent(after)}` : ""}`,
        );
    await c.post(
      S,
      ids.map((id) => create(id, { note: id })),
    );
    const read = [];
    // The record that ends each page is deleted before the next is asked for.
    for (let next; next !== null;) {
      const b = await page(next);
      read.push(...b.records.map((x) => x.id));
      if ((next = b.next)) await c.post(S, [{ op: "delete", id: read.at(-1) }]);
    }
    same(
      read,
      ids.toSorted((a, b) => Buffer.compare(Buffer.from(a), Buffer.from(b))),
    );
    const deleted = await c.all(S, "records/jobs?version=2&deleted=true", "records");
    assert.ok(deleted.length >= 15);
    await c.post(
      S,
      deleted.map(({ id }) => ({ op: "restore", id })),
    );
    for (const x of deleted) same(await c.get(S, encodeURIComponent(x.id), 2), x);
  },
  async D13(S) {
    const c = await found(1);
    await c.publish(3);
    await c.post(S, [create("j", { cm: 1, note: "a" }), { op: "update", set: { cm: 2 } }]);
    await c.post(S, [{ op: "update", set: { remark: "b" } }], { version: 2, writer: "other" });
    await c.amend(10);
    const { history } = await c.must(`/v1/spaces/${S}/records/jobs/j/history?version=3`),
      [, second, third] = history;
    same(
      [second.written.set, second.translated.set, second.previous],
      [{ cm: 2 }, { mm: 20 }, { mm: 10 }],
    );
    same(
      [third.previous, third.overwritten.map((x) => x.written.set.note)],
      [{ remark: "a" }, ["a"]],
    );
  },
  async D28(S) {
    const c = await found(1),
      db = await c.app("ana", S, { v: 3 }),
      { jobs } = db.space(S);
    await jobs.create({ id: "j", mm: 500 });
    await soon("the app is held", () => db.status === "held");
    same([db.pending.length, db.rejected.length, (await c.get(S)).code], [1, 0, "no_record"]);
    await c.publish(3);
    await db.synced();
    await c.must("/v1/admin/catalog/rollback", { version: 3 });
    await soon("the app is told", () => db.status === "withdrawn");
    await jobs.update("j", { mm: 700 });
    await db.synced();
    same((await c.get(S)).cm, 7);
  },
  async D35(S) {
    // The storage refuses whatever would take it past 1.5 MB.
    const c = await found(1),
      disk = memory(),
      sizes = new Map(),
      size = (value) => value?.byteLength ?? JSON.stringify(value)?.length ?? 0;
    let room = 1.5e6;
    const storage = {
      async open() {
        const inner = await disk.open();
        return {
          load: () => inner.load(),
          close: () => inner.close(),
          async commit(expected, writes, erases) {
            const next = new Map([
              ...sizes,
              ...writes.map(([bucket, key, value]) => [`${bucket}/${key}`, size(value)]),
            ]);
            if ([...next.values()].reduce((a, b) => a + b, 0) > room)
              throw Object.assign(new Error("database or disk is full"), {
                name: "QuotaExceededError",
              });
            const revision = await inner.commit(expected, writes, erases);
            if (revision === expected) for (const [key, n] of next) sizes.set(key, n);
            return revision;
          },
        };
      },
    };
    let db = await c.app("ana", S, { storage, connect: false }),
      failure;
    const saved = [];
    for (let i = 0; i < 1000 && !failure; i++)
      await db
        .space(S)
        .jobs.create({ id: `j${1000 + i}`, note: crypto.randomBytes(5000).toString("hex") })
        .then(
          ({ id }) => saved.push(id),
          (e) => (failure = e),
        );
    same([failure?.code, db.details.storage?.kind], ["storage", "full"]);
    same(
      db
        .space(S)
        .jobs.list()
        .map((x) => x.id),
      saved,
    );
    await db.close();
    db = await c.app("ana", S, { storage });
    const stored = async () =>
      (await c.all(S, "records/jobs?version=1", "records")).map((x) => x.id);
    await soon(
      "a full device sends its edits",
      async () => (await stored()).length === saved.length,
    );
    room = Infinity;
    await db.synced();
    same(
      [
        await stored(),
        db
          .space(S)
          .jobs.list()
          .map((x) => x.id),
        db.rejected,
      ],
      [saved, saved, []],
    );
  },
  async D39() {
    const c = await found(3),
      revision = async () => (await c.must("/v1/catalog")).revision,
      race = (action, sources) =>
        Promise.all(
          sources.map((source, i) => {
            const file = { name: "3.yaml", source };
            return request(`${c.urls[i % 3]}/v1/admin/catalog/${action}`, {
              token: w.admin,
              body: action === "publish" ? { files: [file] } : { file },
              ms: 35000,
            });
          }),
        ).then((answers) => answers.map((r) => r.status)),
      before = await revision(),
      rivals = [lens(100), `version: 3\nsteps:\n- {add: jobs.other, type: int}\n`],
      answers = await race("publish", [...rivals, ...rivals, ...rivals]),
      won = answers.indexOf(200);
    same(
      answers,
      times(6, (i) => (i % 2 === won ? 200 : 422)),
    );
    same(await revision(), before + 1);
    if (won === 0) {
      same(
        await race(
          "amend",
          times(6, () => lens(10)),
        ),
        times(6, () => 200),
      );
      same(await revision(), before + 2);
    }
  },
  async D45(S) {
    const c = await found(1);
    await c.post(S, [
      [
        create("j", { lead: "Ana" }),
        { ...create("v", { job: "j", who: "Ana" }), collection: "visits" },
      ],
    ]);
    const [old, fresh] = [await c.app("ana", S), await c.app("bo", S, { v: 2 })],
      settle = async () => {
        for (const db of [fresh, old, fresh]) {
          db.connect();
          await db.synced();
        }
      },
      crew = () => fresh.space(S).jobs.get("j").crew;
    await settle();
    old.disconnect();
    await fresh.space(S).jobs.update("j", (job) => {
      job.crew.push("Bo", "Cy");
      job.visits.push({ id: "u", who: "Bo" });
    });
    await old.space(S).jobs.update("j", { lead: "Di" });
    await old.space(S).visits.update("v", { who: "Di" });
    await settle();
    same(crew(), ["Di", "Bo", "Cy"]);
    const visits = () =>
      old
        .space(S)
        .visits.list()
        .map((x) => [x.id, x.job, x.who]);
    same(visits(), [
      ["u", "j", "Bo"],
      ["v", "j", "Di"],
    ]);
    await fresh.space(S).jobs.delete("j");
    await settle();
    await fresh.space(S).jobs.restore("j");
    await settle();
    same(
      fresh
        .space(S)
        .jobs.get("j")
        .visits.map((x) => x.id)
        .sort(),
      ["u", "v"],
    );
  },
  async "D66 D89"(S) {
    const RETENTION = 20,
      c = await found(3, [
        "--retention",
        `${RETENTION}s`,
        "--files",
        fs.mkdtempSync(`${w.dir}/files-`),
      ]),
      AWAY = "away:x",
      token = w.token("office");
    async function upload(space, text) {
      const path = `/v1/spaces/${space}/files/${crypto.createHash("sha256").update(text).digest("hex")}`,
        { ref } = await c.must(`${path}/upload?type=text/plain`, text);
      return { text, ref, kept: async () => (await c.call(path)).body === text };
    }
    const [unused, shown, hidden, deleted, rejected] = await Promise.all(
        ["unused", "shown", "hidden", "deleted", "rejected"].map((t) => upload(S, t)),
      ),
      seen = await upload(AWAY, "seen");
    await c.post(
      S,
      [
        create("j", { scan: shown.ref, sketch: hidden.ref }),
        create("d", { scan: deleted.ref, note: "deleted" }),
        create("expires"),
        { op: "delete", id: "expires" },
        { op: "delete", id: "d" },
        { op: "update", id: "never", set: { scan: rejected.ref } },
        ...times(1100, (i) => [create(`x${i}`), { op: "delete", id: `x${i}` }]),
      ],
      { token },
    );
    await c.post(AWAY, [create("j", { scan: seen.ref, count: 1 })]);
    const db = await c.app("bo", AWAY),
      { jobs } = db.space(AWAY);
    await db.synced();
    await jobs.update("j", { count: 2 });
    await db.synced();
    await sleep(1500); // The list of devices takes a second to learn of it.
    db.disconnect();
    await jobs.create({ id: "copy", scan: seen.ref });
    await jobs.update("j", { count: 5 });
    await c.post(AWAY, [{ op: "update", set: { scan: null } }]);

    for (const x of c.nodes) setClock(x, 9 * 365 * DAY);
    await sleep(RETENTION * 400);
    for (const f of [unused, shown, hidden, deleted, rejected])
      assert.ok(await f.kept(), `a wrong clock removed the ${f.text} file`);
    same((await c.post(S, [{ op: "restore", id: "d" }], { token }))[0].status, "applied");
    same((await c.get(S, "d")).note, "deleted");

    // These two show that the retention has passed, and that the server acts on it.
    await soon("the unused file is deleted", async () => !(await unused.kept()), 200000);
    await soon(
      "the deleted record expires",
      async () =>
        (await c.call(`/v1/spaces/${S}/records/jobs/expires?version=1&deleted=true`)).status ===
        404,
      100000,
    );
    await sleep(RETENTION * 1000);
    for (const f of [shown, hidden, deleted, seen])
      assert.ok(await f.kept(), `the ${f.text} file was deleted`);
    db.connect();
    await db.synced();
    same(
      [db.rejected, (await c.get(AWAY)).count, (await c.get(AWAY, "copy")).scan],
      [[], 5, seen.ref],
    );
    assert.ok(await seen.kept());
  },
  async D71(S) {
    const c = await found(3),
      [lost, ...others] = c.nodes;
    await c.post(
      S,
      times(50, (i) => create(`j${i}`)),
    );
    await c.destroy();
    others.forEach((x) => c.start(x));
    await sleep(4000);
    renewToken();
    await c.cli("cluster", "destroyed", lost.address);
    await c.post(S, [create("after")]);
    same((await c.all(S, "records/jobs?version=1", "records")).length, 51);
  },
  async D74(S) {
    const c = await found(3),
      r = rng("D74"),
      records = () => c.all(S, "records/jobs?version=1", "records"),
      rebuilds = async (x) => {
        const { body } = await request(`${x.direct}/metrics`, { token: w.admin });
        return +/^shapeshift_cluster_rebuilds_total\S* (\S+)/m.exec(body)?.[1];
      };
    await c.post(
      S,
      times(3000, (i) =>
        create(`j${i}`, { note: crypto.randomBytes(1000).toString("hex"), count: 0 }),
      ),
    );
    const written = await records();
    // Each node's largest table is damaged in turn, and nobody reads it. So in the end no replica is one of the first three.
    for (const x of c.nodes) {
      await c.stop(x, "SIGTERM");
      const [table] = filesOf(x.data)
        .filter((f) => f.endsWith(".sst"))
        .sort((a, b) => fs.statSync(b).size - fs.statSync(a).size);
      for (let i = 0; i < 3; i++) flipBit(table, r);
      c.start(x);
      await soon(
        "the damage is found",
        async () => (await rebuilds(x)) > 0 || fs.existsSync(`${x.data}/state.damaged`),
        90000,
      );
      assert.ok(await c.settled(60000));
    }
    same(await records(), written);

    for (const x of c.nodes) impose(x, { DiskFull: true });
    await sleep(200);
    const body = c.body(S, [{ op: "update", id: "j0", set: { count: 1 }, base: { count: 0 } }]);
    for (const url of c.urls)
      assert.ok(
        unsure(await request(`${url}/v1/spaces/${S}/edits`, { token: w.admin, body, ms: 2000 })),
        "an edit got a verdict from full disks",
      );
    for (const x of c.nodes) impose(x, { DiskFull: false });
    await sleep(1000);
    for (const x of c.nodes) if (x.process.gone) c.start(x);
    same((await c.must(`/v1/spaces/${S}/edits`, body)).verdicts[0].status, "applied");
    same((await c.get(S, "j0")).count, 1);
  },
  async D75(S) {
    const c = await found(3),
      db = await c.app("ana", S),
      { jobs } = db.space(S),
      restoresAt = {};
    jobs.watch({}, (list) => list.forEach(({ id }) => (restoresAt[id] ??= db.details.restores)));
    await jobs.create({ id: "kept" });
    for (const round of [0, 1]) {
      const [survivor, ...lost] = [...c.nodes.slice(round), ...c.nodes.slice(0, round)];
      await db.synced();
      const before = db.details.restores,
        cursor = (await c.call(`/v1/spaces/${S}/records/jobs?version=1`)).headers[
          "shapeshift-cursor"
        ];
      assert.ok(await c.settled(60000));
      await c.stop(survivor);
      await jobs.create({ id: `lost${round}` });
      await db.synced();
      await c.destroy();
      for (const x of lost) fs.rmSync(x.data, { recursive: true });
      c.nodes.forEach((x) => c.start(x));
      await sleep(5000);
      renewToken();
      await c.cli(
        "cluster",
        "abandon",
        ...lost.map((x) => x.address),
        "--accept-data-loss",
        "--keep-tokens",
      );
      await c.post(S, [create(`after${round}`)]);
      await soon("the device gets the new edit", () => jobs.get(`after${round}`), 60000);
      assert.ok(restoresAt[`after${round}`] > before, "the device was told first");
      same(
        (await c.call(`/v1/spaces/${S}/changes?version=1&follow=false&after=${cursor}`)).status,
        410,
      );
      await db.synced();
      same([jobs.get(`lost${round}`)?.id, db.setAside, db.rejected], [`lost${round}`, [], []]);
      same((await c.get(S, `lost${round}`)).id, `lost${round}`);
      await sleep(11000); // A repeat within ten seconds would be the same recovery.
    }
  },
  async "D79 D80"(S) {
    const pg = await postgres(w);
    assert.ok(pg, "PostgreSQL is not installed");
    let c = await found(3),
      sink;
    endings.unshift(async () => (await sink.end(), pg.crash()));
    const OTHER = "other:x",
      // Once `as_of` has passed this moment, the tables must be right.
      level = async (after) => {
        const moment = new Date().toISOString();
        await soon(
          `as_of passes ${after}`,
          () =>
            pg.sql(`SELECT as_of > '${moment}' FROM v3._shapeshift`).then(
              (s) => s[0] === "t",
              () => false,
            ),
          60000,
        );
        same(await pg.differences(c, 3, "jobs", [S, OTHER]), [], `after ${after}`);
      };
    await c.publish(3);
    await c.post(
      S,
      times(200, (i) => [
        create(`j${i}`, { cm: i, lead: "Ana" }),
        { ...create(`v${i}`, { job: `j${i}` }), collection: "visits" },
      ]),
    );
    sink = pg.sink(c, 3);
    await level("the first copy");
    await c.must(`/v1/spaces/${S}/records/jobs/j1/move?version=1`, { to: OTHER });
    await level("a move");
    await c.must(`/v1/spaces/${S}/records/jobs/j2/erase?version=1`, {});
    await level("an erasure");
    await c.amend(10);
    await level("an amendment");
    await c.cli("backup", `${w.dir}/backup`);
    await c.cli("cluster", "split", ...c.status.placement.map((p) => `${p.shard}`));
    await c.post(S, [create("late"), { op: "delete", id: "j3" }]);
    await c.post(OTHER, [create("late")]);
    await level("a split");
    await c.must("/v1/admin/catalog/rollback", {
      version: 3,
      amend: { name: "3.yaml", source: lens(1000) },
    });
    await level("a rollback");
    await sink.end();
    await c.destroy();
    c = await Cluster.found(w, 1);
    endings.push(() => c.destroy());
    await c.cli("restore", `${w.dir}/backup`, "--keep-tokens");
    sink = pg.sink(c, 3);
    await level("a restore");

    await pg.sql(
      "CREATE SCHEMA mine; CREATE TABLE mine.jobs (space text, id text); INSERT INTO mine.jobs VALUES ('a', 'b')",
    );
    const intruder = pg.sink(c, 3, "mine", "--once");
    await within(30000, intruder.done);
    await intruder.end();
    same(await pg.rows("mine.jobs"), [{ space: "a", id: "b" }]);
  },
  async D82(S) {
    const dir = fs.mkdtempSync(`${w.dir}/dev-`),
      port = await freePorts(),
      url = `http://127.0.0.1:${port}`,
      r = rng("D82"),
      draft = (n) =>
        fs.writeFileSync(
          `${dir}/m/1.yaml`,
          `version: 1\nsteps:\n- {create: jobs, fields: {note: string${times(n, (i) => `, extra${i}: int`).join("")}}}\n`,
        ),
      ids = async () =>
        (await request(`${url}/v1/spaces/${S}/records/jobs?version=1&limit=10000`)).body.records
          ?.map((x) => x.note)
          .sort();
    let dev,
      writing = true;
    async function begin() {
      dev = start(
        BIN,
        ["dev", "--dir", `${dir}/c`, "--port", `${port}`, "--migrations", `${dir}/m`, "--json"],
        { log: `${dir}/log`, channel: "pipes", detached: true },
      );
      await createInterface(dev.stdout)[Symbol.asyncIterator]().next();
    }
    // Its node is in its group of processes, or else stops by itself.
    const kill = () => (process.kill(-dev.pid, "SIGKILL"), dev.done);
    fs.mkdirSync(`${dir}/m`);
    draft(0);
    await begin();
    endings.push(() => ((writing = false), dev.end("SIGTERM")));
    const acknowledged = [],
      writer = (async () => {
        for (let seq = 1; writing;) {
          const note = `n${seq}`,
            { status, body } = await request(`${url}/v1/spaces/${S}/edits`, {
              ms: 2000,
              body: {
                version: 1,
                writer: "w",
                edits: [{ seq, ops: [{ collection: "jobs", ...create(note, { note }) }] }],
              },
            });
          if (status === 200 || body.code === "number_used") seq++;
          if (status === 200) acknowledged.push(note);
          await sleep(10);
        }
      })();
    for (let n = 1; n <= 8; n++) {
      await sleep(500);
      draft(n);
      await sleep(r.int(100, 1800));
      await kill();
      await sleep(500);
      await begin();
    }
    await sleep(1000);
    writing = false;
    await writer;
    await soon("the cluster answers", ids);
    const found = new Set(await ids());
    same(
      acknowledged.filter((note) => !found.has(note)),
      [],
    );
    assert.ok(acknowledged.length > 100, fs.readFileSync(`${dir}/log`, "utf8"));
    assert.ok("extra7" in (await request(`${url}/v1/spaces/${S}/records/jobs/n1?version=1`)).body);
  },
  async "D87 P16"(S) {
    const c = await found(1, ["--quota-space", "1000000", "--quota-rejected", "500000"]),
      db = await c.app("ana", S),
      { jobs } = db.space(S);
    await Promise.all(
      times(150, (i) =>
        jobs.create({ id: `j${i}`, note: crypto.randomBytes(50000).toString("hex") }),
      ),
    );
    await soon("some edits are rejected", () => db.rejected.length);
    await sleep(5000);
    assert.ok(db.pending.length, "the edits that could not be kept have no verdict");
    const kept = await c.all(S, "rejections", "rejections");
    same(
      kept.map((x) => [x.code, x.ops[0].set.note]),
      db.rejected.map((x) => ["quota_exceeded", x.ops[0].set.note]),
    );
    await c.stop(c.nodes[0], "SIGTERM");
    c.flags[c.flags.indexOf("--quota-space") + 1] = "0";
    c.start(c.nodes[0]);
    await db.synced();
    for (const x of Array.from(db.rejected)) await x.retry();
    await db.synced();
    same((await c.all(S, "records/jobs?version=1", "records")).length, 150);
  },
  async "D90 P13"(S) {
    // A link of 32 kB/s with a round trip of 150 ms, on which each connection lasts what the documents ask, and a tenth more.
    const RATE = 32,
      TRIP = 150,
      c = await found(1),
      link = await Proxy.start(c.nodes[0].port, {
        pace: { bytesPerMs: RATE, roundTripMs: TRIP },
        lifeMs: () => 1.1 * (3 * TRIP + 800 / RATE),
      });
    endings.push(() => void link.close());
    const noise = (n) => crypto.randomBytes(n).toString("base64");
    await c.post(
      S,
      times(20, (i) => create(`down${i}`, { note: noise(1000) })),
    );
    const db = await c.app("ana", S, { url: link.url, connect: false }),
      { jobs } = db.space(S);
    await jobs.create({ id: "large", note: noise(20000) });
    await Promise.all(times(100, (i) => jobs.create({ id: `up${i}`, note: noise(30) })));
    const eager = setInterval(() => db.status === "offline" && db.connect(), 50);
    await db.synced().finally(() => clearInterval(eager));
    same(jobs.list(), await c.all(S, "records/jobs?version=1", "records"));
    same(jobs.count(), 121);
  },
  async D91(S) {
    const c = await found(1),
      trail = () =>
        fs
          .readFileSync(c.nodes[0].log, "utf8")
          .split("\n")
          .filter((line) => /\baudit\b/.test(line)),
      as = (subject) => ({ token: w.token(subject, [], { scope: "shapeshift:admin" }) });
    await c.post(S, [create("j"), create("k")]);
    await c.must(`/v1/spaces/${S}/records/jobs?version=1`, undefined, as("reader"));
    await c.must(`/v1/spaces/${S}/records/jobs/k/erase?version=1`, {}, as("eraser"));
    await c.must("/v1/admin/catalog/retire", { version: 1 }, as("retirer"));
    await c.must("/v1/admin/cluster", undefined, as("watcher"));
    await c.call(`/v1/spaces/${S}/log`, undefined, { token: w.token("snooper", ["other:*"]) });
    await c.call("/v1/admin/cluster", undefined, { token: w.token("climber") });
    const db = await c.app("follower", S, { v: 2, token: w.token("follower", ["other:*"]) });
    await soon("the device is refused", () => db.details.denied[S]);
    await sh(BIN, "backup", `${w.dir}/audited`, "--url", c.urls[0], "--token", as("keeper").token);
    for (const subject of [
      "reader",
      "eraser",
      "retirer",
      "watcher",
      "snooper",
      "climber",
      "follower",
      "keeper",
    ])
      await soon(
        `the trail names the ${subject}`,
        () => trail().some((line) => line.includes(subject)),
        3000,
      );
  },
};
await tell(stories, {
  ms: 400000,
  async after() {
    for (const end of endings.splice(0)) await end();
  },
});
