// A program that keeps no acknowledged edits adds 1 hour to a job that has moved, and then 10, but never gets that second answer. A backup has both in the job's new space,
// and neither number in the old one. After the restore the program sends the same request again, gets a `gap`, and goes on from `next`. The 10 hours count twice.
// With CONTROL=1 the edits come just after the backup. FILL=1 has it fill the gap with an edit that changes nothing, and keep its number. RELEASE names another build. Written by a model.
import { call, cluster, dir, finish, must, sure } from "./lib/world.mjs";
import { tornBackup } from "./lib/torn-backup.mjs";

const how = { shards: 2, release: process.env.RELEASE },
  old = await cluster("old", how),
  CREWS = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9];
const add = (i, seq, hours) =>
  call(`${old.url}/v1/spaces/a${i}:x/edits`, {
    version: 1,
    writer: "erp",
    edits: [
      {
        seq,
        ops: [
          { op: "update", collection: "jobs", id: "moved", set: { hours }, base: { hours: 0 } },
        ],
      },
    ],
  });
await old.publish(1, "  - create: jobs\n    fields:\n      hours: {type: int, merge: sum}\n");
for (const i of CREWS) {
  await old.create(`a${i}:x`, "moved", { hours: 0 });
  await sure(
    old.cli("space", "move", `a${i}:x`, "jobs", "moved", "--to", `b${i}:x`, "--version", 1),
  );
}
await tornBackup(old, `${dir}/backups/b`, async () => {
  for (const i of CREWS) {
    await add(i, 1, 1);
    await add(i, 2, 10);
  }
});
await old.kill();

const restored = await cluster("new", { ...how, ports: old.ports });
await sure(restored.cli("restore", `${dir}/backups/b`, "--since", old.nodes[0].data));
for (const i of CREWS) {
  let reply = await add(i, 2, 10);
  if (process.env.FILL && reply.json.code === "gap") {
    await add(i, 1, 0);
    reply = await add(i, 2, 10);
  }
  for (let gaps = 0; gaps < 2 && reply.json.code === "gap"; gaps++)
    reply = await add(i, reply.json.next, 10);
  must(reply.text, reply.status === 200);
}
const hours = (await restored.export()).map((l) => l.record.hours);
finish(
  hours.every((h) => h === 10 || h === 11),
  `expected 10 or 11 hours on each job; they have ${hours.join()}`,
);
