// A story must end with the same values whether or not its edits come late or come again. If it does not, somebody must be told.
// This needs no model of a merge: it plays each story twice on a real node. SEED and STORIES choose others, and more of them.
import assert from "node:assert/strict";
import { isDeepStrictEqual } from "node:util";
import { act, fc, FIRST_VALUES, JOBS, SCHEMAS, stories, storiesOf } from "./stories.js";
import { show, story, World } from "./world.js";

const SEED = Number(process.env.SEED ?? 1);
const STORIES = Number(process.env.STORIES ?? 10);
/** How many stories are played side by side, and so share a restore or a change of the rules. */
const BATCH = 20;
const BROKEN_RULE = {
  name: "gate",
  collection: "jobs",
  on: "update",
  fields: ["gate"],
  allow: "1 / (after.gate - after.gate) > 0",
};

let plays = 0;

/** One playing of a story, in spaces of its own. */
class Play {
  spaces = [0, 1, 2].map((i) => `g${i}:play-${plays++}`);
  here = this.spaces[0];
  words = 0;

  /** @param {import("./stories.js").Story} story */
  constructor(world, story) {
    Object.assign(this, { world, story });
  }

  async start() {
    const { world, story, spaces } = this;
    const set = { ...FIRST_VALUES, ...(world.kind !== "embed" && { items: [] }) };
    const creates = JOBS.map((id) => ({ op: "create", collection: "jobs", id, set }));
    await world.post(1, creates, { space: this.here, writer: this.here });
    this.users = [];
    for (const [i, version] of story.versions.entries())
      this.users.push((await world.device(version, spaces, world.writers[i])).off());
  }

  async sync(users = this.users) {
    for (const user of users) await user.sync().then(() => user.off());
  }

  async settle() {
    await this.sync([...this.users, ...this.users]);
  }

  async take(steps) {
    for (const step of steps) {
      const user = this.users[step.user];
      const space = this.spaces
        .map((s) => user.db.space(s))
        .find((s) => s.jobs.get(JOBS[step.job]));
      const word = `w${this.words++}`;
      if (step.action === "sync") await this.sync([user]);
      else if (space) await act(space, step, word, this.world.kind);
    }
  }

  /** Has one user after another make their edits without hearing of anything, and then deliver them. */
  async takeUnheard(deliver) {
    for (const [i, user] of this.users.entries()) {
      await this.take(
        this.story.during.filter((step) => step.user === i && step.action !== "sync"),
      );
      await deliver?.(user, i);
      await this.sync([user]);
    }
  }

  async move() {
    const to = this.spaces[(this.spaces.indexOf(this.here) + 1) % this.spaces.length];
    if ((await this.read("records/jobs?version=2")).records.length < JOBS.length) return; // a deleted job cannot move
    for (const id of JOBS)
      assert.equal((await this.read(`records/jobs/${id}/move?version=2`, { to })).to, to);
    this.here = to;
  }

  read(path, body) {
    return this.world.http(path, body, { space: this.here });
  }

  async end() {
    await this.settle();
    const version = this.world.kind === "embed" ? 2 : 1;
    const { records } = await this.read(`records/jobs?version=${version}`);
    for (const { db } of this.users.filter((_, i) => this.story.versions[i] === version))
      assert.deepEqual(JSON.parse(show(db.space(this.here).jobs.list())), records);
    // The order of a set means nothing, and racing additions to a list get random positions.
    const values = records.map((job) => ({
      ...job,
      tags: job.tags.toSorted(),
      items: job.items.map(({ name, note }) => `${name}:${note}`).toSorted(),
    }));
    const { conflicts } = await this.read(`conflicts?version=${version}`);
    const rejected = this.users.flatMap(({ db }) => db.rejected.map(({ code }) => code));
    const sides = conflicts.map(({ id, kind, fields, lost, won }) =>
      [id, kind, fields, lost.subject, won.subject].join(" "),
    );
    // A delete that comes last finds no work in an item that has been removed again.
    const { before, during, after } = this.story;
    const removals = [...before, ...during, ...after].filter(({ action }) => action === "remove");
    const losers = conflicts
      .filter(
        ({ id, fields }) => fields.length > 0 || !removals.some(({ job }) => JOBS[job] === id),
      )
      .map(({ lost }) => lost.subject);
    return { values, losers, told: [...sides, ...rejected].toSorted() };
  }
}

const each = (all, work) => Promise.all(all.map(work));

/** Each plays the middle of some stories, with its disturbance or without. */
const DISTURBANCES = {
  moves: (w, all, isOn) =>
    each(all, async (play) => {
      for (const step of play.story.during) {
        await play.take([step]);
        if (isOn && step.n % 3 === 0) await play.move();
      }
    }),

  async "a restore"(w, all, isOn) {
    if (isOn) w.backup();
    await each(all, (play) => play.take(play.story.during).then(() => play.settle()));
    await (isOn ? w.restore() : each(w.devices, (device) => device.launch()));
    await each(all, async (play) => {
      const users = play.story.order.map((i) => play.users[i]);
      await play.sync(users);
      for (const user of users) {
        for (const edit of user.db.rejected) await edit.retry(); // it came before a colleague's create
        await play.sync([user]);
      }
      await play.settle();
    });
  },

  async "a hold"(w, all, isOn) {
    await each(all, (play) => play.settle());
    if (isOn) w.publishRules(1, BROKEN_RULE);
    await each(all, (play) => play.takeUnheard());
    if (isOn) w.publishRules(1);
    await each(all, async (play) => {
      const isHeld = ({ code, reapplied }) => code === "rule_undecided" && !reapplied;
      await w.until(async () => !(await play.read("rejections")).rejections.some(isHeld));
      await play.settle();
    });
  },

  "a spell without access": (w, all, isOn) =>
    each(all, async (play) => {
      await play.takeUnheard(async (user, i) => {
        for (const token of isOn ? [w.readers[i], w.writers[i]] : []) {
          await user.db.setToken(token);
          await play.sync([user]);
        }
      });
    }),

  "lost answers": (w, all, isOn) =>
    each(all, async (play) => {
      await play.settle();
      for (const user of isOn ? play.users : []) {
        await user.sync();
        for (const socket of user.sockets) socket.pause();
      }
      await play.takeUnheard((user) => play.read("rejections").then(() => user.off()));
    }),
};

/** Returns how each story ends, without the disturbance and with it. */
async function playTwice(w, disturb, batch) {
  const ends = [];
  for (const isOn of [false, true]) {
    const all = batch.map((one) => new Play(w, one));
    await each(all, (play) => play.start().then(() => play.take(play.story.before)));
    await disturb(w, all, isOn);
    ends.push(await each(all, (play) => play.take(play.story.after).then(() => play.end())));
    await each(w.devices.splice(0), ({ db }) => db.close());
  }
  return batch.map((_, i) => [ends[0][i], ends[1][i]]);
}

const isAlike = ([plain, disturbed]) => isDeepStrictEqual(plain.values, disturbed.values);
const isTold = ([plain, disturbed]) =>
  disturbed.told.length > plain.told.length ||
  disturbed.told.some((news) => !plain.told.includes(news));
const tellsEveryLoser = ([plain, disturbed]) =>
  plain.losers.every((user) => disturbed.losers.includes(user));
const keepsTheLaw = (ends) => (isAlike(ends) ? tellsEveryLoser(ends) : isTold(ends));

function differenceOf(ends) {
  const [plain, disturbed] = ends.map(({ values, told }) => [
    ...values.flatMap((job) =>
      Object.entries(job).map(([name, v]) => `${job.id}.${name} ${show(v)}`),
    ),
    ...told,
  ]);
  const only = (these, others) => these.filter((line) => !others.includes(line)).join("; ");
  const [without, within] = [only(plain, disturbed), only(disturbed, plain)];
  return (without || within) && `only undisturbed: ${without} | only disturbed: ${within}`;
}

for (const [kind, versions] of Object.entries(SCHEMAS))
  for (const [name, disturb] of Object.entries(DISTURBANCES))
    for (let first = 0; first < STORIES; first += BATCH) {
      const seed = SEED * 1e6 + plays++;
      story(`${kind}: stories end alike despite ${name}, from number ${first}`, async (t) => {
        const w = await World.start(versions, { auth: true });
        const tokens = (grant) => ["ana", "bo", "cy"].map((user) => w.token(user, grant, "*"));
        Object.assign(w, { kind, writers: tokens("--write"), readers: tokens("--read") });
        const batch = fc.sample(stories, {
          seed,
          numRuns: Math.min(BATCH, STORIES - first),
          unbiased: true,
        });
        const ends = await playTwice(w, disturb, batch);
        for (const difference of ends.map(differenceOf).filter(Boolean)) t.diagnostic(difference);
        const broken = ends.findIndex((pair) => !keepsTheLaw(pair));
        if (broken < 0) return;
        t.diagnostic(show(batch[broken]));
        const holds = fc.asyncProperty(storiesOf(), async (one) => {
          const [pair] = await playTwice(w, disturb, [one]);
          assert.ok(keepsTheLaw(pair), differenceOf(pair));
        });
        await fc.assert(holds, {
          examples: [[batch[broken]]],
          numRuns: 1,
          interruptAfterTimeLimit: 60_000,
        }); // which shrinks it
        assert.fail(differenceOf(ends[broken]));
      });
    }
