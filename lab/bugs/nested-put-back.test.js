// Promised (spec/arrays.md): to put back an item closes the conflicts about its removal, at any depth.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

story("a nested item's conflict closes once all that it offers has been put back", async () => {
  const checks = "checks: {type: array, of: {text: string}}";
  const w = await World.start([
    `{create: jobs, fields: {rooms: {type: array, of: {name: string, ${checks}}}}}`,
    "{add: jobs.rooms.checks.photo, type: string}",
  ]);
  const photographed = ["Seal", "Vent"].map((text) => ({ text, photo: `${text}.jpg` }));
  const rooms = [{ name: "Hall", checks: [...photographed, { text: "Fan" }] }];
  await w.post(2, { op: "create", collection: "jobs", id: "j", set: { rooms } });
  const ana = await w.device(1);
  const [seal, vent] = ana.s.jobs.get("j").rooms[0].checks;
  const openAfter = async (change) => {
    await ana.s.jobs.update("j", (job) => void change(job.rooms[0].checks));
    await ana.sync();
    return (await w.conflicts(2)).length;
  };
  assert.equal(await openAfter((all) => all.splice(0, 2)), 1);
  assert.equal(await openAfter((all) => all.unshift(vent)), 1);
  assert.equal(await openAfter((all) => all.unshift(seal)), 0);
  const [hall] = (await w.get(2, "jobs", "j")).rooms;
  assert.deepEqual(
    hall.checks.map(({ photo }) => photo),
    ["Seal.jpg", "Vent.jpg", undefined],
  );
});
