// The sink's table has an added column that is always filled, and a trigger that refuses every insert and update. A job's only contact is erased,
// and stays in the row. CONTROL=1 adds no column, so the sink can delete the row. Written by a model.
import { CONTROL, create, finish, limit, must, office, postgres, show } from "./lib/world.mjs";

limit(120);
const SPACE = "north:crew-1",
  pg = await postgres(),
  o = await office([
    ["{create: jobs, fields: {title: string, contacts: {type: list, of: {name: string}}}}"],
  ]),
  sink = () => o.cli("sink", "postgres", "--version", 1, "--to", pg.url, "--once");
await o.write(
  SPACE,
  1,
  create("jobs", "j", { title: "Pump", contacts: [{ id: "c", name: "Mrs Lee" }] }),
);
must(!(await sink()).code, "the first copy failed");
await pg.query(`${CONTROL ? "" : "ALTER TABLE jobs ADD copied_at timestamptz DEFAULT now();"}
  CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION 'the books are closed'; END $$;
  CREATE TRIGGER closed BEFORE INSERT OR UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION refuse()`);
const erased = await o.cli("erase", "record", SPACE, "jobs.contacts", "c", "--version", 1);
must(!erased.code, erased.said);
for (let run = 0; run < 2; run++) console.log((await sink()).said);
const rows = show(await pg.query("SELECT contacts FROM jobs"));
finish(!rows.includes("Mrs Lee"), `expected the erased contact to leave the table; came ${rows}`);
