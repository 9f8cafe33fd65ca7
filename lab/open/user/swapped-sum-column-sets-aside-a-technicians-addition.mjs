// The ERP widens a sum's column in the usual way: it adds one, copies the figures, drops the old one and renames the new. The source is stopped for that.
// Meanwhile Ana books 90 minutes and the office 5. The office's figure replaces hers, with a conflict, where release 0.4 counted both.
// CONTROL=1 changes the column's type in place. OLD=1 uses the source of release 0.4. Written by a model.
import {
  BIN,
  CONTROL,
  cluster,
  finish,
  launch,
  limit,
  must,
  postgres,
  sleep,
  until,
} from "./lib/utility.mjs";
limit(120);
const [c, pg] = await Promise.all([cluster({ size: 1 }), postgres()]),
  S = "d1:a";
await pg.sql(
  "CREATE TABLE wo (id text PRIMARY KEY, minutes int); INSERT INTO wo VALUES ('j1', 10)",
);
await c.publish(
  1,
  "{version: 1, steps: [{create: jobs, fields: {minutes: {type: int, merge: sum}}}]}",
);
async function start() {
  const run = launch(
    [
      "source",
      "postgres",
      "--from",
      pg.url,
      "--version",
      1,
      "--table",
      "wo=jobs",
      "--space",
      S,
      "--write-back",
      "minutes",
      "--url",
      c.urls.join(),
      "--token",
      c.erp,
    ],
    { program: process.env.OLD ? `${process.env.SHAPESHIFT_04}/bin/shapeshift` : BIN },
  );
  must(await until(60000, () => run.said.includes("following")), run.said);
  return run;
}
await (await start()).kill("SIGTERM");
await c.ask(`/v1/spaces/${S}/edits`, {
  version: 1,
  writer: "ana",
  edits: [
    {
      seq: 1,
      ops: [
        {
          op: "update",
          collection: "jobs",
          id: "j1",
          set: { minutes: 100 },
          base: { minutes: 10 },
        },
      ],
    },
  ],
});
await pg.sql(
  CONTROL
    ? "ALTER TABLE wo ALTER minutes TYPE bigint"
    : "ALTER TABLE wo ADD wide bigint; UPDATE wo SET wide = minutes; ALTER TABLE wo DROP minutes; ALTER TABLE wo RENAME wide TO minutes",
);
await pg.sql("UPDATE wo SET minutes = minutes + 5");
await start();
const total = async () => (await c.get(S, 1, "jobs", "j1")).minutes;
must(
  await until(30000, async () => (await total()) !== 100),
  "the office's addition did not arrive",
);
await sleep(1000);
finish(
  (await total()) === 105,
  "105 minutes",
  `${await total()}, with ${(await c.conflicts(S, 1)).length} conflicts`,
);
