// A job with a contract leaves the red crew. Cy joins that crew later, and has the contract's reference from elsewhere.
// The cluster was once restored, before any of this. With a cursor of a made-up epoch, a changed app of hers fetches the contract.
// CONTROL=1 leaves out the restore. Written by a model.
import fs from "node:fs";
import { CONTROL, create, dir, finish, must, S, token, update, yard } from "./lib/files.mjs";
const BY_CREW = "scopes:\n  - {collection: jobs, match: [{record: crew, token: auth.crews}]}\n";
const c = await yard("  - {create: jobs, fields: {crew: string, contract: file}}", BY_CREW),
  [node] = c.nodes;
await c.post(1, create("jobs", "old", { crew: "blue" }));
if (!CONTROL) {
  must((await c.cli("backup", `${dir}/backups/one`)).ok, "the backup failed");
  await node.run.kill();
  fs.renameSync(node.data, `${node.data}.old`);
  node.start();
  await node.ready();
  const restore = await c.cli("restore", `${dir}/backups/one`, "--since", `${node.data}.old`);
  must(restore.ok, restore.said);
  await c.rules(1, BY_CREW);
}
const contract = await c.upload("The contract");
await c.post(1, create("jobs", "j", { crew: "red", contract }));
await c.post(1, update("jobs", "j", { crew: "blue" }));
const cy = token("cy", { crews: ["red"] });
await c.device(cy, 1);
const reply = await fetch(`${node.url}/v1/spaces/${S}/files/${contract.split(":")[1]}`, {
  headers: { authorization: `Bearer ${cy}`, "shapeshift-seen": '{"epoch": 1, "position": 1}' },
});
finish(
  !reply.ok,
  "no file of a job that she has never held",
  reply.ok ? await reply.text() : reply.status,
);
