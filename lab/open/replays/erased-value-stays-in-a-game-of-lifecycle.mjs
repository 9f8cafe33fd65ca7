// A contractor's values on an erased job once stayed at the end of this game. It depends on timing, so it nearly always passes. Written by a
// model.
import { TSX, replay } from "./lib/replay.mjs";

replay(
  `${TSX} lab/checks/lifecycle/main.ts --seed test --nodes 3 --restores 1`,
  /an erased value stays/,
);
