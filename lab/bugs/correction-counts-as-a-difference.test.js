// Promised: an edit is never corrupted, unless its author is told.
//
// A sum is 10, and no rule limits it. While Ana is offline she mistypes 500, in an edit that is rejected for another of its ops,
// and corrects it to 12. An app that books 490 in and 488 out makes the same calls, so a conflict must offer her figure.
import assert from "node:assert";
import { SPACE, story, World } from "./world.js";

story("a correction of a figure that no rule refuses does not subtract unnoticed", async () => {
  const w = await World.start([
    `{create: jobs, fields: {title: string, used: {type: int, merge: sum}}}`,
  ]);
  const create = (id) => ({ op: "create", collection: "jobs", id, set: { used: 10 } });
  await w.post(1, [create("j"), create("other")]);
  const ana = (await w.device(1)).off();
  w.publishRules(1, { name: "sane", collection: "jobs", valid: `title != "?"` });
  await ana.db.transact(SPACE, ({ jobs }) => {
    jobs.update("other", { title: "?" });
    jobs.update("j", { used: 500 });
  });
  await ana.s.jobs.update("j", { used: 12 });
  await ana.sync();
  assert.deepEqual(
    ana.db.rejected.map(({ code }) => code),
    ["rule_refused"],
  );
  assert.deepEqual(
    ana.db.conflicts.map(({ lost }) => lost.value),
    [12],
  );
  await ana.db.conflicts[0].keep("lost");
  await ana.sync();
  assert.equal((await w.get(1, "jobs", "j")).used, 12);
});
