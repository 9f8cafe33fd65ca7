// Saving a form that was open while a colleague's changes arrived.

import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import fc from "fast-check";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { memory } from "../src/storage/memory.js";
import { startCluster, type Cluster } from "./support/cluster.js";
import { backUp, doom, launch, scratchDir } from "./support/device.js";
import { generate, jobs, MIGRATIONS } from "./support/schemas.js";

let cluster: Cluster;
beforeAll(async () => void (cluster = await startCluster("--migrations", MIGRATIONS)));
afterAll(() => cluster.stop());

/** Ana has a form open on version 1, and Bo has the same record on his version. */
async function openForm(bosVersion = 1) {
  const online = { url: cluster.url, spaces: [`north:${randomBytes(4).toString("hex")}`] };
  const [ana, bo] = [await launch(1, online), await launch(bosVersion, online)];
  const sync = async () => {
    for (const { db } of [ana, bo, ana]) await db.synced();
  };
  const photos = [{ url: "1.jpg" }, { url: "2.jpg" }];
  await ana.inspections.create({ id: "a", title: "Valve", address: "1 Elm, York, YO1", photos });
  await sync();
  await bo.inspections.update("a", { title: "Valve 4" });
  await sync();
  const shown = JSON.parse(JSON.stringify(ana.inspections.get("a")));
  return { ana, bo, sync, shown };
}

test("a colleague's changes and new photo survive, with no conflict", async () => {
  const { ana, bo, sync, shown } = await openForm();
  await bo.inspections.update("a", (draft) => {
    draft.status = "done";
    draft.photos[0].caption = "Before";
    draft.photos.push({ url: "bo.jpg" });
  });
  await sync();
  const photos = [shown.photos[0], { url: "ana.jpg" }];
  await ana.inspections.update(shown, { ...shown, title: "Valve 5", photos });
  await sync();
  expect(bo.inspections.get("a")).toMatchObject({
    title: "Valve 5",
    status: "done",
    photos: [{ url: "1.jpg", caption: "Before" }, { url: "bo.jpg" }, { url: "ana.jpg" }],
  });
  expect([ana.db.conflicts, bo.db.conflicts]).toEqual([[], []]);
});

test("a field that both changed is a conflict, and one that the form showed is not", async () => {
  const { ana, bo, sync, shown } = await openForm(2);
  await bo.inspections.update("a", { street: "2 Elm" });
  await bo.inspections.update("a", { notes: "Bo's" });
  await sync();
  const values = { title: "Valve 5", notes: "Ana's", address: "7 Pine, Ely, CB7" };
  await ana.inspections.update(shown, { ...shown, ...values });
  await sync();
  for (const { db } of [ana, bo]) {
    expect(db.conflicts.map(({ lost }) => lost.value).sort()).toEqual(["2 Elm", "Bo's"]);
  }
});

test("an item's field that both changed is a conflict", async () => {
  const { ana, bo, sync, shown } = await openForm();
  await bo.inspections.update("a", (draft) => void (draft.photos[1].caption = "Bo's"));
  await sync();
  const photos = [shown.photos[0], { ...shown.photos[1], caption: "Ana's" }];
  await ana.inspections.update(shown, { photos });
  await sync();
  expect(ana.db.conflicts).toMatchObject([{ lost: { value: "Bo's" }, won: { value: "Ana's" } }]);
});

test("an untouched form writes nothing, and a field that the version lacks is refused", async () => {
  const { inspections, db } = await launch(1);
  await inspections.create({ id: "a", title: "Valve", photos: [{ url: "1.jpg" }] });
  const shown = inspections.get("a");
  await inspections.update("a", { title: "Pump", photos: [] });
  await inspections.update(shown, shown);
  expect(db.pending).toHaveLength(2);
  await expect(inspections.update(shown, { colour: "red" })).rejects.toThrow("no field");
});

test("a list keeps both sides' additions and removals, and the form's order", async () => {
  const device = await launch(1, { schema: jobs(1) });
  const base = ["a", "b", "c", "d"];
  const edited = (extra: string) => fc.shuffledSubarray([...base, `${extra}1`, `${extra}2`]);
  const merges = async (theirs: string[], ours: string[]) => {
    const asStages = (names: string[], known: { name: string }[] = []) =>
      names.map((name) => known.find((stage) => stage.name === name) ?? { name });
    const { id } = await device.jobs.create({ name: "Job", tags: base, stages: asStages(base) });
    const shown = device.jobs.get(id);
    await device.jobs.update(id, { tags: theirs, stages: asStages(theirs, shown.stages) });
    await device.jobs.update(shown, { tags: ours, stages: asStages(ours, shown.stages) });

    const { tags, stages } = device.jobs.get(id);
    const survives = (x: string) => !base.includes(x) || (theirs.includes(x) && ours.includes(x));
    const expected = [...new Set([...theirs, ...ours])].filter(survives).sort();
    const keptByUs = ours.filter((x) => base.includes(x) && survives(x));
    const winner = keptByUs.join() === keptByUs.toSorted().join() ? theirs : ours;
    for (const names of [tags, stages.map(({ name }: { name: string }) => name)]) {
      expect(names.toSorted()).toEqual(expected);
      expect(names.filter((x: string) => winner.includes(x))).toEqual(winner.filter(survives));
    }
  };
  await fc.assert(fc.asyncProperty(edited("their"), edited("our"), merges), { seed: 1 });
});

test("a form does not conflict with the edit of an earlier launch that it showed", async () => {
  const [options, office] = [
    { url: cluster.url, spaces: ["north:form"], storage: memory() },
    await launch(1, { url: cluster.url, spaces: ["north:form"] }),
  ];
  const before = await launch(1, options);
  await before.inspections.create({ id: "x", title: "Pump" });
  await before.db.synced();
  before.db.disconnect();
  await before.inspections.update("x", { notes: "First" });
  await before.db.close();
  const { db, inspections } = await launch(1, { ...options, connect: false });
  const shown = inspections.get("x");
  await office.db.synced();
  await office.inspections.update("x", { title: "Theirs" });
  await office.db.synced();
  db.connect();
  await db.synced();
  await inspections.update(shown, { ...shown, title: "Mine", notes: "Second" });
  await db.synced();
  expect(db.conflicts.map(({ lost }) => lost.value)).toEqual(["Theirs"]);
});

/** Ana has a form that shows her pending edit, which has since been merged with Bo's. */
async function formOnMerged(relaunch: boolean) {
  const dir = scratchDir();
  const fields = "{note: string, hours: {type: int, merge: sum}, log: {type: string, merge: text}}";
  writeFileSync(join(dir, "001.yaml"), `{version: 1, steps: [{create: jobs, fields: ${fields}}]}`);
  const node = await startCluster("--migrations", dir);
  onTestFinished(() => node.stop());
  const online = { url: node.url, schema: generate(1, dir) };
  const options = { ...online, storage: memory() };
  let ana = await launch(1, options);
  const bo = await launch(1, online);
  await ana.jobs.create({ id: "j", hours: 0, log: "pump is old and valve is dry" });
  for (const { db } of [ana, bo]) await db.synced();
  ana.db.disconnect();
  await ana.jobs.update("j", { hours: 1, note: "One", log: "pump is new and valve is dry" });
  await bo.jobs.increment("j", "hours", 10);
  await bo.jobs.update("j", { log: "pump is old and valve is wet" });
  await bo.db.synced();
  if (relaunch) {
    await ana.db.close();
    ana = await launch(1, { ...options, connect: false });
  }
  const shown = ana.jobs.get("j");
  ana.db.connect();
  await ana.db.synced();
  expect([ana.jobs.get("j").log, ana.db.conflicts]).toEqual(["pump is new and valve is wet", []]);
  return { ...ana, shown };
}

test.each([true, false])(
  "a form does not conflict with its author's edit that has been merged (relaunch: %s)",
  async (relaunch) => {
    const { db, jobs, shown } = await formOnMerged(relaunch);
    const log = "pump is fine and valve is dry";
    await jobs.update(shown, { ...shown, hours: 2, note: "Two", log });
    await db.synced();
    const saved = { hours: 12, note: "Two", log: "pump is fine and valve is wet" };
    expect([jobs.get("j"), db.conflicts]).toMatchObject([saved, []]);
  },
);

test.each([true, false])(
  "a form keeps a colleague's word inside its author's merged edit (relaunch: %s)",
  async (relaunch) => {
    const { db, jobs, shown } = await formOnMerged(relaunch);
    await jobs.update(shown, { ...shown, log: "pump is new and valve is shut" });
    await db.synced();
    expect(jobs.get("j").log).toMatch(/^pump is new and valve is (wet shut|shut wet)$/);
  },
);

test("a form does not conflict with its author's edit that has been merged through a lens", async () => {
  const online = { url: cluster.url, spaces: ["north:merged"] };
  const options = { ...online, storage: memory() };
  const [before, bo] = [await launch(1, options), await launch(5, online)];
  await before.inspections.create({ id: "x", title: "Pump", address: "1 Elm, York, YO1" });
  for (const { db } of [before, bo]) await db.synced();
  before.db.disconnect();
  await before.inspections.update("x", { address: "2 Oak, York, YO1", notes: "First" });
  await before.db.close();
  await bo.inspections.update("x", (draft) => void (draft.site.city = "Hull"));
  await bo.db.synced();
  const { db, inspections } = await launch(1, { ...options, connect: false });
  const shown = inspections.get("x");
  db.connect();
  await db.synced();
  await inspections.update(shown, { ...shown, address: "3 Ash, York, YO1", notes: "Second" });
  await db.synced();
  expect([inspections.get("x").address, db.conflicts]).toEqual(["3 Ash, Hull, YO1", []]);
});

/** Ana's form shows her pending notes, which are then rejected. An earlier launch had written others. */
async function formOnRejected(space: string, first: "logged" | "pending") {
  const options = { url: cluster.url, spaces: [space], storage: memory() };
  const office = await launch(1, { url: cluster.url, spaces: [space] });
  const before = await launch(1, options);
  await before.inspections.create({ id: "x", title: "Pump" });
  await before.db.synced();
  if (first === "pending") before.db.disconnect();
  await before.inspections.update("x", { notes: "First" });
  if (first === "logged") await before.db.synced();
  await before.db.close();
  await office.db.synced();
  const ana = await launch(1, { ...options, connect: false });
  await ana.db.transact(space, ({ inspections }) => {
    inspections.update("x", { notes: "Rejected" });
    doom(inspections);
  });
  const shown = ana.inspections.get("x");
  ana.db.connect();
  await ana.db.synced();
  expect([ana.db.rejected.length, ana.inspections.get("x").notes]).toEqual([1, "First"]);
  const save = async () => {
    await ana.inspections.update(shown, { ...shown, notes: "Second" });
    await ana.db.synced();
    return ana.db.conflicts.filter(({ id }) => id === "x").map(({ lost }) => lost.value);
  };
  return { ana, office, options, save };
}

test.each(["logged", "pending"] as const)(
  "a form that showed a rejected write does not conflict with the %s one that it covered",
  async (first) => {
    const { save } = await formOnRejected(`north:covered-${first}`, first);
    expect(await save()).toEqual([]);
  },
);

test("a form that showed a rejected write does not conflict with the colleague's that it covered", async () => {
  const online = { url: cluster.url, spaces: ["north:covered-theirs"] };
  const [ana, bo] = [await launch(1, online), await launch(1, online)];
  await bo.inspections.create({ id: "x", title: "Pump" });
  await bo.inspections.update("x", { notes: "Bo's" });
  for (const { db } of [bo, ana]) await db.synced();
  ana.db.disconnect();
  await ana.db.transact(online.spaces[0], ({ inspections }) => {
    inspections.update("x", { notes: "Rejected" });
    doom(inspections);
  });
  const shown = ana.inspections.get("x");
  ana.db.connect();
  await ana.db.synced();
  await ana.inspections.update(shown, { ...shown, notes: "Second" });
  await ana.db.synced();
  expect(ana.db.conflicts.filter(({ id }) => id === "x")).toEqual([]);
});

test.each(["a colleague", "another tab"])(
  "a form that showed a rejected write still conflicts with what %s has written since",
  async (who) => {
    const space = `north:since-${who.at(-1)}`;
    const { ana, office, options, save } = await formOnRejected(space, "logged");
    const other = who === "a colleague" ? office : await launch(1, options);
    await other.db.synced();
    await other.inspections.update("x", { notes: "Theirs" });
    for (const { db } of [other, ana]) await db.synced();
    expect(await save()).toEqual(["Theirs"]);
  },
);

// An edit of a version that is not published holds up Ana's queue, and a copy of her device sends the edit behind it.
// So the log tells her device of the refusal before any verdict does, as when an answer is lost.
test.each([
  ["refused in the log", "a colleague's"],
  ["refused in the log", "its author's"],
  ["set aside", "a colleague's"],
])("a form whose value was %s does not conflict with %s before that", async (fate, whose) => {
  const [dir, published] = [scratchDir(), scratchDir()];
  const steps = ["{create: jobs, fields: {note: string}}", "{add: jobs.rank, type: int}"];
  for (const each of [dir, published])
    writeFileSync(join(each, "1.yaml"), `{version: 1, steps: [${steps[0]}]}`);
  const { url, stop } = await startCluster("--migrations", published);
  onTestFinished(stop);
  writeFileSync(join(dir, "2.yaml"), `{version: 2, steps: [${steps[1]}]}`);
  const options = { url, schema: generate(1, dir), storage: memory() };
  const [first, bo] = [
    await launch(1, options),
    await launch(1, { ...options, storage: memory() }),
  ];
  await bo.jobs.create({ id: "j" });
  for (const { db } of [bo, first]) await db.synced();
  await (whose === "its author's" ? first : bo).jobs.update("j", { note: "first" });
  for (const { db } of [bo, first]) await db.synced();
  await first.db.close();

  const newer = await launch(2, { ...options, schema: generate(2, dir), connect: false });
  await newer.db.space("north:other").jobs.create({ id: "p", rank: 1 });
  if (fate === "set aside") await newer.jobs.update("j", { note: "bad", rank: 1 });
  await newer.db.close();
  const { db, jobs } = await launch(1, { ...options, connect: false });
  if (fate !== "set aside") {
    await db.transact(db.spaces[0], (all) => {
      all.jobs.update("j", { note: "bad" });
      doom(all.jobs);
    });
  }
  const form = jobs.get("j");
  expect(form.note).toBe("bad");
  if (fate === "set aside") await db.pending[1].setAside();
  else {
    const copy = await launch(1, { ...options, storage: await backUp(options.storage) });
    await copy.db.pending[0].setAside();
    await copy.db.synced();
  }
  db.connect();
  await new Promise<void>((back) => jobs.watchOne("j", (job) => job.note === "first" && back()));
  expect(db.rejected).toEqual([]);
  await jobs.update(form, { ...form, note: "good" });
  await db.pending[0].setAside();
  for (const each of [db, bo.db]) await each.synced();
  expect(bo.jobs.get("j").note).toBe("good");
  expect([...db.conflicts, ...bo.db.conflicts].filter(({ id }) => id === "j")).toEqual([]);
});

/** Each has a field's first value, a rejected one, the one that is then saved, and what is stored. */
const COVERED = {
  plain: ["note", "one", "two", "three", "three"],
  "merges as text": ["log", "pump is dry", "pump is wet", "pump is fine", undefined],
  "merges as a sum": ["hours", 1, 3, 7, 5],
  "a lens introduces": ["street", "2 Oak", "3 Ash", "4 Yew", "4 Yew"],
} as const;

test.each(Object.keys(COVERED).flatMap((kind) => [[kind, true] as const, [kind, false] as const]))(
  "a form that showed a rejected write does not conflict with its author (%s, dismissed: %s)",
  async (kind, dismissed) => {
    const [field, first, rejected, saved, stored] = COVERED[kind as keyof typeof COVERED];
    const dir = scratchDir();
    const steps = [
      "{create: jobs, fields: {note: string, address: string, hours: {type: int, merge: sum}, log: {type: string, merge: text}}}",
      '{split: jobs.address, into: [street, city], separator: ", ", rest: street}',
    ];
    for (const [i, step] of steps.entries())
      writeFileSync(join(dir, `00${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`);
    const node = await startCluster("--migrations", dir);
    onTestFinished(() => node.stop());
    const online = { url: node.url, schema: generate(2, dir) };
    const options = { ...online, storage: memory() };
    const [before, bo] = [await launch(2, options), await launch(2, online)];
    await before.jobs.create({ id: "j" });
    await before.jobs.update("j", { [field]: first });
    for (const { db } of [before, bo]) await db.synced();
    await before.db.close();

    const { db, jobs } = await launch(2, { ...options, connect: false });
    await db.transact(db.spaces[0], (space) => {
      space.jobs.update("j", { [field]: rejected });
      doom(space.jobs);
    });
    const shown = jobs.get("j");
    db.connect();
    await db.synced();
    if (dismissed) await db.rejected[0].dismiss();
    await jobs.update(shown, { ...shown, [field]: saved });
    await db.synced();
    // A figure or a word that was typed over a rejected one does not read as typed, so it is in doubt.
    expect(db.conflicts.map(({ lost }) => lost.value)).toEqual(
      field === "hours" || field === "log" ? [saved] : [],
    );
    expect(jobs.get("j")[field]).toEqual(stored ?? expect.stringMatching(/^pump is .*fine/));
  },
);

/** A job of 5 cm, which a lens shows as 500 mm until it is amended. */
async function mistaken() {
  const convert = (factor: string) =>
    `{version: 2, steps: [{convert: jobs.cm, to: {mm: number}, up: cm * ${factor}, down: mm / ${factor}}]}`;
  const [dir, amendment] = [scratchDir(), join(scratchDir(), "002.yaml")];
  writeFileSync(
    join(dir, "001.yaml"),
    "{version: 1, steps: [{create: jobs, fields: {cm: number}}]}",
  );
  writeFileSync(join(dir, "002.yaml"), convert("100.0"));
  writeFileSync(amendment, convert("10.0"));
  const node = await startCluster("--migrations", dir);
  onTestFinished(() => node.stop());
  const open = (version: number) =>
    launch(version, { url: node.url, schema: generate(version, dir) });
  const [old, { db, jobs }] = [await open(1), await open(2)];
  await old.jobs.create({ id: "j", cm: 4 });
  await old.jobs.update("j", { cm: 5 });
  for (const each of [old.db, db]) await each.synced();
  return { old, db, jobs, amend: () => node.migrate("amend", amendment).then(() => db.synced()) };
}

test("a form that is open across an amendment has no conflict with the write that it showed", async () => {
  const { db, jobs, amend } = await mistaken();
  const shown = jobs.get("j");
  await amend();
  expect([shown.mm, jobs.get("j").mm]).toEqual([500, 50]);
  await jobs.update(shown, { ...shown, mm: 70 });
  await db.synced();
  expect([jobs.get("j").mm, db.conflicts]).toEqual([70, []]);
});

test("a form that was opened after an amendment conflicts with a write that the old lens would read as shown", async () => {
  const { old, db, jobs, amend } = await mistaken();
  await amend();
  const shown = jobs.get("j");
  await old.jobs.update("j", { cm: 0.5 });
  for (const each of [old.db, db]) await each.synced();
  expect([shown.mm, jobs.get("j").mm]).toEqual([50, 5]);
  await jobs.update(shown, { ...shown, mm: 70 });
  await db.synced();
  expect(db.conflicts).toMatchObject([{ lost: { value: 0.5 }, won: { value: 70 } }]);
});

test.each([true, false])(
  "a form that showed a rejected write does not conflict with its author, whose clock has gone back (dismissed: %s)",
  async (dismissed) => {
    const now = Date.now;
    const clock = vi.spyOn(Date, "now").mockImplementation(() => now() + 86_400_000);
    onTestFinished(() => clock.mockRestore());
    const options = { url: cluster.url, spaces: [`north:clock-${dismissed}`], storage: memory() };
    const [before, bo] = [
      await launch(2, options),
      await launch(2, { ...options, storage: memory() }),
    ];
    await before.inspections.create({ id: "x", title: "Pump" });
    await before.inspections.update("x", { street: "First" });
    for (const { db } of [before, bo]) await db.synced();
    await before.db.close();
    clock.mockRestore();
    const { db, inspections } = await launch(2, { ...options, connect: false });
    await db.transact(db.spaces[0], (space) => {
      space.inspections.update("x", { street: "Rejected" });
      doom(space.inspections);
    });
    const shown = inspections.get("x");
    db.connect();
    await db.synced();
    if (dismissed) await db.rejected[0].dismiss();
    await inspections.update(shown, { ...shown, street: "Second" });
    await db.synced();
    expect(db.conflicts.filter(({ id }) => id === "x")).toEqual([]);
  },
);

test("a form that showed a rejected write conflicts with another tab's later one, although the clock has gone back", async () => {
  const { ana, options, save } = await formOnRejected("north:clock-back", "logged");
  const now = Date.now;
  const clock = vi.spyOn(Date, "now").mockImplementation(() => now() - 86_400_000);
  onTestFinished(() => clock.mockRestore());
  const other = await launch(1, options);
  await other.inspections.update("x", { notes: "Theirs" });
  for (const { db } of [other, ana]) await db.synced();
  expect(await save()).toEqual(["Theirs"]);
});

test.each(["its author", "a colleague"])(
  "a form does not conflict with a part that it showed, and that %s wrote",
  async (writer) => {
    const online = { url: cluster.url, spaces: [`north:${randomBytes(4).toString("hex")}`] };
    const storage = memory();
    const [newer, bo] = [await launch(2, { ...online, storage }), await launch(2, online)];
    await bo.inspections.create({ id: "a", title: "Valve", street: "1 Elm", city: "York" });
    await bo.inspections.update("a", { city: "Hull" });
    for (const { db } of [bo, newer]) await db.synced();
    await (writer === "its author" ? newer : bo).inspections.update("a", { postcode: "HU1" });
    for (const { db } of [newer, bo, newer]) await db.synced();
    await newer.db.close();

    const ana = await launch(1, { ...online, storage });
    const shown = ana.inspections.get("a");
    await bo.inspections.update("a", { city: "Leeds" });
    for (const { db } of [bo, ana]) await db.synced();
    await ana.inspections.update(shown, { ...shown, address: "1 Elm, Hull, HU2" });
    for (const { db } of [ana, bo]) await db.synced();
    expect(bo.inspections.get("a")).toMatchObject({ city: "Leeds", postcode: "HU2" });
    expect([ana.db.conflicts, bo.db.conflicts]).toEqual([[], []]);
  },
);

const lines = ["{type: array, of: {sku: string}}", [], [{ sku: "x" }]] as const;
/** Each has a field's type, its first value, what Ana and Bo both make of it, and perhaps a step of version 2. */
const ALIKE: Record<string, readonly [string, unknown, unknown, string?]> = {
  set: ["{type: array, of: string, merge: set}", ["a"], ["a", "x"]],
  list: ["{type: array, of: string, merge: list}", ["a"], ["a", "x"]],
  text: ["{type: string, merge: text}", "a seal", "a new seal"],
  "keyed array": [...lines, "{extract: jobs.f, into: lines, parent: job, key: sku}"],
  "keyless array": [...lines, "{extract: jobs.f, into: lines, parent: job}"],
};

test.each(Object.entries(ALIKE))(
  "a form's addition to a %s counts, though the device has just received the same from a colleague",
  async (_, [type, first, added, step = "{add: jobs.rank, type: int}"]) => {
    const dir = scratchDir();
    for (const [i, each] of [`{create: jobs, fields: {f: ${type}}}`, step].entries())
      writeFileSync(join(dir, `${i + 1}.yaml`), `{version: ${i + 1}, steps: [${each}]}`);
    const { url, stop } = await startCluster("--migrations", dir);
    onTestFinished(stop);
    const online = { url, schema: generate(1, dir) };
    const [ana, bo] = [await launch(1, online), await launch(1, online)];
    const sync = async () => {
      for (const { db } of [bo, ana, bo]) await db.synced();
    };
    for (const id of ["raced", "twice"]) await bo.jobs.create({ id, f: first });
    await sync();
    const [raced, twice] = [ana.jobs.get("raced"), ana.jobs.get("twice")];
    await bo.jobs.update("raced", { f: added });
    await sync();
    bo.db.disconnect();
    await bo.jobs.update("raced", { f: first });
    await ana.jobs.update(raced, { f: added });
    await ana.db.synced();
    expect(ana.db.conflicts).toEqual([]);
    bo.db.connect();
    await sync();
    // Bo has taken back his own. If the two additions had become one, Ana is told.
    if (ana.db.conflicts.length === 0) expect(ana.jobs.get("raced").f).toEqual(added);

    for (let save = 0; save < 2; save++) {
      await ana.jobs.update(twice, { f: added });
      await sync();
    }
    expect(ana.jobs.get("twice").f).toEqual(added);
  },
);

async function saveTwice(again: <T>(shown: T) => T) {
  const dir = scratchDir();
  [
    `{create: jobs, fields: {f: ${lines[0]}}}`,
    "{extract: jobs.f, into: lines, parent: job}, {add: lines.count, type: int}",
  ].forEach((steps, i) =>
    writeFileSync(join(dir, `${i + 1}.yaml`), `{version: ${i + 1}, steps: [${steps}]}`),
  );
  const { url, stop } = await startCluster("--migrations", dir);
  onTestFinished(stop);
  const ana = await launch(1, { url, schema: generate(1, dir) });
  const bo = await launch(2, { url, schema: generate(2, dir) });
  const sync = async () => {
    for (const { db } of [ana, bo, ana]) await db.synced();
  };
  await ana.jobs.create({ id: "j", f: [{ sku: "a" }] });
  await sync();
  const [shown, f] = [ana.jobs.get("j"), [{ sku: "a" }, { sku: "x" }]];
  await ana.jobs.update(shown, { f });
  await sync();
  const rows = bo.db.space(bo.db.spaces[0]).lines;
  await rows.update(rows.list()[0].id, { count: 2 });
  await sync();
  await ana.jobs.update(again(shown), { f });
  await sync();
  expect(ana.jobs.get("j").f).toEqual(f);
}

test("a form that is saved again adds its item once, though a colleague has written a field that it lacks", async () => {
  await saveTwice((shown) => shown);
});

test("it adds its item once from a fresh copy of what it showed too", async () => {
  await saveTwice((shown) => structuredClone(shown));
});

test("a form's addition counts, though it has saved another field before a colleague added the same", async () => {
  const dir = scratchDir();
  const fields = "{notes: string, tags: {type: array, of: string, merge: set}}";
  writeFileSync(join(dir, "1.yaml"), `{version: 1, steps: [{create: jobs, fields: ${fields}}]}`);
  const { url, stop } = await startCluster("--migrations", dir);
  onTestFinished(stop);
  const online = { url, schema: generate(1, dir) };
  const [ana, bo] = [await launch(1, online), await launch(1, online)];
  const sync = async () => {
    for (const { db } of [ana, bo, ana]) await db.synced();
  };
  await ana.jobs.create({ id: "j", tags: [] });
  await sync();
  const shown = ana.jobs.get("j");
  await ana.jobs.update(shown, { notes: "Leak" });
  await bo.jobs.update("j", { tags: ["urgent"] });
  await sync();
  bo.db.disconnect();
  await bo.jobs.update("j", { tags: [] });
  await ana.jobs.update(shown, { notes: "Leak", tags: ["urgent"] });
  await ana.db.synced();
  bo.db.connect();
  await sync();
  expect(ana.jobs.get("j").tags.length + ana.db.conflicts.length).toBe(1);
});

test("a form's second save adds its item once, though a colleague has made that change too", async () => {
  const dir = scratchDir();
  [
    `{create: jobs, fields: {f: ${lines[0]}}}`,
    "{extract: jobs.f, into: lines, parent: job}",
  ].forEach((steps, i) =>
    writeFileSync(join(dir, `${i + 1}.yaml`), `{version: ${i + 1}, steps: [${steps}]}`),
  );
  const { url, stop } = await startCluster("--migrations", dir);
  onTestFinished(stop);
  const online = { url, schema: generate(1, dir) };
  const [ana, bo] = [await launch(1, online), await launch(1, online)];
  const sync = async () => {
    for (const { db } of [ana, bo, ana]) await db.synced();
  };
  const [a, x] = [{ sku: "a" }, { sku: "x" }];
  await ana.jobs.create({ id: "j", f: [a] });
  await sync();
  const shown = ana.jobs.get("j");
  await ana.jobs.update(shown, { f: [a, x] });
  await sync();
  await bo.jobs.update("j", { f: [x] });
  await sync();
  await ana.jobs.update(shown, { f: [x] });
  await sync();
  expect(ana.jobs.get("j").f).toEqual([x]);
});
