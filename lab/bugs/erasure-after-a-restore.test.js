// Promised (docs/backups.md): the edits that devices made after a backup come back. An erasure must not take what they gave away.
import assert from "node:assert/strict";
import { SPACE, story, World } from "./world.js";

const OTHER = "h:other";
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

/** Ana's device follows two spaces, does something, syncs and is put away. Then come a backup, a restore and an erasure. */
async function eraseWithoutAna(act, right = "--write") {
  const w = await World.start(["{create: jobs, fields: {photo: file}}"], { auth: true });
  await w.post(1, create("jobs", "j"));
  const token = w.token("ana", right, SPACE, "--write", OTHER);
  const ana = await w.device(1, [SPACE, OTHER], () => token);
  await act(ana);
  await ana.sync();
  ana.off();
  w.backup();
  await w.restore();
  return erase(w, "jobs/j");
}

story("it does not wait for a device that had left the space", async () => {
  assert.deepEqual((await eraseWithoutAna((ana) => ana.db.leave(SPACE))).spaces, [SPACE]);
});

story("nor for one that could only read it", async () => {
  assert.deepEqual((await eraseWithoutAna(() => {}, "--read")).spaces, [SPACE]);
});

story("it waits for one that keeps the space without following it", async () => {
  const relaunch = (ana) => {
    ana.options.spaces = [OTHER];
    return ana.launch();
  };
  assert.equal((await eraseWithoutAna(relaunch)).code, "devices_absent");
});

story("it says that it cannot wait for a device that came after the backup", async () => {
  const w = await World.start(["{create: jobs, fields: {photo: file}}"]);
  await w.post(1, [create("jobs", "before"), create("jobs", "after")]);
  assert.deepEqual(await erase(w, "jobs/before"), { spaces: [SPACE] });
  w.backup();
  await w.restore();
  assert.match(w.cli("erase", "record", SPACE, "jobs", "after", "--version", 1), /cannot know/);
});
