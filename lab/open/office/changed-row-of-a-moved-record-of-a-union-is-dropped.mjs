// Written by a model. A repair, which an import made through a union, moves to another space. Its row then changes. The import says that it is
// already there, and writes nothing. CONTROL=1 imports it as a repair, at the version before the union.
import { CONTROL, office, must, finish, limit } from "./lib/world.mjs";
limit(90);
const o = await office([
  ["{create: repairs, fields: {title: string}}", "{create: surveys, fields: {title: string}}"],
  ["{union: [repairs, surveys], into: jobs, by: kind}"],
]);
const night = (title) =>
  CONTROL
    ? o.upsert("north:crew-1", 1, "repairs", [{ id: "j", title }])
    : o.upsert("north:crew-1", 2, "jobs", [{ id: "j", kind: "repairs", title }]);
must(!(await night("Pump")).code, "the first night failed");
await o.move("north:crew-1", 1, "repairs", "j", "north:crew-2");
const r = await night("Valve"),
  { title } = await o.get("north:crew-2", 2, "jobs", "j");
finish(
  title === "Valve" || r.code !== 0,
  `expected the title Valve, or a bad row; came ${title}, and "${r.said}"`,
);
