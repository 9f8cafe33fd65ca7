// Hidden ids for the items of release 0.1, which had none. An item takes the id that apps saw, or that an extract would have shown.
// The server does the same, so most ids agree. Where they do not, it finds the item by its content.

import { equal } from "../base/data.js";
import { hashText } from "../base/hash.js";
import { randomNumber } from "../base/random.js";
import { applyDiff, keysOf, makeDiff } from "../lens/index.js";
import type { SlotNode, SlotWrite, Type, Value } from "../lens/index.js";
import { mapInside, shownIds } from "../lens/items/ids.js";
import { CHOSEN, give, ID, idOf, idsOf, isList, listOf, strip } from "../lens/items/index.js";
import { withMember, type Item } from "../lens/items/index.js";
import * as old from "./frozen.js";
import type { OldStore } from "./source.js";

/** An id of more characters might not fit in a hidden one. */
const MAX_ID_LENGTH = 400;

/** Release 0.1 put a tilde in every id that it made. */
const isDerived = (id: unknown) => typeof id === "string" && id.includes("~");

/** Returns the ids that release 0.1 shows for the items of an array. */
export const oldIds = (array: Value) =>
  old
    .identify([listOf(array)])
    .map(({ id }, i) => (id && id.length < MAX_ID_LENGTH ? id : `~${i}`));

/** A keyed array stores only the ids that apps chose. */
function withId({ keyed }: Type, item: Item, id: string): Item {
  const result: Item = { ...item, [ID]: id };
  if (keyed && isDerived(result[CHOSEN])) delete result[CHOSEN];
  return result;
}

/** Gives some ids to the outermost items of a value. Inner items go by their places, which are the same in every form. */
export function withIds(type: Type, value: Value, ids: readonly string[], scope = ""): Value {
  if (!isList(type) || !Array.isArray(value))
    return mapInside(type, value, (_, inner, part) => withIds(inner, part, [], scope));
  return value.map((item, i) => {
    const id = ids[i] ?? `~${hashText(scope) >>> 0}:${i}`;
    return withId(type, withIds(type.of!, item, [], id) as Item, id);
  });
}

/** Returns the ids that apps see once a value is written after some cells, if any version shows them. */
function idsShown(store: OldStore, node: SlotNode, cells: readonly old.Write[], value: Value) {
  if (node.def.type.keyed) return oldIds(value);
  const form = node.route.map(({ to }) => to[0]).find(({ def }) => def.type.keyed);
  const keyed = form && store.translator.nodes.get(form.slot);
  if (!keyed) return undefined;
  old.fold(store.translator.nodes, [{ node: keyed }], [...cells, { slot: node.slot, value }]);
  return listOf(keyed.value).length === listOf(value).length ? oldIds(keyed.value) : undefined;
}

/** Gives hidden ids to the values that are written to one slot of one record. */
export class Identifier {
  private readonly type: Type;

  constructor(
    private readonly store: OldStore,
    private readonly node: SlotNode,
    /** The record as release 0.1 has it, and what the slot holds once that is converted. */
    private readonly cells: readonly old.Write[],
    private readonly present: Value,
  ) {
    this.type = node.def.type;
  }

  /** Converts a write. `base` is the value that its author saw, if there was one. */
  write(value: Value, base?: Value): SlotWrite {
    const [{ type }, { slot }] = [this, this.node];
    if (base === undefined) return { slot, value: this.shown(value) };
    const before = this.shown(base);
    const ids = new Map(type.keyed ? zip(oldIds(base), shownIds(before)) : []);
    const given = this.give(before, value, (id) => ids.get(id) ?? id);
    const known = new Set(idsOf(before));
    const seen = isList(type) && idsShown(this.store, this.node, this.cells, value);
    const after = seen
      ? this.name(given.value, seen, (item) => known.has(idOf(item)))
      : given.value;
    const { guessed } = given;
    return { slot, value: after, base: makeDiff(before, after), ...(guessed[0] && { guessed }) };
  }

  /** Converts a value that was on show. An item that is not surely a present one is left for the server to find. */
  shown(value: Value): Value {
    const { type, present } = this;
    const onShow = new Set(shownIds(present));
    const given = this.give(present, value, (id) => (isDerived(id) && !onShow.has(id) ? null : id));
    if (!isList(type)) return given.value;
    const items = new Map(zip(idsOf(present), listOf(present)));
    const isSure = (item: Item) =>
      items.has(idOf(item)) &&
      (!given.guessed.includes(idOf(item)) ||
        equal(strip(type, [item]), strip(type, [items.get(idOf(item))!])));
    if (listOf(given.value).every(isSure)) return given.value;
    const seen = idsShown(this.store, this.node, this.cells, value) ?? oldIds(value);
    return this.name(given.value, seen, isSure);
  }

  /** Matches the items of a value with some others. In a keyed array, `rename` says which id each then goes by. */
  private give(others: Value, value: Value, rename: (id: string) => string | null) {
    const { type, node } = this;
    if (type.keyed && Array.isArray(value)) {
      value = zip(listOf(value), oldIds(value).map(rename)).map(([item, id]) =>
        withMember({ ...item }, CHOSEN, id),
      );
    }
    return give(type, others, value, { keys: keysOf(node), seed: randomNumber() });
  }

  /** Gives its old id to each item that does not keep the one that it has. */
  private name(array: Value, ids: readonly string[], keeps: (item: Item) => boolean): Value {
    if (!Array.isArray(array)) return array;
    const taken = new Set(idsOf(listOf(array).filter(keeps)));
    return listOf(array).map((item, i) => {
      if (keeps(item)) return item;
      let id = ids[i];
      while (taken.has(id)) id += "+";
      taken.add(id);
      return withId(this.type, item, id);
    });
  }
}

const zip = <A, B>(a: readonly A[], b: readonly B[]) => a.map((each, i) => [each, b[i]] as const);

/** Returns the value that the author of an old write saw. Now a change brings no item along, so a retry that `waits` must add its own. */
export function baseOf({ value, base, leftOut }: old.Write, waits = false): Value | undefined {
  const seen = base && applyDiff(base, value);
  if (!waits || !leftOut) return seen;
  return listOf(seen).filter((item) => !leftOut.some(([i]) => equal(listOf(value)[i], item)));
}
