// Promised (docs/migrations.md): `merge: sum` counts every difference once.
//
// A field has no value in a backup. Ana's device has heard of the restore, but still shows Bo's lost addition, and she adds to that.
// Her write is stored whole, so his counts twice when he sends it again.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug("an addition that is made just after the news of a restore counts alone", async () => {
  const w = await World.start([
    `{create: jobs, fields: {used: {type: int, default: 0, merge: sum}}}`,
  ]);
  const [ana, bo] = [await w.device(1), await w.device(1)];
  await ana.s.jobs.create({ id: "j" });
  await w.settle();
  w.backup();
  await bo.s.jobs.update("j", { used: 5 });
  await w.settle();
  ana.off();
  await w.restore();
  let edit;
  ana.db.subscribe(() => {
    if (edit || !ana.db.details.restores) return;
    edit = true;
    edit = ana.s.jobs.update("j", (job) => void job.used++);
  });
  await ana.sync();
  await edit;
  await w.settle();
  await bo.db.resend();
  await w.settle();
  const { used } = await w.get(1, "jobs", "j");
  assert.ok(used === 6, `5 and 1 come to ${used}`);
});
