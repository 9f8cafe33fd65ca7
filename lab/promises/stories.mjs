// Short stories for guarantees that the random run does not reach. Each is named by its number in PROMISES.md.
//   tsx lab/promises/stories.mjs [D84 D32 ...]
import assert from "node:assert/strict";
import crypto from "node:crypto";
import fs from "node:fs";
import { Cluster, startGoDevice, tell } from "./cluster.mjs";
import { now, request, sdk, search, sleep, stream, until, within, workspace } from "./lib.mjs";

const w = await workspace([
  undefined, // Versions begin at 1.
  `version: 1\nsteps:\n- create: jobs\n  fields: {note: string, fax: string, risk: int, scan: file, text: {type: string, merge: text}, tags: {type: array, of: string, merge: set}, count: {type: int, merge: sum}, photos: {type: list, of: {url: string}}}\n`,
  `version: 2\nsteps:\n- remove: jobs.fax\n- {rename: jobs.note, to: remark}\n`,
]);
const { open, memory, sqlite, encrypted } = await sdk("storage/encrypted"),
  same = assert.deepEqual;
const found = async (n, flags) => {
  const c = await Cluster.found(w, n, flags);
  await c.publish(1, 2);
  return c;
};
const app = async (c, user, S, o = {}) =>
  open({
    url: c.urls,
    schema: await c.w.schema(o.v ?? 1),
    storage: o.file ? sqlite(`${w.dir}/${o.file}`) : memory(),
    spaces: [S],
    token: c.w.token(user),
    ...o,
  });
const seqs = {},
  post = (c, S, op, token) =>
    c.call(
      `/v1/spaces/${S}/edits`,
      {
        version: 2,
        writer: "w",
        edits: [
          {
            seq: (seqs[S] = (seqs[S] ?? 0) + 1),
            version: 1,
            ops: [{ collection: "jobs", id: "j", ...op }],
          },
        ],
      },
      { token },
    );
const get = async (c, S, id = "j", v = 1) =>
  (await c.call(`/v1/spaces/${S}/records/jobs/${id}?version=${v}&retired=true`)).body;
const soon = async (what, f, ms = 15000) => assert.ok(await until(ms, f), what),
  rules = (c, s) =>
    c.must("/v1/admin/rules/publish", {
      file: { name: "r.yaml", source: `version: 1\nrules: [${s}]\n` },
    });
const move = (c, from, to, id = "j") =>
  c.must(`/v1/spaces/${from}/records/jobs/${id}/move?version=1`, { to });
const changes = async (c, S) => {
  const lines = [],
    url = `${c.urls[0]}/v1/spaces/${S}/changes?version=1&follow=false`;
  same(await stream(url, { token: w.admin, ms: 30000 }, (x) => lines.push(x)), 200);
  return lines;
};
// Version 3 turns `remark` into a number called `level`.
const third = (up, down, more = "") => ({
  name: "3.yaml",
  source: `version: 3\nsteps:\n- convert: jobs\n  from: [remark]\n  to: {level: number}\n  up: {level: '${up}'}\n  down: {remark: '${down}'}\n${more}`,
});
// A node with a schema of its own. Each argument is the steps of one version.
const foundWith = async (...steps) => {
  const migrations = steps.map((s, i) => `version: ${i + 1}\nsteps: [${s}]\n`),
    one = await Cluster.found(await workspace([undefined, ...migrations]), 1);
  await one.publish(...steps.map((_, i) => i + 1));
  return one;
};
// Makes one edit as the office, whose writer has the same name in every call.
const write = async (c, S, version, ops, seen) => {
  const edits = [{ seq: (seqs[S] = (seqs[S] ?? 0) + 1), seen, ops }],
    { verdicts } = await c.must(`/v1/spaces/${S}/edits`, { version, writer: "w", edits });
  same(verdicts[0].code ?? verdicts[0].status, "applied");
};
const onJob = (op, set, base) => ({ op, collection: "jobs", id: "j", set, base });
const read = async (c, S, v) => {
  const { body, headers } = await c.call(`/v1/spaces/${S}/records/jobs/j?version=${v}`);
  return { job: body, seen: headers["shapeshift-cursor"] };
};
// A device with the Go client. Its file has the user's name, and outlasts `open`.
const goApp = async (c, user, S, version) => {
  const { dir } = c.w,
    host = startGoDevice(`${dir}/${user}.log`),
    ask = (what, more) => host.call({ do: what, space: S, ...more });
  const device = {
    open: (version) =>
      ask("open", {
        version,
        migrations: `${dir}/m`,
        file: `${dir}/${user}.bolt`,
        token: c.w.token(user),
        urls: c.urls,
        spaces: [S],
      }),
    sync: async () => assert.ok(await within(30000, ask("catch-up")), `${user} syncs`),
    disconnect: () => ask("disconnect"),
    edit: (...ops) => ask("save", { ops }),
    jobs: async () => (await ask("read", { spaces: [S], collections: ["jobs"] }))[S].jobs,
    close: () => host.process.end(),
  };
  await device.open(version);
  return device;
};
// A node is restored from a backup that lacks an acknowledged edit and an erasure.
async function restoreStory(S, ...flags) {
  const one = await found(1),
    x = one.nodes[0],
    backup = `${one.dir}/backup`,
    setsAside = flags.includes("--set-aside"),
    db = await app(one, "ana", S),
    { jobs } = db.space(S),
    wipe = async () => {
      await one.stop(x);
      fs.rmSync(x.data, { recursive: true });
      one.start(x);
      await one.settled(30000);
    };
  await jobs.create({ id: "j", note: "before" });
  await jobs.create({ id: "gone", note: "erase me" });
  await db.synced();
  await one.cli("backup", backup);
  for (const p of [backup, `${backup}/manifest.json`, x.data]) same(fs.statSync(p).mode & 0o077, 0);
  await jobs.update("j", { note: "lost" });
  await one.cli("erase", "record", S, "jobs", "gone", "--version", "1");
  await db.synced();
  fs.writeFileSync(`${w.dir}/erasures`, await one.cli("erase", "list"));
  const cursor = (await one.call(`/v1/spaces/${S}/records/jobs?version=1`)).headers[
    "shapeshift-cursor"
  ];
  db.disconnect();
  await jobs.update("j", { fax: "pending" });
  await wipe();
  await one.publish(1, 2);
  db.connect();
  await soon("different-cluster", () => db.status === "different-cluster");
  same([db.pending.length, jobs.get("j").note], [1, "lost"]);
  await assert.rejects(one.cli("restore", backup));
  db.disconnect();
  await wipe();
  await one.cli("restore", backup, "--keep-tokens", ...flags);
  await one.cli("erase", "again", `${w.dir}/erasures`);
  db.connect();
  await db.synced();
  same(
    [
      jobs.get("j").note,
      jobs.get("j").fax,
      jobs.get("gone"),
      db.setAside.map((e) => e.reason),
      db.details.restores,
    ],
    setsAside
      ? ["before", "pending", undefined, ["restored"], 1]
      : ["lost", "pending", undefined, [], 1],
  );
  same(
    (await one.call(`/v1/spaces/${S}/changes?version=1&follow=false&after=${cursor}`)).status,
    410,
  );
  await db.resend();
  await db.synced();
  same((await get(one, S)).note, "lost");
  await db.close();
  const part = `${backup}/shard-0000.zst`,
    bytes = fs.readFileSync(part);
  bytes[bytes.length >> 1] ^= 1;
  fs.writeFileSync(part, bytes);
  await assert.rejects(one.cli("restore", "--check", backup));
  await one.destroy();
}
const c = await found(3);

const stories = {
  async "D6 D7 D83"(S) {
    await post(c, S, { op: "create", set: {} }, w.token("ana"));
    same(
      (await post(c, S, { op: "update", set: { note: "x" } }, w.token("bo"))).body.code,
      "writer_taken",
    );
    const edits = (more, token) =>
      c.call(
        `/v1/spaces/${S}/edits`,
        {
          version: 1,
          writer: "z",
          edits: [
            { seq: 1, ops: [{ op: "update", collection: "jobs", id: "j", set: { note: "x" } }] },
          ],
          ...more,
        },
        { token },
      );
    same(
      [
        (await edits({ version: 9 })).status,
        (await edits({ fingerprint: "0000000000000000" })).status,
      ],
      [400, 410],
    );
    const token = w.token("eve", ["other:*"]);
    same((await edits({}, token)).body.verdicts[0].code, "forbidden");
    for (const path of [
      "records/jobs?version=1",
      "records/jobs/j?version=1",
      "records/jobs/j/history?version=1",
      "changes?version=1&follow=false",
      "conflicts?version=1",
      "rejections",
      "log",
    ])
      same((await c.call(`/v1/spaces/${S}/${path}`, undefined, { token })).status, 403);
    same((await c.call("/v1/admin/cluster", undefined, { token })).status, 403);
    same([(await get(c, S)).note, (await c.all(S, "log", "edits")).length], [null, 1]);
  },
  async "D15 D24 D25"(S) {
    const db = await app(c, "ana", S),
      { jobs } = db.space(S);
    await jobs.create({ id: "j", count: 10 });
    await db.synced();
    db.disconnect();
    await jobs.update("j", { count: 12 });
    await rules(c, `{name: r, collection: jobs, on: update, allow: "false"}`);
    db.connect();
    await db.synced();
    db.disconnect(); // So it retries without having heard of the admin's repeat.
    await rules(c, "");
    await post(c, S, { op: "delete" });
    const [{ position }] = await c.all(S, "rejections", "rejections");
    for (let i = 0; i < 2; i++)
      await c.must(`/v1/admin/spaces/${S}/rejections/${position}/apply`, { restore: true });
    await db.rejected[0].retry();
    db.connect();
    await db.synced();
    same([jobs.get("j").count, (await get(c, S)).count], [12, 12]);
    db.disconnect();
    await jobs.update("j", { count: 15 });
    await post(c, S, { op: "delete" });
    db.connect();
    await db.synced();
    same([jobs.get("j"), db.rejected], [undefined, []]);
    await db.conflicts.findLast((x) => x.kind === "delete").keep("lost");
    await db.synced();
    same([jobs.get("j").count, (await get(c, S)).count], [15, 15]);
    db.disconnect();
    await jobs.update("j", { note: "ana" });
    await post(c, S, { op: "update", set: { note: "office" } });
    db.connect();
    await db.synced();
    await db.conflicts
      .find((x) => x.kind === "overwrite" && x.lost.value === "office")
      .keep("lost");
    await db.synced();
    same((await get(c, S)).note, "office");
    await db.close();
  },
  async D43(S) {
    const [a, b] = [await app(c, "ana", S), await app(c, "bo", S, { v: 2 })];
    await a.space(S).jobs.create({ id: "j", text: "Valve leaks", tags: ["ana"] });
    await a.synced();
    await b.synced();
    a.disconnect();
    await a.space(S).jobs.update("j", { text: "Old Valve leaks", tags: ["ana", "bo"] });
    await b.space(S).jobs.update("j", { text: "Valve leaks badly", tags: ["cy"] });
    await b.synced();
    a.connect();
    await a.synced();
    const j = await get(c, S);
    same([j.text, j.tags.sort(), a.conflicts.length], ["Old Valve leaks badly", ["bo", "cy"], 0]);
    await a.close();
    await b.close();
  },
  async "D31 D32 D33"(S) {
    let db = await app(c, "ana", S, { file: "shared.db" });
    await db.space(S).jobs.create({ id: "j" });
    await db.synced();
    db.disconnect();
    await db.space(S).jobs.update("j", { note: "ana" });
    same([(await db.signOut({ remove: true })).unsent, db.space(S).jobs.list()], [1, []]);
    db.setToken(w.token("bo"));
    db.connect();
    await db.synced();
    await db.space(S).jobs.update("j", { fax: "bo" });
    await db.synced();
    same(
      [db.space(S).jobs.get("j").note, (await get(c, S)).note, db.unsent],
      [null, null, { ana: 1 }],
    );
    await db.close();
    db = await app(c, "ana", S, { file: "shared.db", connect: false });
    await db.leave(S);
    db.connect();
    await db.synced();
    same(
      (await c.all(S, "log", "edits")).map((x) => x.subject),
      ["ana", "bo", "ana"],
    );
    await db.close();
  },
  async D34(S) {
    const key = crypto.randomBytes(32),
      store = (k) => ({
        storage: k ? encrypted(sqlite(`${w.dir}/secret.db`), k) : sqlite(`${w.dir}/secret.db`),
        connect: false,
      });
    let db = await app(c, "anabel", S, store(key));
    await db.space(S).jobs.create({ id: "pump-seven", note: "very-secret" });
    await db.files.add(Buffer.from("secret-photo"));
    await db.close();
    for (const f of fs.readdirSync(w.dir).filter((f) => f.startsWith("secret.db")))
      same(search(`${w.dir}/${f}`, ["very-secret", "pump-seven", "anabel", "secret-photo", S]), {});
    for (const k of [crypto.randomBytes(32), null])
      await assert.rejects(app(c, "anabel", S, store(k)));
    db = await app(c, "anabel", S, store(key));
    same(db.pending.length, 1);
    await db.close();
  },
  async "D36 D37"(S) {
    const o = { file: "two.db", connect: false };
    let [a, b] = [await app(c, "ana", S, o), await app(c, "ana", S, { ...o, v: 2 })];
    await Promise.all(
      Array.from({ length: 40 }, (_, i) => [a, b][i % 2].space(S).jobs.create({ id: `r${i}` })),
    );
    await a.space(S).jobs.create({ id: "j", count: 0 });
    await a.space(S).jobs.update("j", { count: 5 });
    await a.close();
    await b.close();
    fs.copyFileSync(`${w.dir}/two.db`, `${w.dir}/copy.db`);
    for (const file of ["two.db", "copy.db"]) {
      a = await app(c, "ana", S, { file });
      await a.synced();
      same(
        [a.space(S).jobs.list().length, a.space(S).jobs.get("j").count, a.rejected.length],
        [41, 5, 0],
      );
      await a.close();
    }
    same((await c.all(S, "log", "edits")).length, 42);
  },
  async "D61 D62"(S) {
    const db = await app(c, "ana", S),
      { jobs } = db.space(S);
    await jobs.create({ id: "j", risk: 1 });
    await db.synced();
    await rules(
      c,
      `{name: r, collection: jobs, on: update, fields: [risk], allow: "100 / after.risk > 1"}, {name: s, collection: jobs, on: delete, allow: "auth.role != 'guest'"}`,
    );
    same(
      [
        (await (await jobs.update("j", { risk: 0, note: "held" })).verdict).code,
        (await (await jobs.delete("j")).verdict).code,
      ],
      ["rule_undecided", "rule_refused"],
    );
    same(
      (
        await c.call(
          `/v1/spaces/${S}/records/jobs/j/move?version=1`,
          { to: "other:x" },
          { token: w.token("ana") },
        )
      ).status,
      403,
    );
    await jobs.update("j", { note: "since" });
    await db.synced();
    await rules(c, "");
    await soon("the held edit is applied", async () => (await get(c, S)).risk === 0);
    await db.synced();
    same([jobs.get("j").note, db.rejected.map((x) => x.code)], ["since", ["rule_refused"]]);
    await db.close();
  },
  async "D11 D81 D82"(S) {
    fs.writeFileSync(`${w.dir}/in.csv`, "id,note,risk\nj,a,1\nk,b,lots\nl,c,3\nm,d,4\n");
    const run = () =>
      c
        .cli("import", `${w.dir}/in.csv`, "--version", "1", "--collection", "jobs", "--space", S)
        .then(
          () => 0,
          (e) => e.code,
        );
    same(await run(), 1);
    await post(c, S, { op: "update", set: { note: "edited" } });
    await post(c, S, { op: "delete", id: "l" });
    await c.must(`/v1/spaces/${S}/records/jobs/m/move?version=1`, { to: "other:y" });
    await run();
    same(
      (await c.cli("export", S, "--version", "2"))
        .trim()
        .split("\n")
        .map((l) => JSON.parse(l).record.remark),
      ["edited"],
    );
    same(
      Object.values(
        await c.must(`/v1/spaces/${S}/known/jobs?version=1`, { ids: ["j", "k", "l", "m"] }),
      )[0],
      ["j", "l", "m"],
    );
  },
  async D84(S) {
    const token = w.token("thief"),
      db = await app(c, "thief", S, { token });
    await db.space(S).jobs.create({ id: "j" });
    await db.synced();
    const streams = Promise.all(
      c.urls.map((u) =>
        stream(`${u}/v1/spaces/${S}/changes?version=1`, { token, ms: 30000 }, () => {}),
      ),
    );
    await sleep(1200);
    await c.cli("token", "revoke", "thief");
    const t0 = now();
    assert.ok(await within(5000, streams), "the streams end");
    await sleep(5000 - (now() - t0));
    for (const u of c.urls) same((await request(`${u}/v1/spaces/${S}/log`, { token })).status, 401);
    await db.space(S).jobs.update("j", { note: "kept" });
    await sleep(500);
    same((await get(c, S)).note, null);
    db.setToken(w.token("thief"));
    await db.synced();
    same((await get(c, S)).note, "kept");
    await db.close();
  },
  async "D8 D69 D70"(S) {
    await post(c, S, { op: "create", set: { note: "old" } });
    const [x, y] = c.nodes;
    c.isolate(x);
    await soon("a node that is cut off fails /readyz", async () => !(await x.isReady()), 4000);
    same(
      (
        await request(`${y.url}/v1/spaces/${S}/edits`, {
          token: w.admin,
          body: {
            version: 1,
            writer: "y",
            edits: [
              {
                seq: 1,
                ops: [{ op: "update", collection: "jobs", id: "j", set: { note: "new" } }],
              },
            ],
          },
        })
      ).status,
      200,
    );
    const r = await request(`${x.url}/v1/spaces/${S}/records/jobs/j?version=1`, {
      token: w.admin,
      ms: 20000,
    });
    same([r.status, !!r.headers["retry-after"]], [503, true]);
    c.heal();
    assert.ok(await c.settled(60000));
  },
  "D29 D58 D76 D77 D78 D91": (S) => restoreStory(S),
  "D78 D94": (S) => restoreStory(S, "--set-aside"),
  async "D71 D72"(S) {
    const g = await found(1),
      x = g.nodes[0];
    await post(g, S, { op: "create", set: { note: "alone" } });
    await g.stop(x, "SIGTERM");
    fs.cpSync(x.data, `${x.data}.old`, { recursive: true });
    await g.add();
    await g.add();
    g.seeds = [...g.nodes];
    g.nodes.forEach((n) => g.start(n));
    assert.ok(await g.settled(60000));
    same((await get(g, S)).note, "alone");
    await post(g, S, { op: "update", set: { note: "three" } });
    await g.stop(x);
    fs.rmSync(x.data, { recursive: true });
    fs.renameSync(`${x.data}.old`, x.data);
    g.start(x);
    await soon(
      "the old disk answers",
      async () => {
        const r = await request(`${x.direct}/v1/spaces/${S}/records/jobs/j?version=1`, {
          token: w.admin,
        });
        return r.status === 200 && (same(r.body.note, "three"), true);
      },
      60000,
    );
    assert.ok(await g.settled(60000));
    g.start(await g.add());
    assert.ok(await g.settled(60000));
    await g.cli("cluster", "remove", x.address, "--wait");
    await g.stop(x);
    same((await get(g, S)).note, "three");
    await g.destroy();
  },
  async "D38 D57"(S) {
    const one = await found(1);
    let db = await app(one, "ana", S, { file: "old.db" });
    const erase = () => one.call("/v1/admin/catalog/erase", { version: 1, field: "jobs.fax" });
    await db.space(S).jobs.create({ id: "j", fax: "FAXONE" });
    await db.synced();
    db.disconnect();
    await db.space(S).jobs.update("j", { fax: "FAXTWO", note: "late" });
    await db.close();
    same([(await erase()).status, (await get(one, S)).fax], [422, "FAXONE"]);
    await one.must("/v1/admin/catalog/retire", { version: 1 });
    same((await erase()).status, 200);
    db = await app(one, "ana", S, { file: "old.db", v: 2 });
    await db.synced();
    same(db.space(S).jobs.get("j").remark, "late");
    await soon(
      "the field leaves the log",
      async () => !/FAX/.test(JSON.stringify(await one.all(S, "log", "edits"))),
      60000,
    );
    await db.close();
    await one.destroy();
  },
  async "D12 D40 D46"(S) {
    const one = await found(1),
      publish = (file) => one.call("/v1/admin/catalog/publish", { files: [file] }),
      right = ["double(remark)", "string(level)"],
      example = `examples:\n  two:\n    - v2 creates jobs: {remark: "2"}\n    - v3 reads: {level: 3}\n`;
    for (const file of [third("1.0", right[1]), third(right[0], '"x"'), third(...right, example)])
      same((await publish(file)).status, 422);
    same((await one.must("/v1/catalog")).versions.length, 2);
    same((await publish(third("double(remark) * 10.0", "string(level / 10.0)"))).status, 200);

    await post(one, S, { op: "create", set: { note: "n/a" } });
    const page = await one.must(`/v1/spaces/${S}/records/jobs?version=3`),
      single = await one.call(`/v1/spaces/${S}/records/jobs/j?version=3`);
    same([page.records[0].level, single.body.level, (await get(one, S)).note], [null, null, "n/a"]);
    assert.match(JSON.stringify(page.untranslated), /level.*n\/a/);
    assert.match(single.headers["shapeshift-untranslated"], /level/);

    const edits = [{ level: 50 }, { risk: 1 }, { level: 70 }].map((set, i) => ({
      seq: i + 1,
      ops: [{ op: "update", collection: "jobs", id: "j", set }],
    }));
    for (let i = 0; i < 2; i++)
      await one.must(`/v1/spaces/${S}/edits`, { version: 3, writer: "new", edits });
    await post(one, S, { op: "update", set: { note: "8" } });
    await one.must("/v1/admin/catalog/amend", { file: third(...right) });
    const { versions } = await one.must("/v1/admin/catalog/impact?version=3"),
      review = [];
    same(
      versions.map((v) => [v.version, v.edits]),
      [[3, 3]],
    );
    for (let next = ""; next !== null;) {
      const b = await one.must(
        `/v1/admin/catalog/review?version=3&after=${encodeURIComponent(next)}`,
      );
      review.push(...b.edits);
      next = b.next;
    }
    same(
      review.slice(-4).map((e) => e.why),
      ["wrote", "saw", "wrote", "older"],
    );
    same((await get(one, S, "j", 3)).level, 8);
    await one.destroy();
  },
  async "D22 D25"(S) {
    // A form is opened while an edit of the last launch is pending, and saved once that has merged with a colleague's.
    let db = await app(c, "ana", S, { file: "form.db" });
    await post(c, S, { op: "create", set: { count: 0 } });
    await db.synced();
    db.disconnect();
    await db.space(S).jobs.update("j", { count: 1, note: "one" });
    await db.close();
    await post(c, S, { op: "update", set: { count: 10 }, base: { count: 0 } });
    db = await app(c, "ana", S, { file: "form.db", connect: false });
    const shown = db.space(S).jobs.get("j");
    db.connect();
    await db.synced();
    await db.space(S).jobs.update(shown, { ...shown, count: 2, note: "two" });
    await db.synced();
    await db.close();
    const { count, note } = await get(c, S);
    same([count, note, await c.all(S, "conflicts?version=1", "conflicts")], [12, "two", []]);
  },
  async D30(S) {
    const [a, b] = [await app(c, "ana", S), await app(c, "bo", S, { v: 2 })],
      { jobs } = a.space(S),
      theirs = b.space(S).jobs,
      ids = (list) => list.map((j) => j.id),
      rows = Array.from({ length: 60 }, (_, i) => ({
        id: `r${100 + i}`,
        risk: i % 9 ? (i * 5) % 7 : null,
      }));
    await Promise.all(rows.map((j) => theirs.create(j)));
    await b.synced();
    await a.synced();
    const sorted = rows.toSorted((x, y) => (y.risk ?? -1) - (x.risk ?? -1)),
      query = { where: { risk: { gte: 5 } }, orderBy: "-risk" };
    same(ids(jobs.list({ orderBy: "-risk" })), ids(sorted));
    same(ids(jobs.list(query)), ids(sorted.filter((j) => j.risk >= 5)));
    // Between pages, the record that the last page ended with is deleted, and one is added before it.
    const paged = [];
    for (
      let page;
      (page = jobs.list({ orderBy: "-risk", after: paged.at(-1), limit: 7 })).length;
    ) {
      paged.push(...page);
      await theirs.delete(page.at(-1).id);
      await theirs.create({ id: `a${paged.length}`, risk: 9 });
      await b.synced();
      await a.synced();
    }
    same(ids(paged), ids(sorted));
    let live;
    const stop = jobs.watch({ where: { note: "seen" } }, (list) => (live = ids(list).join()));
    for (const [change, want] of [
      [() => theirs.update("r101", { remark: "seen" }), "r101"],
      [() => jobs.update("a7", { note: "seen" }), "a7,r101"],
      [() => theirs.move("r101", "other:d30"), "a7"],
      [() => theirs.delete("a7"), ""],
    ]) {
      await change();
      await soon(`the live query shows "${want}"`, () => live === want);
    }
    stop();
    await a.close();
    await b.close();
  },
  async "D50 D52"(S) {
    const away = "other:d50",
      token = w.token("ana", [S]),
      db = await app(c, "ana", S, { token }),
      { jobs } = db.space(S);
    await jobs.create({ id: "j", note: "first", photos: [{ id: "p", url: "a" }] });
    await db.synced();
    db.disconnect();
    await post(c, away, { op: "create", id: "own", set: { photos: [{ id: "q", url: "theirs" }] } });
    await move(c, S, away);
    const edits = [
      await jobs.update("j", { note: "late" }),
      await jobs.update("j", (j) => void j.photos.push({ id: "q", url: "stolen" })),
    ];
    db.connect();
    same(
      (await Promise.all(edits.map((e) => e.verdict))).map((v) => v.code ?? v.status),
      ["applied", "id_taken"],
    );
    const stranger = await post(c, S, { op: "update", set: { note: "eve" } }, w.token("eve", [S]));
    same(stranger.body.verdicts[0].code, "forbidden");
    same((await c.all(away, "rejections", "rejections")).at(-1).ops[0].set, { note: "eve" });
    await c.must(`/v1/spaces/${S}/records/jobs/j/move?version=1`, { to: away, cutOff: true });
    const change = { op: "update", collection: "jobs", id: "j", set: { note: "cut off" } },
      body = { version: 1, writer: "ana", edits: [{ seq: 1, ops: [change] }] },
      cutOff = await c.call(`/v1/spaces/${S}/edits`, body, { token });
    same(cutOff.body.verdicts[0].code, "forbidden");
    same(
      [(await get(c, away)).note, (await get(c, away, "own")).photos[0].url],
      ["late", "theirs"],
    );
    same(
      (await c.call(`/v1/spaces/${away}/records/jobs/j?version=1`, undefined, { token })).status,
      403,
    );
    const ops = (line) => line.ops.map((op) => `${op.op} ${op.id}`).sort(),
      left = (await changes(c, S)).at(-1),
      came = (await changes(c, away)).find((x) => x.movedFrom);
    same([left.movedTo, ops(left)], [away, ["delete j", "delete p"]]);
    same([came.movedFrom, ops(came)], [S, ["create j", "create p"]]);
    same(came.ops.find((op) => op.id === "j").set.note, "first");
    await db.close();
  },
  async D59(S) {
    const one = await found(1),
      file = (bytes) =>
        `/v1/spaces/${S}/files/${crypto.createHash("sha256").update(bytes).digest("hex")}`,
      upload = (bytes) => one.call(`${file(bytes)}/upload?type=text/plain`, bytes),
      [earlier, present, shared] = ["EARLIER-FILE", "PRESENT-FILE", "SHARED-FILE"];
    await post(one, S, { op: "create", id: "k", set: { scan: (await upload(shared)).body.ref } });
    for (const bytes of [earlier, shared, present])
      await post(one, S, { op: "create", set: { scan: (await upload(bytes)).body.ref } });
    await one.must(`/v1/spaces/${S}/records/jobs/j/erase?version=1`, {});
    for (const bytes of [earlier, present]) {
      assert.notEqual((await one.call(file(bytes))).status, 200);
      same((await upload(bytes)).status, 410);
    }
    same((await one.call(file(shared))).body, shared);
    same(Object.keys(search(one.nodes[0].data, [earlier, present, shared])), [shared]);
    await one.destroy();
  },
  async D87(S) {
    const one = await found(1, ["--quota-subject", "65536"]),
      token = w.token("ana"),
      code = async (op) => {
        const [v] = (await post(one, S, op, token)).body.verdicts;
        return v.code ?? v.status;
      };
    let n = 0;
    const fill = () =>
      code({
        op: "create",
        id: `r${n++}`,
        set: { note: crypto.randomBytes(4000).toString("hex") },
      });
    while (n < 15 && (await fill()) === "applied");
    same(await fill(), "quota_exceeded");
    same(
      [
        await code({ op: "update", id: "r0", set: { note: null } }),
        await code({ op: "delete", id: "r1" }),
      ],
      ["applied", "applied"],
    );
    same((await one.all(S, "rejections", "rejections")).length, 2);
    await one.destroy();
  },
  async D88(S) {
    const one = await found(1, ["--shards", "1"]),
      db = await app(one, "ana", S);
    await db.space(S).jobs.create({ id: "j" });
    await db.synced();
    await one.cli("space", "quarantine", S);
    const edit = await db.space(S).jobs.update("j", { note: "waited" });
    same(
      (await post(one, "other:d88", { op: "create", set: {} })).body.verdicts[0].status,
      "applied",
    );
    same([await within(2000, edit.verdict), (await get(one, S)).note], [false, null]);
    await one.cli("space", "release", S);
    same([(await edit.verdict).status, (await get(one, S)).note], ["applied", "waited"]);
    await db.close();
    await one.destroy();
  },
  async D35(S) {
    // One record's row is damaged, and then, in a second round, the file's header.
    const file = `${w.dir}/damaged.db`;
    await post(c, S, { op: "create", id: "k", set: { note: "DAMAGE-ME" } });
    for (const round of ["row", "header"]) {
      let db = await app(c, "ana", S, { file: "damaged.db" });
      await db.synced();
      db.disconnect();
      await db.space(S).jobs.create({ id: round, note: "pending" });
      await db.close();
      const bytes = fs.readFileSync(file);
      assert.ok(bytes.includes("DAMAGE-ME"), "the story can find the row");
      if (round === "header") bytes.fill(0, 0, 100);
      else for (let at; (at = bytes.indexOf("DAMAGE-ME")) >= 0;) bytes[at] ^= 1;
      fs.writeFileSync(file, bytes);
      db = await app(c, "ana", S, { file: "damaged.db" });
      await db.synced();
      await soon(
        "the record is downloaded again",
        () => db.space(S).jobs.get("k")?.note === "DAMAGE-ME",
      );
      same((await get(c, S, round)).note, "pending");
      await db.close();
    }
  },
  async "D41 P4"(story) {
    // An app saves the whole job that it has read, with a new note. Each version shows a value in place of one that it cannot.
    const one = await foundWith(
      `{create: jobs, fields: {note: string, hours: string, depth: int}}`,
      `{convert: jobs.hours, to: {hours: number}, up: double(hours), down: string(hours)},
       {convert: jobs.depth, to: {depth: number}, up: double(depth), down: int(depth)}`,
    );
    for (const v of [1, 2])
      for (const how of ["sdk", "go", "base", "bare"]) {
        const S = `${story}-${how}${v}`;
        await write(one, S, 1, [onJob("create", { hours: "a day or two" })]);
        await write(one, S, 2, [onJob("update", { depth: 2.5 })]);
        const { job, seen } = await read(one, S, v),
          set = { hours: job.hours, depth: job.depth, note: "saved" };
        same([job.hours, job.depth], v === 1 ? ["a day or two", 2] : [null, 2.5]);
        if (how === "sdk") {
          const db = await app(one, "ana", S, { v });
          await db.synced();
          await db.space(S).jobs.update("j", set);
          await db.synced();
          await db.close();
        } else if (how === "go") {
          const device = await goApp(one, `go${v}`, S, v);
          await device.sync();
          await device.edit(onJob("update", set));
          await device.sync();
          await device.close();
        } else if (how === "base") await write(one, S, v, [onJob("update", set, job)], seen);
        else await write(one, S, v, [onJob("update", set)]);
        const { note, hours } = await get(one, S);
        same(
          [S, note, hours, (await get(one, S, "j", 2)).depth],
          [S, "saved", "a day or two", 2.5],
        );
        same(await one.all(S, "conflicts?version=1", "conflicts"), []);
      }
    await one.destroy();
  },
  async D10(S) {
    const one = await foundWith(
      `{create: calls, fields: {who: string}}, {create: emails, fields: {who: string}}`,
      `{union: [calls, emails], into: contacts, by: kind}`,
    );
    const call = (op, id) => ({ op, collection: "calls", id });
    await write(one, S, 1, [call("create", "live"), call("create", "gone")]);
    await write(one, S, 1, [call("delete", "gone")]);
    for (const [v, name] of [
      [1, "calls"],
      [2, "contacts"],
    ]) {
      const db = await app(one, "ana", S, { v }),
        ids = (list) => list.map((x) => x.id),
        inBin = (id) => one.call(`/v1/spaces/${S}/records/${name}/${id}?version=${v}&deleted=true`);
      await db.synced();
      same(ids(await one.all(S, `records/${name}?version=${v}&deleted=true`, "records")), ["gone"]);
      same([(await inBin("gone")).status, (await inBin("live")).status], [200, 404]);
      same(ids(db.space(S)[name].list({ deleted: true })), ["gone"]);
      await db.close();
    }
    await one.destroy();
  },
  async "D9 D14 P12"(story) {
    // One writer serves two forms that were opened at the same time. Their saves meet as those of two writers would.
    const one = await foundWith(
      `{create: jobs, fields: {address: string, note: string, count: {type: int, merge: sum},
        text: {type: string, merge: text}, parts: {type: array, of: {sku: string}}}}`,
      `{split: jobs.address, into: [street, city], separator: ", "},
       {convert: jobs.count, to: {tenths: int}, up: count * 10, down: tenths / 10},
       {extract: jobs.parts, into: parts, parent: job, key: sku}`,
    );
    const job = (address, note, count, text, ...skus) => ({
      address,
      note,
      count,
      text,
      parts: skus.map((sku) => ({ sku })),
    });
    for (const v of [1, 2])
      for (const hasCursor of [true, false]) {
        const S = `${story}-${v}-${hasCursor}`;
        await write(one, S, 1, [onJob("create", job("1 St, Leeds", "old", 10, "a b"))]);
        const [first, second] = [await read(one, S, v), await read(one, S, 1)],
          seen = hasCursor ? first.seen : undefined;
        const ops =
          v === 1
            ? [onJob("update", job("1 St, York", "A", 15, "a b A", "A"), first.job)]
            : [
                onJob("update", { city: "York", note: "A", tenths: 150, text: "a b A" }, first.job),
                { op: "create", collection: "parts", id: "A", set: { job: "j", sku: "A" } },
              ];
        await write(one, S, v, ops, seen);
        const late = onJob("update", job("2 St, Leeds", "B", 12, "B a b", "B"), second.job);
        await write(one, S, 1, [late], seen);
        const { address, note, count, text, parts } = await get(one, S);
        same(
          [S, job(address, note, count, text, ...parts.map((x) => x.sku).sort())],
          [S, job("2 St, York", "B", 17, "B a b A", "A", "B")],
        );
        const conflicts = await one.all(S, "conflicts?version=1", "conflicts");
        same([S, conflicts.map((x) => [x.lost.value, x.won.value])], [S, [["A", "B"]]]);
      }
    await one.destroy();
  },
  async "D57 P1"(S) {
    // A field is erased while one Go device is online, one is away, and one has a pending edit to it. A fourth is new.
    const one = await found(1);
    await write(one, S, 1, [onJob("create", { fax: "FAXONE" })]);
    const devices = {
      online: await goApp(one, "online", S, 2),
      away: await goApp(one, "away", S, 2),
      old: await goApp(one, "old", S, 1),
    };
    for (const device of Object.values(devices)) await device.sync();
    await devices.away.disconnect();
    await devices.old.disconnect();
    await devices.old.edit(onJob("update", { fax: "FAXTWO", note: "late" }));
    await one.must("/v1/admin/catalog/retire", { version: 1 });
    await one.must("/v1/admin/catalog/erase", { version: 1, field: "jobs.fax" });
    await devices.old.open(2);
    devices.fresh = await goApp(one, "fresh", S, 2);
    for (const [id, device] of Object.entries(devices)) {
      await device.edit({ op: "create", collection: "jobs", id });
      await device.sync();
    }
    for (const device of Object.values(devices)) {
      await device.open(2);
      await device.sync();
      const jobs = await device.jobs();
      same(jobs.map((j) => j.id).sort(), ["away", "fresh", "j", "old", "online"]);
      same(jobs.find((j) => j.id === "j").remark, "late");
      await device.close();
    }
    await one.destroy();
  },
  async D92(S) {
    const [away, third] = ["other:d92", "third:d92"],
      code = async (space, op) => (await post(c, space, op)).body.verdicts[0].code;
    await post(c, S, { op: "create", set: { note: "first" } });
    await post(c, third, { op: "create", set: { note: "second" } });
    await move(c, S, away);
    const clash = await c.call(`/v1/spaces/${third}/records/jobs/j/move?version=1`, { to: S });
    same(
      [await code(S, { op: "create", set: { note: "x" } }), clash.body.code],
      ["id_taken", "id_taken"],
    );
    await move(c, away, S);
    same([(await get(c, S)).note, (await get(c, third)).note], ["first", "second"]);
  },
  async D95(S) {
    // Ana mistypes a sum, and corrects it before she hears that the mistake is rejected.
    const one = await found(1),
      db = await app(one, "ana", S),
      { jobs } = db.space(S);
    await rules(one, `{name: r, collection: jobs, valid: "count < 100"}`);
    for (const id of ["j", "k"]) await jobs.create({ id, count: 10 });
    await db.synced();
    db.disconnect();
    for (const id of ["j", "k"]) await jobs.update(id, { count: 500 });
    await jobs.update("j", { count: 12 });
    await jobs.increment("k", "count", 2);
    db.connect();
    await db.synced();
    same(
      db.conflicts.map((x) => [x.id, x.lost.value]),
      [["j", 12]],
    );
    await db.conflicts[0].keep("lost");
    await db.synced();
    same([(await get(one, S)).count, (await get(one, S, "k")).count], [12, 12]);
    await db.close();
    await one.destroy();
  },
  async "D25 D44"(S) {
    // An old app changes an item that has meanwhile been given to another job.
    const one = await foundWith(
        `{create: jobs, fields: {tools: {type: array, of: {name: string, state: string}}}}`,
        `{extract: jobs.tools, into: tools, parent: job, key: name}`,
      ),
      [ana, bo] = [await app(one, "ana", S), await app(one, "bo", S, { v: 2 })],
      { jobs } = ana.space(S),
      { tools } = bo.space(S);
    await jobs.create({ id: "j", tools: [{ name: "drill", state: "new" }] });
    await jobs.create({ id: "k" });
    for (const db of [ana, bo]) await db.synced();
    ana.disconnect();
    await jobs.update("j", (job) => void (job.tools[0].state = "broken"));
    await tools.update(tools.list()[0].id, { job: "k" });
    await bo.synced();
    ana.connect();
    await ana.synced();
    await ana.conflicts[0].keep("lost");
    for (const db of [ana, bo]) await db.synced();
    same(
      tools.list().map((x) => [x.job, x.state]),
      [["k", "broken"]],
    );
    same(
      [ana.conflicts, bo.conflicts, await one.all(S, "conflicts?version=1", "conflicts")],
      [[], [], []],
    );
    for (const db of [ana, bo]) await db.close();
    await one.destroy();
  },
};
await tell(stories);
