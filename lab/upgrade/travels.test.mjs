// Upgrades the node and the devices of travels.mjs.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { until } from "../released/drive.mjs";
import {
  A,
  B,
  C,
  D,
  FIXTURE,
  STUCK,
  tour,
  travelWorld,
  USERS,
  visit,
  WAYS,
} from "./travels.mjs";
import { PROMPT, recordAt } from "./world.mjs";

async function upgrade(t) {
  const w = await travelWorld();
  execFileSync("tar", ["-xf", FIXTURE, "-C", w.dir]);
  w.offline("upgrade", w.at("node"));
  t.after(() => w.stop(["SIGKILL"]));
  await w.start(["node"], "--shards", 2, ...PROMPT);
  return w;
}

test("each edit that had no answer counts once, although its record has moved on", async (t) => {
  const w = await upgrade(t);
  w.command("space", "release", STUCK);
  await until("both edits", async () => {
    const kept = await w.pages(`spaces/${A}/rejections`, "rejections");
    return (
      kept.filter((edit) => edit.subject === "ana" && edit.reapplied).length ===
      2
    );
  });
  const bolts = async (space, id) => (await w.must(recordAt(space, id))).bolts;
  assert.deepEqual(
    [await bolts(C, "job"), await bolts(STUCK, "stuck")],
    [21, 201],
  );
});

const childAt = (space, id, action = "") =>
  `spaces/${space}/records/visits/of-${id}${action}?version=4`;

async function editFromEverySpace(t, id) {
  const [w, spaces, last] = [
    await upgrade(t),
    [A, ...WAYS[id].flat()],
    "last:crew",
  ];
  let minutes = 0;
  for (const present of [spaces.at(-1), last]) {
    if (present === last) await tour(w, id, spaces.at(-1), last);
    for (const space of spaces) {
      await w.must(`spaces/${space}/edits`, {
        body: {
          version: 4,
          writer: `desk-${++minutes}`,
          edits: [{ seq: 1, ops: [visit("update", `of-${id}`, { minutes })] }],
        },
      });
      assert.equal((await w.must(childAt(present, id))).minutes, minutes);
    }
  }
}

for (const id of Object.keys(WAYS).filter((way) => way !== "left-in-a-loop"))
  test(`an edit finds a child that was added after its parent had ${id}`, (t) =>
    editFromEverySpace(t, id));

// Release 0.1 kept too little to say which way such a child went.
test("if the parent had been through one space twice, the edit is rejected and kept", async (t) => {
  const [w, id] = [await upgrade(t), "left-in-a-loop"];
  const ops = [visit("update", `of-${id}`, { minutes: 1 })];
  const body = { version: 4, writer: "desk", edits: [{ seq: 1, ops }] };
  const { verdicts } = await w.must(`spaces/${A}/edits`, { body });
  assert.equal(verdicts[0].code, "record_missing", JSON.stringify(verdicts));
  const { spaces } = await w.must("admin/spaces");
  const home = spaces.find(({ name }) => name.startsWith("release-0.1:"));
  const kept = await w.pages(`spaces/${home.name}/rejections`, "rejections");
  assert.deepEqual(
    kept.filter(({ author }) => author === "desk").map(({ ops }) => ops[0].set),
    [{ minutes: 1 }],
  );
});

for (const space of [A, B, D])
  test(`an erasure of such a child in ${space} reaches every space on its way`, async (t) => {
    const [w, id] = [await upgrade(t), "left-thrice"];
    const { spaces } = await w.must(childAt(space, id, "/erase"), { body: {} });
    assert.deepEqual(spaces.toSorted(), [A, B, C, D].toSorted());
    for (const each of [A, B, C, D]) {
      const { edits } = await w.must(`spaces/${each}/log?limit=1000`);
      const ops = edits.flatMap((edit) => edit.ops);
      assert.ok(
        ops.some((op) => op.op === "erase" && op.id === `of-${id}`),
        each,
      );
    }
    assert.notEqual((await w.http(childAt(D, id))).status, 200);
  });

/** Syncs a user's device, and returns the titles in the edits that it then keeps. */
async function keptTitles(w, user) {
  const titles = ({ pending, rejected }) =>
    [...(pending ?? []), ...(rejected ?? [])]
      .flatMap(({ ops }) => (ops ?? []).flatMap(({ set }) => set?.title ?? []))
      .toSorted();
  return user === "gus" ? titles(w.go({ sync: true })) : w.online(user, titles);
}

for (const user of USERS) {
  test(`the queued edits of ${user} reach the records that 0.1 had moved`, async (t) => {
    const w = await upgrade(t);
    assert.deepEqual(
      await keptTitles(w, user),
      ["came", "namesake", "unseen", "went"].map((kind) => `rejected ${kind}`),
    );
    for (const [kind, space] of Object.entries({
      came: A,
      namesake: A,
      unseen: B,
    }))
      assert.equal(
        (await w.must(recordAt(space, `${user}-${kind}`))).title,
        `queued ${kind}`,
      );
  });

  test(`and so do the retries of ${user}`, async (t) => {
    const w = await upgrade(t);
    await keptTitles(w, user);
    if (user === "gus") w.go({ retry: true, sync: true });
    else
      await w.online(user, (db) =>
        Promise.all(db.rejected.map((edit) => edit.retry())),
      );
    assert.deepEqual(await keptTitles(w, user), []);
    assert.equal(
      (await w.must(recordAt(B, `${user}-went`))).title,
      "rejected went",
    );
    assert.equal(
      (await w.must(recordAt(B, `${user}-namesake`))).title,
      `${user}-namesake`,
    );
  });

  for (const when of ["before", "after"])
    test(`${user} forgets his edits to those that are erased ${when} his first sync, and no others`, async (t) => {
      const w = await upgrade(t);
      if (when === "after") await keptTitles(w, user);
      for (const [kind, space] of Object.entries({
        came: A,
        went: B,
        unseen: B,
        namesake: B,
      }))
        await w.must(recordAt(space, `${user}-${kind}`, "/erase"), {
          body: {},
        });
      assert.deepEqual(await keptTitles(w, user), ["rejected namesake"]);
      assert.equal(
        (await w.must(recordAt(A, `${user}-namesake`))).title,
        "queued namesake",
      );
    });
}

/** Tom changes a record that has left, and then a sum. Returns how many conflicts that has. */
async function changeSumAfter(t, set) {
  const w = await upgrade(t);
  const count = await w.launch("tom", async (db) => {
    await db.space(A).inspections.update("tom-unseen", set);
    await db.space(A).inspections.update("tom-namesake", { bolts: 11 });
    await w.sync(db);
    return db.conflicts.filter(({ lost }) => lost.set?.bolts).length;
  });
  assert.equal((await w.must(recordAt(A, "tom-namesake"))).bolts, 31);
  return count;
}

test("a sum is not doubted because the edit before it has followed a record", async (t) =>
  assert.equal(await changeSumAfter(t, { title: "Later" }), 0));

test("nor is it if that edit ends a push", async (t) => {
  assert.equal(await changeSumAfter(t, { title: "Later".repeat(120_000) }), 0);
});
