// Written by a model. Ana has made a repair with priority 1, and imports into a union have written only its title. A row then gives it the
// priority 3, which is the default. That is neither written nor a conflict. CONTROL=1 gives it 4.
import { CONTROL, office, create, must, finish, limit } from "./lib/world.mjs";
limit(90);
const fields = "{title: string, priority: {type: int, default: 3}}",
  space = "north:crew-1",
  wanted = CONTROL ? 4 : 3;
const o = await office([
  [`{create: repairs, fields: ${fields}}`, `{create: surveys, fields: ${fields}}`],
  ["{union: [repairs, surveys], into: jobs, by: kind}"],
]);
await o.write(space, 1, create("repairs", "j", { title: "Leak", priority: 1 }));
const first = await o.upsert(space, 2, "jobs", "id,title\nj,Leak\n");
must(!first.code, first.said);
const r = await o.upsert(space, 2, "jobs", `id,priority\nj,${wanted}\n`),
  { priority } = await o.get(space, 2, "jobs", "j"),
  { length } = await o.conflicts(space, 2);
finish(
  priority === wanted || r.code !== 0 || length > 0,
  `expected the priority ${wanted}, a conflict or a bad row; came ${priority}, ${length} conflicts and exit ${r.code}`,
);
