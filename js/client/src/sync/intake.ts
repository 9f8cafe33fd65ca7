// What a space's feed does to the store: the leader's decisions are installed, and downloads replace what was there.

import { entry } from "../base/data.js";
import { DROP, ERASE, install, nameOfKey, prune, PUT, RELEASE } from "../lens/index.js";
import { stepsOf, STRAY } from "../lens/index.js";
import type { Key, Slot, StoredRecord, Translator } from "../lens/index.js";
import { closeConflict, closeNotice, dropConflicts } from "../store/conflicts.js";
import { openConflicts, takeNotice } from "../store/conflicts.js";
import { discardPages, keep } from "../store/copies.js";
import { beginDownload, getStaged, install as installDownload } from "../store/download.js";
import { stagedAsOf, stagePage, updateDownload } from "../store/download.js";
import type { Erasure } from "../store/erase.js";
import { arriving, cursorOf, device, QUEUE, REJECTED, SPACES, STAGED } from "../store/layout.js";
import { READERS, type WrittenEdit } from "../store/layout.js";
import { hasTravelled, noteArrival } from "../store/places.js";
import { acknowledge, askAboutHeld, asWritten, findReapplied } from "../store/queue.js";
import { admitReader } from "../store/readers.js";
import type { Transaction } from "../store/rows.js";
import { entryOf, type Change } from "../wire/change.js";
import { ProtocolError } from "../wire/codec.js";
import { changesIn } from "../wire/decode.js";
import { isMark, type ServerFrame, type Snapshot } from "../wire/frames.js";
import { compareKeys } from "../wire/pages.js";
import { decodeHead, decodeRecord, encodeRecord } from "../wire/record.js";
import { listOp, noteEarlierEpochs } from "../wire/writers.js";

/** Who a connection speaks for. */
export interface Speaker {
  /** As the device tags its edits. */
  user: string;
  /** As the server tags them, which is "" if it checks no tokens. */
  subject: string;
}

/** How many edits {@link changesAt} puts together, and how many of their bytes. */
const JOINT_EDITS = 128;
const JOINT_BYTES = 256 << 10;

const lastOf = ({ position, edits }: Change) => position + edits.length - 1;
const sizeOf = ({ edits }: Change) => edits.reduce((sum, body) => sum + body.length, 0);

/** Returns the change at an index of some frames, and those after it that can be installed with it. A record is read and written once for them all. */
export function changesAt(frames: readonly ServerFrame[], index: number): Change[] {
  const changes = [frames[index] as Change];
  for (let [edits, bytes] = [changes[0].edits.length, sizeOf(changes[0])]; ;) {
    const last = changes.at(-1)!;
    const next = frames[index + changes.length];
    if (
      next?.kind !== "change" ||
      next.space !== last.space ||
      next.position - next.skipped !== lastOf(last) + 1
    )
      break;
    if ((edits += next.edits.length) > JOINT_EDITS || (bytes += sizeOf(next)) > JOINT_BYTES) break;
    changes.push(next);
  }
  return changes;
}

/** The records of a space, or those of its download. */
interface Target {
  /** Returns the position through which a record holds the log already. */
  asOf(table: Slot, id: string): number;
  get(table: Slot, id: string): Uint8Array | undefined;
  /** Without a body, it removes the record. */
  put(table: Slot, id: string, body: Uint8Array | undefined): void;
  /** Hears of a record that may be the newest copy. */
  arrive(key: Key, record: StoredRecord): void;
}

/** Takes the frames of one transaction. */
export class Intake {
  /** The caller carries these out, once all else is in its place. */
  readonly erasures: Erasure[] = [];
  /** The times to which these frames have brought their feeds. */
  private readonly times = new Map<string, number>();

  constructor(
    private readonly tx: Transaction,
    private readonly translator: () => Translator,
    private readonly by: Speaker,
    /** Returns the time of the cursor to which the server had brought a feed, before these frames. */
    private readonly timeOfFeed: (space: string) => number | undefined,
    /** Throws if a record that has come whole must wait. */
    private readonly admit?: (record: StoredRecord) => void,
  ) {}

  /** Edits at or before the cursor are skipped: another process may have stored them already. */
  changes(all: Change[]): void {
    const { tx } = this;
    const { space, position, skipped } = all[0];
    const cursor = cursorOf(tx, space);
    if (position - skipped > cursor + 1)
      throw new ProtocolError(`the feed of ${space} jumps from ${cursor} to ${position}`);
    const changes = all.filter((change) => lastOf(change) > cursor);
    const last = changes.at(-1);
    if (last) this.checkMark(space);
    this.times.set(space, all.at(-1)!.time);
    if (!last) return;
    if (tx.get(SPACES, space)?.refetch)
      throw new ProtocolError(`the records of ${space} must be downloaded again`);

    discardPages(tx, space);
    this.installAll(space, changes, {
      asOf: () => cursor,
      get: (table, id) => tx.records.get(space, table, id),
      put: (table, id, body) => tx.records.put(space, table, id, body),
      arrive: (key, record) => noteArrival(tx, space, key, record),
    });
    tx.put(SPACES, space, {
      cursor: lastOf(last),
      epoch: device(tx).epoch,
      time: last.time,
    });
    admitReader(tx, space, this.by.user);
    for (const change of changes)
      if (change.author === device(tx).author) this.takeAsVerdicts(change);
    if (changes.every(({ author }) => author)) return;
    // Records have come whole, as they do when they move in or are in a scope.
    findReapplied(tx, space);
    askAboutHeld(tx, this.by.user, true);
  }

  /** The server has nothing more to send, so the copy that it knows of is one that the user may see. */
  caughtUp(space: string): void {
    this.checkMark(space);
    admitReader(this.tx, space, this.by.user);
  }

  /** The frames of a scope are right only for the copy that the server knows of. Another process may have replaced that, perhaps for another user. */
  private checkMark(space: string): void {
    const known = this.times.get(space) ?? this.timeOfFeed(space);
    const { time } = this.tx.get(SPACES, space) ?? {};
    if ((isMark(known) || this.tx.get(READERS, space)?.isScope) && time !== known)
      throw new ProtocolError(`the copy of ${space} is not the one that its feed continues`);
  }

  /** Takes a step of a download. `resume` is that of the last which this connection brought, or asked to follow. */
  step(step: Snapshot, resume: string): void {
    const { tx } = this;
    const { space } = step;
    keep(tx, space);
    if (step.first) beginDownload(tx, step, this.by.user);
    else if (tx.get(SPACES, space)!.download?.resume !== resume)
      throw new ProtocolError(`a step of ${space} does not follow those that the device holds`);
    if (step.pageBytes > 0) this.page(step);
    for (const [key, conflict] of step.conflicts)
      openConflicts(tx, space, key, decodeHead(getStaged(tx, space, key.table, key.id)).home, [
        conflict,
      ]);
    // The records that no page covers are the present copy's, which another connection may have brought further.
    const known = cursorOf(tx, space);
    const erasures = this.erasures.length;
    const unsent = tx.get(STAGED, space)!.keep ? known : 0;
    this.installAll(space, changesIn(step.log), {
      asOf(table, id) {
        if (step.through && compareKeys({ table, id }, step.through) > 0) return Infinity;
        return Math.max(step.cursor, stagedAsOf(tx, space, table, id) ?? unsent);
      },
      get: (table, id) => getStaged(tx, space, table, id),
      put: (table, id, body) => tx.records.stage(space, table, id, body),
      arrive: (key, record) => this.stageArrival(space, key, record),
    });
    if (step.log.length > 0) updateDownload(tx, space, { logged: true });
    const erasedFields = [
      ...(tx.get(SPACES, space)!.download!.erasedFields ?? []),
      ...this.erasures.slice(erasures).flatMap(({ table, id }) => (id ? [] : table)),
    ];
    if (this.erasures.length > erasures) updateDownload(tx, space, { erased: true, erasedFields });
    if (tx.records.isSpoiled(space)) updateDownload(tx, space, { spoiled: true });
    if (step.resume) return updateDownload(tx, space, { resume: step.resume });
    this.times.set(space, step.time);
    // A view never goes back, even if another process has got further meanwhile.
    if (step.cursor < known) return discardPages(tx, space);
    if (!installDownload(tx, step)) return;
    admitReader(tx, space, this.by.user);
    this.installArrivals(space);
    findReapplied(tx, space);
    askAboutHeld(tx, this.by.user);
    this.erasures.push(...erasedFields.map((table) => ({ table, id: "", space })));
  }

  private page(step: Snapshot): void {
    const { tx } = this;
    const { space } = step;
    const page = stagePage(tx, step);
    if (!page) return;
    dropConflicts(
      tx,
      space,
      (key) => compareKeys(page.after, key) < 0 && compareKeys(key, page.through) <= 0,
    );
    for (const record of page.records) this.stageArrival(space, record, decodeHead(record.body));
  }

  /** A staged record hides no other copy, since the app still reads its space's old records. */
  private stageArrival(space: string, { table, id }: Key, record: StoredRecord): void {
    const key = { table, id };
    this.admit?.(record);
    if (hasTravelled(this.tx, space, key, record))
      this.tx.put(arriving(space), nameOfKey(key), key);
  }

  private installArrivals(space: string): void {
    const { tx } = this;
    for (const [, key] of tx.all(arriving(space))) {
      const record = decodeHead(tx.records.peek(space, key));
      if (record.born) noteArrival(tx, space, key, record);
    }
    tx.clear(arriving(space));
  }

  /** Installs what the records lack of some changes. No value is decoded, unless it is in one of the device's conflicts. */
  private installAll(space: string, changes: Change[], target: Target): void {
    const { tx } = this;
    const touched = new Map<Slot, Map<string, StoredRecord>>();
    const { author } = device(tx);
    const entries = changes.flatMap((change) =>
      change.edits.flatMap((_, i) => entryOf(change, i) ?? []),
    );
    for (const step of entries.flatMap(stepsOf)) {
      const { table, id } = step.record;
      const { kind, closed = [], notices } = step.effect;
      for (const notice of notices ?? []) takeNotice(tx, space, step.record, notice);
      if (!step.stamp.author) for (const each of closed) closeNotice(tx, step.record, each);
      if (kind === RELEASE) askAboutHeld(tx, this.by.user);
      if (kind === ERASE)
        this.erasures.push({ table, id, home: step.record.home || undefined, space });
      if (!table || !id || step.stamp.position <= target.asOf(table, id)) continue;
      const record = entry(
        entry(touched, table, () => new Map()),
        id,
        () => decodeRecord(target.get(table, id), true),
      );
      // An erasure may name a record that has left, and whose id another has had here.
      if (kind === ERASE && (step.record.home ?? "") !== record.home) continue;
      noteEarlierEpochs(record, step.stamp.epoch);
      const opened = install(record, step);
      if (step.op && step.stamp.author === author) listOp(record, step.stamp.op, step.op);
      if (kind === PUT) this.admit?.(record);
      if (kind === PUT || kind === DROP)
        dropConflicts(tx, space, (key: Key) => key.table === table && key.id === id);
      for (const each of closed)
        closeConflict(tx, space, step.record, each, {
          hasMoved: record.arrived > 0,
          tellsLoser: !!notices,
        });
      if (opened.length > 0) openConflicts(tx, space, step.record, record.home, opened);
    }
    for (const [table, records] of touched) {
      for (const { 0: id, 1: record } of records) {
        prune(this.translator().nodes, record.cells);
        target.put(table, id, record.born ? encodeRecord(record) : undefined);
        if (record.born) target.arrive({ table, id }, record);
      }
    }
  }

  /** An applied edit with the device's own stamp needs no other verdict. Anybody can claim this device's id, so the subject must match too. */
  private takeAsVerdicts({
    space,
    via,
    subject,
    writer,
    seq,
    epoch,
    position,
    edits,
    results,
  }: Change): void {
    const { tx, by } = this;
    const user = subject === by.subject ? by.user : subject;
    const isAnybodys = subject === "" && by.subject === ""; // the server checks no tokens
    // A launch of release 0.1 had one writer for all its spaces.
    const isOfWriter = (edit: WrittenEdit) =>
      edit.writer === writer && (edit.user === user || isAnybodys) && edit.space === (via || space);
    const apply = (key: string, edit: WrittenEdit, index: number) => {
      const strayed = results[index]?.effects.some(({ opened }) =>
        opened?.some(({ kind }) => kind === STRAY),
      );
      const at = edit.ops.map(() => ({ epoch, position: position + index }));
      acknowledge(tx, key, { at, ...(via && { space }), ...(strayed && { strayed }) });
    };
    let unknown = edits.filter((_, i) => !results[i]?.code).length;
    const keys = tx.before.backlog.keysOf(writer, via || space);
    for (const index of edits.keys()) {
      const key = keys?.get(seq + index);
      const edit = key && tx.get(QUEUE, key);
      if (!edit || !isOfWriter(edit)) continue;
      if (results[index]?.code) {
        tx.put(QUEUE, key, { ...edit, refused: true });
        continue;
      }
      unknown--;
      if (!edit.applied) apply(key, edit, index);
    }
    if (unknown <= 0) return;
    // An admin may have applied a rejected edit, or the server may have released one that a rule held.
    for (const [key, edit] of tx.all(REJECTED)) {
      const index = edit.seq - seq;
      if (!isOfWriter(edit) || !edits[index] || results[index]?.code) continue;
      tx.put(QUEUE, key, { ...asWritten(edit), quiet: true });
      apply(key, edit, index);
    }
    findReapplied(tx, space); // the device may list a retry in its place
    askAboutHeld(tx, by.user);
  }
}
