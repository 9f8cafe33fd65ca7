// A visit belongs to a job, and may also name an asset. Both references cascade. The source takes `asset` for the only parent, so a visit with a job and no
// asset is listed for ever with 'its parent "" is not in the cluster', and no tablet gets it. CONTROL=1 gives it an asset. Written by a model.
import { CONTROL, cluster, finish, limit, postgres, show, until } from "./lib/utility.mjs";
limit(120);
const [c, pg] = await Promise.all([cluster(), postgres()]),
  [A] = ["d1:a", "d1:b"];
await pg.sql(`CREATE TABLE wo (id text PRIMARY KEY, crew text, status text); INSERT INTO wo VALUES ('j1', 'a', 'open'); CREATE TABLE asset (id text PRIMARY KEY, crew text, name text); INSERT INTO asset VALUES ('x1', 'a', 'Pump');
  CREATE TABLE visit (id text PRIMARY KEY, job text REFERENCES wo, asset text REFERENCES asset, remark text, invoice text)`);
await c.publish(
  1,
  `version: 1
steps:
  - {create: jobs, fields: {status: string}}
  - {create: assets, fields: {name: string}}
  - {create: visits, fields: {job: {type: ref, to: jobs, on_delete: cascade}, asset: {type: ref, to: assets, on_delete: cascade}, remark: string}}
`,
);
await c.source(pg, [
  "--version",
  1,
  "--table",
  "wo=jobs,asset=assets,visit=visits",
  "--space",
  "d1:{crew}",
  "--write-back",
  "status,visit.remark",
]);
await pg.sql(`INSERT INTO visit VALUES ('v1', 'j1', ${CONTROL ? "'x1'" : "NULL"}, 'Monday', NULL)`);
finish(
  await until(15000, () => c.get(A, 1, "visits", "v1")),
  "the visit below its job",
  `records ${show(await c.list(A, 1, "visits"))}, problems ${show(await pg.problems())}`,
);
