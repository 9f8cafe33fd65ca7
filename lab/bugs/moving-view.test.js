// What a device shows of a job that has moved to a space whose feed is slow, or does not come.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import net from "node:net";
import { knownBug, SPACE, story, World } from "./world.js";

const TO = "h:other";
const JOBS = "{create: jobs, fields: {title: string, notes: {type: list, of: {text: string}}}}";

/** The job moves while Ana is offline, and its new space then cannot be read. */
async function moved(spaces, ...grants) {
  const w = await World.start([JOBS], { auth: true });
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { notes: [{ text: "Old" }] } });
  const ana = (await w.device(1, spaces, w.token("ana", "--write", SPACE, ...grants))).off();
  await w.http("records/jobs/j/move?version=1", { to: TO });
  await w.quarantine(TO, true);
  const shown = () => [SPACE, TO].map((space) => ana.db.space(space).jobs.get("j")?.notes.length);
  return { w, ana, shown };
}

knownBug("a job stays on show while its new space cannot be read", /neither space/, async () => {
  const { ana, shown } = await moved([SPACE, TO], "--read", TO);
  await ana.catchUp();
  assert.ok(shown().some(Boolean), "it shows in neither space");
});

knownBug(
  "a child that a form adds after its job has left shows with the job",
  /apart/,
  async () => {
    const w = await World.start([JOBS, "{extract: jobs.notes, into: notes, parent: job}"]);
    await w.post(1, { op: "create", collection: "jobs", id: "j", set: { title: "Old" } });
    const ana = await w.device(2, [SPACE, TO]);
    const form = ana.db.space(SPACE).jobs.get("j");
    await w.http("records/jobs/j/move?version=1", { to: TO });
    await ana.sync();
    await ana.off().db.transact(SPACE, ({ jobs, notes }) => {
      jobs.update(form, { title: "New" });
      notes.create({ job: "j", text: "Dry" });
    });
    const counts = () => [SPACE, TO].map((space) => ana.db.space(space).notes.count());
    const whilePending = counts();
    assert.equal(ana.db.space(TO).jobs.get("j").title, "New");
    await ana.sync();
    assert.deepEqual(counts(), [0, 1]);
    assert.deepEqual(whilePending, [0, 1], "the note shows apart from its job");
  },
);

story("a device is not synced while it lacks a job that it cannot read yet", async () => {
  const { w, ana, shown } = await moved([SPACE, TO], "--read", TO);
  await ana.catchUp();
  const atSync = ana.db.synced().then(shown);
  await ana.catchUp();
  assert.equal(ana.db.status, "syncing");
  await w.quarantine(TO, false);
  assert.deepEqual(await atSync, [undefined, 1]);
});

for (const [name, ...device] of [
  ["does not follow", [SPACE], "--read", TO],
  ["may not read", [SPACE, TO]],
])
  story(`a job goes at once if it leaves for a space that the user ${name}`, async () => {
    const { ana, shown } = await moved(...device);
    await ana.catchUp();
    assert.deepEqual(shown(), [undefined, undefined]);
  });

/** Returns a URL of a node, each of whose connections breaks once it has brought so many bytes. */
async function breakingAfter(t, bytes, url) {
  const { port, hostname } = new URL(url);
  const server = net.createServer((device) => {
    const node = net.connect(port, hostname);
    let room = bytes;
    device.on("error", () => {}).on("close", () => node.destroy());
    node.on("error", () => {}).on("close", () => device.end());
    device.pipe(node).on("data", (data) => {
      device.write(data.subarray(0, room));
      room -= data.length;
      if (room <= 0) node.destroy();
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => void server.close());
  return `http://127.0.0.1:${server.address().port}`;
}

/** Starts with a job in each space of a ring, which has that space's name. While Ana is offline, each goes so many spaces further. */
async function turned(ring, turns) {
  const w = await World.start([JOBS]);
  const create = (space, id, title = "") =>
    w.post(1, { op: "create", collection: "jobs", id, set: { title } }, { space, writer: space });
  for (const space of ring) await create(space, space);
  const ana = (await w.device(1, ring)).off();
  for (const space of ring)
    await create(space, `in-${space}`, randomBytes(3000).toString("base64"));
  for (let turn = 0; turn < turns; turn++)
    for (const [i, id] of ring.entries()) {
      const [space, to] = [0, 1].map((step) => ring[(i + turn + step) % ring.length]);
      await w.http(`records/jobs/${id}/move?version=1`, { to }, { space });
    }
  return { w, ana };
}

/** Syncs Ana over very brief connections, and fails if one of those jobs leaves her screen meanwhile. */
async function syncBriefly(t, w, ana) {
  const { spaces } = ana.options;
  ana.options.url = await breakingAfter(t, 800, w.url);
  await ana.launch();
  const jobs = spaces.map((space) => ana.db.space(space).jobs);
  let gaps = 0;
  const look = () => (gaps += spaces.filter((id) => !jobs.some((all) => all.get(id))).length);
  for (const all of jobs) all.watch({}, look);
  await ana.sync();
  assert.equal(gaps, 0, "a job showed in neither space");
  return jobs;
}

story("jobs that swap spaces stay on show over very brief connections", async (t) => {
  const { w, ana } = await turned([SPACE, TO], 1);
  const jobs = await syncBriefly(t, w, ana);
  assert.ok(jobs[0].get(TO) && jobs[1].get(SPACE));
});

story("jobs that go round a ring of spaces do not stall such connections", async (t) => {
  const third = "i:third";
  const { w, ana } = await turned([SPACE, TO, third], 4);
  const jobs = await syncBriefly(t, w, ana);
  assert.ok(jobs[0].get(third) && jobs[1].get(SPACE) && jobs[2].get(TO));
});

// Either download, by itself, takes a job away.
story("a job stays on show while its spaces download that way", async (t) => {
  const { w, ana } = await turned([SPACE, TO], 1);
  w.backup();
  await w.restore(); // after which a device downloads every space
  const jobs = await syncBriefly(t, w, ana);
  assert.ok(jobs[0].get(TO) && jobs[1].get(SPACE));
});

// The erasure takes the job's create out of the log, and leaves that of a photo which had another job by then.
story("a photo does not show below a job that was erased later", async (t) => {
  const photos = "{create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}";
  const w = await World.start([[JOBS, photos]]);
  await w.post(1, { op: "create", collection: "jobs", id: "kept" });
  const ana = (await w.device(1)).off();
  for (const [op, collection, id, set] of [
    ["create", "jobs", "erased", {}],
    ["create", "photos", "p", { job: "erased" }],
    ["update", "jobs", "kept", { title: randomBytes(6000).toString("base64") }],
    ["update", "photos", "p", { job: "kept" }],
  ])
    await w.post(1, { op, collection, id, set });
  await w.http("records/jobs/erased/erase?version=1", {});
  ana.options.url = await breakingAfter(t, 800, w.url);
  await ana.launch();
  let orphans = 0;
  const { jobs, photos: all } = ana.s;
  all.watch({}, () => (orphans += all.list().filter(({ job }) => !jobs.get(job)).length));
  await ana.sync();
  assert.equal(orphans, 0, "it showed without its job");
  assert.equal(all.get("p").job, "kept");
});
