// Ana works offline on a part of her own job. The office gives that part to Bo's job, and then moves Bo's job to another space.
// Her work is refused as that of somebody who never held the part. Release 0.4 applies it. With CONTROL=1 no job moves. Written by a model.
import * as w from "./lib/world.mjs";
w.limit(60);
const OTHER = "north:other",
  c = await w.cluster([
    `  - {create: jobs, fields: {assignee: string}}
  - {create: parts, fields: {notes: string, job: {type: ref, to: jobs, on_delete: cascade}}}`,
  ]);
await c.rules(1, w.BY_ASSIGNEE);
await c.post(1, [
  w.create("jobs", "hers", { assignee: "ana" }),
  w.create("jobs", "his", { assignee: "bo" }),
  w.create("parts", "p", { job: "hers" }),
]);
const ana = await c.device(w.token("ana"), 1);
await ana.s.parts.update("p", { notes: "Done" });
await c.post(1, w.update("parts", "p", { job: "his" }));
if (!w.CONTROL) {
  const moved = await c.call(`/v1/spaces/${w.S}/records/jobs/his/move?version=1`, w.admin, {
    to: OTHER,
  });
  w.must(moved.status === 200, moved.text);
}
await ana.sync();
const { notes } = await c.get(1, "parts", "p", w.admin, w.CONTROL ? w.S : OTHER);
w.finish(
  notes === "Done",
  "her notes to be applied",
  `${w.show(notes)}, with ${ana.db.rejected.length} refused`,
);
