// Taking an erased field out of the items of arrays and maps. Such a field has no slot of its own.

import { applyDiff, makeDiff, type Cell, type SlotWrite } from "../lens/index.js";
import type { Readable } from "./buckets.js";
import { CATALOG, type OwnOp } from "./layout.js";

/** Returns a copy of a value without what a path leads to. */
function without<T>(value: T, [step, ...rest]: string[]): T {
  if (!value || typeof value !== "object") return value;
  if (Array.isArray(value)) return value.map((part) => without(part, rest)) as T;
  return Object.fromEntries(
    Object.entries(value)
      .filter(([name]) => rest.length > 0 || name !== step)
      .map(([name, part]) => [name, !step || name === step ? without(part, rest) : part]),
  ) as T;
}

/** Returns functions that give copies without the fields that the device's catalog has erased. */
export function redactor(rows: Readable) {
  const fields = [...rows.all(CATALOG)].flatMap(([, entry]) => entry.itemFields ?? []);
  const clean = <T>(slot: number, value: T): T =>
    fields.reduce((left, field) => (field.slot === slot ? without(left, field.path) : left), value);

  const set = <T extends SlotWrite>(write: T): T => {
    const { slot, base } = write;
    const value = clean(slot, write.value);
    if (value === write.value) return write;
    const rebased = base && { base: makeDiff(clean(slot, applyDiff(base, write.value)), value) };
    return { ...write, value, ...rebased };
  };
  const op = ({ move, ...own }: OwnOp): OwnOp => ({
    ...own,
    writes: own.writes.map(set),
    shows: own.shows?.map(set),
    carries: own.carries?.map(set),
    move: move && { ...move, value: clean(move.slot, [move.value])[0] },
  });
  const cell = (own: Cell): Cell => ({
    ...set(own),
    wide: own.wide && {
      sets: own.wide.sets.map(set),
      untranslated: own.wide.untranslated.map((gap) => ({ ...gap, offer: gap.offer.map(set) })),
    },
  });
  /** Says whether a value, or its base, still has such a field. */
  const finds = ({ slot, value, base }: SlotWrite): boolean => {
    const both = [value, base ? applyDiff(base, value) : null];
    return JSON.stringify(both) !== JSON.stringify(both.map((each) => clean(slot, each)));
  };
  return { set, op, cell, finds: fields.length > 0 ? finds : () => false };
}
