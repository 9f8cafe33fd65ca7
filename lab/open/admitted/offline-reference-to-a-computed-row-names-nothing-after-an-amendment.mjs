// Written by a model. A wrong lens makes rows of a map. Offline, Ana files a sample that names one of them, and the lens is then amended.
// Every row gets another id, so her sample names nothing, and nobody is told. CONTROL=1 has her sync after the amendment and before the sample.
import { CONTROL, create, fine, finish, show, start } from "./lib/world.mjs";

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
const ana = await n.device("ana", 2),
  amend = async () => fine(await n.amend(2, pitsAsRows("100.0")));
if (CONTROL) (await amend(), await ana.sync());
await ana.s.samples.create({ id: "s", pit: ana.s.pits.list()[0].id });
if (!CONTROL) await amend();
await n.settle();
const [sample, [pit]] = [await n.record("samples", "s", 2), await n.records("pits", 2)];
finish(
  ana.told > 0 || sample.pit === pit.id,
  `a sample of ${pit.id}, or that Ana is told`,
  `${show(sample)}, and ${ana.told} conflicts or rejections`,
);
