// Written by a model. Release 0.4, from $SHAPESHIFT_04, imports an item with no id, and erases it. After the upgrade the same file makes it again.
// CONTROL=1 erases it after the upgrade.
import { BIN, CONTROL, must, finish, limit, show, until } from "./lib/world.mjs";
import { OLD, guarded } from "./lib/subjects.mjs";
limit(120);
const o = await guarded(
    [["{create: jobs, fields: {contacts: {type: list, of: {name: string}}}}"]],
    {
      program: must(OLD, "SHAPESHIFT_04 is not set"),
    },
  ),
  space = "north:crew-1";
const night = () => o.upsert("erp", space, 1, "jobs", [{ id: "j", contacts: [{ name: "Smith" }] }]),
  contacts = async () => (await o.get(space, 1, "jobs", "j")).contacts;
must(!(await night()).code, "the first night failed");
const [{ id }] = await contacts();
if (CONTROL) await o.restart(BIN);
const erasure = await o.cli("erase", "record", space, "jobs.contacts", id, "--version", 1);
must(!erasure.code, erasure.said);
await o.restart(BIN);
must(await until(20000, async () => / bad/.test((await night()).said)), "the next night failed");
const left = await contacts();
finish(!left.length, `expected the contact to stay erased; came ${show(left)}`);
