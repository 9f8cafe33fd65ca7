// The fault suite once found a needless doubt after a rejected edit. It needs `make faultnode`. It depends on timing, so it nearly always
// passes. Written by a model.
import { replay } from "./lib/replay.mjs";

replay("bin/shapeshift fleet faults --spans --seed 7601", /P12\b/);
