// The ERP's `status` column has the default 'new'. Ana, who is online, raises 100 jobs with no status, and marks each as done up to half a second later.
// Write-back makes the rows, and their default comes round as the ERP's own edit. Where that lands just after hers, 'new' replaces 'done' on both sides,
// with a conflict, although nobody in the ERP chose it. It is a race, which several of the 100 lose. CONTROL=1 gives the column no default. Written by a model.
import { CONTROL, cluster, finish, limit, postgres, show, sleep } from "./lib/utility.mjs";
limit(120);
const [c, pg] = await Promise.all([cluster({ size: 1 }), postgres()]),
  S = "d1:a";
await pg.sql(
  `CREATE TABLE wo (id text PRIMARY KEY, title text, status text ${CONTROL ? "" : "DEFAULT 'new'"})`,
);
await c.publish(
  1,
  "version: 1\nsteps:\n  - {create: jobs, fields: {title: string, status: string}}\n",
);
await c.source(pg, ["--version", 1, "--table", "wo=jobs", "--space", S, "--write-back", "status"]);
const ana = await c.tablet("ana", c.token("ana", "--write", S), 1, [S]),
  { jobs } = ana.in();
ana.db.connect();
await Promise.all(
  Array.from({ length: 100 }, async (_, i) => {
    await sleep(i * 50);
    await (
      await jobs.create({ id: `n${i}`, title: "Leak" })
    ).verdict;
    await sleep(i * 5);
    await (
      await jobs.update(`n${i}`, { status: "done" })
    ).verdict;
  }),
);
await sleep(5000);
const undone = (await c.list(S, 1, "jobs")).filter((job) => job.status !== "done").length;
finish(
  !undone,
  "100 jobs that are done",
  `${undone} that are not, the rows ${show(await pg.sql("SELECT status, count(*) FROM wo GROUP BY 1"))} and ${(await c.conflicts(S, 1)).length} conflicts`,
);
