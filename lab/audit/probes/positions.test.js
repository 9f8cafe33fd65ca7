// A position for an item that is gone gets no edit rejected, and excuses nothing else.
import assert from "node:assert/strict";
import { test } from "node:test";
import { parseLines } from "../harness/basics.js";
import { Bench, MUSEUM, SPACE, assertProblem, create, update } from "./bench.js";

const LOANS = "exhibits.loans";
const place = (id, position) => ({ op: "update", collection: LOANS, id, position });
const remove = (collection, id) => ({ op: "delete", collection, id });
const ids = (items) => items.map(({ id }) => id);

async function lastLogged(bench) {
  const { status, ops } = parseLines(await bench.must("log", SPACE, "--json")).at(-1);
  return { status, ids: ids(ops ?? []) };
}

for (const fate of ["deleted", "missing"]) {
  test(`an item is put behind a pending one that an older version made, and is ${fate}`, async (t) => {
    const bench = await Bench.start(t, { migrations: MUSEUM });
    await bench.write(1, ...["w", "x"].map((id) => create("exhibits", id, { title: "Urn" })));
    const old = await bench.device("tablet", 2);
    await old.synced();
    old.disconnect();
    await old.transact(SPACE, ({ exhibits, labels }) => {
      labels.create({ id: "a", exhibit_id: "w" });
      exhibits.update("x", { title: "Vase" });
    });
    await old.space(SPACE).labels.create({ id: "b", exhibit_id: "w" });
    await old.close();

    const db = await bench.device("tablet", 6, { connect: false });
    const { works } = db.space(SPACE);
    const edit = await works.update("w", ({ labels }) => void labels.splice(1, 0, { id: "new" }));
    assert.ok(ids(db.pending.at(-1).ops).includes("a"), "the insertion gives it a position");
    // The edit that makes "a" is refused, or else is applied out of sight.
    if (fate === "missing")
      await bench.publishRules(2, {
        name: "urns",
        collection: "exhibits",
        valid: 'title == "Urn"',
      });
    else await bench.write(2, create("labels", "a", { exhibit_id: "w" }), remove("labels", "a"));
    db.connect();
    assert.deepEqual(await edit.verdict, { status: "applied" });
    await db.synced();

    const told = [...db.rejected.map(({ code }) => code), ...db.conflicts.map(({ kind }) => kind)];
    assert.deepEqual([db.pending, told], [[], [fate === "missing" ? "rule_refused" : "delete"]]);
    assert.deepEqual(ids(works.get("w").labels), ["new", "b"]);
    assert.deepEqual(works.get("w"), await bench.read(6, "works", "w"));
    assertProblem(await bench.get("records/labels/a?version=2"), 404);
  });
}

test("positions that a back office gives to items that are gone", async (t) => {
  const bench = await Bench.start(t, { migrations: MUSEUM, nodes: 3 });
  const loans = ["p", "q", "gone"].map((id) => ({ id }));
  await bench.write(1, create("exhibits", "w", { title: "Urn", loans }), remove(LOANS, "gone"));
  const db = await bench.device("watcher", 2);
  await db.synced();
  const shows = async (wanted) => {
    await db.synced();
    const record = await bench.read(2, "exhibits", "w");
    assert.deepEqual(ids(record.loans), wanted);
    assert.deepEqual(db.space(SPACE).exhibits.get("w"), record);
  };
  const send = (seq, ops) => bench.post({ version: 1, writer: "office", edits: [{ seq, ops }] });
  const mixed = [place("gone", "a0"), place("q", "a1"), place("never", "a2"), place("p", "a3")];
  const alone = [place("gone", "a0"), place("never", "a2")];

  await t.test("the rest of the edit is applied and logged, even if there is none", async () => {
    for (const [seq, ops] of [
      [1, mixed],
      [2, alone],
    ]) {
      assert.deepEqual((await send(seq, ops)).body.verdicts, [{ seq, status: "applied" }]);
      assert.deepEqual(await lastLogged(bench), { status: "applied", ids: ids(ops) });
      await shows(["q", "p"]);
    }
  });

  await t.test("after a restart it is still a repeat, and a part of it is not", async () => {
    await bench.stop();
    await bench.dev();
    for (const [i, ops] of [mixed, alone].entries()) {
      assert.deepEqual((await send(i + 1, ops)).body.verdicts, [{ seq: i + 1, status: "applied" }]);
    }
    assertProblem(await send(1, [mixed[1], mixed[3]]), 409);
    await shows(["q", "p"]);
  });

  await t.test("a deleted item comes back with the position, and a new one has none", async () => {
    await bench.write(1, { op: "restore", collection: LOANS, id: "gone" });
    await bench.write(1, create(LOANS, "never", {}, "w"));
    await shows(["gone", "q", "p", "never"]);
  });

  await t.test("a field, a parent or another op still gets the edit rejected", async () => {
    await bench.write(1, remove(LOANS, "gone"));
    const code = async (...ops) => (await bench.attempt(1, ...ops)).code;
    const set = { days: 1 };
    assert.equal(await code({ ...place("gone", "a0"), set }), "record_deleted");
    assert.equal(await code({ ...place("none", "a0"), set }), "record_missing");
    assert.equal(await code({ ...place("none", "a0"), parent: "w" }), "record_missing");
    assert.equal(await code(place("gone", "a0"), update(LOANS, "none", set)), "record_missing");
    await bench.write(1, remove("exhibits", "w"));
    assert.equal(
      await code(update("exhibits", "w", { title: "Jug" }), place("p", "a0")),
      "record_deleted",
    );
    await bench.write(1, { op: "restore", collection: "exhibits", id: "w" });
    await shows(["q", "p", "never"]);
  });
});
