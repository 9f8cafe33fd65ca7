// Edits that go to and fro between spaces would make runs too short to compress. A weave has long runs, and their order beside them.

import { Writer } from "../wire/codec.js";
import { DEVICE_KINDS, writeRun } from "../wire/encode.js";
import type { Run } from "../wire/frames.js";
import { continues, RUN_BYTES } from "./push.js";

/** A push has a weave if that leaves it at least this many fewer runs. */
const MIN_RUNS_SAVED = 8;

/** The index of one of a weave's runs, and how many of its edits come next. */
type Stretch = [run: number, count: number];

/** Encodes runs as a Push with a weave, if that is worth it. The first stays as it is, so that any node decides something. */
export function weave([first, ...short]: Run[]) {
  const runs: Run[] = [];
  const sizes: number[] = [];
  const latest = new Map<string, number>();
  const stretches = short.map((run): Stretch => {
    const size = run.edits.reduce((sum, body) => sum + body.length + 3, 0); // with their lengths
    let at = latest.get(run.space) ?? -1;
    if (!continues(runs[at], run) || sizes[at] + size > RUN_BYTES) {
      at = runs.push({ ...run, edits: [] }) - 1;
      sizes.push(0);
      latest.set(run.space, at);
    }
    sizes[at] += size;
    runs[at].edits.push(...run.edits);
    return [at, run.edits.length];
  });
  if (short.length - runs.length < MIN_RUNS_SAVED) return undefined;
  return { ...encodeWovenPush(first, runs, stretches), woven: [first, ...runs] };
}

/** Like `encodePush`, it also returns the digest of each run. */
export function encodeWovenPush(first: Run, runs: Run[], stretches: Stretch[]) {
  const digests: number[] = [];
  const write = (w: Writer, run: Run) => digests.push(writeRun(w, run));
  const fields = new Writer().list([first], write).flag(true).list(runs, write);
  fields.list(stretches, (w, [run, count]) => w.number(run).number(count));
  return { frame: new Writer().number(DEVICE_KINDS.push).bytes(fields.finish()).finish(), digests };
}
