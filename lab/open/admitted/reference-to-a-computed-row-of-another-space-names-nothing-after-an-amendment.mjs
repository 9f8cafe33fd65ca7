// Written by a model. A wrong lens makes rows of a map, and a sample in another space names one of them. The amendment gives every row another id,
// so the sample names nothing, and nobody is told. CONTROL=1 has the sample in the row's own space, and the amendment is refused.
import { A, B, CONTROL, create, finish, show, start } from "./lib/world.mjs";

const pitsAsRows = (by) => [
  show({
    convert: "jobs.pits",
    to: { rows: { type: "array", of: { name: "string", m: "number" } } },
    up: `pits.map(k, {"name": dyn(k), "m": dyn(pits[k] / ${by})})`,
    down: `fromEntries(rows.map(r, [dyn(r.name), dyn(r.m * ${by})]))`,
  }),
  "{extract: jobs.rows, into: pits, parent: job, key: name}",
  "{create: samples, fields: {pit: string}}",
];
const n = await start([
  "{create: jobs, fields: {pits: {type: map, of: number}}}",
  pitsAsRows("10.0"),
]);
await n.edit(1, create("jobs", "j", { pits: { north: 300 } }));
const [{ id }] = await n.records("pits", 2);
await n.edit(2, create("samples", "s", { pit: id }), CONTROL ? A : B);
const amended = await n.amend(2, pitsAsRows("100.0")),
  [pit] = await n.records("pits", 2);
finish(
  pit.id === id,
  "that the amendment is refused, or that the row keeps its id",
  `${pit.id} for ${id}, after ${amended.said.trim()}`,
);
