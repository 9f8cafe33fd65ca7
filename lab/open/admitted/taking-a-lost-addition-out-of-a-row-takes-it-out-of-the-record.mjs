// Written by a model. Ana adds 5 to a sum of 10, and the ERP's row has that. A restore loses it, and Ana stays away. The ERP puts its row back to 10,
// which the record already has. The record goes down to 5. CONTROL=1 has Ana return first.
import { postgres } from "./lib/postgres.mjs";
import { A, CONTROL, fine, finish, must, show, sleep, start, until } from "./lib/world.mjs";

const [pg, n] = [
  await postgres(),
  await start(["{create: jobs, fields: {minutes: {type: int, merge: sum}}}"]),
];
await pg.query(
  "CREATE TABLE wo (id text PRIMARY KEY, minutes int); INSERT INTO wo VALUES ('j', 10)",
);
const source = pg.source(n, ["--space", A, "--write-back", "minutes"]),
  row = async () => Number(await pg.one("SELECT minutes FROM wo"));
const record = async () => (await n.record("jobs", "j"))?.minutes;
must(await until(40_000, record), source.said);
const [ana, backup] = [await n.device("ana"), await n.backup()];
await ana.s.jobs.increment("j", "minutes", 5);
await ana.sync();
must(await until(20_000, async () => (await row()) === 15), "nothing was written back");
fine(await n.restore(backup));
must(
  await until(40_000, async () => (await pg.problems()).length),
  `the source did not notice the restore: ${source.said}`,
);
if (CONTROL) await ana.sync();
const before = await record();
await pg.query("UPDATE wo SET minutes = 10");
await until(15_000, async () => (await record()) !== before);
await sleep(2000);
const figure = await record();
finish(
  figure === 10,
  "10 in the record, as in the row",
  `${figure} in the record and ${await row()} in the row, with the problems ${show(await pg.problems())}`,
);
