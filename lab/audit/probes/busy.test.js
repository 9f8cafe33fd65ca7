// Downloads of a space that will not keep still, and what a device keeps of one.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { noise, random, until } from "../harness/basics.js";
import { KINDS, joiner } from "../harness/frames.js";
import { WebSocket } from "../harness/sdk.js";
import { call } from "../harness/surface.js";
import { Bench, MUSEUM, SPACE, create, update } from "./bench.js";

const RECORDS = 6000;
const TEXT_BYTES = 5000;
const BURST_EDITS = 20_000;
/** A burst comes each time that the device has taken this much more. */
const RATION_BYTES = 5_000_000;
const BURSTS = 5;

/** One writer, whose every edit also puts its own number in the record "clock". */
function scribe(bench) {
  const ops = [];
  const write = async (batch) => {
    const edits = batch.map((op) => {
      const seq = ops.push(op);
      return { seq, ops: [op, create("drafts", "clock", { text: `${seq}` })] };
    });
    const body = { version: 1, writer: "scribe", edits };
    let tries = 0;
    const { verdicts } = await until("the edits are decided", async () => {
      const url = bench.urls[tries++ % bench.urls.length];
      const answer = await call(`${url}/v1/spaces/${SPACE}/edits`, { body });
      return answer.status === 200 && answer.body;
    });
    assert.ok(verdicts.every(({ status }) => status === "applied"));
  };
  /** Asserts that `drafts` are the state after some edit, and returns its number. */
  const check = (drafts) => {
    const clock = drafts.find(({ id }) => id === "clock").text;
    const texts = new Map([["clock", clock]]);
    for (const { op, id, set } of ops.slice(0, Number(clock))) {
      if (op === "delete") texts.delete(id);
      else texts.set(id, set.text);
    }
    assert.equal(drafts.length, texts.size);
    for (const { id, text } of drafts) assert.ok(text === texts.get(id), `${id} at ${clock}`);
    return Number(clock);
  };
  return { ops, write, check };
}

/** Sockets that stop reading, and lose nothing, once they have had their ration. */
function slowLink() {
  let [limit, socket] = [0, undefined];
  const join = joiner();
  const link = {
    received: 0,
    snapshotsBegun: 0,
    isSpent: () => link.received >= limit,
    allow(bytes) {
      limit = link.received + bytes;
      socket?.resume();
    },
    Socket: class extends WebSocket {
      constructor(...args) {
        super(...args);
        socket = this;
        this.on("message", (data) => {
          link.received += data.byteLength;
          for (const { kind, fields } of join(data))
            if (kind === KINDS.snapshot) link.snapshotsBegun += fields[1 + SPACE.length];
          if (link.isSpent()) this.pause();
        });
      }
    },
  };
  return link;
}

for (const [logMib, kill] of [
  [16, false],
  [16, true],
  [1, true],
]) {
  const name = `a snapshot is exact under heavy writing, with ${logMib} MiB of log`;
  test(kill ? `${name}, when the leader is killed` : name, async (t) => {
    const flags = ["--shards", 1, "--", "--log-bytes", logMib << 20];
    const bench = await Bench.start(t, { migrations: MUSEUM, nodes: 3, flags });
    const rng = random(name);
    const { ops, write, check } = scribe(bench);
    const live = Array.from({ length: RECORDS }, (_, i) => `${i}`);
    for (let at = 0; at < RECORDS; at += 500) {
      await write(
        live.slice(at, at + 500).map((id) => create("drafts", id, { text: noise(TEXT_BYTES) })),
      );
    }
    // Two thirds stay large, so that the download stays long.
    const changing = live.filter((_, i) => i % 3 === 0);
    const change = (_, i) => {
      const set = { text: `${ops.length + i}` };
      if (rng.chance(0.02)) changing.push(`${rng.below(RECORDS)}-${set.text}`);
      else if (rng.chance(0.98)) return update("drafts", rng.pick(changing), set);
      else {
        const [id] = changing.splice(rng.below(changing.length), 1);
        return { op: "delete", collection: "drafts", id };
      }
      return create("drafts", changing.at(-1), set);
    };
    const burst = async () => {
      for (let n = 0; n < BURST_EDITS; n += 1000) await write(Array.from({ length: 1000 }, change));
    };

    const { nodes } = JSON.parse(await bench.must("cluster", "status", "--json"));
    const leader = nodes.find((node) => node.leaders > 0).url;
    const link = slowLink();
    const options = { url: bench.urls, connect: false, WebSocket: link.Socket };
    const db = await bench.device("tablet", 4, options);
    const views = [];
    db.space(SPACE).drafts.watch({}, (drafts) => drafts.length > 0 && views.push(drafts));
    link.allow(RATION_BYTES);
    db.connect();
    for (let round = 0; round < BURSTS; round++) {
      await until("the ration is spent", () => link.isSpent() || views.length > 0);
      if (round < 4) assert.equal(views.length, 0, "the download is not over");
      const writing = burst();
      if (kill && round === 2) {
        const pid = readFileSync(`${bench.dir}/cluster/node-${bench.urls.indexOf(leader)}.pid`);
        process.kill(Number(pid), "SIGKILL");
      }
      await writing;
      if (round < BURSTS - 1) link.allow(RATION_BYTES / 2);
    }
    link.allow(Infinity);
    await burst();
    await db.synced();
    const clocks = [...views.slice(0, 5), db.space(SPACE).drafts.list()].map(check);
    t.diagnostic(`${link.received} bytes, and views at ${clocks}`);
    assert.equal(clocks.at(-1), ops.length);
  });
}

// With the log that it needs, a download ends however busy its space is. Without, it starts again.
for (const [outcome, logBytes] of [
  ["ends exact all the same", 1 << 30],
  ["starts again if its log is gone, and ends exact", 1 << 20],
]) {
  test(`a snapshot that keeps being outrun ${outcome}`, async (t) => {
    const bench = await Bench.start(t, {
      migrations: MUSEUM,
      flags: ["--", "--log-bytes", logBytes],
    });
    const { ops, write, check } = scribe(bench);
    const texts = Array.from({ length: 1000 }, () => noise(40_000));
    const rewrite = async (round) => {
      // The space must be much more than the sockets' buffers hold.
      await write(
        texts.map((text, i) => create("drafts", `${round + i}`, { text: `${round}${text}` })),
      );
      if (round > 0) await write([{ op: "delete", collection: "drafts", id: `${round - 1}` }]);
      await write(
        Array.from({ length: BURST_EDITS }, () => create("drafts", "small", { text: "" })),
      );
    };
    for (const round of [0, 1, 2]) await rewrite(round);
    const link = slowLink();
    const db = await bench.device("tablet", 6, { connect: false, WebSocket: link.Socket });
    const { drafts } = db.space(SPACE);
    db.connect();
    for (let round = 3; link.snapshotsBegun < 2 && drafts.list().length === 0; round++) {
      assert.ok(round < 24, "it has neither ended nor started again");
      link.allow(3 * RATION_BYTES);
      await until("the ration is spent", () => link.isSpent());
      await rewrite(round);
    }
    if (logBytes === 1 << 20) assert.equal(drafts.list().length, 0, "the download is not over");
    else assert.ok(check(drafts.list()) < ops.length, "it ended while it was being outrun");
    link.allow(Infinity);
    await db.synced();
    t.diagnostic(`${link.received} bytes, and ${ops.length} edits`);
    assert.equal(check(drafts.list()), ops.length);
  });
}

test("a device finds in its SQLite file just what it left there", async (t) => {
  const bench = await Bench.start(t, { migrations: MUSEUM });
  const texts = ["", "\0", "a\0b", "壺🏺", "'\",", "\u{feff}x", "x".repeat(300_000)];
  const fill = (i) => ({ title: `${i}`, maker: texts[i % (i < 20 ? 7 : 6)], weight: i / 7 });
  const idOf = (i) => `${["", "é", "🏺", "a,b", "a\0"][i % 5]}${i}`;
  const all = Array.from({ length: 3000 }, (_, i) => create("exhibits", idOf(i), fill(i)));
  for (let at = 0; at < all.length; at += 10) await bench.write(1, ...all.slice(at, at + 10));
  const contents = (db) => [
    db.space(SPACE).exhibits.list(),
    ...[db.pending, db.rejected].map((edits) => edits.map(({ key, ops }) => ({ key, ops }))),
    db.conflicts.map(({ lost, won }) => ({ lost, won })),
  ];
  const raced = [];
  await bench.publishRules(1, {
    name: "no",
    collection: "exhibits",
    valid: 'curator != "refused"',
  });
  let db = await bench.device("tablet", 1);
  for (let round = 0; round < 3; round++) {
    db.connect();
    await db.synced();
    db.disconnect();
    const { exhibits } = db.space(SPACE);
    const own = Array.from({ length: 500 }, (_, i) => idOf(round * 500 + i));
    await Promise.all(
      own.map((id, i) => exhibits.update(id, { curator: i === 2 ? "refused" : texts[i % 6] })),
    );
    await bench.write(1, { op: "delete", collection: "exhibits", id: own[0] });
    await bench.write(1, update("exhibits", own[1], { curator: "office" }));
    const left = contents(db);
    assert.deepEqual(
      left.slice(1).map(({ length }) => length),
      [500, round, 2 * round],
    );
    // Each round, one write of the tablet's meets a delete, and one overwrites the office's (P12).
    assert.deepEqual(db.conflicts.map(({ kind, id }) => `${kind} ${id}`).sort(), raced.toSorted());
    raced.push(`delete ${own[0]}`, `overwrite ${own[1]}`);
    await db.close();
    db = await bench.device("tablet", 1, { connect: false });
    assert.deepEqual(contents(db), left);
  }
});
