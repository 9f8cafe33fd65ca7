// What the author of each edit had seen, which decides how the edit merges.
//
// A device writes down, with each edit, the values that it showed and the marks in its view. The log
// says how far the device's cursor had got, and whether the server kept the edit's bases. Both are
// tested against what the device wrote down before they are believed.
import { marks } from "./family.js";
import { LENSES, fieldsOf } from "./museum.js";

/** Pending edits come after all of the log. */
const PENDING = 2 ** 40;

/** Reports whether a device's storage held one of its own edits when it made another. */
const holds = (edit, other) =>
  other.client === edit.client && !(other.forsaken <= edit.restores) && other.at <= edit.at;

/** Sets `cursors`: the least and the most that the device's cursor can have been when it made the edit. */
export function placeSight(run, edit) {
  if (!edit.marks) return;
  const log = run.logs.get(edit.space);
  const others = edit.marks.map((tag) => run.edits.get(tag)).filter((e) => e && !holds(edit, e));
  const index = Math.max(0, ...others.map((other) => other.index ?? 0));
  let next = index;
  while (next < log.length && log[next] !== edit && holds(edit, log[next])) next++;
  edit.cursors = [log[index - 1]?.position ?? 0, (log[next]?.position ?? PENDING) - 1];
  if (!edit.index) return;

  if ((edit.seen < edit.cursors[0] && !stopsAtCovered(log, edit)) || edit.seen > edit.cursors[1]) {
    run.fail("P15", `${edit.tag} is logged as having seen ${edit.seen}, and saw ${edit.cursors}`);
  }
  placeCorrections(run, edit);
  if (needsBase(run, edit) && !edit.idle && !edit.based) {
    run.fail("P15", `${edit.tag} is logged without its bases`);
  }
}

const isPart = (fact) =>
  LENSES.some(({ older, newer }) =>
    [older, newer].some((of) => of.length > 1 && of.includes(fact)),
  );

/**
 * By section 8.9, the correction of a rejected write to a part may be logged with that write's base, or with none.
 * Sets `loggedBase`, and `corrections`: the value that the record must then have had in each such part.
 */
function placeCorrections(run, edit) {
  [edit.loggedBase, edit.corrections] = [{ ...edit.base }, []];
  for (const [path, own] of Object.entries(edit.base ?? {})) {
    const [fact, logged] = [fieldsOf(edit.version, edit.op.kind)[path], edit.bases?.[path]];
    if (!isPart(fact) || logged === own || !isJoined(run, edit, fact)) continue;
    const earlier = rejectedBases(run, edit, path);
    if (logged === undefined ? earlier.length === 0 : !earlier.includes(logged)) continue;
    edit.corrections.push({ fact, present: logged === undefined ? own : logged });
    if (logged === undefined) delete edit.loggedBase[path];
    else edit.loggedBase[path] = logged;
  }
}

/** The bases of the device's rejected writes that led to an edit's base. A part has one path in every version. */
function rejectedBases(run, edit, path) {
  const found = [];
  const isEarlier = ({ client, space, op, at }) =>
    client === edit.client && space === edit.space && op.id === edit.op.id && at < edit.at;
  for (const own of [...run.edits.values()].filter(isEarlier).toReversed()) {
    if (own.op.set?.[path] !== (found.length > 0 ? found.at(-1) : edit.base[path])) continue;
    if (own.index) break;
    found.push(own.base[path]);
  }
  return found;
}

/**
 * An edit may claim less than its device had, to leave out a write that it replaces and that a pending edit kept off
 * the screen. Reports whether the first write that it leaves out is such a one.
 */
function stopsAtCovered(log, edit) {
  const covered = log.find(({ position }) => position === edit.seen + 1);
  return !!covered && !holds(edit, covered) && wasCovered(edit, covered);
}

/** The log does not say what a rejected edit claimed. It too may have left the write out, for an earlier edit's sake. */
function wasCovered(edit, covered) {
  // A delete hides the record's items too, so it replaces a write to one that a pending edit of that item has covered.
  const isOfItem = edit.op.op === "delete" && covered.op.parent === edit.op.id;
  if (!edit.cursors || !(isOfItem || meet(edit, covered))) return false;
  for (let own = edit.previous; own; own = own.previous) {
    const wasPending = !own.index || own.position > edit.cursors[0];
    if (!wasPending || !(isOfItem ? meet(own, covered) : meet(edit, own))) continue;
    if ((own.seen ?? own.cursors?.[0]) < covered.position) return true;
    if (!own.index && wasCovered(own, covered)) return true;
  }
  return false;
}

const factsOf = ({ version, op }) =>
  Object.keys(op.set ?? {}).map((path) => fieldsOf(version, op.kind)[path]);

/** What an edit that the log lacks has claimed to have seen, if it left out every write that was covered. */
function shortOfCovered(run, edit) {
  if (!edit.cursors) return undefined;
  const isCovered = (other) =>
    other.position <= edit.cursors[0] && !holds(edit, other) && wasCovered(edit, other);
  const first = () => run.logs.get(edit.space).find(isCovered);
  return (edit.leastSeen ??= (first()?.position ?? edit.cursors[0] + 1) - 1);
}

/** Reports whether an edit replaces what another wrote: the same fact of a record, or one that lenses join to it. */
function meet(edit, other) {
  if (edit.op.id !== other.op.id) return false;
  const reached = new Set(factsOf(edit));
  for (const fact of reached) {
    for (const { older, newer } of LENSES) {
      const joined = [...older, ...newer];
      if (joined.includes(fact)) joined.forEach((each) => reached.add(each));
    }
  }
  return edit.op.op === "delete" || factsOf(other).some((fact) => reached.has(fact));
}

/** Reports whether an edit has a base for a fact that a lens joined to another when the edit was logged. */
function needsBase(run, edit) {
  const facts = fieldsOf(edit.version, edit.op.kind);
  return Object.keys(edit.loggedBase).some((path) => isJoined(run, edit, facts[path]));
}

function isJoined(run, { revision }, fact) {
  const lenses = LENSES.filter(({ since }) => since <= run.eras[revision].latest);
  return lenses.some(({ older, newer }) => older.includes(fact) || newer.includes(fact));
}

function restsOnRejection(edit) {
  let before = edit.previous;
  while (before && (before.index || before.op.id !== edit.op.id)) before = before.previous;
  return before !== undefined;
}

/** Reports whether any write of an edit replaces one that was pending on its device. All its writes are then on top. */
function followsPending(edit) {
  if (!edit.cursors) return false;
  const cursor = edit.seen >= edit.cursors[0] ? edit.seen : edit.cursors[1];
  for (let own = edit.previous; own; own = own.previous) {
    if (own.space !== edit.space || own.op.id !== edit.op.id) continue;
    const wasPending = own.position > cursor || !(own.verdicts[0]?.at <= edit.at);
    const isReplaced = (other) => factsOf(edit).some((fact) => marks(fact, other));
    if (wasPending && factsOf(own).some(isReplaced)) return true;
  }
  return false;
}

/** Describes a logged edit for `Model.apply`. */
export function sightOf(run, edit) {
  const { position, seen, revision, client, base, based } = edit;
  const saw = (by) => by.edit !== undefined && holds(edit, by.edit);
  const era = run.eras[revision];
  const rests = restsOnRejection(edit);
  return {
    edit,
    position,
    seen,
    saw,
    rests,
    follows: (edit.follows ??= followsPending(edit)),
    author: client,
    base: based ? (edit.loggedBase ?? base) : undefined,
    ...era,
  };
}

/**
 * Yields each way in which a read may have merged the device's own edits, if it held so many edits to be
 * `logged`, as a function that describes an edit for `Model.apply`. The read does not show which catalog it had.
 */
export function* mayHaveMerged(run, { space, index, isDevice }, logged) {
  const eras = isDevice ? run.eras.slice(run.logs.get(space)[index - 1]?.revision) : [{}];
  for (const era of eras) {
    for (const end of [0, 1, undefined]) {
      yield (edit) => {
        if (edit.index <= logged) return sightOf(run, edit);
        const seen = edit.seen ?? edit.cursors?.[end] ?? shortOfCovered(run, edit);
        const saw = (by) => by.position === PENDING;
        const rests = restsOnRejection(edit);
        const [follows, { base }] = [(edit.follows ??= followsPending(edit)), edit];
        return { position: PENDING, seen, saw, rests, follows, author: "", base, ...era };
      };
    }
  }
}
