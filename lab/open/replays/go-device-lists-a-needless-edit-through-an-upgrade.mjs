// In season 76301.2 of ordinary use, through an upgrade from release 0.3, a Go device once listed a needless edit. The check allowed that, so look for
// it in the report too. It depends on timing, so it nearly always passes. Written by a model.
import { TSX, replay } from "./lib/replay.mjs";

replay(
  `${TSX} lab/checks/ordinary/main.ts --seed 76301 --saves 6000 --previous "$SHAPESHIFT_03" --without restores`,
  /a save from this Base/,
);
