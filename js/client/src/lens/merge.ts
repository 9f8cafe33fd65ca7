// How a write joins the cells of its record. There are three ways.
//
// - Usually it is a plain cell, and replaces what was there.
// - If its field has a merge rule, and the last write there was to the same slot, the two are merged
//   at once. That needs no lens, so no amendment can change it, and one cell is kept.
// - If it meets unseen writes through a lens, it keeps its base and names the contested slots, and
//   the fold merges them whenever the record is read (contest.ts). So does one whose merge is too large
//   to make at once.

import { entry, equal } from "../data.js";
import { additionsLeft, isAddition, isCut, reword, takenAdditions } from "./additions.js";
import {
  counter,
  mayRespell,
  merges,
  newShares,
  piecesOf,
  sharesLeft,
  takenBack,
  takeShares,
  unaltered,
} from "./agreed.js";
import { ArrayChange, isNote, keyedForm } from "./authors.js";
import { MAX_SLOTS, type Era, type Slot, type Value } from "./catalog.js";
import {
  Chain,
  CHAINED,
  lastOfEachEdit,
  makeCell,
  OVERWRITE,
  saw,
  STALE_SEQ,
  SEQ_SPAN,
  stampOf,
  unseenIn,
} from "./conflict.js";
import { contestsLike, stampsLostTo, unmarked, writersOf, type Conflict } from "./conflict.js";
import { keyed } from "./composite.js";
import { Contest } from "./contest.js";
import { applyDiff, diffSize, isFill, makeDiff, sizeOf, utf8Length, type Diff } from "./diff.js";
import { dependencies, fold } from "./fold.js";
import { GUESSED, identify } from "../expr/items.js";
import { at } from "./itemwise.js";
import { carries, followsPending, hasPieces, isRebased, mergeChanges } from "./rebase.js";
import { blameAuthor, partsOf, REBASING, RETRY_LAUNCH } from "./rebase.js";
import { CREATE, isDisputed, NOBODY, repeated, UPDATE } from "./record.js";
import type { Cell, Fields, Op, Origin, Share, SlotValue, Stamp } from "./record.js";
import type { Hop, SlotNode } from "./route.js";
import { MAX_MERGED_BYTES, roomFor, slackOf, tooBulky } from "./rules.js";
import { affordable, keyOf, LAST, merge, SET, SUM, TEXT, type Rule } from "./rules.js";
import type { Shape } from "./shape.js";
import { isStray, retriedSides, strays } from "./stray.js";
import {
  adds,
  addsUp,
  comesFromFiner,
  figure,
  finest,
  formsOf,
  fractionsOf,
  isFiner,
  scaleOf,
  sums,
  superseded,
} from "./sums.js";
import { hasStrangers, sure } from "./sure.js";
import { surveyOf, type Survey } from "./survey.js";
import {
  empties,
  isPublished,
  isTracked,
  pushTracked,
  remembers,
  track,
  TRACKING,
  trackWhole,
} from "./track.js";
import { cutsAddition, takesBack } from "./undo.js";
import { holds } from "./values.js";

type Nodes = ReadonlyMap<Slot, SlotNode>;

/** What a write needs to know of the catalog. */
export interface Rules {
  readonly nodes: Nodes;
  /** Returns the catalog as it stood at an edit's place in the log. */
  era(from: Origin): Era;
  /** Returns the rule for a slot at an edit's place in the log. */
  rule(slot: Slot, from: Origin): Rule;
  shape(version: number, table: Slot): Shape | undefined;
  /** Reports whether a server has added a write to the move of an item. */
  restates(cell: Cell): boolean;
}

// What one write adds in conflicts is bounded by its own size. The first conflict that a cell loses
// holds its value, which its own writer has paid for, and likewise the first that it wins. All else
// comes out of an allowance, or many small edits over one large value would each copy it. A write whose
// allowance falls short has one conflict instead, which is CHAINED.
const ALLOWANCE_BYTES = 2 << 10;
/** Times the size of the write's value. */
const ALLOWANCE_FACTOR = 8;
/** What a stamp takes besides its names. */
const STAMP_BYTES = 24;
/** The most losers that the conflicts of a write name, and the most cells in their context. */
const LISTED_CELLS = 32;

// Both values of a merge that clashed are new, so no chain could share them. If the allowance falls short, the merge is deferred.
/** For the first op of an edit, and half of that for the second, and so on. */
const CLASH_ALLOWANCE_BYTES = 8 << 10;
/** Values up to this size take nothing from it. */
const SMALL_VALUE_BYTES = 256;

/** How many conflicts over shares one write can have. Each holds its base and its value. */
const MAX_TAKEN_SHARES = 4;
/** Bounds what a cell spends on naming its writers. A counter may have thousands that have all missed each other. */
const MAX_EARLIER = 256;

/** The most conflicts that a write has for being disputed. */
const MAX_DISPUTES = 4;

/** The conflicts in one list are a sequence, in which each record has a chain. */
const sequences = new WeakMap<Conflict[], Map<string, Chain>>();

/** Appends the cell for one set of an op, and its conflicts if they are wanted. It does not prune. */
export function join(
  rules: Rules,
  cells: Cell[],
  set: SlotValue,
  op: Op,
  index: number,
  from: Origin,
  conflicts?: Conflict[],
): void {
  const cell = makeCell(from, set.slot, set.value);
  const node = rules.nodes.get(set.slot);
  if (node?.condition) return void cells.push(cell); // a pin, which only follows from the create's other sets
  const fillsPart =
    node?.part && op.kind === CREATE && equal(set.value, node.def.default) && isFill(set);
  if (fillsPart && lastOverwritten(cells, node) < 0)
    return void cells.push({ ...cell, base: set.base });
  if (node && isStale(cells, node, set, op, from)) op = { ...op, follows: [[0, STALE_SEQ, false]] };
  // Without a base nothing merges, so meeting others matters only if conflicts are wanted.
  const mayMeetAny =
    set.base || (conflicts && (node?.def.type.of || (cells.at(-1)?.position ?? 0) > from.seen));
  const write = node && mayMeetAny && new Write(rules, cells, node, cell, op, from);
  const horizon = node?.def.type.of && Math.max(rules.era(from).latest, from.version);
  const last = write && conflicts && horizon && cells[lastOverwritten(cells, node)];
  if (last && keyedForm(node, horizon)) {
    const sides = [knownBase(cells, node, set), set.value] as const;
    write.items = new ArrayChange(rules.nodes, rules.era(from), node, op, from, last, ...sides);
  }
  const isAdrift = write && set.base && write.isAdrift(set.base);
  if (isAdrift) conflicts?.push(...write.findCarried(set.base!, conflicts));
  const earlier = conflicts?.length;
  const isMet = !write || (isAdrift && write.rebase(set.base!, index));
  const base = !isMet && write.meet(set, index, conflicts) ? set.base : undefined;
  let kept = horizon ? track(cells, cell, node!, horizon, base) : cell;
  if (node?.route[0] && node.def.type.kind === "string")
    kept = trackWhole(rules.nodes, cells, cell, rules.era(from));
  // A conflict that no merge can hide says enough.
  const isTold = conflicts?.length !== earlier && (!kept.contested || isTracked(kept));
  if (conflicts && horizon && !isTold && (kept.contested || !set.base)) {
    conflicts.push(
      ...doubt(rules.nodes, rules.era(from), cells, kept, kept.horizon ?? horizon, op),
    );
  }
  if (!node) return void cells.push(kept);
  if (conflicts && (isDisputed(op, set.slot) || (write && write.refills(set, kept))))
    new Write(rules, cells, node, cell, op, from).listDisputes(set, conflicts, earlier!);

  // The cell takes over what those before it knew of other people's work. A caller that wants no conflicts
  // does not keep its cells, and needs only what colleagues have added, so it passes the shares on as they are.
  const fresh = write && conflicts ? write.newShares(set, index, merges(kept)) : [];
  const names = write && conflicts && write.namer(kept);
  if (write && names) fresh.push(...write.twinShares(set, index, names));
  const inherited = takeShares(cells, node);
  const passed = inherited.filter((share) => !isNote(share));
  const notes = (write && write.items?.notesLeft(inherited.filter(isNote))) || [];
  const isSeen = (stamp: Stamp) => saw(from, stamp, op.follows);
  const [old, cuts] = [passed.filter((s) => !isCut(s) && !isStray(s)), passed.filter(isCut)];
  let stray = passed.find(isStray);
  if (write && stray && stray.position > from.seen) write.stray = stray;
  const missedCut = cuts.filter((cut) => !isSeen(cut)).slice(0, 1);
  const isText = conflicts && rules.rule(node.slot, from) === TEXT;
  if (write && isText && set.base && write.isOnTop()) {
    write.findRetried(set, index, conflicts, earlier!);
    if (strays(cells, node, set, from.seen))
      stray = { ...stampOf(cell), slot: set.slot, pieces: false };
  }
  const former = isText ? knownBase(cells, node, set) : undefined;
  const change = former === undefined ? former : reword(former, set.value);
  const mayCut = change ? change[1].size > 0 : isText && lastOverwritten(cells, node) >= 0;
  const replaced = merges(kept) ? lastOfSlot(cells, set.slot) : undefined;
  if (horizon && empties(node, kept, horizon)) {
    // A restatement that writes null spares the last edit of each other author, who may yet have to be told of a loss.
    const met = cells.filter(({ slot }) => node.marks.has(slot));
    const spared = kept.value === null && rules.restates(kept) ? met : [];
    const last = new Map(spared.map(({ author, position }) => [author, position]));
    last.delete(from.author);
    const others = cells.filter(
      (c) => !node.marks.has(c.slot) || last.get(c.author) === c.position,
    );
    cells.splice(0, cells.length, ...others, makeCell(from, set.slot, kept.value));
  } else if (write && sums(kept)) write.pushSum();
  else if (!write || !kept.contested || isTracked(kept)) push(rules.nodes, cells, kept);
  else if (write.append(old)) {
    for (const c of conflicts?.slice(earlier) ?? [])
      if (c.won.contested && !isTracked(c.won)) c.won = { ...c.won, apart: true };
  }
  const pushed = cells.at(-1)!;
  if (write && replaced?.with && pushed.with) write.nameEarlier(pushed, replaced);
  if (!fresh[0] && !passed[0] && !change && !mayCut && !notes[0]) return;
  if (!conflicts) return void (cells[cells.length - 1] = { ...pushed, shares: passed });
  const [others, words] = [old.filter((share) => !isAddition(share)), new Set<string>()];
  if (write && merges(pushed)) {
    const taken = others[0] ? write.takenShares(others, takenBack(pushed, set)) : [];
    if (names && others[0]) taken.push(...write.takenTwins(others, pushed, set, names));
    taken.push(...write.takenAdditions(old, set, index, words, missedCut.length > 0));
    write.listTaken(taken, set, conflicts, earlier!);
    if (old[0] && from.launch && takenBack(pushed, set).size > 0)
      write.listRespelled([...others, ...old.filter(isAddition)], set, index, conflicts, earlier!);
  }
  const ends = (share: Share, key: string) => words.has(key) || isSeen(share);
  const isOwn = (share: Share) => share.position > from.seen && isSeen(share);
  const shares = fresh[0] || others[0] ? sharesLeft(pushed, set, fresh, others, isOwn) : [];
  shares.push(...additionsLeft(pushed, change, fresh, old.filter(isAddition), ends, isSeen));
  // A cut takes the place of those that its author had seen, since whoever has missed those has missed this one too.
  if (mayCut) shares.push({ ...stampOf(cell), slot: set.slot, pieces: true }, ...missedCut);
  else shares.push(...cuts);
  if (stray) shares.push(stray);
  shares.push(...notes);
  if (shares[0]) cells[cells.length - 1] = { ...pushed, shares };
}

/**
 * Reports whether an HTTP writer's set has another base than what that writer last wrote there, after its cursor. The
 * writer may serve many forms at once, so the write then counts as another writer's would.
 */
function isStale(cells: Cell[], node: SlotNode, set: SlotValue, op: Op, from: Origin): boolean {
  if (from.launch || !set.base || op.follows?.[0]) return false;
  for (let i = cells.length - 1; i >= 0 && cells[i].position > from.seen; i--) {
    const { launch, subject, author, slot, position, value } = cells[i];
    if (launch || subject !== from.subject || author !== from.author || !node.marks.has(slot))
      continue;
    const isBase = slot === set.slot && equal(value, applyDiff(set.base, set.value));
    return position !== from.position && !isBase;
  }
  return false;
}

/** Returns the names of an array's items, by their keys as pieces. */
type Namer = (array: Value) => Map<string, Value>;

/** Returns the value that a write changes: its base, or else what its slot holds, if that takes no lens to tell. */
function knownBase(cells: Cell[], node: SlotNode, { base, value }: SlotValue): Value | undefined {
  if (base) return applyDiff(base, value);
  const last = cells[lastOverwritten(cells, node)];
  return last?.slot === node.slot && !last.contested ? last.value : undefined;
}

function lastOfSlot(cells: readonly Cell[], slot: Slot): Cell | undefined {
  let i = cells.length - 1;
  while (i >= 0 && cells[i].slot !== slot) i--;
  return cells[i];
}

/**
 * Returns the conflict of a write whose items cannot be followed for sure, with the other version's last write. Its winner is
 * a tracked cell, as no other's is. Only a lens knows what it remembers, and its key may be amended, so `merged` decides whether that is shown.
 * If the write has kept no base, the winner's is null, and the array that it replaced is worked out when the conflict is read.
 */
function doubt(
  nodes: Nodes,
  era: Era,
  cells: Cell[],
  cell: Cell,
  horizon: number,
  op: Op,
): Conflict[] {
  const { route, marks } = nodes.get(cell.slot)!;
  const hops = route.filter((hop) => remembers(hop, horizon));
  if (hops.length === 0) return [];
  const keys = hops.flatMap(({ from, to }) => era.keys?.[Math.max(from[0].slot, to[0].slot)] ?? []);
  const other = cells.filter(({ slot }) => slot !== cell.slot && marks.has(slot)).at(-1);
  const { value, base = makeDiff(null, value) } = cell;
  const seen = applyDiff(base, value);
  const isSure = (key?: string) => sure(seen, value, [key]) === seen;
  if (!other) return [];
  if (cell.contested ? [undefined, ...keys].every(isSure) : !keys[0] && !hasStrangers(value))
    return [];
  const won: Cell = { ...unmarked([cell])[0], base, contested: [[cell.slot, TRACKING]], horizon };
  return [inDoubt(nodes, cells, other, won, op)];
}

/** Returns a conflict with a cell that the winner's author may have seen. It has its context if the allowance can pay for that. */
function inDoubt(nodes: Nodes, cells: Cell[], other: Cell, won: Cell, { table, id }: Op): Conflict {
  const limit = ALLOWANCE_BYTES + ALLOWANCE_FACTOR * (sizeOf(won.value) + diffSize(won.base));
  const left = limit - sizeOf(other.value, limit);
  const lost = makeCell(other, other.slot, left < 0 ? null : other.value);
  if (left < 0) lost.omitted = true;
  const fits = (some: Cell[]) =>
    some.length <= LISTED_CELLS && some.reduce((sum, c) => sum + cellBytes(c, limit), 0) <= left;
  let before = dependencies(nodes, new Contest(nodes, won).from, cells, LISTED_CELLS + 1);
  if (!fits(before)) before = recent(cells, nodes.get(won.slot)!);
  const context = before.length > 0 && fits(before) && { before: unmarked(before) };
  return { kind: OVERWRITE, table, id, lost, won, ...context };
}

/**
 * Returns a shorter context: the cells that a write overwrites, from where each of their slots is written for the last time.
 * The first of each slot is made plain, since it has all that only its version shows. There is none if such a cell had raced.
 */
function recent(cells: Cell[], { marks }: SlotNode): Cell[] {
  const met = cells.filter(({ slot }) => marks.has(slot));
  const lasts = new Map(met.map(({ slot }, i) => [slot, i]));
  const rest = met.slice(Math.min(...lasts.values()));
  const firsts = [...lasts.keys()].map((slot) => rest.find((c) => c.slot === slot)!);
  if (firsts.some((c) => c.contested && !isTracked(c))) return [];
  return rest.map((c) => (firsts.includes(c) ? makeCell(c, c.slot, c.value) : c));
}

/** Returns about how much a cell takes in a conflict, or something over a limit. */
const cellBytes = (c: Cell, limit: number) =>
  STAMP_BYTES + utf8Length(c.subject + c.author) + sizeOf(c.value, limit) + diffSize(c.base);

const bytesOf = (conflicts: Conflict[]) =>
  conflicts
    .flatMap(({ before = [], lost, won }) => [...before, lost, won])
    .reduce((sum, cell) => sum + cellBytes(cell, Infinity), 0);

/** Returns the cell that a write would add to some others, which it leaves as they are. */
export function merging(rules: Rules, cells: readonly Cell[], set: SlotValue, from: Origin): Cell {
  const cell = makeCell(from, set.slot, set.value);
  const op: Op = { kind: UPDATE, table: 0, id: "", sets: [set] };
  new Write(rules, [...cells], rules.nodes.get(set.slot)!, cell, op, from).meet(set, 0, undefined);
  return cell;
}

/** One set of an op, on its way into a record. It fills in its cell. */
class Write {
  /** It was merged at once, and may have undone a part of the other side's change. */
  private clashed = false;
  /** It would have been merged at once, but for the size of what it met. */
  private deferred = false;
  /** The last of its text, if that is later than its cursor. */
  stray?: Share;
  /** It is set if conflicts are wanted, and its items have ids in some version. */
  items?: ArrayChange;
  /** The units of the lenses at the edit's place in the log. */
  private readonly measured = ({ slot }: SlotNode) => this.rules.era(this.from).units?.[slot];

  constructor(
    private readonly rules: Rules,
    private readonly cells: Cell[],
    private readonly node: SlotNode,
    private readonly cell: Cell,
    private readonly op: Op,
    private readonly from: Origin,
  ) {}

  /** Reports whether the write neither merged at once nor had a rival. */
  meet({ base, value }: SlotValue, index: number, conflicts: Conflict[] | undefined): boolean {
    const merged = base && (this.mergeAtOnce(base, index) || this.mergeOntoNothing(base));
    if (merged && !this.clashed) return false;
    const { cells } = this;
    const survey = surveyOf(cells);
    const early = this.ask(survey, "rivals", () => this.addRivals([], 0, survey.length));
    const rivals = this.addRivals([...early], survey.length, cells.length);
    if (base && !merged && rivals.length === 0 && this.contestNothing(base)) return true;
    const met = base && !merged ? [...rivals, ...this.ground(base)] : [];
    if (met.length > 0) this.contest(base!, met);
    if (conflicts && rivals.length > 0) this.findConflicts(value, conflicts);
    return !merged && rivals.length === 0;
  }

  /** Adds the rivals between two indexes to some others. It takes one of each kind, since only their slots matter. */
  private addRivals(rivals: Cell[], start: number, end: number): Cell[] {
    for (let at = start; at < end; at++) {
      const cell = this.cells[at];
      let i = Math.min(rivals.length, LISTED_CELLS);
      while (i > 0 && !contestsLike(rivals[i - 1], cell)) i--;
      if (i === 0 && this.rivals(cell)) rivals.push(cell);
    }
    return rivals;
  }

  /** Asks a survey something that is the same for each write to this slot whose author has seen the same. */
  private ask<T>(survey: Survey, topic: string, find: () => T): T {
    const { subject, author, launch, seq, seen } = this.from;
    const sight = [subject, author, launch, Math.floor(seq / SEQ_SPAN), seen, this.op.follows];
    return survey.answer(() => JSON.stringify([topic, this.node.slot, sight]), find);
  }

  /** Returns the shares that come of the write, once it has been merged or contested, if it is. */
  newShares(set: SlotValue, index: number, isMerged: boolean): Share[] {
    const { rules, cells, node, from } = this;
    const rule = rules.rule(node.slot, from);
    if ((rule !== SET && (rule !== TEXT || !isMerged)) || node.def.type.keyed) return [];
    const base = knownBase(cells, node, set);
    if (base === undefined) return [];
    return newShares(
      from,
      [base, set.value],
      node,
      rule,
      index,
      isMerged ? this.unseenValues() : [],
    );
  }

  /**
   * Two apps that each add an item with one name have one item between them, and so shares in it. This returns what
   * names each item, which is its id, or its key if it has no id or one made from that, if the write's cell merges in a slot whose items have ids. A guess is no name.
   */
  namer(cell: Cell): Namer | undefined {
    const { rules, node, from } = this;
    const isKeyed = (slot: Slot) => rules.nodes.get(slot)?.def.type.keyed;
    const keyed = [node.slot, ...(cell.contested ?? []).map(([slot]) => slot)].find(isKeyed);
    if (!keyed || !merges(cell)) return undefined;
    const key = rules.era(from).keys?.[keyed];
    return (array) =>
      new Map(
        piecesOf(array)
          .filter((item) => !`${at(item, "id")}`.startsWith(GUESSED))
          .map((item) => {
            const [id, name] = [at(item, "id"), key ? at(item, key) : null];
            return id === null || (name !== null && id === identify([[{ name }], "name"])[0].id)
              ? name
              : id;
          })
          .flatMap((name) => (name === null ? [] : [[keyOf(name), name] as const])),
      );
  }

  /** Returns the shares of the items that the write adds, and that an unseen cell has too. */
  twinShares({ slot, base: diff, value }: SlotValue, index: number, names: Namer): Share[] {
    const [base, added, shares] = [applyDiff(diff!, value), names(value), [] as Share[]];
    for (const key of names(base).keys()) added.delete(key);
    let [room, compared] = [roomFor(base, value, index), 0];
    let ownRoom = room;
    // An item that the author has removed is gone, although an earlier cell still holds it.
    const passOwn = (own: Cell) => {
      if (ownRoom < 0) return;
      const former = applyDiff(own.base!, own.value);
      if ((ownRoom -= sizeOf(former) + sizeOf(own.value)) < 0) return;
      const has = names(own.value);
      for (const key of names(former).keys()) if (!has.has(key)) added.delete(key);
    };
    for (const [stamp, , theirs] of added.size > 0 ? this.unseenValues(passOwn) : []) {
      if (++compared > LISTED_CELLS || (room -= sizeOf(theirs, room)) < 0) break;
      const has = names(theirs);
      const pieces = [...added].flatMap(([key, name]) => (has.has(key) ? [name] : []));
      for (const who of pieces.length > 0 ? [this.from, stamp] : [])
        shares.push({ ...stampOf(who), slot, pieces });
      for (const key of has.keys()) added.delete(key);
    }
    return shares;
  }

  /** Returns the shares of the items that the write's author has removed unseen. `cell` is the write's, after absorbing. */
  takenTwins(shares: Share[], cell: Cell, set: SlotValue, names: Namer): Share[] {
    if (this.from.launch === 0) return [];
    const [had, began] = [set, cell.contested ? cell : set].map(({ base, value }) =>
      names(applyDiff(base!, value)),
    );
    const has = names(set.value);
    const isRemoved = (key: string) => had.has(key) && began.has(key) && !has.has(key);
    return shares.filter((s) => !this.saw(s) && piecesOf(s.pieces).map(keyOf).some(isRemoved));
  }

  /** Ranges over the values that the write meets unseen, the latest first. `passOwn` is given its author's contested cells among them. */
  private *unseenValues(passOwn?: (cell: Cell) => void): Iterable<[Stamp, SlotNode, Value]> {
    const { rules, cells, node } = this;
    for (let i = cells.length; (i = lastOverwritten(cells, node, i)) >= 0;) {
      const [cell, stamp] = [cells[i], this.unseen(cells[i]).at(-1)];
      if (stamp) yield [stamp, rules.nodes.get(cell.slot)!, cell.value];
      if (!cell.contested || cell.position <= this.from.seen) return;
      if (!stamp) passOwn?.(cell);
    }
  }

  /** Names in the write's cell the writes, other than its `with`, that it includes because it has taken the place of a merged one. */
  nameEarlier(cell: Cell, replaced: Cell): void {
    const { subject, author } = cell.with!;
    const earlier = [...(replaced.earlier ?? []), replaced.with!].filter(
      (s) => !this.saw(s) && (s.subject !== subject || s.author !== author),
    );
    if (earlier[0]) cell.earlier = earlier.slice(-MAX_EARLIER);
  }

  /** Returns the shares that the write's author has removed unseen. */
  takenShares(shares: Share[], removed: Set<string>): Share[] {
    const { rules, node, from } = this;
    if (removed.size === 0) return [];
    const taken = shares.map(({ pieces }) =>
      piecesOf(pieces)
        .map(keyOf)
        .filter((key) => removed.has(key)),
    );
    const holders = new Map<string, number>();
    for (const key of taken.flat()) holders.set(key, (holders.get(key) ?? 0) + 1);
    const takesBack = shares.some(
      (share, i) => taken[i][0] && share.position > from.seen && this.saw(share),
    );
    // An HTTP writer may have given no cursor. If only one write has added a piece, its base shows that it saw that one.
    const isMissed = (key: string) => from.launch !== 0 || holders.get(key)! > 1;
    return shares.filter((share, i) => {
      const isRespelled =
        takesBack &&
        node.def.type.kind === "array" &&
        unaltered(rules.nodes.get(share.slot)!) !== unaltered(node) &&
        !this.mayRespell(share);
      return (!share.pieces || isRespelled || taken[i].some(isMissed)) && !this.saw(share);
    });
  }

  takenAdditions(
    old: Share[],
    set: SlotValue,
    index: number,
    words: Set<string>,
    hasMissedCut: boolean,
  ): Share[] {
    const [{ rules, cells, from }, isOnTop] = [this, this.isOnTop()];
    const rule = rules.rule(set.slot, from);
    if (from.launch === 0 || (rule !== TEXT && (rule !== SET || !isOnTop))) return [];
    const saw = (stamp: Stamp) => this.saw(stamp);
    const write = { nodes: rules.nodes, cells, set, index, rule, seen: from.seen, isOnTop, saw };
    return takenAdditions({ ...write, hasMissedCut, hasStray: !!this.stray }, old, words);
  }

  /**
   * Appends a conflict for each of some shares that the write has taken, unless one from the index `first` on is sure to
   * tell of that already. The lost side is the write's base, so to keep it puts back just what was removed.
   */
  listTaken(shares: Share[], set: SlotValue, conflicts: Conflict[], first: number): void {
    const most = conflicts.length + MAX_TAKEN_SHARES;
    for (const share of shares) {
      if (conflicts.length < most && !tellsOf(conflicts.slice(first), share))
        conflicts.push(this.takenFrom(share, set));
    }
  }

  /** Appends the conflict of a retry with a stray, if their merge has to guess. The write's conflicts start at `first`. */
  findRetried(set: SlotValue, index: number, conflicts: Conflict[], first: number): void {
    const { rules, cells, node, from, stray } = this;
    if (!stray || !repeated(this.op)[0] || from.launch === RETRY_LAUNCH) return;
    const isAlike = ({ slot }: Cell | Share) =>
      node.marks.has(slot) && unaltered(rules.nodes.get(slot)!) === unaltered(node);
    const since = cells.filter((c) => c.position > from.seen && isAlike(c));
    const sides = retriedSides(set, index, isAlike(stray) ? since : undefined);
    if (!sides || tellsOf(conflicts.slice(first), stray)) return;
    const conflict = this.takenFrom(stray, set);
    [conflict.lost.value, conflict.won.value] = sides;
    conflicts.push(conflict);
  }

  private takenFrom(share: Share, { slot, value, base }: SlotValue): Conflict {
    const [{ table, id }, lost] = [this.op, makeCell(share, slot, applyDiff(base!, value))];
    return { kind: OVERWRITE, table, id, lost, won: makeCell(this.from, slot, value) };
  }

  /** Returns the first cell that includes a share, unless that is the write's own, which is the last. */
  private holderOf({ position }: Share): Cell | undefined {
    const { cells, node } = this;
    const holder = cells.find((c) => c.position >= position && node.marks.has(c.slot));
    return holder === cells.at(-1) ? undefined : holder;
  }

  /**
   * Returns the unseen shares whose pieces a lens may spell otherwise. A text repeats its words, so it takes the cell that holds
   * them to tell which copy has gone. Those that one writer has added to one cell count as one share, with the latest stamp.
   */
  private respellings(shares: Share[], told: Conflict[]): [Share, holder?: Cell][] {
    const { rules, node } = this;
    const kindOf = (slot: Slot) => rules.nodes.get(slot)!.def.type.kind;
    const found: [Share, Cell?][] = [];
    for (const share of shares) {
      const isAlike = unaltered(rules.nodes.get(share.slot)!) === unaltered(node);
      if (isAlike || this.saw(share) || tellsOf(told, share)) continue;
      const [holder, words] = [this.holderOf(share), piecesOf(share.pieces)];
      if (kindOf(share.slot) === "array") found.push([share]);
      else if (holder && words[0] && [holder, node].every((c) => kindOf(c.slot) === "string")) {
        const same = found.find(
          ([s, h]) =>
            h === holder &&
            s.slot === share.slot &&
            s.subject === share.subject &&
            s.author === share.author,
        );
        if (!same) found.push([{ ...share, pieces: words }, holder]);
        else {
          const latest = share.position > same[0].position ? share : same[0];
          same[0] = { ...latest, pieces: [...piecesOf(same[0].pieces), ...words] };
        }
      }
    }
    return found;
  }

  /**
   * Appends conflicts with the unseen shares whose pieces a lens may spell otherwise, for a write that removes something. Only that
   * lens can tell whether "gas" is "GAS". So each holds the pieces, and is hidden when it is read unless the write has removed one.
   * The last holds all that are left over. A text that the write has not paid for gives way to the words that are at risk in it.
   */
  listRespelled(
    shares: Share[],
    set: SlotValue,
    index: number,
    conflicts: Conflict[],
    first: number,
  ): void {
    const [start, told, size] = [conflicts.length, conflicts.slice(first), sizeOf(set.value)];
    const [slack, counts] = [slackOf(index), new Map<Cell, (key: string) => number>()];
    let room = ALLOWANCE_BYTES + ALLOWANCE_FACTOR * size;
    let [spare, work, cuts] = [slack >> 1, slack + ALLOWANCE_FACTOR * size, 0];
    for (const copies of reword(applyDiff(set.base!, set.value), set.value)[1].values())
      cuts += copies;
    const all = [...this.unaccounted(shares, set, told, room), ...this.respellings(shares, told)];
    for (let [share, holder] of all) {
      let cost = sizeOf(share.pieces) + (holder ? sizeOf(holder.value) : 0);
      if (cost > room && holder) {
        if (!counts.has(holder))
          counts.set(holder, counter((work -= sizeOf(holder.value)) < 0 ? null : holder.value));
        // Each word comes as often as the write must cut it before it takes an unseen copy.
        const [held, added] = [counts.get(holder)!, counter(share.pieces)];
        const pieces = [...new Set(piecesOf(share.pieces))].flatMap((word) => {
          const others = Math.max(held(keyOf(word)) - added(keyOf(word)), 0);
          return others < cuts ? Array<Value>(others + 1).fill(word) : [];
        });
        if (!pieces[0]) continue;
        [share, holder, cost] = [{ ...share, pieces }, undefined, 0];
        spare -= sizeOf(pieces);
      }
      let last = conflicts.slice(start).find(({ lost }) => lost.position === share.position);
      if (!last && conflicts.length < start + MAX_TAKEN_SHARES)
        conflicts.push(this.takenFrom(share, set));
      last ??= conflicts.at(-1)!;
      if ((room -= cost) < 0 || spare < 0 || !share.pieces) return void delete last.before; // so it is shown
      last.before ??= [];
      if (holder) last.before.push(makeCell(last.lost, holder.slot, holder.value));
      last.before.push(makeCell(last.lost, share.slot, share.pieces));
    }
  }

  /**
   * Returns, if the write takes back pieces that its own backlog has added since, the last plain cell, if it has missed that
   * and its slot may spell them otherwise. That may include a write with no base, of whose additions no share tells.
   */
  private unaccounted(
    shares: Share[],
    set: SlotValue,
    told: Conflict[],
    room: number,
  ): [Share, holder?: Cell][] {
    const { cells, node } = this;
    const holder = cells
      .slice(0, -1)
      .filter((c) => node.marks.has(c.slot) && !c.contested)
      .at(-1);
    if (!holder || this.saw(holder) || !this.mayRespell(holder)) return [];
    const removed = takenBack(cells.at(-1)!, set);
    const pieces = shares
      .filter((share) => share.position > holder.position && this.saw(share))
      .flatMap((share) => piecesOf(share.pieces))
      .filter((piece) => removed.has(keyOf(piece)));
    const share = { ...stampOf(holder), slot: holder.slot, pieces: holder.value } as Share;
    // If it had a base, the room is better spent on what it added.
    const hadBase = shares.some((s) => s.position === holder.position && s.slot === holder.slot);
    if (pieces.length === 0 || tellsOf(told, share) || (hadBase && 2 * sizeOf(holder.value) > room))
      return [];
    return [
      node.def.type.kind === "array" ? [share] : [{ ...share, slot: node.slot, pieces }, holder],
    ];
  }

  private mayRespell({ slot }: Share | Cell): boolean {
    return mayRespell(this.from, this.node, this.rules.nodes.get(slot)!);
  }

  private saw(stamp: Stamp | undefined): boolean {
    return !stamp || saw(this.from, stamp, this.op.follows);
  }

  /**
   * Reports whether the write overwrites, in a cell, something that its author may not have seen. A
   * device's own cell counts if it was merged, since the device may only know it as it was written.
   * It also counts if the op repeats a rejected edit, whose base is older than that cell, or is somebody else's.
   * An HTTP writer may serve several versions, so only its base can tell whether it knew of its own write to another slot.
   */
  private rivals(cell: Cell): boolean {
    if (cell.position <= this.from.seen || !this.node.marks.has(cell.slot)) return false;
    if (this.from.launch === 0 && cell.slot !== this.node.slot) return true;
    return merges(cell) || !this.saw(cell) || repeated(this.op).length > 0;
  }

  /**
   * Returns the last cell that the write overwrites, if the write adds whole numbers to a sum which that
   * cell may hold in finer units. Of 29 units an app sees 2 boxes of 12, and its third box must make 41,
   * and not 36. A write in the finest units is plain, and ends the chain. If there is no such cell, a
   * default may stand for one.
   */
  private finerSum(base: Diff): Cell[] {
    const { rules, cells, cell, node, from } = this;
    if (node.def.type.kind !== "int" || rules.rule(node.slot, from) !== SUM) return [];
    if (cell.value === null || applyDiff(base, cell.value) === null) return [];
    const finer = (slot: Slot) =>
      isFiner(this.measured, rules.nodes.get(slot), node) &&
      (rules.rule(slot, from) === SUM || comesFromFiner(this.measured, node, slot));
    const last = cells[lastOverwritten(cells, node)];
    if (last?.value === null && !last.contested && !last.with) return []; // a sum that was cleared has no remainders
    const holdsFiner = sums(last) && last.contested!.some(([slot]) => finer(slot));
    if (last) return holdsFiner || finer(last.slot) ? [last] : [];
    let start: Cell[] = [];
    for (let older = node.source; older; older = older.source) {
      const { slot, def } = older;
      if (figure(def.default) && finer(slot)) start = [makeCell(NOBODY, slot, def.default!)];
    }
    return start;
  }

  /**
   * Appends the cell of an addition. That takes the place of an earlier one of its slot only if the two
   * together give what they would apart. They need not if a lens clamps the sum, or if it overflows: the
   * earlier one may then have replaced the value that it met, and the two together may not.
   */
  pushSum(): void {
    const { rules, cells, cell, node } = this;
    const met = cells.filter(({ slot }) => node.marks.has(slot));
    let at = met.length - 1;
    while (adds(met[at]) && met[at].slot !== cell.slot) at--;
    const [earlier, i] = [met[at], cells.lastIndexOf(met[at])];
    const isRead = (old: Cell) =>
      cells.slice(cells.lastIndexOf(old) + 1).some((c) => isReadBy(rules.nodes, node, c));
    if (sums(earlier) && earlier.slot === cell.slot && cell.value !== null && !isRead(earlier)) {
      const base = applyDiff(cell.base!, cell.value);
      const extend = cell.current && this.extends();
      const total = merge(SUM, node.def.type, base, earlier.value, cell.value);
      const areDifferences = adds(earlier) && adds(cell);
      if (
        total &&
        (extend ||
          (areDifferences &&
            addsUp(this.measured, node, cell, earlier, met, this.from.seen, this.raced)))
      ) {
        return this.joinSums(i, total[0]);
      }
    }
    if (cell.current && cell.value !== null) {
      for (const old of superseded(this.measured, node, met, isRead))
        cells.splice(cells.lastIndexOf(old), 1);
      return void cells.push(cell);
    }
    this.append([]);
  }

  /**
   * Appends the write's cell in place of the sum at an index. That moves the earlier addition past the cells between them, and
   * fractions may then round another way. So an informed cell keeps the value that was written, and its base gives way.
   */
  private joinSums(i: number, total: Value): void {
    const { cells, cell, node } = this;
    const first = applyDiff(cells[i].base!, cells[i].value);
    for (let j = i; j < cells.length; j++) {
      const { informed, ...rest } = cells[j];
      if (informed && node.marks.has(rest.slot)) cells[j] = rest; // its value has included the earlier addition
    }
    cells.push(cell);
    absorb(cells, i, total);
    const { value, informed } = cell;
    const base = informed && first !== null && merge(SUM, node.def.type, total, first, value);
    if (base) Object.assign(cells.at(-1)!, { value, base: makeDiff(base[0], value), informed });
  }

  /**
   * Appends a contested cell. With no rival it continues none: its author knows how the earlier one merged,
   * and the two together might take back a change that the record held all along. For that reason it also
   * stays apart if it cuts what the earlier one added, unless a colleague may have added that too. None has
   * if the last cell that it has missed may have more copies than its author began with, and no share accounts for them.
   * It reports whether it has cut such a piece.
   */
  append(shares: Share[]): boolean {
    const { rules, cells, cell, node } = this;
    const [rule, last] = [ownRuleOf(cell), cells[lastOverwritten(cells, node)]];
    // A share that a merge has given to both sides shows only that both had the piece. After a stray, so does a
    // forgotten addition, whose author is told.
    const isAdded = (key: string) =>
      shares.some(
        (s) =>
          !this.saw(s) &&
          isAddition(s) === (rule === TEXT) &&
          ((!s.pieces && !this.stray) || counter(s.pieces)(key) > 0) &&
          !cells.some(
            (c) => c.position === s.position && c.slot !== s.slot && node.marks.has(c.slot),
          ),
      );
    const mayBeColleagues = (key: string, copies: number) => {
      const missed = cells.filter((c) => this.misses(c)).at(-1);
      const room = ALLOWANCE_BYTES + ALLOWANCE_FACTOR * sizeOf(cell.value);
      if (!missed) return false;
      const isTelling =
        !missed.contested && !this.mayRespell(missed) && sizeOf(missed.value, room) <= room;
      return (isTelling && counter(missed.value)(key) <= copies) || isAdded(key);
    };
    const mayCut =
      (rule === TEXT || rule === SET) && !node.def.type.keyed && last?.slot === cell.slot;
    const isApart = mayCut && !!last.contested && cutsAddition(last, cell, mayBeColleagues);
    if (this.raced && !isApart) push(rules.nodes, cells, cell);
    else cells.push(cell);
    return isApart;
  }

  /** Whether the write has a rival. */
  private get raced(): boolean {
    const { cells, from } = this;
    for (let i = cells.length; i-- > 0 && cells[i].position > from.seen;) {
      if (this.rivals(cells[i])) return true;
    }
    return false;
  }

  /**
   * Reports whether the write is a difference from a base that the record may never have held: one that an
   * edit of its device had made while that had no verdict. A rejected edit that is made again no longer says
   * so, and counts too. From 110 to 111 must add 1 to a sum, even if the edit that made 110 was rejected.
   */
  isOnTop(): boolean {
    return followsPending(this.op) && this.rules.rule(this.node.slot, this.from) !== LAST;
  }

  /** Returns the last cell that the write overwrites, if it must merge with that even though its author had seen it. */
  private ground(base: Diff): Cell[] {
    const last = this.isOnTop() && this.cells[lastOverwritten(this.cells, this.node)];
    return last ? [last] : this.finerSum(base);
  }

  /** Reports whether the write is the first to a slot that a formula starts. The server has checked its base. */
  private endsFormula(): boolean {
    return this.node.started && lastOverwritten(this.cells, this.node) < 0;
  }

  /** Merges a write that is on top with a slot that has no value, if that is known without a lens. */
  private mergeOntoNothing(diff: Diff): boolean {
    if (!this.isOnTop() || this.endsFormula()) return false;
    const { cells, cell, node } = this;
    const [last, base] = [cells[lastOverwritten(cells, node)], this.baseOf(diff)];
    const isEmpty = last
      ? last.slot === node.slot && last.value === null && !last.contested && !last.with
      : !node.altered && !node.amendable;
    if (!isEmpty || !this.saw(last) || base === undefined) return false;
    const rule = this.rules.rule(node.slot, this.from);
    const none = rule === SUM && base !== null ? 0 : null;
    const theirs = (last ? null : node.def.default) ?? none;
    const merged = merge(rule, node.def.type, base, theirs, cell.value);
    if (!merged) return false;
    cell.value = merged[0];
    return true;
  }

  /**
   * Is for a write that is on top, if nothing has given its field a value, and only a lens can tell what it
   * then holds. An amendment may change that, so the fold merges the write with it.
   */
  private contestNothing(diff: Diff): boolean {
    const { rules, cells, cell, node, from } = this;
    if (!this.isOnTop() || this.endsFormula()) return false;
    const [last, base] = [cells[lastOverwritten(cells, node)], this.baseOf(diff) ?? null];
    if (last && (last.value !== null || last.contested || last.with || last.slot === node.slot))
      return false;
    if (!last && ((!node.altered && !node.amendable) || this.finerSum(diff)[0])) return false;
    if (base === null || cell.value === null || equal(base, cell.value)) return false;
    cell.base = diff;
    cell.contested = [[node.slot, rules.rule(node.slot, from)]];
    cell.horizon = Math.max(rules.era(from).latest, from.version);
    return true;
  }

  /** Reports whether the write has missed nobody else's, and yet the cells do not show that the record holds its base. */
  isAdrift(diff: Diff): boolean {
    const { cells, node, from } = this;
    // The device of a held edit has carried on without it.
    const isHeld = from.launch === RETRY_LAUNCH && hasPieces(node);
    if ((!isHeld && !followsPending(this.op)) || this.endsFormula()) return false;
    const isMissed = (s: Stamp) =>
      !isHeld || s.subject !== from.subject || s.author !== from.author;
    for (let i = cells.length; i-- > 0 && cells[i].position > from.seen;) {
      if (node.marks.has(cells[i].slot) && this.unseen(cells[i]).some(isMissed)) return false;
    }
    const [last, base] = [cells[lastOverwritten(cells, node)], this.baseOf(diff)];
    const isPlain = last?.slot === node.slot && (!last.contested || isTracked(last));
    return base !== undefined && !(isPlain && equal(last.value, base));
  }

  /** Returns the value of the write's slot, if that takes no lens. */
  private known(): Value | undefined {
    const { cells, node } = this;
    const last = cells[lastOverwritten(cells, node)];
    if (last) return last.slot === node.slot && !last.contested ? last.value : undefined;
    return node.altered || node.amendable ? undefined : (node.def.default ?? null);
  }

  private horizon(): number {
    return Math.max(this.rules.era(this.from).latest, this.from.version);
  }

  /** Makes only the write's change, at once or in the fold. Reports false if the write has a rule, or if its field is one whole. */
  rebase(diff: Diff, index: number): boolean {
    const { rules, cell, node, from } = this;
    if (rules.rule(node.slot, from) !== LAST) return false;
    const parts = this.parts();
    if (parts.size === 0 && !hasPieces(node)) return false;
    const [base, theirs] = [applyDiff(diff, cell.value), this.known()];
    if (equal(theirs, base)) return true;
    if (theirs !== undefined && parts.size === 0 && !tooBulky(base, theirs, cell.value, index)) {
      const merged = mergeChanges(node, base, theirs, cell.value);
      if (merged && sizeOf(merged[0]) <= MAX_MERGED_BYTES) {
        cell.value = merged[0];
        return true;
      }
    }
    cell.base = diff;
    cell.contested = [...parts.set(node.slot, REBASING)].sort(([a], [b]) => a - b);
    cell.horizon = this.horizon();
    return true;
  }

  /**
   * Returns a conflict for a write that is adrift, if it may bring in a rejected change. That happens when
   * Ana's second edit changes the very item that her first had added: the item must be there for her change
   * to be. The winner is a rebased cell, as no other conflict's is.
   */
  findCarried(base: Diff, sequence: Conflict[]): Conflict[] {
    const { rules, cells, cell, node } = this;
    if (!hasPieces(node)) return [];
    const [contested, horizon] = [[[node.slot, REBASING] as const], this.horizon()];
    const [won, theirs] = [{ ...cell, base, contested, horizon }, this.known()];
    // If only a lens can tell what the slot holds, the worst is that it holds none of the items.
    const mayClash = theirs === undefined && cell.launch === RETRY_LAUNCH;
    if (!mayClash && !carries(won, theirs ?? null)) return [];
    const last = cells[lastOverwritten(cells, node)];
    const lost = last ?? makeCell(cell, node.slot, node.def.default ?? null);
    const conflict = inDoubt(rules.nodes, cells, lost, won, this.op);
    if (last && !conflict.before) return [{ ...this.chained(sequence), won }];
    return [blameAuthor(conflict, node, this.op.follows)];
  }

  /**
   * Reports whether the write may undo a clearing, and so counts as disputed. Ana removes a seal and adds it again, and the
   * removal is rejected. Her base lacks the seal, so a merge would take the quantity that Bo has cleared for one that nobody had set.
   */
  refills({ base, value }: SlotValue, kept: Cell): boolean {
    const { cells, node, rules } = this;
    const names = base && followsPending(this.op) && this.namer(kept);
    if (!names) return false;
    // A contested cell holds only its author's side of a merge, so the one before it counts too.
    const sources: Cell[] = [];
    for (let i = cells.length - 1; i >= 0 && sources.length < MAX_DISPUTES; i--) {
      if (!node.marks.has(cells[i].slot)) continue;
      sources.push(cells[i]);
      if (!cells[i].contested || isTracked(cells[i])) break;
    }
    const isMissed = (c: Cell) => writersOf(c).some((stamp) => !this.saw(stamp));
    if (!sources.some(isMissed)) return false;
    const byName = (array: Value) =>
      new Map(
        piecesOf(array).flatMap((item) => [...names([item]).keys()].map((key) => [key, item])),
      );
    const fieldsOf = (slot: Slot) =>
      Object.keys(rules.nodes.get(slot)!.def.type.of?.fields ?? {}).filter((name) => name !== "id");
    const [added, own] = [byName(value), fieldsOf(kept.slot)];
    for (const key of byName(applyDiff(base, value)).keys()) added.delete(key);
    return sources.some((c) => {
      const [theirs, other] = [byName(c.value), fieldsOf(c.slot)];
      // An item that this cell has removed is gone, whatever the earlier ones hold.
      for (const key of c.base ? byName(applyDiff(c.base, c.value)).keys() : [])
        if (!theirs.has(key)) added.delete(key);
      return [...added].some(([key, item]) => {
        if (!theirs.has(key) || !isMissed(c)) return false;
        const filled = own.filter((name) => at(item, name) !== null);
        const cleared = other.filter((name) => at(theirs.get(key)!, name) === null);
        // A field that only we have may be another form of one that only they have.
        const hasOwn = filled.some((name) => !other.includes(name));
        return cleared.some((name) => filled.includes(name) || (hasOwn && !own.includes(name)));
      });
    });
  }

  /**
   * Appends the conflicts of a disputed write. They are with the last writes that it overwrites unseen, or else with
   * the last that it overwrites at all, which may be its author's own. A merged sum conflicts with the figure that was written.
   * The write's other conflicts start at `first`.
   */
  listDisputes({ slot, value }: SlotValue, conflicts: Conflict[], first: number): void {
    const [{ cell, node }, { table, id }] = [this, this.op];
    const met = this.cells.filter((c) => node.marks.has(c.slot));
    const unseen = met.flatMap((c) =>
      writersOf(c).flatMap((stamp) => (this.saw(stamp) ? [] : makeCell(stamp, c.slot, c.value))),
    );
    const room = SMALL_VALUE_BYTES + 2 * sizeOf(value);
    const won = makeCell(cell, slot, sizeOf(cell.value, room) > room ? value : cell.value);
    if (this.rules.rule(slot, this.from) === SUM && (!met[0] || cell.value !== value))
      return void conflicts.push({
        kind: OVERWRITE,
        table,
        id,
        lost: makeCell(cell, slot, value),
        won,
      });
    for (const c of unseen[0] ? unseen.slice(-MAX_DISPUTES) : met.slice(-1)) {
      const lost = makeCell(c, c.slot, c.value);
      if (sizeOf(c.value, room) > room) Object.assign(lost, { value: null, omitted: true });
      if (!tellsOf(conflicts.slice(first), c))
        conflicts.push({ kind: OVERWRITE, table, id, lost, won });
    }
  }

  private parts() {
    const { rules, node, from } = this;
    const tables = rules.shape(rules.era(from).head, node.def.table)?.siblings ?? [];
    return partsOf(node, this.horizon(), ({ slot }) =>
      this.sharesRule(tables, slot) ? rules.rule(slot, from) : LAST,
    );
  }

  /** Returns the value that the author saw, if it is one that the slot could have held. */
  private baseOf(diff: Diff): Value | undefined {
    const base = applyDiff(diff, this.cell.value);
    return base === null || holds(this.node.def.type, base) ? base : undefined;
  }

  /**
   * Merges the write with the value in its slot, if that is known without a lens. It reports whether
   * it did, in which case there is no conflict unless it clashed.
   */
  private mergeAtOnce(diff: Diff, index: number): boolean {
    const { cells, cell, node, from } = this;
    const rule = this.rules.rule(node.slot, from);
    if (rule === LAST && from.launch !== 0) return false;
    const last = cells[lastOverwritten(cells, node)];
    const base = last?.slot === node.slot && !last.contested ? this.baseOf(diff) : undefined;
    if (base === undefined) return false;
    // An HTTP caller need not send a cursor to show that it saw this value. But only one can show that it saw a second, equal addition.
    const hasShares = rule === TEXT || (rule === SET && !node.def.type.keyed);
    const isVouched = !from.launch && (!hasShares || !from.seen) && equal(last.value, base);
    if (isVouched && (rule === LAST || !equal(cell.value, base))) return true;
    const changed = rule !== LAST && !equal(cell.value, base) && !equal(last.value, base);
    if ((this.deferred = changed && tooBulky(base, last.value, cell.value, index))) return false;
    const merged = merge(rule, node.def.type, base, last.value, cell.value);
    if (!merged || (this.deferred = changed && sizeOf(merged[0]) > MAX_MERGED_BYTES)) return false;
    if ((this.deferred = !!merged[1] && this.isLargeClash(merged[0], index))) return false;
    [cell.value, this.clashed = false] = merged;
    const missed = this.unseen(last).at(-1);
    if (missed) cell.with = stampOf(missed);
    return true;
  }

  /**
   * Reports whether the conflicts of a clash would have no room for its values. Its merge is then left
   * to the fold, whose conflicts hold the write as it was made, and share the rest.
   */
  private isLargeClash(merged: Value, index: number): boolean {
    const losers = this.losers().map((i) => this.cells[i]);
    let allowance =
      Math.floor(CLASH_ALLOWANCE_BYTES / (index + 1)) + ALLOWANCE_FACTOR * sizeOf(this.cell.value);
    for (const loser of losers) {
      for (const side of [loser.value, merged].map((value) => sizeOf(value))) {
        if (side > SMALL_VALUE_BYTES) allowance -= side * this.unseen(loser).length;
      }
    }
    return losers.length > LISTED_CELLS || allowance < 0;
  }

  /** Keeps the base in the cell, and names the slots at which the fold should try to merge it. */
  private contest(diff: Diff, rivals: Cell[]): void {
    const { rules, cells, cell, node, from } = this;
    const { head, latest } = rules.era(from);
    const ownRule = rules.rule(node.slot, from);
    const slots = new Set<Slot>();
    for (const rival of rivals) {
      slots.add(rival.slot);
      if (rival.contested) for (const [slot] of rival.contested) slots.add(slot);
    }
    // Two old apps write the same slot. They can still merge by the fields that it has become.
    const tables = rules.shape(head, node.def.table)?.siblings ?? [];
    const ruleOf = (slot: Slot) => {
      if (ownRule === SUM && comesFromFiner(this.measured, node, slot)) return SUM;
      const isMeant = (c: Cell) =>
        c.slot === slot || c.contested?.some(([s, r]) => s === slot && r);
      const isShared = slot === node.slot || rivals.some(isMeant) || this.sharesRule(tables, slot);
      return isShared ? rules.rule(slot, from) : LAST;
    };
    for (const { node: field } of tables.flatMap((table) => table.fields)) {
      const gainsRule = ownRule === LAST && ruleOf(field.slot) !== LAST;
      if (field.origin !== node.origin || gainsRule) slots.add(field.slot);
      // A part also merges as it was cut, since a later lens may fail on it or round it off.
      const isPart = field.origin !== node.origin && node.marks.has(field.slot);
      if (isPart && rules.rule(field.slot, from) === LAST) slots.add(field.origin);
    }
    const contested = [...slots].filter((slot) => slot !== node.slot && node.marks.has(slot));
    // One field under two names has no parts to merge by, unless it has a rule.
    const isWhole = (slot: Slot) => rules.nodes.get(slot)!.origin === node.origin && !ruleOf(slot);
    if (ownRule === LAST && contested.every(isWhole)) return;
    const last = cells[lastOverwritten(cells, node)];
    if (ownRule !== LAST && (contested.length > 0 || last.contested || this.deferred))
      contested.push(node.slot);
    if (contested.length === 0 || this.baseOf(diff) === undefined) return;
    cell.base = diff;
    cell.contested = contested.sort((a, b) => a - b).map((slot) => [slot, ruleOf(slot)]);
    cell.horizon = Math.max(latest, from.version, Math.floor(contested.at(-1)! / MAX_SLOTS));
    // If it is only on top, what the other slots hold is no unseen change, even if a lens makes it look like one.
    const isAlone = !node.def.type.keyed && !this.raced;
    if (isAlone && this.finerSum(diff).length === 0) cell.contested = [[node.slot, ownRule]];
    if (ownRule === SUM) this.contestSum();
  }

  /** Reports whether the last cell that the write overwrites is current, or else informed, and holds its base. That shows that the record does. */
  private extends(kind: "current" | "informed" = "current"): boolean {
    const { cells, cell, node } = this;
    const last = cells[lastOverwritten(cells, node)];
    return (
      !!last?.[kind] &&
      last.value !== null &&
      last.slot === cell.slot &&
      equal(last.value, applyDiff(cell.base!, cell.value))
    );
  }

  /**
   * Says whether a sum is current or informed, and contests a slot in which its contested ones can all be added. Boxes
   * of 12 and of 10 add up only as single items.
   */
  private contestSum(): void {
    const { cell, node, measured } = this;
    const [contested, horizon] = [cell.contested!, cell.horizon!];
    const kind = scaleOf(measured, node, horizon) ? "informed" : "current";
    const addsToInt = node.def.type.kind === "int" && cell.value !== null;
    const isApt = kind === "current" || (addsToInt && fractionsOf(measured, node, horizon));
    if (isApt && !this.raced && (!this.isOnTop() || this.extends(kind))) cell[kind] = true;
    const [rules, forms] = [new Map(contested), formsOf(node, horizon)];
    const starts = forms.filter(({ slot }) => rules.get(slot) === SUM);
    const common = starts[0] && finest(measured, [...starts, ...forms], starts)?.slot;
    if (common && !rules.has(common) && this.rules.rule(common, this.from) === SUM)
      cell.contested = [...contested, [common, SUM] as const].sort(([a], [b]) => a - b);
  }

  /**
   * Reports whether a slot's rule holds on every side of a partition. Which side a record is on takes a
   * lens to tell, and a reading must not be added up because the stock that shares its column is.
   */
  private sharesRule(tables: readonly Shape[], slot: Slot): boolean {
    const { rules, from } = this;
    const [rule, { def, marks }] = [rules.rule(slot, from), rules.nodes.get(slot)!];
    const sides = tables.flatMap((t) => (t.bySlot.get(slot)?.hidden === false && t.where) || []);
    const lacksRule = ({ where = [], fields }: Shape) => {
      const isOther = where.some((a) => sides.some((b) => a.slot === b.slot && a.is !== b.is));
      const marked = isOther ? fields.filter((field) => marks.has(field.slot)) : [];
      return marked.length > 0 && marked.every((field) => rules.rule(field.slot, from) !== rule);
    };
    return rule === LAST || !!def.type.keyed || !tables.some(lacksRule);
  }

  /** Appends the conflicts of the write with those that it overwrites unseen, and marks the losers. */
  private findConflicts(written: Value, conflicts: Conflict[]): void {
    const { cells } = this;
    const losers = this.losers();
    if (losers.length === 0) return;
    const own = ALLOWANCE_FACTOR * sizeOf(written);
    const listed = this.clashed
      ? losers.flatMap((i) => this.unseen(cells[i]).map((s) => this.overwrite(cells[i], s)))
      : losers.length <= LISTED_CELLS && this.listOverwrites(losers, ALLOWANCE_BYTES + own);
    if (!listed) return void conflicts.push(this.chained(conflicts));
    if (this.clashed) this.addBase(listed);
    else this.nameItems(listed);
    const found = listed[0]?.before ? listed : lastOfEachEdit(listed);
    const named = this.items?.nameAuthors(found, this.cell) ?? found;
    const fits = named === found || bytesOf(named) - bytesOf(found) <= ALLOWANCE_BYTES + own;
    if (!fits) this.items!.replaced = [];
    conflicts.push(...(fits ? named : found));
    for (const i of losers) if (!cells[i].reported) cells[i] = { ...cells[i], reported: true };
  }

  /** Gives the winner of some clashes over items its base, so that to keep the lost side leaves the winner's other changes. */
  private addBase(clashes: Conflict[]): void {
    const set = this.op.sets.find(({ slot }) => slot === this.node.slot)!;
    const base = applyDiff(set.base!, set.value);
    if (!this.node.def.type.keyed || sizeOf(base) > SMALL_VALUE_BYTES + 2 * sizeOf(set.value))
      return;
    const diff = makeDiff(base, this.cell.value);
    for (const { won } of diffSize(diff) > SMALL_VALUE_BYTES ? clashes.slice(-2) : clashes)
      won.base = diff;
  }

  /** Gives the winner of some overwrites of an extracted array, if it has no base, one that tells which items it has changed. */
  private nameItems(overwrites: Conflict[]): void {
    const { rules, cells, cell, node, op } = this;
    const hasBase = op.sets.some(({ slot, base }) => slot === node.slot && base);
    const showsRows = ({ source, fields }: Shape) =>
      source?.kind === "items" && fields[0].slot === node.slot;
    if (hasBase || cell.contested) return;
    const { keyed: hasIds, kind } = node.def.type;
    const horizon = Math.max(rules.era(this.from).latest, cell.version);
    const givesIds = (hop: Hop) => hop.to[0].def.type.keyed && isPublished(hop, horizon);
    // A device's update has a base, unless a server has taken that away to follow an item.
    const isWanted = hasIds
      ? rules.shape(cell.version, node.def.table)?.siblings.some(showsRows)
      : kind === "array" && op.kind === UPDATE && cell.launch > 0 && node.route.some(givesIds);
    if (!isWanted) return;
    fold(rules.nodes, [{ node }], cells);
    const ours = new Map((hasIds ? keyed(cell.value) : []).map((item) => [item.id, item]));
    const stub = (item: Fields) =>
      equal(item, ours.get(item.id as string)) ? item : { id: item.id };
    const diff = makeDiff(hasIds ? keyed(node.value).map(stub) : node.value, cell.value);
    const limit = SMALL_VALUE_BYTES + (hasIds ? 0 : sizeOf(cell.value));
    if (diffSize(diff) <= limit) for (const { won } of overwrites) won.base = diff;
  }

  /** Returns a conflict for each loser, if the allowance is enough. */
  private listOverwrites(losers: number[], allowance: number): Conflict[] | undefined {
    const { rules, cells, cell } = this;
    const limit = allowance;
    const bytes = (c: Cell) => cellBytes(c, limit);
    // The cells that the fold reads to merge the write.
    const reads = cell.contested && new Contest(rules.nodes, cell).from;
    const read = reads ? dependencies(rules.nodes, reads, cells, LISTED_CELLS + 1) : [];
    if (read.length > LISTED_CELLS) return undefined;
    // Some cells are held even if the fold does not read them. Only its cell can show that a loser's change
    // stands. And without its last reader, the write could seem to have absorbed a cell which it has not.
    const needed = reads ? [...losers, ...this.lastReader()] : [];
    const before = needed.some((i) => !read.includes(cells[i]))
      ? cells.filter((c, i) => needed.includes(i) || read.includes(c))
      : read;
    if (before.length > LISTED_CELLS) return undefined;
    const beforeBytes = before.reduce((sum, c) => sum + bytes(c), diffSize(cell.base));
    const listed: Conflict[] = [];
    for (const loser of losers.map((i) => cells[i])) {
      for (const [n, stamp] of stampsLostTo(loser, cell, (s) => !this.saw(s)).entries()) {
        // The first conflict stands for those with the other cells that it holds.
        const held = listed[0]?.before?.[before.indexOf(loser)];
        if (held) {
          Object.assign(held, stamp === loser ? { reported: true } : { with: stamp });
          continue;
        }
        const conflict = this.overwrite(loser, stamp);
        allowance -= beforeBytes + (loser.reported || n > 1 ? bytes(conflict.lost) : 0);
        allowance -= listed.length > 0 ? bytes(conflict.won) : 0;
        if (allowance < 0) return undefined;
        listed.push(before[0] ? { ...conflict, won: cell, before: unmarked(before) } : conflict);
      }
    }
    return listed;
  }

  /** Returns the index of the last cell that keeps the write from absorbing the last cell of its slot, if any does. */
  private lastReader(): number[] {
    const { rules, cells, node } = this;
    let own = cells.length - 1;
    while (own >= 0 && cells[own].slot !== node.slot) own--;
    for (let i = cells.length - 1; cells[own]?.contested && i > own; i--) {
      if (isReadBy(rules.nodes, node, cells[i])) return [i];
    }
    return [];
  }

  /** Returns the one conflict that stands for all of the write's. It has the cells that a contest could read. */
  private chained(sequence: Conflict[]): Conflict {
    const { rules, node, cell: won, from } = this;
    const { table, id, follows = [] } = this.op;
    const horizon = Math.max(rules.era(from).latest, from.version, won.horizon ?? 0);
    const known = (hop: Hop) =>
      Math.max(hop.from[0].slot, hop.to[0].slot) < (horizon + 1) * MAX_SLOTS;
    const survey = surveyOf(this.cells);
    const tail = this.cells.slice(survey.length);
    const matters = (slot: Slot) =>
      node.marks.has(slot) ||
      survey.waiting.has(slot) ||
      rules.nodes.get(slot)?.route.some(known) ||
      tail.some((cell) => cell.contested && cell.slot === slot);
    const slots = new Set([...survey.slots].filter(matters));
    const early = survey.answer(
      () => `cells of ${[...slots]}`,
      () => this.cells.slice(0, survey.length).filter(({ slot }) => slots.has(slot)),
    );
    const lost = { ...makeCell(NOBODY, 0, null), omitted: true };
    const conflict: Conflict = { kind: CHAINED, table, id, lost, won, seen: from.seen, follows };
    const chains = entry(sequences, sequence, () => new Map());
    return entry(chains, `${table} ${id}`, () => new Chain()).writeAfter(
      conflict,
      early,
      tail.filter(({ slot }) => matters(slot)),
    );
  }

  /** Returns the conflict of the write with one that a cell includes. */
  private overwrite({ slot, value }: Cell, stamp: Stamp): Conflict {
    const { cell, op } = this;
    const [lost, won] = [makeCell(stamp, slot, value), makeCell(cell, cell.slot, cell.value)];
    return { kind: OVERWRITE, table: op.table, id: op.id, lost, won };
  }

  /** Reports whether the write overwrites, in a cell, a write that its author had not seen. */
  private misses(cell: Cell): boolean {
    if (cell.position <= this.from.seen || !this.node.marks.has(cell.slot)) return false;
    return !this.saw(cell) || this.unseen(cell).length > 0;
  }

  private unseen(cell: Cell): Stamp[] {
    return unseenIn(cell, (stamp) => !this.saw(stamp));
  }

  /**
   * Returns, in order, the indexes of the cells whose authors should hear of the write, or the last of
   * them if there are too many to list. One who has been told once is not told again after a later
   * write has replaced theirs in the same slot.
   */
  private losers(): number[] {
    const { cells } = this;
    const survey = surveyOf(cells);
    const [found, replaced] = [[] as number[], new Set<Slot>()];
    for (let i = cells.length; i-- > survey.length && found.length <= LISTED_CELLS;) {
      const { slot, reported, contested } = cells[i];
      if (!(reported && replaced.has(slot)) && this.misses(cells[i])) found.push(i);
      if (!contested) replaced.add(slot);
    }
    const early = this.ask(survey, "unseen", () =>
      cells.slice(0, survey.length).flatMap((cell, i) => (this.misses(cell) ? i : [])),
    );
    for (let n = early.length; n-- > 0 && found.length <= LISTED_CELLS;) {
      const { slot, reported } = cells[early[n]];
      if (!reported || !(replaced.has(slot) || survey.lastPlain.get(slot)! > early[n]))
        found.push(early[n]);
    }
    return found.reverse();
  }
}

/** Returns the index of the last cell before `end` that a write to a slot overwrites, or -1. */
export function lastOverwritten(
  cells: readonly Cell[],
  { marks }: SlotNode,
  end = cells.length,
): number {
  let i = end - 1;
  while (i >= 0 && !marks.has(cells[i].slot)) i--;
  return i;
}

/** Returns the rule by which the fold merges a cell in its own slot. */
const ownRuleOf = (cell: Cell) => cell.contested?.find(([s]) => s === cell.slot)?.[1] ?? LAST;

/**
 * Appends a cell. A contested one takes the place of an earlier one that it continues, so that a
 * backlog of writes over one unseen cell keeps two cells, and not one for each write. It reports
 * whether the cell continued its own author's last write.
 */
export function push(nodes: Nodes, cells: Cell[], cell: Cell): boolean {
  if (isTracked(cell)) {
    const node = nodes.get(cell.slot)!;
    pushTracked(
      node,
      cells,
      cell,
      (later) => !isTracked(later) && contestReads(nodes, node, later),
    );
    return false;
  }
  cells.push(cell);
  if (!cell.contested || cell.apart) return false;
  const node = nodes.get(cell.slot)!;
  const i = lastOverwritten(cells, node, cells.length - 1);
  const earlier = cells[i];
  if (earlier?.slot !== cell.slot || !earlier.contested || isTracked(earlier)) return false;
  // To take a cell away from under a contest that has read it would change how that merged.
  if (cells.slice(i + 1, -1).some((c) => isReadBy(nodes, node, c))) return false;
  const [base, first] = [cell, earlier].map((c) => applyDiff(c.base!, c.value));
  const own = earlier.subject === cell.subject && earlier.author === cell.author;
  // A split that was published in between would bring back parts that the earlier write has replaced.
  const known = new Map(earlier.contested);
  const hasRule = ownRuleOf(cell) !== LAST && !isRebased(cell);
  const isAlike =
    isRebased(cell) === isRebased(earlier) &&
    (hasRule || cell.contested.every(([slot]) => known.has(slot)));
  // One that contests only its own slot has missed nothing, so its author knows how the earlier one merged.
  const raced = known.size > 1 || ownRuleOf(earlier) === LAST;
  const knows = ownRuleOf(cell) !== LAST && cell.contested.length === 1 && raced;
  // A held edit was made before the others of its device, whose bases the record may never have held.
  const isLate = cell.launch === RETRY_LAUNCH && earlier.launch !== RETRY_LAUNCH;
  const follows = own && !isLate && isAlike && !knows && equal(earlier.value, base);
  const continued =
    follows && !takesBack(nodes, cell, first, base) && affordable(first, cell.value);
  if (continued) absorb(cells, i, cell.value);
  return continued;
}

/** Has the last cell take the place of the one at an index, with that one's base and a new value. */
function absorb(cells: Cell[], i: number, value: Value): void {
  const [earlier, cell] = [cells[i], cells.at(-1)!];
  const own = earlier.subject === cell.subject && earlier.author === cell.author;
  const contested = [...new Map([...earlier.contested!, ...cell.contested!])];
  const included = own ? earlier.with : stampOf(earlier);
  cells[cells.length - 1] = {
    ...makeCell(cell, cell.slot, value),
    base: makeDiff(applyDiff(earlier.base!, earlier.value), value),
    contested: contested.sort(([a], [b]) => a - b),
    horizon: Math.max(cell.horizon!, earlier.horizon!),
    ...(earlier.current && { current: true }),
    ...(included && { with: included }),
  };
  cells.splice(i, 1);
}

/** Reports whether the contest of a cell, other than a sum, reads what a write to a slot sets. */
function isReadBy(nodes: Nodes, node: SlotNode, cell: Cell): boolean {
  return !sums(cell) && contestReads(nodes, node, cell);
}

function contestReads(nodes: Nodes, node: SlotNode, cell: Cell): boolean {
  if (!cell.contested || !nodes.has(cell.slot)) return false;
  return new Contest(nodes, cell).from.some(({ slot }) => node.marks.has(slot));
}

/**
 * Reports whether an overwrite turned out to lose nothing, under the present lenses. Every one is
 * stored, and the merged ones are hidden when they are read, because an amendment can undo a merge.
 *
 * One that continues a write of its author that had already failed to merge counts as merged too,
 * unless it loses something more.
 */
export function merged(nodes: Nodes, { lost, won, before }: Conflict): boolean {
  const [lostNode, wonNode] = [nodes.get(lost.slot), nodes.get(won.slot)];
  if (wonNode && isTracked(won)) {
    const contest = new Contest(nodes, won);
    const reads = contest.from.map((node) => ({ node }));
    fold(nodes, reads, before ?? []);
    return !contest.guessed(!!before);
  }
  if (wonNode && isRebased(won)) {
    fold(nodes, [{ node: wonNode }], before ?? []);
    // A write that overwrote no cell is its own loser, and needs no context.
    return (!!before || lost.position === won.position) && !carries(won, wonNode.value);
  }
  if (!before || !lostNode || !wonNode) return false;
  if (!won.contested)
    return !before.some((share, i) => removesRespelled(nodes, lost, won, share, before[i - 1]));
  const keeps = (cells: Cell[]) => {
    const contest = new Contest(nodes, cells.at(-1)!);
    const reads = contest.from.map((node) => ({ node }));
    fold(nodes, reads, cells.slice(0, -1));
    if (contest.mayMeanRemoved(lostNode, lost, cells.slice(0, -1))) return false;
    const isKept = contest.resolve();
    if (!lost.omitted && contest.replaced(lostNode, lost.value)) return false;
    return isKept(lostNode) || stands(nodes, lost, cells);
  };
  const cells = [...before];
  const continued = push(nodes, cells, won);
  if (keeps(cells)) return true;
  const earlier = lastOverwritten(before, wonNode);
  return (
    continued &&
    lost.position < before[earlier].position &&
    !keeps(before.slice(0, earlier + 1)) &&
    keeps([...before, won])
  );
}

/** Reports whether one of some conflicts is with the edit of a share, and no merge can hide it. */
const tellsOf = (conflicts: Conflict[], share: Stamp) =>
  conflicts.some(({ lost, won }) => lost.position === share.position && !won.contested);

/** Reports whether the change from one cell to another removes a piece of a share, as the share's slot spells it. Words have a holder. */
function removesRespelled(
  nodes: Nodes,
  from: Cell,
  to: Cell,
  { slot, value }: Cell,
  holder?: Cell,
): boolean {
  const node = nodes.get(slot);
  if (!node || !Array.isArray(value)) return false;
  const read = (cell: Cell) => (fold(nodes, [{ node }], [cell]), node.value);
  const isText = holder && node.def.type.kind === "string" && !Array.isArray(holder.value);
  const [base, ours] = [read(from), read(to)];
  const theirs = isText ? read(holder!) : null;
  const result = isText ? (merge(TEXT, node.def.type, base, theirs, ours)?.[0] ?? null) : null;
  const [had, has, held, left, added] = [base, ours, theirs, result, value].map(counter);
  const isTaken = (key: string) =>
    left(key) < Math.min(held(key), added(key)) && held(key) < had(key) + added(key);
  return piecesOf(value)
    .map(keyOf)
    .some((key) =>
      isText ? has(key) < had(key) && isTaken(key) : had(key) - has(key) >= added(key),
    );
}

/**
 * Reports whether what an overwritten write changed is still there after the last of some cells. Ana
 * corrects a house number, Bo a postcode, and then Cy the postcode too. Only Bo need be told.
 */
function stands(nodes: Nodes, lost: Cell, cells: Cell[]): boolean {
  const won = cells.at(-1)!;
  const i = cells
    .slice(0, -1)
    .findIndex(
      (c) => c.position === lost.position && c.slot === lost.slot && equal(c.value, lost.value),
    );
  let again = cells[i];
  // A text is tracked only for the sake of its cut.
  const isWhole = isTracked(again) && !nodes.get(lost.slot)!.def.type.of;
  const hasRules = (c: Cell) => c.contested?.some(([, rule]) => rule);
  if (!again || lost.omitted || hasRules(won) || (hasRules(again) && !isWhole)) return false;
  const states = (slots: SlotNode[], ...all: Cell[]) => {
    fold(
      nodes,
      slots.map((node) => ({ node })),
      all,
    );
    return slots.map((node) => [node.value, node.untranslated]);
  };
  const { from } = new Contest(nodes, won);
  if (!again.contested || isWhole) {
    // Unless it set all that the winner reads, the rest of the record as it was then may have been pruned.
    if (!from.every(({ slot }) => nodes.get(lost.slot)!.marks.has(slot))) return false;
    // It has kept no base, so its change is how it differs from what the winner saw.
    const seen = makeCell(won, won.slot, applyDiff(won.base!, won.value));
    const [base] = states([nodes.get(lost.slot)!], ...cells.slice(0, isWhole ? i : 0), again, seen);
    if (equal(base, [lost.value, false])) return true;
    again = { ...won, slot: lost.slot, value: lost.value, base: [base[0]] };
  }
  // A change that a later one has replaced is not there, but the winner has left it alone if their order makes no difference.
  // That says nothing of a winner with no change of its own, which may still have put an old value back.
  const twice = states(from, ...cells, again);
  const isIdle = equal(applyDiff(won.base!, won.value), won.value);
  return (
    equal(twice, states(from, ...cells)) ||
    (!isIdle && equal(twice, states(from, ...cells.slice(0, -1), again, won)))
  );
}
