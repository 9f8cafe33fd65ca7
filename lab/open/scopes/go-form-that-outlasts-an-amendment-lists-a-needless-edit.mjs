// A Go app saves a form of a job, and is upgraded. Ana opens a new form of that job. A lens is then amended, and a colleague adds to the notes.
// Ana syncs, and saves a new status. That is applied, but she also gets a rejected edit that would take out the colleague's words.
// CONTROL=1 leaves out the amendment. Written by a model.
import * as w from "./lib/world.mjs";
w.limit(90);
const inMetres = (by) =>
    `  - {convert: jobs.cm, to: {m: number}, up: 'cm / ${by}', down: 'm * ${by}'}`,
  c = await w.cluster([
    "  - {create: jobs, fields: {status: string, notes: {type: string, merge: text}, cm: number}}",
    inMetres("10.0"),
  ]),
  update = (base, set) => ({ op: "update", collection: "jobs", id: "j", base, set });
await c.post(1, w.create("jobs", "j", { status: "new", notes: "Ring", cm: 100 }));
const ana = await w.goDevice(c, w.whole("ana"), 1),
  form = async () => ({ ...(await ana.list("jobs"))[0], id: undefined }),
  save = (base, status) => ana.ask("save", { Ops: [update(base, { ...base, status })] });
await save(await form(), "open");
await ana.sync();
await ana.launch(2);
await ana.sync();
const opened = await form();
if (!w.CONTROL) {
  const amended = await c.cli("migrate", "amend", c.write(inMetres("100.0"), 2));
  w.must(amended.ok, amended.said);
}
await c.post(1, update({ notes: "Ring" }, { notes: "Ring twice" }));
await ana.sync();
await save(opened, "done");
await ana.sync();
const [{ status, notes }, rejected] = [await form(), await ana.ask("rejected")];
w.must(status === "done" && notes === "Ring twice", `the job has ${status} and ${notes}`);
w.finish(rejected.length === 0, "no rejected edit", w.show(rejected));
