// Dispatchers move a few jobs without pause, while devices edit whichever copy they are shown.
// A device's nth edit to a job sets its stamp there to n, adds 1 to a sum, adds a step, and puts a word
// in a text, from which it takes its word of three edits ago. So the stamps say what any read must show.
// Other edits add a tie to each of two jobs, which a move may have parted by the time that they arrive.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { Proxy } from "../../../harness/proxy.ts";
import { publishSteps, story, sync } from "../lib/story.js";
import { during, faults, recording, SEED } from "../lib/turmoil.js";
import { dice, range, sleep } from "../lib/util.js";

const SPACES = ["p:one", "p:two", "q:one", "r:one", "s:one"];
const JOBS = range(8).map((i) => `job${i}`);
const USERS = ["ana", "bo", "cy", "di"];
const STAMPS = USERS.map((user) => `${user}: {type: int, default: 0}`);
const VERSIONS = [
  `{create: jobs, fields: {${STAMPS}, cm: {type: int, merge: sum}, notes: {type: string, merge: text}, steps: {type: list, of: {label: string}}, ties: {type: list, of: string}}},
   {create: filler, fields: {text: string}}`,
  `{convert: jobs, from: [cm], to: {mm: int}, up: {mm: cm * 10}, down: {cm: mm / 10}}`,
];

const words = (text) => (text ?? "").split(" ").filter(Boolean);

const sumOf = (job) => job.cm ?? job.mm / 10;

/**
 * Until a device has the result of its edit, it may show a text as it has `typed` it. Its sum may also lack colleagues'
 * newest additions, but must be at `least` what it showed before with its own additions since.
 */
function expectWhole(job, where, { typed, least = Infinity } = {}) {
  const sum = USERS.reduce((all, user) => all + job[user], 0);
  const made = (user) => range(job[user]).map((n) => `${user}_${n + 1}_`);
  assert.deepEqual(
    {
      sum: sumOf(job),
      words: words(job.notes).sort(),
      steps: job.steps.map(({ label }) => label).sort(),
    },
    {
      sum: Math.min(sum, Math.max(sumOf(job), least)),
      words: (job.notes === typed
        ? words(typed)
        : USERS.flatMap((user) => made(user).slice(-3))
      ).sort(),
      steps: USERS.flatMap(made).sort(),
    },
    where,
  );
}

/** A device that checks all that it shows, whenever that changes. */
class Tablet {
  /** The job of each edit that the device has made, in order. */
  made = [];
  /** The jobs of each tie, by its name. */
  ties = new Map();
  /** The last text that the device has given to each job, unless it has synced since. */
  typed = new Map();
  /** How much of each job's sum was colleagues', when it last showed. */
  #others = new Map();
  #highest = new Map();

  constructor(user, spaces, launch, record) {
    Object.assign(this, { user, spaces, launch, record, random: dice(`${SEED} ${user}`) });
  }

  async open() {
    this.db = await this.launch(1 + this.random.below(2));
    for (const space of this.spaces) this.db.space(space).jobs.watch({}, () => this.#look());
    this.db.connect();
  }

  copies(id) {
    return this.spaces.flatMap((space) => {
      const job = this.db.space(space).jobs.get(id);
      return job ? [{ space, job }] : [];
    });
  }

  #look() {
    for (const id of JOBS) {
      const copies = this.copies(id);
      try {
        assert.ok(copies.length <= 1, `${this.user} shows two copies of ${id}`);
        for (const { space, job } of copies) this.#check(job, `${this.user} ${space} ${id}`);
      } catch (error) {
        if (!this.failure) this.record("wrong", { user: this.user, copies, error: error.message });
        this.failure ??= error;
      }
    }
  }

  #check(job, where) {
    const own = this.editsTo(job.id).length;
    assert.ok(job[this.user] >= own, `P6: ${where} shows ${job[this.user]} of ${own} own edits`);
    const least = (this.#others.get(job.id) ?? 0) + job[this.user];
    expectWhole(job, where, this.typed.has(job.id) ? { typed: this.typed.get(job.id), least } : {});
    this.#others.set(job.id, sumOf(job) - job[this.user]);
    for (const user of USERS) {
      const before = this.#highest.get(job.id + user) ?? 0;
      assert.ok(job[user] >= before, `P2: ${where}: ${user} went from ${before} to ${job[user]}`);
      this.#highest.set(job.id + user, job[user]);
    }
  }

  async step() {
    const { random, db, user } = this;
    await sleep(random.below(100));
    if (this.failure) throw this.failure;
    if (random.chance(0.04)) db.disconnect();
    if (random.chance(0.08)) db.connect();
    if (random.chance(0.1)) this.#noteSync();
    if (random.chance(0.02)) {
      this.record("relaunch", { user });
      return db.close().then(() => this.open());
    }
    const { space, job } = random.pick(JOBS.flatMap((id) => this.copies(id))) ?? {};
    if (!job || db.pending.length > 40) return;
    const other = random.chance(0.3) && random.pick(db.space(space).jobs.list());
    if (other && other.id !== job.id) return this.#tie(space, [job.id, other.id]);
    const saved = db.space(space).jobs.update(job.id, (draft) => this.#change(draft));
    const shown = { ...job, steps: job.steps.length };
    this.record("edit", { user, space, number: this.made.length + 1, shown });
    const { verdict } = await saved;
    const number = this.made.push(job.id);
    verdict.then((got) => this.record("verdict", { user, number, got }));
  }

  #noteSync() {
    const before = [...this.typed];
    const forget = () =>
      before.forEach(([id, text]) => this.typed.get(id) === text && this.typed.delete(id));
    this.db.synced().then(forget, () => {}); // The app may be closed first.
  }

  #tie(space, ids) {
    const name = `${this.user}_${this.ties.size}`;
    this.ties.set(name, ids);
    return this.db.transact(space, ({ jobs }) => {
      for (const id of ids) jobs.update(id, ({ ties }) => void ties.push(name));
    });
  }

  /** Each tie must be once in both of its jobs, or in neither if its edit is among the rejected. */
  async expectTies(read) {
    const parted = this.db.rejected.flatMap(({ code, ops }) => {
      assert.equal(code, "parted");
      return ops.map(({ set }) => set?.value);
    });
    for (const id of JOBS) {
      const due = [...this.ties].filter(
        ([name, ids]) => ids.includes(id) && !parted.includes(name),
      );
      const found = (await read(id)).ties.filter((name) => this.ties.has(name));
      assert.deepEqual(found.sort(), due.map(([name]) => name).sort(), `P3: ${this.user} ${id}`);
    }
  }

  #change(draft) {
    const { user } = this;
    const n = ++draft[user];
    const text = words(draft.notes).filter((word) => word !== `${user}_${n - 3}_`);
    text.splice(this.random.below(text.length + 1), 0, `${user}_${n}_`);
    draft.notes = text.join(" ");
    this.typed.set(draft.id, draft.notes);
    if ("cm" in draft) draft.cm += 1;
    else draft.mm += 10;
    draft.steps.push({ label: `${user}_${n}_` });
  }

  /** The numbers of the device's edits to a job, counting from 1. */
  editsTo(id) {
    return this.made.flatMap((each, i) => (each === id ? [i + 1] : []));
  }
}

function chase(name, { rough, names }) {
  const flags = ["--log-bytes", "65536"];
  story(name, { versions: 0, size: 3, flags, timeout: 480_000 }, async (s) => {
    const { record, tap, passed } = recording(s.t);
    const migrations = await publishSteps(s.cluster, VERSIONS);
    const path = (space, id) => `/v1/spaces/${space}/records/jobs/${id}`;
    const at = new Map(JOBS.map((id) => [id, SPACES[0]]));
    const creates = JOBS.map((id) => ({ op: "create", collection: "jobs", id, set: { cm: 0 } }));
    await tap(s.admin).edit(SPACES[0], 1, ...creates);
    const link = dice(`${SEED} link`);
    const allowance = () => 2000 + link.below(30_000);
    const relays = await Promise.all(
      s.cluster.nodes.map(({ port }) => Proxy.start(port, { allowance })),
    );
    s.t.after(() => relays.forEach((each) => each.close()));
    const url = rough ? relays.map(({ port }) => `http://127.0.0.1:${port}`) : s.cluster.urls;
    const tablets = USERS.map((user, i) => {
      const spaces = i < 3 ? SPACES : SPACES.slice(0, 3);
      const launch = (version) =>
        s.device(user, version, spaces, { migrations, url, connect: false });
      return new Tablet(user, spaces, launch, record);
    });
    for (const tablet of tablets) await tablet.open();
    await sync(...tablets.map(({ db }) => db));

    const random = dice(`${SEED} office`);
    const dispatchers = JOBS.map((id) => async () => {
      await sleep(random.below(2000));
      const to = random.pick(SPACES.filter((space) => space !== at.get(id)));
      await s.admin.ok(`${path(at.get(id), id)}/move?version=1`, { to });
      at.set(id, to);
    });
    async function read(id) {
      for (let space = at.get(id); ;) {
        const { status, json } = await s.admin.call(`${path(space, id)}?version=1`);
        if (status === 200) return (expectWhole(json, `HTTP ${space} ${id}`), json);
        assert.ok(json.movedTo, `${id} is nowhere: ${JSON.stringify(json)}`);
        space = json.movedTo;
      }
    }
    // P5: once a read has shown a device's edit, every later read shows its earlier ones.
    const decided = new Map(USERS.map((user) => [user, 0]));
    async function reader() {
      const [id, before] = [random.pick(JOBS), new Map(decided)];
      const job = await read(id);
      for (const tablet of tablets) {
        const [user, places] = [tablet.user, tablet.editsTo(id)];
        const due = places.filter((place) => place < before.get(user)).length;
        assert.ok(job[user] >= due, `P5: ${id} has ${job[user]} of ${user}'s edits, not ${due}`);
        decided.set(user, Math.max(decided.get(user), places[job[user] - 1] ?? 0));
      }
      await sleep(10);
    }
    // Filler trims the logs, so that a device which has been away needs a download.
    async function fill() {
      const set = { text: randomBytes(10_000).toString("hex") };
      if (rough)
        await s.admin.edit(random.pick(SPACES), 1, {
          op: "create",
          collection: "filler",
          id: "f",
          set,
        });
      await sleep(100);
    }
    const steps = tablets.map((tablet) => () => tablet.step());
    await during(faults(s.cluster, record, names), [
      ...dispatchers,
      reader,
      reader,
      fill,
      ...steps,
    ]);

    for (const tablet of tablets) {
      await sync(tablet.db);
      await tablet.expectTies(read);
      for (const edit of tablet.db.rejected) await edit.retry();
    }
    for (const _ of range(2)) await sync(...tablets.map(({ db }) => db));
    for (const tablet of tablets) {
      assert.ifError(tablet.failure);
      assert.deepEqual(tablet.db.rejected, []);
      await tablet.expectTies(read);
      for (const id of JOBS) {
        const job = await read(id);
        assert.equal(job[tablet.user], tablet.editsTo(id).length);
        assert.deepEqual(
          tablet
            .copies(id)
            .map((copy) => [copy.space, sumOf(copy.job), copy.job.notes, copy.job.steps]),
          tablet.spaces.includes(at.get(id))
            ? [[at.get(id), sumOf(job), job.notes, job.steps]]
            : [],
          `P7: ${tablet.user} ${id}`,
        );
      }
    }
    s.t.diagnostic(
      tablets
        .map(({ made, db }) => `${made.length} edits, ${db.conflicts.length} conflicts`)
        .join("; "),
    );
    passed();
  });
}

chase("devices chase jobs that keep moving, while nodes fail", {
  names: ["kill", "kill-all", "pause", "cut-off", "terminate", "empty-disk", "split-and-kill"],
});

chase("the same with trimmed logs and connections that keep breaking", {
  rough: true,
  names: ["kill", "pause", "pause", "cut-off", "terminate", "old-disk"],
});
