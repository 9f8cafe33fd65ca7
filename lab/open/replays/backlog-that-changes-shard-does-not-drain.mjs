// The fault suite, with devices that change shard at every other edit. On seven overloaded cores, one backlog did not drain in its two minutes.
// This adds no load of its own, so it usually passes. It needs `make faultnode`. Written by a model.
import { replay } from "./lib/replay.mjs";

replay("bin/shapeshift fleet faults --spans --seed 7601", /still has \d+ edits pending/);
