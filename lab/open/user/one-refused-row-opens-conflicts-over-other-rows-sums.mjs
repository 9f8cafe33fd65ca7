// While the source is stopped, the ERP gives one job a depth that a rule refuses, and in another transaction books 3 minutes on another job, on which Ana books 100.
// That job rightly ends with 103, but has a conflict of the source's edit with itself, which offers 3. CONTROL=1 gives the first job a valid depth. Written by a model.
import {
  CONTROL,
  cluster,
  finish,
  limit,
  must,
  postgres,
  show,
  sleep,
  until,
} from "./lib/utility.mjs";
limit(100);
const [c, pg] = await Promise.all([cluster({ size: 1 }), postgres()]),
  S = "d1:c1";
await pg.sql(
  `CREATE TABLE wo (id text PRIMARY KEY, depth int, minutes int); INSERT INTO wo VALUES ('wo1', 1, 0), ('wo2', 1, 0)`,
);
await c.publish(
  1,
  "version: 1\nsteps:\n  - {create: jobs, fields: {depth: int, minutes: {type: int, merge: sum}}}\n",
);
await c.rules("version: 1\nrules:\n  - {name: depth, collection: jobs, valid: depth >= 0}\n");
const flags = ["--version", 1, "--table", "wo=jobs", "--space", S, "--write-back", "minutes"],
  source = await c.source(pg, flags),
  ana = await c.tablet("ana", c.token("ana", "--write", S), 1, [S]);
await source.kill("SIGTERM");
await ana.in().jobs.increment("wo2", "minutes", 100);
await ana.sync();
for (let i = 1; i <= 200; i++)
  await pg.sql(`UPDATE wo SET depth = ${CONTROL ? i : -i} WHERE id = 'wo1'`); // so many that some share a batch with the booking
await pg.sql("UPDATE wo SET minutes = 3 WHERE id = 'wo2'");
await c.source(pg, flags);
must(
  await until(20000, async () => (await c.get(S, 1, "jobs", "wo2")).minutes === 103),
  "the sum did not reach 103",
);
await sleep(500);
const conflicts = await c.conflicts(S, 1);
finish(
  !conflicts.length,
  "no conflict",
  show(
    conflicts.map(
      (x) =>
        `${x.id}: ${x.lost.value} by ${x.lost.subject} lost to ${x.won.value} by ${x.won.subject}`,
    ),
  ),
);
