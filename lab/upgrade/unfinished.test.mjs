// Upgrades the node of unfinished.mjs, as if it had been killed at each step of its work. STEP=3 takes only every third.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import { until } from "../released/drive.mjs";
import { afterwards, cutAt, FIXTURE, keptOn, parts } from "./unfinished.mjs";
import {
  newWorld,
  op,
  PROMPT,
  publishRules,
  recordAt,
  settle,
  SPACES,
} from "./world.mjs";

const [A, B] = SPACES;
const w = await newWorld();
execFileSync("tar", ["-xf", FIXTURE, "-C", w.dir]);
w.notes = JSON.parse(fs.readFileSync(w.at("notes.json")));
const { cuts, sent, seen, high } = w.notes;

async function upgrade(t, cut = cuts.at(-1)) {
  cutAt(w, cut.bytes);
  w.notes.sent = structuredClone(sent);
  w.offline("upgrade", w.at("cut"));
  t.after(() => w.stop(["SIGKILL"]));
  await w.start(["cut"], "--shards", 2, ...PROMPT);
}

for (const [i, cut] of cuts.entries())
  if (i % (process.env.STEP ?? 1) === 0)
    test(`work that was killed after step ${i} ends as it does in release 0.1`, async (t) => {
      await upgrade(t, cut);
      assert.deepEqual(await settle(w, cut.opened), []);
      await afterwards(w);
      assert.deepEqual(await settle(w, cut.final), []);
      for (const space of cut.final["secret erased"] ? SPACES : [])
        assert.doesNotMatch(
          JSON.stringify(await w.pages(`spaces/${space}/log`, "edits")),
          /SECRET/,
        );
      w.command("backup", w.at(`backup-${i}`)); // which waits until the spaces agree about every move
    });

test("a clash with a value that release 0.1 had merged names the writer whose part it is", async (t) => {
  await upgrade(t);
  const write = (as, set, base) =>
    w.write(as, A, 3, [op("update", "shared", set, base)], { seen });
  await write("bo", { parts: parts(9, 7) }, { parts: parts(1, 7) });
  await write(
    "dee",
    { tags: ["old", "rust"], notes: "valve leaks badly" },
    { tags: ["old", "gas", "rust"], notes: "rusty valve leaks badly" },
  );
  await write("eve", { bolts: 50 });
  const conflicts = await w.pages(
    `spaces/${A}/conflicts?version=3`,
    "conflicts",
  );
  assert.deepEqual(
    conflicts
      .map((c) => `${c.lost.subject} lost ${c.fields} to ${c.won.subject}`)
      .toSorted(),
    [
      "ana lost bolts to eve",
      "ana lost parts to bo",
      "ana lost tags to dee",
      "bo lost bolts to eve",
      "bo lost notes to dee",
    ],
  );
});

test("an edit that was applied again before its record moved counts once", async (t) => {
  await upgrade(t);
  w.command("space", "reapply", A, (await keptOn(w, "retried")).position);
  assert.equal((await w.must(recordAt(B, "retried"))).bolts, 4);
});

test("a late edit finds a child whose create had followed its parent", async (t) => {
  await upgrade(t);
  await w.write(
    "cy",
    A,
    4,
    [
      {
        op: "update",
        collection: "visits",
        id: "late-visit",
        set: { minutes: 9 },
      },
    ],
    { seen },
  );
  assert.equal(
    (await w.must(`spaces/${B}/records/visits/late-visit?version=4`)).minutes,
    9,
  );
});

test("a cursor of the space that a record has left hides no conflict in its new one", async (t) => {
  await upgrade(t);
  await w.write(
    "cy",
    A,
    3,
    [op("update", "went", { title: "Cy's title" }, { title: "went" })],
    { seen: high },
  );
  const conflicts = await w.pages(
    `spaces/${B}/conflicts?version=3`,
    "conflicts",
  );
  assert.deepEqual(
    conflicts.map((c) => c.lost.value),
    ["Sue's title"],
  );
});

test("a held edit that two spaces keep, since it has followed its record, counts once", async (t) => {
  await upgrade(t);
  const bolts = async () => (await w.must(recordAt(B, "held"))).bolts;
  publishRules(w, true);
  await until("the held edit", bolts);
  w.command("space", "reapply", A, (await keptOn(w, "held")).position);
  assert.equal(await bolts(), 16);
});
