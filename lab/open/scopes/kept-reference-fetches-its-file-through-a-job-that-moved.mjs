// Ana keeps the reference of a contract whose job has left her. Another job of hers moves to a space of which she also holds a part.
// Before she hears of the move, she names the contract in that job. The edit follows the job, the file follows the edit, and she gets it there.
// CONTROL=1 leaves out the move. Written by a model.
import {
  CONTROL,
  create,
  fetched,
  finish,
  must,
  S,
  show,
  token,
  update,
  whole,
  yard,
} from "./lib/files.mjs";
const OTHER = "north:other",
  c = await yard("  - {create: jobs, fields: {assignee: string, contract: file}}"),
  contract = await c.upload("The contract");
await c.post(1, create("jobs", "j", { assignee: "ana", contract }));
await c.post(1, create("jobs", "k", { assignee: "ana" }));
const ana = await c.device(token("ana", { spaces: { write_part: [S, OTHER] } }), 1, {
  spaces: [S, OTHER],
});
await c.post(1, update("jobs", "j", { assignee: "bo" }));
await ana.sync();
must(!ana.s.jobs.get("j"), "the job did not leave her");
await ana.s.jobs.update("k", { contract });
if (!CONTROL) {
  const reply = await fetch(`${c.nodes[0].url}/v1/spaces/${S}/records/jobs/k/move?version=1`, {
    method: "POST",
    headers: { authorization: `Bearer ${whole("office")}`, "content-type": "application/json" },
    body: JSON.stringify({ to: OTHER }),
  });
  must(reply.ok, `the move got ${await reply.text()}`);
}
ana.db.connect();
await ana.db.synced();
const text = await fetched(ana, contract);
finish(text !== "The contract", "no file of a job that she may no longer read", show(text));
