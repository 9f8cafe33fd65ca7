// After VACUUM FULL of one table the source compares again, and its new slot waits for every open transaction that has written anything on the server.
// Nothing is synced either way meanwhile. Release 0.4 went on. CONTROL=1 leaves out the VACUUM. Written by a model.
import { BIN, CONTROL, finish, sleep, until } from "./lib/utility.mjs";
import { one, pg, start, tablet } from "./lib/f5-erp.mjs";
const source = await start(BIN),
  ana = await tablet();
await pg.sql("CREATE TABLE other (n int)");
await sleep(1500);
if (!CONTROL) await pg.sql("VACUUM FULL visit");
await pg.sql("BEGIN; INSERT INTO other VALUES (1)");
await ana.in().jobs.update("j1", { status: "done" });
await ana.sync();
finish(
  await until(20000, async () => (await one("SELECT status FROM wo WHERE id = 'j1'")) === "done"),
  "the status in the row",
  `the source's last line "${source.said.trim().split("\n").at(-1)}"`,
);
