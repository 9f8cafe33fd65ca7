// The cluster was restored once, and nothing was lost. While the source is stopped for its upgrade, Ana takes 5 minutes off a job.
// The row is listed as restored, and keeps its old figure until the line is deleted. CONTROL=1 leaves out the restore. It needs SHAPESHIFT_04. Written by a model.
import { BIN, CONTROL, dir, finish, show, sleep, until } from "./lib/utility.mjs";
import { c, one, pg, previous, start, tablet } from "./lib/f5-erp.mjs";
const old = await start(previous()),
  ana = await tablet();
if (!CONTROL) {
  await c.cli("backup", `${dir}/backup`);
  await c.restore(`${dir}/backup`);
  await until(30000, () => old.said.includes("sent again"));
  await sleep(3000);
}
await old.kill("SIGTERM");
await ana.sync();
await ana.in().jobs.increment("j1", "minutes", -5);
await ana.sync();
await start(BIN);
finish(
  await until(10000, async () => (await one("SELECT minutes FROM wo WHERE id = 'j1'")) === "5"),
  "5 minutes in the row",
  `problems ${show((await pg.problems()).map((p) => `${p.id} ${p.kind}`))}`,
);
