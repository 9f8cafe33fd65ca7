// Version 2 shows only the first of the visits that have the same remark. While the source is stopped, Ana gives v2 the remark of v1 and undoes that.
// The ERP then gives v1 the remark of v2, so the filter hides v2 again. The source takes that for Ana's removal, and deletes the ERP's row.
// CONTROL=1 leaves out Ana's edits. OLD=1 uses the source of release 0.4. Written by a model.
import {
  BIN,
  CONTROL,
  cluster,
  finish,
  launch,
  limit,
  must,
  postgres,
  show,
  sleep,
  until,
} from "./lib/utility.mjs";
limit(120);
const [c, pg] = await Promise.all([cluster({ size: 1 }), postgres()]);
await pg.sql(`CREATE TABLE wo (id text PRIMARY KEY); CREATE TABLE visit (id text PRIMARY KEY, job text, remark text);
  INSERT INTO wo VALUES ('j1'); INSERT INTO visit VALUES ('v1', 'j1', 'Leak'), ('v2', 'j1', 'Seal')`);
await c.publish(
  1,
  "{version: 1, steps: [{create: jobs, fields: {status: string}}, {create: visits, fields: {job: {type: ref, to: jobs, on_delete: cascade}, remark: string}}]}",
);
await c.publish(
  2,
  `{version: 2, steps: [{filter: visits, join: {twins: visits.remark == remark}, where: "size(twins.id) == 0 || twins.id[0] == id"}]}`,
);
async function start() {
  const run = launch(
    [
      "source",
      "postgres",
      "--from",
      pg.url,
      "--version",
      2,
      "--table",
      "wo=jobs,visit=visits",
      "--space",
      "d1:a",
      "--write-back",
      "visit.remark",
      "--url",
      c.urls.join(),
      "--token",
      c.erp,
    ],
    { program: process.env.OLD ? `${process.env.SHAPESHIFT_04}/bin/shapeshift` : BIN },
  );
  must(await until(20000, () => run.said.includes("following")), run.said);
  return run;
}
await (await start()).kill("SIGTERM");
const edits = ["Leak", "Seal"].map((remark, i) => ({
  seq: i + 1,
  ops: [{ op: "update", collection: "visits", id: "v2", set: { remark } }],
}));
if (!CONTROL) await c.ask("/v1/spaces/d1:a/edits", { version: 1, writer: "ana", edits });
must(await c.get("d1:a", 2, "visits", "v2"), "the visit is not on show");
await pg.sql("UPDATE visit SET remark = 'Seal' WHERE id = 'v1'");
await start();
must(
  await until(30000, async () => !(await c.get("d1:a", 2, "visits", "v2"))),
  "the filter does not hide the visit",
);
await sleep(5000);
const rows = await pg.sql("SELECT id FROM visit ORDER BY id");
finish(
  rows.length === 2,
  "both of the ERP's rows",
  `the rows ${show(rows)}, and the problems ${show((await pg.problems()).map((p) => p.reason))}`,
);
