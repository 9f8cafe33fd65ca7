// The law that each op counts once ran out of time in its last syncs, once, on a crowded machine. It depends on timing, so it nearly always
// passes. Written by a model.
import { replay } from "./lib/replay.mjs";

replay(
  "go test -count 1 ./internal/ops/backup -run TestEachOpCountsOnceOnTheRecordThatItsAuthorMeant",
  /--- FAIL|test timed out/,
);
