// What an operator and an HTTP caller do with the upgraded fixture. The expected values are those of story.mjs, where it has them.
// SHAPESHIFT_BIN is the release under test.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import fs from "node:fs";
import { before, test } from "node:test";
import { BIN, sha256, takePorts, until } from "./drive.mjs";
import { A, B, op, read, unpack, upgraded } from "./fixture.mjs";
import { NODES } from "./observe.mjs";
import story from "./story.mjs";

before(() => takePorts(story.port));

const has = (record, fields) =>
  assert.deepEqual(record, { ...record, ...fields });
const conflicts = (w) =>
  w.pages(`spaces/${A}/conflicts?version=7`, "conflicts");

/** The content of every file below a directory. */
const files = (dir) =>
  fs
    .readdirSync(dir, { recursive: true })
    .toSorted()
    .filter((name) => fs.statSync(`${dir}/${name}`).isFile())
    .map((name) => `${name} ${sha256(fs.readFileSync(`${dir}/${name}`))}`);

test("a held edit stays held until its rule is mended, and a kept one is applied once", async (t) => {
  const w = await upgraded(t);
  assert.deepEqual(
    await w.send("ivy", A, 2, [op("update", "keyed", { status: "Closed" })]),
    ["rule_refused"],
  );
  assert.equal((await read(w, "held")).priority, 3);
  const source = w
    .command("rules", "status", "--source")
    .replace("100 / after.priority > 0", "after.priority >= 0");
  w.command("rules", "publish", w.text("rules.yaml", source));
  await until(
    "the held edit",
    async () => (await read(w, "held")).priority === 0,
  );
  assert.equal((await read(w, "held")).bolts, 14);

  await w.write("office", A, 7, [
    op("update", "refused", { bolts: 11 }, { bolts: 10 }),
  ]);
  const kept = (await w.pages(`spaces/${A}/rejections`, "rejections")).find(
    (r) => r.ops?.[0].id === "refused",
  );
  w.command("space", "reapply", A, kept.position);
  w.command("space", "reapply", A, kept.position);
  has(await read(w, "refused"), { bolts: 13, status: "done" });
});

test("the lost side of each old conflict can be kept", async (t) => {
  const w = await upgraded(t);
  const edits = (await conflicts(w)).map((c, i) => ({
    seq: i + 1,
    keep: { conflict: c.conflict, side: "lost" },
  }));
  const { verdicts } = await w.must(`spaces/${A}/edits`, {
    body: { version: 7, writer: "settler", edits },
  });
  assert.deepEqual(
    verdicts.map((v) => v.code ?? v.status),
    Array(4).fill("applied"),
  );
  has(await read(w, "fought"), { title: "Cy's title", depth_cm: 140 });
  has(await read(w, "gone"), {
    bolts: 13,
    notes: "valve leaks at the joint and smells",
  });
  assert.deepEqual(
    (await read(w, "keyed-3", 2)).parts.map((part) => part.note),
    ["Cy's note", "for knob"],
  );
  assert.deepEqual(await conflicts(w), []);
});

test("late edits meet old writes, follow old moves, and leave erased ids alone", async (t) => {
  const w = await upgraded(t);
  const { cursor } = await w
    .must(`spaces/${A}/log?after=0&limit=30`)
    .then((page) => ({ cursor: page.next }));
  const late = (ops) => w.send("sam", A, 2, [ops], { seen: cursor });
  assert.deepEqual(
    await late(
      op(
        "update",
        "late",
        { title: "Sam's title", bolts: 11 },
        { title: "Valve late", bolts: 10 },
      ),
    ),
    ["applied"],
  );
  assert.equal((await read(w, "late")).bolts, 111);
  assert.deepEqual(
    (await conflicts(w))
      .filter((c) => c.id === "late")
      .map(({ lost }) => [lost.subject, lost.value]),
    [["sue", "Sue's title"]],
  );
  // Release 0.1 had met Sue before the move, and had never met Sam.
  const follow = op("update", "moved", { bolts: 15 }, { bolts: 10 });
  for (const [subject, verdict] of [
    ["sam", "forbidden"],
    ["sue", "applied"],
  ]) {
    const token = w.offline(
      "token",
      "--key",
      w.key,
      "--subject",
      subject,
      "--write",
      A,
    );
    const edits = [{ seq: 1, seen: cursor, ops: [follow] }];
    const body = { version: 2, writer: `${subject}-late`, edits };
    const [got] = (await w.must(`spaces/${A}/edits`, { token, body })).verdicts;
    assert.equal(got.code ?? got.status, verdict);
  }
  assert.equal((await read(w, "moved", 7, B)).bolts, 15);
  assert.deepEqual(await late(op("create", "erased", { title: "Again" })), [
    "record_erased",
  ]);

  w.command(
    "space",
    "move",
    B,
    "inspections",
    "moved",
    "--to",
    A,
    "--version",
    7,
  );
  assert.equal((await read(w, "moved")).bolts, 15);
  assert.throws(() =>
    w.command(
      "space",
      "move",
      B,
      "inspections",
      "reused",
      "--to",
      A,
      "--version",
      7,
    ),
  );
  w.command("erase", "record", B, "inspections", "reused", "--version", 7);
  assert.equal((await read(w, "reused")).title, "The second with this id");
});

test("an upgraded node can be restarted and backed up, and the backup restored", async (t) => {
  const w = await upgraded(t);
  assert.deepEqual(
    fs
      .readdirSync(w.at("single"))
      .filter((name) => /upgrade|release/.test(name)),
    [],
  );
  await w.write("office", A, 7, [
    op("update", "late", { bolts: 111 }, { bolts: 110 }),
  ]);
  await w.stop();
  assert.match(w.offline("upgrade", w.at("single")), /needs no upgrade/);
  assert.throws(
    () => w.offline("upgrade", "--undo", w.at("single")),
    /too late/,
  );
  await w.start(["single"]);
  w.command("backup", w.at("later"));
  await w.stop();
  await w.start(["restored"]);
  w.command("restore", w.at("later"));
  for (const bolts of [112, 113])
    await w.write("office", A, 7, [
      op("update", "late", { bolts }, { bolts: bolts - 1 }),
    ]);
  assert.equal((await read(w, "late")).bolts, 113);
});

for (const flags of [[], ["--keep-tokens"]])
  test(`a restore of an old backup revokes every token unless it is told not to (${flags})`, async (t) => {
    const w = unpack(t);
    await w.start(["restored"]);
    w.command("restore", w.at("backup"), ...flags);
    const status = async (subject) =>
      (await w.http("catalog", { token: w.oldToken(subject) })).status;
    assert.equal(await status("thief"), 401);
    assert.equal(await status("somebody-else"), flags.length > 0 ? 200 : 401);
  });

test("a node refuses a directory of release 0.1, and an undone upgrade leaves every file as it was", async (t) => {
  const w = unpack(t),
    dir = w.at("single"),
    original = files(dir);
  await assert.rejects(w.start(["single"]), /run `shapeshift upgrade /);
  assert.deepEqual(files(dir), original);
  w.offline("upgrade", dir);
  w.offline("upgrade", "--undo", dir);
  assert.deepEqual(files(dir), original);
});

test("an upgrade that is killed can be run again, and a damaged directory is left as it was", async (t) => {
  const w = unpack(t),
    dir = w.at("single");
  const child = spawn(BIN, ["upgrade", dir], {
    stdio: ["ignore", "ignore", "pipe"],
  });
  child.stderr.once("data", () => child.kill("SIGKILL"));
  await new Promise((done) => child.on("close", done));
  w.offline("upgrade", dir);
  await w.start(["single"]);
  assert.equal((await read(w, "merged")).bolts, 17);

  const damaged = w.at(NODES[0]),
    log = `${damaged}/log/0000000000000000.log`;
  fs.writeFileSync(log, fs.readFileSync(log).fill(7, 1000, 1100));
  const original = files(damaged);
  assert.throws(() => w.offline("upgrade", damaged), /is unchanged/);
  assert.deepEqual(files(damaged), original);
});

test("a node waits for those that have not been upgraded, tells callers so, and can still go back", async (t) => {
  const w = unpack(t),
    dir = w.at(NODES[0]),
    original = files(dir);
  w.offline("upgrade", dir);
  const starting = w.start([NODES[0], "empty-1", "empty-2"], "--found").then(
    () => "ready",
    () => "stopped",
  );
  const ask = (path) =>
    fetch(`http://127.0.0.1:${story.port + 1}/${path}`).catch(
      () => new Response(),
    );
  await until("the reason", async () =>
    /have not both been upgraded/.test(await (await ask("readyz")).text()),
  );
  assert.equal((await ask("v1/catalog")).status, 503);
  await Promise.all(
    w.nodes.map(({ child, ended }) => child.kill("SIGKILL") && ended),
  );
  assert.equal(await starting, "stopped");
  w.offline("upgrade", "--undo", dir);
  assert.deepEqual(files(dir), original);
});
