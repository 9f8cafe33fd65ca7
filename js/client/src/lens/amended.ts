// A change to converted items that was made under a lens which has since been amended. model/threeway/amended.go is the same
// thing in Go, and has an example.

import { equal, isPlain } from "../data.js";
import { toJson } from "../expr/index.js";
import type { Value } from "./catalog.js";
import { at } from "./itemwise.js";
import type { Fields } from "./record.js";
import { pair } from "./track.js";

/** A change to an array as its author would have made it under the present lenses. */
export interface Amended {
  base: Value;
  ours: Value;
  /** Those by which the author knows the present items, if one has come to have the id that another had. */
  ids?: Value[];
  /** Whether the change must not merge in silence. */
  inDoubt: boolean;
}

const objectsOf = (v: Value) => (Array.isArray(v) && v.every(isPlain) ? (v as Value[]) : undefined);
const idOf = (item: Value) => at(item, "id");
const isGuessed = (id: Value) => typeof id === "string" && id.startsWith("~_");
const anonymous = (item: Value) => (isGuessed(idOf(item)) ? withMember(item, "id", null) : item);
const namesIn = (a: Value, b: Value) => Object.keys({ ...(a as Fields), ...(b as Fields) });

function withMember(item: Value, name: string, value: Value): Value {
  const others = Object.entries(item as Fields).filter(([other]) => other !== name);
  return Object.fromEntries(value === null ? others : [...others, [name, value]]);
}

/** Says how well a former lens explains a base, given what it and the present one make of the present items. */
function fit(base: Value[], present: Value[], now: Value[], former: Value[]) {
  const changed = now.flatMap((item, i) =>
    namesIn(item, former[i]).filter(
      (name) => name !== "id" && !equal(at(item, name), at(former[i], name)),
    ),
  );
  const fields = [...new Set(changed)];
  const values = (item: Value) => toJson(fields.map((name) => at(item, name)));
  const [inBase, inPresent] = [base.map(values), present.map(values)];
  let [evidence, isPossible] = [0, false];
  const shown = present.map((item, i) => {
    const then = values(former[i]);
    const [fitsNow, fitsFormerly] = [inBase.includes(inPresent[i]), inBase.includes(then)];
    isPossible ||= fitsFormerly && !inPresent.includes(then);
    if (fitsFormerly && !fitsNow) evidence++;
    // A value that was entered on this side has not changed.
    if (fitsNow && !fitsFormerly) return item;
    return fields.reduce((is, name) => withMember(is, name, at(former[i], name)), item);
  });
  const pairs = () => pair(base.map(anonymous), shown.map(anonymous));
  return { fields, values, inBase, inPresent, shown, pairs, evidence, isPossible };
}

/** Reports whether each value of a base is what some lens, present or former, makes of the item in the same place. */
const fitsInPlace = (base: Value[], present: Value[], amendments: Value[][]) =>
  base.length === present.length &&
  base.every((item, i) =>
    namesIn(item, present[i]).every((name) => {
      if (name === "id") return equal(idOf(anonymous(item)), idOf(anonymous(present[i])));
      const isIn = (items: Value) =>
        Array.isArray(items) &&
        items.length === base.length &&
        equal(at(items[i], name), at(item, name));
      return isIn(present) || amendments.some(([now, former]) => isIn(former) && !isIn(now));
    }),
  );

/** Returns a change as it is, unless its base shows that it was made under a former lens. */
export function amend(
  base: Value,
  present: Value,
  ours: Value,
  amendments: [now: Value, former: Value][],
): Amended {
  const [was = [], is = [], written] = [base, present, ours].map(objectsOf);
  let best: ReturnType<typeof fit> | undefined;
  let inDoubt = false;
  const others: number[][] = []; // how each lens that may be the author's pairs the base
  for (const amendment of amendments) {
    const [now = [], former = []] = amendment.map(objectsOf);
    if (now.length !== is.length || former.length !== is.length) continue;
    const each = fit(was, is, now, former);
    inDoubt ||= each.isPossible;
    if (each.isPossible || each.evidence) others.push(each.pairs());
    if (each.evidence >= (best?.evidence ?? 1)) best = each;
  }
  if (fitsInPlace(was, is, amendments)) best = fit(was, is, is, was);
  if (!best?.fields.length || !written) return { base, ours, inDoubt };
  const { fields, values, inBase, inPresent, shown } = best;
  const [fates, known, own] = [pair(was, written), was.map(idOf), is.map(idOf)];
  const ids = own.map((id) => (isGuessed(id) && known.includes(id) ? `${id}~` : id));
  const [newBase, newOurs] = [[...was], [...written]];
  let misleads = (inDoubt = false);
  best.pairs().forEach((j, n) => {
    const [i, seen] = [fates[n], inBase[n]];
    const isChanged = i < 0 || !equal(was[n], written[i]);
    inDoubt ||= isChanged && others.some((other) => other[n] !== j);
    if (isChanged && (j < 0 || seen !== values(shown[j]))) {
      // No item has the values of this one, but another may have come to read as it did, or to have its id.
      inDoubt ||= inPresent.includes(seen) || (isGuessed(known[n]) && own.includes(known[n]));
    }
    if (j < 0) return;
    if (isGuessed(known[n]) && isGuessed(own[j])) {
      const isSure = inBase.indexOf(seen) === inBase.lastIndexOf(seen) && seen === values(shown[j]);
      misleads ||=
        isSure && known[n] !== own[j] && (own.includes(known[n]) || known.includes(own[j]));
      ids[j] = known[n];
    }
    for (const name of fields) {
      const [then, now] = [at(was[n], name), at(is[j], name)];
      if (equal(then, now)) continue;
      if (i >= 0 && equal(at(written[i], name), then))
        newOurs[i] = withMember(newOurs[i], name, now);
      else if (isPlain(then) || Array.isArray(then)) continue;
      else inDoubt ||= i < 0 || !equal(at(written[i], name), now);
      newBase[n] = withMember(newBase[n], name, now);
    }
  });
  const inAnyDoubt = inDoubt || misleads;
  return { base: newBase, ours: newOurs, ids: misleads ? ids : undefined, inDoubt: inAnyDoubt };
}
