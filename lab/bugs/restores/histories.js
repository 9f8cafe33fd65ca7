// Random histories of four users' edits. Each has a space to itself, and a batch of them shares its devices and its course of events.

export const VERSIONS = [
  [
    `{create: jobs, fields: {title: string, hours: int, used: {type: int, merge: sum}, notes: {type: string, merge: text},
      checks: {type: array, of: {name: string, result: string}}, visits: {type: list, of: {who: string, took: int}}}}`,
    "{create: photos, fields: {caption: string, job: {type: ref, to: jobs, on_delete: cascade}}}",
  ],
  [
    "{extract: jobs.checks, into: checks, parent: job}",
    "{extract: jobs.visits, into: visits, parent: job}",
    "{add: checks.by, type: string}",
    "{add: jobs.minutes, type: int, merge: sum, from: hours * 60}",
    "{add: jobs.cover, type: string, from: photos.caption.last()}",
    "{add: jobs.visitor, type: string, from: visits.who.last()}",
  ],
];

/** The version of each user's app. */
export const USERS = { ana: 1, bo: 2, cy: 2, di: 1 };

/** `race` is the share of rounds in which all work offline, and `pending` that of the users who edit during the outage. */
export const MIXES = {
  everything: { kinds: /./, rounds: 10, race: 0.4, pending: 0.5 },
  formulas: { kinds: /hours|started|photo/, rounds: 8, race: 0.4, pending: 0.5 },
  lists: { kinds: /list|photo/, rounds: 8, race: 0.2, pending: 0.5 },
  "moved-items": { kinds: /array (give|add|drop|by)/, rounds: 8, race: 0.3, pending: 0.4 },
  "in-turn": { kinds: /./, rounds: 10, race: 0, pending: 0 },
};

/** Returns a source of numbers from 0 up to 1. */
export function random(seed) {
  let state = seed;
  return () => {
    state = (state + 0x6d2b79f5) | 0;
    let t = Math.imul(state ^ (state >>> 15), 1 | state);
    t = (t + Math.imul(t ^ (t >>> 7), 61 | t)) ^ t;
    return ((t ^ (t >>> 14)) >>> 0) / 2 ** 32;
  };
}

/** The ops that give a space its first two jobs. */
export const FIRST_JOBS = ["j", "k"].map((id) => ({
  op: "create",
  collection: "jobs",
  id,
  set: {
    title: "t",
    hours: 7,
    used: 0,
    notes: "one two three",
    checks: [1, 2].map((n) => ({ name: id + n, result: "r" })),
    visits: [1, 2].map((n) => ({ who: id + n, took: 0 })),
  },
}));

export class History {
  /** What was done. Edits with one `round` raced. Each has a number `n`, and writes the word `x${n}` if it writes any. */
  edits = [];
  count = 0;

  constructor(seed, kinds) {
    Object.assign(this, { seed, kinds, space: `g${seed}:a`, random: random(seed) });
  }

  /** The choice does not depend on the list's order, which a race may have left to chance. */
  pick(list, key) {
    const sorted = key ? list.toSorted((a, b) => String(a[key]).localeCompare(b[key])) : list;
    return sorted[Math.floor(this.random() * sorted.length)];
  }

  /** Has a user make one edit. */
  async act(user, db, round) {
    const [n, id] = [++this.count, this.pick(["j", "j", "j", "k", "new"])];
    const space = db.space(this.space);
    const choices = space.jobs.get(id)
      ? Object.entries(this.editsOfJob(space, USERS[user], id, n)).filter(
          ([kind, make]) => make && this.kinds.test(kind),
        )
      : [this.editOfMissingJob(space, USERS[user], id, n)];
    const [kind, make] = this.pick(choices) ?? [];
    if (!make) return;
    try {
      await make();
      this.edits.push({ round, user, id, kind, n });
    } catch (error) {
      // The job to be restored may not have reached this device, and the one that is given a child may be deleted.
      if (!["record_missing", "record_deleted"].includes(error.code)) throw error;
    }
  }

  editOfMissingJob({ jobs }, version, id, n) {
    if (id !== "new" || this.edits.some(({ kind }) => kind === "create"))
      return ["undelete", () => jobs.restore(id)];
    const job = { id, title: `x${n}`, hours: 1, used: 0, notes: "one" };
    if (version === 1) Object.assign(job, { checks: [], visits: [] });
    return ["create", () => jobs.create(job)];
  }

  /** Returns the edits that a version can make to a job, by kind. */
  editsOfJob(space, version, id, n) {
    const { jobs, photos, checks, visits } = space;
    const [job, x, other] = [jobs.get(id), `x${n}`, id === "j" ? "k" : "j"];
    const change = (edit) => () => jobs.update(id, (draft) => void edit(draft));
    const childOf = (collection, key) =>
      this.pick(
        collection.list().filter((child) => child.job === id),
        key,
      );
    const [word, photo] = [this.pick(job.notes.split(" ")), childOf(photos, "id")];
    const common = {
      title: change((j) => (j.title = x)),
      hours: change((j) => (j.hours = n + 1)),
      sum: () => jobs.increment(id, "used", n),
      delete: () => jobs.delete(id),
      "text add": change((j) => (j.notes += ` ${x}`)),
      [`text replace ${word}`]: change(
        (j) => (j.notes = j.notes.replace(new RegExp(`\\b${word}\\b`), x)),
      ),
      "photo add": () => photos.create({ id: x, caption: x, job: id }),
      [`photo give ${photo?.id}`]: photo && (() => photos.update(photo.id, { job: other })),
      [`photo drop ${photo?.id}`]: photo && (() => photos.delete(photo.id)),
    };
    if (version === 1) {
      const [check, visit] = [this.pick(job.checks ?? [], "name"), this.pick(job.visits, "who")];
      const [c, v] = [job.checks?.indexOf(check), job.visits.indexOf(visit)];
      const toTop = (list, i) => list.unshift(...list.splice(i, 1));
      return {
        ...common,
        "array add": change((j) => (j.checks ??= []).push({ name: x, result: "new" })),
        [`array set ${check?.name}`]: check && change((j) => (j.checks[c].result = x)),
        [`array drop ${check?.name}`]: check && change((j) => j.checks.splice(c, 1)),
        [`array drag ${check?.name}`]: check && change((j) => toTop(j.checks, c)),
        "list add": change((j) => j.visits.push({ who: x, took: 0 })),
        [`list set ${visit?.who}`]: visit && change((j) => (j.visits[v].took = n)),
        [`list drop ${visit?.who}`]: visit && change((j) => j.visits.splice(v, 1)),
        [`list drag ${visit?.who}`]: visit && change((j) => [toTop(j.visits, v), (j.title = x)]),
      };
    }
    const [check, visit] = [childOf(checks, "name"), childOf(visits, "who")];
    return {
      ...common,
      started: () => jobs.increment(id, "minutes", n),
      "array add": () => checks.create({ job: id, name: x, result: "new" }),
      [`array by ${check?.name}`]: check && (() => checks.update(check.id, { by: x })),
      [`array drop ${check?.name}`]: check && (() => checks.delete(check.id)),
      [`array give ${check?.name}`]: check && (() => checks.update(check.id, { job: other })),
      "list add": () => visits.create({ job: id, who: x, took: 0 }),
      [`list set ${visit?.who}`]: visit && (() => visits.update(visit.id, { took: n })),
      [`list give ${visit?.who}`]: visit && (() => visits.update(visit.id, { job: other })),
    };
  }

  /**
   * Reports whether a user's rejected edit is the undelete of a job that she had never seen, since it raced with that job's create.
   * If it arrives first it is rejected, with no restore too, and otherwise it changes nothing.
   */
  beatItsCreate(user, { reason, ops }) {
    const isSuch = ([a, b]) =>
      a.user === user && a.kind === "undelete" && a.id === "new" && b.kind === "create";
    const isUndelete = ops.length === 1 && ops[0].op === "restore";
    return isUndelete && reason === 'jobs "new" does not exist' && this.races().some(isSuch);
  }

  /** Returns the pairs of edits that raced, each in both orders. */
  races() {
    return this.edits.flatMap((a) =>
      this.edits.filter((b) => a !== b && a.round === b.round).map((b) => [a, b]),
    );
  }
}
