// Facts that lenses join, and how writes to them merge. It follows spec/lenses.md, sections 4, 6 and 8,
// but for the rules text, sum and set, which the museum does not use.
//
// A *state* maps each fact to `{value, untranslated}`. A *cell* is one write. One that met writes
// which its author had not seen is *contested*, and names the facts whose values it tries to keep.
import { isDeepStrictEqual as same } from "node:util";
import { FAILED, LENSES, fieldsOf } from "./museum.js";

const routes = new Map();

/** The lenses that a write to a fact passes through, each in one direction, and the facts that it sets. */
function routeOf(fact) {
  if (routes.has(fact)) return routes.get(fact);
  const [hops, marks] = [[], new Set([fact])];
  const take = (lens, from, to, run) => {
    if (!from.some((each) => marks.has(each)) || hops.some((hop) => hop.lens === lens)) return;
    hops.push({ lens, from, to, run });
    for (const each of to) marks.add(each);
  };
  for (const lens of LENSES.toReversed()) take(lens, lens.newer, lens.older, lens.down);
  for (const lens of LENSES) take(lens, lens.older, lens.newer, lens.up);
  return routes.set(fact, { hops, marks }).get(fact);
}

/** Reports whether a write to a fact sets another, or that is the same. */
export const marks = (fact, other) => routeOf(fact).marks.has(other);

/** The version that introduced a fact. */
const since = (fact) => LENSES.find((lens) => lens.newer.includes(fact))?.since ?? 1;

/** The facts that lenses join, in the order of their slots: by version, and then by name. */
export const JOINED = [...new Set(LENSES.flatMap((lens) => [...lens.older, ...lens.newer]))]
  .sort()
  .sort((a, b) => since(a) - since(b));

/** The first fact that is joined to this one, by lenses that pass a test. */
function rootOf(fact, follows = () => true) {
  const lens = LENSES.find((each) => each.newer.includes(fact) && follows(each));
  if (lens) return rootOf(lens.older[0], follows);
  return LENSES.find((each) => each.older.includes(fact) && follows(each))?.older[0] ?? fact;
}

export const familyOf = (fact) => rootOf(fact);
const fieldOf = (fact) => rootOf(fact, (lens) => lens.older.length + lens.newer.length === 2);
const FAMILIES = new Map(
  JOINED.map((name) => [name, JOINED.filter((fact) => familyOf(fact) === name)]),
);

/** A family never changes: a write returns another. */
export class Family {
  constructor(name, mmPerCm) {
    this.facts = FAMILIES.get(name);
    this.state = Object.fromEntries(this.facts.map((fact) => [fact, held(null)]));
    Object.assign(this, { mmPerCm, cells: [], alive: [] });
  }

  /**
   * `by` describes the edit: its `position`, `author` and `version`, the position that it had `seen`,
   * whether it `saw` a later cell all the same, whether its op `follows` a pending edit in any field,
   * and the catalog's `head` and `latest` version.
   */
  write(fact, value, base, by) {
    const cell = { fact, value, by };
    const met = this.alive.filter((other) => routeOf(fact).marks.has(other.fact));
    const rivals = met.filter((c) => c.by.position > by.seen && (isMerged(c) || !by.saw(c.by)));
    const isRebased = base !== undefined && this.#rebase(cell, base, met);
    if (base !== undefined && !isRebased && rivals.length > 0)
      this.#contest(cell, base, met, rivals);
    const between = !cell.contested && separatorInParts(cell, met);
    const horizon = Math.max(by.latest, by.version);
    if (between) Object.assign(cell, { contested: [fact], horizon, tracked: true });

    const next = Object.assign(new Family(familyOf(fact), this.mmPerCm), this);
    let replayed = [cell];
    const last = met.at(-1);
    const follows = last?.fact === fact && last.by.author === by.author && same(last.value, base);
    const isAlike =
      follows &&
      cell.rebased === last.rebased &&
      cell.contested?.every((f) => last.contested?.includes(f));
    const readsIt = (c) => c.contested && reach(c).reads.some((f) => routeOf(fact).marks.has(f));
    const isRead = this.alive.slice(this.alive.indexOf(last) + 1).some(readsIt);
    const joins = cell.tracked
      ? last.tracked && last.fact === fact && count(last.value, between) === count(value, between)
      : isAlike && isMerged(last) && !isRead && !takesBack(last.base, base, value);
    if (joins) {
      // It takes the place of its author's last write, and of that one's base.
      cell.contested = last.contested;
      [cell.base, cell.horizon] = [last.base, Math.max(cell.horizon, last.horizon)];
      const at = this.cells.findLastIndex((step) => step.cell === last);
      replayed = [...this.cells.slice(at + 1).map((step) => step.cell), cell];
      [next.state, next.cells] = [this.cells[at].before, this.cells.slice(0, at)];
      next.alive = this.alive.filter((other) => other !== last);
    }
    for (const each of replayed) {
      next.cells = [...next.cells, { cell: each, before: next.state }];
      next.state = each.contested ? this.#merge(next.state, each) : this.#set(next.state, each);
    }
    next.alive = survivors([...next.alive, cell]);
    return next;
  }

  /** Reports whether a fact has a value, and to write that again would change another fact. */
  hidesMore(fact, value) {
    const again = this.#set(this.state, { fact, value });
    return same(this.state[fact].value, value) && !same(again, this.state);
  }

  /** Makes a write on top of a pending edit merge by its parts, unless the last cell holds its base. */
  #rebase(cell, base, met) {
    const { fact, by } = cell;
    const [late, last] = [met.filter((c) => c.by.position > by.seen), met.at(-1)];
    const isOnTop =
      late.length > 0 || (by.follows && last) || (by.rests && !same(this.state[fact].value, base));
    if (!isOnTop || late.some((c) => !by.saw(c.by))) return false;
    if (last?.fact === fact && !isMerged(last) && same(last.value, base)) return false;
    const [horizon, reached, parts] = [Math.max(by.latest, by.version), [fact], []];
    for (const { lens, from, to } of routeOf(fact).hops) {
      if (lens.since > horizon || !from.some((each) => reached.includes(each))) continue;
      if (from.length === 1 || to.length > 1) reached.push(...to);
      if (to.length > 1) parts.push(...to);
    }
    if (parts.length === 0 && !Array.isArray(cell.value ?? base)) return false;
    const contested = this.facts.filter((other) => other === fact || parts.includes(other));
    return Object.assign(cell, { base, contested, horizon, rebased: true });
  }

  #contest(cell, base, met, rivals) {
    const { fact, by } = cell;
    const isPart = (other) => routeOf(fact).marks.has(other) && fieldOf(other) !== fieldOf(fact);
    const shown = Object.values(fieldsOf(by.head, by.kind)).filter(isPart);
    const parts = [...shown, ...shown.map(fieldOf)];
    const contested = this.facts.filter(
      (other) =>
        other !== fact &&
        routeOf(fact).marks.has(other) &&
        (rivals.some((c) => c.fact === other || c.contested?.includes(other)) ||
          parts.includes(other)),
    );
    if (!contested.some(isPart)) return;
    Object.assign(cell, {
      base,
      contested,
      horizon: Math.max(by.latest, by.version, ...contested.map(since)),
    });
  }

  #set(state, { fact, value }) {
    return this.#run({ ...state, [fact]: held(value) }, routeOf(fact).hops);
  }

  #run(state, hops) {
    for (const { from, to, run } of hops) {
      const inputs = from.map((fact) => state[fact].value);
      const outputs = inputs.every((input) => input === null) ? [] : run(...inputs, this.mmPerCm);
      const untranslated = outputs.includes(FAILED) || from.some((f) => state[f].untranslated);
      for (const [i, fact] of to.entries()) state[fact] = held(outputs[i] ?? null, untranslated);
    }
    return state;
  }

  /** Makes the write, and then puts back each contested fact that its author did not change. */
  #merge(before, cell) {
    const set = (state, fact, value, onlyOdd = true) => {
      const next = { ...state, [fact]: held(value) };
      for (const hop of routeOf(fact).hops.filter(({ lens }) => lens.since <= cell.horizon)) {
        const like = hop.to.map((part) => next[part].value);
        const cuts = hop.lens.between && like.length > 1;
        this.#run(next, [
          cuts ? { ...hop, run: (whole) => recut(hop, whole, like, onlyOdd) } : hop,
        ]);
      }
      return next;
    };
    const own = cell.fact;
    const isAsSeen = cell.tracked || (cell.rebased && same(before[own].value, cell.base));
    const base = isAsSeen ? before : set(before, own, cell.base, false);
    const ours = set(base, own, cell.value);
    const fixed = this.facts.filter((fact) => !routeOf(own).marks.has(fact));
    let [after, kept] = [ours, base]; // `kept` is the base with what has been put back
    const byItems = cell.rebased && Array.isArray(cell.value);
    if (byItems)
      after = set(before, own, changed(cell.base ?? [], before[own].value ?? [], cell.value));
    for (const fact of isAsSeen || byItems ? [] : cell.contested.filter((each) => each !== own)) {
      const [b, theirs, o] = [base[fact], before[fact], ours[fact]];
      if ([b, theirs, o].some((each) => each.untranslated) || same(theirs, b)) continue;
      if (!same(o, b) && !same(o, theirs)) continue;
      if (!same(after[fact], theirs)) {
        const next = set(after, fact, theirs.value);
        const undone = set(next, fact, after[fact].value);
        if (next[own].untranslated || !same(undone[own], after[own])) continue;
        if (fixed.some((other) => !same(after[other].value, next[other].value))) continue;
        const shows = (a, b) => (other) => !same(a[other].value, b[other].value);
        const showed = same(o, b) ? this.facts.filter(shows(after, kept)) : [];
        if (!showed.every(shows(next, set(kept, fact, theirs.value)))) continue;
        after = next;
      } else if (!same(o, b) && !same(set(after, fact, theirs.value)[own], after[own])) {
        continue;
      }
      kept = set(kept, fact, theirs.value);
      fixed.push(fact);
    }
    const { changes, later } = reach(cell);
    const written = Object.fromEntries(changes.map((fact) => [fact, after[fact]]));
    return this.#run({ ...before, ...written }, later);
  }
}

const held = (value, untranslated = false) => ({ value, untranslated });

const isMerged = (cell) => cell.contested && !cell.tracked;
const count = (text, between) => (text ?? "").split(between).length - 1;

/** The separator of a whole that is written, if the last cell of a part other than the rest holds it, or a part has a cell and the whole fails its pattern. */
function separatorInParts({ fact, value, by }, met) {
  const holdsIt = ({ lens, to }) =>
    lens.between &&
    lens.since <= Math.max(by.latest, by.version) &&
    to.length > 1 &&
    to.some((part) => {
      const last = met.findLast((cell) => cell.fact === part);
      if (last && fact === "accession" && lens.up(value)[0] === null) return true;
      return !["town", "given"].includes(part) && count(last?.value, lens.between) > 0;
    });
  return value !== null && routeOf(fact).hops.find(holdsIt)?.lens.between;
}

/** Cuts a text in the way that agrees best with some parts, or only with parts that the lens would not have made. */
function recut({ lens, run }, whole, like, onlyOdd) {
  const join = (parts) => (run === lens.up ? lens.down : lens.up)(...parts)[0];
  const isOdd = like.some((part) => part !== null) && !same(run(join(like)), like);
  const empty = lens.older[0] === "accession" ? null : ""; // that lens has a pattern
  const cuts = (pieces, left) => [
    [pieces.join(lens.between) || empty, ...Array(left - 1).fill(null)],
    ...pieces.slice(1).flatMap((_, i) => {
      const first = pieces.slice(0, i + 1).join(lens.between) || null;
      return left > 1 ? cuts(pieces.slice(i + 1), left - 1).map((rest) => [first, ...rest]) : [];
    }),
  ];
  const likeness = (part, was) => {
    if (part === null || was === null) return 0;
    if (part === was) return like.length + 1;
    return isOdd && count(part, lens.between) === count(was, lens.between) ? 1 : 0;
  };
  const agreed = (parts) => parts.reduce((sum, part, i) => sum + likeness(part, like[i]), 0);
  const better = (best, cut) => (agreed(cut) > agreed(best) && join(cut) === whole ? cut : best);
  const all = onlyOdd && !isOdd ? [] : cuts(whole.split(lens.between), like.length);
  return all.slice(0, 256).reduce(better, run(whole));
}

/** Returns the index of the former string that each is, or -1: first those that have not moved, then any in order. */
function paired(items, former) {
  const found = items.map(() => -1);
  const join = (i, j) => {
    if (found[i] < 0 && !found.includes(j) && items[i] === former[j]) found[i] = j;
  };
  const [shorter, alike] = [Math.min(items.length, former.length), items.length === former.length];
  for (let i = 0; i < shorter && (alike || items[i] === former[i]); i++) join(i, i);
  for (let n = 1; n <= shorter && items.at(-n) === former.at(-n); n++)
    join(items.length - n, former.length - n);
  for (const i of items.keys()) for (const j of former.keys()) join(i, j);
  return found;
}

/** Makes a change to an array of strings in another. */
function changed(base, theirs, ours) {
  if (same(theirs, base) || same(theirs, ours)) return ours;
  const old = base.map((text) => ({ text }));
  const t = paired(theirs, base).map((j, i) => old[j] ?? { text: theirs[i] });
  const added = t.filter((item) => !old.includes(item));
  const o = paired(ours, base).map((j, i) => {
    const twin = j < 0 ? added.findIndex(({ text }) => text === ours[i]) : -1;
    return twin < 0 ? (old[j] ?? { text: ours[i] }) : added.splice(twin, 1)[0];
  });
  const isInOrder = o
    .filter((item) => old.includes(item))
    .every((item, i, all) => i === 0 || old.indexOf(all[i - 1]) < old.indexOf(item));
  const [lead, other] = isInOrder ? [t, o] : [o, t];
  const isKept = (item) => !old.includes(item) || (t.includes(item) && o.includes(item));
  const first = o.slice(0, 1).filter((item) => isKept(item) && !(isInOrder && old.includes(item)));
  const stays = (item) => isKept(item) && !first.includes(item);
  const merged = lead.filter(stays);
  let next = merged.length;
  for (const item of other.filter(stays).toReversed()) {
    if (merged.includes(item)) next = merged.indexOf(item);
    else merged.splice(next, 0, item);
  }
  return [...first, ...merged].map(({ text }) => text);
}

const isObject = (value) => value?.constructor === Object;

/** Makes a change to a JSON value in another, by section 8.9. Items pair only if they are equal, since none here has two entries. */
export function changedJson(base, theirs, ours) {
  if (isObject(ours) && !same(ours, base) && !same(theirs, base))
    [base, theirs] = [base ?? {}, theirs ?? {}];
  return changedPiece(base, theirs, ours);
}

function changedPiece(base, theirs, ours) {
  if (same(ours, base)) return theirs;
  if (same(theirs, base) || same(theirs, ours)) return ours;
  if ([base, theirs, ours].every(isObject)) {
    const merged = { ...theirs };
    for (const name of Object.keys({ ...base, ...ours })) {
      const sides = [base, theirs, ours].map((side) => side[name] ?? null);
      if (same(sides[0], sides[2])) continue;
      merged[name] = changedPiece(...sides);
      if (merged[name] === null && !(name in ours)) delete merged[name];
    }
    return merged;
  }
  const sides = [base ?? [], theirs ?? [], ours];
  if (!sides.every(Array.isArray)) return ours;
  const texts = sides.map((items) => items.map((item) => JSON.stringify(item)));
  return changed(...texts).map((text) => JSON.parse(text));
}

/** Reports whether the second of two changes may put a part back. No joined fact holds an object. */
function takesBack(first, middle, last) {
  if (typeof last === "number") return first !== middle && middle !== last;
  const texts = [first, middle, last].map((value) => value ?? "");
  if (texts.some((text) => typeof text !== "string") || new Set(texts).size < 3) {
    return restores([first], middle, last);
  }
  const [a, b, c] = texts.map((text) => [...text]);
  for (const [end, drop] of [
    [0, "shift"],
    [-1, "pop"],
  ]) {
    while (a.length > 0 && a.at(end) === b.at(end) && a.at(end) === c.at(end)) {
      for (const characters of [a, b, c]) characters[drop]();
    }
  }
  if (a.length === 0 && c.join("").startsWith(b.join(""))) return false;
  const isWord = /^[A-Za-z0-9]*$/.test([...a, ...b, ...c].join(""));
  return !isWord || a.join("") === texts[0] || a.some((character) => c.includes(character));
}

function restores(earlier, was, now) {
  const lacking = (items, others) => items.filter((item) => !others.some((v) => same(v, item)));
  const itemsOf = (value) => (Array.isArray(value) ? value : []);
  const others = lacking(earlier, [was]);
  if (others.some((value) => same(value, now))) return true;
  if (!Array.isArray(was)) return false;
  const gone = lacking(others.flatMap(itemsOf), was);
  const [removed, added] = [lacking(was, itemsOf(now)), lacking(itemsOf(now), was)];
  if (lacking(added, gone).length < added.length) return true;
  if (gone.length === 0 || removed.length === 0 || added.length === 0) return false;
  return removed.length > 1 || added.length > 1;
}

/** The facts that a contested cell reads and may change, and the hops of lenses that came after it. */
function reach({ fact, contested, horizon }) {
  const all = [fact, ...contested].flatMap((start) => routeOf(start).hops);
  const hops = all.filter(({ lens }) => lens.since <= horizon);
  return {
    reads: [fact, ...contested, ...hops.flatMap(({ from, to }) => [...from, ...to])],
    changes: [fact, ...hops.flatMap(({ to }) => to).filter((f) => routeOf(fact).marks.has(f))],
    later: all.filter(({ lens }) => lens.since > horizon),
  };
}

/** The cells on which some fact depends. Only these can be contested. Views never use them. */
function survivors(cells) {
  const depends = {};
  const flow = (from, to, ...more) => {
    const union = [...new Set([...more, ...from.flatMap((fact) => depends[fact] ?? [])])];
    for (const fact of to) depends[fact] = union;
  };
  for (const cell of cells) {
    const plain = { reads: [], changes: [cell.fact], later: routeOf(cell.fact).hops };
    const { reads, changes, later } = cell.contested ? reach(cell) : plain;
    flow(reads, changes, cell);
    for (const { from, to } of later) flow(from, to);
  }
  const needed = new Set(Object.values(depends).flat());
  return cells.filter((cell) => needed.has(cell));
}
