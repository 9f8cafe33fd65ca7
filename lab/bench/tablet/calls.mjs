// Times each public call of the SDK beside 1, 10 and 100 times the usual load, and marks those that grow with it.
//   node lab/bench/tablet/calls.mjs [DIST] [LOAD...]

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { pathToFileURL } from "node:url";

const [dist = "js/client/dist", ...chosen] = process.argv.slice(2);
const BINARY = process.env.SHAPESHIFT_BIN ?? path.resolve("bin/shapeshift");
const [USUAL, REPEATS] = [200, 25];
const SCHEMA = `version: 1
steps:
  - create: jobs
    fields:
      title: string
      reading: int
      minutes: {type: int, default: 0, merge: sum}
      notes: {type: string, merge: text}
      checks: {type: array, of: {label: string}}
      steps: {type: list, of: {label: string}}
`;

const dir = fs.mkdtempSync(path.join(os.tmpdir(), "calls-"));
process.on("exit", () => fs.rmSync(dir, { recursive: true, force: true }));
fs.mkdirSync(`${dir}/migrations`);
fs.writeFileSync(`${dir}/migrations/001.yaml`, SCHEMA);
execFileSync(
  BINARY,
  ["gen", "--migrations", "migrations", "--out", "schema.mjs"],
  { cwd: dir },
);
const load = (file) => import(pathToFileURL(path.resolve(dist, file)));
const [{ schema }, { open }, { memory }, { startDev }] = await Promise.all(
  [
    `${dir}/schema.mjs`,
    "index.js",
    "storage/memory.js",
    "testing/binary.js",
  ].map(load),
);

const all = (count, each) =>
  Promise.all(Array.from({ length: count }, (_, i) => each(i)));
const job = (id) => ({
  id,
  title: id,
  notes: "Seen",
  steps: [{ label: "a" }, { label: "b" }],
});

/** Each puts a load on a device whose jobs are synced, and checks that it is there. */
const LOADS = {
  "pending edits": async ({ jobs }, count) =>
    all(count, (i) =>
      jobs.update(`job ${i}`, (draft) => void (draft.steps[0].label = "Done")),
    ),
  "pending forms": async ({ jobs }, count) =>
    all(count, (i) => {
      const shown = jobs.get(`job ${i}`);
      return jobs.update(shown, { ...shown, reading: i });
    }),
  "edits to one record": async ({ jobs }, count) =>
    all(count, (i) =>
      i % 2
        ? jobs.increment("call 0", "minutes", 1)
        : jobs.update("call 0", { reading: i }),
    ),
  async conflicts({ db, jobs }, count, colleague) {
    await all(count, (i) => jobs.update(`job ${i}`, { reading: 1 }));
    await all(count, (i) => colleague.jobs.update(`job ${i}`, { reading: 2 }));
    await colleague.db.synced();
    await db.syncOnce({ timeoutMs: Infinity });
    assert.equal(db.conflicts.length, count);
  },
  async rejections({ db, jobs }, count) {
    await all(count, (i) => jobs.delete(`missing ${i}`));
    await db.syncOnce({ timeoutMs: Infinity });
    assert.equal(db.rejected.length, count);
  },
};

const CALLS = {
  get: ({ jobs }, id) => jobs.get(id),
  list: ({ jobs }) =>
    jobs.list({
      where: { title: { gte: "call" } },
      orderBy: "title",
      limit: 20,
    }),
  create: ({ jobs }, _, i) => jobs.create(job(`new ${i}`)),
  update: ({ jobs }, id, i) => jobs.update(id, { title: `call ${i}` }),
  increment: ({ jobs }, id) => jobs.increment(id, "minutes", 1),
  "edit a text": ({ jobs }, id) =>
    jobs.update(id, (draft) => void (draft.notes += " again")),
  "add to an array": ({ jobs }, id) =>
    jobs.update(
      id,
      (draft) =>
        void (draft.checks = [...(draft.checks ?? []), { label: "x" }]),
    ),
  "add to a list": ({ jobs }, id) =>
    jobs.update(id, (draft) => void draft.steps.push({ label: "x" })),
  "save a form": ({ jobs }, id, i) =>
    jobs.update(jobs.get(id), { ...jobs.get(id), reading: -i }),
  "save a copied form": ({ jobs }, id, i) =>
    jobs.update({ ...jobs.get(id) }, { ...jobs.get(id), reading: -i - 100 }),
  "save no change": ({ jobs }, id) =>
    jobs.update(id, { title: jobs.get(id).title }),
  "clear a list": ({ jobs }, id) => jobs.update(id, { steps: [] }),
  delete: ({ jobs }, id) => jobs.delete(id),
  restore: ({ jobs }, id) => jobs.restore(id),
  "save, then status": async ({ db, jobs }, id, i) => (
    await jobs.update(id, { reading: i }),
    [db.status, db.details, db.unsent]
  ),
  "save, then lists": async ({ db, jobs }, id, i) => (
    await jobs.update(id, { reading: i + 1000 }),
    [db.pending, db.rejected, db.setAside, db.conflicts]
  ),
};

/** Returns the milliseconds that each call takes after a relaunch: the first time, and then as the median. */
async function measure(url, space, name, count) {
  const launch = async (storage, connect) => {
    const db = await open({ schema, url, storage, spaces: [space], connect });
    return { db, jobs: db.space(space).jobs };
  };
  const [storage, colleague] = [memory(), await launch(memory(), true)];
  await all(count, (i) => colleague.jobs.create(job(`job ${i}`)));
  await all(REPEATS, (i) => colleague.jobs.create(job(`call ${i}`)));
  await colleague.db.synced();
  let device = await launch(storage, false);
  await device.db.syncOnce({ timeoutMs: Infinity });
  await LOADS[name](device, count, colleague);
  await Promise.all([device.db.close(), colleague.db.close()]);

  const began = performance.now();
  device = await launch(storage, false);
  const figures = { open: Array(2).fill(performance.now() - began) };
  device.db.subscribe(() => {});
  const isOnOne = name === "edits to one record";
  for (const [call, make] of Object.entries(CALLS)) {
    const spent = [];
    for (let i = 0; i < REPEATS; i++) {
      const id = `call ${isOnOne ? 0 : i}`;
      const start = performance.now();
      await make(device, id, i);
      spent.push(performance.now() - start);
      if (isOnOne && call === "delete") await device.jobs.restore(id);
      if (isOnOne && call === "restore") await device.jobs.delete(id);
    }
    if (isOnOne && call === "restore") await device.jobs.restore("call 0");
    figures[call] = [spent[0], spent.sort((a, b) => a - b)[REPEATS >> 1]];
  }
  await device.db.close();
  return figures;
}

const { urls, stop } = await startDev(BINARY, [
  "--migrations",
  `${dir}/migrations`,
]);
try {
  for (const name of chosen.length > 0 ? chosen : Object.keys(LOADS)) {
    const runs = [];
    for (const scale of [1, 10, 100])
      runs.push(
        await measure(
          urls[0],
          `depot:${name.replaceAll(" ", "-")}-${scale}`,
          name,
          USUAL * scale,
        ),
      );
    console.log(
      `${name}: ms at ${USUAL}, ${10 * USUAL} and ${100 * USUAL}, and the first call at the last`,
    );
    for (const call of Object.keys(runs[0])) {
      const medians = runs.map((run) => run[call][1]);
      const figures = [...medians, runs[2][call][0]].map((ms) =>
        ms.toFixed(2).padStart(8),
      );
      console.log(
        `  ${call.padEnd(20)}${figures.join("")}${medians[2] > 3 * medians[0] + 0.5 ? "  grows" : ""}`,
      );
    }
  }
} finally {
  await stop();
}
