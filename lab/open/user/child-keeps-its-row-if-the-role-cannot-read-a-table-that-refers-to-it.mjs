// The source's role may use only the tables that it follows. Another, which is empty, has a foreign key to one with ON DELETE SET NULL.
// No deleted child then loses its row: each is listed with "permission denied". Release 0.4 deleted it. CONTROL=1 grants SELECT on that table. Written by a model.
import { BIN, CONTROL, finish, show, until } from "./lib/utility.mjs";
import { one, pg, start, tablet } from "./lib/f5-erp.mjs";
await pg.sql(`CREATE TABLE ledger (id int PRIMARY KEY, visit text REFERENCES visit ON DELETE SET NULL); CREATE ROLE sync LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO sync;
  CREATE PUBLICATION shapeshift_source FOR TABLE wo, visit WITH (publish_via_partition_root); GRANT ALL ON wo, visit${CONTROL ? ", ledger" : ""} TO sync`);
await start(BIN, { url: pg.url.replace("postgres@", "sync@") });
const ana = await tablet();
await ana.in().visits.delete("v1");
await ana.sync();
finish(
  await until(10000, async () => (await one("SELECT count(*) FROM visit")) === "1"),
  "the row to be deleted",
  `problems ${show((await pg.problems()).map((p) => p.reason))}`,
);
