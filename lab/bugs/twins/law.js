// The law of twin stories. A disturbed story ends with the values of the undisturbed one, and its lists in the same order.
// A field may differ only if a conflict that the undisturbed story lacks is about it. No edit stays rejected, and every loser is still told of each field.
import { show } from "../world.js";
import { JOBS } from "./stories.js";

/**
 * @typedef {object} End
 * @property {any[]} records The jobs, as the HTTP API gives them. So are the conflicts.
 * @property {any[]} conflicts
 * @property {string[]} rejected The grounds of the edits that devices list as rejected.
 * @property {import("./play.js").Play["deeds"]} deeds
 * @property {Pick<End, "records" | "conflicts">[]} around
 * @property {string} kind Of its schema.
 * @property {any[]} logs Of the story's spaces. They are evidence, which the law does not read.
 */

/** Returns the fields of a job as text, with those pairs of its items whose order counts. The order of a set means nothing. */
function valuesOf({ records }, id, counts) {
  const job = records.find((each) => each.id === id);
  if (!job) return undefined;
  const names = job.items.map(({ name }) => name);
  const pairs = names.flatMap((a, i) =>
    names.slice(i + 1).flatMap((b) => (counts(id, a, b) ? `${a}<${b}` : [])),
  );
  const items = [
    ...job.items.map(({ name, note }) => `${name}:${note ?? ""}`).toSorted(),
    ...pairs.toSorted(),
  ];
  const values = { ...job, tags: job.tags.toSorted(), items };
  return Object.fromEntries(Object.entries(values).map(([name, value]) => [name, show(value)]));
}

/**
 * Reports whether a story fixes the order of two items. The SDK gives entries of a list random positions within a gap. So once
 * it has placed one, that is so only if whoever placed one of the two had seen the other, which has never moved.
 * @param {End} end
 */
function isOrdered({ deeds, kind }, job, a, b) {
  const placings = deeds.filter(
    (deed) => deed.job === job && ["add", "prepend", "reorder"].includes(deed.action),
  );
  const of = (name) => placings.filter(({ item }) => item === name);
  const follows = (one, other) =>
    of(other).length === 1 && of(one).every(({ seen }) => seen.includes(other));
  return (
    kind === "array" || placings.every(({ isSdk }) => !isSdk) || follows(a, b) || follows(b, a)
  );
}

const nameOf = ({ id, kind, fields, lost, won }) =>
  [id, kind, fields, lost.subject, won.subject].join(" ");

const fieldsOf = ({ fields }) => fields.map((path) => path.split(".")[0]);

/** Returns the conflicts of one end that have no counterpart in another. */
function onlyIn(end, other) {
  const known = other.conflicts.map(nameOf);
  return end.conflicts.filter((conflict) => {
    const at = known.indexOf(nameOf(conflict));
    if (at >= 0) known.splice(at, 1);
    return at < 0;
  });
}

/** Reports whether a conflict is about a delete that hid work on an item which has been removed. A delete that comes last finds no such work. */
function isAboutRemovedItem({ deeds }, conflict) {
  const { id, kind, fields, lost } = conflict;
  const inJob = deeds.filter(({ job }) => job === id);
  const isRemoved = ({ item }) =>
    inJob.some((deed) => deed.action === "remove" && deed.item === item);
  const work = inJob.filter(({ subject, item }) => subject === lost.subject && item);
  const named = work.filter(({ item }) => show(conflict).includes(show(item)));
  const isGone = named.some(isRemoved) || (work.length > 0 && work.every(isRemoved));
  return kind === "delete" && fields.every((field) => field === "items") && isGone;
}

/** Yields the differences between two states that no new conflict tells of. */
function* untold(before, after, counts) {
  for (const job of JOBS) {
    const news = onlyIn(after, before).filter(({ id }) => id === job);
    const [wanted, found] = [valuesOf(before, job, counts), valuesOf(after, job, counts)];
    if (!wanted !== !found) yield `${job} is deleted in only one story`;
    for (const field of wanted && found ? Object.keys(wanted) : []) {
      const isTold = news.flatMap(fieldsOf).includes(field);
      if (found[field] !== wanted[field] && !isTold)
        yield `${job}.${field} is ${found[field]}, not ${wanted[field]}`;
    }
  }
}

/**
 * Returns a line for each way in which two ends break the law.
 * @param {[End, End]} ends
 */
export function breachesOf([plain, disturbed]) {
  const breaches = [...plain.rejected, ...disturbed.rejected].map(
    (grounds) => `an edit is rejected as ${grounds}`,
  );
  breaches.push(...untold(plain, disturbed, (...pair) => isOrdered(plain, ...pair)));
  if (disturbed.around.length > 0) breaches.push(...untold(...disturbed.around, () => true));
  for (const conflict of onlyIn(plain, disturbed)) {
    const { id, lost } = conflict;
    const told = disturbed.conflicts.filter(
      (other) => other.id === id && other.lost.subject === lost.subject,
    );
    const named = told.flatMap(fieldsOf);
    const isTold = told.length > 0 && fieldsOf(conflict).every((field) => named.includes(field));
    if (!isTold && !isAboutRemovedItem(plain, conflict))
      breaches.push(`${lost.subject} is not told of ${show(conflict)}`);
  }
  return breaches;
}
