// Written by a model. A row of a union adds a visit to a repair. It is bad, and the message says that the repair does not exist.
// CONTROL=1 makes it a survey, which is the union's last source.
import { CONTROL, office, must, finish, limit, show } from "./lib/world.mjs";
limit(90);
const fields = "{visits: {type: list, of: {name: string}}}";
const o = await office([
  [`{create: repairs, fields: ${fields}}`, `{create: surveys, fields: ${fields}}`],
  ["{union: [repairs, surveys], into: jobs, by: kind}"],
]);
const night = (...visits) =>
  o.upsert("north:crew-1", 2, "jobs", [{ id: "j", kind: CONTROL ? "surveys" : "repairs", visits }]);
must(!(await night()).code, "the first night failed");
const r = await night({ name: "Ana" }),
  { visits } = await o.get("north:crew-1", 2, "jobs", "j");
finish(visits.length === 1, `expected one visit; came ${show(visits)}, and ${show(r.said)}`);
