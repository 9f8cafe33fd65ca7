// Written by a model. A wrong lens makes rows of a map, and a program reads one of them. The amendment gives every row another id, and the program
// then files a sample under the id that it had read. That names nothing, and nobody is told. CONTROL=1 has it file the sample first, and the amendment is refused.
import { CONTROL, create, finish, show, start } from "./lib/world.mjs";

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
const file = () => n.edit(2, create("samples", "s", { pit: id }));
if (CONTROL) await file();
await n.amend(2, pitsAsRows("100.0"));
if (!CONTROL) await file();
const [[pit], samples] = [await n.records("pits", 2), await n.records("samples", 2)];
finish(
  samples.every((sample) => sample.pit === pit.id),
  "no sample that names nothing",
  `${show(samples)}, beside the row ${pit.id}`,
);
