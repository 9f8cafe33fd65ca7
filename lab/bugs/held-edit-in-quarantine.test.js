// A device asks about its held edits by sending them again, and the server may put such a question off.
import assert from "node:assert/strict";
import { SPACE, story, World } from "./world.js";

const OTHER = "h:other";
const BROKEN = { name: "broken", collection: "jobs", on: "update", allow: "int(after.title) > 0" };
const codes = ({ db }) => db.rejected.map(({ code }) => code);

story("a held edit to a quarantined space lets the queue pass", async () => {
  const w = await World.start(["{create: jobs, fields: {title: string, status: string}}"]);
  w.publishRules(1, BROKEN);
  const ana = await w.device(1, [SPACE, OTHER]);
  await ana.s.jobs.create({ id: "j", title: "Pump" });
  await ana.s.jobs.update("j", { status: "done" });
  await ana.sync();

  ana.off();
  await w.quarantine(SPACE, true);
  for (const id of ["offline", "online"]) {
    await ana.db.space(OTHER).jobs.create({ id });
    ana.on();
    await w.until(() => w.http(`records/jobs/${id}?version=1`, undefined, { space: OTHER }));
  }
  assert.deepEqual(codes(ana), ["rule_undecided"]);

  ana.off();
  await w.quarantine(SPACE, false);
  w.publishRules(1, { ...BROKEN, allow: "false" });
  // No feed brings a refusal, so only a question can tell her.
  await w.until(async () => {
    await ana.launch();
    await ana.sync();
    return codes(ana)[0] !== "rule_undecided";
  });
  assert.deepEqual(codes(ana), ["rule_refused"]);
});
