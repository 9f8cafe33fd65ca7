// Release 0.1 dropped a held edit once the server had applied it, and kept only a trace with no values. So the device cannot send such an
// edit again after a restore. It can still ask whether the restore has lost it, as it does for edits that are too old to keep.

import { hashText } from "../base/hash.js";
import { stubOf, type DecidedEdit } from "../store/history.js";
import { DEVICE, DISMISSED, WRITERS } from "../store/layout.js";
import type { OldRecord, OldStore } from "./source.js";

/** The server applied a held edit under this launch. */
const RETRY_LAUNCH = Number.MAX_SAFE_INTEGER;

interface Trace {
  code: string;
  space: string;
  seen: number;
  /** Its own launch and number come last. */
  after?: [launch: number, seq: number][];
  /** Each slot that it wrote, with a hash of its record's id. */
  wrote: [record: number, slot: number][];
}

/** Returns a stub for each held edit that has been dismissed, with the key that it had in the queue. */
export function* releasedEdits(store: OldStore): Iterable<[string, DecidedEdit]> {
  const { rows, epoch } = store;
  for (const [key, trace] of rows.all<Trace>(DISMISSED as string)) {
    const [{ code, space, seen }, [writer, seq] = []] = [trace, trace.after?.at(-1)];
    if (code !== "rule_undecided" || !writer || !seq || !seen) continue;
    const [record, stamp] = whereApplied(store, trace);
    const version = store.lenses.versions.get(stamp?.version ?? record?.cells.at(-1)?.version ?? 0);
    const user = rows.get("launches" as typeof WRITERS, String(writer))?.user;
    if (!record || !version || user === undefined) continue;
    const made = { epoch, position: seen };
    const op = {
      table: record.table,
      id: record.id,
      provisional: true as const,
      writes: [],
      seen: { cursor: made },
    };
    const head = {
      space,
      user,
      writer,
      seq,
      version: version.number,
      fingerprint: version.fingerprint,
    };
    const applied = { at: [{ epoch, position: seen + 1 }] };
    yield [key, stubOf({ ...head, made, time: stamp?.time ?? 0, ops: [op], applied })];
  }
}

/** Returns a record of an edit, with the edit's stamp if it still has that. If they have all gone, any other record must do. */
function whereApplied({ records, rows }: OldStore, { space, seen, wrote }: Trace) {
  const [all, { author }] = [[...(records.get(space)?.values() ?? [])], rows.get(DEVICE, "")!];
  const stampIn = ({ cells, deletion }: OldRecord) =>
    [...cells, deletion].find(
      (s) => s?.launch === RETRY_LAUNCH && s.author === author && s.position > seen,
    );
  const record =
    all.find(({ id }) => hashText(id) === wrote[0]?.[0]) ?? all.find(stampIn) ?? all.at(0);
  return [record, record && stampIn(record)] as const;
}
