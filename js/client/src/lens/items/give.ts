// Putting hidden ids into a value that an app has saved.

import { equal, isPlain } from "../../base/data.js";
import type { Type, Value } from "../catalog.js";
import { at, CHOSEN, derive, eachItem, ID, idOf, idsOf, indexesOf, isList, listOf } from "./ids.js";
import { LOCAL, mapInside, same, shownIds, strip, withMember, type Item } from "./ids.js";
import { match, UNPAIRED } from "./match.js";

/** The fields that migrations have named as telling the items of a slot apart, each as a path from the outermost items. */
export type Keys = readonly (readonly string[])[];

/** How an app saved a value. */
export interface Save {
  keys: Keys;
  /** A random number, from which the ids of new items get their shared prefix. Each call needs another. */
  seed: number;
  /** The op creates its record, so new items take their ids from their content. */
  create?: boolean;
  /** Each saved item that was on show still has its hidden id. The others are new. */
  exact?: boolean;
  /** Says whether the app can have copied a shown item. One that it cannot is never the subject of a guess. */
  mayBeCopied?(id: string): boolean;
}

export interface Given {
  value: Value;
  /** The shown items that may have been matched wrongly, or wrongly taken as removed. */
  guessed: string[];
  /** The items that were not on show, and that the app has put back. */
  returned: string[];
}

const PREFIX_DIGITS = 9;
/** Mark a saved item whose id is not on show, and one with a chosen id that no shown item has. */
const [RETURNING, NEWLY_CHOSEN] = [-2, -3];

/**
 * Returns a saved value with a hidden id in each item. `shown` is the value, with its ids, on which the save is based.
 * A saved item that has a hidden id keeps it. The others are matched with the shown items, or get new ids.
 */
export function give(type: Type, shown: Value, saved: Value, how: Save): Given {
  const giver = new Giver(type, shown, how);
  const value = giver.give(type, [], shown, saved, false);
  return {
    value: how.create ? derive(type, value) : value,
    guessed: giver.guessed,
    returned: giver.returned,
  };
}

class Giver {
  readonly guessed: string[] = [];
  readonly returned: string[] = [];

  private readonly onShow = new Set<string>();
  private readonly prefix: string;
  private count = 0;

  constructor(
    type: Type,
    shown: Value,
    private readonly how: Save,
  ) {
    eachItem(type, shown, null, (item) => this.onShow.add(idOf(item)));
    this.prefix =
      LOCAL + (how.seed % 36 ** PREFIX_DIGITS).toString(36).padStart(PREFIX_DIGITS, "0");
  }

  /** `route` has the fields that lead to the value. Inside a new item, every item is new. */
  give(type: Type, route: string[], shown: Value, saved: Value, isNew: boolean): Value {
    if (isList(type) && Array.isArray(saved))
      return this.giveList(type, route, listOf(shown), saved, isNew);
    return mapInside(type, saved, (name, inner, part) =>
      this.give(
        inner,
        type.kind === "object" ? [...route, name] : route,
        at(shown, name),
        part,
        isNew,
      ),
    );
  }

  private giveList(
    type: Type,
    route: string[],
    shown: Item[],
    saved: Value[],
    isNew: boolean,
  ): Value[] {
    const pairs = isNew ? [] : this.pair(type, route, shown, saved);
    const ids = type.keyed ? shownIds(shown) : [];
    return saved.map((item, i) => {
      const j = pairs[i];
      if (!isPlain(item) || item === shown[j]) return item;
      const { [ID]: own, ...fields } = item as Item;
      if (j === RETURNING) {
        this.returned.push(own as string);
        if (type.keyed && fields[CHOSEN] === own) delete fields[CHOSEN];
        return derive(type.of!, { [ID]: own, ...fields });
      }
      if (!shown[j])
        return this.give(
          type.of!,
          route,
          null,
          this.how.create ? fields : { [ID]: this.newId(), ...fields },
          true,
        );
      if (type.keyed && (fields[CHOSEN] ?? ids[j]) === ids[j])
        withMember(fields, CHOSEN, at(shown[j], CHOSEN));
      const result = this.give(
        type.of!,
        route,
        shown[j],
        { [ID]: idOf(shown[j]), ...fields },
        false,
      );
      return same(type.of, result, shown[j]) ? shown[j] : result;
    });
  }

  /** Returns the index of the shown item that each saved one is, or a negative number. */
  private pair(type: Type, route: string[], shown: Item[], saved: Value[]): number[] {
    const indexes = indexesOf(idsOf(shown));
    const used = new Set([""]);
    const known = idsOf(saved).map((id) => {
      if (used.has(id)) return UNPAIRED;
      used.add(id);
      return indexes.get(id) ?? (this.onShow.has(id) || this.how.create ? UNPAIRED : RETURNING);
    });
    if (type.keyed && known.includes(UNPAIRED)) {
      const byShownId = indexesOf(shownIds(shown));
      const taken = new Set(known);
      saved.forEach((item, i) => {
        const id = at(item, CHOSEN);
        if (typeof id !== "string" || known[i] !== UNPAIRED) return;
        const j = byShownId.get(id);
        taken.add((known[i] = j === undefined || taken.has(j) ? NEWLY_CHOSEN : j));
      });
    }
    const { exact, keys, mayBeCopied } = this.how;
    if (exact) return known;
    const { [CHOSEN]: _, ...others } = type.of!.fields!;
    const item = type.keyed ? { ...type.of!, fields: others } : type.of!;
    const isOpen = mayBeCopied && ((j: number) => mayBeCopied(idOf(shown[j])));
    const key = keyAt(keys, type, route);
    const { pairs, unsure } = match(item, shown, saved, known, key, isOpen);
    const keepsIds = type.keyed && !key && saved.some((each) => at(each, CHOSEN) !== null);
    pairs.forEach((j, i) => {
      if (keepsIds && j !== known[i] && !areAlike(item, shown[j], saved[i])) pairs[i] = UNPAIRED;
    });
    for (const j of unsure) if (!keepsIds || pairs.includes(j)) this.guessed.push(idOf(shown[j]));
    return pairs;
  }

  private newId(): string {
    const id = this.prefix + (this.count++).toString(36);
    return this.onShow.has(id) ? this.newId() : id;
  }
}

/** An app that keeps the ids of items means a new one by an item with none, unless that has a text of a shown one, or all its values. */
function areAlike({ fields }: Type, shown: Item, saved: Value): boolean {
  const all = Object.entries(fields!);
  const shared = all.filter(([name, type]) =>
    same(type, strip(type, at(shown, name)), strip(type, at(saved, name))),
  );
  const isText = (v: Value) => typeof v === "string" && v !== "";
  return (
    shared.length === all.length ||
    shared.some(([name, { kind }]) => kind !== "enum" && isText(at(saved, name)))
  );
}

/** Returns the key of the array that some fields lead to. Without one, that is a field named id in an array that is not keyed. */
function keyAt(keys: Keys, { of, keyed }: Type, route: string[]): string | undefined {
  const has = (name: string) => Object.hasOwn(of!.fields!, name);
  const path = keys.find((each) => equal(each.slice(0, -1), route) && has(each.at(-1)!));
  return path?.at(-1) ?? (!keyed && has(CHOSEN) ? CHOSEN : undefined);
}
