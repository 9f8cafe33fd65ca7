// Judges what a write did to a value that has parts, by what its author saw and changed.
//
// Ana saw the maker "Ash / York / UK" and saved "Oak / York / UK". She meant to change the studio. So afterwards
// the studio must be "Oak", and the town and the country must be as they were, whoever had changed them meanwhile.
// That leaves one right result, unless a value can be cut into parts in several ways.
import { isDeepStrictEqual as same } from "node:util";
import { WHOLES } from "./facts.js";

/** The facts that hold an array or JSON, whose contents a rejected edit may have changed on its device. */
const CONTAINERS = ["notes", "curators", "materials"];

export const hasParts = (fact) => WHOLES.has(fact) || CONTAINERS.includes(fact);

/**
 * Reports whether a record whose facts were `before` may have the facts `after`, once a write has been applied.
 * The write has a `fact`, a `value`, the `base` that was on show, and the `latest` version of its time.
 * It is `unopposed` if its author had seen what colleagues had written there.
 */
export function isMeant(write, before, after) {
  const { fact, value, base, unopposed, latest } = write;
  const present = before[fact];
  if (CONTAINERS.includes(fact) && !same(base, present)) {
    if (makesChange(base, value, present, after[fact])) return true;
    if (unopposed) return false;
  }
  const whole = WHOLES.get(fact);
  if (!whole || whole.since > latest) return same(after[fact], value);
  return results(whole, write, before).some((result) =>
    Object.entries(result).every(([each, wanted]) => !(each in after) || same(after[each], wanted)),
  );
}

/** The values that a whole and its parts may have after a write. */
function results(whole, { fact, value, base, formerParts = [] }, before) {
  const named = (parts, joined = join(whole, parts)) =>
    Object.fromEntries([[fact, joined], ...whole.parts.map((part, i) => [part, parts[i]])]);
  const present = whole.parts.map((part) => before[part] ?? null);
  if (same(base, before[fact])) {
    return cutsLike(whole, value, present).map((parts) => named(parts, value));
  }

  const readings = (text, ...models) => [
    cut(whole, text),
    ...models.flatMap((parts) => cutsLike(whole, text, parts)),
  ];
  const merges = readings(base, present, ...formerParts).flatMap((was) =>
    readings(value, present, was).map((is) =>
      named(is.map((part, i) => (same(part, was[i]) ? present[i] : part))),
    ),
  );
  const isClear =
    same(present, cut(whole, before[fact])) &&
    [base, value, before[fact]].every((each) => hasOneReading(whole, each)) &&
    !mayHaveShifted(cut(whole, base), cut(whole, value), present);
  // Otherwise the write may stay whole. Whoever loses a part by that must be told, which merges.js checks.
  return isClear ? merges : [...merges, ...readings(value, present).map((is) => named(is, value))];
}

const cut = (whole, value) =>
  (value === null ? whole.parts.map(() => null) : whole.cut(value)).map((part) => part ?? null);
const join = (whole, parts) =>
  parts.every((part) => part === null) ? null : whole.join(...parts)[0];

/**
 * The cuts that a text may get beside some parts. Unless one of those holds the separator, that is the lens's. Otherwise it is the
 * one with parts of the same sizes, if that leaves as many pieces in place. With other sizes, a cut must leave more than the lens's.
 */
function cutsLike(whole, text, parts) {
  const byLens = cut(whole, text);
  if (!whole.between || !text) return [byLens];
  const piecesOf = (part) => (part ?? "").split(whole.between);
  const shared = (part, former) => {
    const left = former ? piecesOf(former) : [];
    return piecesOf(part).filter(
      (p) => part && left.includes(p) && left.splice(left.indexOf(p), 1),
    );
  };
  const inPlace = (cut) => cut.flatMap((part, i) => shared(part, parts[i])).length;
  const all = everyCut(piecesOf(text), parts.length)
    .map((groups) => groups.map((group) => group.join(whole.between) || null))
    .filter((each) => join(whole, each) === text);
  const sizes = (cut) => cut.map((part) => piecesOf(part).length);
  const alike = all.find((each) => same(sizes(each), sizes(parts)));
  if (alike && piecesOf(text).length === piecesOf(join(whole, parts)).length)
    return [inPlace(alike) >= inPlace(byLens) ? alike : byLens];
  const isOdd = sizes(parts).some((size) => size > 1);
  const better = all.filter((each) => isOdd && inPlace(each) > inPlace(byLens));
  return [byLens, ...(alike ? [alike] : []), ...better];
}

function everyCut(pieces, count) {
  if (count === 1) return [[pieces]];
  return Array.from({ length: pieces.length + 1 }, (_, size) =>
    everyCut(pieces.slice(size), count - 1).map((rest) => [pieces.slice(0, size), ...rest]),
  ).flat();
}

/** Reports whether a piece may have left its part on one side, so that its position no longer says which piece it is. */
function mayHaveShifted(was, is, present) {
  const clashes = was.some((part, i) => part !== is[i] && ![part, is[i]].includes(present[i]));
  const filled = (parts) => parts.map(Boolean);
  return [is, present].some((side) => {
    const moved = was.some((part, i) => part && part !== side[i] && side.includes(part));
    const resized = was.some(Boolean) && side.some(Boolean) && !same(filled(was), filled(side));
    return moved + resized + clashes > 1;
  });
}

/** A text has several readings if a part holds the separator. An array always has, since its items shift. */
const hasOneReading = (whole, value) =>
  whole.between && !cut(whole, value).some((part) => part?.includes(whole.between));

const isObject = (value) => value?.constructor === Object;
const isArray = (value) => Array.isArray(value);

/** If two arrays have their common items in one order, so must their merge. Repeated items are left out. */
function keepsOrder(...sides) {
  const isOnceInEach = (item) =>
    sides.every((items) => items.filter((other) => same(other, item)).length === 1);
  const [value, present, result] = sides.map((items) => items.filter(isOnceInEach));
  return !same(value, present) || same(result, value);
}

/** Reports whether `result` is `present` with the change from `base` to `value`, and with nothing else of those two. */
function makesChange(base, value, present, result) {
  if (same(base, value)) return same(result, present);
  if (value === null && isArray(result)) return makesChange(base, [], present, result);
  // An array that has been cleared may stay so, if the change only removes items.
  if (present === null && result === null && isArray(base) && isArray(value))
    return makesChange(base, value, [], []);
  const are = (test) =>
    test(value) && test(result) && [base, present].every((v) => v === null || test(v));
  if (are(isObject)) {
    const sides = [base, value, present, result];
    const keys = Object.keys(Object.assign({}, ...sides));
    return keys.every((key) => makesChange(...sides.map((side) => side?.[key] ?? null)));
  }
  if (!are(isArray) || same(base, present)) return same(result, value);
  if (!keepsOrder(value, present ?? [], result)) return false;
  return [...value, ...(present ?? []), ...result].every((item) => {
    const [was, wanted, has, got] = [base, value, present, result].map(
      (items) => (items ?? []).filter((other) => same(other, item)).length,
    );
    // Equal items that both sides added or removed may be the same ones.
    const apart = Math.max(0, has + wanted - was);
    const shared =
      wanted === was ? has : wanted > was ? Math.max(has, wanted) : Math.min(has, wanted);
    return Math.min(apart, shared) <= got && got <= Math.max(apart, shared);
  });
}
