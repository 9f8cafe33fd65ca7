// Written by a model. A contact has no id in the file, and is erased. Its job then moves to another space, and the same file makes the contact again.
// CONTROL=1 leaves out the move.
import { CONTROL, office, must, finish, limit, show } from "./lib/world.mjs";
limit(90);
const o = await office([
    ["{create: jobs, fields: {title: string, contacts: {type: list, of: {name: string}}}}"],
  ]),
  space = "north:crew-1",
  now = CONTROL ? space : "north:crew-2";
const night = () =>
  o.upsert(space, 1, "jobs", [{ id: "j", title: "Pump", contacts: [{ name: "Mrs Lee" }] }]);
must(!(await night()).code, "the first night failed");
const [{ id }] = (await o.get(space, 1, "jobs", "j")).contacts;
must(
  !(await o.cli("erase", "record", space, "jobs.contacts", id, "--version", 1)).code,
  "the erasure failed",
);
if (!CONTROL) await o.move(space, 1, "jobs", "j", now);
const r = await night(),
  { contacts } = await o.get(now, 1, "jobs", "j");
finish(
  !contacts.length,
  `expected the erased contact to stay erased; came ${show(contacts)} and exit ${r.code}`,
);
