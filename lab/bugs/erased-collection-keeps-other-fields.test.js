// Promised (docs/erasure.md): to name a whole collection "erases the values of all its fields".
//
// Only the fields that the named version shows are erased, although the command says that the collection is.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("an erased collection keeps no value of any version", async () => {
  const w = await World.start([
    [`{create: customers, fields: {name: string, birthday: string}}`, `{create: jobs}`],
    `{remove: customers.birthday}`,
    `{drop: customers}`,
  ]);
  await w.post(1, {
    op: "create",
    collection: "customers",
    id: "c",
    set: { name: "Ada", birthday: "10 December" },
  });
  for (const version of [1, 2]) w.cli("migrate", "retire", version);
  const said = w.cli("erase", "field", "customers", "--version", 2);
  // The space has had its turn once the name has gone.
  let log;
  do log = show((await w.http("log")).edits.map((edit) => edit.ops));
  while (log.includes("Ada"));
  assert.ok(!log.includes("December"), `the command said "${said}", and the log has ${log}`);
});
