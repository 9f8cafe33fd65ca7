// The SDK's test of devices on bad links times out on a machine that is about eight times overloaded. This adds no load of its own. It depends
// on timing, so it nearly always passes. Written by a model.
import { replay } from "./lib/replay.mjs";

replay("cd js && npm test -w client -- roaming", /timed out/i);
