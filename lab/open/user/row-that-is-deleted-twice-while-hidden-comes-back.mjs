// Written by a model. A technician deletes a job, which hides its part. The office deletes the part's row, inserts it again, and deletes it again.
// The job is restored. The part comes back, write-back inserts its row, and nobody is told. CONTROL=1 deletes the row only once.
import { CONTROL, cluster, finish, limit, postgres, sleep } from "./lib/utility.mjs";

limit(120);
const [c, pg] = await Promise.all([cluster({ size: 1 }), postgres()]),
  INSERT = "INSERT INTO part VALUES ('p', 'j', 1)",
  DELETE = "DELETE FROM part";
await pg.sql(`CREATE TABLE job (id text PRIMARY KEY, n int); CREATE TABLE part (id text PRIMARY KEY, job text REFERENCES job, n int);
  INSERT INTO job VALUES ('j', 1); ${INSERT}`);
await c.publish(
  1,
  "version: 1\nsteps:\n  - {create: jobs, fields: {n: int}}\n  - {create: parts, fields: {job: {type: ref, to: jobs, on_delete: cascade}, n: int}}\n",
);
await c.source(pg, [
  "--version",
  1,
  "--table",
  "job=jobs,part=parts",
  "--space",
  "d:a",
  "--write-back",
  "n,part.n",
]);
const ana = await c.tablet("ana", c.token("ana", "--write", "d:*"), 1, ["d:a"]);
await ana.in().jobs.delete("j");
await ana.sync();
for (const statement of CONTROL ? [DELETE] : [DELETE, INSERT, DELETE]) {
  await sleep(2000);
  await pg.sql(statement);
}
await sleep(2000);
await ana.in().jobs.restore("j");
await ana.sync();
await sleep(8000);
const rows = (await pg.sql("SELECT id FROM part")).length,
  records = (await c.list("d:a", 1, "parts")).length;
finish(
  rows + records === 0,
  "no part",
  `${rows} rows and ${records} records, with ${(await pg.problems()).length} problems`,
);
