// While release 0.4 is being backed up, a program edits a job that has moved. The backup has the edit, and lacks its number. After a restore the program
// gets a `gap`, and goes on from there with a new edit to that job. It is told "applied", and nothing changes. With CONTROL=1 the first edit comes just
// after the backup. Written by a model.
import { call, cluster, dir, finish, must, sure } from "./lib/world.mjs";
import { tornBackup } from "./lib/torn-backup.mjs";

const old = await cluster("old", { release: process.env.SHAPESHIFT_04 }),
  CREWS = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9];
const send = (i, seq, title) =>
  call(`${old.url}/v1/spaces/a${i}:x/edits`, {
    version: 1,
    writer: "erp",
    edits: [{ seq, ops: [{ op: "update", collection: "jobs", id: "j", set: { title } }] }],
  });
await old.publish(1, "  - create: jobs\n    fields: {title: string}\n");
for (const i of CREWS) {
  await old.create(`a${i}:x`, "j", { title: "new" });
  await sure(old.cli("space", "move", `a${i}:x`, "jobs", "j", "--to", `b${i}:x`, "--version", 1));
}
await tornBackup(old, `${dir}/backups/b`, async () => {
  for (const i of CREWS) await send(i, 1, "invoiced");
});
await old.kill();

const restored = await cluster("new", { ports: old.ports });
await sure(restored.cli("restore", `${dir}/backups/b`, "--since", old.nodes[0].data));
for (const i of CREWS) {
  let reply = await send(i, 2, "paid");
  for (let gaps = 0; gaps < 2 && reply.json.code === "gap"; gaps++)
    reply = await send(i, reply.json.next, "paid");
  must(reply.text, reply.json.verdicts?.[0].status === "applied");
}
const unpaid = (await restored.export()).filter((l) => l.record.title !== "paid");
finish(
  !unpaid.length,
  `expected each applied edit to take effect; ${unpaid.length} of ${CREWS.length} have not`,
);
