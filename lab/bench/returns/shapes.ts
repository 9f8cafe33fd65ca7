// The table of shapes.

import { createHash, randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { MIXTURES } from "./mixtures.ts";
import { rule, V1, V2, v3 } from "./schema.ts";
import { times, type Job, type Made, type Story } from "./story.ts";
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
import { prose, retitle, set, shape, spacesOf } from "./work.ts";
import type { Differences, Scene, Shape } from "./work.ts";

export const PLAIN = shape(
  "plain",
  "A version 1 tablet has ten edits for each job of one space. The server is at version 3.",
);

type Names = (story: Story) => string[];
/** Gives the index of an edit's space, from its own index and the space of the edit before. */
type Choice = (story: Story, i: number, last: number) => number;

/** The edits go to several spaces. */
function spread(names: Names, choose: Choice): Differences {
  let bySpace: Job[][];
  let last = 0;
  return {
    async jobs(story) {
      const spaces = names(story);
      const count = story.size / 10 / spaces.length;
      bySpace = await Promise.all(
        spaces.map((space) => crew(story, { count, space })),
      );
      return bySpace.flat();
    },
    edit(scene, i) {
      last = choose(scene.story, i, last);
      return ordinaryEdit({ ...scene, jobs: bySpace[last] });
    },
  };
}

function inOneGroup(count: number): Names {
  return (story) => {
    const group = story.group();
    return times(count, (i) => `${group}:crew-${i}`);
  };
}

function inManyGroups(count: number): Names {
  return (story) => times(count, () => `${story.group()}:crew`);
}

function visitsOfTen(spaces: number): Choice {
  return (story, i, last) => (i % 10 ? last : story.random.below(spaces));
}

const aTenth: Choice = (story) => Number(story.random.chance(0.1));

const spaces = [
  shape(
    "spaces-2-one-group",
    "A tenth of the edits go to a second space of the same group.",
    spread(inOneGroup(2), aTenth),
  ),
  shape(
    "spaces-2-two-shards",
    "A tenth of the edits go to a space on another shard.",
    spread(inManyGroups(2), aTenth),
  ),
  shape(
    "spaces-2-alternating",
    "Every other edit goes to a second space of the same group.",
    { edits: 500, ...spread(inOneGroup(2), (_, i) => i % 2) },
  ),
  shape(
    "spaces-5",
    "Visits of ten edits each go to any of 5 spaces of one group.",
    spread(inOneGroup(5), visitsOfTen(5)),
  ),
  shape(
    "spaces-50",
    "Visits of ten edits each go to any of 50 spaces, on all the shards.",
    spread(inManyGroups(50), visitsOfTen(50)),
  ),
  shape(
    "spaces-50-in-turn",
    "The tablet works through 50 spaces, and comes to each only once.",
    {
      isExtra: true,
      ...spread(inManyGroups(50), (story, i) =>
        Math.floor((i * 50) / story.size),
      ),
    },
  ),
];

const firstTenth = (jobs: Job[]) => jobs.slice(0, jobs.length / 10);

const moves = [
  shape(
    "moved-all",
    "The office has moved every job to another space of the group.",
    {
      edits: 500,
      meanwhile: ({ story, jobs }) =>
        story.move(jobs, `${jobs[0].space}-other`),
    },
  ),
  shape(
    "moved-tenth",
    "The office has moved a tenth of the jobs to a space on another shard.",
    {
      meanwhile: ({ story, jobs }) =>
        story.move(firstTenth(jobs), `${story.group()}:other`),
    },
  ),
  shape(
    "moved-tenth-one-group",
    "The office has moved a tenth of the jobs to another space of the group.",
    {
      isExtra: true,
      meanwhile: ({ story, jobs }) =>
        story.move(firstTenth(jobs), `${jobs[0].space}-other`),
    },
  ),
  shape(
    "moved-followed",
    "The office has moved half of the jobs to a space of the group that the tablet follows too.",
    {
      isExtra: true,
      async jobs(story) {
        const [own, other] = inOneGroup(2)(story);
        return [
          ...(await crew(story, { space: own })),
          ...(await crew(story, { space: other, count: 1, prefix: "o" })),
        ];
      },
      meanwhile: ({ story, jobs }) =>
        story.move(jobs.slice(0, jobs.length / 2), jobs.at(-1)!.space),
    },
  ),
  shape(
    "moved-with-new-items",
    "Every job has moved to another shard, and every other edit adds an item to a job's list.",
    {
      isExtra: true,
      edits: 500,
      jobs: (story) => crew(story, { more: () => ({ steps: [] }) }),
      edit(scene, i) {
        if (i % 2) return ordinaryEdit(scene);
        const [job, step] = [anyJob(scene), { label: `Step ${i}`, value: i }];
        job.want.steps.push(step);
        return scene.tablet
          .of(job)
          .update(job.id, (draft) => void draft.steps.push({ ...step }));
      },
      meanwhile: ({ story, jobs }) =>
        story.move(jobs, `${story.group()}:other`),
    },
  ),
  shape("moved-twice", "Every job has moved twice, to other shards.", {
    edits: 500,
    async meanwhile({ story, jobs }) {
      await story.move(jobs, `${story.group()}:other`);
      await story.move(jobs, `${story.group()}:archive`);
    },
  }),
  shape(
    "moved-untouched",
    "The office has moved away 100 jobs that the tablet did not edit, and brought in 100 others.",
    {
      async play(story) {
        const jobs = await crew(story);
        const [{ space }, other] = [jobs[0], `${story.group()}:other`];
        const leaving = await crew(story, { count: 100, space, prefix: "out" });
        const coming = await crew(story, {
          count: 100,
          space: other,
          prefix: "in",
        });
        const meanwhile = async () => {
          await story.move(leaving, other);
          await story.move(coming, space);
        };
        await aReturn({ jobs: async () => jobs, meanwhile })(story);
      },
    },
  ),
];

/** The tokens of the two users who share a tablet. */
let shifts: string[];

const habits = [
  shape(
    "creates-with-children",
    "One edit in five creates a job, and the next four each add an item to its list.",
    {
      edit({ story, tablet, jobs: [first] }, i) {
        const [id, wanted] = [
          `new${Math.floor(i / 5)}`,
          story.want(first.space),
        ];
        if (i % 5 === 0) {
          wanted.set(id, { ...newJob(i), steps: [] });
          return tablet.of(first).create({ id, ...newJob(i) });
        }
        const step = { label: `Step ${i}`, value: i };
        wanted.get(id)!.steps.push(step);
        return tablet
          .of(first)
          .update(id, (draft) => void draft.steps.push({ ...step }));
      },
    },
  ),
  shape("deletes", "Each edit deletes a job.", {
    jobs: (story) => crew(story, { count: story.size + 200 }),
    edit({ story, tablet, jobs }, i) {
      story.want(jobs[i].space).delete(jobs[i].id);
      return tablet.of(jobs[i]).delete(jobs[i].id);
    },
  }),
  shape(
    "large-transactions",
    "The ops of the plain return, in edits of 500 ops each.",
    {
      jobs: (story) => crew(story, { count: story.size }),
      offline: ({ story, tablet, jobs }) =>
        story.edits(story.size / 500, (i) =>
          tablet.db.transact(jobs[0].space, (tx) => {
            for (const job of jobs.slice(i * 500, (i + 1) * 500))
              void ordinary(story, { version: 1, of: () => tx.jobs }, job);
          }),
        ),
    },
  ),
  shape("one-record", "Every edit is to the same job.", {
    isExtra: true,
    jobs: (story) => crew(story, { count: 1 }),
  }),
  shape("relaunches", "The app was relaunched 200 times while offline.", {
    async offline(scene) {
      const { story, tablet } = scene;
      for (let i = 0; i < 200; i++) {
        await story.edits(story.size / 200, () => ordinaryEdit(scene));
        await story.relaunch(tablet);
      }
    },
  }),
  shape(
    "two-users",
    "Two users took turns on one tablet, each with her own jobs. Both sign in, one after the other.",
    {
      async offline({ story, tablet, jobs }) {
        shifts = [tablet.token, story.token("bo", { write: tablet.spaces })];
        const signIn = (user: number) => (
          (tablet.token = shifts[user]),
          story.relaunch(tablet)
        );
        await signIn(1);
        await tablet.sync();
        for (let shift = 0; shift < 10; shift++) {
          const hers = jobs.filter((_, i) => i % 2 === shift % 2);
          await signIn(shift % 2);
          await story.edits(story.size / 10, () =>
            ordinaryEdit({ story, tablet, jobs: hers }),
          );
        }
      },
      async comeBack({ tablet }) {
        await tablet.comeOnline();
        await tablet.db.signOut();
        tablet.db.setToken(shifts[0]);
        while (!tablet.db.user.endsWith("ana")) await sleep(1);
        await tablet.db.synced();
      },
    },
  ),
  shape(
    "screen-open",
    "The app shows a sorted list of its jobs, and how many edits are pending.",
    {
      isExtra: true,
      meanwhile({ tablet, tablet: { db }, jobs }) {
        tablet
          .of(jobs[0])
          .watch({ orderBy: "-reading", limit: 50 }, (list) =>
            list.map((job) => job.title),
          );
        db.subscribe(
          () => db.pending.length + db.rejected.length + db.conflicts.length,
        );
      },
    },
  ),
  shape(
    "large-space",
    "The space has 20,000 jobs, and the edits are spread over them all.",
    {
      isExtra: true,
      jobs: (story) => crew(story, { count: 20_000 }),
      meanwhile: () => sleep(2000),
    },
  ),
  shape("polling", "The network refuses WebSockets.", {
    tablet: (story) => ({ url: story.access.farWithoutSockets }),
  }),
];

const APPROVAL = {
  rules: rule(
    `collection: jobs, on: update, fields: [approved], allow: 'auth.role == "supervisor"'`,
  ),
};

/** Makes an edit that should be rejected, and so leaves the model alone. */
function doomed(scene: Scene, field: string, code: string): Made {
  const job = anyJob(scene);
  return [scene.tablet.of(job).update(job.id, { [field]: fresh() }), code];
}

/** Jobs have an array or a list of items, and each edit changes one item. */
const ticks = (field: string, length: number): Differences => ({
  jobs: (story) =>
    crew(story, {
      count: story.size / length,
      more: () => ({ [field]: items(length) }),
    }),
  edit(scene) {
    const [job, at, value] = [
      anyJob(scene),
      scene.story.random.below(length),
      fresh(),
    ];
    job.want[field][at].value = value;
    return scene.tablet
      .of(job)
      .update(job.id, (draft) => void (draft[field][at].value = value));
  },
});

const rejections = [
  shape("rejected-tenth", "A rule refuses a tenth of the edits.", {
    setup: APPROVAL,
    edit: (scene) =>
      scene.story.random.chance(0.1)
        ? doomed(scene, "approved", "rule_refused")
        : ordinaryEdit(scene),
  }),
  shape("rejected-all", "A rule refuses every edit.", {
    edits: 6000,
    setup: APPROVAL,
    edit: (scene) => doomed(scene, "approved", "rule_refused"),
  }),
  shape(
    "held-all",
    "A rule cannot judge any edit, so the server holds them all.",
    {
      edits: 6000,
      setup: {
        rules: rule(
          `collection: jobs, on: update, fields: [reading], allow: '100 / before.reading > 0'`,
        ),
      },
      edit: (scene) => doomed(scene, "reading", "rule_undecided"),
    },
  ),
  shape(
    "rule-reads-parent",
    "Each edit changes an item of a list of 10, under a rule that reads its job.",
    {
      setup: {
        rules: rule(`collection: jobs.steps, allow: 'parent.status != "done"'`),
      },
      ...ticks("steps", 10),
    },
  ),
  shape(
    "access-restored",
    "The token first lacks the space, so every edit is rejected. The clock runs from the right token until all have been sent again.",
    {
      async meanwhile({ story, tablet }) {
        const right = tablet.token;
        tablet.token = story.token("ana", { read: tablet.spaces });
        await story.relaunch(tablet);
        await tablet.sync();
        tablet.token = right;
        const { length } = tablet.db.rejected;
        story.expect(
          length === story.size,
          () => `${length} edits were rejected`,
        );
      },
      async comeBack({ tablet: { db, token } }) {
        db.setToken(token);
        db.connect();
        while (db.rejected.length > 0) await sleep(20);
        await db.synced();
      },
    },
  ),
];

const merges = [
  shape(
    "conflicts-all",
    "Every edit overwrites a value that a colleague has changed meanwhile.",
    {
      jobs: (story) => crew(story, { count: story.size / 2 }),
      edit: ({ story, tablet, jobs }, i) =>
        ordinary(story, tablet, jobs[i >> 1], 1 + (i % 2)),
      meanwhile: ({ story, jobs }) =>
        story.office(
          jobs[0].space,
          jobs.flatMap(({ id }) =>
            [{ status: "theirs" }, { reading: -1 }].map((set) => [
              { op: "update", id, set },
            ]),
          ),
        ),
      conflicts: (story) => story.size,
    },
  ),
  shape(
    "text-merges",
    "Every edit adds a word to notes of 100 words, whose beginning a colleague has changed meanwhile.",
    {
      jobs: (story) =>
        crew(story, { more: () => ({ notes: prose(story, 100) }) }),
      async offline(scene) {
        const { story, tablet, jobs } = scene;
        const urgent = (job: Job) => `Urgent: ${job.want.notes}`;
        const bo = await story.tablet(spacesOf(jobs), { user: "bo" });
        await Promise.all(
          jobs.map((job) => bo.of(job).update(job.id, { notes: urgent(job) })),
        );
        await bo.sync();
        await bo.db.close();
        await story.edits(story.size, () => {
          const job = anyJob(scene);
          return set(tablet, job, { notes: `${job.want.notes} w${fresh()}` });
        });
        for (const job of jobs) job.want.notes = urgent(job);
      },
    },
  ),
  shape(
    "typing",
    "Every edit is one key typed at the end of a job's notes of 300 words. Each job gets 400.",
    {
      jobs: (story) =>
        crew(story, {
          count: story.size / 400,
          more: () => ({ notes: prose(story, 300) }),
        }),
      edit({ tablet, jobs }, i) {
        const job = jobs[Math.floor(i / 400)];
        return set(tablet, job, { notes: job.want.notes + " seals"[i % 6] });
      },
    },
  ),
  shape(
    "checklists-array",
    "Every edit ticks one of the 50 items of an array.",
    ticks("checks", 50),
  ),
  shape(
    "checklists-list",
    "Every edit ticks one of the 50 items of a list.",
    ticks("steps", 50),
  ),
  shape(
    "missed-as-many",
    "The office has meanwhile made as many edits, to another field of the same jobs.",
    {
      meanwhile: ({ story, jobs }) => retitle(story, jobs, story.size),
    },
  ),
  shape(
    "past-the-log",
    "The log has been trimmed and the retention has passed since the tablet last synced.",
    {
      setup: { flags: ["--log-bytes=65536", "--retention=1s"] },
      meanwhile: ({ story, jobs }) =>
        retitle(story, jobs, 10_000).then(() => sleep(4000)),
    },
  ),
  shape("deleted-meanwhile", "The office has deleted a tenth of the jobs.", {
    meanwhile({ story, jobs }) {
      for (const { space, id } of firstTenth(jobs))
        story.want(space).delete(id);
      return story.office(
        jobs[0].space,
        firstTenth(jobs).map(({ id }) => [{ op: "delete", id }]),
      );
    },
    conflicts: () => "any",
  }),
];

const versions = [
  shape(
    "lens-amended",
    "The edits were made at version 3, whose lens has been amended since.",
    {
      setup: { migrations: [V1, V2, v3(10)] },
      tablet: () => ({ version: 3 }),
      jobs: (story) => crew(story, { more: () => ({ cable_cm: 0 }) }),
      meanwhile: ({ story }) =>
        story.command("migrate", "amend", story.file("003.yaml", v3(100))),
    },
  ),
  shape(
    "version-rolled-back",
    "The edits were made at version 3, which has been rolled back since.",
    {
      setup: {},
      tablet: () => ({ version: 3 }),
      meanwhile: ({ story }) => story.command("migrate", "rollback", "3"),
    },
  ),
  shape("three-versions", "The app was upgraded twice while offline.", {
    async offline(scene) {
      const { story, tablet } = scene;
      for (const [i, tenths] of [4, 3, 3].entries()) {
        await story.relaunch(tablet, i + 1);
        await story.edits((story.size * tenths) / 10, () =>
          ordinaryEdit(scene),
        );
      }
    },
  }),
];

async function attachPhotos(scene: Scene): Promise<void> {
  const { story, tablet, jobs } = scene;
  const photos: string[] = [];
  for (const _ of jobs)
    photos.push(
      await tablet.db.files.add(randomBytes(8000), { type: "image/jpeg" }),
    );
  await story.edits(story.size, (i) =>
    i % 10
      ? ordinaryEdit(scene)
      : set(tablet, jobs[i / 10], { photo: photos[i / 10] }),
  );
}

async function checkPhotos({ story, jobs }: Scene): Promise<void> {
  const { urls, admin } = story.access;
  for (const { space, want } of jobs) {
    const hash = want.photo.split(":")[1];
    const answer = await fetch(`${urls[0]}/v1/spaces/${space}/files/${hash}`, {
      headers: { authorization: `Bearer ${admin}` },
    });
    const got = createHash("sha256")
      .update(Buffer.from(await answer.arrayBuffer()))
      .digest("hex");
    story.expect(got === hash, () => `the server lacks the photo ${hash}`);
  }
}

const files = [
  shape(
    "photos-synced",
    "A tenth of the edits attach a photo of 8 kB. The clock stops at synced().",
    { offline: attachPhotos },
  ),
  shape(
    "photos-uploaded",
    "The same, but the clock stops when the photos are uploaded too.",
    {
      offline: attachPhotos,
      comeBack: ({ tablet }) =>
        tablet.comeOnline().then(() => tablet.db.files.uploaded()),
      check: checkPhotos,
    },
  ),
];

const sites = (story: Story, names: string[]) =>
  Promise.all(names.map((space) => crew(story, { count: 10, space })));

const follows = [
  shape(
    "follows-200",
    "The tablet follows 200 spaces, and has nothing to send. A tenth of them have one change each.",
    {
      edits: 0,
      async play(story) {
        const groups = times(20, () => story.group());
        const jobs = await sites(
          story,
          times(200, (i) => `${groups[i % 20]}:site-${i}`),
        );
        await aReturn({
          jobs: async () => jobs.flat(),
          tablet: () => ({ write: groups.map((group) => `${group}:*`) }),
          meanwhile: () =>
            Promise.all(
              jobs.slice(0, 20).map((some) => retitle(story, some, 1)),
            ),
        })(story);
      },
    },
  ),
  shape(
    "kept-50",
    "The tablet follows one space and has nothing to send. It keeps 50 others, which earlier launches followed.",
    {
      edits: 0,
      jobs: async (story) =>
        (await sites(story, inManyGroups(51)(story))).flat(),
      meanwhile({ story, tablet, jobs }) {
        tablet.spaces = [jobs[0].space];
        return story.relaunch(tablet);
      },
    },
  ),
];

export const SHAPES: Shape[] = [
  PLAIN,
  spaces,
  moves,
  habits,
  rejections,
  merges,
  versions,
  files,
  follows,
  MIXTURES,
].flat();
