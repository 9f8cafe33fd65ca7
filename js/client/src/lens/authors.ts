// Ana sets the quantity of a line. Cy sees that and adds another line, so his cell replaces hers. If Bo, who has seen neither,
// then sets that quantity, it is Ana who has lost something, and not Cy. So each write to an array whose items have ids leaves
// a note of what it has changed. Notes are shares, and pass from cell to cell until a write that has seen them changes the same.

import { equal, isPlain } from "../data.js";
import { identify } from "../expr/items.js";
import { merges } from "./agreed.js";
import type { Era, Slot, Value } from "./catalog.js";
import { losses, saw, stampOf, type Conflict } from "./conflict.js";
import { at } from "./itemwise.js";
import { followsPending } from "./rebase.js";
import { NOBODY } from "./record.js";
import type { Cell, Fields, Op, Origin, Share, Stamp } from "./record.js";
import type { SlotNode } from "./route.js";
import { converts, remembers } from "./track.js";

const MAX_NOTES = 32;
const MAX_NOTE_CHANGES = 16;

/** Stands for changes that have no name: those of order, of items that cannot be told apart, or too many. */
const UNKNOWN = "";

export const isNote = (share: Share) => isPlain(share.pieces);

/** A change is an item's name, and then a space and a field unless the whole item has come or gone. */
const changesOf = ({ pieces }: Share) => (pieces as { changed: string[] }).changed;
const split = (change: string) => change.match(/(\S*) ?(.*)/s)!.slice(1);

/** Returns a hash of an item's key, or else of its id. It is empty if the item has neither. */
export function itemName(item: Value, key = ""): string {
  const by = isPlain(item) ? (at(item, key) ?? at(item, "id")) : null;
  return by === null ? "" : (identify([[{ by }], "by"])[0].id as string);
}

/** A write by which an item may have come to an array or gone from it. One with no author stands for all up to its position. */
export interface Coming extends Stamp {
  /** It surely did that. */
  named?: boolean;
}

/** Returns those that the cells of an array tell of, for the items with one of some names, or for any. Some writes leave no notes. */
export function comings(cells: readonly Cell[], names?: string[]): Coming[] {
  const notes = cells.flatMap(({ shares = [] }) => shares.filter(isNote));
  if (!notes[0]) return cells.map((cell) => ({ ...stampOf(cell), author: "" }));
  return notes.flatMap((note) => {
    const named = changesOf(note).some((c) => c && (names ? names.includes(c) : !split(c)[1]));
    return named || changesOf(note).includes(UNKNOWN) ? { ...note, named } : [];
  });
}

/** Returns the items of an array by name. The others have none, or repeat one. */
function nameItems(array: Value, key?: string) {
  const [items, others] = [new Map<string, Value>(), [] as Value[]];
  for (const item of Array.isArray(array) ? (array as Value[]) : []) {
    const name = itemName(item, key);
    if (!name || items.has(name)) others.push(item);
    else items.set(name, item);
  }
  return { items, others, get: (name: string) => items.get(name) ?? null };
}

type NamedItems = ReturnType<typeof nameItems>;

/** Returns the slot in which the items of another have ids, if there is one. */
export const keyedForm = (node: SlotNode, horizon: number) =>
  node.def.type.of &&
  [node, ...node.route.filter((hop) => remembers(hop, horizon)).map(({ to }) => to[0])].find(
    ({ def }) => def.type.keyed,
  );

/** What a write does to the items of its array. */
export class ArrayChange {
  /** The changes by which the write has overwritten an unseen value, whose authors are told. */
  replaced: string[] = [];
  private readonly horizon: number;
  private readonly key?: string;
  private readonly base: NamedItems;
  private readonly ours: NamedItems;
  private readonly changes: string[];

  /** `last` is the last cell that the write overwrites, and `base` is unset if it is not known. */
  constructor(
    private readonly nodes: ReadonlyMap<Slot, SlotNode>,
    private readonly era: Era,
    private readonly node: SlotNode,
    private readonly op: Op,
    private readonly from: Origin,
    private readonly last: Cell,
    base: Value | undefined,
    value: Value,
  ) {
    this.horizon = Math.max(era.latest, from.version);
    this.key = era.keys?.[keyedForm(node, this.horizon)!.slot];
    this.base = nameItems(base ?? null, this.key);
    this.ours = nameItems(base === undefined ? null : value, this.key);
    const found = new Set<string>();
    for (const name of [...this.base.items.keys(), ...this.ours.items.keys()]) {
      const [was, is] = [this.base.get(name), this.ours.get(name)];
      if (!was || !is || !equal(at(was, "id"), at(is, "id"))) found.add(name);
      else {
        for (const field of Object.keys({ ...(was as Fields), ...(is as Fields) }))
          if (!equal(at(was, field), at(is, field))) found.add(`${name} ${field}`);
      }
    }
    const rest = (a: NamedItems, b: NamedItems) => [a.others, [...a.items.keys()].filter(b.get)];
    if (base === undefined || !equal(rest(this.base, this.ours), rest(this.ours, this.base)))
      found.add(UNKNOWN);
    this.changes = [...found].sort();
  }

  /** Returns the notes of the write's cell, the latest first. */
  notesLeft(old: Share[]): Share[] {
    const { slot } = this.node;
    // It is nobody's own, so only a cursor shows that it was seen.
    const unknownUpTo = ({ position, version }: Stamp): Share => {
      return { ...stampOf(NOBODY), position, version, slot, pieces: { changed: [UNKNOWN] } };
    };
    const own = this.changes.length > MAX_NOTE_CHANGES ? [UNKNOWN] : this.changes;
    const notes: Share[] = [{ ...stampOf(this.from), slot, pieces: { changed: own } }];
    for (const note of old[0] ? old : [unknownUpTo(this.last)]) {
      const ends = (c: string) =>
        c !== UNKNOWN &&
        (this.saw(note) || this.replaced.includes(c)) &&
        (own.includes(c) || own.includes(split(c)[0]));
      notes.push({ ...note, pieces: { changed: changesOf(note).filter((c) => !ends(c)) } });
    }
    const left = notes.filter((note) => changesOf(note).length > 0);
    if (left[MAX_NOTES]) left.splice(MAX_NOTES - 1, Infinity, unknownUpTo(left[MAX_NOTES - 1]));
    return left;
  }

  /**
   * Returns a write's overwrites, made to name those whose changes to items it has met. If the notes
   * account for every unseen change, it leaves out the others.
   */
  nameAuthors(listed: Conflict[], cell: Cell): Conflict[] {
    const { changes, from } = this;
    const all = listed.flatMap(losses);
    const values = all.map(({ lost }) => nameItems(lost.value, this.key));
    let isExact = merges(cell) && this.isComparable(cell.slot) && !changes.includes(UNKNOWN);
    // Its base has a value that no unseen write has replaced, so it came from a rejected edit.
    let isAdrift = false;
    values.forEach((theirs, i) => {
      isExact &&= this.isComparable(all[i].lost.slot) && theirs.others.length === 0;
      for (const [name, field] of changes.map(split)) {
        const [was, is] = [this.base.get(name), theirs.get(name)];
        isExact &&= !was === !is;
        isAdrift ||= followsPending(this.op) && !!field && !equal(at(was, field), at(is, field));
      }
    });
    const notes = this.last.shares?.filter(isNote).reverse() ?? [];
    const [named, clashed] = [[] as Conflict[], new Set<number>()];
    for (const note of notes.filter((note) => !this.saw(note))) {
      const i = all.findIndex(({ lost }) => lost.position >= note.position);
      const isVague = (c: string) => c === UNKNOWN || changes.some((own) => split(own)[0] === c);
      isExact &&= i >= 0 && this.isComparable(note.slot) && !changesOf(note).some(isVague);
      if (i < 0 || clashed.has(note.position) || !this.clashesWith(note, values[i])) continue;
      clashed.add(note.position);
      for (const c of changesOf(note).filter((c) => changes.includes(c))) {
        const [name, field] = split(c);
        if (field && !equal(at(this.ours.get(name), field), at(values[i].get(name), field)))
          this.replaced.push(c);
      }
      const { lost } = all[i];
      const { version } = note.slot === lost.slot ? note : lost; // which says how to read the value
      if (note.subject === from.subject && note.author === from.author) isExact = false;
      else if (lost.position !== note.position)
        named.push({ ...all[i], lost: { ...lost, ...stampOf(note), version } });
    }
    if (!isExact) this.replaced = []; // two items may have one name
    const mayDrop = isExact && notes[0] && (clashed.size > 0 || isAdrift);
    const kept = all.filter(({ lost }) => !mayDrop || clashed.has(lost.position));
    return [...named, ...(kept.length === all.length ? listed : kept)];
  }

  /**
   * Reports whether the write changes what a note names, to something else than a lost value has there.
   * Two fields that each slot alone has may be forms of one.
   */
  private clashesWith(note: Share, theirs: NamedItems): boolean {
    const has = ({ def }: SlotNode, field: string) =>
      Object.hasOwn(def.type.of!.fields ?? {}, field);
    return changesOf(note).some((change) => {
      const [name, changed] = split(change);
      const [ours, lost] = [this.ours.get(name), theirs.get(name)];
      return this.changes.map(split).some(([item, field]) => {
        if (item !== name || item === UNKNOWN) return false;
        if (!field || !changed) return !equal(ours, lost);
        if (field === changed && !equal(at(ours, field), at(lost, field))) return true;
        return !has(this.nodes.get(note.slot)!, field) && !has(this.node, changed);
      });
    });
  }

  private isComparable(slot: Slot): boolean {
    const node = this.nodes.get(slot)!;
    const keyed = keyedForm(node, this.horizon);
    const hasOurKey = !!keyed && (this.era.keys?.[keyed.slot] || "") === (this.key || "");
    return hasOurKey && !converts(node, this.horizon);
  }

  private saw(stamp: Stamp): boolean {
    return saw(this.from, stamp, this.op.follows);
  }
}
