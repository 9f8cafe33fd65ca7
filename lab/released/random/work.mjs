// What users do at random, and what they mean by it. Each item has a label that never changes, and a field for each user.
export const [A, B] = ["north:crew", "south:crew"];
export const JOBS = ["j0", "j1", "j2", "j3"];
/** The office may move this job to another space. */
export const ROAMER = "j0";
export const USERS = ["ana", "bo", "cy", "dee", "gus", "sue"];

const own = USERS.map((user) => `${user}: string`).join(", ");
export const migrations = {
  1: `version: 1
steps:
  - create: jobs
    fields:
      permit: string
      notes: {type: string, merge: text}
      bolts: {type: int, merge: sum}
      tags: {type: array, of: string, merge: set}
      parts: {type: array, of: {label: string, ${own}}}
      readings: {type: array, of: {label: string, ${own}}}
      checks: {type: array, of: {label: string, ${own}, photos: {type: array, of: {label: string, ${own}}}}}
`,
  2: `version: 2
steps:
  - {extract: jobs.parts, into: parts, parent: job, key: label}
  - {add: parts.approved, type: bool}
`,
  3: `version: 3
steps:
  - {extract: jobs.readings, into: readings, parent: job}
`,
};
export const collections = {
  1: ["jobs"],
  2: ["jobs", "parts"],
  3: ["jobs", "parts", "readings"],
};

export const rules = (allow) => `version: 1
rules:
  - {name: permits, collection: jobs, on: update, fields: [permit], allow: "${allow}"}
`;

/** Returns a generator of whole numbers below a limit (mulberry32). */
export function dice(seed) {
  return (limit) => {
    let t = (seed = (seed + 0x6d2b79f5) | 0);
    t = Math.imul(t ^ (t >>> 15), t | 1);
    t ^= t + Math.imul(t ^ (t >>> 7), t | 61);
    return ((t ^ (t >>> 14)) >>> 0) % limit;
  };
}

export function newJob(id) {
  const some = (kind, count, more = () => {}) =>
    Array.from({ length: count }, (_, i) => ({
      label: `${id}-${kind}${i}`,
      ...more(i),
    }));
  return {
    notes: "valve leaks",
    bolts: 10,
    tags: [],
    parts: some("part", 4),
    readings: some("reading", 4),
    checks: some("check", 3, (i) => ({ photos: some(`photo${i}.`, 2) })),
  };
}

/** Makes one user's edits. `list` returns the records of a collection, and `save` makes one op. */
export class Worker {
  constructor(user, roll, state, version, { list, save }) {
    Object.assign(this, { user, roll, state, version, list, save });
  }

  /** Makes one edit, and returns what it means. A rule refuses one that has a `permit`. */
  async edit({ permit = false } = {}) {
    const { user, roll } = this;
    const pick = (list) => list[roll(list.length)];
    const job = structuredClone(pick(this.list("jobs")));
    const [word, array] = [
      `${user}${++this.state.words}`,
      pick(["parts", "readings"]),
    ];
    const areRows = collections[this.version].includes(array);
    const items = areRows
      ? this.list(array).filter((row) => row.job === job.id)
      : (job[array] ?? []);
    const item = pick(items.toSorted((a, b) => (a.label < b.label ? -1 : 1)));
    const update = (set) => this.save("update", "jobs", job.id, set);
    const meant = { user, job: job.id, word, array, label: item?.label };

    const kinds = ["sum", "text", "tag", "add", "check", "photo"];
    if (item) kinds.push("change", "change", "change", "change", "remove");
    if (item && areRows && job.id !== ROAMER) kinds.push("move");
    const kind = permit ? "sum" : pick(kinds);
    if (kind === "sum") {
      meant.by = 1 + roll(1000);
      await update({
        bolts: job.bolts + meant.by,
        ...(permit && { permit: word }),
      });
    } else if (kind === "text") {
      await update({ notes: `${job.notes} ${word}` });
    } else if (kind === "tag") {
      await update({ tags: [...job.tags, word] });
    } else if (kind === "check" || kind === "photo") {
      const check = pick(job.checks);
      const target = Object.assign(
        kind === "check" ? check : pick(check.photos),
        { [user]: word },
      );
      await update({ checks: job.checks });
      return { ...meant, kind: "change", array: "checks", label: target.label };
    } else if (kind === "add") {
      meant.label = word;
      if (areRows)
        await this.save("create", array, word, { job: job.id, label: word });
      else
        await update({
          [array]: items.toSpliced(roll(items.length + 1), 0, { label: word }),
        });
    } else if (kind === "change") {
      if (areRows) await this.save("update", array, item.id, { [user]: word });
      else
        await update({
          [array]: items.with(items.indexOf(item), { ...item, [user]: word }),
        });
    } else if (kind === "remove") {
      if (areRows) await this.save("delete", array, item.id);
      else await update({ [array]: items.filter((other) => other !== item) });
    } else {
      meant.to = pick(JOBS.filter((id) => id !== job.id && id !== ROAMER));
      await this.save("update", array, item.id, { job: meant.to });
    }
    return { ...meant, kind };
  }
}
