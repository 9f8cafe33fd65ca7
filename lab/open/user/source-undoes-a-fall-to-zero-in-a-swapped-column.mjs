// Written by a model. The office adds a copy of a sum's column and fills it, and the source compares the tables because of a VACUUM FULL.
// While the source is down, the copy takes the old column's place, and the office lowers a row from 5 to 0. Write-back puts 5 back, and nobody is told.
// CONTROL=1 leaves out the comparison.
import {
  CONTROL,
  cluster,
  finish,
  limit,
  must,
  postgres,
  show,
  sleep,
  until,
} from "./lib/utility.mjs";

limit(120);
const [c, pg] = await Promise.all([cluster({ size: 1 }), postgres()]);
await pg.sql(
  "CREATE TABLE item (id text PRIMARY KEY, title text, stock int); INSERT INTO item VALUES ('seal', '', 5)",
);
await c.publish(
  1,
  "version: 1\nsteps:\n  - {create: items, fields: {title: string, stock: {type: int, merge: sum}}}\n",
);
const flags = ["--version", 1, "--table", "item=items", "--space", "d:a", "--write-back", "stock"],
  record = () => c.get("d:a", 1, "items", "seal");
let source = await c.source(pg, flags);
async function passes(title) {
  await pg.sql(`UPDATE item SET title = '${title}'`);
  must(await until(30000, async () => (await record())?.title === title), "a change did not come");
}
async function whileDown(statements) {
  await sleep(3000); // until the slot has let go of the earlier changes
  await source.kill();
  await pg.sql(statements);
  source = await c.source(pg, flags);
}
await pg.sql("ALTER TABLE item ADD wide bigint");
await pg.sql("UPDATE item SET wide = stock");
await passes("filled");
if (!CONTROL) await whileDown("VACUUM FULL item");
await whileDown(
  "ALTER TABLE item DROP stock; ALTER TABLE item RENAME wide TO stock; UPDATE item SET stock = stock - 5",
);
await passes("swapped");
await sleep(4000);
const [{ stock }] = await pg.sql("SELECT stock FROM item"),
  figures = [Number(stock), (await record()).stock],
  told = (await c.conflicts("d:a", 1)).length + (await pg.problems()).length;
finish(
  told > 0 || figures.every((figure) => figure === 0),
  "0 in the row and the record, or somebody told",
  `${show(figures)}, with ${told} conflicts or problems`,
);
