// In this run a writer once got no verdict within a second for 22 s. The suite prints its longest stall, and fails only at 30 s. It needs
// `make faultnode`. It depends on timing, so it nearly always passes. Written by a model.
import { replay } from "./lib/replay.mjs";

replay(
  "bin/shapeshift fleet faults --spans --splits --rate 1000 --seed 76102",
  /\bP13\b|no ack|no verdict/,
);
