// The law of scopes, on many worlds. `make scopes` runs it.

import { parseArgs } from "node:util";
import { inWorld, type World } from "./world.ts";

const { values: flags } = parseArgs({
  options: {
    seed: { type: "string", default: "1" },
    worlds: { type: "string", default: "1" },
    histories: { type: "string", default: "10" },
    harsh: { type: "boolean" },
  },
});
const totals: Record<string, number> = {};
for (let i = 0; i < Number(flags.worlds); i++) {
  const seed = String(Number(flags.seed) + i);
  const play = async (world: World) => {
    await world.play(Number(flags.histories));
    for (const [what, count] of Object.entries(world.activity))
      totals[what] = (totals[what] ?? 0) + count;
  };
  try {
    await inWorld({ seed, isHarsh: flags.harsh }, play);
    console.log(`PASS seed ${seed}`);
  } catch (error) {
    console.log(`FAIL seed ${seed}: ${(error as Error).message}`);
    process.exitCode = 1;
  }
}
console.log(
  Object.entries(totals)
    .map(([what, count]) => `${count} ${what}`)
    .join(", "),
);
