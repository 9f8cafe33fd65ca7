// A device of this probe once did not sync in 60 s, on overloaded cores. It depends on timing, so it nearly always passes. Written by a model.
import { TSX, replay } from "./lib/replay.mjs";

replay(`cd lab/audit/second && ../../../${TSX} --test probes/chase.test.js`, /not ok|✖/);
