// Written by a model. A row with no id gets the id that release 0.2 gave it, which is a hash of its ignored cell too, and its record is erased.
// Once that cell has changed, --twins same makes the record again. CONTROL=1 leaves the cell as it was.
import { A, CONTROL, create, file, fine, finish, show, start } from "./lib/world.mjs";

const n = await start(["{create: customers, fields: {name: string}}"]),
  id = "2f3dce01180453d427d5c57ca2c17987";
await n.edit(1, create("customers", id, { name: "Mrs Smith" }), A, {
  writer: "import-AAAAAAAAAAAA",
});
fine(await n.cli("erase", "record", A, "customers", id, "--version", 1));
const rows = file("customers.csv", `name,last_billed\nMrs Smith,${CONTROL ? "March" : "April"}\n`),
  into = ["--version", 1, "--collection", "customers", "--space", A];
const run = await n.cli("import", rows, ...into, "--ignore", "last_billed", "--twins", "same"),
  names = (await n.records("customers")).map((c) => c.name);
finish(!names.length, "that the erased customer stays erased", `${show(names)}, and ${run.said}`);
