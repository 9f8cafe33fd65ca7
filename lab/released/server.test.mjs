// What an operator and an HTTP caller do with the upgraded fixture. The expected values are those of story.mjs, where it has them.
// SHAPESHIFT_BIN is the release under test, and SHAPESHIFT_OLD_BIN is release 0.1.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import fs from "node:fs";
import { before, test } from "node:test";
import {
  BIN,
  near,
  scratch,
  sha256,
  takePorts,
  until,
  World,
} from "./drive.mjs";
import { canonical, NODES } from "./observe.mjs";
import story from "./story.mjs";

const OLD = process.env.SHAPESHIFT_OLD_BIN;
const [A, B] = story.spaces;
const op = (kind, id, set, base) => ({
  op: kind,
  collection: "inspections",
  id,
  set,
  base,
});

before(() => takePorts(story.port));

function unpack(t) {
  const dir = scratch();
  execFileSync("tar", ["-xf", near("fixture.tar.xz"), "-C", dir]);
  const w = new World(
    story,
    dir,
    JSON.parse(fs.readFileSync(`${dir}/notes.json`)),
  );
  t.after(() => w.stop());
  return w;
}

async function upgraded(t) {
  const w = unpack(t);
  w.offline("upgrade", w.at("single"));
  await w.start(["single"]);
  return w;
}

const read = (w, id, version = 7, space = A) =>
  w.must(`spaces/${space}/records/inspections/${id}?version=${version}`);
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

test("an amendment repairs plain cells and merged ones, as it does in release 0.1", async (t) => {
  const amend = async (w) => {
    w.command(
      "migrate",
      "amend",
      w.text(
        "migrations/005.yaml",
        story.migrations[5].replaceAll("7.0", "6.894757"),
      ),
    );
    w.command(
      "migrate",
      "amend",
      w.text(
        "migrations/003.yaml",
        story.migrations[3].replace(
          "[street, city, postcode]",
          "[street, postcode, city]",
        ),
      ),
    );
    const views = [];
    for (const version of [2, 3, 7])
      views.push(
        await w.pages(
          `spaces/${A}/records/inspections?version=${version}`,
          "records",
        ),
      );
    await w.stop();
    return canonical(views);
  };
  const old = Object.assign(unpack(t), { bin: OLD });
  await old.start(["single"]);
  const expected = await amend(old);
  assert.equal(
    expected[0].find((r) => r.id === "merged").address,
    "14 Elm St, LS9, LS1",
  );
  assert.deepEqual(await amend(await upgraded(t)), expected);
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
  assert.deepEqual(
    await late(op("update", "moved", { bolts: 15 }, { bolts: 10 })),
    ["applied"],
  );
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

test("each release refuses the other's directory, and an undone upgrade leaves every file as it was", async (t) => {
  const w = unpack(t),
    dir = w.at("single"),
    original = files(dir);
  await assert.rejects(w.start(["single"]), /run `shapeshift upgrade /);
  assert.deepEqual(files(dir), original);
  w.offline("upgrade", dir);
  await assert.rejects(
    Object.assign(w, { bin: OLD }).start(["single"]),
    /has format 20/,
  );
  Object.assign(w, { bin: BIN }).offline("upgrade", "--undo", dir);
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

test("a busy cluster that is killed, one node before the others, keeps every acknowledged edit", async (t) => {
  const w = Object.assign(unpack(t), { bin: OLD });
  await w.start(NODES, "--found=false");
  const spaces = Array.from({ length: 12 }, (_, i) => `busy-${i}:crew`),
    acknowledged = [];
  const writers = spaces.map(async (space) => {
    for (let n = 0; n < 1000; n++) {
      await w.write(
        "office",
        space,
        7,
        [op("create", `r${n}`, { title: "Busy" })],
        { seen: 0 },
      );
      acknowledged.push(`${space} r${n}`);
    }
  });
  const stopped = Promise.allSettled(writers);
  await until("some edits", () => acknowledged.length > 100);
  w.nodes[2].child.kill("SIGKILL");
  const counts = () =>
      spaces.map(
        (space) =>
          acknowledged.filter((key) => key.startsWith(`${space} `)).length,
      ),
    then = counts();
  await until("edits that the third node lacks", () =>
    counts().every((count, i) => count > then[i] + 5),
  );
  await w.stop(Array(3).fill("SIGKILL"));
  await stopped;

  w.bin = BIN;
  for (const dir of NODES) w.offline("upgrade", w.at(dir));
  await w.start(NODES, "--found=false");
  const found = new Set();
  for (const space of spaces)
    for (const { id } of await w.pages(
      `spaces/${space}/records/inspections?version=7`,
      "records",
    ))
      found.add(`${space} ${id}`);
  assert.deepEqual(
    acknowledged.filter((key) => !found.has(key)),
    [],
  );
});

test("an edit that release 0.1 has applied again is not applied a third time, and a shard that it has split converts", async (t) => {
  const w = Object.assign(unpack(t), { bin: OLD });
  await w.start(["single"]);
  const kept = (await w.pages(`spaces/${A}/rejections`, "rejections")).find(
    (r) => r.ops?.[0].id === "refused",
  );
  w.command("space", "reapply", A, kept.position);
  w.command("cluster", "split", 3); // it has the first crew
  const records = async () =>
    Promise.all(
      story.spaces.map((space) =>
        w.pages(`spaces/${space}/records/inspections?version=7`, "records"),
      ),
    );
  const expected = canonical(await records());
  await w.stop();
  Object.assign(w, { bin: BIN }).offline("upgrade", w.at("single"));
  await w.start(["single"]);
  w.command("space", "reapply", A, kept.position);
  assert.equal((await read(w, "refused")).bolts, 12);
  assert.deepEqual(canonical(await records()), expected);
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
