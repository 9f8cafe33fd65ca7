// K28. A wrong lens gives a site its key. Ana writes a warning on her job's site while offline, and the lens is amended.
// CONTROL=1 has the right lens from the start.
import { CONTROL, create, fine, finish, show, start } from "./lib/world.mjs";

const code = (up) =>
  `{convert: jobs, from: [place], to: {code: string}, up: {code: '${up}'}, down: {place: 'code.substring(2)'}}`;
const [wrong, right] = [code('"X-" + place'), code('"S-" + place')];
const n = await start([
  "{create: jobs, fields: {place: string}}",
  CONTROL ? right : wrong,
  [
    "{extract: jobs, key: [code], into: sites, reference: site}",
    "{add: sites.warning, type: string}",
  ],
]);
await n.edit(1, create("jobs", "j", { place: "york" }));
const ana = await n.device("ana", 3);
await ana.s.sites.update(ana.s.jobs.get("j").site, { warning: "Asbestos" });
const amendment = CONTROL ? { ok: true } : fine(await n.amend(2, right));
console.log(amendment.said);
await n.settle();
const site = ana.s.sites.get(ana.s.jobs.get("j").site),
  told = ana.told + (await n.conflicts(3)).length;
finish(
  site?.warning === "Asbestos" || told > 0,
  "the warning on the job's site, a conflict or a rejection",
  `the site ${show(site)} among ${show(ana.s.sites.list())}, with ${told} conflicts or rejections`,
);
