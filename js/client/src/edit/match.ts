// Which item of the list that the device saw is each item of the list that the app wants. A match
// keeps the item, and with it the fields that this version cannot see.

import { equal, valueAt } from "../base/data.js";
import type { Fields, Shape, Value, View } from "../lens/index.js";
import { match as matchItems, UNPAIRED } from "../lens/items/index.js";

/**
 * Returns the match of each wanted item, if it has one. Items match by id. One that has no id, as
 * after `map(({ url }) => ({ url }))`, matches an item that agrees with every field that it gives.
 * Anything looser could put one item's hidden fields on another.
 */
export function match<Item extends View & { copyOf?: string }>(
  shape: Shape,
  seen: Item[],
  wanted: unknown[],
): (Item | undefined)[] {
  // An entry with no id is one that a form showed, and that has gone since.
  const keyOf = (item: Item) => item.id || item;
  const free = new Map(seen.map((item) => [keyOf(item), item]));
  const take = (item: Item | undefined) => (item && free.delete(keyOf(item)) ? item : undefined);
  const idOf = (item: unknown) => valueAt(item, ["id"]) as string | undefined;
  const matches = wanted.map((item) => take(free.get(idOf(item)!)));
  // A form may have copied one entry twice, so equal ones go first. To change a copy that has gone is to add another.
  const copies = seen.filter(({ copyOf }) => copyOf);
  for (const isExact of [true, false])
    wanted.forEach((item, i) => {
      const fits = (copy: Item) =>
        copy.copyOf === idOf(item) &&
        free.has(keyOf(copy)) &&
        (isExact ? isSame(shape, item, copy.fields) : copy.id);
      matches[i] ??= take(copies.find(fits));
    });

  const anonymous = [...wanted.keys()].filter((i) => idOf(wanted[i]) === undefined);
  if (anonymous.length === 0) return matches;
  const place = new Map(seen.map((item, i) => [item, i]));
  // Exact matches go first, so that a vaguer item does not take what is another's.
  for (const agrees of [isSame, isPartOf]) {
    let after = -1;
    for (const i of anonymous) {
      if (matches[i]) continue;
      const alike = [...free.values()].filter((item) => agrees(shape, wanted[i], item.fields));
      // Among equals, the next in order, so that removing one moves no other.
      matches[i] = take(alike.find((item) => place.get(item)! > after) ?? alike[0]);
      if (matches[i]) after = place.get(matches[i]!)!;
    }
  }
  return matches;
}

/**
 * Adds to some matches. A form never learns the id of an entry that it has added, and may go on to change that. Such entries are
 * matched as an array's items are, unless that takes a guess. If it `mayGuess`, it returns the indexes at which it has.
 */
export function matchChanged<Item extends View>(
  { fields, list }: Shape,
  seen: Item[],
  wanted: Fields[],
  matches: (Item | undefined)[],
  unnamed: ReadonlySet<string>,
  mayGuess = false,
): number[] {
  if (list!.scalar || !seen.some((item) => unnamed.has(item.id) && !matches.includes(item)))
    return [];
  const type = {
    kind: "object",
    fields: Object.fromEntries(fields.map(({ path, def }) => [path, def.type])),
  } as const;
  const flat = (values: Fields) =>
    Object.fromEntries(
      fields.map(({ path, keys, def }) => [
        path,
        (valueAt(values, keys) ?? def.default ?? null) as Value,
      ]),
    );
  const NONE = UNPAIRED - 1;
  const known = wanted.map(({ id }, i) =>
    seen.includes(matches[i]!) ? seen.indexOf(matches[i]!) : matches[i] || id ? NONE : UNPAIRED,
  );
  const { pairs, unsure } = matchItems(
    type,
    seen.map((item) => flat(item.fields)),
    wanted.map(flat),
    known,
  );
  return pairs.flatMap((at, i) => {
    if (!unnamed.has(seen[at]?.id) || (unsure.includes(at) && !mayGuess)) return [];
    matches[i] = seen[at];
    return unsure.includes(at) ? [i] : [];
  });
}

function isSame(shape: Shape, wanted: unknown, shown: Fields): boolean {
  return shape.fields.every(({ keys, def }) => {
    const value = valueAt(wanted, keys);
    return equal(value === undefined ? (def.default ?? null) : value, valueAt(shown, keys));
  });
}

function isPartOf(shape: Shape, wanted: unknown, shown: Fields): boolean {
  const given = shape.fields.filter(({ keys }) => valueAt(wanted, keys) !== undefined);
  return (
    given.some(({ keys }) => valueAt(wanted, keys) !== null) &&
    given.every(({ keys }) => equal(valueAt(wanted, keys), valueAt(shown, keys)))
  );
}
