// Written by a model. A job's town starts from its site's, and its cell is empty. Ana sets Hull. The row then gives it York, which is the site's town.
// That is neither written nor a conflict. CONTROL=1 gives it Leeds.
import { CONTROL, office, update, must, finish, limit } from "./lib/world.mjs";
limit(90);
const o = await office([
    [
      "{create: sites, fields: {town: string}}",
      "{create: jobs, fields: {site: {type: ref, to: sites}}}",
    ],
    ["{add: jobs.town, type: string, from: site.town}"],
  ]),
  space = "north:crew-1",
  wanted = CONTROL ? "Leeds" : "York";
const night = (town) => o.upsert(space, 2, "jobs", `id,site,town\nj,s,${town}\n`);
must(
  !(await o.upsert(space, 2, "sites", "id,town\ns,York\n")).code && !(await night("")).code,
  "the first night failed",
);
await o.write(space, 2, update("jobs", "j", { town: "Hull" }));
const r = await night(wanted),
  { town } = await o.get(space, 2, "jobs", "j"),
  { length } = await o.conflicts(space, 2);
finish(
  town === wanted || r.code !== 0 || length > 0,
  `expected ${wanted}, a conflict or a bad row; came ${town}, ${length} conflicts and exit ${r.code}`,
);
