// While a backup runs, a program edits a job that has stayed, and then one that has moved. The backup has the second edit, and lacks both numbers. After a
// restore the program gets a `gap`, and goes on from there with a new edit to the moved job. It is rejected as `overtaken`, although it is the program's latest.
// With CONTROL=1 the first edits come just after the backup. RELEASE names another build. Written by a model.
import { call, cluster, dir, finish, must, sure } from "./lib/world.mjs";
import { tornBackup } from "./lib/torn-backup.mjs";

const how = { release: process.env.RELEASE },
  old = await cluster("old", how),
  CREWS = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9];
const send = (i, seq, id, title) =>
  call(`${old.url}/v1/spaces/a${i}:x/edits`, {
    version: 1,
    writer: "erp",
    edits: [{ seq, ops: [{ op: "update", collection: "jobs", id, set: { title } }] }],
  });
await old.publish(1, "  - create: jobs\n    fields: {title: string}\n");
for (const i of CREWS) {
  for (const id of ["moved", "stayed"]) await old.create(`a${i}:x`, id, { title: "new" });
  await sure(
    old.cli("space", "move", `a${i}:x`, "jobs", "moved", "--to", `b${i}:x`, "--version", 1),
  );
}
await tornBackup(old, `${dir}/backups/b`, async () => {
  for (const i of CREWS) {
    await send(i, 1, "stayed", "invoiced");
    await send(i, 2, "moved", "invoiced");
  }
});
await old.kill();

const restored = await cluster("new", { ...how, ports: old.ports }),
  codes = [];
await sure(restored.cli("restore", `${dir}/backups/b`, "--since", old.nodes[0].data));
for (const i of CREWS) {
  let reply = await send(i, 3, "moved", "paid");
  for (let gaps = 0; gaps < 2 && reply.json.code === "gap"; gaps++)
    reply = await send(i, reply.json.next, "moved", "paid");
  must(reply.text, reply.status === 200);
  if (reply.json.verdicts[0].status !== "applied") codes.push(reply.json.verdicts[0].code);
}
finish(
  !codes.length,
  `expected each new edit to be applied; ${codes.length} of ${CREWS.length} were rejected ${codes.join()}`,
);
