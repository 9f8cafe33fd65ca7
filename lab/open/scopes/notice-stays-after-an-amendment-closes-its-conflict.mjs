// A wrong lens turns Sue's 3 m into 30 cm, which overwrites Ana's 300 cm. The job goes to Bo, so Ana, who holds a part, gets a notice of the conflict.
// The amendment makes the two figures agree, and closes the conflict. Her tablet goes on listing it as open. CONTROL=1 gives her the whole space. Written by a model.
import * as w from "./lib/world.mjs";
w.limit(90);
const inMetres = (by) =>
    `  - {convert: jobs.cm, to: {m: number}, up: 'cm / ${by}', down: 'm * ${by}'}`,
  c = await w.cluster([
    "  - {create: jobs, fields: {assignee: string, cm: number}}",
    inMetres("10.0"),
  ]),
  conflicts = async () => (await c.call(`/v1/spaces/${w.S}/conflicts?version=1`)).json.conflicts;
await c.rules(1, w.BY_ASSIGNEE);
await c.post(1, w.create("jobs", "j", { assignee: "ana", cm: 100 }));
const ana = await c.device(w.CONTROL ? w.whole("ana") : w.token("ana"), 1),
  sue = await c.device(w.whole("sue"), 2),
  listed = () => ana.db.conflicts.filter((each) => !each.settled).length;
await ana.s.jobs.update("j", { cm: 300 });
await ana.sync();
await sue.s.jobs.update("j", { m: 3, assignee: "bo" });
await sue.sync();
await ana.sync();
w.must(listed() === 1, "she was not told of the conflict");
const amended = await c.cli("migrate", "amend", c.write(inMetres("100.0"), 2));
w.must(amended.ok, amended.said);
w.must(
  await w.until(20000, async () => (await conflicts()).length === 0),
  "the amendment did not close the conflict",
);
await w.until(5000, async () => (await ana.sync(), listed() === 0));
w.finish(
  listed() === 0,
  "no open conflict on her tablet, as on the server",
  `${listed()} listed as open`,
);
