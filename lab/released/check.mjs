// Checks that what release 0.1 stored opens, whole, in the checkout in the current directory. See README.md.
//   node PATH/check.mjs [offline] [cluster] [backup] [single] [--opened] [--no-go] [--all] [--keep] [--expected FILE]
import fs from "node:fs";
import { near, takePorts } from "./drive.mjs";
import { differences, isNothing, observe, RUNS } from "./observe.mjs";
import story from "./story.mjs";

const args = process.argv.slice(2),
  named = RUNS.filter((run) => args.includes(run));
const expected = JSON.parse(
  fs.readFileSync(
    args.includes("--expected")
      ? args[args.indexOf("--expected") + 1]
      : near("expected.json"),
  ),
);
const among = (some = [], all = []) =>
  some.every((one) => all.some((other) => !differences(one, other).length));
await takePorts(story.port);

let compared = 0,
  wrong = 0;
for (const run of named.length ? named : RUNS) {
  const wanted = {
      ...(run === "offline" ? {} : expected.cluster),
      ...expected[run],
    },
    unseen = new Set(Object.keys(wanted)),
    found = new Set(),
    before = compared;
  await observe(story, run, (name, got, by) => {
    unseen.delete(name);
    if (!(name in wanted) && isNothing(got)) return;
    compared++;
    // After a restore, 0.1 gives a pending edit needless conflicts with writes that it had seen. A release need not repeat those.
    if (
      name.endsWith(" conflicts") &&
      ["backup", "single"].includes(run) &&
      among(expected.cluster[name], got) &&
      got.length <= wanted[name]?.length
    )
      return;
    for (const difference of differences(wanted[name], got))
      found.add(`${name}${by ? ` (by ${by})` : ""}  ${difference}`);
  });
  if (args.includes("--opened"))
    for (const name of unseen)
      if (!name.startsWith("opened ")) unseen.delete(name);
  for (const name of unseen)
    if (!(args.includes("--no-go") && name.includes("Go device")))
      found.add(`${name}: never reached`);
  for (const line of [...found].slice(
    0,
    args.includes("--all") ? Infinity : 12,
  ))
    console.log(`  ${line}`);
  console.log(
    `${run}: ${compared - before} values compared, ${found.size} differences`,
  );
  wrong += found.size;
}
fs.writeSync(
  1,
  `${wrong ? "FAIL" : "PASS"}: ${wrong} differences in ${compared} values that release 0.1 showed\n`,
);
process.exit(wrong ? 1 : 0);
