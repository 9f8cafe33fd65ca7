// Ways in which earlier builds lost work or gave a wrong answer. Each must stay closed.

import assert from "node:assert/strict";
import fs from "node:fs";
import { create, story, sync, update } from "../lib/story.js";
import { range, sleep, within } from "../lib/util.js";

const A = "a:crew";
const SPACES = range(8).map((i) => `g${i}:crew`);

async function fill(admin, from, to) {
  for (const i of range(to - from)) await admin.edit(SPACES[i % 8], 1, create(`t${from + i}`));
}

/** How many tickets the node serves, or undefined if it refuses to answer. */
async function served(admin, { url }) {
  const get = (space) =>
    admin.once(`/v1/spaces/${space}/records/tickets?version=1`, undefined, { url });
  const pages = await Promise.all(SPACES.map(get));
  if (pages.every((page) => page.status === 200))
    return pages.flatMap((p) => p.json.records).length;
}

const filesOf = (node, pattern) =>
  fs
    .readdirSync(node.data, { recursive: true })
    .filter((name) => pattern.test(name))
    .map((name) => `${node.data}/${name}`);

const halve = (path) => fs.truncateSync(path, fs.statSync(path).size >> 1);

story("a node of three whose marker file is deleted loses nothing", { size: 3 }, async (s) => {
  const [node, ...others] = s.cluster.nodes;
  await fill(s.admin, 0, 200);
  await node.stop("SIGTERM");
  s.cluster.start(node);
  await s.cluster.settled();
  await fill(s.admin, 200, 201);
  await node.stop("SIGTERM");
  const markers = filesOf(node, /marker\.manifest/);
  assert.ok(markers.length > 0);
  markers.forEach((path) => fs.rmSync(path));
  s.cluster.start(node);
  await s.cluster.settled();
  assert.equal(await served(s.admin, node), 201);
  await others[0].stop();
  fs.rmSync(others[0].data, { recursive: true });
  s.cluster.start(others[0]);
  await s.cluster.settled();
  for (const each of s.cluster.nodes) assert.equal(await served(s.admin, each), 201);
});

for (const [harm, spoil] of Object.entries({ deleted: fs.rmSync, halved: halve })) {
  for (const folder of ["log", "state"]) {
    story(
      `a single node serves all or nothing with each file of ${folder}/ ${harm}`,
      {},
      async (s) => {
        const [node] = s.cluster.nodes;
        await fill(s.admin, 0, 200);
        await node.stop("SIGTERM");
        s.cluster.start(node);
        await fill(s.admin, 200, 400);
        await node.stop();
        fs.cpSync(node.data, `${node.data}.sound`, { recursive: true });
        const paths = filesOf(node, new RegExp(`^${folder}/`)).filter((p) =>
          fs.statSync(p).isFile(),
        );
        for (const path of paths) {
          fs.rmSync(node.data, { recursive: true });
          fs.cpSync(`${node.data}.sound`, node.data, { recursive: true });
          spoil(path);
          s.cluster.start(node);
          await s.cluster.ready();
          const count = await served(s.admin, node);
          assert.ok([400, undefined].includes(count), `${path}: it serves ${count} of 400`);
          await node.stop();
        }
        s.cluster.crashes.length = 0;
      },
    );
  }
}

story("a device keeps everything when its node starts on an empty directory", {}, async (s) => {
  const [node] = s.cluster.nodes;
  await s.admin.edit(A, 1, create("x"));
  const ana = await s.device("ana", 1, [A]);
  await node.stop();
  await ana.space(A).tickets.update("x", { gauge: 1 });
  await ana.space(A).tickets.create({ id: "y", title: "y" });
  const real = node.data;
  node.data = `${real}-empty`;
  s.cluster.start(node);
  await s.cluster.must("migrate", "publish", new URL("../migrations", import.meta.url).pathname);
  for (let i = 0; i < 100 && ana.status !== "different-cluster"; i++, await sleep(200))
    ana.connect();
  assert.deepEqual([ana.status, ana.pending.length], ["different-cluster", 2]);
  await node.stop();
  node.data = real;
  s.cluster.start(node);
  await sync(ana);
  assert.deepEqual([(await s.read(A, "x")).gauge, (await s.read(A, "y")).title], [1, "y"]);
});

story("a single node on an old disk gives 410 for a lost cursor", {}, async (s) => {
  const [node] = s.cluster.nodes;
  const ana = s.cluster.caller("ana", [A]);
  await s.admin.edit(A, 1, create("x"));
  await node.stop();
  fs.cpSync(node.data, `${node.data}.old`, { recursive: true });
  s.cluster.start(node);
  await ana.edit(A, 1, update("x", { reading: "lost" }));
  const { cursor } = await ana.call(`${s.path(A, "x")}?version=1`);
  await node.stop();
  node.data += ".old";
  s.cluster.start(node);
  await s.admin.edit(A, 1, update("x", { reading: "unseen" }));
  const changes = await ana.call(`/v1/spaces/${A}/changes?version=1&follow=false&after=${cursor}`);
  assert.equal(changes.status, 410);
  await s.cluster
    .caller("bo", [A])
    .write(A, 1, [{ seen: cursor, ops: [update("x", { reading: "z" })] }]);
  assert.equal((await s.list(A, "conflicts")).length, 1);
});

for (const target of ["record", "item"]) {
  for (const first of ["delete", "work"]) {
    story(`P12: deleting a ${target} races with work on it, ${first} first`, {}, async (s) => {
      await s.admin.edit(A, 1, create("x", { steps: [{ label: "old" }] }));
      const [ana, bo] = [await s.device("ana", 1, [A]), await s.device("bo", 2, [A])];
      [ana, bo].forEach((db) => db.disconnect());
      if (target === "record") await ana.space(A).tickets.delete("x");
      else await ana.space(A).tickets.update("x", { steps: [] });
      await bo.space(A).tickets.update("x", (draft) => void (draft.steps[0].label = "work"));
      await sync(...(first === "delete" ? [ana, bo, ana] : [bo, ana, bo]));
      for (const db of [ana, bo]) {
        const sides = db.conflicts.map(({ kind, lost, won }) => [kind, lost.subject, won.subject]);
        assert.deepEqual(sides, [["delete", "bo", "ana"]]);
      }
      assert.equal(
        ana.space(A).tickets.list({ deleted: true }).length,
        target === "record" ? 1 : 0,
      );
      await ana.conflicts[0].keep("lost");
      await sync(ana);
      assert.equal((await s.read(A, "x")).steps[0].label, "work");
    });
  }
}

story("P16: a rejected edit is in the log and the history, and applies once", {}, async (s) => {
  await s.admin.edit(A, 1, create("x"), { op: "delete", collection: "tickets", id: "x" });
  await s.cluster.caller("ana", [A]).edit(A, 1, update("x", { reading: "gas smell" }));
  assert.match(await s.cluster.must("log", A), /gas smell/);
  assert.match(
    JSON.stringify(await s.admin.ok(`${s.path(A, "x")}/history?version=1`)),
    /gas smell/,
  );
  const [{ position, subject }] = await s.list(A, "rejections");
  const apply = () =>
    s.admin.ok(`/v1/admin/spaces/${A}/rejections/${position}/apply`, { restore: true });
  assert.deepEqual(await apply(), await apply());
  assert.deepEqual([subject, (await s.read(A, "x")).reading], ["ana", "gas smell"]);
});

story("P12: a form from an older copy keeps a colleague's work", {}, async (s) => {
  await s.admin.edit(A, 1, create("x", { reading: "0" }));
  const [ana, bo] = [await s.device("ana", 1, [A]), await s.device("bo", 1, [A])];
  const shown = JSON.parse(JSON.stringify(ana.space(A).tickets.get("x")));
  await bo.space(A).tickets.update("x", { gauge: 5, reading: "bo", steps: [{ label: "bo" }] });
  await sync(bo, ana);
  await ana.space(A).tickets.update(shown, { ...shown, reading: "ana" });
  await sync(ana, bo);
  const { gauge, steps, reading } = await s.read(A, "x");
  assert.deepEqual([gauge, steps.length, reading], [5, 1, "ana"]);
  for (const db of [ana, bo]) assert.equal(db.conflicts[0]?.lost.value, "bo");
});

story("P12: two clones of one tablet conflict, and their sums add", {}, async (s) => {
  await s.admin.edit(A, 1, create("x", { used_cm: 0 }));
  const original = await s.device("ana", 1, [A]);
  original.disconnect();
  await original.space(A).tickets.update("x", { used_cm: 100 });
  await original.close();
  fs.copyFileSync(`${s.cluster.dir}/ana.db`, `${s.cluster.dir}/clone.db`);
  const clones = [];
  for (const file of ["ana", "clone"]) {
    clones.push(await s.device("ana", 1, [A], { file, connect: false }));
    await clones.at(-1).space(A).tickets.update("x", { reading: file, used_cm: 101 });
  }
  await sync(...clones, clones[0]);
  assert.equal((await s.read(A, "x")).used_cm, 102);
  for (const db of clones) assert.equal(db.conflicts[0]?.lost.value, "ana");
});

story("P12: two users of one tablet, and an HTTP caller with its id, conflict", {}, async (s) => {
  await s.admin.edit(A, 1, create("x"));
  const token = (sub) => s.cluster.token(sub, { spaces: { write: [A] } });
  const db = await s.device("bo", 1, [A]);
  for (const sub of ["ana", "bo", "ana"]) {
    db.setToken(token(sub));
    await sync(db);
  }
  db.disconnect();
  await db.space(A).tickets.update("x", { reading: "ana" });
  db.setToken(() => token("bo"));
  await sleep(200);
  await db.space(A).tickets.update("x", { reading: "bo" });
  await sync(db);
  db.setToken(token("ana"));
  await sync(db);
  const [{ won }] = await s.list(A, "conflicts");
  const mallory = Object.assign(s.cluster.caller("mallory", [A]), { writer: won.author });
  await mallory.edit(A, 1, update("x", { reading: "mallory" }));
  const sides = (await s.list(A, "conflicts")).map((c) => `${c.lost.subject} ${c.won.subject}`);
  assert.deepEqual(sides, ["bo ana", "ana mallory"]);
});

story("an edit just after setToken is not the previous user's", {}, async (s) => {
  const token = (sub) => s.cluster.token(sub, { spaces: { write: [A] } });
  const db = await s.device("ana", 1, [A]);
  db.setToken(() => token("bo"));
  await db.space(A).tickets.create({ id: "x", title: "x" });
  await sync(db);
  db.setToken("");
  await db.space(A).tickets.create({ id: "y", title: "y" });
  db.setToken(token("cy"));
  await sync(db);
  const log = await s.admin.all(`/v1/spaces/${A}/log`, "edits");
  assert.deepEqual(
    log.map((edit) => edit.subject),
    ["bo", "cy"],
  );
});

story(
  "an edit over 1 MiB fails at once; an unpublished one can be set aside",
  { versions: 1 },
  async (s) => {
    const early = await s.device("ana", 2, [A], { connect: false });
    await early.space(A).tickets.create({ id: "x", title: "x" });
    await early.close();
    const db = await s.device("ana", 1, [A], { connect: false });
    const { tickets } = db.space(A);
    await assert.rejects(tickets.create({ title: "x".repeat(1 << 20) }), { code: "too_large" });
    const later = await tickets.create({ id: "y", title: "y" });
    db.connect();
    while (db.status !== "held") await sleep(50);
    await db.pending.find((edit) => edit.unpublished).setAside();
    assert.equal((await within(30_000, "a verdict", later.verdict)).status, "applied");
  },
);

/** A story on migrations of its own, each given as a list of steps in YAML. */
function migrationStory(name, versions, body) {
  story(name, { versions: 0 }, async (s) => {
    const migrations = `${s.cluster.dir}/migrations`;
    fs.mkdirSync(migrations);
    const add = (i) => {
      fs.writeFileSync(`${migrations}/${i + 1}.yaml`, `version: ${i + 1}\nsteps: [${versions[i]}]`);
      return s.cluster.run("migrate", "publish", migrations);
    };
    const publish = async (...indexes) => {
      for (const i of indexes) assert.equal((await add(i)).ok, true, versions[i]);
    };
    await publish(0);
    await body({ ...s, add, publish, migrations });
  });
}

const tickets = (fields) => `{create: tickets, fields: {title: string, ${fields}}}`;

migrationStory(
  "extract keeps a list's order",
  [
    tickets("l: {type: list, of: {n: int}}"),
    "{extract: tickets.l, into: l, parent: p, position: rank}",
  ],
  async (s) => {
    await s.admin.edit(A, 1, create("x", { l: range(20).map((n) => ({ n })) }));
    await s.publish(1);
    const db = await s.device("ana", 2, [A], { migrations: s.migrations });
    assert.deepEqual(
      db
        .space(A)
        .l.list({ orderBy: "rank" })
        .map(({ n }) => n),
      range(20),
    );
  },
);

migrationStory(
  "a null branch runs, a changed default holds, and an array's items keep new fields",
  [
    tickets("a: int, d: {type: int, default: 1}, r: {type: array, of: {k: string}}"),
    `{convert: tickets, from: [a], to: {b: {type: int, required: true}}, up: {b: "a == null ? 3 : a"}, down: {a: b}},
     {alter: tickets.d, default: 5}, {add: tickets.r.v, type: int}, {add: tickets.copy, type: string, from: title}`,
  ],
  async (s) => {
    await s.admin.edit(A, 1, create("old", { a: null }));
    await s.publish(1);
    await s.admin.edit(A, 2, create("x", { b: 1, r: [{ k: "a", v: 7 }], copy: "mine" }));
    await s.admin.edit(A, 1, update("x", { title: "new", r: [{ k: "a" }, { k: "b" }] }));
    const [old, { d, r, copy }] = [await s.read(A, "old", 2), await s.read(A, "x", 2)];
    assert.deepEqual([old.b, old.d, old.copy, d, r[0].v, copy], [3, 1, "old", 5, 7, "mine"]);
  },
);

migrationStory(
  "a rename into another collection is refused",
  [
    `${tickets("depth: int")}, {create: assets, fields: {n: int}}`,
    "{rename: tickets.depth, to: assets.depth}",
  ],
  async (s) => assert.equal((await s.add(1)).ok, false),
);

migrationStory(
  "a second parent does not silently replace the first",
  [
    `${tickets("n: int")}, {create: tags, fields: {n: int}}, {create: links, fields: {ticket: string, tag: string}}`,
    "{embed: links, into: tickets.links, parent: ticket}, {extract: tickets.links, into: links, parent: ticket}",
    "{embed: links, into: tags.links, parent: tag}, {extract: tags.links, into: links, parent: tag}",
  ],
  async (s) => {
    await s.publish(1);
    if (!(await s.add(2)).ok) return;
    const link = { op: "create", collection: "links", id: "l", set: { ticket: "x", tag: "g" } };
    await s.admin.edit(A, 3, create("x"), { op: "create", collection: "tags", id: "g" }, link);
    await s.admin.edit(A, 3, { op: "delete", collection: "tickets", id: "x" });
    assert.deepEqual(await s.admin.all(`/v1/spaces/${A}/records/links?version=3`, "records"), []);
  },
);

migrationStory(
  "an enum marks the text that its fallback hides, and timestamps sort as instants",
  [
    tickets("s: string, at: timestamp"),
    "{enum: tickets.s, values: {in_progress: [wip], other: [other]}, fallback: other}",
  ],
  async (s) => {
    await s.publish(1);
    await s.admin.edit(A, 1, create("x", { s: "FAIL!! gas", at: "2027-01-01T09:00:00.500Z" }));
    await s.admin.edit(A, 1, create("y", { s: "in_progress", at: "2027-01-01T09:00:00Z" }));
    const db = await s.device("ana", 2, [A], { migrations: s.migrations });
    const list = db.space(A).tickets;
    assert.match(JSON.stringify(list.untranslated("x")), /FAIL!! gas/);
    assert.deepEqual(
      list.list({ orderBy: "at" }).map((t) => t.s),
      ["in_progress", "other"],
    );
  },
);

migrationStory(
  "a lens that fails on every real value is refused, with examples",
  [
    tickets("h: string"),
    "{convert: tickets, from: [h], to: {n: number}, up: {n: double(h)}, down: {h: string(n)}}",
  ],
  async (s) => {
    await s.admin.edit(A, 1, ...range(300).map((i) => create(`t${i}`, { h: "a day" })));
    assert.equal((await s.add(1)).ok, false);
    const { ok, out } = await s.cluster.run("migrate", "check", s.migrations, "--all");
    assert.deepEqual([ok, out.includes("a day")], [false, true]);
  },
);
