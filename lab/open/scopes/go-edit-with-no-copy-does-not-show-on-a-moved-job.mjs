// A job has moved to a space that Ana's Go app has not downloaded. She writes its title there, and the job then arrives while her edit is pending.
// The job shows without her title. An edit to a quarantined space keeps hers pending, as a slow shard would. With CONTROL=1 the job has never moved.
// Written by a model.
import * as w from "./lib/world.mjs";

w.limit(100);
const [FORMER, SLOW] = ["south:former", "east:slow"],
  c = await w.cluster([
    "  - {create: jobs, fields: {title: string, tags: {type: array, of: string}}}",
  ]),
  admin = async (route, body) => {
    const reply = await c.call(route, w.admin, body);
    w.must(reply.status === 200, reply.text);
  },
  quarantine = (quarantined) => admin(`/v1/admin/spaces/${SLOW}/quarantine`, { quarantined });
await c.post(1, w.create("jobs", "other", {}), { space: SLOW });
const ana = await w.goDevice(c, w.whole("ana"), 1),
  save = (op, Space = w.S) => ana.ask("save", { Space, Ops: [op] });
await c.post(1, w.create("jobs", "j", { title: "Pump" }), { space: w.CONTROL ? w.S : FORMER });
if (!w.CONTROL) await admin(`/v1/spaces/${FORMER}/records/jobs/j/move?version=1`, { to: w.S });
await quarantine(true);
await save(w.create("jobs", "first", {}), SLOW);
await save(w.update("jobs", "j", { title: "Valve", tags: ["first"] }));
await ana.ask("connect");
const shown = w.must(
  await w.until(20000, async () => (await ana.list("jobs"))[0]),
  "the job did not arrive",
);
w.must((await c.get(1, "jobs", "j")).title === "Pump", "her edit was not kept pending");
await save(w.update("jobs", "j", { tags: ["second"] }));
await quarantine(false);
await ana.sync();
const { title, tags } = await c.get(1, "jobs", "j");
w.must(title === "Valve", "her edit was not applied");
w.finish(
  shown.title === "Valve",
  "her pending title, Valve",
  `${shown.title}, and after she had set the tags twice they were ${w.show(tags)}`,
);
