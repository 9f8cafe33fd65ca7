// With --erase, the second audit once blamed a device for showing a pending text as it was typed. Its seed was not kept, so this plays a new
// one. It depends on timing, so it nearly always passes. Written by a model.
import { TSX, replay } from "./lib/replay.mjs";

replay(
  `cd lab/audit/second && ../../../${TSX} main.js --seed ${Date.now() % 100_000} --erase`,
  /\bP\d+\b/,
);
