// Clusters that go back in time, and devices that do.
import assert from "node:assert/strict";
import { cpSync, readdirSync, renameSync, rmSync } from "node:fs";
import { test } from "node:test";
import { until } from "../harness/basics.js";
import { WebSocket } from "../harness/sdk.js";
import { call } from "../harness/surface.js";
import { Bench, MUSEUM, SPACE, assertShows, create, update } from "./bench.js";

const note = (db, text) => db.space(SPACE).drafts.update("d", { text });
const textIn = ({ ops }) => ops[0].set.text;
const logged = async (bench) => (await bench.get("log")).body.edits.map(textIn);

async function startWithDraft(t, options) {
  const bench = await Bench.start(t, { migrations: MUSEUM, ...options });
  await bench.write(1, create("drafts", "d", { text: "new" }));
  return bench;
}

/** Copies the storage of a device that is at rest, as the tablet's own backup would. */
function copyDevice(bench, from, to) {
  for (const file of readdirSync(bench.dir).filter((name) => name.startsWith(`${from}.db`))) {
    cpSync(`${bench.dir}/${file}`, `${bench.dir}/${file.replace(from, to)}`);
  }
}

async function restoreAnew(bench) {
  await bench.stop();
  rmSync(`${bench.dir}/cluster`, { recursive: true });
  bench.flags = ["--port", bench.port, "--nodes", bench.urls.length];
  await bench.dev();
  await bench.must("restore", `${bench.dir}/backup`);
}

/**
 * Leaves a restored cluster that has lost the edit "lost", a device that has its verdict and still
 * holds "pending", and a copy of that device in which both are pending.
 */
async function loseAnEdit(t, nodes) {
  const bench = await startWithDraft(t, { nodes });
  let held;
  class Valve extends WebSocket {
    send(bytes) {
      if (held) held.push({ bytes: Buffer.from(bytes), pass: () => super.send(bytes) });
      else super.send(bytes);
    }
  }
  const db = await bench.device("tablet", 1, { WebSocket: Valve });
  await db.synced();
  await note(db, "kept");
  await db.synced();
  await bench.must("backup", `${bench.dir}/backup`);

  held = [];
  await note(db, "lost");
  await until("it is pushed", () => held.some(({ bytes }) => bytes.includes("lost")));
  await note(db, "pending");
  copyDevice(bench, "tablet", "copy");
  for (const { pass } of held.splice(0)) pass();
  await until("it is acknowledged", () => db.pending.length === 1);
  await db.close();
  await restoreAnew(bench);
  return bench;
}

async function syncedDevice(bench, name, version) {
  const db = await bench.device(name, version);
  await db.synced();
  return db;
}

for (const nodes of [1, 3]) {
  for (const names of [
    ["tablet", "copy"],
    ["copy", "tablet"],
  ])
    test(`a lost edit returns once and in order, from the ${names[0]}, on ${nodes}`, async (t) => {
      const bench = await loseAnEdit(t, nodes);
      for (const name of names) {
        const db = await syncedDevice(bench, name, 1);
        assert.deepEqual(await logged(bench), ["new", "kept", "lost", "pending"]);
        assert.deepEqual([db.pending, db.rejected], [[], []]);
        assertShows(db.space(SPACE).drafts.get("d"), { text: "pending" });
        await db.close();
      }
      assert.deepEqual((await bench.get("rejections")).body.rejections, []);
    });
}

test("a restore that has finished fails the second time, and changes nothing", async (t) => {
  const bench = await startWithDraft(t, { nodes: 3 });
  await bench.must("backup", `${bench.dir}/backup`);
  await restoreAnew(bench);
  await bench.write(1, update("drafts", "d", { text: "later" }));
  const restoreAgain = async () => {
    const { ok, stderr } = await bench.cli("restore", `${bench.dir}/backup`);
    assert.equal(ok, false);
    assert.match(stderr, /already|before|finished/);
    assert.deepEqual(await logged(bench), ["new", "later"]);
  };
  await restoreAgain();
  await bench.stop();
  await bench.dev();
  await restoreAgain();
});

// The device has seen three changes that the old disk lacks.
for (const [log, changes] of Object.entries({ shorter: 1, "as long": 3, longer: 6 })) {
  test(`a lone node on an old disk starts a device over, with a log ${log}`, async (t) => {
    const bench = await startWithDraft(t);
    const data = `${bench.dir}/cluster/node-0`;
    const bystander = await syncedDevice(bench, "bystander", 1);
    await bystander.close();
    await bench.stop();
    cpSync(data, `${data}.old`, { recursive: true });
    await bench.dev();
    const before = await syncedDevice(bench, "tablet", 1);
    for (const id of ["x", "y", "z"]) await before.space(SPACE).drafts.create({ id });
    await before.synced();
    before.disconnect();
    await note(before, "pending");
    await before.close();

    await bench.stop();
    rmSync(data, { recursive: true });
    renameSync(`${data}.old`, data);
    await bench.dev();
    for (let i = 0; i < changes; i++) await bench.write(1, create("drafts", `other-${i}`, {}));
    const db = await syncedDevice(bench, "tablet", 1);
    const { records } = (await bench.get("records/drafts?version=1")).body;
    assertShows(records[0], { id: "d", text: "pending" });
    const others = Array.from({ length: changes }, (_, i) => `other-${i}`);
    assert.deepEqual(
      records.map(({ id }) => id),
      ["d", ...others, "x", "y", "z"],
    );
    assert.deepEqual(db.space(SPACE).drafts.list(), records);
    assert.deepEqual([db.pending, db.rejected], [[], []]);
    assert.ok(db.details.restores > 0);
    assert.match((await call(`${bench.url}/metrics`)).body, /cursors_past_head_total [1-9]/);
    assert.equal((await syncedDevice(bench, "bystander", 1)).details.restores, 0);
  });
}
