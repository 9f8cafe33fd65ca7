// Plays a batch of histories in one cluster, which is either restored on the way or not.
import { setTimeout } from "node:timers/promises";
import { World } from "../world.js";
import { FIRST_JOBS, History, random, USERS, VERSIONS } from "./histories.js";

/** What follows the first restore, once two of the four users are back. */
export const COURSES = [
  "the others return",
  "the same backup is restored again",
  "a new backup is made, and restored after a third user has returned",
];

/** An edit that is still held after this long is judged as such. */
const RELEASE_MS = 60_000;

export class Play {
  dbOf = (user) => this.devices[user].db;

  /** @param {{ number: number, seeds: number[], mix: object, course: string }} batch */
  constructor(batch, isRestored) {
    Object.assign(this, batch, { isRestored, random: random(-batch.number) });
    this.histories = batch.seeds.map((seed) => new History(seed, batch.mix.kinds));
  }

  /** Leaves in each history what its space showed `before` the outage, `without` the user who returned last, and `after` that. */
  async run() {
    await this.start();
    if (this.isRestored) this.world.backup();
    for (let round = 0; round < this.mix.rounds; round++) await this.playRound(round);
    await this.visit(Object.keys(USERS));
    await this.look("before");

    const users = this.shuffledUsers();
    for (const user of users) await this.edit(user, "outage", (h) => h.random() < this.mix.pending);
    await this.restore();
    await this.visit(users.slice(0, 2));
    if (this.course === COURSES[2]) {
      if (this.isRestored) this.world.backup();
      await this.visit([users[2]]);
    }
    if (this.course !== COURSES[0]) await this.restore();

    // As far as anybody can tell, the last user may never return.
    this.absent = users[3];
    const present = this.shuffledUsers().filter((user) => user !== this.absent);
    await this.visit(present);
    await this.level(present);
    await this.look("without", present);
    await this.visit([this.absent]);
    await this.awaitReleases();
    await this.look("after");
  }

  async start() {
    const world = (this.world = await World.start(VERSIONS));
    const spaces = this.histories.map(({ space }) => space);
    await Promise.all(spaces.map((space) => world.post(1, FIRST_JOBS, { space, writer: space })));
    this.devices = {};
    for (const [user, version] of Object.entries(USERS)) {
      const device = (this.devices[user] = await world.device(version, spaces));
      device.options.connect = false;
      device.db.disconnect();
    }
  }

  shuffledUsers() {
    const drawn = Object.keys(USERS).map((user) => ({ user, key: this.random() }));
    return drawn.sort((a, b) => a.key - b.key).map(({ user }) => user);
  }

  /** Has some users sync one after another, each perhaps with some work in the middle. */
  async visit(users, work) {
    for (const user of users) {
      const db = this.dbOf(user);
      db.connect();
      await db.synced();
      if (work) await work(user).then(() => db.synced());
      db.disconnect();
    }
  }

  edit(user, round, isDue) {
    const due = this.histories.filter(isDue);
    return Promise.all(due.map((history) => history.act(user, this.dbOf(user), round)));
  }

  async playRound(round) {
    const [isRace, users] = [this.random() < this.mix.race, this.shuffledUsers()];
    if (isRace) {
      await this.visit(users);
      for (const user of users) await this.edit(user, round, (h) => h.random() < 0.5);
      return this.visit(users);
    }
    const turns = new Map(this.histories.map((h) => [h, h.pick(users)]));
    await this.visit(users, (user) => this.edit(user, round, (h) => turns.get(h) === user));
  }

  /** A restore launches the apps again, so they are launched again without one too. */
  async restore() {
    if (this.isRestored) return this.world.restore();
    for (const device of this.world.devices) await device.launch();
  }

  /** Has some users sync until none of their edits is released meanwhile, which those who synced earlier would have missed. */
  async level(users) {
    const rejected = () => users.flatMap((user) => this.dbOf(user).rejected).length;
    for (let before; before !== rejected(); await this.visit(users)) before = rejected();
  }

  /** Held edits are released in the background. */
  async awaitReleases() {
    const [users, deadline] = [Object.keys(USERS), Date.now() + RELEASE_MS];
    const holds = (user) => this.dbOf(user).rejected.some(({ reason }) => /is held/.test(reason));
    await this.visit(users);
    while (users.some(holds) && Date.now() < deadline) {
      await setTimeout(100);
      await this.visit(users.filter(holds));
    }
    await this.visit(users);
  }

  /** Notes what some users' devices show of each space, and what they and the server have to say about it. */
  async look(moment, users = Object.keys(USERS)) {
    const losses = users.flatMap((user) =>
      this.dbOf(user)
        .conflicts.filter(({ outcome }) => outcome === "lost")
        .map(({ space, kind, lost, won }) => {
          const item = lost.set.name ?? won.set.name ?? ""; // races over two items can each go the other way
          return { space, text: `${user} lost in ${kind} ${item}` };
        }),
    );
    const lookAt = async (history) => {
      const { space } = history;
      const read = (path) => this.world.http(`${path}?version=2`, undefined, { space });
      const look = {
        views: users.map((user) => viewOf(this.dbOf(user).space(space), USERS[user])),
        rejected: users.flatMap((user) =>
          this.dbOf(user)
            .rejected.filter((edit) => edit.space === space && !history.beatItsCreate(user, edit))
            .map(({ code }) => code),
        ),
      };
      look.losses = losses.filter((loss) => loss.space === space).map(({ text }) => text);
      if (moment === "after") look.server = (await read("records/jobs")).records;
      history[moment] = look;
    };
    await Promise.all(this.histories.map(lookAt));
  }
}

/** Returns what a device shows, by job and field, without the ids that were drawn at random. */
function viewOf({ jobs, photos, checks }, version) {
  const view = {};
  for (const job of jobs.list()) {
    const below = (collection) => collection.list().filter((child) => child.job === job.id);
    const fields = { ...job, photos: below(photos).map(({ id }) => id) };
    fields.photos.sort();
    if (version === 1) {
      fields.visits = job.visits.map(({ who, took }) => `${who}:${took}`);
      fields.checks = (job.checks ?? []).map(({ name, result }) => `${name}:${result}`);
    } else {
      fields.by = below(checks).flatMap(({ name, by }) => (by ? `${name}:${by}` : []));
      fields.by.sort();
    }
    for (const [name, value] of Object.entries(fields)) view[`${job.id}.${name}`] = value;
  }
  return view;
}
