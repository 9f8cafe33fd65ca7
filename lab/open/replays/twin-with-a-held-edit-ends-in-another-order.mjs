// A twin story with a held edit once ended with its list in another order. Its seed was not kept, so this plays a new one. It depends on
// timing, so it nearly always passes. Written by a model.
import { replay } from "./lib/replay.mjs";

replay(
  `SEED=${Date.now() % 100_000} node --test --test-name-pattern "despite.*h[oe]ld" lab/bugs/twins.test.js`,
  /Both ends and their logs/,
);
