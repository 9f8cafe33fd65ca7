// Written by a model. The sink's table has an added column that is always filled, and a trigger that refuses to insert or update a job with
// no contact. The job's only contact is erased, and stays in the row. Release 0.4 deleted the row (O21). CONTROL=1 adds no column.
import { CONTROL, office, postgres, create, must, finish, limit, show } from "./lib/world.mjs";
limit(120);
const pg = await postgres(),
  o = await office([
    ["{create: jobs, fields: {title: string, contacts: {type: list, of: {name: string}}}}"],
  ]),
  space = "north:crew-1";
await o.write(
  space,
  1,
  create("jobs", "j", { title: "Pump", contacts: [{ id: "c", name: "Mrs Lee" }] }),
);
const sink = () => o.cli("sink", "postgres", "--version", 1, "--to", pg.url, "--once");
must(!(await sink()).code, "the first copy failed");
await pg.query(`${CONTROL ? "" : "ALTER TABLE jobs ADD copied_at timestamptz DEFAULT now();"}
  CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION 'a job needs a contact'; END $$;
  CREATE TRIGGER contact BEFORE INSERT OR UPDATE ON jobs FOR EACH ROW WHEN (NEW.contacts = '[]') EXECUTE FUNCTION refuse()`);
const erased = await o.cli("erase", "record", space, "jobs.contacts", "c", "--version", 1);
must(!erased.code, erased.said);
for (let run = 0; run < 2; run++) console.log((await sink()).said);
const rows = await pg.query("SELECT contacts FROM jobs");
finish(
  !show(rows).includes("Mrs Lee"),
  `expected the erased contact to leave the table; came ${show(rows)}`,
);
