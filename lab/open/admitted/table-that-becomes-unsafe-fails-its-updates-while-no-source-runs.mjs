// Written by a model. The source has followed a table, and is stopped. A migration of the database then makes the table's key deferrable, which is harmless by itself.
// The source's publication now makes every UPDATE of the ERP's fail. CONTROL=1 never starts the source.
import { postgres } from "./lib/postgres.mjs";
import { A, CONTROL, finish, must, start, until } from "./lib/world.mjs";

const [pg, n] = [await postgres(), await start(["{create: jobs, fields: {status: string}}"])];
await pg.query(
  "CREATE TABLE wo (id text PRIMARY KEY, status text); INSERT INTO wo VALUES ('j', 'open')",
);
if (!CONTROL) {
  const source = pg.source(n, ["--space", A]);
  must(await until(40_000, () => n.record("jobs", "j")), source.said);
  await source.kill("SIGTERM");
}
await pg.query("ALTER TABLE wo DROP CONSTRAINT wo_pkey, ADD PRIMARY KEY (id) DEFERRABLE");
const failure = await pg.query("UPDATE wo SET status = 'done'").then(
  () => {},
  (e) => e.message.match(/cannot update[^.]*?publishes updates/)?.[0] ?? Promise.reject(e),
);
finish(!failure, "that the ERP's UPDATE works", failure ?? "that");
