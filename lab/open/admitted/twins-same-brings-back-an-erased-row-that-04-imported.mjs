// Written by a model. The command of release 0.4 imports a row with no id while its ignored cell is empty, and its record is erased.
// Once that cell is filled, --twins same makes the record again. CONTROL=1 has today's command make the first import. It needs SHAPESHIFT_04, a built checkout of that release.
import {
  A,
  BIN,
  CONTROL,
  admin,
  command,
  file,
  fine,
  finish,
  must,
  show,
  start,
} from "./lib/world.mjs";

const OLD = `${must(process.env.SHAPESHIFT_04, "SHAPESHIFT_04 is not set")}/bin/shapeshift`,
  n = await start(["{create: customers, fields: {name: string}}"]);
const night = (program, billed, ...flags) =>
  command(
    [
      "import",
      file("customers.csv", `name,last_billed\nMrs Smith,${billed}\nMr Brown,March\n`),
      "--version",
      1,
      "--collection",
      "customers",
      "--space",
      A,
      "--ignore",
      "last_billed",
      "--url",
      n.url,
      "--token",
      admin,
      ...flags,
    ],
    program,
  );
fine(await night(CONTROL ? BIN : OLD, ""));
const { id } = (await n.records("customers")).find((c) => c.name === "Mrs Smith");
fine(await n.cli("erase", "record", A, "customers", id, "--version", 1));
const run = await night(BIN, "April", "--twins", "same"),
  names = (await n.records("customers")).map((c) => c.name).sort();
console.log(run.said);
finish(
  !names.includes("Mrs Smith"),
  "that the erased customer stays erased",
  `${show(names)}, and the import ${run.ok ? "succeeded" : "failed"}`,
);
