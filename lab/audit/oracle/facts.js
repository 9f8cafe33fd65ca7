// How a write to one fact of a record changes the facts that say the same thing in another way.
import { FAILED, LENSES } from "./museum.js";

/** The lenses that a write to a fact passes through, each in one direction. */
function routeOf(fact) {
  const [hops, reached] = [[], new Set([fact])];
  const take = (lens, from, to, run) => {
    if (!from.some((each) => reached.has(each)) || hops.some((hop) => hop.lens === lens)) return;
    hops.push({ lens, from, to, run });
    for (const each of to) reached.add(each);
  };
  for (const lens of LENSES.toReversed()) take(lens, lens.newer, lens.older, lens.down);
  for (const lens of LENSES) take(lens, lens.older, lens.newer, lens.up);
  return hops;
}

const JOINED = LENSES.flatMap((lens) => [...lens.older, ...lens.newer]);
const ROUTES = new Map(JOINED.map((fact) => [fact, routeOf(fact)]));

/** A fact, and all that a write to it sets. */
export const reachOf = (fact) => [fact, ...(ROUTES.get(fact) ?? []).flatMap(({ to }) => to)];

/** Returns the facts of a record after one of them has been replaced. */
export function replaced(facts, fact, value, mmPerCm) {
  const next = { ...facts, [fact]: value };
  for (const { from, to, run } of ROUTES.get(fact) ?? []) {
    const inputs = from.map((each) => next[each] ?? null);
    const outputs = inputs.every((input) => input === null) ? [] : run(...inputs, mmPerCm);
    for (const [i, each] of to.entries()) next[each] = outputs[i] ?? null;
  }
  return next;
}

/** Reports whether a fact only stands in for a value on which a lens has failed. */
export function isUntranslated(facts, fact) {
  const lens = LENSES.find(({ newer }) => newer.includes(fact));
  if (!lens || lens.older.length > 1) return false;
  const [older] = lens.older;
  if (facts[older] === null) return false;
  return lens.up(facts[older]).includes(FAILED) || isUntranslated(facts, older);
}

/** Each fact that some version has in parts, with how it is cut and joined, and the text `between` the parts. */
export const WHOLES = new Map(
  LENSES.flatMap(({ since, older, newer, up, down, between }) => {
    if (newer.length > 1)
      return [[older[0], { since, parts: newer, cut: up, join: down, between }]];
    if (older.length > 1)
      return [[newer[0], { since, parts: older, cut: down, join: up, between }]];
    return [];
  }),
);
