// A device that had not synced since a restore once showed a moved job with newer values than its children explained. It depends on timing, so
// it nearly always passes. Written by a model.
import { TSX, replay } from "./lib/replay.mjs";

replay(
  `${TSX} lab/promises/restores/run.mjs --seed 71004 --nodes 3`,
  /has not synced since a restore/,
);
