// A new op names the records that it is for, as the view shows them: see lens/meant.ts.

import { CREATE, isNewcomer, meant, naming, newIdentity, readBefore } from "../lens/index.js";
import { asSuccessor, text, withBegan, withMovedIn } from "../lens/index.js";
import type { Named, Op } from "../lens/index.js";
import { randomNumber } from "../random.js";
import { isTombstone } from "../store/erase.js";
import { RESTORED } from "../store/layout.js";
import { hasSeenLeave } from "../store/vacated.js";
import { identityOf, storedHead } from "../sync/arrivals.js";
import { isLogged } from "../view/space-view.js";
import type { Shown } from "../view/views.js";

/** Returns ops that are about to be added to an edit. If the edit's records have gone, what the view has under their ids is not named. */
export function withMeant({ view, layer }: Shown, ops: readonly Op[]): Op[] {
  const created = new Map<string, Named>();
  let movedIn = false;
  const shapeOf = (table: number) => view.lenses.reader.shape(layer.version, table);
  const named = (table: number, id: string, creates?: boolean): Named | undefined => {
    if (!id || shapeOf(table)?.source?.kind === "entity") return;
    const [record, name] = [view.record(table, id), `${table} ${id}`];
    if (!record.born || layer.gone) {
      if (creates && !created.has(name)) created.set(name, [newIdentity(randomNumber()), true]);
      return created.get(name);
    }
    if (isTombstone(record)) return;
    movedIn ||= isNewcomer(record);
    // A pending create may yet be rejected. It may be all that has put the record on this side of a partition.
    // If it is from before a restore, it may be of another record.
    const isRestored = (op: Op) => op.kind === CREATE && readBefore(op) !== undefined;
    const mayFail = () =>
      shapeOf(table)?.conditions[0] ||
      [...(view.layersOf(table, id) ?? [])].some(([{ ops }, [i]]) => isRestored(ops[i]));
    const alias = record.aliases && mayFail() && record.aliases.at(-1);
    if (alias && !storedHead(view.rows, view.name, { table, id }).aliases?.includes(alias))
      return [alias, true];
    if (isLogged(record)) return [identityOf(view.name, record), false];
    return record.origin ? [record.origin, true] : undefined;
  };
  return ops.map((op) => {
    movedIn = false;
    // A create that is made again keeps its identity.
    if (op.kind === CREATE && meant(op)[0]) created.set(`${op.table} ${op.id}`, meant(op));
    op = naming(op, named(op.table, op.id, op.kind === CREATE));
    const isFirst = op.kind === CREATE && meant(op)[1] && !view.record(op.table, op.id).born;
    if (isFirst && !layer.gone && hasSeenLeave(view.rows, view.name, op)) op = asSuccessor(op);
    const began = view.rows.get(RESTORED, view.name)?.points.at(-1);
    if (op.kind === CREATE && began) op = withBegan(op, began);
    for (const { slot, to } of shapeOf(op.table)?.ties ?? [])
      op = naming(op, named(to.slot, text({ cells: op.sets }, slot)), slot);
    return movedIn ? withMovedIn(op) : op;
  });
}
