// In season 70005.1, the check of ordinary use once called a loser untold whose work was replaced on purpose. This plays that season. It
// depends on timing, so it nearly always passes. Written by a model.
import { TSX, replay } from "./lib/replay.mjs";

replay(`${TSX} lab/checks/ordinary/main.ts --seed 70005 --saves 5000`, /untold/i);
