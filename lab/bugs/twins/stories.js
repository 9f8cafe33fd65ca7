// Random stories of three users and two jobs, for ../twins.test.js.
import { createRequire } from "node:module";

/** @type {typeof import("fast-check")} */
export const fc = createRequire(new URL("../../../js/client/", import.meta.url))("fast-check");

/**
 * @typedef {object} Step
 * @property {number} user
 * @property {string} action "sync", "delete", or a key of CHANGES or ITEM_CHANGES.
 * @property {number} job
 * @property {number} n Makes the action's choices.
 *
 * @typedef {object} Story
 * @property {number[]} versions Of each user's app.
 * @property {string[]} clients Of each user's app: "sdk" or "go".
 * @property {number[]} order In which the users reconnect after a restore.
 * @property {Step[]} before
 * @property {Step[]} during The steps that a disturbance befalls.
 * @property {Step[]} after
 */

const FIELDS = `title: string, gate: int, used: {type: int, merge: sum}, notes: {type: string, merge: text},
    tags: {type: array, of: string, merge: set}, hazards: {type: array, of: string},
    stock: {type: map, of: int}, address: string`;
const SPLIT = `{split: jobs.address, into: [street, city], separator: ", "}`;
const withItems = (type) =>
  `{create: jobs, fields: {${FIELDS}, items: {type: ${type}, of: {name: string, note: string}}}}`;

/** Two versions each, which keep a job's items in different ways. */
export const SCHEMAS = {
  list: [withItems("list"), [SPLIT, "{extract: jobs.items, into: items, parent: job_id}"]],
  array: [withItems("array"), [SPLIT, "{extract: jobs.items, parent: job_id, key: name}"]],
  embed: [
    [
      `{create: jobs, fields: {${FIELDS}}}`,
      "{create: items, fields: {name: string, note: string, job_id: string}}",
    ],
    [SPLIT, "{embed: items, into: jobs.items, parent: job_id}"],
  ],
};

export const JOBS = ["j", "k"];
export const FIRST_VALUES = {
  gate: 1,
  notes: "Site visit.",
  tags: ["a"],
  hazards: ["wet", "dark"],
  stock: { k0: 1 },
  address: "1 Elm, York",
};

const pick = (list, n) => list[n % list.length];
const named = (items) => items.toSorted((a, b) => a.name.localeCompare(b.name));

/** Removes a piece, replaces one, or adds one. */
function spliced(pieces, word, n) {
  const at = Math.floor(n / 4) % (pieces.length + 1);
  return pieces.toSpliced(at, n % 4 < 2 ? 1 : 0, ...(n % 4 > 0 ? [word] : []));
}

/** Each changes a draft of a job, given a word that no other step has. */
const CHANGES = {
  title: (job, word) => (job.title = word),
  used: (job, _, n) => (job.used += 1 + (n % 9)),
  notes: (job, word, n) => (job.notes = spliced(job.notes.match(/\S+/g) ?? [], word, n).join(" ")),
  tags: (job, word, n) => (job.tags = spliced(job.tags.toSorted(), word, n)),
  hazards: (job, word, n) => (job.hazards = spliced([...job.hazards], word, n)),
  stock: (job, _, n) => (job.stock[`k${n % 3}`] = n),
  address(job, word, n) {
    if ("street" in job) job[pick(["street", "city"], n)] = word;
    else
      job.address = job.address
        .split(", ")
        .with(n % 2, word)
        .join(", ");
  },
};

/** Each acts on a job's items: it changes a draft of their list, or returns an op on their own collection. */
const ITEM_CHANGES = {
  add: {
    list: (items, _, word, hasIds) => items.push({ ...(hasIds && { id: word }), name: word }),
    rows: (_, word, job) => ({ op: "create", values: { id: word, name: word, job_id: job } }),
  },
  prepend: {
    list: (items, _, word, hasIds) => items.unshift({ ...(hasIds && { id: word }), name: word }),
    rows: () => undefined,
  },
  reorder: {
    list: (items, item) => item && items.push(...items.splice(items.indexOf(item), 1)),
    rows: () => undefined,
  },
  note: {
    list: (_, item, word) => item && (item.note = word),
    rows: (shown, word) => shown && { op: "update", shown, change: (item) => (item.note = word) },
  },
  remove: {
    list: (items, item) => item && items.splice(items.indexOf(item), 1),
    rows: (shown) => shown && { op: "delete", shown },
  },
};

/**
 * Returns a step's op, if it has one, and the name of the item that it concerns. Some changes also set `gate`, which a rule can stumble over.
 * @param {Step} step
 * @returns {{op?: import("../../harness/devices/device.ts").Op, item?: string}}
 */
export function opOf({ action, n }, { job, items }, word, schema) {
  const shown = pick(named(items), n);
  const item = ITEM_CHANGES[action] && (["add", "prepend"].includes(action) ? word : shown?.name);
  if (action === "delete") return { op: { op: "delete", collection: "jobs", shown: job } };
  if (ITEM_CHANGES[action] && !job.items) {
    const op = ITEM_CHANGES[action].rows(shown, word, job.id);
    return { op: op && { ...op, collection: "items" }, item };
  }
  const change = (draft) => {
    if (n % 5 < 2) draft.gate = 2 + Number(word.slice(1));
    if (CHANGES[action]) CHANGES[action](draft, word, n);
    else
      ITEM_CHANGES[action].list(draft.items, pick(named(draft.items), n), word, schema !== "array");
  };
  return { op: { op: "update", collection: "jobs", shown: job, change }, item };
}

const ACTIONS = [...Object.keys(CHANGES), ...Object.keys(ITEM_CHANGES)];

/** A story dwells on a few actions, or its users would seldom meet. */
const steps = (actions, maxLength) =>
  fc.array(
    fc.record({
      user: fc.nat(2),
      action: fc.oneof(
        { arbitrary: fc.constant("sync"), weight: 20 },
        { arbitrary: fc.constantFrom(...actions), weight: 30 },
        { arbitrary: fc.constant("delete"), weight: 1 },
      ),
      job: fc.constantFrom(0, 0, 0, 1),
      n: fc.nat(99),
    }),
    { maxLength, size: "max" },
  );

/** @returns {import("fast-check").Arbitrary<Story>} */
export const storiesOf = (actions = ACTIONS) =>
  fc.record({
    versions: fc.tuple(...[0, 1, 2].map(() => fc.constantFrom(1, 2))),
    clients: fc.tuple(...[0, 1, 2].map(() => fc.constantFrom("sdk", "go"))),
    order: fc.shuffledSubarray([0, 1, 2], { minLength: 3 }),
    before: steps(actions, 5),
    during: steps(actions, 20),
    after: steps(actions, 5),
  });

export const stories = fc
  .oneof(
    fc.subarray(ACTIONS, { minLength: 1, maxLength: 3 }),
    fc.constant(Object.keys(ITEM_CHANGES)),
  )
  .chain(storiesOf);
