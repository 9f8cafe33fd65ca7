// A merged text that has a formula is hidden from Ana. Offline, she writes it twice, and a rule refuses her first edit. Her second is merged into the
// office's text with no conflict. Nothing is lost. With CONTROL=1 the text has no formula, and there is a conflict.
// OLD=1 plays it on a node of release 0.4, which passes. Written by a model.
import * as w from "./lib/releases.mjs";

w.limit(100);
if (process.env.OLD) w.release.program = w.OLD;
const formula = w.CONTROL ? "" : `, from: 'k == null ? "none at all" : "some"'`,
  c = await w.cluster([
    "  - {create: jobs, fields: {assignee: string, n: int, k: int}}",
    `  - {add: jobs.notes, type: string, merge: text${formula}}`,
  ]);
await c.rules(
  2,
  `${w.BY_ASSIGNEE}hide:
  - {collection: jobs, fields: [k, notes], unless: auth.role == "supervisor"}
rules:
  - {name: cap, collection: jobs, on: [update], allow: 'after.n != 13'}`,
);
await c.post(2, w.create("jobs", "j", { assignee: "ana", notes: "Office words" }));
const ana = await c.device(w.token("ana", { role: "fitter" }), 2);
await ana.s.jobs.update("j", { notes: "mine", n: 13 });
await ana.s.jobs.update("j", { notes: "other", n: 1 });
await ana.launch(2, w.token("ana", { role: "supervisor" }));
await ana.sync();
const { conflicts } = (await c.call(`/v1/spaces/${w.S}/conflicts?version=2`)).json;
w.finish(
  conflicts.length > 0,
  "a conflict",
  `${conflicts.length}, and the text ${w.show((await c.get(2, "jobs", "j")).notes)}`,
);
