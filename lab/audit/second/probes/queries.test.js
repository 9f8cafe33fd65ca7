// Long results, whose records are decoded late, and fields that are computed from other records.

import assert from "node:assert/strict";
import fs from "node:fs";
import { publishSteps, story, sync } from "../lib/story.js";
import { SEED } from "../lib/turmoil.js";
import { dice, range, sleep } from "../lib/util.js";

const [A, B] = ["a:crew", "b:crew"];
const op = (kind, collection, id, set) => ({ op: kind, collection, id, set });
const copy = (value) => JSON.parse(JSON.stringify(value));

story(
  "a long result shows the moment of its call, whatever follows",
  { versions: 0 },
  async (s) => {
    const convert = (factor) =>
      `{convert: jobs, from: [cm], to: {mm: int}, up: {mm: cm * ${factor}}, down: {cm: mm / ${factor}}}`;
    const migrations = await publishSteps(s.cluster, [
      "{create: jobs, fields: {cm: int, note: string, steps: {type: list, of: {label: string}}}}",
      convert(10),
    ]);
    const ids = range(20_000).map((i) => `j${String(i).padStart(5, "0")}`);
    const creates = ids.map((id, cm) => ({
      ops: [op("create", "jobs", id, { cm, steps: [{ id: `s${cm}`, label: id }] })],
    }));
    await s.admin.write(A, 1, creates);
    await (await s.device("ana", 2, [A], { migrations })).close();
    const post = (...ops) => s.admin.edit(A, 1, ...ops);
    const last = () => ids.pop();
    const events = {
      "an own edit": (db) => db.space(A).jobs.update(last(), { note: "mine", steps: [] }),
      "an own delete": (db) => db.space(A).jobs.delete(last()),
      "an edit": () => post(op("update", "jobs", last(), { note: "theirs" })),
      "an edit to an item": () =>
        post(op("update", "jobs.steps", `s${+last().slice(1)}`, { label: "new" })),
      "a delete": () => post(op("delete", "jobs", last())),
      "a move": () =>
        s.admin.ok(`/v1/spaces/${A}/records/jobs/${last()}/move?version=1`, { to: B }),
      "an amendment": () => {
        fs.writeFileSync(`${migrations}/2.yaml`, `version: 2\nsteps: [${convert(100)}]`);
        return s.cluster.must("migrate", "amend", `${migrations}/2.yaml`, "--allow-loss");
      },
      closing: (db) => db.close(),
      "signing out": (db) => db.signOut({ remove: true }),
      leaving: (db) => db.leave(A),
    };
    const wrong = [];
    for (const [name, event] of Object.entries(events)) {
      const before = await s.admin.all(
        `/v1/spaces/${A}/records/jobs?version=2&limit=10000`,
        "records",
      );
      // A new launch has decoded nothing. Others' changes wait at the server until the call is made.
      await (await s.device("ana", 2, [A], { migrations })).close();
      const db = await s.device("ana", 2, [A], { migrations, connect: false });
      const isRemote = event.length === 0;
      if (isRemote) await event();
      const result = db.space(A).jobs.list({ orderBy: "mm" });
      await (isRemote ? sync(db) : event(db));
      const differs = result.findLastIndex(
        (job, i) =>
          job?.id !== before[i].id ||
          job.mm !== before[i].mm ||
          job.note !== before[i].note ||
          job.steps[0]?.label !== before[i].steps[0]?.label,
      );
      if (differs >= 0 || result.length !== before.length)
        wrong.push([name, result[differs], before[differs]]);
      if (name.includes("own")) await sync(db);
      await db.close();
    }
    assert.deepEqual(wrong, []);
  },
);

const JOINS = [
  `{create: sites, fields: {town: {type: string, merge: text}, name: string}},
   {create: jobs, fields: {town: string, title: string, depth: int}},
   {create: points, fields: {job: {type: ref, to: jobs, on_delete: cascade}, depth: int}}`,
  `{add: jobs.site, type: string, join: {same: sites.town == town}, from: same.name.first()},
   {add: jobs.number, type: int, join: {group: jobs.town == town}, from: "lists.range(size(group.id)).filter(i, group.id[i] == id).first()"},
   {alter: jobs.title, from: title.upperAscii()},
   {add: jobs.least, type: int, from: "size(points.depth) > 0 ? math.least(points.depth) : depth"},
   {remove: jobs.depth}, {rename: jobs.least, to: depth},
   {filter: sites, join: {twins: sites.name == name}, where: "size(twins.id) == 0 || twins.id[0] == id"}`,
];

story(
  "joins and recomputed fields read the same in live queries, over HTTP and in the feed",
  { versions: 0, flags: ["--log-bytes", "65536"] },
  async (s) => {
    const migrations = await publishSteps(s.cluster, JOINS);
    const random = dice(SEED);
    const TABLES = ["sites", "jobs", "points"];
    const dbs = [
      await s.device("ana", 1, [A, B], { migrations }),
      await s.device("bo", 2, [A, B], { migrations }),
      await s.device("cy", 2, [A, B], { migrations }),
    ];
    const views = dbs.flatMap((db, i) =>
      [A, B].flatMap((space) =>
        TABLES.map((table) => {
          const view = { db, space, table, version: i === 0 ? 1 : 2 };
          db.space(space)[table].watch({ orderBy: "id" }, (rows) => (view.rows = rows));
          return view;
        }),
      ),
    );
    const [feed, cursors] = [new Map(), {}];
    async function followFeed() {
      for (const line of await s.admin.ok("/v1/admin/feed", { version: 2, once: true, cursors })) {
        if (line.cursor) cursors[line.space] = line.cursor;
        for (const { collection, range: span, records = [], removed = [] } of line.changes ?? []) {
          const key = `${line.space} ${collection}`;
          const rows = feed.get(key) ?? feed.set(key, new Map()).get(key);
          for (const id of rows.keys()) {
            if (
              removed.includes(id) ||
              (span && id > span.after && (span.through === null || id <= span.through))
            )
              rows.delete(id);
          }
          records.forEach((row) => rows.set(row.id, row));
        }
      }
    }

    let serial = 0;
    async function edit(db) {
      const [space, table] = [random.pick([A, A, B]), random.pick(TABLES)];
      const rows = db.space(space)[table];
      const town = () => random.pick(["Ely", "York", "Hull", "", null]);
      const values = {
        sites: { town: town(), name: `n${random.below(8)}` },
        jobs: { town: town(), title: `t${serial}`, depth: random.below(99) },
        points: {
          job: random.pick(db.space(space).jobs.list())?.id ?? null,
          depth: random.below(99),
        },
      }[table];
      const [row, gone, roll] = [
        random.pick(rows.list()),
        random.pick(rows.list({ deleted: true })),
        random.below(100),
      ];
      if (!row || roll < 25)
        return rows.create({ id: `${random.below(10)}r${serial++}`, ...values });
      if (roll < 42) return rows.delete(row.id);
      if (roll < 50 && gone) return rows.restore(gone.id);
      const url = `/v1/spaces/${space}/records/${table}/${row.id}`;
      if (roll < 56) return s.admin.call(`${url}/move?version=1`, { to: space === A ? B : A });
      if (roll < 58) return s.admin.call(`${url}/erase?version=1`, {});
      const [field, value] = random.pick(Object.entries(values));
      await rows.update(row.id, { [field]: value });
    }
    const unlessHidden = (error) => assert.match(error.code, /^record_/, error);
    for (const round of range(150)) {
      if (random.chance(0.3)) random.pick(dbs).disconnect();
      for (const _ of range(1 + random.below(8))) await edit(random.pick(dbs)).catch(unlessHidden);
      await sync(...dbs, ...dbs);
      await followFeed();
      await sleep(20);
      for (const view of views) {
        const { db, space, table, version } = view;
        const where = `round ${round}: ${db.user} ${space} ${table}`;
        const served = await s.admin.all(
          `/v1/spaces/${space}/records/${table}?version=${version}`,
          "records",
        );
        assert.deepEqual(copy(db.space(space)[table].list({ orderBy: "id" })), served, where);
        assert.deepEqual(copy(view.rows), served, `${where}, live`);
        const fed = [...(feed.get(`${space} ${table}`)?.values() ?? [])].sort((a, b) =>
          a.id < b.id ? -1 : 1,
        );
        if (version === 2) assert.deepEqual(fed, served, `${where}, in the feed`);
        const one = random.pick(served);
        if (one)
          assert.deepEqual(
            await s.admin.ok(`/v1/spaces/${space}/records/${table}/${one.id}?version=${version}`),
            one,
            `${where}, alone`,
          );
      }
    }
  },
);
