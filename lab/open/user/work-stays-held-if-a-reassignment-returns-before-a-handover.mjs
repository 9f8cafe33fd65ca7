// Bo hands his job to Ana, who books 30 minutes on it, and the dispatcher then gives it to Ed. A restore loses all three edits, and the dispatcher returns first.
// Bo's handover is held, since he can no longer read the job, and so are Ana's minutes. CONTROL=1 has them return in the order in which they wrote. Written by a model.
import { CONTROL, cluster, dir, finish, limit, must, show, until } from "./lib/utility.mjs";
limit(120);
const c = await cluster({ size: 1 }),
  S = "d1:a";
await c.publish(
  1,
  "{version: 1, steps: [{create: jobs, fields: {tech: string, minutes: {type: int, merge: sum}}}]}",
);
await c.rules("version: 1\nscopes: [{collection: jobs, match: [{record: tech, token: auth.sub}]}]");
const tablet = (name, access) => c.tablet(name, c.token(name, access, S), 1, [S]),
  sue = await tablet("sue", "--write");
const does = async (t, edit) => {
  must(await t.sync(), `${t.name} did not sync`);
  await edit(t.in().jobs);
  must((await t.sync()) && !t.db.rejected.length, `${t.name}'s edit was not applied`);
};
await does(sue, (jobs) => jobs.create({ id: "j", tech: "bo" }));
const [bo, ana] = [await tablet("bo", "--write-part"), await tablet("ana", "--write-part")];
await c.cli("backup", `${dir}/backup`);
await does(bo, (jobs) => jobs.update("j", { tech: "ana" }));
await does(ana, (jobs) => jobs.increment("j", "minutes", 30));
await does(sue, (jobs) => jobs.update("j", { tech: "ed" }));
await c.restore(`${dir}/backup`);
for (const t of CONTROL ? [bo, ana, sue] : [sue, bo, ana]) must(await t.sync(), t.last);
const job = () => c.get(S, 1, "jobs", "j");
finish(
  await until(10000, async () => (await job()).minutes === 30),
  "Ana's 30 minutes",
  `${show(await job())}, and she lists ${show(ana.db.rejected.map((r) => r.reason))}`,
);
