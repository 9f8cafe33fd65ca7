// The three required events, on three nodes, of which one is killed in the middle of each.
// B11 has its full size. B9 and B10 have as many devices as one process holds with ease, and their clocks jump in place of waiting.
//   tsx lab/promises/events.mjs [B9 B10 B11]
import assert from "node:assert/strict";
import fs from "node:fs";
import { DAY, rig, setClock } from "./hardware.mjs";
import { Cluster, tell } from "./cluster.mjs";
import { BIN, now, request, sdk, sleep, unsure, until, workspace } from "./lib.mjs";

const sixth = (factor) =>
  `version: 6\nsteps:\n- {convert: jobs.mm, to: {um: number}, up: mm * ${factor}.0, down: um / ${factor}.0}\n- {add: jobs.risk, type: int}\n`;
const w = await workspace([
  undefined, // Versions begin at 1.
  `version: 1\nsteps:\n- create: jobs\n  fields: {note: string, address: string, cm: number, count: {type: int, merge: sum}}\n`,
  `version: 2\nsteps:\n- {split: jobs.address, into: [street, zip], separator: ", "}\n`,
  `version: 3\nsteps:\n- {rename: jobs.note, to: remark}\n`,
  `version: 4\nsteps:\n- {convert: jobs.cm, to: {mm: number}, up: cm * 10.0, down: mm / 10.0}\n`,
  `version: 5\nsteps:\n- {add: jobs.priority, type: int, default: 3}\n`,
  sixth(100), // This is wrong.
]);
rig(w);
const { open, memory } = await sdk(),
  same = assert.deepEqual,
  times = (n, f) => Array.from({ length: n }, (_, i) => f(i)),
  say = (text) => console.log(`        ${text}`);
let c;
const devices = [];
async function device(name, space, v) {
  const db = await open({
      url: c.nodes.map((_, i) => c.nodes[(i + devices.length) % 3].direct),
      schema: await w.schema(v),
      storage: memory(),
      spaces: [space],
      token: w.token(name),
    }),
    d = { db, v, space, jobs: db.space(space).jobs };
  devices.push(d);
  return d;
}
async function killOne(after) {
  await sleep(after);
  await c.stop(c.nodes[1]);
  await sleep(3000);
  c.start(c.nodes[1]);
}
const records = (space, v) => c.all(space, `records/jobs?version=${v}`, "records"),
  syncAll = () => Promise.all(devices.map((d) => d.db.synced()));

// Each crew has four devices, and `size` jobs. The first device owns their streets, the second their postcodes, the third
// their notes and the fourth their depths. Each edit also adds one to its job's count.
async function crews(n, size, version) {
  return Promise.all(
    times(n, async (g) => {
      const space = `crew${g}:x`,
        jobs = times(size, (i) => ({
          id: `j${1000 + i}`,
          street: "S",
          zip: "Z",
          note: "N",
          cm: 0,
          count: 0,
        })),
        first = jobs.map(({ id }) => ({
          op: "create",
          collection: "jobs",
          id,
          set: { address: "S, Z", note: "N", cm: 0, count: 0 },
        }));
      await c.must(`/v1/spaces/${space}/edits`, {
        version: 1,
        writer: "office",
        edits: [{ seq: 1, ops: first }],
      });
      const members = await Promise.all(
        times(4, (i) => device(`crew${g}-${i}`, space, version(g, i))),
      );
      return { space, jobs, members };
    }),
  );
}
function work({ jobs, members }, member, edits) {
  const d = members[member],
    field = ["street", "zip", "note", "cm"][member];
  return Promise.all(
    times(edits, (i) => {
      const job = jobs[i % jobs.length];
      job[field] = field === "cm" ? ++job.count : `${field}${++job.count}`;
      return d.jobs.update(job.id, (draft) => {
        draft.count++;
        if (field === "cm") draft[d.v < 4 ? "cm" : "mm"] = job.cm * (d.v < 4 ? 1 : 10);
        else if (field === "note") draft[d.v < 3 ? "note" : "remark"] = job.note;
        else if (d.v > 1) draft[field] = job[field];
        else draft.address = draft.address.split(", ").with(member, job[field]).join(", ");
      });
    }),
  );
}
async function verify(all) {
  await syncAll();
  await syncAll();
  for (const { space, jobs, members } of all) {
    same(await records(space, 2), jobs);
    same(await c.all(space, "conflicts?version=2", "conflicts"), []);
    for (const d of members) same([d.jobs.list(), d.db.rejected], [await records(space, d.v), []]);
  }
}

const stories = {
  async B9() {
    c = await Cluster.found(w, 3);
    await c.publish(1);
    const all = await crews(25, 100, () => 1);
    await syncAll();
    for (const crew of all) crew.members[0].db.disconnect();
    for (const crew of all) await work(crew, 0, 1500);
    await c.publish(2, 3, 4, 5);
    for (const crew of all)
      for (const i of [1, 2, 3]) {
        crew.members[i] = await device(`${crew.space}-new${i}`, crew.space, 5);
        await crew.members[i].db.synced();
        await work(crew, i, 200);
      }
    for (const crew of all) await work(crew, 0, 1500);
    for (const x of c.nodes) setClock(x, 14 * DAY);
    for (const crew of all) crew.members[0].db.connect();
    await killOne(300);
    await verify(all);
    say("25 of 100 devices returned after 14 days and four migrations, with 3,000 edits each");
  },
  async B10() {
    c = await Cluster.found(w, 3);
    await c.publish(1, 2, 3, 4, 5);
    const all = await crews(500, 5, (g, i) => 1 + ((g + i) % 5));
    await syncAll();
    await c.destroy();
    for (const d of devices) d.db.disconnect();
    for (const crew of all) for (const i of [0, 1, 2, 3]) await work(crew, i, 45);
    for (const x of c.nodes) {
      setClock(x, 45 * 60);
      c.start(x);
    }
    const began = now();
    for (const d of devices) d.db.connect();
    await Promise.all([killOne(5000), syncAll()]);
    say(
      `2,000 devices on five versions, with 45 edits each, were synced ${((now() - began) / 1000).toFixed(0)} s after the outage`,
    );
    await verify(all);
  },
  async B11() {
    const SPACES = 100,
      JOBS = 5000,
      ROUNDS = 20;
    w.server = BIN; // The faulty node is too slow for this.
    c = await Cluster.found(w, 3);
    await c.publish(1, 2, 3, 4, 5, 6);
    const late = await device("late", "late:x", 6),
      spaces = times(SPACES, (g) => `bulk${g}:x`),
      um = (round, i) => (round * JOBS + i) * 10000,
      queue = [...spaces];
    await late.db.synced();
    late.db.disconnect();
    await Promise.all(times(1000, (i) => late.jobs.create({ id: `j${1000 + i}`, um: i * 10000 })));
    async function fill(space) {
      for (let round = 0; round < ROUNDS; round++) {
        const edits = times(JOBS, (i) => ({
            seq: round * JOBS + i + 1,
            ops: [
              {
                op: round ? "update" : "create",
                collection: "jobs",
                id: `j${10000 + i}`,
                set: { um: um(round, i), risk: round },
              },
            ],
          })),
          body = JSON.stringify({ version: 6, writer: "w", edits });
        let r;
        await until(
          120000,
          async () =>
            !unsure(
              (r = await request(
                `${c.nodes[Math.floor(Math.random() * 3)].direct}/v1/spaces/${space}/edits`,
                { token: w.admin, body },
              )),
            ),
        );
        assert.ok(
          r.body.verdicts?.every((x) => x.status === "applied"),
          JSON.stringify(r.body).slice(0, 300),
        );
      }
    }
    await Promise.all([
      killOne(10000),
      ...times(4, async () => {
        while (queue.length) await fill(queue.pop());
      }),
    ]);
    same(
      (await c.must("/v1/admin/catalog/impact?version=6")).versions[0].edits,
      SPACES * JOBS * ROUNDS,
    );
    await Promise.all([
      killOne(0),
      c.must("/v1/admin/catalog/rollback", {
        version: 6,
        amend: { name: "6.yaml", source: sixth(1000) },
      }),
    ]);
    late.db.connect();
    await late.db.synced();
    same(
      (await records("late:x", 1)).map((x) => x.cm),
      times(1000, (i) => i),
    );
    await c.must("/v1/admin/catalog/publish", {
      files: [
        {
          name: "7.yaml",
          source: "version: 7\nparent: 5\nsteps:\n- {restore: jobs.risk, from: 6}\n",
        },
      ],
    });
    for (const space of spaces)
      same(
        (await records(space, 7)).map((x) => [x.mm, x.risk]),
        times(JOBS, (i) => [um(ROUNDS - 1, i) / 1000, ROUNDS - 1]),
      );
    say("a version was rolled back after 10,000,000 edits, and all 500,000 records were read");
  },
};
await tell(stories, {
  ms: 900000,
  async after() {
    await Promise.all(devices.splice(0).map((d) => d.db.close()));
    await c.destroy();
    fs.rmSync(c.dir, { recursive: true });
  },
});
