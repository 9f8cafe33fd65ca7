// In this check of promises, a write to a sum once had a conflict with itself. It depends on timing, so it nearly always passes. Written by a model.
import { TSX, replay } from "./lib/replay.mjs";

replay(
  `${TSX} lab/promises/run.mjs --seed 15579 --seconds 100 --nodes 3 --skip load`,
  /write conflicts with its own/,
);
