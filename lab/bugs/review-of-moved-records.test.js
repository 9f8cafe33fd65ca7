// Promised (docs/shipping-migrations.md): `migrate review` lists the edits that a wrong lens may have misled, and errs towards too many.
import assert from "node:assert";
import { story, World } from "./world.js";

const metres = (factor) =>
  `{convert: jobs.cm, to: {m: number}, up: cm / ${factor}.0, down: m * ${factor}.0}`;
const op = (op, id, set) => ({ op, collection: "jobs", id, set });

story("a review lists the misled edits to records that have moved", async () => {
  const w = await World.start(["{create: jobs, fields: {cm: number}}", metres(10)]);
  const move = (id, to) => w.http(`records/jobs/${id}/move?version=1`, { to });
  for (const id of ["spoiled", "sound", "late"]) await w.post(1, op("create", id, { cm: 120 }));
  await w.post(2, op("update", "spoiled", { m: 1.5 }));
  for (const id of ["spoiled", "sound"]) {
    await move(id, `h:${id}`);
    await w.post(1, op("update", id, { cm: 20 }), { space: `h:${id}`, writer: id });
  }
  const cy = (await w.device(2)).off();
  await cy.s.jobs.update("late", { m: 12.5 });
  w.amend(2, metres(100));
  await move("late", "h:late");
  await cy.sync();

  const review = w.cli("migrate", "review", 2);
  assert.match(review, /h:spoiled/);
  assert.match(review, /h:late/);
  assert.doesNotMatch(review, /h:sound/);
});
