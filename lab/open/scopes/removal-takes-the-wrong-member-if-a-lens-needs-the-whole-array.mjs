// A wrong lens divides depths by 10 and reverses them. It fails on an array of one item, so no item can be translated alone.
// Ana removes the 30 on show, which is the 300. The amendment removes another depth, and nobody is told.
// CONTROL=1 has a lens that takes one item too, which gives a conflict. Written by a model.
import * as w from "./lib/world.mjs";
w.limit(60);
const atLeastTwo = (name, formula) =>
    w.CONTROL ? formula : `${name}[1] == ${name}[1] ? ${formula} : []`,
  inMetres = (by, order) =>
    `  - ${w.show({
      convert: "jobs.cm",
      to: { m: { type: "array", of: "number" } },
      up: atLeastTwo("cm", `cm.map(x, x / ${by})${order}`),
      down: `m.map(x, x * ${by})${order}`,
    })}`,
  c = await w.cluster([
    "  - {create: jobs, fields: {cm: {type: array, of: number}}}",
    inMetres("10.0", ".reverse()"),
  ]);
await c.post(1, w.create("jobs", "j", { cm: [300, 100, 200] }));
const ana = await c.device(w.whole("ana"), 2);
w.must(w.show(ana.s.jobs.get("j").m) === "[20,10,30]", "the wrong lens did not show");
await ana.s.jobs.update("j", { m: [20, 10] });
const amended = await c.cli("migrate", "amend", c.write(inMetres("100.0", ""), 2));
w.must(amended.ok, amended.said);
await ana.sync();
const { cm } = await c.get(1, "jobs", "j"),
  { conflicts } = (await c.call(`/v1/spaces/${w.S}/conflicts?version=1`)).json;
w.finish(
  w.show(cm.toSorted()) === "[100,200]" || conflicts.length + ana.db.rejected.length > 0,
  "100 and 200, or that she is told",
  `${w.show(cm)}, with ${conflicts.length} conflicts`,
);
