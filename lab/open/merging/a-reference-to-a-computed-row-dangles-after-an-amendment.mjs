// Version 2 makes rows of a map, keyed by name, with the wrong divisor. Ana files a sample that refers to the row "east". The amendment gives every row another id,
// so the sample refers to nothing, and nobody is told (P10). CONTROL=1 has the right lens from the start. Written by a model.
import { CONTROL, World, play, show } from "./lib/world.mjs";
const second = (by) => [
  `{convert: jobs.pits, to: {rows: {type: array, of: {name: string, m: number}}}, up: 'pits.map(k, {"name": dyn(k), "m": dyn(pits[k] / ${by})})', down: 'fromEntries(rows.map(r, [dyn(r.name), dyn(r.m * ${by})]))'}`,
  `{extract: jobs.rows, into: pits, parent: job, key: name}`,
  `{create: samples, fields: {pit: string}}`,
];
await play(async () => {
  const w = await World.start([
    `{create: jobs, fields: {pits: {type: map, of: number}}}`,
    second(CONTROL ? "100.0" : "10.0"),
  ]);
  await w.create(1, "jobs", "job-17", { pits: { east: 100, north: 200 } });
  const ana = await w.device("ana", 2),
    east = [...ana.s.pits.list()].find((row) => row.name === "east");
  await w.create(2, "samples", "s", { pit: east.id });
  const isListed = !CONTROL && w.amendOrList(2, second("100.0"), "job-17");
  await w.settle();
  const { pit } = await w.get(2, "samples", "s"),
    row = await w.get(2, "pits", pit),
    conflicts = (await w.conflicts(2)).length;
  return {
    ok: isListed || conflicts > 0 || row?.name === "east",
    expected: `the row "east" at ${pit}, or a warning`,
    came: `${show(row)} with ${conflicts} conflicts; the rows are ${[...ana.s.pits.list()].map((r) => r.id)}`,
  };
});
