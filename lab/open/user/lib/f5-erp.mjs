// Two tables of an ERP, a node, and a way to start either release's source. Written by a model.
import { cluster, launch, limit, must, postgres, until } from "./utility.mjs";
limit(150);
export const [c, pg] = await Promise.all([cluster({ size: 1 }), postgres()]);
export const previous = () =>
  `${must(process.env.SHAPESHIFT_04, "SHAPESHIFT_04 is not set")}/bin/shapeshift`;
await pg.sql(`CREATE TABLE wo (id text PRIMARY KEY, status text, minutes int); INSERT INTO wo VALUES ('j1', 'open', 10), ('j2', 'open', 10);
  CREATE TABLE visit (id text PRIMARY KEY, job text, remark text); INSERT INTO visit VALUES ('v1', 'j1', 'x'), ('v2', 'j2', 'y')`);
await c.publish(
  1,
  `version: 1
steps:
  - {create: jobs, fields: {status: string, minutes: {type: int, merge: sum}}}
  - {create: visits, fields: {job: {type: ref, to: jobs, on_delete: cascade}, remark: string}}
`,
);
/** Returns once the source follows, or has stopped. */
export async function start(
  program,
  {
    url = pg.url,
    tables = "wo=jobs,visit=visits",
    back = "status,minutes,visit.remark",
    more = [],
  } = {},
) {
  const run = launch(
    [
      "source",
      "postgres",
      "--from",
      url,
      "--version",
      1,
      "--table",
      tables,
      "--space",
      "d1:a",
      "--write-back",
      back,
      "--url",
      c.urls.join(),
      "--token",
      c.erp,
      ...more,
    ],
    { program },
  );
  return (
    must(
      await until(60000, () => run.over || run.said.includes("following")),
      `the source did not start: ${run.said}`,
    ),
    run
  );
}
export const tablet = () => c.tablet("ana", c.token("ana", "--write", "d1:a"), 1, ["d1:a"]);
export const one = async (query) => Object.values((await pg.sql(query))[0] ?? {}).join(" ");
