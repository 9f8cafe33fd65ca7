// Promised (P12): a save has seen only what its form had when it was opened, and that form's own saves.
import assert from "node:assert/strict";
import { show, story, World } from "./world.js";

const json = (value) => JSON.parse(show(value));

/** Each has Bo's change, which Ana's version cannot show, a save of hers that destroys it, and one that does not. */
const OVERWRITTEN = {
  "an item's finer figure": [
    (job) => (job.due[0].cm = 210),
    ({ due }) => ({ due: [{ ...due[0], m: 3 }, due[1]] }),
    ({ due }) => ({ due: [due[0], { ...due[1], m: 3 }] }),
  ],
  "a finer status": [
    (job) => (job.status = "escalated"),
    () => ({ status: "done" }),
    () => ({ notes: "Gate" }),
  ],
};

/** In these, the save destroys the value by removing what holds it. That is a conflict however new its form is. */
const REMOVED = {
  "an item's photo": [
    (job) => (job.due[0].photo = "a.jpg"),
    ({ due }) => ({ due: due.slice(1) }),
    ({ due }) => ({ due: [{ ...due[0], m: 3 }] }),
  ],
  "a nested item's photo": [
    (job) => (job.due[0].bolts[0].photo = "a.jpg"),
    ({ due }) => ({ due: due.slice(1) }),
    ({ due }) => ({ due: due.slice(0, 1) }),
  ],
  "a photo in a map": [
    (job) => (job.valves.inlet.photo = "a.jpg"),
    () => ({ valves: {} }),
    () => ({ valves: { inlet: { text: "Shut" } } }),
  ],
  "an entry's photo": [
    (job) => (job.steps[0].photo = "a.jpg"),
    () => ({ steps: [] }),
    ({ steps }) => ({ steps: [{ ...steps[0], text: "Fill" }] }),
  ],
  "an entry's list": [
    (job) => job.steps[0].photos.push({ url: "a.jpg" }),
    () => ({ steps: [] }),
    ({ steps }) => ({ steps: steps.slice(0, 1) }),
  ],
};

/** Each returns what a form shows, and says whether that may be older than Bo's change, which `hide` makes. */
const FORMS = {
  "an open form": async ({ read, hide }) => [read(), await hide()],
  "a copy": async ({ read, hide, note }) => [(await note("New"), json(read())), await hide()],
  "a copy of values that have gone and come back": async ({ read, hide, note }) => {
    await note("New");
    const shown = json(read());
    for (const step of [() => note("Other"), hide, () => note("New")]) await step();
    return [shown, true];
  },
  "a second save": async ({ w, ana, read, hide }) => {
    const saved = json({ ...read(), notes: "Saved" });
    await ana.s.jobs.update(read(), saved);
    await w.settle();
    return [saved, await hide()];
  },
  "a restored form": async ({ ana, read, hide }) => [
    json(read()),
    await hide(),
    await ana.launch(),
  ],
  "a restored form whose values have come back": async ({ ana, read, hide, note }) => {
    const shown = (await note("Gate"), json(read()));
    for (const step of [hide, () => note("Other"), () => ana.launch(), read]) await step();
    return [shown, await note("Gate")];
  },
  "a form of a later launch": async ({ ana, read, hide }) => {
    await hide();
    await ana.launch();
    return [{ ...read() }, false];
  },
  "a copy with a later value": async ({ read, hide, note }) => {
    await hide();
    await note("New");
    return [json(read()), false];
  },
};

async function crew() {
  const bolts = "{type: array, of: {text: string}}";
  const w = await World.start([
    `{create: jobs, fields: {notes: string, status: {type: enum, values: [working, done]}, valves: {type: map, of: {text: string}},
      due: {type: array, of: {text: string, m: int, bolts: ${bolts}}}, steps: {type: list, of: {text: string}}}}`,
    [
      ...["due", "due.bolts", "valves", "steps"].map(
        (at) => `{add: jobs.${at}.photo, type: string}`,
      ),
      "{add: jobs.steps.photos, type: list, of: {url: string}}",
      "{convert: jobs.due, from: [m], to: {cm: int}, up: m * 100, down: cm / 100}",
      "{enum: jobs.status, values: {working: [working], escalated: [working], done: [done]}}",
    ],
  ]);
  return { w, ana: await w.device(1), bo: await w.device(2) };
}

const JOB = {
  status: "working",
  valves: { inlet: { text: "Open" } },
  due: [
    { text: "Seal", cm: 200, bolts: [{ text: "M8" }] },
    { text: "Vent", cm: 100 },
  ],
  steps: [{ text: "Drain" }, { text: "Flush" }],
};

for (const [name, [change, destroys, spares]] of Object.entries({ ...OVERWRITTEN, ...REMOVED }))
  story(
    `a save is a conflict only if it removes ${name}, or replaces one that may be newer`,
    async () => {
      const { w, ana, bo } = await crew();
      for (const [form, open] of Object.entries(FORMS))
        for (const [effect, save] of Object.entries({ destroys, spares })) {
          const id = `${form} that ${effect} it`;
          const read = () => ana.s.jobs.get(id);
          const write = async (edit) => {
            await bo.s.jobs.update(id, (job) => void edit(job));
            await w.settle();
            read(); // a list is drawn behind the form
            return true;
          };
          await bo.s.jobs.create({ id, ...JOB });
          await write(() => {});
          const note = (text) => write((job) => (job.notes = text));
          const [shown, mayBeOlder] = await open({ w, ana, read, note, hide: () => write(change) });
          read();
          await ana.s.jobs.update(shown, save(shown));
          await w.settle();
          const isDue = save === destroys && (mayBeOlder || name in REMOVED);
          const told = [ana, bo].map(({ db }) => db.conflicts.length > 0);
          assert.deepEqual(told, Array(2).fill(isDue), id);
          for (const { db } of [ana, bo]) for (const each of db.conflicts) await each.dismiss();
        }
    },
  );

story("a copy with no date has no conflict over an item that it leaves alone", async () => {
  const { w, ana, bo } = await crew();
  await ana.s.jobs.create({ id: "j", due: [{ text: "Seal" }, { text: "Vent" }] });
  await w.settle();
  await bo.s.jobs.update(
    "j",
    ({ due }) => void Object.assign(due[0], { text: "Cap", photo: "a.jpg" }),
  );
  await w.settle();
  await ana.launch();
  const shown = json(ana.s.jobs.get("j"));
  await ana.s.jobs.update(shown, { due: [shown.due[0], { ...shown.due[1], m: 1 }] });
  await w.settle();
  assert.deepEqual(await w.conflicts(2), []);
});

for (const mayBeOlder of [false, true])
  story(`a whole copy's removal is a conflict if it may be older: ${mayBeOlder}`, async () => {
    const { w, ana, bo } = await crew();
    await bo.s.jobs.create({ id: "j", ...JOB });
    if (mayBeOlder) await bo.s.jobs.update("j", (job) => void job.steps.push({ text: "Fill" }));
    await w.settle();
    const draft = { steps: [] };
    await ana.s.jobs.update("j", { ...ana.s.jobs.get("j"), ...draft });
    await w.settle();
    assert.equal(bo.db.conflicts.length, mayBeOlder ? 1 : 0);
  });

/** Starts a device that finds the restored cluster by itself, so that its app runs throughout. */
async function runningDevice(w) {
  const device = await w.device(1);
  const Socket = device.socketClass();
  device.socketClass = () =>
    function WebSocket(url) {
      return new Socket(String(url).replace(new URL(url).host, new URL(w.url).host));
    };
  await device.launch();
  device.launch = async () => {};
  return device;
}

story("a form that is open across a restore removes no unseen photo in silence", async () => {
  const w = await World.start([
    "{create: jobs, fields: {checks: {type: array, of: {text: string}}}}",
    "{add: jobs.checks.photo, type: string}",
  ]);
  await w.post(1, {
    op: "create",
    collection: "jobs",
    id: "j",
    set: { checks: [{ text: "Seal" }] },
  });
  w.backup();
  const [ana, bo] = [await runningDevice(w), await w.device(2)];
  const shown = ana.off().s.jobs.get("j");
  await w.restore();
  await bo.sync();
  await bo.s.jobs.update("j", ({ checks }) => void (checks[0].photo = "seal.jpg"));
  await bo.sync();
  await ana.sync();
  await ana.s.jobs.update(shown, { checks: [] });
  await w.settle();
  assert(
    show(bo.s.jobs.get("j")).includes("seal.jpg") || bo.db.conflicts.length > 0,
    "the photo has gone",
  );
});
