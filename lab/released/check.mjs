// Checks that what release 0.1 stored opens, whole, in the checkout in the current directory. See README.md.
//   node PATH/check.mjs [offline] [cluster] [backup] [single] [--opened] [--no-go] [--all] [--keep] [--expected FILE]
import fs from "node:fs";
import { allow } from "./allowed.mjs";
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
    // After a restore, 0.1 gave a pending edit needless conflicts with writes that it had seen. This release must not.
    const shown =
      run !== "offline" && name.endsWith(" conflicts")
        ? expected.cluster
        : wanted;
    if (!(name in shown) && isNothing(got)) return;
    for (const difference of differences(...allow(name, shown[name], got)))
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
