// In one request a program adds 5 hours to a job that has moved, and 5 to one that has stayed. Both are applied, but it never gets the answer. A backup has the second edit and
// not the first. After the restore the program sends the same request again, and its first edit is rejected as `overtaken`, although nothing else has touched that job.
// With CONTROL=1 the request comes just after the backup. RELEASE names another build. Written by a model.
import { call, cluster, dir, finish, must, sure } from "./lib/world.mjs";
import { tornBackup } from "./lib/torn-backup.mjs";

const how = { shards: 2, release: process.env.RELEASE },
  old = await cluster("old", how),
  CREWS = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9],
  JOBS = ["moved", "stayed"];
const edits = JOBS.map((id, n) => ({
  seq: n + 1,
  ops: [{ op: "update", collection: "jobs", id, set: { hours: 5 }, base: { hours: 0 } }],
}));
const send = (i) =>
  call(`${old.url}/v1/spaces/a${i}:x/edits`, { version: 1, writer: "erp", edits });
await old.publish(1, "  - create: jobs\n    fields:\n      hours: {type: int, merge: sum}\n");
for (const i of CREWS) {
  for (const id of JOBS) await old.create(`a${i}:x`, id, { hours: 0 });
  await sure(
    old.cli("space", "move", `a${i}:x`, "jobs", "moved", "--to", `b${i}:x`, "--version", 1),
  );
}
await tornBackup(old, `${dir}/backups/b`, async () => {
  for (const i of CREWS) await send(i);
});
await old.kill();

const restored = await cluster("new", { ...how, ports: old.ports }),
  codes = [];
await sure(restored.cli("restore", `${dir}/backups/b`, "--since", old.nodes[0].data));
for (const i of CREWS) {
  const reply = await send(i);
  must(reply.text, reply.status === 200);
  codes.push(...reply.json.verdicts.flatMap((v) => v.code ?? []));
}
finish(!codes.length, `expected every edit to be applied; the rejections are [${codes.join()}]`);
