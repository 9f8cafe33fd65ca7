// Edits that were rejected only because the token could not write to their space. They are sent
// again once the user has a token that can.

import { entry } from "../base/data.js";
import { toJson } from "../expr/index.js";
import { connectedSlots, kindOf, type SlotWrite, type Translator } from "../lens/index.js";
import type { Value } from "../lens/index.js";
import { strip } from "../lens/items/index.js";
import { baseOf, surplusOf } from "../replica/lay.js";
import type { Readable } from "../store/buckets.js";
import { QUEUE, REJECTED, type WrittenEdit } from "../store/layout.js";
import { isOwn, type Unshown } from "../store/queue.js";
import type { Transaction } from "../store/rows.js";
import { claimsOf } from "./credentials.js";

/** Returns a user's rejected edits that wait for access. */
export function awaitingAccess(rows: Readable, user: string) {
  return [...rows.all(REJECTED)].filter(([, e]) => e.awaitsAccess && isOwn(e, user));
}

/** Returns those of them that a token allows. */
export function allowedBy(token: string, rows: Readable, user: string) {
  const waiting = awaitingAccess(rows, user);
  const patterns = writable(claimsOf(token) ?? {});
  return waiting.filter(([, { space }]) => patterns.some((pattern) => pattern.test(space)));
}

/**
 * Returns the keys of the edits to send again with a token. A retry goes to the back of the queue, so one
 * that would there undo a later edit waits no longer, and is left to the app as any other rejected edit is.
 */
export function takeAllowed(
  tx: Transaction,
  token: string,
  user: string,
  lenses: Translator,
): string[] {
  const allowed = allowedBy(token, tx, user).sort(([a], [b]) => (a < b ? -1 : 1));
  const queue = [...tx.all(QUEUE)].filter(([, edit]) => isOwn(edit, user));
  const { leftOut, restsOn } = chainsOfFigures(allowed, lenses);
  // An item that had left the screen may have been entered again.
  const lastAdded = new Map<string, string>();
  for (const [key, edit] of allowed.length > 0 ? [...allowed, ...queue] : [])
    for (const item of edit.ops[0]?.again ? [] : additionsOf(edit, lenses))
      lastAdded.set(item, key);
  return allowed.flatMap(([key, edit]) => {
    if (
      !additionsOf(edit, lenses).some(
        (item) => lastAdded.get(item)! > (edit as Unshown).shownUntil!,
      ) &&
      !leftOut.has(key) &&
      !restsOn.get(key)?.some((earlier) => leftOut.has(earlier)) &&
      !queue.some(([at, later]) => at > key && !later.ops[0].again && undoes(edit, later, lenses))
    )
      return key;
    leftOut.add(key);
    tx.put(REJECTED, key, { ...edit, awaitsAccess: false });
    return [];
  });
}

/**
 * Leaves out the edits to a sum that had left the screen when their user typed its figure again. To send both would count twice.
 * A figure that was typed over others counts only its difference, and so rests on their edits.
 */
function chainsOfFigures(edits: [string, WrittenEdit][], lenses: Translator) {
  const leftOut = new Set<string>();
  const restsOn = new Map<string, string[]>();
  const sums = new Map<string, { keys: string[]; typed?: number; figure?: Value }>();
  for (const [key, { space, version, ops }] of edits) {
    for (const { table, id, writes } of ops) {
      for (const write of writes.filter(
        (w) => w.base && lenses.rules.of(w.slot, version) === "sum",
      )) {
        const sum = entry(sums, [space, table, write.slot, id].join(" "), () => ({ keys: [] }));
        if (!write.increment && baseOf(write) !== sum.figure)
          for (const earlier of sum.keys.splice(0)) leftOut.add(earlier);
        if (!write.increment) {
          restsOn.set(key, sum.keys.slice(sum.typed).concat(restsOn.get(key) ?? []));
          sum.typed = sum.keys.length;
        }
        sum.keys.push(key);
        sum.figure = write.value;
      }
    }
  }
  return { leftOut, restsOn };
}

/** Returns a text for each item and entry that an edit adds. It has the place and the values, and no id. */
function additionsOf({ space, version, ops }: WrittenEdit, lenses: Translator): string[] {
  return ops.flatMap(({ table, id, create, writes }) => {
    const plain = (slot: number, value: Value) => strip(lenses.nodes.get(slot)?.def.type, value);
    const list = create && lenses.shape(version, table)?.list;
    if (list)
      return (
        space +
        toJson(
          writes
            .map(({ slot, value }) => slot !== list.order && [slot, plain(slot, value)])
            .filter(Boolean),
        )
      );
    return writes.flatMap((write) => {
      const { slot, base, value } = write;
      if (!base || !(lenses.nodes.get(slot)?.hasIds || lenses.rules.of(slot, version) === "list"))
        return [];
      return [...surplusOf(plain(slot, baseOf(write)), plain(slot, value))].flatMap(
        ([item, count]) => (count > 0 ? [space, slot, id, item].join(" ") : []),
      );
    });
  });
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

/** Reads the spaces that a token lists for writing. A mistake here costs only a second rejection, or leaves the retry to the app. */
function writable({ spaces, spaces_write }: Record<string, any>): RegExp[] {
  try {
    const { write } = typeof spaces === "string" ? JSON.parse(spaces) : (spaces ?? {});
    return [write, spaces_write]
      .join()
      .split(/[ ,]/)
      .map((pattern) => new RegExp(`^${pattern.replace(/[.+]/g, "\\$&").replace(/\*+/g, ".*")}$`));
  } catch {
    return [];
  }
}
