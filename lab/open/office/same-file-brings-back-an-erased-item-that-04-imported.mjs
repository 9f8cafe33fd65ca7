// Written by a model. Release 0.4, from $SHAPESHIFT_04, imported a contact that has no id in the file. After the upgrade it is erased,
// and the same file makes it again. CONTROL=1 has today's release make the first import.
import { BIN, CONTROL, must, finish, limit, show } from "./lib/world.mjs";
import { OLD, guarded } from "./lib/subjects.mjs";
limit(120);
const o = await guarded(
    [["{create: jobs, fields: {title: string, contacts: {type: list, of: {name: string}}}}"]],
    { program: CONTROL ? BIN : must(OLD, "SHAPESHIFT_04 is not set") },
  ),
  space = "north:crew-1";
const night = () =>
  o.upsert("erp", space, 1, "jobs", [{ id: "j", title: "Pump", contacts: [{ name: "Mrs Lee" }] }]);
must(!(await night()).code, "the first night failed");
await o.restart(BIN);
const [{ id }] = (await o.get(space, 1, "jobs", "j")).contacts;
must(
  !(await o.cli("erase", "record", space, "jobs.contacts", id, "--version", 1)).code,
  "the erasure failed",
);
const r = await night(),
  { contacts } = await o.get(space, 1, "jobs", "j");
must(!r.said.includes("finish the upgrade"), r.said);
finish(
  !contacts.length,
  `expected the erased contact to stay erased; came ${show(contacts)} and exit ${r.code}`,
);
