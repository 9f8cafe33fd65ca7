// Replays a space's log, and judges each edit by what its author had seen: P12 and P15.
import { isDeepStrictEqual as same } from "node:util";
import { WHOLES, isUntranslated, reachOf } from "./facts.js";
import { hasParts, isMeant } from "./intent.js";
import { Model, writesOf } from "./model.js";
import { MM_PER_CM } from "./museum.js";

const show = JSON.stringify;

/** Reports whether a device's storage held one of its own edits when it made another. */
const holds = (edit, other) =>
  other.client === edit.client && !(other.forsaken <= edit.restores) && other.at <= edit.at;

/** How many edits of the log a device had on show, by the marks in its view. An office never says. */
function sightOf(run, edit) {
  const marked = (edit.marks ?? []).map((tag) => run.edits.get(tag));
  return Math.max(0, ...marked.map((other) => (other && !holds(edit, other) && other.index) || 0));
}

/** Also sets `merged` on each edit whose result is not what showed while it was pending. */
export function checkMerges(run, log, conflicts) {
  const model = new Model(MM_PER_CM.right);
  const told = new Set(conflicts.map(({ lost, won }) => `${lost} ${won}`));
  /** For each record, its applied edits so far, each with the facts that it left. */
  const pasts = new Map();
  for (const edit of log) {
    edit.sight = sightOf(run, edit);
    if (model.objection(edit) || edit.idle) continue;
    const before = model.records.get(edit.op.id)?.facts;
    const pending = [0, Infinity].map((known) => {
      const shown = model.fork();
      shown.show(edit, known);
      return shown.records.get(edit.op.id).facts;
    });
    model.apply(edit);
    const after = model.records.get(edit.op.id).facts;
    edit.merged = pending.some((facts) => !same(after, facts));
    const past = pasts.get(edit.op.id) ?? [];
    if (before) {
      checkResult(run, edit, past, before, after);
      for (const { fact, writers } of overwritten(run, edit, past, before, after)) {
        run.tally.overwrites++;
        if (writers.some(({ position }) => told.has(`${position} ${edit.position}`))) continue;
        const change = `${fact} ${show(before[fact])} with ${show(after[fact])}`;
        run.fail("P12", `${edit.tag} replaced ${writers.at(-1).tag}'s ${change}, with no conflict`);
      }
    }
    past.push({ edit, before, after });
    pasts.set(edit.op.id, past);
  }
}

/** A pending write hides what arrives under it. So of some facts, an author may have seen only as much as when it made that. */
function leastSight(run, edit, facts) {
  let least = edit.sight;
  for (let own = edit.previous; own; own = own.previous) {
    const mayHide = own.space === edit.space && own.op.id === edit.op.id && !(own.index <= least);
    if (mayHide && writesAny(own, facts)) least = Math.min(least, sightOf(run, own));
  }
  return least;
}

const writesAny = (edit, facts) => writesOf(edit).some(({ fact }) => facts.includes(fact));

const hadMissed = (edit, other, sight = edit.sight) =>
  other.index > sight && (edit.isDevice ? !holds(edit, other) : other.client !== edit.client);

/** The change feed says what an edit did. That must be what the model says, and what its author meant. */
function checkResult(run, edit, past, before, after) {
  for (const [fact, value] of Object.entries(edit.result ?? {})) {
    if (!same(after[fact], value))
      run.fail("P8", `${edit.tag} gave ${fact} ${show(value)}, not ${show(after[fact])}`);
  }
  for (const write of writesOf(edit).filter(({ fact }) => hasParts(fact))) {
    const { fact, value, base = before[fact] } = write;
    if (same(value, before[fact]) && same(after[fact], value)) continue;
    const family = reachOf(fact);
    const sight = same(base, before[fact]) ? edit.sight : leastSight(run, edit, family);
    const isRival = ({ edit: other }) => hadMissed(edit, other, sight) && writesAny(other, family);
    const formerParts = past
      .filter((step) => same(step.after[fact], base))
      .map((step) => WHOLES.get(fact)?.parts.map((part) => step.after[part]));
    const latest = run.latest[edit.revision];
    const judged = { ...write, base, formerParts, latest, unopposed: !past.some(isRival) };
    if (!same(base, before[fact])) run.tally.merges++;
    // No version shows the rest of an array, so it may be null or empty.
    const { otherCurators: _, otherMaterials: __, ...shown } = after;
    if (isMeant(judged, before, shown)) continue;
    const [was, is] = [before, after].map((facts) => show(family.map((each) => facts[each])));
    run.fail(
      "P15",
      `${edit.tag} changed ${fact} from ${show(base)} to ${show(value)}, which made ${was} into ${is}`,
    );
  }
}

function piecesOf({ fact }, text) {
  const between = WHOLES.get(fact)?.between;
  return between && typeof text === "string" ? text.split(between).filter(Boolean) : [];
}

/** The pieces of a part that a write of the whole text has taken away, although its author did not have them on show. */
function droppedPieces(write, part, after) {
  const known = [write.base, after[write.fact]].flatMap((text) => piecesOf(write, text));
  return piecesOf(write, part).filter((piece) => !known.includes(piece));
}

/** The values that an edit has replaced, which colleagues had written, and which its author had not seen. */
function* overwritten(run, edit, past, before, after) {
  for (const write of writesOf(edit)) {
    // A value that its author had on show is not lost in silence, whoever has written it again since.
    if (same(write.base, before[write.fact])) continue;
    for (const fact of reachOf(write.fact)) {
      if (same(before[fact], after[fact]) || WHOLES.has(fact) || isUntranslated(before, fact))
        continue;
      const since = past.findLastIndex(
        (step) =>
          !step.before ||
          !same(step.before[fact], step.after[fact]) ||
          isUntranslated(step.before, fact),
      );
      const dropped = droppedPieces(write, before[fact], after);
      const addsPiece = (other, w) =>
        w.fact === write.fact &&
        WHOLES.get(w.fact)?.since <= run.latest[other.revision] &&
        dropped.some((p) => piecesOf(w, w.value).includes(p) && !piecesOf(w, w.base).includes(p));
      const wroteIt = (other) =>
        writesOf(other).some((w) =>
          w.fact === fact ? same(w.value, before[fact]) : addsPiece(other, w),
        );
      const [first, ...later] = past.slice(since).map((step) => step.edit);
      if (!wroteIt(first) || !hadMissed(edit, first)) continue;
      // The conflict may name an edit in which that colleague wrote the value again.
      yield {
        fact,
        writers: [
          first,
          ...later.filter((other) => other.client === first.client && wroteIt(other)),
        ],
      };
    }
  }
}
