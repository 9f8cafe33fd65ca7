// Promised (docs/reference/erasure.md): a file goes with the last record that names it, and a restore repeats the erasures that its backup lacks.
//
// Two jobs share a photo, and one is erased. The list of erasures then says that the photo was kept, and each repeat of the list holds it.
import assert from "node:assert/strict";
import { hash } from "node:crypto";
import fs from "node:fs";
import { show, SPACE, story, World } from "./world.js";

const BYTES = "a photo";
const HASH = hash("sha256", BYTES);
const photoAt = (w) => `${w.url}/v1/spaces/${SPACE}/files/${HASH}`;

const job = (op, id, set) => ({ op, collection: "jobs", id, set });

/** Returns the fields of a job that has the photo. */
async function upload(w) {
  const options = { method: "POST", body: BYTES };
  const reply = await fetch(`${photoAt(w)}/upload?type=image/jpeg`, options);
  return { photo: (await reply.json()).ref };
}

/** `erase again` takes the step "hold" first, and "release" last. */
async function take(w, step) {
  const body = show({ space: SPACE, file: HASH, step });
  const reply = await fetch(`${w.url}/v1/admin/erasures/file`, { method: "POST", body });
  assert.equal(reply.status, 200);
}

async function start({ isRejected = false } = {}) {
  const w = await World.start([`{create: jobs, fields: {photo: file}}`]);
  const set = await upload(w);
  await w.post(1, [job("create", "1", set), job("create", "2", isRejected ? {} : set)]);
  if (isRejected)
    await w.post(1, [job("update", "2", set), job("update", "missing", { photo: null })]);
  await w.http("records/jobs/1/erase?version=1", {});
  return w;
}

async function eraseDuringARepeat(w) {
  await take(w, "hold");
  await w.http("records/jobs/2/erase?version=1", {});
  await take(w, "release");
  assert.deepEqual(await w.list(1, "jobs"), []);
  assert.ok(!(await fetch(photoAt(w))).ok, "the photo can still be downloaded");
}

story("a photo goes with its last job, if that is erased while `erase again` runs", async () =>
  eraseDuringARepeat(await start()),
);

story("so it does if only a rejected edit gave it to that job", async () =>
  eraseDuringARepeat(await start({ isRejected: true })),
);

story("a backup is restored although a quarantined space has a kept photo", async () => {
  const w = await start();
  await w.quarantine(SPACE, true);
  w.backup();
  await assert.doesNotReject(w.restore());
});

/** Holds a photo, as `erase again` does, while something new erases the last value that names it. */
async function whileHeld(erase) {
  const w = await World.start([`{create: jobs, fields: {photo: file}}`, `{remove: jobs.photo}`]);
  const set = await upload(w);
  await take(w, "hold");
  await erase(w, set);
  // An erasure returns only once its space has dealt with the files of every earlier one.
  await w.http("records/jobs/none/erase?version=2", { reserve: true });
  assert.ok(!(await fetch(photoAt(w))).ok, "the photo can still be downloaded");
}

story("a held photo goes with its erased field", () =>
  whileHeld(async (w, set) => {
    await w.post(1, job("create", "1", set));
    w.cli("migrate", "retire", 1);
    w.cli("erase", "field", "jobs.photo", "--version", 1);
    await w.until(async () => !show(await w.http("log")).includes(HASH));
  }),
);

story("a held photo goes with a late edit to an erased job", () =>
  whileHeld(async (w, set) => {
    await w.post(1, job("create", "1", {}));
    await w.http("records/jobs/1/erase?version=1", {});
    await w.post(1, job("update", "1", set));
  }),
);

// The first erasure kept the photo for an edit that a restore has lost, and that has yet to return.
story("`erase again` keeps a photo that the first erasure of a field kept", async () => {
  const w = await World.start([`{create: jobs, fields: {photo: file}}`, `{remove: jobs.photo}`]);
  await w.post(1, job("create", "1", await upload(w)));
  w.cli("migrate", "retire", 1);
  const list = [
    { version: 1, field: "jobs.photo" },
    { space: SPACE, file: HASH, kept: true },
  ];
  fs.writeFileSync(`${w.dir}/list`, list.map(show).join("\n"));
  w.cli("erase", "again", `${w.dir}/list`);
  await w.http("records/jobs/none/erase?version=2", { reserve: true });
  assert.ok(!show(await w.http("log")).includes(HASH), "the field is not erased");
  assert.ok((await fetch(photoAt(w))).ok, "the photo is gone");
});

/** Asks for a field's erasure, which a space takes at its next poll, or with the next erasure of a record. */
async function eraseField(w, field, again) {
  const body = show({ version: 1, field, again });
  const reply = await fetch(`${w.url}/v1/admin/catalog/erase`, { method: "POST", body });
  assert.equal(reply.status, 200);
}

story("a field's erasure must say whether it is a repeat while a photo is held", async () => {
  const w = await World.start([`{create: jobs, fields: {photo: file}}`, `{remove: jobs.photo}`]);
  await w.post(1, job("create", "1", await upload(w)));
  w.cli("migrate", "retire", 1);
  await take(w, "hold");
  await assert.rejects(eraseField(w, "jobs.photo"), { actual: 422 }); // as the command of release 0.3 asks
  await take(w, "release");
  assert.ok((await fetch(photoAt(w))).ok, "the photo is gone");
  await eraseField(w, "jobs.photo");
});

/** Holds a photo that only a rejected edit names, while the erasures of two fields and of a job fall due together. */
async function eraseTogether(fields, isRepeat) {
  const w = await World.start([
    `{create: jobs, fields: {photo: file, title: string}}`,
    [`{remove: jobs.photo}`, `{remove: jobs.title}`],
  ]);
  const set = await upload(w);
  await w.post(1, [job("create", "1", { title: "Pump" }), job("create", "2", {})]);
  await w.post(1, [job("update", "1", set), job("update", "missing", { photo: null })]);
  w.cli("migrate", "retire", 1);
  await take(w, "hold");
  for (const field of fields) await eraseField(w, `jobs.${field}`, isRepeat[field]);
  await w.http(
    "records/jobs/2/erase?version=2",
    isRepeat.record ? { childless: true, epoch: 1 } : {},
  );
  assert.ok(!show(await w.http("rejections?version=2")).includes(HASH), "the field is not erased");
  return w;
}

for (const photo of [true, false])
  for (const fields of [
    ["photo", "title"],
    ["title", "photo"],
  ])
    for (const record of [true, false])
      story(
        `a held photo ${photo ? "outlasts a repeated" : "goes with a new"} erasure of its field, ` +
          `beside the opposite for another (${fields}) and a ${record ? "repeated" : "new"} one of a job`,
        async () => {
          const w = await eraseTogether(fields, { photo, title: !photo, record });
          assert.equal((await fetch(photoAt(w))).ok, photo);
        },
      );

story("a job's new erasure takes a held photo beside a field's repeated one", async () => {
  const w = await World.start([
    `{create: jobs, fields: {photo: file, title: string}}`,
    `{remove: jobs.title}`,
  ]);
  await w.post(1, job("create", "1", {}));
  await w.post(1, [job("update", "1", await upload(w)), job("update", "missing", { photo: null })]);
  w.cli("migrate", "retire", 1);
  await take(w, "hold");
  await eraseField(w, "jobs.title", true);
  await w.http("records/jobs/1/erase?version=2", {});
  assert.ok(!(await fetch(photoAt(w))).ok, "the photo can still be downloaded");
});

/** Holds the photo of an array's item, while the erasures of both of the item's fields fall due together, the new one first. */
async function eraseItemFields(fresh, repeated) {
  const item = `{type: object, fields: {photo: file, caption: string}}`;
  const w = await World.start([
    `{create: jobs, fields: {shots: {type: array, of: ${item}}}}`,
    [`{remove: jobs.shots}`],
  ]);
  await w.post(1, job("create", "1", { shots: [{ ...(await upload(w)), caption: "Pump" }] }));
  w.cli("migrate", "retire", 1);
  await take(w, "hold");
  await eraseField(w, `jobs.shots.${fresh}`, false);
  await eraseField(w, `jobs.shots.${repeated}`, true);
  await w.http("records/jobs/none/erase?version=2", { reserve: true });
  assert.ok(!show(await w.http("log")).includes(HASH), "the field is not erased");
  return w;
}

story("a held photo outlasts a repeated erasure of an item's field, beside a new one", async () => {
  const w = await eraseItemFields("caption", "photo");
  assert.ok((await fetch(photoAt(w))).ok, "the photo is gone");
});

story(
  "a held photo goes with a new erasure of an item's field, beside a repeated one",
  async () => {
    const w = await eraseItemFields("photo", "caption");
    assert.ok(!(await fetch(photoAt(w))).ok, "the photo can still be downloaded");
  },
);
