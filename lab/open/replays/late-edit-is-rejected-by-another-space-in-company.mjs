// In history 189 of the test of late edits, a forbidden edit is rejected by one space if it goes alone, and by another if it goes with others.
// Written by a model.
import { replay } from "./lib/replay.mjs";

replay(
  "go test -count 1 ./internal/shard/routing -run TestLateEditsEndAlikeTogetherAndOneByOne -late-histories 190",
  /--- FAIL/,
);
