// The field has booked 90 minutes on a job whose table has no column for them. The DBA adds that column, and fills it with the same 90.
// The source sends that as a difference from null, so the record and the row get 180. Release 0.4 does too. CONTROL=1 leaves the column empty. Written by a model.
import { BIN, CONTROL, finish, sleep } from "./lib/utility.mjs";
import { one, pg, start, tablet } from "./lib/f5-erp.mjs";
await pg.sql("ALTER TABLE wo DROP minutes");
const first = await start(BIN, { back: "status" }),
  ana = await tablet();
await ana.in().jobs.update("j1", { minutes: 90 });
await ana.sync();
await first.kill("SIGTERM");
await pg.sql(
  `ALTER TABLE wo ADD minutes int; UPDATE wo SET minutes = ${CONTROL ? "NULL" : 90} WHERE id = 'j1'`,
);
await start(BIN);
await sleep(6000);
const row = await one("SELECT minutes FROM wo WHERE id = 'j1'");
finish(row === "90", "90 minutes in the row", row);
