// Shows that the checker can fail: each of these spoils a good record, and must be caught.
import { check } from "./check.js";

const all = (clients, type) =>
  Object.values(clients)
    .flat()
    .filter((event) => event.type === type);
const entries = (clients) => all(clients, "log")[0].entries;
const lastRead = (clients, version) =>
  all(clients, "read").find((read) => read.last && read.version === version && read.view.works);
const launchOf = ({ tag }) => tag.split("#")[0];

const TAMPERINGS = [
  ["P1", "an acknowledged edit is lost", (c) => entries(c).shift()],
  ["P15", "values are left out of edits", (c) => entries(c).forEach((each) => (each.result = {}))],
  ["P12", "nobody is told of an overwrite", (c) => (all(c, "log")[0].conflicts = [])],
  [
    "P8",
    "the change feed has a wrong value",
    (c) => (entries(c).findLast(({ result }) => result.title).result.title = "?"),
  ],
  ["P3", "an edit is applied twice", (c) => entries(c).push(entries(c)[0])],
  [
    "P3",
    "a rejection has no grounds",
    (c) => (all(c, "verdict").find(({ code }) => code).code = "invalid"),
  ],
  [
    "P5",
    "two edits of one writer change places",
    (c) => {
      const [a, b] = entries(c).filter((entry, _, log) => launchOf(entry) === launchOf(log[0]));
      [a.tag, b.tag] = [b.tag, a.tag];
    },
  ],
  [
    "P2",
    "an old answer is given to a late read",
    (c) => {
      const read = all(c, "read").find(({ position, since }) => position && since);
      read.since = read.at = lastRead(c, 6).at;
    },
  ],
  ["P4", "a field hidden from some is changed", (c) => (lastRead(c, 6).view.works[0].wire = "?")],
  ["P7", "one device has a list in another order", (c) => reverseLists(lastRead(c, 4))],
  [
    "P10",
    "the wrong lens outlives its amendment",
    (c) => {
      const amend = all(c, "catalog").find(({ name }) => name === "amend 5");
      amend.since = amend.at = Infinity;
    },
  ],
  ["P9", "a retired version is served", (c) => (all(c, "catalog").at(-1).at = 0)],
  [
    "P15",
    "an old app's write reverts a part that its author did not change",
    (c) => all(c, "edit").forEach((edit) => delete edit.base),
  ],
  ["P11", "an edit loses its version", (c) => entries(c)[0].version++],
];

function reverseLists({ view }) {
  for (const work of view.works) for (const list of [work.keywords, work.labels]) list.reverse();
}

/** Returns the tamperings that the checker missed, and how many were tried. */
export function tamper(clients) {
  // One space's reads are usually enough, and far quicker to check. But none of them need show a merge.
  const { space } = all(clients, "log")[0];
  const kept = (event) =>
    event.type !== "read" || (event.space === space && (event.last || event.version === 1));
  const small = Object.entries(clients).map(([name, events]) => [name, events.filter(kept)]);
  const texts = [Object.fromEntries(small), clients].map((each) => JSON.stringify(each));
  const missed = TAMPERINGS.filter(([promise, , spoil]) =>
    texts.every((text) => {
      const copy = JSON.parse(text);
      spoil(copy);
      return !check(copy).violations.some((found) => found.promise.split("/").includes(promise));
    }),
  );
  return { tried: TAMPERINGS.length, missed: missed.map(([, what]) => what) };
}
