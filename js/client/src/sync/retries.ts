// Which of the edits that lacked access can be sent again unasked.

import { connectedSlots, kindOf, nameOfKey } from "../lens/index.js";
import type { Slot, SlotWrite, Translator } from "../lens/index.js";
import type { Lenses } from "../replica/lenses.js";
import { createdBelow } from "../store/backlog.js";
import { editsOf } from "../store/history.js";
import { QUEUE, REJECTED, type WrittenEdit } from "../store/layout.js";
import { isOwn, type Unshown } from "../store/queue.js";
import type { Transaction } from "../store/rows.js";
import type { Store } from "../store/store.js";
import { allowedBy } from "./access.js";

export interface Retrier {
  store: Store;
  lenses(): Lenses;
  /** Moves rejected edits to the back of the queue, in one commit. */
  retry(keys: string[]): Promise<unknown>;
}

/** So many are queued again within one block of the app's thread. */
const RETRIES_PER_COMMIT = 500;

/** Queues the edits again that a token allows, until the signal aborts. */
export async function retryAllowed(
  { store, retry, lenses }: Retrier,
  token: string,
  user: string,
  signal: AbortSignal,
): Promise<void> {
  const keys = await store.transact((tx) => takeAllowed(tx, token, user, lenses().reader));
  keys.sort();
  for (let at = 0, count = RETRIES_PER_COMMIT; at < keys.length && !signal.aborted;)
    try {
      await retry(keys.slice(at, at + count));
      at += count;
    } catch (error) {
      if (count === 1) throw error;
      count = 1; // a storage that is nearly full may take them one by one
    }
}

/**
 * Returns the keys of the edits to send again with a token. The others wait no longer, and are left to the app as any rejected
 * edit is: one that its user may have entered again, one that was made on top of such an edit, and one that would undo a later
 * edit from the back of the queue.
 */
function takeAllowed(tx: Transaction, token: string, user: string, lenses: Translator): string[] {
  const allowed = allowedBy(token, tx.before, user).sort(([a], [b]) => (a < b ? -1 : 1));
  if (allowed.length === 0) return [];
  // A rejection can be heard on a connection that has access already, so later edits may have been applied.
  const spaces = [...new Set(allowed.map(([, edit]) => edit.space))];
  const applied = spaces.flatMap((space) => editsOf(tx, space)).filter(([, edit]) => edit.applied);
  const others = [...tx.all(QUEUE), ...applied].filter(([, edit]) => isOwn(edit, user));
  const lastAdded = lastAdditions([...allowed, ...others], lenses);
  const left: { edit: WrittenEdit; shownUntil: string }[] = [];
  return allowed.flatMap(([key, edit]) => {
    const { shownUntil = key } = edit as Unshown;
    const mayBeEnteredAgain = placesAddedTo(edit, lenses).some(
      (place) => lastAdded.get(place)! > shownUntil,
    );
    const staysListed =
      mayBeEnteredAgain ||
      left.some((earlier) => key <= earlier.shownUntil && restsOn(edit, earlier.edit, lenses)) ||
      others.some(([at, later]) => at > key && !later.ops[0]?.again && undoes(edit, later, lenses));
    if (!staysListed) return key;
    left.push({ edit, shownUntil });
    tx.put(REJECTED, key, { ...edit, awaitsAccess: false });
    return [];
  });
}

/** Returns, for each place, the key of the last edit that added to it. A retry counts from when its edit was first made. */
function lastAdditions(edits: [string, WrittenEdit][], lenses: Translator): Map<string, string> {
  const last = new Map<string, string>();
  for (const [key, edit] of edits) {
    const [first] = edit.ops;
    const made = first?.firstKey ?? (first?.again ? "" : key);
    for (const place of placesAddedTo(edit, lenses))
      if (made > (last.get(place) ?? "")) last.set(place, made);
  }
  return last;
}

/**
 * Names the places where an edit would count twice if it were entered twice: each collection or list in which it creates a record,
 * and each field that it writes and that merges. No values are compared, since the second entry may be in other words.
 */
function placesAddedTo({ space, version, ops }: WrittenEdit, lenses: Translator): string[] {
  const merges = (slot: Slot) => {
    const node = lenses.nodes.get(slot);
    return !!node && (node.hasIds || !!lenses.rules.of(slot, version));
  };
  return ops.flatMap(({ table, id, create, writes }) => {
    const link = lenses.shape(version, table)?.link?.slot;
    const parent = writes.find(({ slot }) => slot === link)?.value ?? "";
    if (create) return `${space} below ${table} ${parent}`;
    return writes
      .filter(({ slot }) => merges(slot))
      .map(({ slot }) => `${space} in ${Math.min(...connectedSlots(lenses.nodes, slot))} ${id}`);
  });
}

/** Reports whether an edit changes what an earlier one had written, or needs a record that it created. */
function restsOn(edit: WrittenEdit, earlier: WrittenEdit, lenses: Translator): boolean {
  const created = new Set(earlier.ops.filter((op) => op.create).map(nameOfKey));
  const needed = edit.ops.flatMap((op) => [op, ...createdBelow(op)]);
  const needsRecord = edit.space === earlier.space && needed.some((r) => created.has(nameOfKey(r)));
  return needsRecord || undoes(earlier, edit, lenses);
}

/** Reports whether an edit may undo a later one. Two versions may keep one field in different slots. */
function undoes(edit: WrittenEdit, later: WrittenEdit, lenses: Translator): boolean {
  const clash = (a: SlotWrite, b: SlotWrite) =>
    !(a.increment && b.increment) &&
    (!lenses.nodes.has(a.slot) || connectedSlots(lenses.nodes, a.slot).has(b.slot));
  return (
    edit.space === later.space &&
    edit.ops.some((x) =>
      later.ops.some(
        (y) =>
          x.table === y.table &&
          x.id === y.id &&
          (["delete", "restore"].includes(kindOf(x)) ||
            (edit.version !== later.version && !!(x.move || y.move)) ||
            x.writes.some((a) => y.writes.some((b) => clash(a, b)))),
      ),
    )
  );
}
