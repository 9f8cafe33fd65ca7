// P17: what one valid token can do to a node, and to a victim in another group on the same shard.

import assert from "node:assert/strict";
import { generateKeyPairSync, randomBytes } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { Worker } from "node:worker_threads";
import { Caller } from "../lib/http.js";
import { create, remove, step, story, sync, update } from "../lib/story.js";
import { HERE, now, range, sha256, sleep } from "../lib/util.js";

const [MINE, OTHER, VICTIM] = ["evil:one", "evil2:two", "good:crew"];
const MEMORY_MIB = 3072;
const large = (bytes = 1_000_000) => randomBytes(bytes / 2).toString("hex");

/** Starts the victim, in a thread of its own. Returns a function that stops it and gives its waits. */
function victim(cluster) {
  const sub = `victim${randomBytes(4).toString("hex")}`;
  const { urls, token } = cluster.caller(sub, [VICTIM]);
  const workerData = { urls, token, sub, space: VICTIM };
  const worker = new Worker(`${HERE}lib/victim.js`, { workerData });
  const waits = once(worker, "message");
  return async () => {
    worker.postMessage("stop");
    return (await waits)[0];
  };
}

/**
 * No node may stop or pass the memory limit, then or at its next start. The victim's waits depend on
 * the machine, so they are printed beside those of a quiet moment. Only a stall of 10 s fails.
 */
function attack(name, body, options) {
  story(name, { size: 3, flags: ["--shards", "1"], timeout: 300_000, ...options }, async (s) => {
    let stop = victim(s.cluster);
    await sleep(2000);
    const [quiet] = await stop();
    stop = victim(s.cluster);
    const mallory = s.cluster.caller("mallory", [MINE, OTHER]);
    const attacked = body({ ...s, mallory }).then(() => sleep(2000));
    await attacked.catch(() => {});
    const [p99, worst] = await stop();
    await attacked;
    const memory = s.cluster.peakMemory();
    s.t.diagnostic(`victim's p99 ${p99} ms (quiet ${quiet}), worst ${worst}; ${memory} MiB`);
    await Promise.all(s.cluster.nodes.map((node) => node.stop()));
    s.cluster.nodes.forEach((node) => s.cluster.start(node));
    await s.cluster.settled();
    assert.ok(Math.max(memory, s.cluster.peakMemory()) < MEMORY_MIB);
    assert.ok(worst < 10_000);
  });
}

/** Sends a request, and reads none of its answer. */
function unread({ port }, path, token) {
  const socket = net.connect(port, "127.0.0.1").on("error", () => {});
  socket.write(`GET ${path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer ${token}\r\n\r\n`);
  return socket.pause();
}

const patient = { timeoutMs: 60_000 };
const readAll = (caller, id) =>
  Promise.all(
    ["changes?follow=false&", `records/tickets/${id}/history?`, "conflicts?"].map((path) =>
      caller.once(`/v1/spaces/${MINE}/${path}version=1`, undefined, patient),
    ),
  );

attack("4,400 small writes that collide with a large value", async ({ mallory, cluster }) => {
  await mallory.edit(MINE, 1, create("x", { place: `${large()}|b|h` }));
  const other = Object.assign(cluster.caller("mallory", [MINE]), { writer: "other" });
  await other.write(
    MINE,
    2,
    range(4400).map((i) => ({ ops: [update("x", { bay: `${i}` })] })),
    patient,
  );
  await readAll(mallory, "x");
  await cluster.must("backup", `${cluster.dir}/backup`);
});

attack("one edit of 4,096 ops on a large value, and then its history", async ({ mallory }) => {
  await mallory.edit(MINE, 1, create("x", { place: `${large()}|b|h` }));
  await mallory.edit(MINE, 2, ...range(4096).map((i) => update("x", { bay: `${i}` })));
  await readAll(mallory, "x");
});

attack("100,000 forbidden edits, repeats of the first, and large forbidden bodies", async (s) => {
  const post = (writer, edits) =>
    s.mallory.once(`/v1/spaces/${VICTIM}/edits`, { version: 1, writer, edits }, patient);
  await post(
    "w",
    range(100_000).map((i) => ({ seq: i + 1, ops: [create("x")] })),
  );
  await post(
    "w",
    range(100_000).map(() => ({ seq: 1, ops: [create("x")] })),
  );
  for (const i of range(1500)) await post(`w${i}`, [{ seq: 1, ops: [create("x")] }]);
  const ops = [create("x", { crew: range(2_000_000).map(() => "") })];
  const body = Buffer.from(JSON.stringify({ version: 1, writer: "big", edits: [{ seq: 1, ops }] }));
  await Promise.all(range(15).map(() => s.mallory.once(`/v1/spaces/${VICTIM}/edits`, body)));
  const listed = await s.list(VICTIM, "rejections");
  assert.equal(listed.length, 0);
});

attack("250 unread answers of a huge record", async ({ mallory, cluster, path }) => {
  await mallory.edit(MINE, 1, create("x"));
  for (const i of range(40)) {
    const set = { label: large(), ticket_id: "x" };
    await mallory.edit(MINE, 3, { op: "create", collection: "steps", id: `s${i}`, set });
  }
  const sockets = range(250).map(() =>
    unread(cluster.nodes[0], `${path(MINE, "x")}?version=1`, mallory.token),
  );
  await sleep(8000);
  sockets.forEach((socket) => socket.destroy());
});

attack("600 small edits do not flood a crewmate with conflicts", async (s) => {
  const mate = await s.device("mate", 1, [MINE]);
  await mate.space(MINE).tickets.create({ id: "x", title: "x", place: `${large()}|b|h` });
  await sync(mate);
  await s.mallory.write(
    MINE,
    2,
    range(600).map((i) => ({ ops: [update("x", { bay: `${i}` })] })),
  );
  await sync(mate);
  await mate.close();
  assert.ok(fs.statSync(`${s.cluster.dir}/mate.db`).size < 64 << 20);
});

attack(
  "merges of long texts and large sets that differ everywhere",
  async ({ mallory, cluster }) => {
    const words = (n) => [...large(n)];
    const values = () => ({
      notes: words(100_000).join(" "),
      crew: range(15_000).map(() => large(6)),
    });
    const base = values();
    await mallory.edit(MINE, 1, create("x", base));
    const until = now() + 12_000;
    for (let i = 0; now() < until; i++) {
      const writer = Object.assign(cluster.caller("mallory", [MINE]), { writer: `w${i}` });
      await writer.edit(MINE, 1, update("x", values(), base));
    }
    await readAll(mallory, "x");
  },
);

attack("thousands of tiny merges into a text of 60 KB", async ({ mallory }) => {
  await mallory.edit(
    MINE,
    1,
    create("x", { notes: "a ".repeat(30_000), crew: range(8000).map(String) }),
  );
  for (const until = now() + 10_000; now() < until;) {
    const flip = (i) => (i % 2 ? [["p"], ["q"]] : [["q"], ["p"]]);
    const ops = range(4096).map((i) => {
      const [set, base] = flip(i).map((crew) => ({ crew, notes: crew[0] }));
      return update("x", set, base);
    });
    await mallory.write(MINE, 1, [{ ops }], patient);
  }
  await readAll(mallory, "x");
});

attack("the largest moves, without pause, of a record with thousands of files", async (s) => {
  await s.mallory.edit(MINE, 1, create("x"));
  const withFile = (i) => {
    const set = { ticket_id: "x", label: large(400), scan: `sha256:${sha256(`${i}`)}:1:a/b` };
    return { op: "create", collection: "steps", id: `s${i}`, set };
  };
  for (const k of range(4))
    await s.mallory.edit(MINE, 3, ...range(1000).map((i) => withFile(k * 1000 + i)));
  for (
    let [from, to, until] = [MINE, OTHER, now() + 12_000];
    now() < until;
    [from, to] = [to, from]
  ) {
    const { status } = await s.mallory.call(`${s.path(from, "x")}/move?version=1`, { to });
    if (status !== 200) break;
  }
});

attack("thousands of late edits to a record that has moved sixty times", async (s) => {
  await s.mallory.edit(MINE, 1, create("x"));
  const traveller = s.cluster.caller("mallory", ["*"]);
  const stops = [MINE, ...range(60).map((i) => `evil${i}:stop`)];
  for (const i of range(60)) await s.move(stops[i], "x", stops[i + 1], traveller);
  const edits = range(3000).map((i) => ({
    seq: i + 2,
    ops: [update("x", { reading: large(2000) })],
  }));
  await s.mallory.once(`/v1/spaces/${MINE}/edits`, { version: 1, writer: "mallory", edits });
});

attack("one edit to each of thousands of records that moved apart", async (s) => {
  const ids = range(2000).map((i) => `t${i}`);
  await s.mallory.edit(MINE, 1, ...ids.map((id) => create(id)));
  const traveller = s.cluster.caller("mallory", ["*"]);
  for (const id of ids) await s.move(MINE, id, `evil:${id}`, traveller);
  const ops = ids.map((id) => update(id, { gauge: 1 }));
  const edits = range(20).map((i) => ({ seq: i + 2, ops }));
  await s.mallory.once(`/v1/spaces/${MINE}/edits`, { version: 1, writer: "mallory", edits });
});

attack(
  "small deletes and restores of a record with 100,000 steps",
  async ({ mallory, cluster, path }) => {
    await mallory.edit(MINE, 1, create("x"));
    for (const k of range(25)) {
      await mallory.edit(MINE, 3, ...range(4000).map((i) => step(`${k}-${i}`, { ticket_id: "x" })));
    }
    const other = Object.assign(cluster.caller("mallory", [MINE]), { writer: "other" });
    const ops = range(2000).flatMap(() => [remove("x"), { ...remove("x"), op: "restore" }]);
    await other.write(MINE, 1, [{ ops }, { ops }], patient);
    await Promise.all(
      range(50).map(() => mallory.once(`${path(MINE, "x")}/move?version=1`, { to: OTHER })),
    );
    await readAll(mallory, "x");
  },
);

attack("uploads that are begun and never finished", async ({ mallory }) => {
  const until = now() + 10_000;
  const upload = () => `/v1/spaces/${MINE}/files/${sha256(large(8))}/upload?size=65000&offset=0`;
  const flood = async () => {
    while (now() < until) await mallory.once(upload(), randomBytes(100));
  };
  await Promise.all(range(64).map(flood));
});

story("a revoked token, and a removed key, are cut off on every node", { size: 3 }, async (s) => {
  const stolen = [];
  for (const [i, url] of s.cluster.urls.entries()) {
    stolen.push(await s.device("thief", 1, [MINE], { url, file: `thief${i}` }));
  }
  const other = await s.device("other", 1, [MINE]);
  const thief = s.cluster.caller("thief", [MINE]);
  const stream = thief.once(`/v1/spaces/${MINE}/changes?version=1`, undefined, patient);
  await sleep(1100);
  await s.cluster.must("token", "revoke", "thief");
  await sleep(5000);
  await s.admin.edit(MINE, 1, create("secret"));
  for (const db of stolen) await db.space(MINE).tickets.create({ title: "after" });
  assert.doesNotMatch((await stream).bytes?.toString() ?? "", /secret/);
  await Promise.all(s.cluster.nodes.map((node) => node.stop()));
  s.cluster.nodes.forEach((node) => s.cluster.start(node));
  for (const url of s.cluster.urls) {
    assert.equal((await thief.call("/v1/catalog", undefined, { url })).status, 401);
  }
  await sync(other);
  assert.equal(other.space(MINE).tickets.count(), 1);
  for (const db of stolen) assert.equal(db.space(MINE).tickets.get("secret"), undefined);

  const { publicKey } = generateKeyPairSync("ed25519");
  fs.writeFileSync(`${s.cluster.dir}/key.pub`, publicKey.export({ type: "spki", format: "pem" }));
  await sleep(8000);
  assert.notEqual(other.status, "synced");
});

for (const disk of ["empty", "old"]) {
  story(`a node with an ${disk} disk never honours a revoked token`, { size: 3 }, async (s) => {
    const [node] = s.cluster.nodes;
    const thief = s.cluster.caller("thief", [MINE]);
    await s.admin.edit(MINE, 1, create("secret"));
    await node.stop();
    if (disk === "empty") fs.rmSync(node.data, { recursive: true });
    await sleep(1100);
    await s.cluster.must("token", "revoke", "thief");
    await sleep(5000);
    s.cluster.start(node);
    const statuses = [];
    const poll = async () => {
      while (!statuses.includes(401)) {
        statuses.push(
          (await thief.once(`${s.path(MINE, "secret")}?version=1`, undefined, node)).status,
        );
      }
    };
    await Promise.all(range(8).map(poll));
    assert.ok(!statuses.includes(200));
  });
}

story(
  "tokens that last too long, other spaces' writer names and open peer ports",
  {},
  async (s) => {
    const lasting = s.cluster.token("ana", { exp: Math.floor(Date.now() / 1000) + 200 * 86_400 });
    assert.equal((await new Caller(s.cluster.urls, lasting).call("/v1/catalog")).status, 401);
    await s.cluster.caller("office", [VICTIM]).edit(VICTIM, 1, create("x"));
    const spy = Object.assign(s.cluster.caller("spy", [MINE]), { writer: "office" });
    assert.equal((await spy.edit(VICTIM, 1, create("x"))).code, "forbidden");
    const peers = [
      "--seeds",
      "n1:1,n2:1,n3:1",
      "--advertise",
      "n1:1",
      "--peer-listen",
      "0.0.0.0:0",
    ];
    const { ok, out } = await s.cluster.run(
      "serve",
      "--no-auth",
      "--data",
      `${s.cluster.dir}/x`,
      ...peers,
    );
    assert.deepEqual([ok, /peer-insecure/.test(out)], [false, true]);
  },
);
