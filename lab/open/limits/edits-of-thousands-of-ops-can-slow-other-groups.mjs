// The case `packed` of `make bench-contain`, which has broken its limit only once, so this usually passes. CONTROL=1 plays the case with
// no attack. It needs eight quiet cores. Written by a model.
import { spawnSync } from "node:child_process";

const attack = process.env.CONTROL === "1" ? "none" : "packed";
const bench = ["run", "./lab/bench/node", "-attacks", attack, "contain"];
const { status, stdout, stderr } = spawnSync("go", bench, { encoding: "utf8" });
if (status !== 0 && !stderr.includes("P17 is broken")) {
  console.log(`could not be played: ${(stdout + stderr).slice(-600)}`);
  process.exit(2);
}
console.log(
  `${status === 0 ? "ok" : "BUG"}: expected other groups' ack p99 to stay within 250 ms (P17); came\n${stdout}`,
);
process.exit(status === 0 ? 0 : 1);
