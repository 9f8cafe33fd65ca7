// Chooses edits. Everybody works on the same few records, so that writes from different versions
// keep meeting in one field.
import { isDeepStrictEqual } from "node:util";
import { getPath } from "../harness/basics.js";
import { hasParts } from "../oracle/intent.js";
import { DOOM } from "../oracle/model.js";
import { DEFAULTS, fieldsOf, homeOf, worksAt } from "../oracle/museum.js";

export const WORKS = ["w0", "w1", "w2", "w3", "w4", "w5"];
/** The one work that is deleted and restored. */
const TRANSIENT = "w5";
/** With this many items in a work, or drafts, a client deletes one instead of adding one. */
const ENOUGH_ITEMS = 3;

const WORDS = ["Ash", "Mary Ann", "Ōtsu", "𝒳 🏺", 'a"b\\c', "nul\0", "", " pad ", "x / y", "AB-7"];
const word = (rng) => rng.pick(WORDS) + (rng.chance(0.5) ? rng.below(1000) : "");
const words = (rng) => Array.from({ length: rng.below(6) }, () => word(rng));
const oneOf =
  (...values) =>
  (rng) =>
    rng.pick(values);
const whole = (rng) => rng.below(100_000);

// By fact. Any other is a word.
const VALUES = {
  acquired: oneOf("1999-12-31T23:59:59.250+05:30", "2024-02-29T00:00:00Z"),
  notes: (rng) => rng.pick([{ a: [1, null, { b: word(rng) }] }, { "x.y": false }, [], 0, "text"]),
  wing: oneOf("east", "west"),
  shelf: oneOf(0, -1, Number.MAX_SAFE_INTEGER, Number.MIN_SAFE_INTEGER),
  weight: oneOf(0.1, 1e300, 5e-324, -2.5, 2 ** 53),
  maker: (rng) => words(rng).join(" / "),
  accession: (rng) => rng.pick([`GV-${whole(rng)}`, "gv-1", "GV-", word(rng)]),
  fund: oneOf("GV", "ABC", "x"),
  serial: (rng) => rng.pick([`00${whole(rng)}`, "7b", "AB-7"]),
  remark: oneOf("good", " FINE ", "Scuffed", "a bit worn", "broken", "ask Sam", "", "?"),
  state: oneOf("good", "worn", "broken", "unknown"),
  grade: oneOf("good", "mint", "damaged", "unknown"),
  donor: (rng) => words(rng).join(" "),
  curators: words,
  materials: words,
  fragile: oneOf(true, false),
  insured: oneOf(true, false),
  handling: oneOf("normal", "gloves", "crate"),
  dated: oneOf("1850", "-44", "007", "c. 1850", ""),
  cm: (rng) => whole(rng) / 4,
  ...Object.fromEntries(["year", "mm", "um", "valuation", "days", "hours"].map((f) => [f, whole])),
};

/** Up to three fields, each with a value other than the one shown, which the SDK would not write. */
function chooseSet(rng, version, kind, shown) {
  const set = {};
  for (let left = 1 + rng.below(3); left > 0; left--) {
    const [path, fact] = rng.pick(Object.entries(fieldsOf(version, kind)));
    // No feed says how a write to a deleted record has merged.
    if (shown.id === TRANSIENT && hasParts(fact)) continue;
    const nullable = fact !== "title" && !(fact in DEFAULTS);
    const value = nullable && rng.chance(0.12) ? null : (VALUES[fact] ?? word)(rng);
    if (!isDeepStrictEqual(value, getPath(shown, path))) set[path] = value;
  }
  return set;
}

function itemsOf(view, home, work) {
  if (home.list)
    return work[home.list].map((item) => (typeof item === "string" ? { id: item } : item));
  return view[home.collection].filter((item) => !home.via || item[home.via] === work.id);
}

/** The tag of a client's nth edit. Some are refused, so that others are made on top of rejected ones. */
export const chooseTag = (rng, launch, n) => `${launch}#${n}${rng.chance(0.04) ? DOOM : ""}`;

/** An op on what `view` shows, or nothing. New records get the id `fresh`. */
export function chooseOp(rng, version, view, fresh) {
  const works = view[worksAt(version)];
  if (works.length === 0) return undefined;
  const isGone = !works.some(({ id }) => id === TRANSIENT);
  if (rng.chance(isGone ? 0.05 : 0.005)) {
    return { op: isGone ? "restore" : "delete", kind: "work", id: TRANSIENT };
  }
  const work = rng.pick(works);
  const kind = rng.chance(0.75) ? "work" : rng.pick(["loan", "label", "keyword", "draft"]);
  if (kind === "work")
    return { op: "update", kind, id: work.id, set: chooseSet(rng, version, kind, work) };
  const home = homeOf(version, kind);
  if (!home) return undefined;

  const items = itemsOf(view, home, work);
  const item = rng.pick(items);
  const base = { kind, parent: kind === "draft" ? undefined : work.id };
  const set = (shown) => (kind === "keyword" ? undefined : chooseSet(rng, version, kind, shown));
  if (item && kind !== "keyword" && rng.chance(0.7)) {
    return { ...base, op: "update", id: item.id, set: set(item) };
  }
  if (items.length >= ENOUGH_ITEMS) return { ...base, op: "delete", id: item.id };
  return { ...base, op: "create", id: fresh, set: set({}) };
}
