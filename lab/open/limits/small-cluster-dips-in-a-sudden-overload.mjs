// The sweep of overload, at eight times the capacity and with a kill. Three nodes share the first core, and the generator needs about
// eleven others. It has passed on a quiet machine, and failed beside two more sweeps.
// CONTROL=1 offers just the capacity. With the search for that it takes eight minutes, so set LIMIT_S. Written by a model.
import { benchOnOneCore, conclude } from "./lib/bench.mjs";

const load = process.env.CONTROL === "1" ? "1" : "8+kill";
const { said, status } = benchOnOneCore("-loads", load, "sweep");
const [dip] = /verdicts fell to \d+ a second/.exec(said) ?? [];
conclude(said, {
  wasPlayed: (status === 0 || dip !== undefined) && !said.includes("could not offer"),
  isWell: dip === undefined,
  outcome: `expected over half of the capacity in every 10 s; ${dip ?? "so it was"}`,
});
