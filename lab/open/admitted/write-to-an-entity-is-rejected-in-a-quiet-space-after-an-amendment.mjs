// Written by a model. A wrong lens has counted Hull as Leeds, and is amended. Only then does Ana's tablet first sync, and name the manager of Leeds.
// Nobody has written to the space since the amendment, so her edit is rejected as if it were older. CONTROL=1 has the office write first.
import { CONTROL, create, fine, finish, show, start } from "./lib/world.mjs";

const region = (up) => `{convert: jobs.zone, to: {region: string}, up: '${up}', down: region}`;
const n = await start([
  "{create: jobs, fields: {zone: string}}",
  region('zone == "Hull" ? "Leeds" : zone'),
  [
    "{extract: jobs, key: [region], into: regions, reference: region_id}",
    "{add: regions.manager, type: string}",
  ],
]);
for (const zone of ["Leeds", "Hull"]) await n.edit(1, create("jobs", zone, { zone }));
fine(await n.amend(2, region("zone")));
if (CONTROL) await n.edit(1, create("jobs", "York", { zone: "York" }));
const ana = await n.device("ana", 3);
await ana.s.regions.update("Leeds", { manager: "Bo" });
await n.settle();
const codes = ana.db.rejected.map(({ code }) => code);
finish(!codes.length, "no rejection", show(codes));
