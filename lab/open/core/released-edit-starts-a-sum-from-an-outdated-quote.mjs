// Written by a model. A job's total starts from its quote of 100. Ana adds 7, and a broken rule holds that. The office corrects the quote to 500. On one job a program reads the total
// and sets it to 50, with its base. On another Bo types 50, and the quote later goes back to 100. The rule is mended, and both totals become -343, with no conflict.
// Release 0.4 gives 57. CONTROL=1 has no hold. NODE_BIN names another build's program.
import * as w from "./lib/world.mjs";
const c = await w.cluster({ size: 1, program: process.env.NODE_BIN ?? w.BIN }),
  S = "g:s",
  JOBS = ["program", "typed"];
await c.publish(1, ["{create: jobs, fields: {title: string, quote: int}}"]);
await c.publish(2, ["{add: jobs.total, type: int, merge: sum, from: quote}"]);
for (const id of JOBS) await c.post(S, 1, w.create("jobs", id, { title: "pump", quote: 100 }));
const rule = async (allow) => {
  const x = await c.cli(
    "rules",
    "publish",
    w.file(
      "rules.yaml",
      w.show({ version: 2, rules: [{ name: "r", collection: "jobs", on: "update", allow }] }),
    ),
  );
  w.must(!x.code, x.said);
};
const ana = await c.device("ana", 2, [S]);
if (!w.CONTROL) await rule('auth.sub != "ana" || int(after.title) > 0');
for (const id of JOBS) await ana.db.space(S).jobs.increment(id, "total", 7);
await ana.sync();
for (const id of JOBS) await c.post(S, 1, w.update("jobs", id, { quote: 500 }));
await c.post(
  S,
  2,
  w.update(
    "jobs",
    "program",
    { total: 50 },
    { total: (await c.get(S, 2, "jobs", "program")).total },
  ),
);
const bo = await c.device("bo", 2, [S]);
await bo.db.space(S).jobs.update("typed", { total: 50 });
await bo.sync();
await c.post(S, 1, w.update("jobs", "typed", { quote: 100 }));
await rule('auth.sub != "nobody"');
w.must(
  await w.until(30000, async () => (await ana.sync()) && !ana.db.rejected.length),
  "no release",
);
const totals = await Promise.all(JOBS.map(async (id) => (await c.get(S, 2, "jobs", id)).total)),
  { conflicts } = (await c.ask(`/v1/spaces/${S}/conflicts?version=2`)).json;
w.finish(
  totals.every((t) => t === 50 || t === 57),
  "totals of 50 or 57",
  w.show({ totals, conflicts: conflicts.length }),
);
