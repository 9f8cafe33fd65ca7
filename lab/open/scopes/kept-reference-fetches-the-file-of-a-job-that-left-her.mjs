// Ana's job has a contract, which she never opens. The job goes to Bo, and the server refuses her the file. She then names it in a new job of her own, and gets it.
// CONTROL=1 leaves the reference out of her new job. Written by a model.
import { CONTROL, create, fetched, finish, must, show, token, update, yard } from "./lib/files.mjs";
const c = await yard("  - {create: jobs, fields: {assignee: string, contract: file}}"),
  contract = await c.upload("The contract");
await c.post(1, create("jobs", "j", { assignee: "ana", contract }));
const ana = await c.device(token("ana"), 1),
  kept = ana.s.jobs.get("j").contract;
await c.post(1, update("jobs", "j", { assignee: "bo" }));
await ana.sync();
must(!ana.s.jobs.get("j"), "the job did not leave her");
await ana.s.jobs.create({ id: "k", assignee: "ana", ...(!CONTROL && { contract: kept }) });
ana.db.connect();
await ana.db.synced();
const text = await fetched(ana, kept);
finish(text !== "The contract", "no file of a job that she may no longer read", show(text));
