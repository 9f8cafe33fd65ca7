// Two forms that show equal values and take 1 from a sum, or add an equal item, make the very calls of one form that saves twice.
// Its user must say which it was.

import { isPlain, valueAt } from "../base/data.js";
import type { Shape } from "../lens/index.js";
import type { SpaceView } from "../view/space-view.js";
import { withValue } from "./draft.js";
import { isSame, itemsOf, pair } from "./overlap.js";

export const MAYBE_REPEATED =
  "a save from equal values has made the same change, so retry this only if it came from another form";

/**
 * Returns what a form showed at a path, with the new figures that its save leaves unwritten because its base has them already.
 * `own` is what this very form is known to have saved. If there are no such figures, the result is the very value that was shown.
 */
export function withRepeatedSums(
  view: SpaceView,
  shape: Shape,
  keys: readonly string[],
  records: [shown: unknown, own: unknown, base: unknown, values: unknown],
): unknown {
  const { reader, version } = view.lenses;
  const [was, own, base, is] = records.map((each) => valueAt(each, keys));
  if (is === undefined || was === base || was === is) return was;
  const list = shape.lists.find((each) => each.keys === keys);
  if (!list) {
    const field = shape.fields.find((each) => each.keys === keys)!;
    const isSum = reader.rules.of(field.slot, version) === "sum";
    return isSum && isSame(base, is) && !isSame(was, is) && !isSame(own, is) ? is : was;
  }
  const inEntry = (entry: unknown, ...others: [unknown, unknown, unknown]) =>
    isPlain(entry)
      ? [...list.fields, ...list.lists].reduce((result, { keys }) => {
          const value = withRepeatedSums(view, list, keys, [entry, ...others]);
          return value === valueAt(entry, keys) ? result : withValue(result, keys, value);
        }, entry)
      : entry;
  if (!Array.isArray(was)) return inEntry(was, own, base, is);
  const idOf = (entry: unknown, at: number) => valueAt(entry, ["id"]) ?? at;
  const [a, b, c] = [own, base, is].map(
    (all) => new Map(itemsOf(all).map((e, at) => [idOf(e, at), e])),
  );
  const entries = was.map((entry, at) => {
    const id = idOf(entry, at);
    return inEntry(entry, a.get(id), b.get(id), c.get(id));
  });
  return entries.some((entry, at) => entry !== was[at]) ? entries : was;
}

/** Adds to what a form showed, which `into` stands for, the items with no id that its save leaves unwritten in the same way. */
export function withRepeatedItems(
  into: unknown,
  ...[was, own, base, is]: [shown: unknown, own: unknown, base: unknown, values: unknown]
): unknown {
  if (isSame(was, base) || isSame(was, is) || isSame(own, is)) return into;
  let result = into;
  if (isPlain(is)) {
    for (const name of Object.keys(is)) {
      const [old, ...others] = [into, was, own, base, is].map((each) => valueAt(each, [name]));
      const value = withRepeatedItems(old, ...(others as [unknown, unknown, unknown, unknown]));
      if (value !== old) result = { ...(result as object), [name]: value };
    }
    return result;
  }
  const shown = itemsOf(was);
  const [mine, saved, later] = [own, base, is].map(itemsOf).map((all) => {
    const places = pair(shown, all);
    // One with no id that stands in the place of another has been changed.
    const isNew = (at: number) =>
      !places.includes(at) && (places[at] !== -1 || !!valueAt(shown[at], ["id"]));
    return { kept: places.map((at) => all[at]), added: all.filter((_, at) => isNew(at)) };
  });
  const [inMine, inSaved] = [mine, saved].map(({ added }) => pair(added, later.added));
  const repeats = later.added.filter(
    (item, at) => !valueAt(item, ["id"]) && inSaved.includes(at) && !inMine.includes(at),
  );
  const items = itemsOf(into).map((item, at) =>
    withRepeatedItems(item, shown[at], mine.kept[at], saved.kept[at], later.kept[at]),
  );
  const isChanged = repeats.length > 0 || items.some((item, at) => item !== itemsOf(into)[at]);
  return isChanged ? [...items, ...repeats] : into;
}
