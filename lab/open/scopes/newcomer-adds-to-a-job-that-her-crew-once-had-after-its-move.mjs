// A job is taken from the blue crew before Ana joins that. It then moves to another space, to which she has no right.
// Her app adds a part below it, which is applied there, although she has never held the job (scopes.md, the four guards).
// With CONTROL=1 the job stays in her space, and the edit is refused. Written by a model.
import * as w from "./lib/world.mjs";
w.limit(60);
const c = await w.cluster([
  "  - {create: jobs, fields: {crew: string}}\n  - {create: parts, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}",
]);
const end = w.CONTROL ? w.S : "north:office";
await c.rules(1, "scopes:\n  - {collection: jobs, match: [{record: crew, token: auth.crews}]}");
await c.post(1, w.create("jobs", "j", { crew: "blue" }));
await c.post(1, w.update("jobs", "j", { crew: "red" }));
const ana = await c.device(w.token("ana", { crews: ["blue"], spaces: { write_part: [w.S] } }), 1);
if (!w.CONTROL)
  w.must(
    (await c.call(`/v1/spaces/${w.S}/records/jobs/j/move?version=1`, w.admin, { to: end }))
      .status === 200,
    "the job did not move",
  );
await ana.s.parts.create({ id: "p", job: "j" });
await ana.sync();
const part = await c.get(1, "parts", "p", w.admin, end);
w.finish(
  !part,
  "her part to be refused",
  `${w.show(part ?? "no part")}, with ${ana.db.rejected.length} refusals`,
);
