// The resolver's law of a record's life finds a needless conflict on a few seeds in 1,000. This plays one, or that in SEED. Written by a
// model.
import { replay } from "./lib/replay.mjs";

replay(
  `go test -count 1 ./model/resolve -run WhateverBefallsIt -first-seed ${process.env.SEED ?? 857} -seeds 1`,
  /break the law/,
);
