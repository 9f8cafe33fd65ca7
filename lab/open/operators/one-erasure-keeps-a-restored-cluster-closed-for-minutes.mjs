// After a backup, one customer with 2,000 readings is erased from a space of 50,000 records. That takes under a second. The restore then repeats it one child at a time,
// each with a search of the whole space, and every space of the cluster answers 503 meanwhile. The command prints nothing. The script gives up after a minute.
// CONTROL=1 erases her before the backup. Written by a model.
import { CONTROL, cluster, dir, finish, must, sleep, sure, withAuth } from "./lib/world.mjs";

const SPACE = "north:depot",
  CHILDREN = 2000,
  seconds = (since) => ((Date.now() - since) / 1000).toFixed(1);
await withAuth();
const old = await cluster("first");
await old.publish(
  1,
  "  - create: jobs\n    fields: {title: string, readings: {type: list, of: {text: string}}}\n",
);
await old.create("south:crew", "other", { title: "nothing to do with it" });
await old.create(SPACE, "her", {
  title: "a name",
  readings: Array.from({ length: CHILDREN }, (_, i) => ({ id: `r${i}`, text: `reading ${i}` })),
});
for (let i = 0; i < 50_000; i += 500)
  await old.apply(
    SPACE,
    Array.from({ length: 500 }, (_, j) => ({
      op: "create",
      collection: "jobs",
      id: `j${i + j}`,
      set: { title: `valve ${Math.random()}` },
    })),
  );
const backUp = () => sure(old.cli("backup", `${dir}/backups/one`));
if (!CONTROL) await backUp();
let began = Date.now();
await sure(old.cli("erase", "record", SPACE, "jobs", "her", "--version", 1));
const erasing = seconds(began);
if (CONTROL) await backUp();
await old.kill();

const restored = await cluster("second", { size: 3 }),
  restore = restored.launch("restore", `${dir}/backups/one`, "--since", old.nodes[0].data);
began = Date.now();
await Promise.race([restore.ended, sleep(60_000)]);
must(restore.said, !restore.over || restore.ok);
const other = await restored.get("south:crew", "other"),
  repeated = restore.over || (await restored.cli("erase", "list")).out.split("\n").length;
must(
  "the erased record is back",
  !restore.over || (await restored.get(SPACE, "her")).status === 404,
);
finish(
  other.status === 200,
  `expected a restore to repeat an erasure of ${erasing} s within a minute; after ${seconds(began)} s ${restore.over ? "it was done" : `it had repeated ${repeated} of ${CHILDREN + 1} records`}, and another space gave ${other.status}`,
);
