// The jobs and the edits from which shapes are made.

import type { Setup } from "./cluster.ts";
import { times, type Conflicts, type Job, type Made } from "./story.ts";
import type { Story, TabletChoices } from "./story.ts";
import type { Fields, Tablet } from "./tablet.ts";

const WORDS =
  "valve seal pump leak joint rust flange gauge bolt pipe meter cover drain filter";

let serial = 0;

/** Returns a number that no edit has written yet. */
export const fresh = () => ++serial;

export const prose = (story: Story, words: number) =>
  times(words, () => story.random.pick(WORDS.split(" "))).join(" ");

export const items = (count: number) =>
  times(count, (i) => ({
    label: `Check the ${WORDS.split(" ")[i % 14]} at point ${i}`,
    value: 0,
  }));

export const newJob = (i: number): Fields => ({
  title: `Job ${i}`,
  status: "open",
  address: `${i} High St, Leeds, LS1`,
  cable_cm: 100,
  reading: 0,
  minutes: 0,
});

export interface Crew {
  /** By default there is one job for every ten edits. */
  count?: number;
  /** Gives each job further fields. */
  more?: () => Fields;
  space?: string;
  /** The beginning of the jobs' ids. */
  prefix?: string;
}

/** Fills a space with jobs. */
export function crew(
  story: Story,
  { count, more, space, prefix }: Crew = {},
): Promise<Job[]> {
  const size = Math.ceil(count ?? (story.size / 10 || 200));
  const jobs = times(size, (i) => ({ ...newJob(i), ...more?.() }));
  return story.fill(space ?? `${story.group()}:crew`, jobs, prefix);
}

export const spacesOf = (jobs: Job[]) => [
  ...new Set(jobs.map((job) => job.space)),
];

/** A tablet, or a transaction on one. */
export type Editor = Pick<Tablet, "version" | "of">;

/** Updates a job. `seen` is the change in the words of version 1. */
export function set(editor: Editor, job: Job, fields: Fields, seen = fields) {
  Object.assign(job.want, seen);
  return editor.of(job).update(job.id, fields);
}

/** Makes one edit of the ordinary mix, in the words of the editor's version. Each changes something. */
export function ordinary(
  story: Story,
  editor: Editor,
  job: Job,
  kind = story.random.below(5),
) {
  const n = fresh();
  switch (kind) {
    case 0:
      job.want.minutes += 5;
      return editor.of(job).increment(job.id, "minutes", 5);
    case 1:
      return set(editor, job, { status: `step ${n}` });
    case 2:
      return set(editor, job, { reading: n });
    case 3: {
      const whole = { address: `${n} Mill Lane, York, YO1` };
      const parts = { street: `${n} Mill Lane`, town: "York", postcode: "YO1" };
      return set(editor, job, editor.version < 2 ? whole : parts, whole);
    }
    default: {
      const centimetres = { cable_cm: 100 + n * 25 };
      return set(
        editor,
        job,
        editor.version < 3 ? centimetres : { cable_m: 1 + n / 4 },
        centimetres,
      );
    }
  }
}

/** Has the office change the titles of some jobs of one space. */
export function retitle(
  story: Story,
  jobs: Job[],
  count: number,
): Promise<void> {
  const edits = times(count, () => {
    const { id, want } = story.random.pick(jobs);
    want.title = `Job ${fresh()}`;
    return [{ op: "update", id, set: { title: want.title } }];
  });
  return story.office(jobs[0].space, edits);
}

/** What the steps of a return have in hand. */
export interface Scene {
  story: Story;
  tablet: Tablet;
  jobs: Job[];
}

export const anyJob = ({ story, jobs }: Scene) => story.random.pick(jobs);

export const ordinaryEdit = (scene: Scene) =>
  ordinary(scene.story, scene.tablet, anyJob(scene));

/** How a return differs from the plain one. */
export interface Differences {
  jobs?: (story: Story) => Promise<Job[]>;
  tablet?: (story: Story) => TabletChoices;
  /** Makes the edit with this index. */
  edit?: (scene: Scene, i: number) => Made;
  /** Stands for all the edits. */
  offline?: (scene: Scene) => Promise<unknown>;
  /** Happens after the edits, and before the return. */
  meanwhile?: (scene: Scene) => unknown;
  /** Stands for the timed part. */
  comeBack?: (scene: Scene) => Promise<unknown>;
  conflicts?: (story: Story) => Conflicts;
  /** Checks more than the records and the verdicts. */
  check?: (scene: Scene) => Promise<unknown>;
}

export function aReturn(differences: Differences = {}) {
  const {
    edit = ordinaryEdit,
    offline,
    meanwhile,
    comeBack,
    conflicts,
    check,
  } = differences;
  return async (story: Story): Promise<void> => {
    const jobs = await (differences.jobs ?? crew)(story);
    const tablet = await story.tablet(
      spacesOf(jobs),
      differences.tablet?.(story),
    );
    const scene = { story, tablet, jobs };
    await (offline?.(scene) ?? story.edits(story.size, (i) => edit(scene, i)));
    await meanwhile?.(scene);
    await story.time(() => comeBack?.(scene) ?? tablet.comeOnline());
    await story.check(tablet, conflicts?.(story));
    await check?.(scene);
  };
}

export interface Shape {
  name: string;
  about: string;
  /** The size of its backlog, if not the usual one. */
  edits?: number;
  /** It needs a cluster of its own. */
  setup?: Setup;
  /** It is played only if it is named. */
  isExtra?: boolean;
  play(story: Story): Promise<void>;
}

export const shape = (
  name: string,
  about: string,
  how: Differences & Partial<Shape> = {},
): Shape => ({
  name,
  about,
  play: aReturn(how),
  ...how,
});
