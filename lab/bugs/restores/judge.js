// Compares a history that had restores with its twin, which had none.
import { isDeepStrictEqual as equal } from "node:util";
import { show } from "../world.js";

/** Which edits place something in each field that has an order. Racing ones leave that to chance, with no restore too. */
const PLACING = { visits: /^list (add|drag|give)/, checks: /^array (add|drag|give)/ };

/** A drag draws positions at random, and an entry that is given to another list keeps its own. So its place there is left to chance too. */
const givesDraggedEntry = ({ edits }) =>
  edits.some(
    ({ kind }, i) =>
      kind.startsWith("list drag ") &&
      edits.slice(i + 1).some((later) => later.kind === kind.replace("drag", "give")),
  );

/** Returns all that the devices show, with the lists whose order is left to chance as sets. */
function shown(history, moment) {
  const all = Object.assign({}, ...history[moment].views);
  for (const [field, placing] of Object.entries(PLACING)) {
    const isRaced = history.races().some((pair) => pair.every(({ kind }) => placing.test(kind)));
    const isByChance = isRaced || (field === "visits" && givesDraggedEntry(history));
    for (const key of Object.keys(all))
      if (isByChance && key.endsWith(`.${field}`)) all[key] = all[key].toSorted();
  }
  return all;
}

const differing = (a, b) => Object.keys({ ...a, ...b }).filter((key) => !equal(a[key], b[key]));

const noticesOf = ({ rejected, losses }) => [...rejected, ...losses];

/** Reports whether one look has more rejections of some kind than another, or a user who has lost more conflicts of some kind. */
function hasMoreNotices(look, other) {
  const [these, those] = [noticesOf(look), noticesOf(other)];
  const count = (notices, kind) => notices.filter((each) => each === kind).length;
  return these.some((kind) => count(these, kind) > count(those, kind));
}

/** Returns a complaint if two devices, or a device and the server, show different things in the end. */
function disagreement({ after: { views, server } }) {
  const served = server.flatMap((job) =>
    Object.entries(job).map(([name, value]) => [`${job.id}.${name}`, value]),
  );
  const all = Object.assign({}, ...views, Object.fromEntries(served));
  const jobsOf = (view) => Object.keys(view).filter((key) => key.endsWith(".id"));
  for (const view of views) {
    const key = [...jobsOf(all), ...Object.keys(view)].find((k) => !equal(view[k], all[k]));
    if (key) return `one device shows ${key} as ${show(view[key])}, and not ${show(all[key])}`;
  }
}

/**
 * A change that raced with its item's move is a conflict if it arrives second, and is applied if it arrives first.
 * Returns the words that such changes wrote.
 */
function wordsThatRacedMoves(history) {
  const isSuch = ([change, move]) =>
    /^array (set|by) /.test(change.kind) && move.kind === `array give ${change.kind.split(" ")[2]}`;
  return history
    .races()
    .filter(isSuch)
    .map(([{ n }]) => `x${n}`);
}

/** Reports whether a field differs only by changes that the twin has as conflicts, and that now stand. */
function hasGainedRacedChanges(history, value, twinValue) {
  const words = wordsThatRacedMoves(history);
  if (!Array.isArray(value) || !Array.isArray(twinValue)) return false;
  const gained = value.filter((item) => words.includes(item.split(":")[1]));
  const isOther = (item) => !gained.some((each) => each.split(":")[0] === item.split(":")[0]);
  return gained.length > 0 && equal(value.filter(isOther), twinValue.filter(isOther));
}

/** Returns a complaint if, while a user is away, the work of the others is missing and nobody has been told. */
function lossWithout(absent, history, twin) {
  if (hasMoreNotices(history.without, twin.without)) return;
  const [view, twinView] = [shown(history, "without"), shown(twin, "without")];
  const delivered = history.edits.filter(
    ({ user, round }) => user !== absent || round !== "outage",
  );
  const own = delivered.filter(({ user }) => user !== absent);
  for (const id of ["j", "k", "new"].filter((job) => view[`${job}.id`] && twinView[`${job}.id`])) {
    const added = own.filter((edit) => edit.id === id && edit.kind === "sum");
    const sum = added.reduce((total, { n }) => total + n, 0);
    if (view[`${id}.used`] !== sum) return `without ${absent}, ${id}.used is not ${sum}`;
  }
  // The absent user's edit may be what had brought something out from below a deleted job.
  if (delivered.some(({ kind }) => kind === "delete")) return;
  const wordsOf = (fields) => show(fields).match(/\bx\d+\b/g) ?? [];
  // Or her edit may have beaten somebody's removal.
  const isRemoved = (word) => own.some(({ kind }) => kind.endsWith(` drop ${word}`));
  const isMissing = (word) => wordsOf(twinView).includes(word) && !wordsOf(view).includes(word);
  const wasSavedByMove = (item) =>
    delivered.some(({ user, kind }) => user === absent && kind === `array give ${item}`);
  const wentWithItem = ({ kind }) => {
    const [, item] = /^array (?:set|by) (.*)/.exec(kind) ?? [];
    return item && isRemoved(item) && wasSavedByMove(item);
  };
  const lost = own.find(
    (edit) => isMissing(`x${edit.n}`) && !isRemoved(`x${edit.n}`) && !wentWithItem(edit),
  );
  return lost && `without ${absent}, x${lost.n} is missing`;
}

/**
 * Returns the history's `outcome`, and a `complaint` if that breaks the law.
 * It is "unlike" if chance had made the two differ before the restore, so that they cannot be compared.
 */
export function judge(history, twin, absent) {
  const disagreed = disagreement(history) ?? disagreement(twin);
  if (disagreed) return { outcome: "disagreed", complaint: disagreed };
  if (!equal(history.edits, twin.edits) || !equal(shown(history, "before"), shown(twin, "before")))
    return { outcome: "unlike" };
  const loss = lossWithout(absent, history, twin);
  if (loss) return { outcome: "lost", complaint: loss };
  if (history.after.rejected.length > twin.after.rejected.length)
    return { outcome: "rejected", complaint: `edits stay rejected: ${history.after.rejected}` };
  const [view, twinView] = [shown(history, "after"), shown(twin, "after")];
  const keys = differing(view, twinView);
  if (hasMoreNotices(history.after, twin.after))
    return { outcome: keys.length > 0 ? "told" : "needless conflict" };
  const silent = keys.filter((key) => !hasGainedRacedChanges(history, view[key], twinView[key]));
  if (silent.length === 0) return { outcome: keys.length > 0 ? "raced a move" : "same" };
  const changes = silent.map((key) => `${key}: ${show(twinView[key])} became ${show(view[key])}`);
  return { outcome: "silent", complaint: changes.join("; ") };
}
