// Ana's token cannot write, so what she enters vanishes. She may enter it again before her access returns.
import assert from "node:assert/strict";
import { memory } from "../../js/client/dist/storage/memory.js";
import { SPACE, story, World } from "./world.js";

const JOBS = `{create: jobs, fields: {title: string, steps: {type: list, of: {text: string}},
    due: {type: array, of: {text: string}}, log: {type: array, of: string, merge: list},
    tags: {type: array, of: string, merge: set}, notes: {type: string, merge: text}, used: {type: int, merge: sum}}}`;

async function withoutAccess() {
  const w = await World.start([JOBS], { auth: true });
  const set = { used: 0, due: [{ text: "To be replaced" }] };
  await w.post(1, { op: "create", collection: "jobs", id: "j", set });
  const ana = await w.device(1, [SPACE], w.token("ana", "--read", SPACE));
  const regainAccess = async () => {
    ana.db.setToken(w.token("ana", "--write", SPACE));
    await w.settle();
  };
  return { w, ana, regainAccess };
}

async function copyOf(storage) {
  const copy = memory();
  const [from, to] = [await storage.open(), await copy.open()];
  await to.commit((await to.load()).revision, (await from.load()).rows);
  await Promise.all([from.close(), to.close()]);
  return copy;
}

const ENTRIES = {
  "a record": (jobs, text) => jobs.create({ title: text }),
  "an entry": (jobs, text) => jobs.update("j", { steps: [{ text }] }),
  "an item in the place of another": (jobs, text) => jobs.update("j", { due: [{ text }] }),
  "a line": (jobs, text) => jobs.update("j", { log: [text] }),
  "a member": (jobs, text) => jobs.update("j", { tags: [text] }),
  "some text": (jobs, text) => jobs.update("j", { notes: text }),
};
const countOf = (jobs, text) => JSON.stringify(jobs).split(text).length - 1;

for (const [name, enter] of Object.entries(ENTRIES))
  story(`${name} that is entered again in other words is sent once`, async () => {
    const { w, ana, regainAccess } = await withoutAccess();
    for (const text of ["Valve-4", "valve4"]) {
      await enter(ana.s.jobs, text);
      await ana.sync();
    }
    await regainAccess();
    const jobs = await w.list(1, "jobs");
    assert.deepEqual([countOf(jobs, "Valve-4"), countOf(jobs, "valve4")], [0, 1]);
    assert.equal(ana.db.rejected.length, 1);
  });

story(
  "an addition to a sum stays listed once she has added again, and can be retried",
  async () => {
    const { w, ana, regainAccess } = await withoutAccess();
    for (const amount of [2, 3]) {
      await ana.s.jobs.increment("j", "used", amount);
      await ana.sync();
    }
    await regainAccess();
    assert.equal((await w.get(1, "jobs", "j")).used, 3);
    await ana.db.rejected[0].retry();
    await ana.sync();
    assert.deepEqual([(await w.get(1, "jobs", "j")).used, ana.db.rejected], [5, []]);
  },
);

story("a blank row stays listed, with its work, once she has added another", async () => {
  const { w, ana, regainAccess } = await withoutAccess();
  for (let i = 0; i < 2; i++) {
    await ana.s.jobs.update("j", { steps: [{}] });
    await ana.sync();
  }
  await regainAccess();
  assert.equal((await w.get(1, "jobs", "j")).steps.length, 1);
  await ana.db.rejected[0].retry();
  await ana.sync();
  assert.equal((await w.get(1, "jobs", "j")).steps.length, 2);
});

story("what she has added in different places is all sent", async () => {
  const { w, ana, regainAccess } = await withoutAccess();
  for (const enter of Object.values(ENTRIES)) {
    await enter(ana.s.jobs, "Valve-4");
    await ana.sync();
  }
  await regainAccess();
  assert.deepEqual([countOf(await w.list(1, "jobs"), "Valve-4"), ana.db.rejected], [6, []]);
});

story("a backlog from before the loss of access is sent whole", async () => {
  const { w, ana, regainAccess } = await withoutAccess();
  ana.off();
  for (let i = 0; i < 3; i++) await ana.s.jobs.create({ title: "Valve-4" });
  await ana.sync();
  await ana.db.rejected[2].retry();
  await ana.sync();
  await regainAccess();
  assert.deepEqual([countOf(await w.list(1, "jobs"), "Valve-4"), ana.db.rejected], [3, []]);
});

story("a second entry that the app has retried still holds back the first", async () => {
  const { w, ana, regainAccess } = await withoutAccess();
  for (let i = 0; i < 2; i++) {
    await ana.s.jobs.create({ title: "Valve-4" });
    await ana.sync();
  }
  await ana.db.rejected[1].retry();
  await ana.sync();
  await regainAccess();
  assert.equal(countOf(await w.list(1, "jobs"), "Valve-4"), 1);
});

story("what was added to a record that stays listed stays with it, in order", async () => {
  const { w, ana, regainAccess } = await withoutAccess();
  ana.off();
  await ana.s.jobs.create({ id: "first" });
  await ana.s.jobs.update("first", { title: "Valve" });
  await ana.s.jobs.update("first", { steps: [{ text: "Seal" }] });
  await ana.sync();
  await ana.s.jobs.create({ id: "second" });
  await ana.sync();
  await regainAccess();
  const listed = ana.db.rejected;
  assert.deepEqual(
    listed.map(({ code }) => code),
    ["forbidden", "forbidden", "forbidden"],
  );
  for (const edit of listed) await edit.retry();
  await ana.sync();
  const { title, steps } = await w.get(1, "jobs", "first");
  assert.deepEqual([title, steps.length], ["Valve", 1]);
});

for (const [name, forget] of Object.entries({
  "is in the device's history": () => {},
  "has left the device with its space": (db) => db.leave(SPACE),
}))
  story(`a second entry that has been applied, and ${name}, holds back the first`, async () => {
    const { w, ana, regainAccess } = await withoutAccess();
    // The first is refused, and the app ends before it has stored that verdict.
    await ana.off().s.jobs.create({ title: "Valve-4" });
    const before = await copyOf(ana.options.storage);
    await ana.sync();
    Object.assign(ana.off().options, { storage: before });
    await ana.launch();
    await regainAccess();
    assert.equal(ana.db.rejected.length, 1);
    await ana.s.jobs.create({ title: "Valve-4" });
    await ana.sync();
    await forget(ana.db);
    await ana.off().sync();
    assert.deepEqual([countOf(await w.list(1, "jobs"), "Valve-4"), ana.db.rejected.length], [1, 1]);
  });

story("another user's applied edit does not hold back a retry", async () => {
  const { w, ana, regainAccess } = await withoutAccess();
  await ana.s.jobs.create({ title: "Valve-4" });
  await ana.sync();
  ana.db.setToken(w.token("bo", "--write", SPACE));
  await ana.s.jobs.create({ title: "Pump" });
  await ana.sync();
  await regainAccess();
  assert.deepEqual([countOf(await w.list(1, "jobs"), "Valve-4"), ana.db.rejected], [1, []]);
});
