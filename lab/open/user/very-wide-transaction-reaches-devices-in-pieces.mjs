// One transaction of the ERP takes 10 from a job of one crew, writes 132,000 rows for other crews, and adds the 10 to another job of the first crew.
// That crew's tablet sees the first change without the second. CONTROL=1 writes 20,000 rows between them. Written by a model.
import { CONTROL, cluster, finish, limit, must, postgres, show, until } from "./lib/utility.mjs";
limit(150);
const [c, pg] = await Promise.all([cluster({ size: 1 }), postgres()]),
  S = "d1:a";
await pg.sql(
  "CREATE TABLE wo (id text PRIMARY KEY, crew text, minutes int); INSERT INTO wo VALUES ('j1', 'a', 10), ('j2', 'a', 0)",
);
await c.publish(
  1,
  "version: 1\nsteps:\n  - {create: jobs, fields: {crew: string, minutes: int}}\n",
);
await c.source(pg, ["--version", 1, "--table", "wo=jobs", "--space", "d1:{crew}"]);
const ana = await c.tablet("ana", c.token("ana", "--write", S), 1, [S]),
  shown = () => show(["j1", "j2"].map((id) => ana.in().jobs.get(id)?.minutes)),
  seen = new Set();
ana.db.connect();
must(await until(20000, () => shown() === "[10,0]"), `the tablet shows ${shown()}`);
await pg.sql(`BEGIN; UPDATE wo SET minutes = 0 WHERE id = 'j1';
  INSERT INTO wo SELECT 'n' || i, 'b' || i % 200, 1 FROM generate_series(1, ${CONTROL ? 20000 : 132000}) i;
  UPDATE wo SET minutes = 10 WHERE id = 'j2'; COMMIT`);
must(await until(100000, () => seen.add(shown()).has("[0,10]")), "the transaction did not arrive");
finish(
  !seen.has("[0,0]") && !seen.has("[10,10]"),
  "10 minutes in all, at every moment",
  [...seen].join(", then "),
);
