// Written by a model. Ana's version shows no photos. She removes a check that has one, which opens a conflict, and then puts it back with its photo.
// The check is in an array inside an array's item, and the conflict stays open. CONTROL=1 has the check in an outermost array.
import { CONTROL, create, finish, must, show, start } from "./lib/world.mjs";

const CHECKS = "{type: array, of: {text: string}}";
const n = await start([
  `{create: jobs, fields: {checks: ${CHECKS}, rooms: {type: array, of: {name: string, checks: ${CHECKS}}}}}`,
  ["{add: jobs.checks.photo, type: string}", "{add: jobs.rooms.checks.photo, type: string}"],
]);
const checks = [{ text: "Seal", photo: "seal.jpg" }, { text: "Vent" }],
  list = (job) => (CONTROL ? job : job.rooms[0]).checks;
await n.edit(2, create("jobs", "j", { checks, rooms: [{ name: "Hall", checks }] }));
const ana = await n.device("ana", 1),
  [seal] = list(ana.s.jobs.get("j"));
await ana.s.jobs.update("j", (job) => void list(job).shift());
await ana.sync();
must((await n.conflicts(2)).length === 1, "the removal opened no conflict");
await ana.s.jobs.update("j", (job) => void list(job).unshift(seal));
await ana.sync();
const [now, open] = [show(list(await n.record("jobs", "j", 2))), (await n.conflicts(2)).length];
must(now.includes("seal.jpg"), `the photo did not come back: ${now}`);
finish(
  !open,
  "no conflict once the check is back with its photo",
  `${now}, and ${open} open conflicts`,
);
