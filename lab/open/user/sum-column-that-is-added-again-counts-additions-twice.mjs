// A job has 10 minutes when the DBA drops their column. Ana books 90 more, and the column is added again with the record's 100.
// The source sends that as a difference from the 10 that the row last had, so both get 190. CONTROL=1 books none meanwhile. Written by a model.
import { BIN, CONTROL, finish, must, until } from "./lib/utility.mjs";
import { c, pg, start, tablet } from "./lib/f5-erp.mjs";
await (await start(BIN)).kill("SIGTERM");
await pg.sql("ALTER TABLE wo DROP minutes");
await (await start(BIN, { back: "status", more: ["--copy-again"] })).kill("SIGTERM");
const ana = await tablet(),
  total = CONTROL ? 10 : 100,
  job = () => c.get("d1:a", 1, "jobs", "j1");
if (!CONTROL) await ana.in().jobs.increment("j1", "minutes", 90);
await ana.sync();
await pg.sql(`ALTER TABLE wo ADD minutes int; UPDATE wo SET minutes = ${total}, status = 'filled'`);
await start(BIN);
must(await until(20000, async () => (await job()).status === "filled"), "the row did not arrive");
const { minutes } = await job();
finish(minutes === total, `${total} minutes`, minutes);
