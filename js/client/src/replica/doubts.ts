// Ops that a copy may or may not hold. A device meets its own edits in the log, so it usually knows. But a record that has moved,
// or has been downloaded, comes whole. An op on it that has no verdict is then in doubt, and its difference could show twice.
// So its sums and sets keep the figures that they showed, until its verdict.

import { entry } from "../base/data.js";
import { makeCell, makeDiff, NOBODY, type Address, type Bundle } from "../lens/index.js";
import type { Cursor, SlotValue } from "../lens/index.js";
import { NO_FIGURES } from "../store/figures.js";
import { device, FORMER, nameOfAddress, QUEUE, REJECTED } from "../store/layout.js";
import type { Figures, OwnOp, QueuedEdit, WrittenEdit } from "../store/layout.js";
import { placeOf } from "../store/places.js";
import { isPending } from "../store/queue.js";
import type { Transaction } from "../store/rows.js";
import { baseOf, isDifference, laid } from "./lay.js";
import type { Lenses } from "./lenses.js";
import { Replica, type Watcher } from "./replica.js";

const UNWATCHED: Watcher = { onRecord() {}, onOp() {}, onCopy() {}, onEverything() {} };

const addressOf = ({ space }: WrittenEdit, { table, id, home = space }: OwnOp) => ({
  table,
  id,
  home,
});

/** An edit that this app cannot read may have a difference in any write with a base. */
const differencesOf = (lenses: Lenses, edit: WrittenEdit, { writes }: OwnOp) =>
  writes.filter((write) =>
    lenses.canRead(edit) ? isDifference(lenses.reader, write, edit.version) : write.base,
  );

const isPassed = (tx: Transaction, op: OwnOp) => op.showed?.passedIn === device(tx).epoch;

/** Stores an edit again if a function gives any of its ops other figures. */
function refigure(
  tx: Transaction,
  bucket: string,
  [key, edit]: [string, WrittenEdit],
  figuresOf: (op: OwnOp) => Figures | false | undefined,
): void {
  const figures = edit.ops.map(figuresOf);
  if (!figures.some(Boolean)) return;
  const ops = edit.ops.map((op, i) => ({ ...op, showed: figures[i] || op.showed }));
  tx.put<WrittenEdit>(bucket, key, { ...edit, ops });
}

/** Puts in doubt the ops, of every user, on the records whose copies a transaction has replaced or taken away. */
export function doubt(
  tx: Transaction,
  lenses: Lenses,
  isReplaced: (address: Required<Address>) => boolean,
): void {
  const isDoubted = (edit: WrittenEdit, op: OwnOp) =>
    isReplaced(addressOf(edit, op)) && differencesOf(lenses, edit, op).length > 0;
  const shows = new Map<string, EarlierShow>();
  for (const row of tx.all(QUEUE)) {
    const [, edit] = row;
    if (!isPending(edit) || edit.quiet) continue;
    refigure(tx, QUEUE, row, (op) => {
      if (!isDoubted(edit, op) || isPassed(tx, op)) return undefined;
      const show = entry(shows, edit.user, () => new EarlierShow(tx, lenses.bundle, edit.user));
      // An op that is not on show last showed what it wrote.
      const written = differencesOf(lenses, edit, op).map(({ slot, value }) => ({ slot, value }));
      const older = op.seen.except?.find(({ slot }) => written.some((each) => each.slot === slot));
      return (
        show.after(addressOf(edit, op), op) ??
        op.showed ?? { values: written, cursor: older?.cursor ?? op.seen.cursor }
      );
    });
  }
  // An admin may have applied a rejected edit, which its retry must not add again.
  for (const row of tx.all(REJECTED))
    refigure(tx, REJECTED, row, (op) => isDoubted(row[1], op) && NO_FIGURES);
}

/** What one user had on show before a transaction. */
class EarlierShow {
  private readonly replica: Replica;
  private readonly records = new Map<string, Map<OwnOp, Figures>>();

  constructor(tx: Transaction, bundle: Bundle, user: string) {
    this.replica = new Replica(tx.before, bundle, user, UNWATCHED);
    this.replica.restack();
  }

  after(address: Required<Address>, op: OwnOp): Figures | undefined {
    return entry(this.records, nameOfAddress(address), () => this.read(address)).get(op);
  }

  private read(address: Required<Address>): Map<OwnOp, Figures> {
    const [{ replica }, figures] = [this, new Map<OwnOp, Figures>()];
    const space = placeOf(replica.rows, address);
    const { reader } = replica.lenses.of(space);
    const kept = new Map<number, Cursor>(); // by slot, how far the figures that earlier ops keep are current
    replica.look(
      space,
      address.table,
      address.id,
      undefined,
      ({ op, stamp }, { born, cells, basis }) => {
        if (!born) return;
        const slots = op.writes.flatMap((w) =>
          isDifference(reader, w, stamp.version) ? w.slot : [],
        );
        for (const { slot } of op.showed?.values ?? []) kept.set(slot, op.showed!.cursor!);
        const older = [...kept].find(([under]) => slots.some((slot) => reader.marks(under, slot)));
        figures.set(op, {
          values: slots.map((slot) => ({ slot, value: reader.slotValue(slot, cells) })),
          cursor: older?.[1] ?? basis.cursor ?? replica.cursor(space),
        });
      },
    );
    return figures;
  }
}

/** A verdict's position says whether a copy holds an op, unless the copy is from before a restore. */
function endDecidedDoubts(tx: Transaction): void {
  const { lastDecided } = device(tx);
  for (const [key, edit] of tx.all(QUEUE)) {
    if (key > lastDecided) break;
    const isSure = (op: OwnOp) =>
      op.showed && !op.showed.passedIn && !tx.get(FORMER, placeOf(tx, addressOf(edit, op)));
    if (!edit.applied?.at[0]?.position || edit.applied.inexact || !edit.ops.some(isSure)) continue;
    const ops = edit.ops.map((op) => (isSure(op) ? { ...op, showed: undefined } : op));
    tx.put(QUEUE, key, { ...edit, ops });
  }
}

/** Corrects the figures that ops keep, once some edits have left the queue. */
export function reviseDoubts(
  tx: Transaction,
  lenses: () => Lenses,
  left: readonly [string, QueuedEdit][],
): void {
  endDecidedDoubts(tx);
  // A user's edits are decided in order, so a copy that holds one holds the earlier ones on its record.
  const passed: Figures = { ...NO_FIGURES, passedIn: device(tx).epoch };
  const lastHeld = new Map<string, string>();
  const nameOf = (edit: WrittenEdit, op: OwnOp) =>
    JSON.stringify([edit.user, nameOfAddress(addressOf(edit, op))]);
  const end = left.reduce((last, [key, { applied }]) => (applied && key > last ? key : last), "");
  for (const row of end ? tx.all(QUEUE) : []) {
    const [key, edit] = row;
    if (key > end) break;
    for (const [at, held] of lastHeld.size === 0 ? left : [])
      for (const op of held.applied ? held.ops : []) lastHeld.set(nameOf(held, op), at);
    refigure(
      tx,
      QUEUE,
      row,
      (op) => key < (lastHeld.get(nameOf(edit, op)) ?? "") && !isPassed(tx, op) && passed,
    );
  }

  for (const [key, { applied }] of left) {
    const rejected = applied ? undefined : tx.before.get(QUEUE, key);
    for (const gone of rejected?.ops.filter(({ showed }) => showed?.cursor) ?? []) {
      const name = nameOf(rejected!, gone);
      for (const row of tx.all(QUEUE))
        refigure(
          tx,
          QUEUE,
          row,
          (op) =>
            row[0] > key &&
            op.showed?.cursor &&
            nameOf(row[1], op) === name && {
              ...op.showed,
              values: op.showed.values.map((figure) => without(lenses(), rejected!, gone, figure)),
            },
        );
    }
  }
}

/** Returns a figure without the differences of an op. */
function without(
  lenses: Lenses,
  edit: WrittenEdit,
  op: OwnOp,
  { slot, value }: SlotValue,
): SlotValue {
  const [{ reader }, cells] = [lenses, [makeCell(NOBODY, slot, value)]];
  if (!lenses.canRead(edit) || !reader.nodes.has(slot)) return { slot, value };
  for (const write of differencesOf(lenses, edit, op)) {
    const reverse = {
      slot: write.slot,
      value: baseOf(write),
      base: makeDiff(write.value, baseOf(write)),
    };
    cells.push(
      makeCell(
        NOBODY,
        write.slot,
        laid(reader, reader.nodes.get(write.slot)!, reverse, edit, cells),
      ),
    );
  }
  return { slot, value: reader.slotValue(slot, cells) };
}
