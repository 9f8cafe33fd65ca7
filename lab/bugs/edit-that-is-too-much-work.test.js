// Promised (docs/reference/limits.md): a retry sends the ops of such an edit one by one.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

story("an offline edit that is too much work at once is applied by its retry", async () => {
  const w = await World.start(["{create: jobs, fields: {notes: {type: string, merge: text}}}"]);
  const job = { collection: "jobs", id: "j" };
  await w.post(1, { op: "create", ...job, set: { notes: "Seal" } });
  const ana = (await w.device(1)).off();
  const words = Array.from({ length: 40 }, (_, i) => `w${i}`);
  await ana.transact(({ jobs }) => {
    for (const i of words.keys())
      jobs.update("j", { notes: ["Seal", ...words.slice(0, i + 1)].join(" ") });
  });
  const long = `${"x".repeat(1_000_000)} Seal`;
  await w.post(1, { op: "update", ...job, set: { notes: long } });
  await ana.sync();
  assert.equal(ana.db.rejected[0].code, "too_large");
  await ana.db.rejected[0].retry();
  await ana.sync();
  assert.equal((await w.get(1, "jobs", "j")).notes.slice(long.length + 1), words.join(" "));
});
