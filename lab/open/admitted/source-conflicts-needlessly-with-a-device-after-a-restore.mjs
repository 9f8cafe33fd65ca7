// Written by a model. The ERP and Ana write a job's status in turn, each having seen the other's. After a restore the source returns before Ana,
// and conflicts open where there had been none. CONTROL=1 has no restore.
import { postgres } from "./lib/postgres.mjs";
import { A, CONTROL, fine, finish, must, show, sleep, start, until } from "./lib/world.mjs";

const [pg, n] = [await postgres(), await start(["{create: jobs, fields: {status: string}}"])];
await pg.query(
  "CREATE TABLE wo (id text PRIMARY KEY, status text); INSERT INTO wo VALUES ('j', 'open')",
);
const source = pg.source(n, ["--space", A, "--write-back", "status"]),
  status = async () => (await n.record("jobs", "j"))?.status;
must(await until(40_000, status), source.said);
const [ana, backup] = [await n.device("ana"), await n.backup()];
for (const turn of [1, 2, 3]) {
  await ana.sync();
  await ana.s.jobs.update("j", { status: `ana ${turn}` });
  await ana.sync();
  must(
    await until(20_000, async () => (await pg.one("SELECT status FROM wo")) === `ana ${turn}`),
    "nothing was written back",
  );
  await sleep(500);
  await pg.query(`UPDATE wo SET status = 'erp ${turn}'`);
  must(
    await until(20_000, async () => (await status()) === `erp ${turn}`),
    "the ERP's change did not arrive",
  );
}
await ana.sync();
must(!(await n.conflicts()).length, "there was a conflict before the restore");
if (!CONTROL) fine(await n.restore(backup));
must(
  await until(40_000, async () => (await status()) === "erp 3"),
  `the source did not return: ${source.said}`,
);
await sleep(2000);
await n.settle();
await sleep(2000);
const sides = (await n.conflicts()).map((c) => `${c.lost.value} lost to ${c.won.value}`);
finish(
  !sides.length,
  "no conflict, as before the restore",
  `the status ${await status()}, and the conflicts ${show(sides)}`,
);
