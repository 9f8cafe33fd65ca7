// The rules hide the prices of a job's parts from Ana. She cuts a part from one job offline, and pastes it into another.
// By the time that she syncs she may see prices. The price is gone with the original, and nobody has a conflict (P12).
// With CONTROL=1 her token stays as it was, which gives the conflict. Written by a model.
import * as w from "./lib/world.mjs";
w.limit(60);
const c = await w.cluster([
  "  - {create: jobs, fields: {assignee: string, parts: {type: list, of: {name: string, price: int}}}}",
]);
await c.rules(
  1,
  `${w.BY_ASSIGNEE}hide:\n  - {collection: jobs.parts, fields: [price], unless: auth.role == "supervisor"}`,
);
await c.post(1, [
  w.create("jobs", "j", { assignee: "ana", parts: [{ name: "valve", price: 917 }] }),
  w.create("jobs", "k", { assignee: "ana" }),
]);
const ana = await c.device(w.token("ana", { role: "fitter" }), 1);
await ana.s.jobs.update("j", { parts: [] });
await ana.s.jobs.update("k", { parts: [{ name: "valve" }] });
await ana.launch(1, w.token("ana", { role: w.CONTROL ? "fitter" : "supervisor" }));
await ana.sync();
const { conflicts } = (await c.call(`/v1/spaces/${w.S}/conflicts?version=1`)).json;
w.finish(conflicts.length > 0, "a conflict over the office's 917", `${conflicts.length} conflicts`);
