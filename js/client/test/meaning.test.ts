// A save ends as its author meant, in every version. Each case is a real node with a random chain of migrations.
// SDK_FUZZ_SEED is the first seed, and SDK_FUZZ_SCHEMAS says how many each property gets.

import { expect, test } from "vitest";
import { doom, scratchDir } from "./support/device.js";
import { changed, save, Site, STYLES, type Job, type User } from "./support/random-saves.js";

const FIRST = Number(process.env.SDK_FUZZ_SEED ?? 1);
const SEEDS = Array.from(
  { length: Number(process.env.SDK_FUZZ_SCHEMAS ?? 6) },
  (_, i) => FIRST + i,
);
const STORIES = 12;

/** Plays some stories on each schema. Each has an id of its own. */
function property(name: string, story: (site: Site, id: string) => Promise<void>, times = STORIES) {
  test.each(SEEDS)(
    `${name} (seed %i)`,
    async (seed) => {
      const site = await Site.start(`${name} ${seed}`);
      for (let n = 0; n < times; n++)
        await story(site, `j${n}`).catch((error) => {
          error.message += `\nin story ${n} of ${JSON.stringify(site.schema.steps)}`;
          throw error;
        });
    },
    300_000,
  );
}

const troubles = ({ db }: User) => [...db.conflicts, ...db.rejected];

/** Two entries that are added to a list at once may stand in either order. */
const unordered = (job: Job) =>
  Object.values(job).map((value) => (typeof value?.[0] === "object" ? new Set(value) : value));

/** Returns the words of `Site.word` that only the second of two jobs has. */
function newWords(before: Job, after: Job): string[] {
  const words = JSON.stringify(after).match(/\b[a-z]{5}\d+w\b/g) ?? [];
  return words.filter((word) => !JSON.stringify(before).includes(word));
}

property("a lone user reads what she saved, and the rest stays as it was", async (site, id) => {
  const { random, readers } = site;
  const ana = await site.user();
  await site.create([id], [], ana);
  for (let round = 0; round < 3; round++) {
    const before = site.views(id);
    const touched = new Set<string>();
    for (let left = 1 + random.below(3); left > 0; left--) {
      const [shown, change] = [ana.get(id), site.changes(ana)];
      const meant = changed(shown, change);
      const written = ana.fields.filter(
        ({ name }) => JSON.stringify(meant[name]) !== JSON.stringify(shown[name]),
      );
      await ana.edit((jobs) => save(jobs, id, change, random.pick(STYLES)));
      for (const { name, topic } of written) {
        touched.add(topic);
        expect(ana.get(id)).toMatchObject({ [name]: meant[name] });
      }
      if (ana.version < readers.length && random.chance(0.2)) await ana.launch(ana.version + 1);
    }
    const offline = ana.get(id);
    await site.settle(ana);
    expect([ana.get(id), readers[ana.version - 1].get(id)]).toEqual([offline, offline]);
    expect(troubles(ana)).toEqual([]);
    site.views(id).forEach((view, i) => {
      for (const { name, topic } of readers[i].fields)
        if (!touched.has(topic)) expect(view[name], name).toEqual(before[i][name]);
    });
  }
});

// Ana and her twin save the same form. Only Ana has synced behind hers.
property("a sync behind a form never makes a conflict silent", async (site, id) => {
  const { random } = site;
  const ana = await site.user();
  const [twin, bo] = [await site.user(ana.version), await site.user()];
  const both = new Map([
    [id, ana],
    [`${id} twin`, twin],
  ]);
  await site.create([...both.keys()], [ana, twin, bo]);
  const { topic } = random.pick(ana.fields);
  const ofTopic = (user: User) => user.fields.filter((field) => field.topic === topic);
  const [first, second, theirs] = [
    site.changes(ana),
    site.changes(ana, ofTopic(ana)),
    bo.version === site.readers.length && topic.startsWith("items")
      ? (job: Job) => mark(bo, job)
      : site.changes(bo, ofTopic(bo)),
  ];
  const form = random.pick(["object", "copy", "saved", "restored"]);
  const shown = new Map<string, Job>();
  for (const [each, user] of both) {
    const job = user.get(each);
    shown.set(each, form === "object" ? job : changed(job, form === "saved" ? first : () => {}));
    if (form === "saved") await user.edit((jobs) => jobs.update(job, shown.get(each)!));
  }
  await site.settle(ana, twin, bo);
  const hisBefore = bo.get(id);
  for (const each of both.keys()) await bo.edit((jobs) => jobs.update(each, theirs));
  const [his, cut] = [newWords(hisBefore, bo.get(id)), newWords(bo.get(id), hisBefore)];
  await site.settle(bo, ana);
  if (form === "restored") await ana.launch();
  ana.get(id);
  for (const [each, user] of both)
    await user
      .edit((jobs) => jobs.update(shown.get(each)!, changed(shown.get(each)!, second)))
      .catch((error) => expect([shown.delete(each), error.code]).toEqual([true, "record_deleted"]));
  await site.settle(ana, twin, bo);
  if (shown.size < both.size) return; // her call has failed, so she knows
  const hers = newWords(shown.get(id)!, changed(shown.get(id)!, second));
  if (form === "restored" && topic.startsWith("items") && cut.length > 0) {
    // Her device no longer knows the item that he removed. So his removal stands, where her twin may have undone it.
    const words = newWords({}, ana.get(id));
    if (!bo.isTold(id)) expect(cut.filter((word) => words.includes(word))).toEqual([]);
    if (!ana.isTold(id)) expect(words).toEqual(expect.arrayContaining(hers));
    return;
  }
  if (bo.isTold(`${id} twin`)) expect(bo.isTold(id), `Bo is told of the ${form}`).toBe(true);
  const read = (each: string) =>
    site.views(each).map((job) => (his[0] && hers[0] ? unordered(job) : job));
  if (!ana.isTold(id)) expect(read(id), form).toEqual(read(`${id} twin`));
});

/** Gives each item a value that only the last version shows. */
function mark(user: User, job: Job): void {
  for (const { name, label } of user.fields)
    for (const item of label ? job[name] : []) item.mark = item[label!].split(" ")[0];
}

property("an item keeps its hidden values, or their author is told", async (site, id) => {
  const { random, readers } = site;
  const [ana, bo] = [await site.user(1 + random.below(readers.length - 1)), readers.at(-1)!];
  await site.create([id], []);
  await bo.edit((jobs) => jobs.update(id, (job: Job) => mark(bo, job)));
  await site.settle(bo, ana);
  const [from, to] = random.shuffle(ana.fields.filter(({ label }) => label));
  const [index, word] = [random.below(3), site.word()];
  const item = structuredClone(ana.get(id)[from.name][index]);
  const take = (job: Job) => job[from.name].splice(index, 1);
  const drop = (job: Job, more = "") =>
    job[to.name].push({ [to.label!]: item[from.label!] + more });
  const ACTIONS: Record<string, ((job: Job) => unknown)[]> = {
    reorder: [(job) => job[from.name].splice((index + 1) % 3, 0, ...take(job))],
    reword: [(job) => (job[from.name][index][from.label!] += ` ${word}`)],
    "put back": [take, (job) => job[from.name].splice(index, 0, item)],
    "put back last": [take, (job) => job[from.name].push(item)],
    drag: [(job) => [take(job), drop(job)]],
    "drag and reword": [(job) => [take(job), drop(job, `, ${word}`)]],
  };
  const action = random.pick(Object.keys(ACTIONS));
  for (const step of ACTIONS[action]) {
    await ana.edit((jobs) => save(jobs, id, (job) => void step(job), random.pick(STYLES)));
    if (random.chance(0.5)) await ana.sync();
    if (random.chance(0.5)) await ana.launch();
  }
  await site.settle(ana);
  const marks = JSON.stringify(bo.get(id)).match(/"mark":"/g)!;
  expect(marks.length === 6 || bo.isTold(id), action).toBe(true);
  if (action === "reorder") expect(troubles(ana)).toEqual([]);
  for (const { name, label } of bo.fields)
    for (const each of label ? bo.get(id)[name] : [])
      expect(each[label!]).toContain(each.mark ?? "");
});

property("each increment counts once", async (site, id) => {
  const { random, readers } = site;
  const users = [await site.user(), await site.user(), await site.user()];
  await site.create([id], users);
  const sumOf = (user: User) => user.fields.find(({ kind }) => kind === "sum")!;
  // Every version can count so much exactly.
  const step = Math.max(...readers.map((reader) => sumOf(reader).unit!));
  // Versions may have different defaults, so the first increment says from which they all count.
  const [first] = users;
  const meant = (first.get(id)[sumOf(first).name] ?? 0) + 1;
  await first.edit((jobs) => jobs.increment(id, sumOf(first).name, 1));
  await site.settle(first);
  expect(first.get(id)[sumOf(first).name]).toBe(meant);
  const before = readers.map((reader) => reader.get(id)[sumOf(reader).name] ?? 0);
  const awaited: string[] = [];
  let added = 0;
  for (let left = 8; left > 0; left--) {
    const [user, amount] = [random.pick(users), step * (1 + random.below(9))];
    const missing = random.pick(["", "", `never ${id} ${left}`, `later ${id} ${left}`]);
    const { name, unit } = sumOf(user);
    await user.edit((jobs) => [
      jobs.increment(id, name, amount / unit!),
      missing && doom(jobs, missing),
    ]);
    if (!missing.startsWith("never")) added += amount;
    if (missing.startsWith("later")) awaited.push(missing);
    if (random.chance(0.4)) await user.sync();
    if (random.chance(0.2)) await user.launch(Math.min(user.version + 1, readers.length));
  }
  await site.settle(...users);
  await site.create(awaited, users);
  for (const { db } of users) for (const edit of db.rejected) await edit.retry();
  await site.settle(...users);
  expect(readers.map((reader) => reader.get(id)[sumOf(reader).name] ?? 0)).toEqual(
    readers.map((reader, i) => before[i] + added / sumOf(reader).unit!),
  );
});

property("a rejected edit leaves no trace in the next, or its author is told", async (site, id) => {
  const { random } = site;
  const ana = await site.user();
  await site.create([id, `${id} twin`], [ana]);
  const { topic } = random.pick(ana.fields);
  const fields = ana.fields.filter((field) => field.topic === topic);
  const [rejected, next] = [0, 1].map(() => site.change(random.pick(fields), true));
  await ana.edit((jobs) => [save(jobs, id, rejected, random.pick(STYLES)), doom(jobs)]);
  if (random.chance(0.3)) await ana.launch();
  const style = random.pick(STYLES.filter((each) => each !== "patch")); // that leaves out a repeat
  const { verdict } = await ana.edit((jobs) => save(jobs, id, next, style));
  await ana.edit((jobs) => save(jobs, `${id} twin`, next, style));
  await site.settle(ana);
  expect(ana.db.rejected).toHaveLength(1);
  if (!ana.isTold(id) && (await verdict).status === "applied")
    expect(site.views(id)).toEqual(site.views(`${id} twin`));
});

property(
  "a withdrawn version has no say in how edits merge",
  async (site) => {
    const { random, schema } = site;
    const races = [];
    for (let n = 0; n < STORIES; n++) {
      const users = [await site.user(), await site.user()];
      const { topic } = random.pick(users[0].fields);
      const ofTopic = (user: User) => user.fields.filter((field) => field.topic === topic);
      await site.create([`before ${n}`, `after ${n}`], users);
      const changes = users.map((user) => site.changes(user, ofTopic(user)));
      races.push(async (when: string) => {
        const id = `${when} ${n}`;
        await site.settle(...users);
        for (const [i, user] of users.entries())
          await user.edit((jobs) => jobs.update(id, changes[i]));
        await site.settle(...users);
        return [site.views(id).map(unordered), users.map((user) => user.isTold(id))];
      });
    }
    const before = [];
    for (const race of races) before.push(await race("before"));
    const OTHER_RULE: Record<string, string> = { text: "text", texts: "set", int: "sum" };
    const rules = schema.fields
      .at(-1)!
      .filter(({ kind }) => kind !== "items" && kind !== "enum")
      .map(({ name, kind }) => ({ alter: `jobs.${name}`, merge: OTHER_RULE[kind] ?? "last" }));
    const version = schema.steps.length + 1;
    await site.migrate(
      "publish",
      "--allow-loss",
      site.write(version, [...rules, ...schema.draft()[0]], scratchDir()),
    );
    await site.migrate("rollback", `${version}`);
    for (const [n, race] of races.entries()) expect(await race("after")).toEqual(before[n]);
  },
  1,
);
