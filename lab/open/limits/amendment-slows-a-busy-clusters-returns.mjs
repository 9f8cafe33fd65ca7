// lab/scenarios/three-failures.yaml at a 250th of its size, with its waves so close together that three nodes on two cores are nearly full.
// It is played twice: version 6 is rolled back alone, and then with its amendment. CONTROL=1 leaves out the amendment both times.
// It needs four quiet cores, and three minutes. Written by a model.
import { execSync, spawnSync } from "node:child_process";

const cores = execSync("python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))'")
  .toString()
  .trim()
  .split(" ");
const settings =
  "warmup=10s events.0.at=-8s events.1.at=9s waves.0.over=16s waves.1.over=8s waves.2.over=16s live.rate=100000 checks.history_records=0 checks.riders=0";

/** Returns the p99 of the returns, in milliseconds. */
function play(isAmended) {
  const all = [...settings.split(" "), ...(isAmended ? [] : ['events.1.amend=""'])];
  const { stdout, stderr } = spawnSync(
    "lab/bench/storm.sh",
    ["bin/shapeshift", "three-failures", "--scale=0.004", ...all.map((s) => `--set=${s}`)],
    {
      encoding: "utf8",
      env: {
        ...process.env,
        NODE_CORES: cores.slice(0, 2).join(),
        FLEET_CORES: cores.slice(2).join(),
        LIMIT: "200",
      },
    },
  );
  const [, p99] = /violations=0 synced_p99_ms=([\d.]+)/.exec(stdout) ?? [];
  if (p99 === undefined) {
    console.log(`could not be played: ${(stdout + stderr).slice(-600)}`);
    process.exit(2);
  }
  return Math.round(Number(p99));
}

const [alone, amended] = [play(false), play(process.env.CONTROL !== "1")];
const isWell = amended <= 1.5 * alone;
console.log(
  `${isWell ? "ok" : "BUG"}: expected an amendment to add at most half to the returns' p99; came ${amended} ms, against ${alone} ms without it`,
);
process.exit(isWell ? 0 : 1);
