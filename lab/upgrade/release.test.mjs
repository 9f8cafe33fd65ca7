// Runs release 0.1 itself on the fixture of lab/released, beside this release.
import assert from "node:assert/strict";
import { before, test } from "node:test";
import { BIN, takePorts, until } from "../released/drive.mjs";
import { A, op, read, unpack, upgraded } from "../released/fixture.mjs";
import { canonical, NODES } from "../released/observe.mjs";
import story from "../released/story.mjs";
import {
  add,
  newWorld,
  OLD,
  PROMPT,
  publish,
  publishRules,
  recordAt,
  SPACES,
} from "./world.mjs";

before(() => takePorts(story.port));

test("release 0.1 refuses a directory that has been upgraded", async (t) => {
  const w = unpack(t);
  w.offline("upgrade", w.at("single"));
  await assert.rejects(
    Object.assign(w, { bin: OLD }).start(["single"]),
    /has format 20/,
  );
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

for (const when of ["before", "after"])
  test(`an edit held ${when} the upgrade is not taken for its program's edit of that number to another space`, async (t) => {
    const w = Object.assign(await newWorld(), { bin: OLD }),
      [from, to] = SPACES;
    t.after(() => w.stop(["SIGKILL"]));
    await w.start(["node"]);
    publish(w);
    const address = "1 Elm St, Leeds, LS1";
    await w.write("office", from, 1, [
      op("create", "job", { title: "job", bolts: 0, address }),
    ]);
    const seen = (await w.http(recordAt(from, "job"))).cursor;
    // Racing writes to a split field stay in the record with their numbers.
    await w.write("ana", from, 3, [add("job", 1, { city: "York" })], { seen });
    const moved = { address: "2 Elm St, Leeds, LS1" };
    await w.write("cy", from, 1, [add("job", 1, moved, { address })], { seen });
    await w.must(recordAt(from, "job", "/move"), { body: { to } });
    const hold = async () =>
      assert.deepEqual(
        await w.send("cy", to, 3, [add("job", 1000, { priority: 0 })]),
        ["rule_undecided"],
      );
    if (when === "before") await hold();
    await w.stop();
    Object.assign(w, { bin: BIN }).offline("upgrade", w.at("node"));
    await w.start(["node"]);
    if (when === "after") await hold();
    publishRules(w, true);
    await until("its release", async () => {
      const [held] = await w.pages(`spaces/${to}/rejections`, "rejections");
      return held.reapplied;
    });
    assert.equal((await w.must(recordAt(to, "job"))).bolts, 1002);
  });

test("a late child of an erased job is erased too, if release 0.1 was killed as the job's former space learned of the erasure", async (t) => {
  const [left, reached] = SPACES;
  const w = Object.assign(await newWorld(), { bin: OLD });
  t.after(() => w.stop(["SIGKILL"]));
  await w.start(["single"]);
  publish(w);
  const job = (id) =>
    op("create", id, { title: id, address: "1 Elm St, Leeds, LS1" });
  await w.write("cy", left, 1, [job("gone"), job("other")]);
  const seen = (await w.http(recordAt(left, "gone"))).cursor;
  const send = (version, edits) => w.send("cy", left, version, edits, { seen });
  await w.must(recordAt(left, "gone", "/move"), { body: { to: reached } });
  await w.must(recordAt(reached, "gone", "/erase"), { body: {} });
  await send(3, [[add("other", 1), add("gone", 1)]]);
  await w.stop(["SIGKILL"]);
  Object.assign(w, { bin: BIN }).offline("upgrade", w.at("single"));
  await w.start(["single"], ...PROMPT);
  const visit = (kind, set) => ({
    op: kind,
    collection: "visits",
    id: "late",
    set,
  });
  await send(4, [
    visit("create", { inspection_id: "gone", who: "x" }),
    visit("update", { who: "SECRET" }),
  ]);
  await until("the end of the child's values", async () => {
    const kept = await w.pages(`spaces/${left}/rejections`, "rejections");
    return !/SECRET/.test(JSON.stringify(kept));
  });
});
