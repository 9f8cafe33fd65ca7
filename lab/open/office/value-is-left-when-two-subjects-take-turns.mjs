// Written by a model. Ana and Bo take turns to import one source, each with her own token. A status goes back to what Ana last imported,
// and her run leaves it alone. CONTROL=1 has Ana make every import.
import { CONTROL, must, finish, limit } from "./lib/world.mjs";
import { guarded } from "./lib/subjects.mjs";
limit(90);
const o = await guarded([["{create: jobs, fields: {status: string}}"]]),
  space = "north:crew-1";
for (const [who, status] of [
  ["ana", "open"],
  [CONTROL ? "ana" : "bo", "done"],
  ["ana", "open"],
]) {
  const run = await o.upsert(who, space, 1, "jobs", `id,status\nj,${status}\n`);
  must(!run.code, run.said);
}
const { status } = await o.get(space, 1, "jobs", "j");
finish(status === "open", `expected the last file's status, open; came ${status}`);
