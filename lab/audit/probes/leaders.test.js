// With `--steer`, leaders move to even out the traffic, and devices follow them.
import assert from "node:assert/strict";
import http from "node:http";
import { cpus } from "node:os";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { until } from "../harness/basics.js";
import { call } from "../harness/surface.js";
import { Bench, MUSEUM, create } from "./bench.js";
import { assertLogged, busyTablet } from "./steered.js";

const WRITERS = 50;
/** Leaders are promised to move only from 200 commands a second a node. */
const COMMANDS_PER_SECOND = 1000;
/** A change in the traffic must last this long to count. */
const STEADY_MS = 30_000;

/** `fetch` is too dear to make that many requests on a busy machine. */
const send = (url, body) =>
  new Promise((resolve) => {
    http
      .request(url, { method: "POST" }, async (response) =>
        resolve({ status: response.statusCode, body: await text(response) }),
      )
      .on("error", () => resolve({ status: 0 }))
      .end(JSON.stringify(body));
  });

/** Returns a function that says what share of the machine's time has been idle since. */
function watchIdleness() {
  const sum = (pick) => cpus().reduce((total, { times }) => total + pick(times), 0);
  const read = () => [sum((t) => t.idle), sum((t) => t.idle + t.user + t.nice + t.sys + t.irq)];
  const [idle, all] = read();
  return () => (read()[0] - idle) / (read()[1] - all);
}

const commandsIn = ({ placement }) =>
  placement.reduce((sum, { replicas }) => sum + replicas[0].applied, 0);

test("leaders are spread by their traffic, and every edit is applied once and in order", async (t) => {
  const flags = ["--shards", 9, "--", "--steer"];
  const bench = await Bench.start(t, { migrations: MUSEUM, nodes: 3, flags });
  const post = async (space, writer, seq) => {
    const edits = [{ seq, ops: [create("drafts", writer, { text: `${seq}` })] }];
    const body = { version: 1, writer, edits };
    const answer = await until("it is decided", async () => {
      const tried = await send(`${bench.urls[seq % 3]}/v1/spaces/${space}/edits`, body);
      return ![0, 429, 503].includes(tried.status) && tried;
    });
    assert.deepEqual(JSON.parse(answer.body), { verdicts: [{ seq, status: "applied" }] });
  };
  const status = async () => (await call(`${bench.url}/v1/admin/cluster`)).body;
  const leaderOf = ({ nodes, placement }, shard) =>
    bench.urls.indexOf(nodes.find(({ address }) => address === placement[shard].leader)?.url);

  for (let i = 0; i < 100; i++) await post(`g${i}:first`, "scout", 1);
  const { spaces } = (await call(`${bench.url}/v1/admin/spaces`)).body;
  const before = await until("it is settled", () => status().then((s) => s.settled && s));
  // All of the traffic goes to the shards that one node leads.
  const hot = before.placement
    .filter(({ shard }) => leaderOf(before, shard) === 0)
    .map(({ shard }) => ({
      shard,
      group: spaces.find((space) => space.shard === shard).name.split(":")[0],
    }));
  assert.equal(hot.length, 3);
  for (const [i, each] of hot.entries()) {
    const launch = (n) => busyTablet(t, bench, 3 * i + n, `${each.group}:crew`);
    each.tablets = await Promise.all([0, 1, 2].map(launch));
  }

  let busy = true;
  t.after(() => (busy = false));
  const [start, idleness] = [Date.now(), watchIdleness()];
  const writers = hot.flatMap(({ group }) =>
    Array.from({ length: WRITERS }, async (_, i) => {
      const gapMs = (1000 * WRITERS * hot.length) / COMMANDS_PER_SECOND;
      let seq = 0;
      while (busy) {
        await post(`${group}:office-${i}`, "office", ++seq);
        await sleep(Math.max(0, start + seq * gapMs - Date.now()));
      }
      return { space: `${group}:office-${i}`, seq };
    }),
  );
  await sleep(STEADY_MS);
  try {
    await until("each node leads one hot shard, and has its devices", async () => {
      const now = await status();
      const at = hot.map(({ shard }) => leaderOf(now, shard));
      const followed = hot.every(({ tablets }, i) => tablets.every(({ node }) => node() === at[i]));
      return followed && at.toSorted().join() === "0,1,2";
    });
  } finally {
    busy = false;
    const total = (await Promise.all(writers)).reduce((sum, { seq }) => sum + seq, 0);
    const commands = commandsIn(await status()) - commandsIn(before);
    t.diagnostic(`${total} requests, ${commands} commands in ${(Date.now() - start) / 1000} s`);
    t.diagnostic(`the machine was ${Math.round(100 * idleness())}% idle; leaders move only at 25%`);
  }
  for (const { problem } of (await status()).nodes) assert.ok(!problem, problem);

  for (const { group, tablets } of hot) await assertLogged(bench, `${group}:crew`, tablets);
  for (const { space, seq } of await Promise.all(writers)) {
    const { edits } = (await call(`${bench.url}/v1/spaces/${space}/log?limit=10000`)).body;
    assert.deepEqual(
      edits.map(({ ops }) => Number(ops[0].set.text)),
      Array.from({ length: seq }, (_, i) => i + 1),
    );
  }
});
