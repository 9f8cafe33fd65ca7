// Written by a model. Ana gives an imported part to another job, and its first job then moves to another space. The unchanged row is bad on every night.
// CONTROL=1 leaves out the move.
import { CONTROL, office, update, must, finish, limit } from "./lib/world.mjs";
limit(90);
const o = await office([
    [
      "{create: jobs, fields: {title: string, parts: {type: array, of: {type: object, fields: {sku: string}}}}}",
    ],
    ["{extract: jobs.parts, into: parts, parent: job_id}"],
  ]),
  space = "north:crew-1";
const night = () =>
  o.upsert(space, 2, "parts", "id,job_id,sku\np,j,valve\nq,j,gate\n", "--twins", "new");
must(
  !(await o.upsert(space, 2, "jobs", "id,title\nj,Pump\nk,Main\n")).code && !(await night()).code,
  "the first night failed",
);
await o.write(space, 2, update("parts", "p", { job_id: "k" }));
if (!CONTROL) await o.move(space, 2, "jobs", "j", "north:crew-2");
const r = await night();
finish(
  !r.code,
  `expected the same file to succeed; came exit ${r.code} and "${r.said.split("\n").find((l) => l.startsWith("line")) ?? ""}"`,
);
