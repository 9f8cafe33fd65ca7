// Written by a model. An imported part has no quantity in its row, and Ana sets 9. The row then gives it the quantity 1, which is the default.
// That is neither written nor a conflict. CONTROL=1 gives it 4.
import { CONTROL, office, update, must, finish, limit } from "./lib/world.mjs";
limit(90);
const o = await office([
    [
      "{create: jobs, fields: {title: string, parts: {type: array, of: {type: object, fields: {sku: string}}}}}",
    ],
    [
      "{extract: jobs.parts, into: parts, parent: job_id}",
      "{add: parts.qty, type: int, default: 1}",
    ],
  ]),
  space = "north:crew-1",
  wanted = CONTROL ? 4 : 1;
const night = (qty) => o.upsert(space, 2, "parts", `id,job_id,sku,qty\np,j,valve,${qty}\n`);
must(
  !(await o.upsert(space, 2, "jobs", "id,title\nj,Pump\n")).code && !(await night("")).code,
  "the first night failed",
);
await o.write(space, 2, update("parts", "p", { qty: 9 }));
const r = await night(wanted),
  { qty } = await o.get(space, 2, "parts", "p"),
  { length } = await o.conflicts(space, 2);
finish(
  qty === wanted || r.code !== 0 || length > 0,
  `expected the quantity ${wanted}, a conflict or a bad row; came ${qty}, ${length} conflicts and exit ${r.code}`,
);
