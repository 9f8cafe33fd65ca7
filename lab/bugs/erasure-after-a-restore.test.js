// Promised (docs/backups.md): the edits that devices made after a backup come back. An erasure must not take what they gave away.
import assert from "node:assert/strict";
import { knownBug, SPACE, story, World } from "./world.js";

const create = (collection, id) => ({ op: "create", collection, id });
const erase = (w, record, how = {}) => w.http(`records/${record}/erase?version=1`, how);

/** After the backup, Ana adds a photo to the wrong job, and Bo gives it to the right one. */
async function restored() {
  const w = await World.start([
    [
      "{create: jobs, fields: {title: string}}",
      "{create: notes, fields: {text: string}}",
      "{create: photos, fields: {caption: string, job: {type: ref, to: jobs, on_delete: cascade}}}",
    ],
  ]);
  await w.post(1, [
    ...["wrong", "right", "old"].map((id) => create("jobs", id)),
    create("notes", "n"),
  ]);
  const [ana, bo] = [await w.device(1), await w.device(1)];
  ana.off();
  assert.ok((await erase(w, "jobs/old")).spaces, "nothing has been lost yet");
  w.backup();
  await ana.s.photos.create({ id: "p", job: "wrong", caption: "Crack" });
  await w.settle();
  ana.off();
  await bo.s.photos.update("p", { job: "right" });
  await bo.sync();
  bo.off();
  await w.restore();
  return { w, ana };
}

story("an erasure after a restore waits for the devices, and spares what had left", async () => {
  const { w, ana } = await restored();
  assert.equal((await erase(w, "jobs/wrong")).code, "devices_absent");
  await ana.sync();
  assert.equal((await erase(w, "jobs/wrong", { reserve: true })).code, "devices_absent");
  await w.settle();
  await w.until(async () => (await erase(w, "jobs/wrong")).spaces);
  assert.deepEqual(await w.list(1, "photos"), [{ id: "p", job: "right", caption: "Crack" }]);
});

story("it does not wait if told not to, or if it can take nothing that is another's", async () => {
  const { w } = await restored();
  assert.equal((await erase(w, "notes/n")).spaces.length, 1);
  assert.equal((await erase(w, "jobs/old")).spaces.length, 0);
  assert.equal((await erase(w, "jobs/wrong", { now: true })).spaces.length, 1);
});

knownBug("it does not wait for a device that had left the space", /^it waits/, async () => {
  const w = await World.start(["{create: jobs, fields: {photo: file}}"]);
  await w.post(1, create("jobs", "j"));
  const ana = await w.device(1);
  await ana.db.follow("h:other");
  await ana.sync();
  await ana.db.leave(SPACE);
  await ana.sync();
  ana.off();
  w.backup();
  await w.restore();
  assert.notEqual((await erase(w, "jobs/j")).code, "devices_absent", "it waits");
});
