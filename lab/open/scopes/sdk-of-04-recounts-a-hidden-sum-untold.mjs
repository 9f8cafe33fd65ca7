// The rules hide a job's cost of 900 from Ana, whose app has the SDK of release 0.4. She recounts it to 5 offline, and may see costs by the time that she syncs.
// Her figure replaces the 900, and nobody has a conflict. CONTROL=1 gives her today's SDK. Written by a model.
import { openApp, rootOf, sync } from "./lib/earlier-sdk.mjs";
import * as w from "./lib/releases.mjs";
w.limit(60);
const c = await w.cluster([
  "  - {create: jobs, fields: {assignee: string, cost: {type: int, merge: sum}}}",
]);
await c.rules(
  1,
  `${w.BY_ASSIGNEE}hide:\n  - {collection: jobs, fields: [cost], unless: auth.role == "supervisor"}`,
);
await c.post(1, w.create("jobs", "j", { assignee: "ana", cost: 900 }));
const ana = await openApp(
    w.CONTROL ? process.cwd() : rootOf("04"),
    c,
    w.token("ana", { role: "fitter" }),
  ),
  { jobs } = ana.space(w.S);
await sync(ana);
w.must(jobs.get("j").cost !== 900, "the cost was not hidden");
await jobs.recount("j", "cost", 5);
ana.setToken(w.token("ana", { role: "supervisor" }));
await sync(ana);
const { conflicts } = (await c.call(`/v1/spaces/${w.S}/conflicts?version=1`)).json,
  { cost } = await c.get(1, "jobs", "j");
w.finish(
  cost === 900 || conflicts.length > 0,
  "the office's 900, or a conflict over it",
  `${cost}, with ${conflicts.length} conflicts`,
);
