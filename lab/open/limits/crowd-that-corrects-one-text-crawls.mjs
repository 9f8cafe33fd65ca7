// lab/scenarios/hot-crew-merging.yaml with 400 devices in place of 150, on one node whose marks have the bound of a machine of 4 GiB.
// Each device corrects words in the same busy notes while it is offline, and they return together. CONTROL=1 plays the scenario at its own
// size. It takes two minutes. Written by a model.
import { spawnSync } from "node:child_process";

const devices = process.env.CONTROL === "1" ? 150 : 400;
const settings = [
  `fleet.devices=${devices}`,
  `fleet.crew_size=${devices}`,
  `waves.0.devices=${devices}`,
  "checks.history_records=0",
  "checks.replicas=0",
];
const { stdout, stderr } = spawnSync(
  "lab/bench/storm.sh",
  ["bin/shapeshift", "hot-crew-merging", ...settings.map((s) => `--set=${s}`)],
  {
    encoding: "utf8",
    env: {
      ...process.env,
      NODES: "1",
      LIMIT: "120",
      SERVE_FLAGS: `--indexed-ids ${Math.floor(2 ** 30 / 60)}`,
    },
  },
);
const [, unfinished] = /(\d+) unfinished/.exec(stdout) ?? [];
const [, rejected] = /applied and ([\d,]+) rejected/.exec(stdout) ?? [];
if (unfinished === undefined || rejected === undefined) {
  console.log(`could not be played: ${(stdout + stderr).slice(-600)}`);
  process.exit(2);
}
const isWell = unfinished === "0" && rejected === "0";
console.log(
  `${isWell ? "ok" : "BUG"}: expected every device to sync within two minutes; came ${unfinished} of ${devices} unfinished, and ${rejected} edits rejected`,
);
process.exit(isWell ? 0 : 1);
