// A Go device once did not finish `Sync` in two minutes, in this check of restores. It depends on timing, so it nearly always passes. Written
// by a model.
import { TSX, replay } from "./lib/replay.mjs";

replay(`${TSX} lab/promises/restores/run.mjs --seed 51033 --nodes 3`, /did not finish/);
