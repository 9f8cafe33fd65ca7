// How the frames from a server are shared out among transactions.

import type { ServerFrame } from "../wire/frames.js";

/** Returns the new epoch, if a frame tells of a restore. */
export const restoredTo = (frame: ServerFrame) =>
  frame.kind === "close" && frame.cause === "restored" ? frame.epoch : 0;

/** How many frames one transaction takes at most, so that the app's own writes get their turn. */
const MAX_BATCH_FRAMES = 1024;
/** A longer change is cut up, so that a transaction can stop within it. */
const MAX_CHANGE_EDITS = 128;

/** Returns frames that mean the same as one, none of which takes long to record. */
export function inPieces(frame: ServerFrame): ServerFrame[] {
  if (frame.kind !== "change" || frame.edits.length <= MAX_CHANGE_EDITS) return [frame];
  const pieces: ServerFrame[] = [];
  for (let i = 0; i < frame.edits.length; i += MAX_CHANGE_EDITS) {
    const edits = frame.edits.slice(i, i + MAX_CHANGE_EDITS);
    const results = frame.results.slice(i, i + MAX_CHANGE_EDITS);
    const skipped = i > 0 ? 0 : frame.skipped;
    pieces.push({
      ...frame,
      position: frame.position + i,
      skipped,
      seq: frame.seq + i,
      edits,
      results,
    });
  }
  return pieces;
}

/**
 * Returns how many of these frames can share a transaction, and so one fsync. A batch ends after a
 * frame that changes how later ones are recorded.
 */
export function batchLength(frames: readonly ServerFrame[]): number {
  const limit = Math.min(frames.length, MAX_BATCH_FRAMES);
  for (let i = 0; i < limit; i++) {
    const frame = frames[i];
    const { kind } = frame;
    if (kind === "close" && i > 0) return i; // what comes before a restore must be kept as from before it
    if (kind === "welcome" || kind === "denied") return i + 1;
    if (endsDownload(frame) && !endsDownload(frames[i + 1])) return i + 1;
    if (kind === "close" || (kind === "catalog" && frames[i + 1]?.kind !== kind)) return i + 1;
  }
  return limit;
}

/** Downloads that end together are installed together, since a record may have moved from one's space to another's. */
export function endsDownload(frame?: ServerFrame): boolean {
  return frame?.kind === "snapshot" && !frame.resume;
}
