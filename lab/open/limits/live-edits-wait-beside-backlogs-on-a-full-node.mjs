// lab/scenarios/overload.yaml, on three nodes that share one core. Under 1% of the devices return, so the slowest 1% of live edits are not
// those that follow a backlog of their own. CONTROL=1 empties the backlogs. It takes four minutes, so set LIMIT_S. Written by a model.
import { benchOnOneCore, conclude } from "./lib/bench.mjs";

const control = process.env.CONTROL === "1" ? ["-set=waves.0.edits=0", "-set=waves.1.edits=0"] : [];
const fifthOfLiveEdits = "-set=live.rate=400000"; // all of them would fill the core by themselves
const { said, status } = benchOnOneCore(...control, fifthOfLiveEdits, "-overload=12s", "overload");
const [, ms] = /ack p99 ([\d.]+) ms\s*$/.exec(said) ?? [];
conclude(said, {
  wasPlayed: status === 0 && ms !== undefined,
  isWell: Number(ms) < 250,
  outcome: `expected an ack p99 of under 250 ms; came ${ms} ms`,
});
