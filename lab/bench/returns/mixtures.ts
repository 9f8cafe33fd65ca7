// Further shapes, which are played only by name. Most mix two of the others.

import { setTimeout as sleep } from "node:timers/promises";
import { MIGRATIONS, rule } from "./schema.ts";
import { times, type Job, type Story } from "./story.ts";
import {
  anyJob,
  aReturn,
  crew,
  fresh,
  items,
  newJob,
  ordinary,
  ordinaryEdit,
} from "./work.ts";
import {
  prose,
  retitle,
  set,
  shape,
  spacesOf,
  type Scene,
  type Shape,
} from "./work.ts";

const everyOther = (jobs: Job[]) => jobs.filter((_, i) => i % 2 === 0);

/** Creates a job, in the tablet and in the model. */
function create({ story, tablet }: Scene, space: string, i: number) {
  story.want(space).set(`new${i}`, newJob(i));
  return tablet.of({ space }).create({ id: `new${i}`, ...newJob(i) });
}

/** Fills 200 spaces in 20 groups, and plays a return that has a token for them all. */
function onManySites(
  differences: (sites: Job[][]) => Parameters<typeof aReturn>[0],
) {
  return async (story: Story) => {
    const groups = times(20, () => story.group());
    const fill = (i: number) =>
      crew(story, { count: 10, space: `${groups[i % 20]}:site-${i}` });
    const sites = await Promise.all(times(200, fill));
    const tablet = () => ({ write: groups.map((group) => `${group}:*`) });
    await aReturn({
      jobs: async () => sites.flat(),
      tablet,
      ...differences(sites),
    })(story);
  };
}

const addsAField = (version: number) =>
  `version: ${version}\nsteps:\n  - add: jobs.extra_${version}\n    type: string\n`;

export const MIXTURES: Shape[] = [
  shape(
    "mix-moved-apart",
    "Half of the jobs have gone to ten crews on other shards.",
    {
      async meanwhile({ story, jobs }) {
        const crews = times(10, () => `${story.group()}:crew`);
        for (const [i, to] of crews.entries())
          await story.move(
            everyOther(jobs).filter((_, n) => n % 10 === i),
            to,
          );
      },
    },
  ),
  shape(
    "mix-moved-two-spaces",
    "Edits go to two spaces on different shards, and a tenth of the jobs of each have moved.",
    {
      jobs: async (story) => [
        ...(await crew(story, { count: story.size / 20 })),
        ...(await crew(story, { count: story.size / 20, prefix: "s" })),
      ],
      meanwhile: ({ story, jobs }) =>
        story.move(
          jobs.filter((_, i) => i % 10 === 0),
          `${story.group()}:other`,
        ),
    },
  ),
  shape(
    "mix-moved-parted",
    "Each edit changes a job and creates a record beside it. Half of the jobs have moved, so those edits are rejected.",
    {
      edits: 500,
      edit(scene, i) {
        const { story, tablet, jobs } = scene;
        const [at, id] = [story.random.below(jobs.length), `log${i}`];
        const [job, reading] = [jobs[at], fresh()];
        const writes = [
          (tx: ReturnType<typeof tablet.of>) => tx.update(job.id, { reading }),
          (tx: ReturnType<typeof tablet.of>) => tx.create({ id, ...newJob(i) }),
        ];
        const saved = tablet.db.transact(job.space, (tx) => {
          for (const write of i % 2 ? writes : writes.toReversed())
            void write(tx.jobs);
        });
        if (at % 2 === 0) return [saved, "parted"];
        job.want.reading = reading;
        story.want(job.space).set(id, newJob(i));
        return saved;
      },
      meanwhile: ({ story, jobs }) =>
        story.move(everyOther(jobs), `${story.group()}:other`),
    },
  ),
  shape(
    "mix-moved-relaunches",
    "Every job has moved, and the app was relaunched 100 times.",
    {
      edits: 500,
      async offline(scene) {
        for (let i = 0; i < 100; i++) {
          await scene.story.edits(scene.story.size / 100, () =>
            ordinaryEdit(scene),
          );
          await scene.story.relaunch(scene.tablet);
        }
      },
      meanwhile: ({ story, jobs }) =>
        story.move(jobs, `${story.group()}:other`),
    },
  ),
  shape(
    "mix-unfollowed",
    "Every other edit creates a record in a space of another shard, which the tablet does not follow.",
    {
      async play(story) {
        const [jobs, billing] = [await crew(story), `${story.group()}:billing`];
        await aReturn({
          jobs: async () => jobs,
          tablet: () => ({ write: [billing, ...spacesOf(jobs)] }),
          edit: (scene, i) =>
            i % 2 ? ordinaryEdit(scene) : create(scene, billing, i),
        })(story);
      },
    },
  ),
  shape(
    "mix-200-spaces-edited",
    "Each edit goes to any of 200 spaces, on all the shards.",
    { play: onManySites(() => ({})) },
  ),
  shape(
    "mix-200-spaces-changed",
    "The tablet has nothing to send, and each of its 200 spaces has changed.",
    {
      edits: 0,
      play: onManySites((sites) => ({
        meanwhile: ({ story }) =>
          Promise.all(sites.map((some) => retitle(story, some, 1))),
      })),
    },
  ),
  shape(
    "mix-held-again",
    "A rule holds the 2,000 edits of an earlier return, and the tablet has as many new ones.",
    {
      setup: {
        rules: rule(
          `collection: jobs, on: update, fields: [approved], allow: '100 / before.reading < 0'`,
        ),
      },
      async offline(scene) {
        const { story, tablet } = scene;
        const held = () =>
          tablet
            .of(scene.jobs[0])
            .update(anyJob(scene).id, { approved: fresh() });
        await story.edits(story.size, () => [held(), "rule_undecided"]);
        await tablet.sync();
        await story.edits(story.size, () =>
          ordinary(story, tablet, anyJob(scene), 1),
        );
      },
    },
  ),
  shape(
    "mix-erased-meanwhile",
    "The office has erased 20 jobs that the tablet did not edit.",
    {
      edit: (scene) => ordinaryEdit({ ...scene, jobs: scene.jobs.slice(20) }),
      async meanwhile({ story, jobs }) {
        for (const { space, id } of jobs.slice(0, 20)) {
          story.want(space).delete(id);
          await story.command(
            "erase",
            "record",
            space,
            "jobs",
            id,
            "--version=1",
          );
        }
      },
    },
  ),
  shape("mix-many-versions", "The tablet has missed 50 versions.", {
    setup: {},
    async meanwhile({ story }) {
      for (
        let version = MIGRATIONS.length + 1;
        version <= MIGRATIONS.length + 50;
        version++
      )
        await story.command(
          "migrate",
          "publish",
          story.file(`0${version}.yaml`, addsAField(version)),
        );
    },
  }),
  shape("mix-reorders", "Each edit moves one of the 50 items of a list.", {
    jobs: (story) =>
      crew(story, {
        count: story.size / 50,
        more: () => ({ steps: items(50) }),
      }),
    edit(scene) {
      const [job, from] = [anyJob(scene), 1 + scene.story.random.below(49)];
      const reorder = (steps: unknown[]) =>
        void steps.unshift(...steps.splice(from, 1));
      reorder(job.want.steps);
      return scene.tablet
        .of(job)
        .update(job.id, (draft) => reorder(draft.steps));
    },
  }),
  shape(
    "mix-deletes-with-children",
    "Each edit deletes a job that has five items.",
    {
      jobs: (story) =>
        crew(story, {
          count: story.size + 10,
          more: () => ({ steps: items(5) }),
        }),
      edit({ story, tablet, jobs }, i) {
        story.want(jobs[i].space).delete(jobs[i].id);
        return tablet.of(jobs[i]).delete(jobs[i].id);
      },
    },
  ),
  shape(
    "mix-reports",
    "A tenth of the edits write a new report of 600 words.",
    {
      edit: (scene, i) =>
        i % 10
          ? ordinaryEdit(scene)
          : set(scene.tablet, anyJob(scene), {
              notes: prose(scene.story, 600),
            }),
    },
  ),
  shape(
    "mix-one-job-contended",
    "Every edit is to one job, whose title the office has changed as often.",
    {
      jobs: (story) => crew(story, { count: 1 }),
      meanwhile: ({ story, jobs }) =>
        retitle(story, jobs, story.size).then(() => sleep(500)),
    },
  ),
].map((each) => ({ ...each, isExtra: true }));
