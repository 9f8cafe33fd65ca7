// Written by a model. Bo moves an item to another job. Ana and Di, who have not seen that, write it in its old job. Ana then writes it where it is, and Bo moves it back.
// Cy, who has seen none of that, replaces the value, and Ana has two conflicts for one loss. CONTROL=1 leaves out Di's write.
import { CONTROL, create, finish, must, show, start } from "./lib/world.mjs";

const n = await start([
  "{create: jobs, fields: {parts: {type: array, of: {name: string, note: string}}}}",
  "{extract: jobs.parts, into: parts, parent: job}",
]);
await n.edit(1, [
  create("jobs", "j", { parts: [{ name: "Seal" }] }),
  create("jobs", "k", { parts: [] }),
]);
const [ana, di, cy, bo] = [
  await n.device("ana"),
  await n.device("di"),
  await n.device("cy"),
  await n.device("bo", 2),
];
const note = async (device, job, text) => (
  await device.s.jobs.update(job, ({ parts }) => void (parts[0].note = text)),
  await device.sync()
);
const send = async (job) => (
  await bo.sync(),
  await bo.s.parts.update(bo.s.parts.list()[0].id, { job }),
  await bo.sync()
);
await send("k");
await note(ana, "j", "Worn");
if (!CONTROL) await note(di, "j", "Bent");
await note(ana, "k", "Bent");
await note(ana, "k", "Worn");
await send("j");
await note(cy, "j", "New");
const sides = (await n.conflicts())
  .filter((c) => c.lost.subject === "ana")
  .map((c) => `ana lost ${show(c.lost.value)} to ${c.won.subject}`);
must(sides.length, "Cy's write opened no conflict");
finish(sides.length === 1, "one conflict for one lost value", show(sides));
