// Damage to a node's state, alone and beside a second bad disk, under a load that is checked.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { noise, parseLines, until } from "../harness/basics.js";
import { call } from "../harness/surface.js";
import { Bench, MUSEUM, SPACE, create } from "./bench.js";
import { startLedger } from "./ledger.js";

const TEXT_BYTES = 200_000;
const COLD_RECORDS = 150;
/** More than the two stretches of 32 MiB that a shard's log keeps. */
const OUTRUNNING_RECORDS = 600;
/** How long a shard that should wait is watched. */
const WATCH_MS = 15_000;

const dirOf = (bench, node) => `${bench.dir}/cluster/node-${node}`;
const logOf = (bench, node) => fs.readFileSync(`${dirOf(bench, node)}.log`, "utf8");
const pidOf = (bench, node) => Number(fs.readFileSync(`${dirOf(bench, node)}.pid`, "utf8"));
const wipe = (bench, node) => fs.rmSync(dirOf(bench, node), { recursive: true });
const isUp = async (bench, node) => (await call(`${bench.urls[node]}/healthz`)).status === 200;
const abandon = (bench, ...nodes) =>
  bench.must("cluster", "abandon", ...nodes, "--accept-data-loss");
const statusOf = async (bench) => JSON.parse(await bench.must("cluster", "status", "--json"));
const settled = (bench) => until("it has settled", async () => (await statusOf(bench)).settled);

async function kill(bench, nodes, signal = "SIGKILL") {
  const pids = nodes.map((node) => pidOf(bench, node));
  for (const pid of pids) process.kill(pid, signal);
  await until("they are dead", () => !pids.some((pid) => fs.existsSync(`/proc/${pid}`)));
}

async function metric(bench, node, name) {
  const { body } = await call(`${bench.urls[node]}/metrics`);
  return Number(body.match(new RegExp(`^shapeshift_cluster_${name} (.*)`, "m"))?.[1]);
}

/** Writes records that do not compress, so that they can be found in a file. */
async function fill(bench, name, count) {
  const texts = new Map();
  for (let i = 0; i < count; i++) {
    const text = noise(TEXT_BYTES);
    await bench.write(1, create("drafts", `${name}-${i}`, { text }));
    texts.set(`${name}-${i}`, text);
  }
  return texts;
}

async function assertHolds(bench, texts) {
  const rows = parseLines(await bench.must("export", SPACE, "--version", 1));
  assert.equal(rows.length, texts.size);
  for (const { record } of rows) assert.ok(record.text === texts.get(record.id), record.id);
}

function filesIn(dir, pattern) {
  const paths = fs.readdirSync(dir, { recursive: true }).map((name) => `${dir}/${name}`);
  return paths.filter((path) => pattern.test(path) && fs.statSync(path).isFile());
}

/** Changes one bit in each copy of `text` in the node's tables, and returns their names. */
function spoilText(bench, node, text) {
  const spoiled = filesIn(`${dirOf(bench, node)}/state`, /\.sst$/).filter((path) => {
    const bytes = fs.readFileSync(path);
    const find = () => bytes.indexOf(text.slice(1000, 1024));
    if (find() < 0) return false;
    for (let at; (at = find()) >= 0;) bytes[at] ^= 1;
    fs.writeFileSync(path, bytes);
    return true;
  });
  assert.ok(spoiled.length > 0, "the text is in a table");
  return spoiled.map((path) => path.split("/").at(-1));
}

const SPOILERS = {
  "one bit": (bench, node, cold) => spoilText(bench, node, cold.get("cold-7")),
  "every file": (bench, node) => {
    for (const path of filesIn(`${dirOf(bench, node)}/state`, /MANIFEST-\d+$|\.sst$|\.log$/))
      fs.writeFileSync(path, randomBytes(fs.statSync(path).size));
  },
};

/** A cluster with a space that nobody reads, which a restart has put into tables. */
async function startCold(t, nodes, shards) {
  const bench = await Bench.start(t, { migrations: MUSEUM, nodes, flags: ["--shards", shards] });
  const cold = await fill(bench, "cold", COLD_RECORDS);
  await until("all is folded", async () => {
    const pages = await Promise.all(bench.urls.map((url) => call(`${url}/metrics`)));
    return pages.every(({ body }) => /^shapeshift_fold_debt_edits 0$/m.test(body));
  });
  await bench.stop();
  await bench.dev();
  await settled(bench);
  return { bench, cold };
}

for (const interrupted of [false, true]) {
  const name = "a bad bit that nobody reads is found, and only its replica is rebuilt";
  test(interrupted ? `${name}, though the node is killed on finding it` : name, async (t) => {
    const { bench, cold } = await startCold(t, 3, 4);
    const ledger = await startLedger(t, bench);
    await ledger.advance(50);
    await kill(bench, [0], "SIGTERM");
    const files = SPOILERS["one bit"](bench, 0, cold);
    bench.launch();
    await until("the file is logged", () => files.some((file) => logOf(bench, 0).includes(file)));
    if (interrupted) await kill(bench, [0]).then(() => bench.launch());
    await until("it is up", () => isUp(bench, 0));
    const pid = pidOf(bench, 0);
    if (!interrupted)
      await until("it is refilled", () => metric(bench, 0, "snapshots_restored_total"));
    await settled(bench);
    await ledger.advance(500);
    assert.ok((await isUp(bench, 0)) && pidOf(bench, 0) === pid, "the node ran throughout");
    assert.ok(!fs.existsSync(`${dirOf(bench, 0)}/state.damaged`), "its other shards were kept");
    for (const counter of interrupted ? [] : ["rebuilds_total", "snapshots_restored_total"])
      await t.test(`${counter} is 1`, async () => assert.equal(await metric(bench, 0, counter), 1));
    await ledger.assertKept();

    // Only with the other copies gone is it certain that this one is being read.
    await settled(bench);
    await kill(bench, [1, 2]);
    for (const node of [1, 2]) wipe(bench, node);
    bench.launch();
    for (const node of [1, 2]) await until("it is up", () => isUp(bench, node));
    await abandon(bench);
    await settled(bench);
    await assertHolds(bench, cold);
    await ledger.assertKept();
  });
}

// Node 2 is sound but lags, node 1's disk is lost, and so only node 0's log has the last edits.
for (const [damage, spoil] of Object.entries(SPOILERS)) {
  for (const second of ["an empty disk", "a node that is abandoned"]) {
    test(`a replica with ${damage} of its state spoiled loses nothing beside ${second}`, async (t) => {
      const { bench, cold } = await startCold(t, 3, 4);
      const { address } = (await statusOf(bench)).nodes.find(({ url }) => url === bench.urls[1]);
      const ledger = await startLedger(t, bench);
      await ledger.advance(50);
      await kill(bench, [2]);
      await ledger.advance(200);
      await kill(bench, [0, 1]);
      spoil(bench, 0, cold);
      wipe(bench, 1);
      if (second === "a node that is abandoned") {
        for (const node of [0, 2]) bench.launch("--only", node);
        for (const node of [0, 2]) await until("it is up", () => isUp(bench, node));
        await abandon(bench, address);
        await sleep(WATCH_MS);
      }
      bench.launch();
      await ledger.advance(200);
      await settled(bench);
      await assertHolds(bench, cold);
      await ledger.assertKept();
    });
  }
}

test("a log that no sound replica can take waits for abandon, and is then kept", async (t) => {
  const { bench, cold } = await startCold(t, 3, 1);
  const ledger = await startLedger(t, bench);
  await ledger.advance(50);
  await kill(bench, [2]);
  const late = [...(await fill(bench, "late", OUTRUNNING_RECORDS)).values()].at(-1);
  await kill(bench, [0, 1]);
  SPOILERS["every file"](bench, 0);
  wipe(bench, 1);
  bench.launch();
  for (const node of [0, 1, 2]) await until("it is up", () => isUp(bench, node));
  const answers = () => [ledger.total("acknowledged"), ledger.total("reads")];
  const before = answers();
  await sleep(WATCH_MS);
  await ledger.stop();
  assert.deepEqual([answers(), ledger.wrong()], [before, []], "the shard waits");

  await abandon(bench);
  await settled(bench);
  await assertHolds(bench, cold);
  const isKept = async () => {
    const files = filesIn(dirOf(bench, 0), /log\.abandoned/);
    const edits = parseLines(await bench.must("cluster", "salvage", "--json", ...files));
    return edits.some(({ ops }) => ops[0]?.set?.text === late);
  };
  assert.ok(await isKept(), "the last acknowledged text is in log.abandoned");
  await kill(bench, [0]);
  await bench.dev();
  assert.ok(await isKept(), "and still is after a restart");
  await ledger.drainTablets();
});

test("a lone node logs a bad bit, goes on, and never serves it", async (t) => {
  const { bench, cold } = await startCold(t, 1, 4);
  await bench.stop();
  const files = SPOILERS["one bit"](bench, 0, cold);
  await bench.dev();
  const ledger = await startLedger(t, bench);
  await until("the file is logged", () => files.some((file) => logOf(bench, 0).includes(file)));
  await ledger.advance(300);
  // Only the reads that need the block fail, and they fail every time.
  const pid = pidOf(bench, 0);
  for (let round = 0; round < 2; round++) {
    const { status } = await bench.get("records/drafts/cold-7?version=1");
    assert.ok(status >= 500, `the bad record got ${status}`);
    await ledger.advance(300);
  }
  await ledger.assertKept();
  assert.ok(pidOf(bench, 0) === pid && (await isUp(bench, 0)), "the same process goes on");
  assert.ok(files.some((file) => fs.existsSync(`${dirOf(bench, 0)}/state/${file}`)));
});
