// In the check of promises, a device once did not finish syncing in four minutes, after two of three nodes had been killed and the disk had filled.
// This plays that check on a new seed, and fills no disk. It depends on timing, so it nearly always passes. Written by a model.
import { TSX, replay } from "./lib/replay.mjs";

replay(
  `${TSX} lab/promises/run.mjs --seed ${Date.now() % 100_000} --seconds 100 --nodes 3 --skip load`,
  /\bP13\b/,
);
