// Written by a model. An entry of a list of phone numbers is erased, and the same file makes it again. CONTROL=1 takes it out of the file.
import { CONTROL, office, must, finish, limit, show } from "./lib/world.mjs";
limit(90);
const o = await office([
    ["{create: jobs, fields: {phones: {type: list, of: string}}}"],
    ["{extract: jobs.phones, into: phones, parent: job_id}"],
  ]),
  space = "north:crew-1";
const night = (...phones) => o.upsert(space, 1, "jobs", [{ id: "j", phones }]);
must(!(await night("0113 496 0000", "0113 496 0001")).code, "the first night failed");
const { id } = (await o.all(space, 2, "phones")).find((p) => show(p).includes("496 0000")),
  erased = await o.cli("erase", "record", space, "phones", id, "--version", 2);
must(!erased.code, erased.said);
const r = await night(...(CONTROL ? [] : ["0113 496 0000"]), "0113 496 0001"),
  { phones } = await o.get(space, 1, "jobs", "j");
finish(
  !phones.includes("0113 496 0000"),
  `expected the erased number to stay erased; came ${show(phones)} and exit ${r.code}`,
);
