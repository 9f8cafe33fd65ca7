// Ana was once of the blue crew, and is now of the red. She sees a site with no jobs, and deletes it offline. It has a new job of the blue crew.
// By the time that she syncs she is of the blue crew again. Her delete hides that job with its notes, and nobody has a conflict (P12).
// With CONTROL=1 she has never been of the blue crew before, which gives the conflict. Written by a model.
import * as w from "./lib/world.mjs";
w.limit(60);
const c = await w.cluster([
  "  - {create: sites, fields: {name: string}}\n  - {create: jobs, fields: {crew: string, notes: string, site: {type: ref, to: sites, on_delete: cascade}}}",
]);
await c.rules(
  1,
  "scopes:\n  - {collection: sites, match: all}\n  - {collection: jobs, match: [{record: crew, token: auth.crews}]}",
);
await c.post(1, w.create("sites", "s", {}));
const of = (crew) => w.token("ana", { crews: [crew] });
const ana = await c.device(of(w.CONTROL ? "red" : "blue"), 1);
await ana.launch(1, of("red"));
await c.post(1, w.create("jobs", "j", { crew: "blue", site: "s", notes: "Gas leak" }));
await ana.sync();
w.must(!ana.s.jobs.get("j"), "the job is on the tablet");
await ana.s.sites.delete("s");
await ana.launch(1, of("blue"));
await ana.sync();
const job = await c.get(1, "jobs", "j");
const { conflicts } = (await c.call(`/v1/spaces/${w.S}/conflicts?version=1`)).json;
w.finish(
  job || conflicts.length > 0,
  "the blue crew's job to stand, or a conflict",
  `${w.show(job ?? "no job")}, with ${conflicts.length} conflicts`,
);
