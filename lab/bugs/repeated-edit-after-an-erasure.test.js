// Promised (docs/reference/erasure.md): a late edit brings nothing back, and neither does its photo.
import assert from "node:assert/strict";
import { SPACE, story, World } from "./world.js";

const AWAY = "h:away";

story("an edit that is sent again does not let the photo of an erased job back in", async () => {
  const w = await World.start(["{create: jobs, fields: {done: bool, photo: file}}"]);
  await w.post(
    1,
    ["1", "2"].map((id) => ({ op: "create", collection: "jobs", id })),
  );
  const ana = await w.device(1);
  for (const socket of ana.sockets) socket.removeAllListeners("message"); // so she hears of no move, and gets no verdict
  for (const id of ["1", "2"]) await w.http(`records/jobs/${id}/move?version=1`, { to: AWAY });
  const bytes = new TextEncoder().encode("a photo");
  const photo = await ana.db.files.add(bytes, { type: "image/jpeg" });
  await ana.transact(({ jobs }) => [jobs.update("1", { done: true }), jobs.update("2", { photo })]);
  const there = (path, body) => w.http(`records/jobs/${path}?version=1`, body, { space: AWAY });
  await w.until(async () => (await there("1")).done);
  ana.off();
  await there("2/erase", {});
  await ana.db.leave(SPACE);
  await ana.sync();
  const url = `${w.url}/v1/spaces/${SPACE}/files/${photo.split(":")[1]}/upload`;
  assert.equal((await fetch(url, { method: "POST", body: bytes })).status, 410);
});
