// In this check of restores, a device once listed an edit that had no mark of a save. It depends on timing, so it nearly always passes.
// Written by a model.
import { TSX, replay } from "./lib/replay.mjs";

replay(`${TSX} lab/promises/restores/run.mjs --seed 71004 --nodes 3`, /an edit that nobody made/);
