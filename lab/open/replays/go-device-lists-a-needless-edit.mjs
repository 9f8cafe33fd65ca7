// In season 70005.1 of ordinary use, Go and Kotlin devices list six needless edits, which is over the check's limit.
// It takes three minutes. Written by a model.
import { TSX, replay } from "./lib/replay.mjs";

replay(`${TSX} lab/checks/ordinary/main.ts --seed 70005 --saves 5000`, /a save from this Base/);
