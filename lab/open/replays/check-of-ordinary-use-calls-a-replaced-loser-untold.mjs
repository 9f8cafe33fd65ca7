// In season 70005.1, the check of ordinary use once called a loser untold whose work was replaced on purpose. This plays that season, and goes by
// that count alone. It depends on timing, so it nearly always passes. Written by a model.
import { TSX, replay } from "./lib/replay.mjs";

const byThatCount = `awk '{ print } /^losers who were not told +[0-9]/ { count = $6 } END { exit count != "0" }'`;
replay(
  `${TSX} lab/checks/ordinary/main.ts --seed 70005 --saves 5000 | ${byThatCount}`,
  /^losers who were not told +[1-9]/,
);
