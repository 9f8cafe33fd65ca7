// Promised (docs/reference/backups.md): the edits that devices made after a backup come back. An erasure must not take what they gave away.
import assert from "node:assert/strict";
import { SPACE, story, World } from "./world.js";

const create = (collection, id) => ({ op: "create", collection, id });
const erase = (w, record, how = {}) => w.http(`records/${record}/erase?version=1`, how);

const JOBS_AND_PHOTOS = [
  "{create: jobs, fields: {title: string}}",
  "{create: notes, fields: {text: string}}",
  "{create: photos, fields: {caption: string, job: {type: ref, to: jobs, on_delete: cascade}}}",
];

/** Ana adds a photo to the wrong job, and Bo gives it to the right one. Both then go offline. */
async function giveAPhotoAway(w, ana, bo) {
  await ana.s.photos.create({ id: "p", job: "wrong", caption: "Crack" });
  await w.settle();
  ana.off();
  await bo.s.photos.update("p", { job: "right" });
  await bo.sync();
  bo.off();
}

/** They do that after a backup that knows of their devices. */
async function restored() {
  const w = await World.start([JOBS_AND_PHOTOS]);
  await w.post(1, [
    ...["wrong", "right", "old"].map((id) => create("jobs", id)),
    create("notes", "n"),
  ]);
  const [ana, bo] = [await w.device(1), await w.device(1)];
  ana.off();
  assert.ok((await erase(w, "jobs/old")).spaces, "nothing has been lost yet");
  w.backup();
  await giveAPhotoAway(w, ana, bo);
  await w.restore();
  return { w, ana };
}

story("an erasure after a restore is refused, and later spares what had left", async () => {
  const { w, ana } = await restored();
  assert.equal((await erase(w, "jobs/wrong")).code, "devices_absent");
  await ana.sync();
  assert.equal((await erase(w, "jobs/wrong", { reserve: true })).code, "devices_absent");
  await w.settle();
  assert.deepEqual(await erase(w, "jobs/wrong", { now: true }), { spaces: [SPACE] });
  assert.deepEqual(await w.list(1, "photos"), [{ id: "p", job: "right", caption: "Crack" }]);
});

story("it goes ahead if told to, or if it can take nothing that is another's", async () => {
  const { w } = await restored();
  assert.equal((await erase(w, "notes/n")).spaces.length, 1);
  assert.equal((await erase(w, "jobs/old")).spaces.length, 0);
  assert.equal((await erase(w, "jobs/wrong", { now: true })).spaces.length, 1);
});

story("it is refused although the backup knows of no device, and says what to do", async () => {
  const w = await World.start([JOBS_AND_PHOTOS]);
  await w.post(1, [create("jobs", "wrong"), create("jobs", "right")]);
  w.backup();
  await giveAPhotoAway(w, await w.device(1), await w.device(1));
  await w.restore();
  const command = () => w.cli("erase", "record", SPACE, "jobs", "wrong", "--version", 1);
  assert.throws(command, /cannot know whether every device has synced.*pass now/s);
  await w.settle();
  assert.deepEqual(await w.list(1, "photos"), [{ id: "p", job: "right", caption: "Crack" }]);
});

story("it goes ahead once the retention has passed", async () => {
  const w = await World.start([JOBS_AND_PHOTOS], { settings: ["--retention", "1s"] });
  await w.post(1, create("jobs", "j"));
  w.backup();
  await w.restore();
  await w.until(async () => (await erase(w, "jobs/j")).code !== "devices_absent");
  assert.deepEqual(await w.list(1, "jobs"), []);
});
