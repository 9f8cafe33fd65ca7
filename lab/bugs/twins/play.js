import assert from "node:assert/strict";
import { show } from "../world.js";
import { FIRST_VALUES, JOBS, opOf } from "./stories.js";
import { GoUser, SdkUser } from "./users.js";

export const SUBJECTS = ["ana", "bo", "cy"];
let plays = 0;

/** One playing of a story, in spaces of its own. */
export class Play {
  spaces = [0, 1, 2].map((i) => `g${i}:play-${plays++}`);
  here = this.spaces[0];
  words = 0;
  /** @type {{subject: string, job: string, action: string, isSdk: boolean, item?: string, seen: string[]}[]} */
  deeds = [];
  /** The jobs before a disturbance in which nobody edits, and after it. */
  around = [];

  /** @param {import("./stories.js").Story} story */
  constructor(world, story) {
    Object.assign(this, { world, story });
    /** The version that shows a job's items inside it. */
    this.version = world.kind === "embed" ? 2 : 1;
  }

  /** Creates the jobs and starts the users, all with one client if that is given. */
  async start(Client) {
    const { world, story, spaces } = this;
    const set = { ...FIRST_VALUES, ...(world.kind !== "embed" && { items: [] }) };
    const creates = JOBS.map((id) => ({ op: "create", collection: "jobs", id, set }));
    await world.post(1, creates, { space: this.here, writer: this.here });
    this.users = [];
    for (const [i, version] of story.versions.entries()) {
      const collections = version === this.version ? ["jobs"] : ["jobs", "items"];
      const User = Client ?? { sdk: SdkUser, go: GoUser }[story.clients[i]];
      this.users.push(
        await User.start(world, { version, spaces, collections, token: world.writers[i] }),
      );
    }
  }

  async sync(users = this.users) {
    for (const user of users) await user.sync();
  }

  async settle() {
    await this.sync([...this.users, ...this.users]);
  }

  async take(steps) {
    for (const step of steps) {
      const word = `w${this.words++}`;
      if (step.action === "sync") await this.users[step.user].sync();
      else await this.act(step, word);
    }
  }

  async act(step, word) {
    const [user, id] = [this.users[step.user], JOBS[step.job]];
    for (const space of this.spaces) {
      const { jobs, items } = await user.read(space);
      const job = jobs.find((each) => each.id === id);
      if (!job) continue;
      const shown = { job, items: job.items ?? items?.filter(({ job_id }) => job_id === id) ?? [] };
      const { op, item } = opOf(step, shown, word, this.world.kind);
      if (op)
        this.deeds.push({
          subject: SUBJECTS[step.user],
          job: id,
          action: step.action,
          isSdk: user instanceof SdkUser,
          item,
          seen: shown.items.map(({ name }) => name),
        });
      return op && user.save(space, op);
    }
  }

  /** Returns the edits that one user makes while the story is disturbed. */
  editsOf(user) {
    return this.story.during.filter((step) => step.user === user && step.action !== "sync");
  }

  /** Has one user after another make their edits without hearing of anything, and then deliver them. */
  async takeUnheard(deliver) {
    for (const [i, user] of this.users.entries()) {
      await this.take(this.editsOf(i));
      await deliver?.(user, i);
      await user.sync();
    }
  }

  async move() {
    const to = this.spaces[(this.spaces.indexOf(this.here) + 1) % this.spaces.length];
    if ((await this.read("records/jobs?version=2")).records.length < JOBS.length) return; // a deleted job cannot move
    for (const id of JOBS)
      assert.equal((await this.read(`records/jobs/${id}/move?version=2`, { to })).to, to);
    this.here = to;
  }

  /** Waits until the server holds no edit. */
  async released() {
    const isHeld = ({ code, reason, reapplied }) =>
      !reapplied && (code === "rule_undecided" || reason.startsWith("it is held"));
    await this.world.until(async () => !(await this.read("rejections")).rejections.some(isHeld));
  }

  read(path, body) {
    return this.world.http(path, body, { space: this.here });
  }

  async state() {
    const { records } = await this.read(`records/jobs?version=${this.version}`);
    const { conflicts } = await this.read(`conflicts?version=${this.version}`);
    return { records, conflicts };
  }

  /** @returns {Promise<import("./law.js").End>} */
  async end() {
    await this.settle();
    const { records, conflicts } = await this.state();
    const rejected = [];
    for (const user of this.users) {
      if (user.app.version === this.version)
        assert.deepEqual(
          JSON.parse(show((await user.read(this.here)).jobs)),
          records,
          `a device differs in ${show(this.story)}`,
        );
      rejected.push(...(await user.rejected()).map(({ code, reason }) => `${code}: ${reason}`));
      await user.close();
    }
    return {
      records,
      conflicts,
      rejected,
      deeds: this.deeds,
      around: this.around,
      kind: this.world.kind,
      logs: await Promise.all(
        this.spaces.map((space) => this.world.http("log?bases=true", undefined, { space })),
      ),
    };
  }
}
