// The fault suite, with records that move, devices that change shard at every other edit, and zones that are 60 ms apart.
// CONTROL=1 puts the zones together. It takes six minutes, so set LIMIT_S, and it needs `make faultnode`. Written by a model.
import { spawnSync } from "node:child_process";

import { conclude } from "./lib/bench.mjs";

const apart = process.env.CONTROL === "1" ? "0s" : "60ms";
const flags = `--seed 1 --moves --spans --zones 3 --nodes 3 --apart ${apart} --rate 300`;
const { stdout, stderr, status } = spawnSync(
  "bin/shapeshift",
  ["fleet", "faults", ...flags.split(" ")],
  { encoding: "utf8", maxBuffer: Infinity },
);
const [left] = /still has \d+ edits pending/.exec(stdout + stderr) ?? [];
conclude(stdout + stderr, {
  wasPlayed: status === 0 || left !== undefined,
  isWell: status === 0,
  outcome: `expected every backlog to drain in two minutes; ${left ? `a device ${left}` : "so they did"}`,
});
