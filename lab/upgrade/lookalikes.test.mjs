// Upgrades the node of lookalikes.mjs, and restores its backups.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { until } from "../released/drive.mjs";
import { FIXTURE, lookalikeWorld } from "./lookalikes.mjs";
import { A, B, STUCK, tour } from "./travels.mjs";
import { recordAt } from "./world.mjs";

/** Starts the upgraded node, or else an empty one that is filled from a backup. */
async function start(t, backup) {
  const w = await lookalikeWorld();
  execFileSync("tar", ["-xf", FIXTURE, "-C", w.dir]);
  t.after(() => w.stop(["SIGKILL"]));
  if (!backup) w.offline("upgrade", w.at("node"));
  await w.start([backup ? "empty" : "node"], "--shards", 2);
  if (backup) w.command("restore", w.at("backups", backup), "--keep-tokens");
  return w;
}

const readingsOf = async (w, id) =>
  (await w.must(recordAt(A, id))).readings.map(
    ({ kind, value }) => `${kind} ${value ?? "-"}`,
  );
const visitAt = (w, space, id) =>
  w.must(`spaces/${space}/records/visits/${id}?version=4`);

for (const names of [
  ["Valve 0", "Valve 1"],
  ["Valve 2", "Valve 1"],
])
  test(`a queued change finds its item after the items are renamed to ${names}`, async (t) => {
    const w = await start(t);
    const rows = await w.pages(
      `spaces/${A}/records/readings?version=4`,
      "records",
    );
    const idOf = (i) => rows.find(({ kind }) => kind === `Valve ${i + 1}`).id;
    await w.write(
      "bo",
      A,
      4,
      names.map((kind, i) => ({
        op: "update",
        collection: "readings",
        id: idOf(i),
        set: { kind },
      })),
    );
    await w.online("tom");
    assert.deepEqual(await readingsOf(w, "valves"), [
      `${names[0]} 7`,
      `${names[1]} -`,
    ]);
  });

test("the queued move of a deleted item takes no other", async (t) => {
  const w = await start(t);
  assert.ok(await w.online("tom", (db) => db.conflicts.length));
  assert.deepEqual(await readingsOf(w, "giver"), ["Water -"]);
});

test("an edit finds the child whose verdict its device never heard", async (t) => {
  const w = await start(t);
  await w.online("tom");
  assert.equal((await visitAt(w, B, "unheard")).minutes, 30);
});

test("a child that was on its way is created", async (t) => {
  const w = await start(t);
  w.command("space", "release", STUCK);
  await until("a verdict", async () => {
    const [held] = await w.pages(`spaces/${A}/rejections`, "rejections");
    return held.reapplied || held.code !== "rule_undecided";
  });
  assert.equal((await visitAt(w, STUCK, "unborn")).who, "Ana");
  assert.equal((await w.must(recordAt(STUCK, "parent"))).bolts, 1);
});

test("a restore erases a record that moved after the backup, and not its namesake", async (t) => {
  const w = await start(t, "monday");
  assert.equal((await w.http(recordAt(A, "erased"))).status, 404);
  assert.equal((await w.http(recordAt(STUCK, "erased"))).status, 200);
});

test("a restore does not erase a record for its successor", async (t) => {
  const w = await start(t, "monday");
  assert.equal((await w.must(recordAt(A, "succeeded"))).title, "succeeded");
});

for (const when of ["before", "after"])
  test(`an edit that returns ${when} a lost move is repeated finds its record`, async (t) => {
    const w = await start(t, "monday");
    if (when === "before") await w.online("cy");
    await tour(w, "changed", A, B);
    await w.online("cy", (db) =>
      Promise.all(db.rejected.map((edit) => edit.retry())),
    );
    assert.equal((await w.must(recordAt(B, "changed"))).title, "Cy's");
  });
