// Written by a model. Ana changes a job's title, and her app then opens and stores a form on it. Bo adds 1 to its sum of 50, and the app is upgraded, which
// hides its notes. The restored form adds 5 to the sum, for the first time, and has an edit listed or fails. CONTROL=1 leaves out Bo's addition.
import { CONTROL, create, finish, refusal, show, start } from "./lib/world.mjs";

const n = await start([
  "{create: jobs, fields: {title: string, used: {type: int, merge: sum}}}",
  "{rename: jobs.title, to: name}",
]);
await n.edit(1, create("jobs", "j", { title: "Pump", used: 50 }));
const [ana, bo] = [await n.device("ana"), await n.device("bo")],
  first = ana.s.jobs.get("j"),
  stored = { id: "j", name: "Valve", used: first.used };
await ana.s.jobs.update(first, { ...first, title: "Valve" });
await ana.sync();
if (!CONTROL) await bo.s.jobs.increment("j", "used", 1);
await n.settle();
await ana.launch({ schema: await n.schema(2) });
await ana.sync();
const code = await refusal(() => ana.s.jobs.update(stored, { ...stored, used: 55 }));
await ana.sync();
const { used } = await n.record("jobs", "j"),
  wanted = CONTROL ? 55 : 56;
finish(
  used === wanted && !code && !ana.told,
  `${wanted}, with nothing listed`,
  `${used}, ${code ? `a save that failed as ${code}` : "a save that succeeded"}, and ${show(ana.db.rejected.map((r) => r.code))} listed`,
);
