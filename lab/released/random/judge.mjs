// Judges the jobs, as version 1 shows them, by what each user meant.
import { canonical, differences } from "../observe.mjs";

const itemsIn = ({ parts, readings, checks }) =>
  [parts, readings, checks, ...(checks ?? []).map((c) => c.photos)].flatMap(
    (array) => array ?? [],
  );

/** Returns every item by its label, with the job that has it, and the labels that are there twice. */
function itemsOf(jobs) {
  const [items, twice] = [{}, []];
  for (const job of jobs)
    for (const item of itemsIn(job)) {
      if (items[item.label]) twice.push(item.label);
      items[item.label] = { ...item, photos: undefined, job: job.id };
    }
  return [items, twice];
}

const valuesOf = (jobs) =>
  Object.fromEntries(
    jobs.map(({ id, bolts, tags, notes }) => [
      id,
      { bolts, tags: tags.toSorted(), words: notes.split(" ").sort() },
    ]),
  );

/** Returns the labels of the items in which the two sides of a conflict differ. */
function labelsOf({ lost, won, rejected }) {
  if (rejected && lost.value?.[0]) return [lost.value[0].label]; // a move that found no item shows alike on both sides
  const [[a], [b]] = [lost, won].map(({ set }) => itemsOf([set ?? {}]));
  return Object.keys({ ...a, ...b }).filter(
    (label) => differences(canonical(a[label]), canonical(b[label]))[0],
  );
}

/** Carries out some intents on some jobs. */
function play(jobs, intents) {
  const [[items, twice], values] = [itemsOf(jobs), valuesOf(jobs)];
  // Release 0.1 may itself have doubled an item, and nothing then says which of the two was meant.
  const [unsure, removed, owed, changes] = [new Set(twice), new Set(), [], []];
  for (const intent of intents) {
    const { kind, user, job, label, word } = intent;
    const [item, own] = [items[label], values[job]];
    if (kind === "sum") own.bolts += intent.by;
    else if (kind === "text") own.words = [...own.words, word].sort();
    else if (kind === "tag") own.tags = [...own.tags, word].sort();
    else if (kind === "add") items[label] = { label, job };
    else if (twice.includes(label)) continue;
    else if (item?.job !== job) {
      // A colleague has removed or moved it. The work waits in a conflict, and is done if the item comes back.
      if (kind === "change") owed.push(intent);
      if (item) item.waitsIn = [...(item.waitsIn ?? []), job];
    } else if (kind === "change") {
      item[user] = word;
      changes.push(intent);
    } else if (kind === "move") {
      if (item.waitsIn?.includes(intent.to)) unsure.add(label);
      item.job = intent.to;
    } else {
      delete items[label];
      removed.add(label);
      if (user !== "sue")
        owed.push(
          ...changes.filter((c) => c.label === label && c.user !== user),
        );
    }
  }
  for (const item of Object.values(items)) delete item.waitsIn;
  return { items, values, twice, unsure, removed, owed };
}

/**
 * `before` is what the server of 0.1 ended with, and `intents` are those that arrived after the upgrade, in order.
 * `conflicts` are the ones that have opened since. It returns the problems, and how many changes had to become conflicts.
 */
export function judge(before, intents, after, conflicts) {
  const { items, values, twice, unsure, removed, owed } = play(before, intents);
  const [found, doubled] = itemsOf(after);
  const problems = doubled
    .filter((label) => !twice.includes(label))
    .map((label) => `${label} is there twice`);
  for (const { user, label } of owed)
    if (
      !unsure.has(label) &&
      !conflicts.some(
        (c) => c.lost.subject === user && labelsOf(c).includes(label),
      )
    )
      problems.push(`${user} was not told that ${label} has gone`);

  const hasGone = (label, job) =>
    unsure.has(label) || removed.has(label) || items[label]?.job !== job;
  for (const conflict of conflicts) {
    const [{ id, fields, lost, won }, labels] = [conflict, labelsOf(conflict)];
    if (
      fields[0] !== "permit" &&
      !(labels[0] && labels.every((label) => hasGone(label, id)))
    )
      problems.push(
        `a needless conflict in ${id} ${fields} ${labels}, of ${lost.subject} with ${won.subject}${lost.omitted ? ", over a guess" : ""}`,
      );
  }

  for (const label of unsure)
    for (const all of [items, found]) delete all[label];
  const [meant, got] = [
    { values, items },
    { values: valuesOf(after), items: found },
  ].map(canonical);
  return {
    problems: [...problems, ...differences(meant, got)],
    strays: owed.length,
  };
}
