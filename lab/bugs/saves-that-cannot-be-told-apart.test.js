// In each of these the save looks just like one that means something else, or the device has forgotten what would tell them apart.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

const CHECKS = "{type: array, of: {text: string}}";

/** Ana's version shows no photos. */
async function crew(job) {
  const w = await World.start([
    `{create: jobs, fields: {notes: string, isolated: bool, due: ${CHECKS}, done: ${CHECKS}, parts: {type: list, of: {sku: string}}}}`,
    `{add: jobs.due.photo, type: string}`,
  ]);
  await w.post(2, { op: "create", collection: "jobs", id: "j", set: job });
  return { w, ana: await w.device(1), bo: await w.device(2) };
}

async function mustKeepPhoto(w, bo) {
  await w.settle();
  assert(
    show(bo.s.jobs.get("j")).includes("seal.jpg") || bo.db.conflicts.length > 0,
    "the photo has gone",
  );
}

const due = [{ text: "Seal", photo: "seal.jpg" }];

knownBug(
  "a second save from one `shown` takes a value back while it changes another",
  /still isolated/,
  async () => {
    const { ana } = await crew({ isolated: false });
    const shown = ana.s.jobs.get("j");
    await ana.s.jobs.update(shown, { ...shown, isolated: true });
    await ana.s.jobs.update(shown, { ...shown, notes: "Live again" });
    assert(!ana.s.jobs.get("j").isolated, "it is still isolated");
  },
);

knownBug("an item that is put back after a relaunch has its photo", /photo has gone/, async () => {
  const { w, ana, bo } = await crew({ due });
  await ana.s.jobs.update("j", { due: [] });
  await ana.launch();
  await ana.s.jobs.update("j", { due: [{ text: "Seal" }] });
  await mustKeepPhoto(w, bo);
});

knownBug(
  "an item that is dragged and reworded at once loses no photo in silence",
  /photo has gone/,
  async () => {
    const { w, ana, bo } = await crew({ due });
    await ana.s.jobs.update("j", { due: [], done: [{ text: "Seal, checked" }] });
    await mustKeepPhoto(w, bo);
  },
);

knownBug(
  "a program's removal of an item that has moved is made, or is a conflict",
  /nobody is told/,
  async () => {
    const parts = [{ id: "p", sku: "M8" }];
    const { w } = await crew({ parts });
    await w.post(1, [
      { op: "create", collection: "jobs", id: "k" },
      { op: "update", collection: "jobs.parts", id: "p", parent: "k" },
    ]);
    await w.post(
      1,
      {
        op: "create",
        collection: "jobs",
        id: "j",
        set: { parts: [] },
        base: { parts },
      },
      { writer: "bo" },
    );
    assert.notDeepEqual(await w.conflicts(1), [], "it stays, and nobody is told");
  },
);
