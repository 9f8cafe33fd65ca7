// In the short run of the fault suite, at a load average of 337, one space once acknowledged nothing within a second for two minutes. It
// depends on timing, so it nearly always passes. Written by a model.
import { replay } from "./lib/replay.mjs";

replay("go test -count 1 ./lab/faults -run TestShortRun", /--- FAIL/);
