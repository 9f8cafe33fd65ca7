// The office overwrites Ana's reading without having seen it, and keeps its own side before she next syncs. She still holds the job, so her tablet must be able to tell her the lost value (P12).
// CONTROL=1 gives her the whole space, and not a scope.
import {
  BY_ASSIGNEE,
  CONTROL,
  cluster,
  create,
  finish,
  limit,
  must,
  show,
  token,
  whole,
  S,
} from "./lib/world.mjs";
limit(60);
const c = await cluster([
    `  - create: jobs
    fields: {assignee: string, reading: string}`,
  ]),
  hers = CONTROL ? whole("ana") : token("ana");
await c.rules(1, BY_ASSIGNEE);
await c.post(1, create("jobs", "pump", { assignee: "ana" }));
const ana = await c.device(hers, 1),
  office = await c.device(whole("sue"), 1);
await office.s.jobs.update("pump", { reading: "not read" });
await ana.s.jobs.update("pump", { reading: "4711 litres" });
await ana.sync();
await office.sync();
await must(office.db.conflicts[0], "there was no conflict").keep("won");
await office.sync();
await ana.sync();
const history = await c.call(`/v1/spaces/${S}/records/jobs/pump/history?version=1`, hers);
finish(
  show(ana.db.conflicts).includes("4711 litres") || history.text.includes("4711 litres"),
  "her lost value in a conflict, or in the job's history",
  `the reading ${show(ana.s.jobs.get("pump").reading)}, the conflicts ${show(ana.db.conflicts.map(({ lost, outcome }) => ({ lost: lost.value, omitted: lost.omitted, outcome })))}, and ${history.status} for the history`,
);
