// Promised (P3, P16): an edit is rejected only on one of the first grounds in lab/promises/PROMISES.md. One whose
// records are in two spaces is rejected whole, and its ops can then be sent one by one.
import assert from "node:assert";
import { show, SPACE, story, World } from "./world.js";

const OTHER = "g:other";
const update = (collection, id, set) => ({ op: "update", collection, id, set });
const move = (w, id, space, to) => w.http(`records/jobs/${id}/move?version=1`, { to }, { space });

// Job a has a saw, and job b has a drill.
async function start(options) {
  const w = await World.start(
    [
      `{create: jobs, fields: {title: string, size: int, tools: {type: array, of: {name: string, state: string}}}}`,
      `{extract: jobs.tools, into: tools, parent: job_id, key: name}`,
    ],
    options,
  );
  for (const [id, name] of Object.entries({ a: "saw", b: "drill" })) {
    const set = { size: 0, tools: [{ name, state: "new" }] };
    await w.post(1, { op: "create", collection: "jobs", id, set });
  }
  const ids = Object.fromEntries((await w.list(2, "tools")).map(({ name, id }) => [name, id]));
  return { w, ...ids };
}

/** The states of the saw and the drill, once job b has left. */
async function states(w) {
  const jobs = [
    await w.get(1, "jobs", "a"),
    await w.http("records/jobs/b?version=1", undefined, { space: OTHER }),
  ];
  return jobs.map(({ tools }) => tools[0].state);
}

story("an old app may remove an item that has left its record, and then its space", async () => {
  const { w, saw } = await start();
  const ana = (await w.device(1)).off();
  await ana.s.jobs.update("a", { title: "Done", tools: [] });
  await w.post(2, update("tools", saw, { job_id: "b" }));
  await move(w, "b", SPACE, OTHER);
  await ana.sync();
  const [codes, { title }] = [ana.db.rejected.map((x) => x.code), await w.get(1, "jobs", "a")];
  assert.deepEqual([codes, title], [[], "Done"], `got ${show({ codes, title })}`);
});

story("HTTP edits reach the items of a record that has left, and of one that is back", async () => {
  const { w, saw, drill } = await start();
  await move(w, "a", SPACE, OTHER);
  await move(w, "a", OTHER, SPACE);
  await move(w, "b", SPACE, OTHER);
  const ops = [saw, drill].map((id) => update("tools", id, { state: "worn" }));
  assert.equal((await w.post(2, ops)).code, "parted");
  assert.deepEqual(await states(w), ["new", "new"]);
  for (const op of ops) assert.equal((await w.post(2, op)).status, "applied");
  assert.deepEqual(await states(w), ["worn", "worn"]);
});

story("an HTTP edit that changes an item of a moved record can be held", async () => {
  const { w, drill } = await start({ auth: true });
  const token = w.token("ana", "--write", SPACE);
  await w.post(2, update("jobs", "a", { title: "Pump" }), { writer: "ana", token });
  await move(w, "b", SPACE, OTHER);
  w.publishRules(2, {
    name: "broken",
    collection: "jobs",
    on: "update",
    allow: "100 / after.size > 0",
  });
  const ops = [update("jobs", "a", { title: "Done" }), update("tools", drill, { state: "worn" })];
  assert.equal((await w.post(2, ops, { writer: "ana", token })).code, "parted");
  ops[0].id = "b";
  const verdict = await w.post(2, ops, { writer: "ana", token });
  assert.equal(verdict.code, "rule_undecided", show(verdict));
  assert.deepEqual(await states(w), ["new", "new"]);
});

story("after a restore, an HTTP edit reaches a record that nothing has happened to", async () => {
  const { w } = await start();
  const read = () => fetch(`${w.url}/v1/spaces/${SPACE}/records/jobs/a?version=1`);
  const cursor = async () => ({ seen: (await read()).headers.get("shapeshift-cursor") });
  w.backup();
  await move(w, "b", SPACE, OTHER);
  const create = { op: "create", collection: "jobs", id: "b", set: {} };
  await w.post(1, create, { writer: "lost", ...(await cursor()) });
  const lost = await cursor();
  await w.restore();
  const verdict = await w.post(1, update("jobs", "a", { title: "Done" }), lost);
  assert.equal(verdict.status, "applied", show(verdict));
});
