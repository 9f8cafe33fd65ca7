// Spoils the record of a run of restores in one way after another, to show that the checker catches each.
import { check } from "./check.mjs";
import { DEVICES, HTTP_WRITERS, SPACES, VERSIONS } from "./model.mjs";

const of = (record, e) => record.filter((x) => x.e === e),
  server = (record) => of(record, "server")[0],
  onDevices = (record, e) => of(record, e).filter((x) => DEVICES.includes(x.a));

// Changes every space alike on the server and in each device's last view, so that no comparison of the two can tell.
const views = (change) => (record) => {
  for (const space of SPACES) {
    for (const v of VERSIONS) change(server(record).views[v][space], v);
    for (const x of of(record, "final")) if (x.views) change(x.views[space], x.v);
  }
};
const jobs = (change) => views((view, v) => view.jobs.forEach((job) => change(job, v)));

// The edits that devices saved, and that are applied in the end.
function applied(record) {
  const marks = new Set(
    SPACES.flatMap((space) => server(record).views[1][space].marks.map((mark) => mark.id)),
  );
  return onDevices(record, "saved").filter((x) => marks.has(x.key));
}
const loseMarks = (keys) =>
  views((view) => (view.marks = view.marks.filter(({ id }) => !keys.includes(id))));

// Each has its name, the finding that it must bring, and the change.
const WAYS = [
  [
    "the edits between a backup and the loss do not come back",
    /a saved edit is lost/,
    (record) => {
      const [from, to] = [of(record, "backup")[0].t, of(record, "wipe")[0]?.t ?? Infinity],
        lost = applied(record).filter((x) => x.t > from && x.t < to);
      loseMarks(lost.map((x) => x.key))(record);
    },
  ],
  [
    "an HTTP edit from after the last restore is lost",
    /a saved edit is lost/,
    (record) => {
      const since = of(record, "restored").at(-1)?.t ?? 0,
        a = HTTP_WRITERS[0],
        edit = { ...of(record, "edit")[0], a, key: `${a}-0`, t: since + 1 };
      record.push(edit, { e: "saved", a, key: edit.key, t: since + 2, applied: true });
    },
  ],
  ["a sum counts an edit twice", /jobs.count is wrong/, jobs((job, v) => v < 3 && job.count++)],
  ["a word is lost", /jobs.notes is wrong/, jobs((job) => (job.notes = "start"))],
  ["a tag is doubled", /jobs.tags is wrong/, jobs((job) => job.tags.push(...job.tags))],
  ["an item is lost", /jobs.visits is wrong/, jobs((job) => job.visits.pop())],
  [
    "an item has a state that nobody wrote",
    /of tools has none of its writes/,
    jobs((job) => job.tools.forEach((item) => (item.state = "eve-1"))),
  ],
  [
    "a field has a value that nobody wrote",
    /jobs.name has none/,
    jobs((job) => (job.name = "eve-1")),
  ],
  ["a record is lost", /a record is missing/, views((view) => view.jobs.pop())],
  [
    "an edit is in both spaces",
    /an edit is in two spaces/,
    (record) => {
      const [here, there] = SPACES.map((space) => server(record).views[1][space].marks);
      there.push(here[0]);
    },
  ],
  ["the conflicts are lost", /overwritten in silence/, (record) => (server(record).conflicts = [])],
  [
    "a device lacks a record",
    /a device differs/,
    (record) => onDevices(record, "final")[0].views[SPACES[0]].jobs.pop(),
  ],
  [
    "a device forgets its edits",
    /neither shows nor holds/,
    (record) => onDevices(record, "read").forEach((x) => (x.marks = [])),
  ],
  [
    "an edit never gets a verdict",
    /edits still wait/,
    (record) => onDevices(record, "final")[0].pending.push(applied(record)[0].key),
  ],
  [
    "a device holds an edit twice",
    /holds an edit twice/,
    (record) => onDevices(record, "read").forEach((x) => x.pending.push(...x.pending)),
  ],
  [
    "a lost edit is not sent again",
    /waits to be sent again/,
    (record) => onDevices(record, "read")[0].setAside.push(applied(record)[0].key),
  ],
  [
    "a rejected edit is applied",
    /a rejected edit has an effect/,
    (record) => onDevices(record, "final")[0].rejected.push([applied(record)[0].key, "id_taken"]),
  ],
  [
    "an edit is rejected for no reason",
    /as forbidden has no ground/,
    (record) => Object.assign(of(record, "verdict")[0], { status: "rejected", code: "forbidden" }),
  ],
  [
    "a call that failed is applied",
    /a call that failed has an effect/,
    (record) => record.push({ ...applied(record)[0], e: "failed", code: "id_taken" }),
  ],
  [
    "a writer's number goes back with no restore",
    /a gap has no ground/,
    (record) => record.push({ e: "gap", t: record[0].t, sent: 9, next: 3 }),
  ],
];

// Returns how many ways were missed. What the true record breaks does not count as a catch.
export function tamper(record, { wrongs }) {
  const known = new Set(wrongs.map(String));
  let missed = 0;
  for (const [name, expected, spoil] of WAYS) {
    const copy = structuredClone(record);
    spoil(copy);
    const caught = check(copy).wrongs.find((x) => expected.test(x[1]) && !known.has(String(x)));
    console.log(
      `tampering: ${name}: ${caught ? `caught as ${caught[0]}, ${caught[1]}` : "MISSED"}`,
    );
    if (!caught) missed++;
  }
  return missed;
}
